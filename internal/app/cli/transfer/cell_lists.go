package transfer

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/schema"
)

// listedBytes is the size of a listed cell: its hash, and then its runs.
const listedBytes = 8 + 4 + 4

// cellRuns are the runs that have written a cell, and reserved its timestamp. A timestamp that the import has not chosen counts as reserved when it is written.
type cellRuns struct{ written, reserved int }

func runsOf(listed []byte) cellRuns {
	return cellRuns{int(binary.BigEndian.Uint32(listed[8:])), int(binary.BigEndian.Uint32(listed[12:]))}
}

func (r cellRuns) appendListed(to []byte, hash uint64) []byte {
	to = binary.BigEndian.AppendUint64(to, hash)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(to, uint32(r.written)), uint32(r.reserved))
}

// writtenCell is a cell of a line.
type writtenCell struct {
	hash      uint64 // Of its row, its column and its timestamp, unless the import chooses that. It is the same in every run.
	isChosen  bool
	mutations []tern.Mutation
}

// writtenCells leaves out those that have expired.
func (l *line) writtenCells(yield func(writtenCell) bool) {
	hash := func(column uint64, timestamp tern.Timestamp) uint64 {
		var words [24]byte
		binary.BigEndian.PutUint64(words[:], l.row)
		binary.BigEndian.PutUint64(words[8:], column)
		binary.BigEndian.PutUint64(words[16:], uint64(timestamp))
		return xxhash.Sum64(words[:])
	}
	for _, p := range l.prints {
		if !yield(writtenCell{hash: hash(p.column, p.timestamp), mutations: l.mutations[p.from:p.to]}) {
			return
		}
	}
	for _, u := range l.unstamped {
		to := u.at + 1
		if u.family.Aggregate != schema.Plain {
			to++
		}
		if !yield(writtenCell{hash(u.column, tern.ServerTime), true, l.mutations[u.at:to]}) {
			return
		}
	}
}

// cellList is the file in which one of several files lists the cells that it writes, over all its runs. A nil one lists nothing.
type cellList struct {
	file    *os.File
	pending []byte
}

func openCellList(name string) (*cellList, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		err = file.Truncate(info.Size() / listedBytes * listedBytes) // The cell of a torn entry was not written.
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &cellList{file: file}, nil
}

func (c *cellList) add(hash uint64, runs cellRuns) {
	if c != nil {
		c.pending = runs.appendListed(c.pending, hash)
	}
}

// sync must come before the cells that have been added are written.
func (c *cellList) sync() error {
	if c == nil || len(c.pending) == 0 {
		return nil
	}
	_, err := c.file.Write(c.pending)
	if c.pending, err = c.pending[:0], cmp.Or(err, c.file.Sync()); err != nil {
		return fmt.Errorf("cannot keep progress (%w): make room beside the --progress-file", err)
	}
	return nil
}

// cellIndex has the last runs of each cell in the lists of the first files. It is a hash table of listed cells, with linear probing.
// That lies in a temporary file, since it may be larger than the memory. The zero value is empty.
type cellIndex struct {
	slots []byte // A free one is all zeros.
	files int    // How many it has read.
	cells int64  // In their lists.
}

func (x *cellIndex) close() {
	if x.slots != nil {
		_ = syscall.Munmap(x.slots) // It is mapped.
	}
	*x = cellIndex{}
}

// slot returns the one that has a cell, or would have it.
func (x *cellIndex) slot(hash uint64) []byte {
	count := uint64(len(x.slots) / listedBytes)
	for i := hash % count; ; i = (i + 1) % count {
		if slot := x.slots[i*listedBytes:][:listedBytes]; binary.BigEndian.Uint64(slot) == hash || runsOf(slot).written == 0 {
			return slot
		}
	}
}

// lastRuns returns zeros for a cell that is in no list.
func (x *cellIndex) lastRuns(hash uint64) cellRuns {
	if x.slots == nil {
		return cellRuns{}
	}
	return runsOf(x.slot(hash))
}

// extend reads the lists of the files that it lacks. Those must have ended.
func (x *cellIndex) extend(ctx context.Context, files []trace) (err error) {
	defer func() {
		if err != nil {
			x.close()
		}
	}()
	cells := x.cells
	for _, f := range files[x.files:] {
		if info, err := os.Stat(f.cells); err == nil {
			cells += info.Size() / listedBytes
		}
	}
	if 4*cells > 3*int64(len(x.slots)/listedBytes) {
		x.close()
		x.slots, err = mapZeros(2 * cells * listedBytes)
	}
	for x.cells = cells; err == nil && x.files < len(files); x.files++ {
		err = x.read(ctx, files[x.files].cells)
	}
	return err
}

func (x *cellIndex) read(ctx context.Context, name string) error {
	file, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	for in, listed := bufio.NewReader(file), make([]byte, listedBytes); ctx.Err() == nil; {
		if _, err := io.ReadFull(in, listed); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		hash := binary.BigEndian.Uint64(listed)
		slot := x.slot(hash)
		a, b := runsOf(listed), runsOf(slot)
		cellRuns{max(a.written, b.written), max(a.reserved, b.reserved)}.appendListed(slot[:0], hash) // In place.
	}
	return context.Cause(ctx)
}

// mapZeros writes them all, since a disk that fills up under a mapping would kill the process.
func mapZeros(size int64) ([]byte, error) {
	file, err := os.CreateTemp("", "tern-import-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	zeros := make([]byte, min(size, 1<<20))
	err = os.Remove(file.Name())
	for left := size; left > 0 && err == nil; left -= int64(len(zeros)) {
		_, err = file.Write(zeros[:min(left, int64(len(zeros)))])
	}
	if err != nil {
		return nil, fmt.Errorf("their list found no room where TMPDIR says (%w)", err)
	}
	return syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}
