package sstable

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// Resident is a section that lives on the heap, with its indexes already parsed.
// It is in no file and no cache. It never changes, and needs no closing.
type Resident struct {
	Stats
	Layout
	CellBytes int64 // The size of the cells before compression.

	// A server has tens of thousands of these, and the garbage collector visits every object
	// of each. So all the bytes are in one array, and all the entries in another.
	data   []byte // The section. The keys of the entries follow it in the same array.
	footer footer
	top    index
	blocks index // Those of all partitions. Each partition but the last has partitionBlocks.
	memory int64

	tails    atomic.Pointer[tails] // Nil before FindTails.
	searches atomic.Int64          // See TailsDue.
}

// Layout says how the blocks of a Resident are made. The zero value is the layout of files.
type Layout struct {
	Fine bool // As for a Writer.
	Fast bool // Small blocks are compressed less, and decode several times faster.
}

// ForPointReads is the layout from which one row is read fastest. It takes up to three times the memory.
var ForPointReads = Layout{Fine: true, Fast: true}

// sectionBuffers hold a Resident until its size is known.
var sectionBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// maxPooledSectionBytes holds the largest run that packing usually makes.
const maxPooledSectionBytes = 4 << 20

// NewResident makes a section of the cells of a cursor, and closes the cursor. It
// returns nil if there were no cells.
func NewResident(cells block.Cursor, layout Layout) (*Resident, error) {
	defer cells.Close()
	r := &Resident{Layout: layout}
	section := sectionBuffers.Get().(*bytes.Buffer)
	section.Reset()
	w := newWriter(section)
	w.Merging, w.Fine, w.fast, w.Blocks = true, layout.Fine, layout.Fast, block.Newest
	w.stats.skip = math.MaxInt // Only compaction has a use for samples.
	w.noTails = true
	if err := w.AddAll(cells); err != nil {
		return nil, err
	}
	length, stats, err := w.Finish()
	if err != nil || length == 0 {
		return nil, err
	}
	r.Stats, r.CellBytes = stats, w.cellBytes
	err = r.load(section.Bytes())
	if err != nil {
		return nil, err
	}
	if section.Cap() <= maxPooledSectionBytes {
		sectionBuffers.Put(section)
	}
	return r, nil
}

// load copies a section, and parses its indexes.
func (r *Resident) load(section []byte) error {
	f, err := parseFooter(section, int64(len(section)))
	if err != nil {
		return err
	}
	top, err := parseIndex(section[f.top.from:f.top.to], extent{0, f.top.from}, f.hasBlockStats)
	if err != nil {
		return err
	}
	indexes := []index{top}
	for i := range top {
		at := top[i].index()
		blocks, err := parseIndex(section[at.from:at.to], top[i].blocks(), f.hasBlockStats)
		if err != nil {
			return err
		}
		indexes = append(indexes, blocks)
	}
	entries := slices.Concat(indexes...)

	rows := []*[]byte{&r.Range.Start, &r.Range.End}
	for i := range entries {
		rows = append(rows, &entries[i].first, &entries[i].last)
	}
	rowBytes := 0
	for _, row := range rows {
		rowBytes += len(*row)
	}
	entryRowBytes := rowBytes - len(r.Range.Start) - len(r.Range.End)
	// Grow rounds up to the allocator's size class, so none of the memory goes uncounted.
	data := append(slices.Grow([]byte(nil), len(section)+rowBytes), section...)
	for _, row := range rows {
		start := len(data)
		data = append(data, *row...)
		*row = slices.Clip(data[start:])
	}

	r.data, r.footer, r.top, r.blocks = data[:len(section)], *f, entries[:len(top)], entries[len(top):]
	r.memory = int64(unsafe.Sizeof(*r)) + int64(cap(data)+entries.memoryBytes()-entryRowBytes)
	return nil
}

// pieceAt returns the piece at an extent of the section. A footer's may begin anywhere.
func (r *Resident) pieceAt(at extent) piece {
	if at.to == int64(len(r.data)) {
		return piece{footer: &r.footer}
	}
	if at == r.footer.top {
		return piece{index: r.top}
	}
	i := sort.Search(len(r.top), func(i int) bool { return r.top[i].to >= at.to })
	if r.top[i].to == at.to {
		return piece{index: r.blocks[i*partitionBlocks : min((i+1)*partitionBlocks, len(r.blocks))]}
	}
	return piece{bytes: r.data[at.from:at.to:at.to]}
}

// MemoryBytes returns how much of the heap the section takes.
func (r *Resident) MemoryBytes() int64 { return r.memory }

// Scan is like Cache.Scan. It counts nothing in o.Stats, since it reads no file.
func (r *Resident) Scan(rows keys.Range, o ScanOptions) block.Cursor {
	c := cursors.Get().(*cursor)
	*c = cursor{reader: r.reader(), rows: rows, reverse: o.Reverse && !rows.IsSingle(), wanted: o.Wanted, few: o.Rows, handover: o.Handover}
	c.memory.Account = o.Account
	return &pooledCursor{c}
}

// Samples is like Cache.Samples.
func (r *Resident) Samples(rows keys.Range, n int) []Sample {
	rd := r.reader()
	samples, _ := rd.samples(rows, n) // Only reading a file can fail.
	return samples
}

func (r *Resident) reader() reader {
	return reader{ctx: context.Background(), resident: r, section: Section{Length: int64(len(r.data))}}
}
