package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

const (
	clientsPerSlot = 3

	// A slot goes on to a fresh row after this many writes, or this many of unknown
	// outcome. Each of those can double the checker's search.
	writesPerRow   = 500
	unknownsPerRow = 4
)

// slot is a place in the contested table where a few clients fight over one row at a time.
type slot struct {
	number int

	mu               sync.Mutex
	generation       int
	writes, unknowns int           // To this generation's row.
	mark             string        // The last one acknowledged, for swaps to expect.
	served           time.Duration // The latest start of an acknowledged write.
	acknowledged     time.Duration // The latest end of one.
	longestGap       time.Duration // Between two such ends.
}

func slotRow(number, generation int) string { return fmt.Sprintf("%02d-%04d", number, generation) }

func (s *slot) row() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slotRow(s.number, s.generation)
}

// rows returns all that the slot has used.
func (s *slot) rows() (list []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for g := range s.generation + 1 {
		list = append(list, slotRow(s.number, g))
	}
	return list
}

func (s *slot) likelyMark() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mark == "" {
		return "none"
	}
	return s.mark
}

func (s *slot) note(o history.Op) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch o.Outcome {
	case history.OK:
		s.writes++
		s.longestGap = max(s.longestGap, o.End-s.acknowledged)
		s.served, s.acknowledged = max(s.served, o.Start), max(s.acknowledged, o.End)
		if o.Verb == history.Put || o.Verb == history.Replace || o.Swapped {
			s.mark = o.Token
		}
	case history.Unknown:
		s.unknowns++
	}
	if s.writes >= writesPerRow || s.unknowns >= unknownsPerRow {
		s.generation, s.writes, s.unknowns = s.generation+1, 0, 0
	}
}

// contend makes one call on a slot's row.
func (t *Traffic) contend(ctx context.Context, r *rand.Rand, via api, s *slot) (rest time.Duration) {
	op := history.Op{Row: s.row(), Token: fmt.Sprintf("t%d.", t.tokens.Add(1))}
	wait, rest := someWait(r), time.Duration(r.Int64N(int64(2*t.options.Rest)))
	switch dice := r.IntN(100); {
	case dice < 30:
		t.readRows(ctx, via, wait, query{keys: []string{op.Row}})
		return rest
	case dice < 35:
		others := t.slots[r.IntN(len(t.slots))].rows()
		keys := []string{op.Row, t.slots[r.IntN(len(t.slots))].row(), others[int(r.Uint32())%len(others)]}
		slices.Sort(keys)
		t.readRows(ctx, via, wait, query{keys: slices.Compact(keys), reverse: r.IntN(2) == 0})
		return rest
	case dice < 50:
		op.Verb = history.Put
	case dice < 52:
		op.Verb = history.Replace
	case dice < 54:
		op.Verb, op.Token = history.Delete, ""
	case dice < 70:
		op.Verb, op.Token, op.By = history.Increment, "", 1+r.Int64N(1<<30) // No two sums of these are likely to agree.
	case dice < 85:
		op.Verb = history.Append
	default:
		op.Verb, op.Expect = history.Swap, s.likelyMark()
	}
	var err error
	call := t.timed(ctx, via, wait, func(ctx context.Context) { err = t.change(ctx, via, &op) })
	op.Call = wrote(call, via, err)
	t.record.AddOp(op)
	s.note(op)
	return rest
}

// change sends a write, and fills in its answer.
func (t *Traffic) change(ctx context.Context, via api, op *history.Op) (err error) {
	put := write{row: op.Row, erase: op.Verb == history.Replace, cells: history.MarkCells(op.Token)}
	switch op.Verb {
	case history.Delete:
		err = via.apply(ctx, t.Contested, write{row: op.Row, erase: true})
	case history.Increment:
		op.Saw.Count, err = via.increment(ctx, t.Contested, op.Row, op.By)
	case history.Append:
		op.Saw.Trail, err = via.extend(ctx, t.Contested, op.Row, op.Token)
	case history.Swap:
		op.Swapped, err = via.swap(ctx, t.Contested, op.Expect, put)
	default:
		err = via.apply(ctx, t.Contested, put)
	}
	return err
}

// readRows reads contested rows, whose keys are sorted, and records a read of
// each. A row that is not returned has been read as empty.
func (t *Traffic) readRows(ctx context.Context, via api, wait time.Duration, q query) history.Call {
	saw := map[string]history.State{}
	var last, garbled string
	var err error
	call := t.timed(ctx, via, wait, func(ctx context.Context) {
		err = via.read(ctx, t.Contested, q, func(row string, cells []history.Cell) {
			state, err := history.StateOf(cells)
			if err != nil {
				garbled = err.Error()
			}
			if !slices.Contains(q.keys, row) || last != "" && (row == last || (row < last) != q.reverse) {
				garbled = fmt.Sprintf("row %q came after %q, in a read of %q with reverse=%t", row, last, q.keys, q.reverse)
			}
			saw[row], last = state, row
		})
	})
	call.Garbled = garbled
	call = didRead(call, via, err)
	for _, row := range q.keys {
		op := history.Op{Call: call, Row: row, Verb: history.Read}
		if state, ok := saw[row]; ok {
			op.Saw, op.Outcome = state, history.OK // Even if the call then failed.
		}
		t.record.AddOp(op)
	}
	return call
}
