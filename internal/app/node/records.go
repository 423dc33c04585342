package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/meta/snapshot"
)

const (
	// savedRecordsName is the file, beside the label, that has the node's copy of the masters' records.
	savedRecordsName = "records.json.gz"
	// earlierInfix and a number follow that name for the last copy of an earlier generation.
	earlierInfix = ".generation-"
)

// savedRecords is a storage node's copies of the masters' records. A recovery may be a mistake, so the last copy of
// each earlier generation stays until a person has confirmed it. One value serves one run, and so one generation.
type savedRecords struct {
	path      string
	confirmed bool // No earlier copy is left, and none has to be kept.
	replaced  bool // The file at path is of this run's generation.
}

// latest returns nil for a copy that cannot be read. Most nodes have none, and the others' stand in for it.
func (s *savedRecords) latest() []byte {
	saved, _ := os.ReadFile(s.path)
	return saved
}

func (s *savedRecords) earlierPaths() (paths []string) {
	dir, name := filepath.Split(s.path)
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), name+earlierInfix) {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths
}

func (s *savedRecords) earlier() (copies [][]byte) {
	for _, path := range s.earlierPaths() {
		saved, _ := os.ReadFile(path)
		copies = append(copies, saved)
	}
	return copies
}

func (s *savedRecords) save(saved []byte) error {
	if s.confirmed {
		return atomicfile.Write(s.path, saved, 0o600)
	}
	generation, unconfirmed, err := snapshot.DescribeSaved(saved)
	if err == nil && unconfirmed && !s.replaced {
		err = s.keepUnlessOf(generation)
	}
	if err != nil {
		return err
	}
	if err := atomicfile.Write(s.path, saved, 0o600); err != nil {
		return err
	}
	s.replaced = true
	if unconfirmed {
		return nil
	}
	for _, path := range s.earlierPaths() {
		err = errors.Join(err, os.Remove(path))
	}
	s.confirmed = err == nil
	return err
}

// keepUnlessOf moves the latest copy out of the way, if it is of another generation. That needs no room on the disk.
func (s *savedRecords) keepUnlessOf(generation uint64) error {
	old, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	earlier, _, damage := snapshot.DescribeSaved(old)
	if damage != nil || earlier == generation {
		return nil //nolint:nilerr // A damaged copy is of no use to anybody.
	}
	if err := os.Rename(s.path, fmt.Sprint(s.path, earlierInfix, earlier)); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(s.path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
