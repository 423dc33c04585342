// Package cellsort sorts a large batch of writes that nobody reads meanwhile, such as part of a log that is replayed.
//
// A memtable can do that too, but it stores a cell at a time so that it can be read at any moment. A Sorter keeps
// the cells by column, as they came, and sorts only their numbers. It can use its memory again.
package cellsort

import (
	"bytes"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// Sorter is not safe for concurrent use. The zero value is empty.
type Sorter struct {
	// Limit is the most Bytes that the caller expects to add. It only guides how memory is reserved.
	Limit int64

	cells    block.Block // In write order.
	reserved int         // Cells.
	longest  int         // Of the rows.
	// entries is in write order until Sort, and has the first keyBytes of each row.
	entries, scratch []entry
	// order is set by Sort. It has the numbers of the cells in the order of cell.Compare, less those that are hidden by later ones.
	order         []int32
	found         int // The last answer of search.
	garbageFilter mergeiter.GarbageFilter
}

// Reset empties the sorter, and keeps its memory.
func (s *Sorter) Reset() {
	s.cells.Reset()
	s.reserved, s.longest, s.found = 0, 0, 0
	s.entries, s.order = s.entries[:0], s.order[:0]
}

// Bytes returns the memory that the cells need until they have been sorted.
func (s *Sorter) Bytes() int64 {
	const orderBytes = 4
	return int64(s.cells.Memory() + s.cells.Len()*orderBytes + len(s.entries)*2*entryBytes) // An entry has its like in scratch.
}

// Add copies cells of a loaded block, whose numbers ascend. They are later than those added before.
func (s *Sorter) Add(from *block.Block, cells []int32) {
	first := s.cells.Len()
	if first > 0 && first+len(cells) > s.reserved {
		s.reserve()
	}
	for len(cells) > 0 {
		n := len(cells)
		if int(cells[n-1]-cells[0]) >= n { // There is a gap.
			for n = 1; cells[n] == cells[n-1]+1; {
				n++
			}
		}
		s.cells.AddSpan(block.Span{Block: from, From: int(cells[0]), To: int(cells[0]) + n})
		cells = cells[n:]
	}
	s.addEntries(first)
}

// reserve grows the sorter by doubling, up to its Limit. Growing by append would copy every cell four times.
func (s *Sorter) reserve() {
	count := int64(s.cells.Len())
	s.reserved = int(min(2*count, count*s.Limit/s.Bytes()))
	s.cells.Reserve(s.reserved)
}

// Sort makes the cells one layer: the deletes stay for older layers to feel, and the puts that they or later puts hide are left out.
// Nothing may be added after it, until Reset.
func (s *Sorter) Sort() {
	s.scratch = slices.Grow(s.scratch[:0], len(s.entries))[:len(s.entries)]
	if s.longest <= keyBytes {
		s.sortKeyed(s.entries, 0, s.longest)
	} else {
		s.sortByRow(s.entries, 0)
	}
	s.garbageFilter.Reset(mergeiter.Rules{})
	s.order = slices.Grow(s.order[:0], s.cells.Len())
	for rest := s.entries; len(rest) > 0; {
		start, n := len(s.order), 0
		for n == 0 || n < len(rest) && rest[n].repeat {
			for i := range int32(rest[n].cells) {
				s.order = append(s.order, rest[n].first+i)
			}
			n++
		}
		if n > 1 || !rest[0].ordered {
			s.order = s.order[:start+s.sortRow(s.order[start:])]
		}
		rest = rest[n:]
	}
}

// sortRow sorts the cells of one row, moves those that are not hidden to the front, and counts them.
func (s *Sorter) sortRow(row []int32) (kept int) {
	age := func(i int32) mergeiter.Age { return mergeiter.Age(i) + 1 }
	var a, b cell.Cell
	slices.SortFunc(row, func(i, j int32) int {
		s.cells.Cell(int(i), &a)
		s.cells.Cell(int(j), &b)
		return mergeiter.Order(&a, &b, age(i), age(j))
	})
	for _, i := range row {
		s.cells.Cell(int(i), &a)
		if s.garbageFilter.Keep(&a, age(i)) {
			row[kept] = i
			kept++
		}
	}
	return kept
}

// Blocks calls each with the sorted cells of a range, a block at a time. A block ends with the cell that
// makes it blockBytes. It is in out, and so valid until the next.
func (s *Sorter) Blocks(r keys.Range, blockBytes int, out *block.Block, each func(*block.Block)) {
	from, to := s.search(r.Start), len(s.order)
	if len(r.End) > 0 {
		to = max(from, s.search(r.End))
	}
	for cells := s.order[from:to]; len(cells) > 0; {
		n := s.cells.Fill(cells, blockBytes)
		out.Pick(&s.cells, cells[:n])
		each(out)
		cells = cells[n:]
	}
}

// search counts the sorted cells whose rows are before key. A range mostly starts where the last one ended,
// so it first tries its last answer, whose rows are in the processor's cache.
func (s *Sorter) search(key []byte) int {
	reaches := func(i int) bool { return i == len(s.order) || bytes.Compare(s.cells.Row(int(s.order[i])), key) >= 0 }
	if !reaches(s.found) || s.found > 0 && reaches(s.found-1) {
		s.found = sort.Search(len(s.order), reaches)
	}
	return s.found
}
