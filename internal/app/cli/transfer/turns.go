package transfer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/terntables/tern"
)

const (
	// filesAtOnce hides the round trips at each end of a file, which for a small one take longer than its lines.
	filesAtOnce = 8
	// turnRows bounds the rows that are remembered of a file. The next waits for the end of a larger one.
	turnRows = 200_000
)

var (
	errHalted              = errors.New("an earlier file has stopped the import")
	errOvertakenAndDropped = errors.New("an earlier file has been written after it, and won if the two have the same cell. " +
		"It is not written again, since that could bring dropped rows back: if they do, import it by itself, and repeat the drops")
)

// turn is a file's place among those that are being imported. It writes a row only once each earlier file has ended, or is known
// to lack that row. So the order of the files holds for every row, even if they are killed and resumed.
type turn struct {
	earlier []*turn
	run     int
	dropped int     // As in checkpoint.
	before  []trace // Of all the earlier files. Each is set before its turn has ended.
	trace   *trace
	began   int          // The run in which the file's first line was written.
	listed  finishedFile // Its latest line in the list.
	spare   spare        // What is left of the one that is listed.
	used    int64        // How many timestamps it has reserved.
	timed   bool         // It is known to need none.

	rows  map[uint64]struct{} // Their hashes. It is nil if there are too many.
	known chan struct{}       // Closed once rows has all of the file's.

	progress atomic.Pointer[func() (done float64, cells int64)]

	ended   chan struct{} // Closed once the fields below are set.
	err     error
	skipped bool
	halts   bool // No later file may go on.
}

// newTurn takes the traces of all files up to its own.
func newTurn(earlier []*turn, run, dropped int, traces []trace) *turn {
	own := len(traces) - 1
	return &turn{
		earlier: earlier, run: run, dropped: dropped, before: traces[:own], trace: &traces[own],
		rows: map[uint64]struct{}{}, known: make(chan struct{}), ended: make(chan struct{}),
	}
}

// overtaken reports whether a file that began in some run must be written again, since an earlier file may have replaced its cells in a later one.
// That is so if the earlier one has been mended, or had broken off.
func (t *turn) overtaken(ctx context.Context, written *extent, began int) (bool, error) {
	if err := t.awaitAll(ctx); err != nil {
		return false, err
	}
	again := slices.ContainsFunc(t.before, func(other trace) bool { return other.outranks(written, began) })
	if again && began < t.dropped {
		return false, errOvertakenAndDropped
	}
	return again, nil
}

// resume takes the file's progress back to its start, if it has been overtaken. There it gets the first timestamp, unless it has a spare. The turn may be nil.
func (t *turn) resume(ctx context.Context, c *checkpoint, first tern.Timestamp, chooses bool) error {
	if t == nil {
		return nil
	}
	if c.Bytes > 0 {
		again, err := t.overtaken(ctx, &c.Written, c.Run)
		if err != nil {
			return err
		} else if again {
			c.Bytes, c.CRC, c.Cells, c.BadLines, c.BadCRC, c.Expired = 0, 0, 0, 0, 0, 0
			c.Timestamp, c.Reserved, t.spare = first, nil, spare{}
		}
	}
	if c.Bytes == 0 {
		c.Run = t.run
	}
	if chooses && t.spare.Micros > 0 && len(c.Reserved) == 0 {
		c.Timestamp = tern.Timestamp(t.spare.From)
	}
	t.began, *t.trace = c.Run, trace{c.Written, t.run}
	return nil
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
	if t.trace.add(e); len(t.rows)+len(e.records) > turnRows {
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
func (t *turn) awaitAll(ctx context.Context) error {
	for _, other := range t.earlier {
		if err := other.awaitEnd(ctx); err != nil {
			return err
		}
	}
	return nil
}

// passedAll says that await has had all the file's lines. The turn may be nil.
func (t *turn) passedAll() {
	if t != nil && t.rows != nil {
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
