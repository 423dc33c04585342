package store

import (
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// tearing is a disk that loses power half-way through each write.
type (
	tearing     struct{ disk.FS }
	tearingFile struct{ disk.File }
)

func (d tearing) Edit(name string) (disk.File, error) {
	f, err := d.FS.Edit(name)
	return tearingFile{f}, err
}

func (f tearingFile) WriteAt(p []byte, at int64) (int, error) {
	n, _ := f.File.WriteAt(p[:len(p)/2], at)
	return n, syscall.EIO
}

func TestATornRaiseOfAMarkKeepsTheHigherSlot(t *testing.T) {
	name := storefmt.Segment(ids.File{Volume: 1, Writer: 2, Seq: 3}, 0)
	for highest := int64(1); highest <= 4; highest++ {
		folder := disk.NewMemory().Mount()
		f, err := folder.Edit(markName(name))
		testkit.Check(t, err)
		for m := (mark{file: f}); m.bytes < highest; {
			testkit.Check(t, m.raise(m.bytes+1))
		}
		if raiseMark(tearing{folder}, name, 100) == nil {
			t.Fatal("nothing was written")
		}
		known, err := readMark(folder, markName(name))
		testkit.Check(t, err)
		testkit.Equal(t, "the mark", known.bytes, highest)
	}
}
