package mergeiter

import (
	"bytes"
	"sort"

	"github.com/terntables/tern/internal/base/gallop"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// minSkipCells is how many useless cells of a row the merge passes one by one, before it has the layers skip the rest.
const minSkipCells = 8

// Skipper is a Cursor that can leave out the rest of a long column or a wide row without reading it.
type Skipper interface {
	// Skip says that what is left of a cell's column, or of its whole row, is of no use. The
	// cursor has yielded all that comes before the cell. Its last span stays valid.
	Skip(c *cell.Cell, wholeRow bool)
}

// sift puts a source's cells before end through the garbage filter. If it is only
// finishing a row, it stops as soon as the rest may be clean.
func (m *merger) sift(s *source, end int) error {
	b := s.span.Block
	if err := b.LoadKeys(); err != nil {
		return err
	}
	finishing := m.garbageFilter.inRow(s.row)
	i := s.span.From
	for i < end && m.out.Size() < gatherBytes && (!finishing || m.garbageFilter.inRow(b.Row(i))) {
		b.Cell(i, &s.cell)
		more, err := m.offer(s, i)
		if err != nil {
			return err
		}
		if i++; !more || finishing && end-i >= minPassCells && m.needsNoGarbageFilter(s) {
			break
		}
	}
	m.take(s, i)
	m.sifted = true
	return nil
}

// mergeRow merges a row that several sources have, until one of them has no more of it in its span.
// If it stops instead at a long run of one source's cells that are clean, it returns their end, and that source is the next.
func (m *merger) mergeRow() (clean int, _ error) {
	row := m.ready[len(m.ready)-1].row
	m.takeRivals(row)
	for _, s := range m.rivals {
		if err := s.span.Block.LoadKeys(); err != nil {
			return 0, err
		}
		s.span.Block.Cell(s.span.From, &s.cell)
	}
	// The time windows of a wide row each have a long run of its cells. So a source is compared only with the second, until that comes first.
	var s, second *source
	for m.out.Size() < gatherBytes {
		if second == nil || compareCells(s, second) > 0 {
			s, second = m.firstTwoRivals()
			if clean = m.cleanRun(s, second); clean > 0 {
				break
			}
		}
		b := s.span.Block
		more, err := m.offer(s, s.span.From)
		if err != nil {
			return 0, err
		}
		if s.span.From, m.sifted = s.span.From+1, true; !more || s.span.From == s.span.To || !bytes.Equal(b.Row(s.span.From), row) {
			break
		}
		b.Cell(s.span.From, &s.cell)
	}
	for _, other := range m.rivals {
		if other != s || clean == 0 {
			m.place(other)
		}
	}
	if clean > 0 {
		m.ready = append(m.ready, s)
	}
	return clean, nil
}

// takeRivals moves the next sources that are at a row from ready to rivals.
func (m *merger) takeRivals(row []byte) {
	first := len(m.ready)
	for first > 0 && bytes.Equal(m.ready[first-1].row, row) {
		first--
	}
	m.rivals, m.ready = append(m.rivals[:0], m.ready[first:]...), m.ready[:first]
}

func compareCells(a, b *source) int { return Order(&a.cell, &b.cell, a.age, b.age) }

func (m *merger) firstTwoRivals() (first, second *source) {
	for _, s := range m.rivals {
		switch {
		case second != nil && compareCells(s, second) > 0:
		case first == nil || compareCells(s, first) < 0:
			first, second = s, first
		default:
			second = s
		}
	}
	return first, second
}

// needsNoGarbageFilter reports whether only a put with the same timestamp could hide a source's next cells of its row.
func (m *merger) needsNoGarbageFilter(s *source) bool {
	return !m.ranked && !s.summary.Deletes && s.summary.MinTimestamp >= m.safeFrom && m.garbageFilter.limits.RowCells == 0 && !m.garbageFilter.hasDeletesIn(s.row)
}

// cleanRun returns the end of the cells of s that come before the second's, if they are many and known to be live; or else 0.
func (m *merger) cleanRun(s, second *source) int {
	var c cell.Cell
	after := func(i int) bool {
		if !bytes.Equal(s.span.Block.Row(i), s.cell.Row) {
			return true
		}
		s.span.Block.Cell(i, &c)
		return cell.CompareInRow(&c, &second.cell) >= 0
	}
	// The last few cells of a block count as many, or a client could not be sent the block as it is.
	least := min(s.span.From+minPassCells, s.span.To)
	if !m.needsNoGarbageFilter(s) || after(least-1) || m.sifted && m.garbageFilter.repeats(&s.cell) {
		return 0
	}
	return least + sort.Search(s.span.To-least, func(i int) bool { return after(least + i) })
}

// offer takes s.cell, which is cell i of its block, and reports false if it is time to skip. A block's values are decoded only if one is kept.
func (m *merger) offer(s *source, i int) (more bool, _ error) {
	switch kept := m.garbageFilter.Keep(&s.cell, s.age) && (m.keepDeletes || s.cell.Kind == cell.Put); {
	case kept && s.span.Block.Parked():
		m.parked = s.span.Block
	case kept:
		if err := s.span.Block.Load(); err != nil {
			return false, err
		}
		s.cell.Value = s.span.Block.PutValue(i)
		m.out.Add(&s.cell)
	case m.out.Len() == 0:
		m.dead++
	}
	return m.garbageFilter.useless < minSkipCells, nil
}

// skip drops the rest of the column or row that the garbage filter has no more use for.
func (m *merger) skip() error {
	m.spent = cell.Cell{Row: m.garbageFilter.row, Family: m.garbageFilter.family, Qualifier: m.garbageFilter.qualifier}
	wholeRow := m.garbageFilter.rowIsFull()
	m.takeRivals(m.spent.Row)
	for _, sources := range [...][]*source{m.rivals, m.dry} {
		for _, s := range sources {
			if skipper, ok := s.Cursor.(Skipper); ok {
				skipper.Skip(&m.spent, wholeRow)
			}
		}
	}
	for _, s := range m.rivals {
		if err := s.span.Block.LoadKeys(); err != nil {
			return err
		}
		s.span.From = skipIn(s.span, &m.spent, wholeRow)
		m.place(s)
	}
	return nil
}

func skipIn(s block.Span, spent *cell.Cell, wholeRow bool) int {
	var c cell.Cell
	return s.From + gallop.Search(s.To-s.From, func(i int) bool {
		s.Block.Cell(s.From+i, &c)
		return !bytes.Equal(c.Row, spent.Row) || !wholeRow && !c.InColumnOf(spent)
	})
}

// passDeleted takes the next rows for as long as only two sources have each, and the newer has just a delete of the row. It
// reports whether there were any. Of the older it decodes nothing. A row that may go on in another span is left to mergeRow.
func (m *merger) passDeleted() (bool, error) {
	n := len(m.ready)
	older, newer := m.ready[n-1], m.ready[n-2]
	if older.age > newer.age {
		older, newer = newer, older
	}
	if !newer.summary.Deletes || m.garbageFilter.inRow(newer.row) {
		return false, nil
	}
	puts, deletes := older.span, newer.span
	if err := deletes.Block.LoadKeys(); err != nil {
		return false, err
	}
	for deletes.From+1 < deletes.To && deletes.Block.DeletesRow(deletes.From) && deletes.Block.RowEnd(deletes.From, deletes.To) == deletes.From+1 {
		row, end := deletes.Block.Row(deletes.From), puts.Block.RowEnd(puts.From, puts.To)
		if end == puts.To || !bytes.Equal(row, puts.Block.Row(puts.From)) || n > 2 && !m.before(row, m.ready[n-3].row) {
			break
		}
		puts.From, deletes.From = end, deletes.From+1
	}
	if deletes.From == newer.span.From {
		return false, nil
	}
	if m.keepDeletes {
		m.out.AddSpan(block.Span{Block: deletes.Block, From: newer.span.From, To: deletes.From})
	} else if m.out.Len() == 0 {
		m.dead += puts.From - older.span.From + deletes.From - newer.span.From
	}
	older.span, newer.span, m.ready, m.sifted = puts, deletes, m.ready[:n-2], false
	m.place(older)
	m.place(newer)
	return true, nil
}
