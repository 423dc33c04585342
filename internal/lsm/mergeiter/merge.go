// Package mergeiter makes one stream of cells out of a stack of layers, leaving out
// what has been deleted, overwritten or has expired.
//
// It works by spans, not cells. While one layer's rows come before those of all
// the others, nothing can be hiding them, and if their block's summary also shows
// that none has expired they are passed on as they came, with only their row
// keys decoded. Only rows that are in doubt are looked at cell by cell.
package mergeiter

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

const (
	// Layers that take turns of under minPassCells on average cost less to gather into a block than to pass on span by span.
	minPassCells = 16
	// But gathering decodes a block, which then cannot go to a client as it is. So what a layer's long turns
	// have to spare, up to maxCredit, lets short ones pass too: those of late rows, as a rule.
	maxCredit = 64 * minPassCells
	// minTurnLayers is the fewest layers in which a guess at a source's place can save comparisons: see place.
	minTurnLayers = 4
	// gatherBytes is the size at which a gathered block is handed out.
	gatherBytes = 64 << 10
	// maxPooledBytes keeps a block that once held a huge value out of the pool.
	maxPooledBytes = 1 << 20
	// spanCopies is how often a span's cells may be copied from here on: when they are
	// merged, gathered for an answer, compressed, encoded and sent.
	spanCopies = 5
)

// Layer is one input. It has no two puts with the same column and timestamp, and
// its deletes apply only to older layers.
type Layer struct {
	Cursor block.Cursor
	// Versions may be false if no column is known to have more than one cell. It
	// spares decoding a block to learn whether a column goes on in the next.
	Versions bool
}

// Options adjusts a merge.
type Options struct {
	Rules
	Reverse bool // The layers yield their rows in descending order.
	// KeepDeletes makes the result a layer that can stand above older ones.
	KeepDeletes bool
	// Limits leaves out live puts that the reader has no use for.
	Limits Limits
	// Dead, if not nil, is kept at the number of dead cells that have come before the first cell of a span.
	Dead *int
	// Account, if not nil, is charged for the copies that the merge and its reader make of large cells.
	Account *charge.Account
	// Patience, if not nil, has the merge yield marks. Only the oldest layer may yield any.
	Patience *block.Patience
}

// Limits are as in cell.Bounds. No column has more than Versions, but a row may have more than RowCells.
type Limits struct{ Versions, RowCells int }

// New merges layers, given oldest first. Closing the result closes them.
func New(ctx context.Context, layers []Layer, o Options) block.Cursor {
	m := mergers.Get().(*merger)
	m.ctx, m.reverse, m.keepDeletes = ctx, o.Reverse, o.KeepDeletes
	m.memory.Account, m.patience = o.Account, o.Patience
	m.garbageFilter.Reset(o.Rules)
	m.safeFrom, m.ranked = o.safeFrom()
	m.garbageFilter.limits, m.ranked, m.dead, m.turn = o.Limits, m.ranked || o.Limits.Versions > 0, 0, nil
	m.sources = slices.Grow(m.sources, len(layers))[:len(layers)]
	for i, l := range layers {
		m.sources[i] = source{Layer: l, age: Age(i + 1), credit: maxCredit}
		m.dry = append(m.dry, &m.sources[i])
	}
	return &cursor{m: m, dead: o.Dead}
}

// cursor is what callers hold, so that a stray second Close cannot reach a
// merger that has gone back to the pool.
type cursor struct {
	m    *merger
	dead *int
	err  error
}

func (c *cursor) Next() (span block.Span, err error) {
	if c.err == nil {
		if span, c.err = c.m.next(); c.dead != nil {
			*c.dead = c.m.dead
		}
		if c.err == nil {
			c.m.patience.Yielded()
		}
	}
	return span, c.err
}

func (c *cursor) Close() {
	if c.m != nil {
		c.m.close()
		c.m, c.err = nil, io.EOF
	}
}

var mergers = sync.Pool{New: func() any { return new(merger) }}

type merger struct {
	ctx                  context.Context
	reverse, keepDeletes bool
	safeFrom             int64 // See Rules.safeFrom.
	ranked               bool
	patience             *block.Patience

	// A source that has not ended is in ready or in dry.
	sources []source
	ready   []*source // Has cells left in its span. The one with the next row is last.
	dry     []*source // Needs another span.
	rivals  []*source // Scratch for mergeRow.
	turn    *source   // The last from which cells were taken.

	garbageFilter GarbageFilter
	sifted        bool      // The last cell that was taken went through it.
	spent         cell.Cell // Scratch for skip.
	dead          int
	out           block.Block  // Gathers the cells that are not passed on.
	parked        *block.Block // Of one cell, which comes after those and is passed on unread.
	large         bool         // out has grown past maxPooledBytes.

	memory charge.Buffer // For the copies of the largest span so far.
}

type source struct {
	Layer
	age     Age
	span    block.Span // From advances as cells are taken.
	summary block.Summary
	credit  int       // See maxCredit.
	row     []byte    // Of the span's first cell.
	cell    cell.Cell // That cell, during mergeRow.
	err     error     // Of the last advance.
	waits   bool      // That had a goroutine of its own.
}

func (m *merger) close() {
	for i := range m.sources {
		m.sources[i].Cursor.Close()
	}
	clear(m.sources)
	m.memory.Drop()
	m.parked = nil
	m.ctx, m.sources, m.ready, m.dry = nil, m.sources[:0], m.ready[:0], m.dry[:0]
	if !m.large && m.out.Size() <= maxPooledBytes {
		mergers.Put(m)
	}
}

// next hands out what it has gathered before it asks any layer for more, so a
// reader that stops early causes no reads that it did not need.
func (m *merger) next() (block.Span, error) {
	if m.out.Len() > 0 {
		m.large = m.large || m.out.Size() > maxPooledBytes
		m.out.Reset()
	}
	for m.out.Len() == 0 || len(m.dry) == 0 && m.out.Size() < gatherBytes {
		if b := m.parked; b != nil { // Its source is dry, so nothing has been gathered since.
			m.parked = nil
			return block.Span{Block: b, To: 1}, nil
		}
		if err := m.refill(); err != nil {
			return block.Span{}, err
		}
		if row := m.nextRow(); m.out.Len() == 0 && (m.reachesMark(row) || m.patience.Over(row)) {
			m.out.Add(&cell.Cell{Row: row, Kind: cell.DeleteRow})
			return block.Span{Block: &m.out, To: 1, Mark: true}, nil
		}
		clean, err := m.siftDoubtful()
		if err == nil && m.garbageFilter.Spent(minSkipCells) {
			err = m.skip()
		}
		if err != nil {
			return block.Span{}, err
		} else if clean == 0 {
			continue
		}
		s := m.ready[len(m.ready)-1]
		credit := m.creditAfter(s, clean)
		if credit >= minPassCells || len(m.ready) == 1 {
			if m.out.Len() > 0 {
				break
			}
			s.credit = credit
			return m.take(s, clean), nil
		}
		s.credit = credit
		if err := m.gather(s, clean); err != nil {
			return block.Span{}, err
		}
	}
	return block.Span{Block: &m.out, To: m.out.Len()}, nil
}

func (m *merger) nextRow() []byte { return m.ready[len(m.ready)-1].row }

// reachesMark reports, once, that the oldest layer's mark is for the next row.
func (m *merger) reachesMark(row []byte) bool {
	oldest := &m.sources[0]
	if !oldest.span.Mark || oldest.span.From == oldest.span.To || !bytes.Equal(oldest.row, row) {
		return false
	}
	oldest.span.Mark = false
	return true
}

// siftDoubtful returns the end of some cells of the next source that are known to be live.
// If there are none, it puts some through the garbage filter, and returns 0.
func (m *merger) siftDoubtful() (clean int, _ error) {
	s := m.ready[len(m.ready)-1]
	end := m.soleEnd(s)
	if end == s.span.From {
		if passed, err := m.passDeleted(); passed || err != nil {
			return 0, err
		}
		return m.mergeRow()
	}
	if clean = m.cleanEnd(s, end); clean == s.span.From {
		return 0, m.sift(s, end)
	}
	return clean, nil
}

// creditAfter returns what a source's credit will be once its cells before end have been taken.
func (m *merger) creditAfter(s *source, end int) int {
	credit := s.credit + end - s.span.From
	if s != m.turn {
		credit -= minPassCells
	}
	return min(max(credit, 0), maxCredit)
}

// refill returns io.EOF when all the layers have ended.
func (m *merger) refill() error {
	if err := m.ctx.Err(); err != nil && len(m.dry) > 0 {
		return err
	}
	fetched := len(m.dry) > 0
	advance(m.dry)
	for _, s := range m.dry {
		if s.err == io.EOF { // A wrapped EOF is a failure, not the end.
			continue
		}
		if s.err != nil {
			return s.err
		}
		if err := m.memory.Fit(s.span.Block.Size(), spanCopies); err != nil {
			return err
		}
		s.summary = s.span.Block.Summary()
		m.place(s)
	}
	switch m.dry = m.dry[:0]; {
	case len(m.ready) == 0:
		return io.EOF
	case fetched:
		m.patience.Fetched(m.nextRow())
	}
	return nil
}

// Waiter is a Cursor whose Next may have to wait for storage.
type Waiter interface {
	// Ready reports whether the next call of Next is expected to need nothing from storage
	// that has not been asked for already. Like that call, it ends the life of the last span.
	Ready() bool
}

// advance gets each source its next span. Those that are not ready get a goroutine each, so all
// wait for storage side by side. The others are served meanwhile, from the newest: those are in memory.
func advance(sources []*source) {
	if len(sources) == 1 {
		sources[0].advance()
		return
	}
	var waiting *sync.WaitGroup
	for _, s := range sources {
		w, mayWait := s.Cursor.(Waiter)
		s.waits = mayWait && !w.Ready()
		if !s.waits {
			continue
		}
		if waiting == nil {
			waiting = new(sync.WaitGroup)
		}
		waiting.Go(s.advance)
	}
	for _, s := range slices.Backward(sources) {
		if !s.waits {
			s.advance()
		}
	}
	if waiting != nil {
		waiting.Wait()
	}
}

func (s *source) advance() {
	s.span.Block, s.cell.Value = nil, nil // They may be huge.
	s.span, s.err = s.Cursor.Next()
}

// place puts a source that is in neither list where it belongs.
func (m *merger) place(s *source) {
	if s.span.From == s.span.To {
		m.dry = append(m.dry, s)
		return
	}
	s.row = s.span.Block.Row(s.span.From)
	// Layers that are stretches of time take turns for each key prefix, so the one that has had its turn mostly goes behind all the others.
	at := 0
	if len(m.ready) < minTurnLayers || m.before(s.row, m.ready[0].row) {
		at = sort.Search(len(m.ready), func(i int) bool { return !m.before(s.row, m.ready[i].row) })
	}
	m.ready = append(m.ready, nil)
	copy(m.ready[at+1:], m.ready[at:])
	m.ready[at] = s
}

func (m *merger) before(a, b []byte) bool {
	if m.reverse {
		a, b = b, a
	}
	return bytes.Compare(a, b) < 0
}

// take removes the cells before end from the next source.
func (m *merger) take(s *source, end int) block.Span {
	span := block.Span{Block: s.span.Block, From: s.span.From, To: end}
	s.span.From, m.ready, m.turn, m.sifted = end, m.ready[:len(m.ready)-1], s, false
	m.place(s)
	return span
}

// soleEnd returns the end of those cells of the next source whose rows no other
// source has any more of. It gallops, so that short stretches are cheap too.
func (m *merger) soleEnd(s *source) int {
	if len(m.ready) == 1 {
		return s.span.To
	}
	b, limit := s.span.Block, m.ready[len(m.ready)-2].row
	lo, hi := s.span.From, s.span.From
	for step := 1; hi < s.span.To && m.before(b.Row(hi), limit); step *= 2 {
		lo, hi = hi+1, min(s.span.From+step, s.span.To)
	}
	return lo + sort.Search(hi-lo, func(i int) bool { return !m.before(b.Row(lo+i), limit) })
}

// cleanEnd returns how far, up to end, a source's cells are known to be live
// puts without looking at them.
func (m *merger) cleanEnd(s *source, end int) int {
	b, ranked := s.span.Block, m.ranked && s.Versions
	switch {
	case s.summary.Deletes || s.summary.MinTimestamp < m.safeFrom || ranked && s.summary.Versions:
		return s.span.From
	case m.garbageFilter.limits.RowCells > 0 && end-s.span.From >= minPassCells && bytes.Equal(b.Row(end-1), s.row):
		return s.span.From // The garbage filter will soon have had enough of it.
	case !m.garbageFilter.inRow(s.row):
	case !m.needsNoGarbageFilter(s) || m.sifted && b.LoadKeys() != nil: // sift reports the error.
		return s.span.From
	case m.sifted:
		if b.Cell(s.span.From, &s.cell); m.garbageFilter.repeats(&s.cell) {
			return s.span.From
		}
	}
	if ranked && end == s.span.To {
		// The last row may go on in the next span, so the garbage filter must count it.
		return s.span.RowStart(end - 1)
	}
	return end
}

func (m *merger) gather(s *source, end int) error {
	if s.span.Block.Parked() {
		m.parked = m.take(s, end).Block
		return nil
	}
	if err := s.span.Block.Load(); err != nil {
		return err
	}
	span := m.take(s, end)
	if span.To-span.From > 1 {
		m.out.AddSpan(span)
		return nil
	}
	span.Block.Cell(span.From, &s.cell)
	m.out.Add(&s.cell)
	return nil
}
