package sstable

import (
	"container/list"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/ids"
)

// newIndexes holds the indexes and footers of the files that this process wrote last, as they
// are stored but without salt. It is safe for concurrent use.
//
// Without them, a read of a section first waits for a storage node to send its index. The
// Cache has only those that are often read, and parsed they take five times the room. As stored
// they are under 1% of a file, so this can hold those of far more data than the Cache can.
type newIndexes struct {
	limit int64

	mu    sync.Mutex
	bytes int64
	files map[ids.File]*list.Element
	order list.List // Of *fileIndexes, the oldest first.
}

// fileIndexes has its pieces in one array, since those of a small section are only tens of bytes.
type fileIndexes struct {
	file   ids.File
	bytes  int64
	pieces []byte   // Only appended to, so readers may keep parts of it.
	ends   []int64  // Where each piece ends in the file. In order, since a file is written from its start.
	stops  []uint32 // Where each ends in pieces.
}

const (
	// newIndexes gets this part of a Cache's memory, but no more than maxNewIndexBytes.
	newIndexShare    = 4
	maxNewIndexBytes = 256 << 20

	fileOverheadBytes = 240
)

// add copies a piece, and drops the oldest files if there is then too much.
func (x *newIndexes) add(f ids.File, end int64, piece []byte) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.files[f] == nil {
		if last := x.order.Back(); last != nil {
			x.trim(last.Value.(*fileIndexes))
		}
		x.files[f] = x.order.PushBack(&fileIndexes{file: f})
	}
	file := x.files[f].Value.(*fileIndexes)
	file.pieces = append(file.pieces, piece...)
	file.ends, file.stops = append(file.ends, end), append(file.stops, uint32(len(file.pieces)))
	x.recount(file)
	for x.bytes > x.limit {
		x.remove(x.order.Front())
	}
}

// trim frees the room that a file had for growing. If it is still being written, it only grows again.
func (x *newIndexes) trim(file *fileIndexes) {
	file.pieces, file.ends, file.stops = slices.Clone(file.pieces), slices.Clone(file.ends), slices.Clone(file.stops)
	x.recount(file)
}

func (x *newIndexes) recount(file *fileIndexes) {
	size := int64(cap(file.pieces) + 8*cap(file.ends) + 4*cap(file.stops) + fileOverheadBytes)
	x.bytes += size - file.bytes
	file.bytes = size
}

// endingAt returns the piece that ends at an offset of a file, or nil.
func (x *newIndexes) endingAt(f ids.File, end int64) []byte {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.files[f] == nil {
		return nil
	}
	file := x.files[f].Value.(*fileIndexes)
	i, found := slices.BinarySearch(file.ends, end)
	if !found {
		return nil
	}
	var start uint32
	if i > 0 {
		start = file.stops[i-1]
	}
	return slices.Clip(file.pieces[start:file.stops[i]])
}

func (x *newIndexes) forget(f ids.File) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.files[f] != nil {
		x.remove(x.files[f])
	}
}

func (x *newIndexes) remove(e *list.Element) {
	file := x.order.Remove(e).(*fileIndexes)
	delete(x.files, file.file)
	x.bytes -= file.bytes
}

func (x *newIndexes) size() int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.bytes
}
