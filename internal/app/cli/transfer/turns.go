package transfer

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/terntables/tern"
)

const (
	// filesAtOnce hides the round trips at each end of a file, which for a small one take longer than its lines.
	filesAtOnce = 8
	// turnRows bounds the rows that are remembered of a file. The next waits for the end of a larger one.
	turnRows = 200_000
)

var errHalted = errors.New("an earlier file has stopped the import")

// turn is a file's place among those that are being imported. It writes a row only once each earlier file has ended, or is known
// to lack that row. So the order of the files holds for every row, even if they are killed and resumed.
type turn struct {
	earlier []*turn
	run     int
	before  []trace // Of all the earlier files. Each is set before its turn has ended.
	trace   *trace
	began   int          // The run in which the file's first line was written.
	listed  finishedFile // Its latest line in the list.
	spare   spare        // What is left of the one that is listed.
	used    int64        // How many timestamps it has reserved.
	timed   bool         // It is known to need none.

	overtakes bool      // An earlier run has written some of a later file.
	cellList  *cellList // Nil unless it overtakes, and has begun to write.
	repair    *repair   // Nil until one begins.

	rows  map[uint64]struct{} // Their hashes. It is nil if there are too many.
	known chan struct{}       // Closed once rows has all of the file's.

	progress atomic.Pointer[func() (done float64, cells int64)]

	ended   chan struct{} // Closed once the fields below are set.
	err     error
	skipped bool
	halts   bool // No later file may go on.
}

// newTurn takes the traces of all files up to its own.
func newTurn(earlier []*turn, run int, traces []trace, overtakes bool) *turn {
	own := len(traces) - 1
	return &turn{
		earlier: earlier, run: run, overtakes: overtakes, before: traces[:own], trace: &traces[own],
		rows: map[uint64]struct{}{}, known: make(chan struct{}), ended: make(chan struct{}),
	}
}

// resume begins a pass over the file, whose progress is c. If that has not begun, it gets the first timestamp, or its spare. The turn may be nil.
func (t *turn) resume(c *checkpoint, first tern.Timestamp, chooses bool) (err error) {
	if t == nil {
		return nil
	}
	if c.Written = t.trace.extent; !c.isBegun() { // What it has written before, even with another text, is still in the table.
		if c.Run, c.Timestamp = t.run, first; t.repair == nil {
			c.Written.Earliest = 0
		}
	}
	if chooses && t.spare.Micros > 0 && len(c.Reserved) == 0 {
		c.Timestamp = tern.Timestamp(t.spare.From)
	}
	switch {
	case !t.overtakes:
		c.Written.Listed = t.run + 1
	case c.Written.Listed > 0:
	case c.Written.First == nil:
		c.Written.Listed = 1
	default:
		c.Written.Listed = t.run
	}
	t.began, t.trace.extent, t.trace.run, c.Ended = c.Run, c.Written, t.run, t.run
	if t.overtakes && t.cellList == nil {
		t.cellList, err = openCellList(t.trace.cells)
	}
	return err
}

// written returns the bounds of the lines that await has let pass. The turn may be nil.
func (t *turn) written() extent {
	if t == nil {
		return extent{}
	}
	return t.trace.extent
}

// await returns when the good lines may be written. The turn may be nil.
func (t *turn) await(ctx context.Context, e *entries) error {
	if t == nil {
		return nil
	}
	for _, other := range t.earlier {
		select {
		case <-other.known:
			if !other.hasAny(e) {
				continue
			}
		case <-other.ended:
		case <-ctx.Done():
		}
		if err := other.awaitEnd(ctx); err != nil {
			return err
		}
	}
	if t.trace.add(e); t.repair != nil { // Later files may be reading rows.
		return nil
	}
	if len(t.rows)+len(e.records) > turnRows {
		t.rows = nil
	}
	if t.rows != nil {
		for l := range e.good {
			t.rows[l.row] = struct{}{}
		}
	}
	return nil
}

func (t *turn) hasAny(e *entries) bool {
	for l := range e.good {
		if _, has := t.rows[l.row]; has {
			return true
		}
	}
	return false
}

func (t *turn) awaitEnd(ctx context.Context) error {
	select {
	case <-t.ended:
		if t.halts {
			return errHalted
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// awaitAll is for a file that overlaps with no earlier one.
func (t *turn) awaitAll(ctx context.Context) error { return awaitEnds(ctx, t.earlier) }

func awaitEnds(ctx context.Context, turns []*turn) error {
	for _, other := range turns {
		if err := other.awaitEnd(ctx); err != nil {
			return err
		}
	}
	return nil
}

// passedAll says that await has had all the file's lines. The turn may be nil.
func (t *turn) passedAll() {
	if t != nil && t.rows != nil && t.repair == nil {
		close(t.known)
	}
}

// part returns how far the file has come.
func (t *turn) part() (done float64, cells int64) {
	if progress := t.progress.Load(); progress != nil {
		return (*progress)()
	}
	return 0, 0
}
