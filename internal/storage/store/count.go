package store

import (
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
)

const (
	countPrefix = "count."
	// countPerServer slows counting down in a large cluster, where it would be most
	// of what etcd writes: 400 nodes beside 600 servers count 70 times a second.
	countPerServer = 10 * time.Millisecond
)

// count shows when a disk has been replaced by an old copy of itself. While logs or files are
// being written, it rises about once a second: first on the disk, then in the
// registry. So a disk that is behind the registry has gone back. One that is not may
// still have lost the last second.
//
// Like the identity, it is the name of an empty file.
type count uint64

func (c count) name() string { return countPrefix + strconv.FormatUint(uint64(c), 10) }

// readCounts returns those that the folder has, in ascending order. It has more than one only
// if an old copy was written over it, and then the lowest is the one that goes with its files.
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
	return folder.SyncNames()
}

// countEvery is the least time between two counts, beyond lookEvery.
func (s *store) countEvery() time.Duration {
	return countPerServer * time.Duration(len(s.fences.fates.All()))
}
