package scale

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// pastName is the file, in a storage node's folder, that has its past.
	pastName = "bench-past.json"
	// pastFileBytes is a window of one tablet at full size.
	pastFileBytes = 12_500_000
	// The past was written by so many servers, whose IDs no running one gets.
	firstPastWriter, pastWriters = 1 << 30, 6000
	// roomPerByte gives each node free room in proportion to its past, so that no volume moves to even out the disks.
	roomPerByte = 100
)

// past is the sorted files of --history. No disk here could hold them, or even their inodes, so a storage node's folder
// only seems to. Each reads as zeros and a right trailer, which satisfies a scrub, but no read of a table.
type past struct {
	Files   int
	Volumes []ids.Volume // The files go to these in turn.
	Here    []ids.Volume // Those that the node has.
}

func (p *past) file(i int) ids.File {
	return ids.File{Volume: p.Volumes[i%len(p.Volumes)], Writer: ids.Incarnation(firstPastWriter + i/len(p.Volumes)%pastWriters), Seq: uint64(i)}
}

// WithPast returns a storage node's folder with the files that --history has given it, if any.
func WithPast(folder disk.FS) (disk.FS, error) {
	f, err := folder.Open(pastName)
	if errors.Is(err, fs.ErrNotExist) {
		return folder, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	with := &pastFolder{FS: folder}
	with.zeros.Add(make([]byte, pastFileBytes))
	return with, json.NewDecoder(io.NewSectionReader(f, 0, 1<<30)).Decode(&with.past)
}

type pastFolder struct {
	disk.FS
	past
	zeros   storefmt.Digest
	changed sync.Map // From an ids.File to whether it is here.
}

func (p *pastFolder) List() ([]disk.Entry, error) {
	entries, err := p.FS.List()
	for i := range p.Files {
		if f := p.file(i); slices.Contains(p.Here, f.Volume) {
			entries = append(entries, disk.Entry{Name: storefmt.Sorted(f).String(), Bytes: pastFileBytes + storefmt.TrailerBytes})
		}
	}
	return entries, err
}

// find reports whether a name is that of a file of the past, and whether the node has that.
func (p *pastFolder) find(name string) (_ ids.File, isPast, here bool) {
	n, ok := storefmt.ParseName(name)
	if !ok || n.File.Seq >= uint64(p.Files) || n != storefmt.Sorted(p.file(int(n.File.Seq))) {
		return n.File, false, false
	}
	if here, changed := p.changed.Load(n.File); changed {
		return n.File, true, here.(bool)
	}
	return n.File, true, slices.Contains(p.Here, n.File.Volume)
}

func (p *pastFolder) Open(name string) (disk.File, error) {
	if f, _, here := p.find(name); here {
		return pastFile{p.zeros.Trailer(f)}, nil
	}
	return p.FS.Open(name)
}

// Edit discards a copy of the past that a repair makes, which would soon fill the disk. Rename then counts it as here.
func (p *pastFolder) Edit(name string) (disk.File, error) {
	if f, isPast, _ := p.find(strings.TrimSuffix(name, filepath.Ext(name))); isPast {
		return pastFile{p.zeros.Trailer(f)}, nil
	}
	return p.FS.Edit(name)
}

func (p *pastFolder) Rename(from, to string) error {
	if f, isPast, _ := p.find(to); isPast {
		p.changed.Store(f, true)
		return nil
	}
	return p.FS.Rename(from, to)
}

func (p *pastFolder) Remove(name string) error {
	if f, _, here := p.find(name); here {
		p.changed.Store(f, false)
		return nil
	}
	return p.FS.Remove(name)
}

func (p *pastFolder) FreeBytes() (int64, error) {
	free, err := p.FS.FreeBytes()
	return free + int64(p.Files/len(p.Volumes)*len(p.Here))*pastFileBytes*roomPerByte, err
}

type pastFile struct{ trailer []byte }

func (f pastFile) ReadAt(p []byte, off int64) (int, error) {
	n := int(max(0, min(int64(len(p)), pastFileBytes-off)))
	clear(p[:n])
	if at := off + int64(n) - pastFileBytes; at >= 0 && at < storefmt.TrailerBytes {
		n += copy(p[n:], f.trailer[at:])
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (pastFile) Size() (int64, error)                   { return pastFileBytes + storefmt.TrailerBytes, nil }
func (pastFile) Close() error                           { return nil }
func (pastFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (pastFile) Sync() error                            { return nil }
func (pastFile) WriteBack(_, _ int64) error             { return nil }
