package sstable

import (
	"container/list"
	"context"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
)

// Source is where sorted files are kept.
type Source interface {
	// ReadAt fills p from one copy of a file. If verify fails it tries another.
	ReadAt(ctx context.Context, f ids.File, off int64, p []byte, verify func([]byte) error) error
}

// Named is a Source that can tell whether a file has another's bytes. A section with no salt cannot.
type Named interface {
	CheckName(ctx context.Context, f ids.File) error
}

// Starter is a Source that can ask for bytes now, and take them later. One
// goroutine can then wait for the blocks of several sections at once.
type Starter interface {
	// StartRead begins a ReadAt of n bytes, without waiting. It returns nil if it cannot.
	StartRead(ctx context.Context, f ids.File, off int64, n int) StartedRead
}

// StartedRead is a read under way. One of its methods must be called, once. It
// is an alias, so that a Source need not import this package.
type StartedRead = interface {
	// Finish is the rest of ReadAt.
	Finish(p []byte, verify func([]byte) error) error
	Abandon()
}

// Cache reads sections, and keeps the pieces that are most in demand. Blocks are
// kept encoded. It is safe for concurrent use, and needs no closing.
//
// Files never change and their names are never reused, so nothing is ever
// invalidated: the pieces of a deleted file are pushed out like any others.
type Cache struct {
	src       Source
	bytes     int64
	pieces    *otter.Cache[pieceKey, piece]
	indexes   newIndexes
	admission *admission

	ahead atomic.Int64 // The bytes of the latest reads of all open scans.
}

// decodedBlocks are lent to cursors.
var decodedBlocks = sync.Pool{New: func() any { return new(block.Block) }}

// pieceKey names a piece by where it ends in its file. It has no padding, which
// lets it be hashed as plain memory.
type pieceKey struct {
	volume, writer, seq uint64
	end                 int64
}

// piece has one field set. What it refers to is never written again.
type piece struct {
	bytes  []byte // A block or a filter, with its checksum.
	index  index
	footer *footer
}

// pieceOverheadBytes is about what the cache spends on keeping track of a piece.
const pieceOverheadBytes = 192

func weigh(_ pieceKey, p piece) uint32 {
	return uint32(min(pieceOverheadBytes+p.memoryBytes(), math.MaxUint32))
}

func (p piece) memoryBytes() int {
	n := cap(p.bytes) + p.index.memoryBytes()
	if p.footer != nil {
		n += p.footer.memoryBytes()
	}
	return n
}

// NewWriter returns a Writer of the section at an offset of a file, which leaves
// the blocks in the cache. New cells are the likeliest to be read, and were in
// memory a moment ago: without this, each flush would be followed by a miss for
// every reader. A large section is mostly old cells, so only its start is kept.
func (c *Cache) NewWriter(w io.Writer, f ids.File, offset int64) *Writer {
	writer := newWriter(w)
	writer.keep = func(end int64, block []byte) {
		if end <= c.bytes/keptShare {
			c.add(keyAt(f, offset+end), piece{bytes: slices.Clone(block)})
		}
	}
	writer.keepIndex = func(end int64, piece []byte) { c.indexes.add(f, offset+end, piece) }
	if f.Volume.InBucket() { // These must outlast newIndexes, for as long as they are read.
		writer.keepGuide = func(end int64, p piece) { c.add(keyAt(f, offset+end), p) }
	}
	return writer
}

func (c *Cache) add(key pieceKey, p piece) {
	c.admission.added(int64(weigh(key, p)))
	c.pieces.Set(key, p)
}

// keptShare is the part of the cache that one new section may take.
const keptShare = 16

func keyAt(f ids.File, end int64) pieceKey {
	return pieceKey{uint64(f.Volume), uint64(f.Writer), f.Seq, end}
}

// NewCache returns a Cache that holds about the given number of bytes at most.
func NewCache(src Source, bytes int64) *Cache {
	indexBytes := max(min(bytes/newIndexShare, maxNewIndexBytes), 0)
	return &Cache{
		indexes:   newIndexes{limit: indexBytes, files: map[ids.File]*list.Element{}},
		src:       src,
		admission: newAdmission(bytes - indexBytes),
		bytes:     bytes,
		pieces: otter.Must(&otter.Options[pieceKey, piece]{
			MaximumWeight: uint64(max(bytes-indexBytes, 1)),
			Weigher:       weigh,
			Executor:      func(evict func()) { evict() }, // No goroutines.
		}),
	}
}

// Bytes returns about how much memory the cache holds.
func (c *Cache) Bytes() int64 { return int64(c.pieces.WeightedSize()) + c.indexes.size() }

// Forget says that a file is unlikely to be read again.
func (c *Cache) Forget(f ids.File) { c.indexes.forget(f) }

// Retain lets go of the pieces of all files but some. It looks at every piece.
func (c *Cache) Retain(files []ids.File) {
	kept := make(map[pieceKey]bool, len(files))
	for _, f := range files {
		kept[keyAt(f, 0)] = true
	}
	for key := range c.pieces.Keys() {
		if !kept[pieceKey{key.volume, key.writer, key.seq, 0}] {
			c.pieces.Invalidate(key)
		}
	}
}

// SetLimit changes how much it may hold, and evicts at once what is over.
func (c *Cache) SetLimit(bytes int64) {
	if limit := uint64(max(bytes-c.indexes.limit, bytes/2, 1)); limit != c.pieces.GetMaximum() {
		c.pieces.SetMaximum(limit)
	}
}
