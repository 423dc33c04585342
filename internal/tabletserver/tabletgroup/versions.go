package tabletgroup

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
)

// recentStamps has the columns that have just been given the server's time. Another such put to one of them
// would get the same timestamp and replace the first, so it waits for the next millisecond. The two
// may have been made far apart, and held up together on their way. A collision of hashes only costs a wait.
type recentStamps struct {
	// When each column was stamped. Invariant: they have all that were, in the last millisecond.
	newer, older map[uint64]clock.Instant
	began        clock.Instant // When newer did.
}

// stampedColumn is the hash of a column that a put asks the server's time for.
type stampedColumn struct {
	hash uint64
	cell int // The put's index in its request.
}

func stampedColumnOf(table ids.Table, c *cell.Cell, index int) stampedColumn {
	return stampedColumn{hash: c.ColumnHash() + uint64(table), cell: index}
}

// add must be given a time that was read after the timestamps were chosen.
func (r *recentStamps) add(columns []stampedColumn, now clock.Instant) {
	if r.newer == nil || now.Elapsed-r.began.Elapsed >= time.Millisecond {
		r.older, r.newer, r.began = r.newer, make(map[uint64]clock.Instant, len(columns)), now
	}
	for _, c := range columns {
		r.newer[c.hash] = now
	}
}

// has reports whether a clock.Sequence might give the column the same timestamp again.
func (r *recentStamps) has(c stampedColumn, now clock.Instant) bool {
	at, found := r.newer[c.hash]
	if !found {
		at, found = r.older[c.hash]
	}
	return found && now.Micros/1000 == at.Micros/1000 && now.Elapsed-at.Elapsed < time.Millisecond
}

func (w *write) addStamped(e entry) {
	var c cell.Cell
	for i := e.from; i < e.to; i++ {
		if w.cells.Cell(i, &c); c.NeedsStamp() {
			w.record.stamped = append(w.record.stamped, stampedColumnOf(w.table, &c, i))
		}
	}
}

// markRestamped adds to w.locked the plain rows that must wait for a new timestamp, if there are any. It needs the commit lock.
func (w *write) markRestamped() (found bool) {
	if len(w.record.stamped) == 0 {
		return false
	}
	now := w.group.now()
	for _, c := range w.record.stamped {
		if w.group.stamps.has(c, now) {
			w.locked[string(w.cells.Row(c.cell))], found = true, true
		}
	}
	return found
}

// awaitNewStamp waits until the puts that ask for the server's time will replace no version, and returns their columns.
// The transaction has their rows' locks, so no other write can come between.
func (tx *Txn) awaitNewStamp(ctx context.Context, cells []cell.Cell) (columns []stampedColumn, _ error) {
	tg := tx.group
	for i := range cells {
		if cells[i].NeedsStamp() {
			columns = append(columns, stampedColumnOf(tx.table, &cells[i], i))
		}
	}
	for rest := columns; len(rest) > 0; {
		tg.commits.Lock()
		now := tg.now()
		for len(rest) > 0 && !tg.stamps.has(rest[0], now) {
			rest = rest[1:]
		}
		tg.commits.Unlock()
		if len(rest) == 0 {
			break
		}
		if err := backoff.Sleep(ctx, time.Duration(1000-now.Micros%1000)*time.Microsecond); err != nil {
			return nil, errs.New(errs.Busy, "the row is busy with other writes: %w", err)
		}
	}
	return columns, nil
}
