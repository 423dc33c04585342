package sstable

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/keys"
)

// entry describes a block or, in the top index, a partition.
type entry struct {
	first, last []byte // Rows. The next entry's first is last again if a row spans both.
	extent
	blockStats

	// A partition is its blocks, its filter and its index. A block has zeros here.
	filterLength, indexLength int64
}

func (e *entry) index() extent  { return extent{e.to - e.indexLength, e.to} }
func (e *entry) filter() extent { return extent{e.blocks().to, e.index().from} }
func (e *entry) blocks() extent { return extent{e.from, e.to - e.indexLength - e.filterLength} }

// within reports whether all of the entry's rows lie in r.
func (e *entry) within(r keys.Range) bool { return r.Contains(e.first) && r.Contains(e.last) }

// index lists entries that are in key order and lie end to end.
type index []entry

// overlapping returns the entries that may have rows in r.
func (x index) overlapping(r keys.Range) index {
	x = x[sort.Search(len(x), func(i int) bool { return bytes.Compare(x[i].last, r.Start) >= 0 }):]
	return x[:sort.Search(len(x), func(i int) bool { return !keys.Below(x[i].first, r.End) })]
}

func (x index) memoryBytes() int {
	const entryBytes, rangeBytes = 104, 48
	n := entryBytes * cap(x)
	for i := range x {
		n += len(x[i].first) + len(x[i].last)
		if c := x[i].columns; c != nil {
			n += rangeBytes + cap(c.Start) + cap(c.End)
		}
	}
	return n
}

// indexBuilder encodes an index as its entries arrive.
type indexBuilder struct {
	encoded     []byte
	count       int
	first, last []byte     // Of all the entries together,
	stats       blockStats // as is this.
}

func (b *indexBuilder) add(first, last []byte, g blockStats, length, filterLength, indexLength int64) {
	if b.count == 0 {
		b.first, b.stats = append(b.first[:0], first...), g
	}
	b.stats = b.stats.followedBy(g, bytes.Equal(b.first, last))
	b.encoded = appendKey(appendKey(b.encoded, first, b.last), last, first)
	b.encoded = appendNumber(appendNumber(appendNumber(b.encoded, length), filterLength), indexLength)
	b.encoded = appendBlockStats(b.encoded, g)
	b.last = append(b.last[:0], last...)
	b.count++
}

func (b *indexBuilder) reset() { b.encoded, b.last, b.count = b.encoded[:0], b.last[:0], 0 }

// parseIndex parses a verified index whose entries must fill described exactly.
func parseIndex(piece []byte, described extent, hasBlockStats bool) (index, error) {
	scratch := indexScratches.Get().(*indexScratch)
	defer scratch.release()
	ok := scratch.parse(piece, described, hasBlockStats)
	x, rows := scratch.entries, scratch.rows
	if !ok || len(x) == 0 || x[len(x)-1].to != described.to {
		return nil, errs.New(errs.Corrupt, "malformed index")
	}
	x, rows = slices.Clone(x), slices.Clone(rows)
	for i := range x {
		for _, row := range [...]*[]byte{&x[i].first, &x[i].last} {
			*row, rows = slices.Clip(rows[:len(*row)]), rows[len(*row):]
		}
	}
	return x, nil
}

// indexScratch holds an index while it is parsed, so that only its final size is allocated.
type indexScratch struct {
	entries index
	rows    []byte // The entries' keys, end to end.
}

var indexScratches = sync.Pool{New: func() any { return new(indexScratch) }}

func (s *indexScratch) release() {
	const maxEntries, maxRowBytes = 16 * partitionBlocks, 64 << 10 // Larger ones are rare, and are not kept.
	if cap(s.entries) <= maxEntries && cap(s.rows) <= maxRowBytes {
		clear(s.entries)
		indexScratches.Put(s)
	}
}

// parse reports whether the entries are well formed, and fit in described.
func (s *indexScratch) parse(piece []byte, described extent, hasBlockStats bool) bool {
	var (
		x, rows = s.entries[:0], s.rows[:0]
		last    []byte
		p       = parser{rest: unseal(piece)}
		offset  = described.from
	)
	nextRow := func() []byte {
		start := len(rows)
		rows = p.key(rows, last)
		p.require(bytes.Compare(last, rows[start:]) <= 0)
		last = rows[start:]
		return last
	}
	for len(p.rest) > 0 {
		e := entry{first: nextRow(), last: nextRow(), blockStats: opaque()}
		e.extent = extent{offset, offset + p.number(described.to-offset)}
		e.filterLength = p.number(e.length())
		e.indexLength = p.number(e.length() - e.filterLength)
		if p.require(e.length() > 0); hasBlockStats {
			e.blockStats = p.stats()
		}
		x, offset = append(x, e), e.to
	}
	s.entries, s.rows = x, rows
	return !p.failed
}
