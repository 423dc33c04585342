package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
)

const (
	countPrefix = "count."
	// lastCountName holds the count too. A copy that is laid over a folder adds its count's name, but replaces this file, as it does the logs.
	lastCountName = "last-count"
	// countPerServer slows counting down in a large cluster, where it would be most
	// of what etcd writes: 400 nodes beside 600 servers count 70 times a second.
	countPerServer = 10 * time.Millisecond
)

// count shows when a disk has been replaced by an old copy of itself. While logs, files or notes are
// being written, it rises about once a second: first on the disk, then in the
// registry. So a disk that is behind the registry has gone back. One that is not may
// still have lost the last second.
//
// Like the identity, it is the name of an empty file.
type count uint64

func (c count) name() string { return countPrefix + strconv.FormatUint(uint64(c), 10) }

// readCounts returns those that the folder has, in ascending order. It has more than one only
// if one copy of it was written over another.
func readCounts(entries []disk.Entry) (counts []count) {
	for _, e := range entries {
		if digits, ok := strings.CutPrefix(e.Name, countPrefix); ok {
			n, _ := strconv.ParseUint(digits, 10, 63)
			counts = append(counts, count(n))
		}
	}
	slices.Sort(counts)
	return counts
}

// settleCounts removes all counts but the highest if the newest copy was written last, as by a second pass of rsync without --delete.
// Otherwise the files are those of an old copy, and it leaves the counts as the sign of that. It returns those that remain.
func (s *store) settleCounts(counts []count) []count {
	if len(counts) < 2 || readLastCount(s.FS) != counts[len(counts)-1].stored() {
		return counts
	}
	for _, earlier := range counts[:len(counts)-1] {
		_ = s.diskFailed("its count", s.FS.Remove(earlier.name()))
	}
	return counts[len(counts)-1:]
}

// stored returns the contents of the file lastCountName. They have one length, so that each write replaces the last.
func (c count) stored() string { return fmt.Sprintf("%020d\n", uint64(c)) }

// readLastCount returns something else than a stored count if it fails.
func readLastCount(folder disk.FS) string {
	f, err := folder.Open(lastCountName)
	if err != nil {
		return ""
	}
	defer func() { _ = f.Close() }()
	text := make([]byte, len(count(0).stored()))
	n, _ := f.ReadAt(text, 0)
	return string(text[:n])
}

// writeLast does not sync, and may fail: if the file is behind or missing, a folder with two counts only passes for an old copy.
func (c count) writeLast(folder disk.FS) {
	if f, err := folder.Edit(lastCountName); err == nil {
		_, _ = f.WriteAt([]byte(c.stored()), 0)
		_ = f.Close()
	}
}

func (c *count) raise(folder disk.FS) error { return c.set(folder, *c+1) }

func (c *count) set(folder disk.FS, to count) error {
	err := folder.Rename(c.name(), to.name())
	if errors.Is(err, fs.ErrNotExist) {
		err = touch(folder, to.name(), nil)
	}
	if err != nil {
		return err
	}
	*c = to
	to.writeLast(folder)
	return folder.SyncNames()
}

// countEvery is the least time between two counts, beyond lookEvery.
func (s *store) countEvery() time.Duration {
	return countPerServer * time.Duration(len(s.fences.fates.All()))
}
