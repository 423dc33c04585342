package mergeiter

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// Age says when a cell was written: the higher, the later. A delete hides only
// cells of a lower age. Ages start at 1.
type Age uint64

// GarbageFilter tells the cells that matter from those that do not. It is shown whole
// rows, each in the order of cell.CompareInRow with equal cells newest first, so
// that it meets every delete before the puts that the delete covers.
//
// It copies what it needs, and holds nothing for a row but one column's deletes.
type GarbageFilter struct {
	rules  Rules
	limits Limits

	row, family, qualifier []byte // Of the last cell.
	rule                   *schema.Rule
	dropped                bool

	// The newest deletes that cover the whole row, and the whole family.
	rowDeleted, familyDeleted Age
	// The column's deletes. They come by descending start, and are sorted by descending end
	// when the puts begin. Those from next on end at or below the last put.
	deletions []deletion
	next      int
	// reached has the others, less some that start above the last put, and so above all that follow.
	reached newestFirst

	puts      bool  // The column's puts have begun.
	timestamp int64 // Of the last of them.
	rank      int

	rowCells   int  // The row's live puts so far.
	rowDeletes bool // The row has had a delete of some kind.
	// useless counts the puts since the last that could be of use in their column, or in a row that has reached its limit.
	useless int
}

type deletion struct {
	from, until int64
	age         Age
}

// newestFirst is a heap. Its Push and Pop are not used, since they would allocate.
type newestFirst []deletion

func (h newestFirst) Len() int           { return len(h) }
func (h newestFirst) Less(i, j int) bool { return h[i].age > h[j].age }
func (h newestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (newestFirst) Push(any)             { panic("use add") }
func (newestFirst) Pop() any             { panic("use dropNewest") }

func (h *newestFirst) add(d deletion) {
	*h = append(*h, d)
	heap.Fix(h, len(*h)-1)
}

func (h *newestFirst) dropNewest() {
	last := len(*h) - 1
	(*h)[0] = (*h)[last]
	*h = (*h)[:last]
	heap.Fix(h, 0)
}

// Reset makes the garbage filter ready for a new stream of cells.
func (s *GarbageFilter) Reset(rules Rules) {
	s.rules, s.limits, s.row, s.useless = rules, Limits{}, s.row[:0], 0
}

// Limit follows Reset.
func (s *GarbageFilter) Limit(limits Limits) { s.limits = limits }

// Spent reports whether the last so many puts were of no use, and what is left of their column will be of none. It then counts anew.
func (s *GarbageFilter) Spent(puts int) bool {
	if s.useless < puts {
		return false
	}
	s.useless = 0
	return true
}

// inRow reports whether the last cell shown was of this row.
func (s *GarbageFilter) inRow(row []byte) bool { return bytes.Equal(row, s.row) }

func (s *GarbageFilter) hasDeletesIn(row []byte) bool { return s.rowDeletes && s.inRow(row) }

func (s *GarbageFilter) rowIsFull() bool {
	return s.limits.RowCells > 0 && s.rowCells >= s.limits.RowCells
}

// repeats reports whether a put is overwritten by the last cell shown.
func (s *GarbageFilter) repeats(c *cell.Cell) bool {
	return s.puts && c.Timestamp == s.timestamp && s.inRow(c.Row) && bytes.Equal(c.Qualifier, s.qualifier) && bytes.Equal(c.Family, s.family)
}

// Keep reports whether c is a live put, or a delete that does something which
// those kept before it do not.
func (s *GarbageFilter) Keep(c *cell.Cell, age Age) bool {
	s.moveTo(c)
	if s.rowDeletes = s.rowDeletes || c.Kind != cell.Put; s.rowIsFull() {
		s.useless++
		return false
	}
	if s.dropped || age < s.familyDeleted {
		return false
	}
	switch c.Kind {
	case cell.DeleteRow:
		s.rowDeleted, s.familyDeleted = age, age
		return true
	case cell.DeleteFamily:
		s.familyDeleted = age
		return true
	case cell.DeleteCells:
		return s.keepDeletion(c, age)
	default:
		return s.keepPut(c.Timestamp, age)
	}
}

func (s *GarbageFilter) moveTo(c *cell.Cell) {
	fresh := len(s.row) == 0
	newRow := !s.inRow(c.Row)
	if newRow {
		s.row, s.rowDeleted = append(s.row[:0], c.Row...), 0
		s.rowCells, s.rowDeletes = 0, false
	}
	newFamily := fresh || !bytes.Equal(c.Family, s.family)
	if newFamily {
		s.family = append(s.family[:0], c.Family...)
		s.rule, s.dropped = s.rules.rule(c.Family), s.rules.dropped(c.Family)
	}
	if newRow || newFamily {
		s.familyDeleted = s.rowDeleted
	} else if bytes.Equal(c.Qualifier, s.qualifier) {
		return
	}
	s.qualifier = append(s.qualifier[:0], c.Qualifier...)
	s.deletions, s.next, s.reached = s.deletions[:0], 0, s.reached[:0]
	if s.puts, s.rank = false, 0; !s.rowIsFull() {
		s.useless = 0
	}
}

func (s *GarbageFilter) keepDeletion(c *cell.Cell, age Age) bool {
	from, until := c.Deleted()
	if from >= until {
		return false
	}
	// Deletes with one start come newest first, so only a wider one adds anything.
	if n := len(s.deletions); n > 0 {
		if last := &s.deletions[n-1]; last.from == from && last.until >= until {
			return false
		}
	}
	s.deletions = append(s.deletions, deletion{from: from, until: until, age: age})
	return true
}

func (s *GarbageFilter) keepPut(timestamp int64, age Age) bool {
	if s.puts && timestamp == s.timestamp {
		return false // Overwritten.
	}
	if !s.puts && len(s.deletions) > 1 {
		slices.SortFunc(s.deletions, func(a, b deletion) int { return cmp.Compare(b.until, a.until) })
	}
	s.puts, s.timestamp = true, timestamp
	if len(s.deletions) > 0 && s.deleted(timestamp, age) {
		return false
	}
	s.rank++
	if s.limits.Versions > 0 && s.rank > s.limits.Versions || s.rules.expired(s.rule, s.rank-1, timestamp) {
		s.useless++ // Rules are monotone, so all the older versions have expired too.
		return false
	}
	s.rowCells++
	return true
}

// deleted is asked about a column's puts by descending timestamp. Each delete enters the
// heap once and leaves it once, however many of them overlap.
func (s *GarbageFilter) deleted(timestamp int64, age Age) bool {
	for ; s.next < len(s.deletions) && timestamp < s.deletions[s.next].until; s.next++ {
		s.reached.add(s.deletions[s.next])
	}
	for len(s.reached) > 0 && s.reached[0].from > timestamp {
		s.reached.dropNewest()
	}
	return len(s.reached) > 0 && age < s.reached[0].age
}

// Order is the order in which a GarbageFilter wants two cells of one row.
func Order(a, b *cell.Cell, ageA, ageB Age) int {
	if order := cell.CompareInRow(a, b); order != 0 {
		return order
	}
	return cmp.Compare(ageB, ageA)
}
