package filter

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"slices"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// Program is a compiled Tree with the state of one scan. The nil Program lets
// every cell through. After an error a Program is of no further use.
//
// Filters never touch the cells. They pass along a list of picks, each naming a
// cell of the input, and only what is left at the end is copied. No filter can
// change where a cell sorts, so merging two outputs is sorting picks by index.
// Rows and columns are numbered as they arrive, which lets the filters that
// count carry on from one span to the next without keeping any key.
//
// A Condition alone must see the end of a row before it can judge the start. A
// program that has one holds the last row of each span until that row is over.
type Program struct {
	tree        *Tree
	readsValues bool
	root        step
	labels      []string

	wholeRows bool
	held      block.Block // Part of one row, if wholeRows.

	heldMemory, outMemory charge.Buffer

	last   position
	picks  []pick
	picked []int // Scratch for loadPicked.
	batch  batch
}

// position is the last cell that was numbered.
type position struct {
	row, column            uint32 // Zero is before the first.
	key, family, qualifier []byte // key is empty between rows.
}

// Compile checks t and returns a fresh program, or nil if t is nil. Its errors
// are errs.Invalid, or the refusal of the context's account, to which the program charges its memory.
//
// A small tree can ask for hours of work on one span. Within some milliseconds of the end of
// ctx the program stops, and fails with the context's error.
func Compile(ctx context.Context, t *Tree) (_ *Program, err error) {
	if t == nil {
		return nil, nil
	}
	defer confine(&err)
	c := compiler{ctx: ctx, account: charge.Of(ctx)}
	var root step
	err = t.checkLimits()
	if err == nil {
		root, err = c.compile(t)
	}
	if errs.KindOf(err).Refused() {
		return nil, err
	} else if err != nil {
		return nil, errs.New(errs.Invalid, "bad filter: %w", err)
	}
	p := &Program{root: root, labels: c.labels, wholeRows: t.contains(Condition), batch: batch{ctx: ctx, account: c.account}}
	p.tree, p.readsValues = t, slices.ContainsFunc([]Op{ValueRegex, ValueRange, ValueBitmask}, t.contains)
	p.heldMemory.Account, p.outMemory.Account = c.account, c.account
	return p, nil
}

// confine, deferred, makes a panic the error of one call. A program shares nothing and holds no lock.
// The error is final, since a client would take the same filter to one server after another.
func confine(err *error) {
	if crash := recover(); crash != nil {
		slog.Error("a filter panicked", "panic", crash, "stack", string(debug.Stack()))
		*err = errs.New(errs.Invalid, "the filter failed, by a bug in Tern: %.200v", crash)
	}
}

// Check returns the error that Compile would, and takes as much memory.
func Check(ctx context.Context, t *Tree) error {
	_, err := Compile(ctx, t)
	return err
}

// Feed adds to out what passes of s, which is loaded, is in scan order, and may
// hold many rows or part of one. What passes of its last row may come only with
// the next row, or with End.
func (p *Program) Feed(s block.Span, out *block.Block) (err error) {
	if p == nil {
		out.AddSpan(s)
		return nil
	}
	defer confine(&err)
	if !p.wholeRows {
		return p.run(s, out)
	}
	if p.held.Len() > 0 {
		end := s.SkipRow(s.From, p.held.Row(0))
		if err := p.hold(s.Block, s.From, end); err != nil || end == s.To {
			return err
		}
		if err := p.End(out); err != nil {
			return err
		}
		s.From = end
	}
	tail := s.RowStart(s.To - 1)
	if err := p.run(block.Span{Block: s.Block, From: s.From, To: tail}, out); err != nil {
		return err
	}
	return p.hold(s.Block, tail, s.To)
}

// Sift is Feed for a span of which only the rows need be loaded. If all its cells pass as they are, it may add none to out, and report true.
func (p *Program) Sift(s block.Span, out *block.Block) (whole bool, err error) {
	defer confine(&err)
	if p.tree.passesAll(s.Block) {
		return true, p.batch.ctx.Err()
	}
	load := s.Block.LoadKeys
	if p.readsValues || p.wholeRows {
		load = s.Block.Load
	}
	if err := load(); err != nil {
		return false, err
	} else if p.wholeRows {
		return false, p.Feed(s, out)
	}
	if err := p.pick(s); err != nil || len(p.picks) == 0 {
		return false, p.explain(s, err)
	}
	whole = len(p.picks) == s.To-s.From
	for i := 0; whole && i < len(p.picks); i++ {
		whole = int(p.picks[i].index) == s.From+i && !p.picks[i].changed()
	}
	if whole {
		return true, nil
	} else if err := p.loadPicked(s); err != nil {
		return false, err
	}
	return false, p.explain(s, p.emit(out))
}

// loadPicked decodes at least the values that have passed.
func (p *Program) loadPicked(s block.Span) error {
	const maxCells = 4096 // More than a usual block has.
	if s.Block.Loaded() || len(p.picks) > min((s.To-s.From)/2, maxCells) {
		return s.Block.Load()
	}
	p.picked = p.picked[:0]
	for _, pick := range p.picks {
		p.picked = append(p.picked, int(pick.index))
	}
	return s.Block.LoadValuesOf(p.picked)
}

// End says that the last row fed is over. More rows may be fed after it.
func (p *Program) End(out *block.Block) (err error) {
	if p == nil {
		return nil
	}
	defer confine(&err)
	err = p.run(block.Span{Block: &p.held, To: p.held.Len()}, out)
	p.held.Reset()
	p.last.key = p.last.key[:0]
	return err
}

// growing is how many times its size a block may take while it is copied to a larger place.
const growing = 3

// footprint returns about how much memory the cells of a block take.
func footprint(b *block.Block) int {
	const placeBytes = 16 // For a key and a value that vary in length.
	return b.Size() + b.Len()*placeBytes
}

func (p *Program) hold(b *block.Block, from, to int) error {
	if from < to {
		if err := p.heldMemory.Fit(footprint(&p.held)+footprint(b), growing); err != nil {
			return err
		}
		p.held.AddSpan(block.Span{Block: b, From: from, To: to})
	}
	if p.held.Size() > cell.MaxRowBytes || p.held.Len() > maxPicks {
		return errs.New(errs.Precondition,
			"row %s has over %d bytes or %d cells, too many for a filter with a condition: read it without one",
			keys.Quote(p.held.Row(0)), cell.MaxRowBytes, maxPicks)
	}
	return nil
}

// run filters a span, which may be empty.
func (p *Program) run(s block.Span, out *block.Block) error {
	if s.From == s.To {
		return nil
	}
	err := p.pick(s)
	if err == nil {
		err = p.emit(out)
	}
	return p.explain(s, err)
}

// pick sets p.picks to what passes of a span.
func (p *Program) pick(s block.Span) error {
	b := &p.batch
	b.cells, b.sunk = s.Block, b.sunk[:0]
	p.picks = p.root(b, p.number(s))
	if err := b.ctx.Err(); err != nil { // The steps may have stopped part of the way.
		return err
	}
	if len(b.sunk) > 0 {
		p.picks = b.join(p.picks, b.sunk)
		sortPicks(p.picks)
	}
	return b.err
}

func (*Program) explain(s block.Span, err error) error {
	if errors.Is(err, errOverflow) {
		return errs.New(errs.Precondition, "the filter makes too many copies of the cells near row %s: interleave less",
			keys.Quote(s.Block.Row(s.From)))
	}
	return err
}

// number returns a pick for each cell of s.
func (p *Program) number(s block.Span) []pick {
	picks, last := p.batch.grow(p.picks[:0], s.To-s.From), &p.last
	if p.batch.err != nil {
		return picks
	}
	b := s.Block
	var c cell.Cell
	b.Cell(s.From, &c)
	sameRow := bytes.Equal(c.Row, last.key)
	sameColumn := sameRow && bytes.Equal(c.Qualifier, last.qualifier) && bytes.Equal(c.Family, last.family)
	mayRepeat := b.Encoded() == nil || b.Summary().Versions
	picks = picks[:s.To-s.From]
	row, column := last.row, last.column
	for i := s.From; i < s.To; sameRow, sameColumn = false, false {
		if !sameRow {
			row++
		}
		for end := b.RowEnd(i, s.To); i < end; i++ {
			if !sameColumn {
				column++
			}
			k := &picks[i-s.From]
			k.index, k.row, k.column, k.label, k.stripped = int32(i), row, column, 0, false
			sameColumn = mayRepeat && i+1 < end && b.SameColumn(i, i+1)
		}
	}
	last.row, last.column = row, column
	b.Cell(s.To-1, &c)
	last.key = append(last.key[:0], c.Row...)
	last.family = append(last.family[:0], c.Family...)
	last.qualifier = append(last.qualifier[:0], c.Qualifier...)
	return picks
}

// emit copies the picked cells to out.
func (p *Program) emit(out *block.Block) error {
	most := footprint(p.batch.cells) // That one turn can add.
	for picks := p.picks; len(picks) > 0; {
		if err := p.outMemory.Fit(footprint(out)+most, growing); err != nil {
			return err
		}
		n, first := 1, picks[0]
		if first.changed() || !p.batch.cells.Loaded() || len(picks) > 1 && picks[1].index != first.index+1 {
			c := *p.batch.cell(first)
			if first.label != 0 {
				c = c.WithLabel(p.labels[first.label-1])
			}
			out.Add(&c)
		} else {
			for n < len(picks) && picks[n].index == first.index+int32(n) && !picks[n].changed() {
				n++
			}
			out.AddSpan(block.Span{Block: p.batch.cells, From: int(first.index), To: int(first.index) + n})
		}
		if out.Size() > block.MaxBytes {
			return errOverflow
		}
		picks = picks[n:]
	}
	return nil
}
