package filter

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// maxPicks bounds the output of a step. Each interleave in a chain can double
// it, so a small tree could otherwise ask for any amount of memory.
const maxPicks = block.MaxCells / 2

// maxHeldPicks bounds the lists of all the steps together, since each level of a tree has its own.
const maxHeldPicks = 8 * maxPicks

const pickBytes = 16

var errOverflow = errors.New("too many picks")

// picksPerCheck is how many picks the steps handle between two looks at the context.
const picksPerCheck = 1 << 10

// pick names a cell of the input, and says what has been done to it.
type pick struct {
	index       int32
	row, column uint32 // Equal for two picks that share a row, or a column of one.
	label       uint16 // Counted from one in Program.labels.
	stripped    bool
}

func (k pick) changed() bool { return k.stripped || k.label != 0 }

func sortPicks(picks []pick) {
	slices.SortStableFunc(picks, func(a, b pick) int { return cmp.Compare(a.index, b.index) })
}

// batch is what the steps share while they filter one span.
type batch struct {
	cells   *block.Block
	sunk    []pick
	err     error // Why picks were dropped: errOverflow, or the account's.
	scratch cell.Cell

	account   *charge.Account
	heldPicks int // The capacity of all the lists.

	ctx       context.Context
	unchecked int // Picks handled since ctx was last seen not to have ended.
}

// stopped counts n picks that are about to be handled, and reports whether the program has failed, or its context has ended.
// A step may then return any picks, since the program discards them.
func (b *batch) stopped(n int) bool {
	b.unchecked += n
	return b.err != nil || b.unchecked >= picksPerCheck && b.checkContext()
}

func (b *batch) checkContext() (ended bool) {
	if b.ctx.Err() != nil {
		return true
	}
	b.unchecked = 0
	return false
}

// cell returns what k stands for, its label aside, valid until the next call.
func (b *batch) cell(k pick) *cell.Cell {
	b.cells.Cell(int(k.index), &b.scratch)
	if k.stripped {
		b.scratch.Value = nil
	}
	return &b.scratch
}

// join is append, within the limits.
func (b *batch) join(picks, more []pick) []pick {
	if picks = b.grow(picks, len(more)); b.err != nil {
		return picks[:0]
	}
	return append(picks, more...)
}

// grow makes room for n more picks, or sets b.err. No list is allocated anywhere else.
func (b *batch) grow(picks []pick, n int) []pick {
	wanted := len(picks) + n
	if wanted <= cap(picks) || b.err != nil {
		return picks
	}
	size := max(wanted, min(2*cap(picks), maxPicks))
	if size > maxPicks || b.heldPicks+size-cap(picks) > maxHeldPicks {
		b.err = errOverflow
		return picks
	}
	if b.err = b.account.Add(int64(size) * pickBytes); b.err != nil {
		return picks
	}
	b.heldPicks += size
	defer b.drop(picks)
	return append(make([]pick, 0, size), picks...)
}

func (b *batch) drop(picks []pick) {
	b.heldPicks -= cap(picks)
	b.account.Drop(int64(cap(picks)) * pickBytes)
}

// step is one filter. Its input and its output are in order of index. It takes
// over the input's memory, and its caller the output's.
type step func(b *batch, in []pick) []pick

func passAll(_ *batch, in []pick) []pick  { return in }
func blockAll(_ *batch, in []pick) []pick { return in[:0] }

func sink(b *batch, in []pick) []pick {
	b.sunk = b.join(b.sunk, in)
	return in[:0]
}

func chain(parts []step) step {
	return func(b *batch, in []pick) []pick {
		for _, part := range parts {
			if b.stopped(1 + len(in)) {
				return in[:0]
			}
			in = part(b, in)
		}
		return in
	}
}

func interleave(parts []step) step {
	var input, branch []pick
	return func(b *batch, in []pick) []pick {
		input = b.join(input[:0], in)
		out := in[:0]
		for _, part := range parts {
			if b.stopped(1 + len(input)) {
				return out[:0]
			}
			branch = part(b, b.join(branch[:0], input))
			out = b.join(out, branch)
		}
		sortPicks(out)
		input, branch = b.reusable(input), b.reusable(branch)
		return out
	}
}

// condition needs whole rows.
func condition(predicate, then, otherwise step) step {
	var input, branch []pick
	return func(b *batch, in []pick) []pick {
		input = b.join(input[:0], in)
		out := in[:0]
		for rest := input; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].row == rest[0].row {
				n++
			}
			if b.stopped(n) {
				return out[:0]
			}
			chosen := otherwise
			if branch = predicate(b, b.join(branch[:0], rest[:n])); len(branch) > 0 {
				chosen = then
			}
			branch = chosen(b, b.join(branch[:0], rest[:n]))
			out, rest = b.join(out, branch), rest[n:]
		}
		input, branch = b.reusable(input), b.reusable(branch)
		return out
	}
}

// reusable lets go of a large buffer, since a tree may have thousands of them.
func (b *batch) reusable(picks []pick) []pick {
	const worthKeeping = 4 << 10
	if cap(picks) > worthKeeping {
		b.drop(picks)
		return nil
	}
	return picks
}

// keep returns the step that keeps the picks for which test holds. It asks about
// each pick once, in order.
func keep(test func(*batch, pick) bool) step {
	return func(b *batch, in []pick) []pick {
		out := in[:0]
		for _, k := range in {
			if b.stopped(1) {
				return out
			}
			if test(b, k) {
				out = append(out, k)
			}
		}
		return out
	}
}

func keepCells(test func(*cell.Cell) bool) step {
	return keep(func(b *batch, k pick) bool { return test(b.cell(k)) })
}

// keepColumns is keepCells for a test of only the family and the qualifier. Rows mostly have the same columns, so it
// repeats its verdict on the pick that had the same place in the row before.
func keepColumns(test func(*cell.Cell) bool) step {
	return func(b *batch, in []pick) []pick {
		var verdicts [32]struct {
			index       int32
			known, kept bool
		}
		var place rank
		out := in[:0]
		for _, k := range in {
			v := &verdicts[place.next(k.row)%len(verdicts)]
			if !v.known || !b.cells.SameColumn(int(v.index), int(k.index)) {
				if b.stopped(1) {
					return out
				}
				v.index, v.known, v.kept = k.index, true, test(b.cell(k))
			}
			if v.kept {
				out = append(out, k)
			}
		}
		return out
	}
}

// keepRows asks about each row once.
func keepRows(test func(key []byte) bool) step {
	var row uint32
	var kept bool
	return keep(func(b *batch, k pick) bool {
		if k.row != row {
			row, kept = k.row, test(b.cells.Row(int(k.index)))
		}
		return kept
	})
}

func sampleRows(probability float64) step {
	return keepRows(func([]byte) bool { return rand.Float64() < probability })
}

// rank counts the members of consecutive groups.
type rank struct {
	group uint32
	seen  int
}

// next returns the place, from one, of another member of group.
func (r *rank) next(group uint32) int {
	if group != r.group {
		*r = rank{group: group}
	}
	r.seen++
	return r.seen
}

func rowOffset(n int) step {
	var r rank
	return keep(func(_ *batch, k pick) bool { return r.next(k.row) > n })
}

func rowLimit(n int) step {
	var r rank
	return keep(func(_ *batch, k pick) bool { return r.next(k.row) <= n })
}

func columnLimit(n int) step {
	var r rank
	return keep(func(_ *batch, k pick) bool { return r.next(k.column) <= n })
}

func stripValue(_ *batch, in []pick) []pick {
	for i := range in {
		in[i].stripped = true
	}
	return in
}

func applyLabel(label uint16) step {
	return func(_ *batch, in []pick) []pick {
		for i := range in {
			in[i].label = label
		}
		return in
	}
}
