package tabletgroup

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/admission"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/rowlock"
)

// lockedAtOnce bounds the rows of one write that are being read.
const lockedAtOnce = 16

// Write applies the entries of a request, and returns once they are durable.
func (tg *Group) Write(ctx context.Context, request *wire.WriteRequest) (*wire.WriteReply, error) {
	w := writes.Get().(*write)
	defer tg.endWrite(w)
	if err := w.cells.OpenWrite(request.Cells); err != nil {
		return nil, errs.New(errs.Invalid, "malformed write: %w", err)
	}
	if n := w.cells.Len(); n > cell.MaxMutations {
		return nil, errs.New(errs.Invalid, "the write has %d mutations: send at most %d at once", n, cell.MaxMutations)
	}
	tg.scheduleWrite(ctx, request.Table, w.cells.Len(), admission.MaxDelay)
	release, err := tg.admit(ctx, w.cells.Size(), admission.MaxDelay)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := w.load(request); err != nil {
		return nil, err
	}
	if request.Validity != nil && w.cells.Size() > rowlock.LargeCallBytes { // Its frame may be small, but it holds room here.
		request.Validity.Patient = false
	}
	turn, err := tg.queue.Await(ctx, tg.Late, request.Validity, w.rows, admission.MaxDelay)
	slowlog.Of(ctx).Spent("order")
	if err != nil {
		return nil, err
	}
	defer turn.Leave()
	w.time, w.closed = tg.writeTime(), tg.closedIn(w.table)
	w.record.flight = tg.beginFlight(w.table, w.rowKeys, termsOf(request.Validity))

	last, err := tg.writeUnlocked(ctx, w, func() bool { return false }, tg.admission.Timeout, func() error {
		return tg.checkValidity(&w.record, request.Validity, turn)
	})
	if err != nil {
		return nil, err
	}
	if rows := w.lockedRows(); len(rows) > 0 {
		txns := make([]*Txn, len(rows))
		for i := range txns {
			txns[i] = tg.NewTxn(w.table)
			txns[i].validity, txns[i].turn, txns[i].waiter.CallBytes = request.Validity, turn, w.cells.Size()
			txns[i].flight = w.record.flight
			txns[i].waiter.Fingerprint = func() uint64 { return w.fingerprint(rows[i][0]) }
			defer txns[i].Close()
		}
		locked := ctx
		if last != 0 { // Those entries may be other callers', and must not wait long for these.
			var cancel context.CancelFunc
			locked, cancel = context.WithTimeout(ctx, admission.MaxDelay)
			defer cancel()
		}
		last = max(last, tg.writeLockedRows(locked, txns, w, rows))
		slowlog.Of(ctx).Spent("row lock")
	}
	turn.Pass()
	// Even a refusal may rest on a schema that has been replaced along with this server.
	if err := tg.awaitDurable(ctx, last, last != 0); err != nil {
		return nil, err
	}
	reply := w.reply()
	reply.Logged = wire.LogMark{Writer: tg.Owner.Incarnation, Position: last}
	return reply, nil
}

func (tg *Group) endWrite(w *write) {
	if tg.endFlight(w.record.flight) {
		w.record.flight = nil
		w.recycle()
	}
}

// rowKeys yields that of each entry.
func (w *write) rowKeys(yield func([]byte) bool) {
	for i := range w.entries {
		if !yield(w.cells.Row(w.entries[i].from)) {
			return
		}
	}
}

// writeUnlocked logs, as one record, all the entries that need no row lock. It returns zero if there are none.
//
// sift is called whenever the entries have been classified, and reports whether it has left more of them out.
// Throttles may take the time that patience gives. check is as in commit, and may return errRecordOutdated.
func (tg *Group) writeUnlocked(ctx context.Context, w *write, sift func() bool, patience func() time.Duration, check func() error) (ids.Position, error) {
	for paced := false; ; {
		if w.classify(tg.layout.Load().of(w.table), tg.notServing); sift() {
			continue
		}
		if len(w.record.parts) == 0 {
			return 0, nil
		}
		if !paced {
			if paced, w.pushedBack = true, tg.awaitThrottles(ctx, &w.record, patience); w.pushedBack != nil {
				continue
			}
		}
		pos, err := tg.commit(&w.record, w.stamped, func() error {
			if w.markLocked(&tg.rowLocks) || tg.markRestamped(w) {
				return errRecordOutdated
			}
			return check()
		})
		if !errors.Is(err, errRecordOutdated) {
			return pos, err
		}
	}
}

// writeLockedRows takes several rows at once, since each may have to wait for storage.
func (tg *Group) writeLockedRows(ctx context.Context, txns []*Txn, w *write, rows [][]*entry) ids.Position {
	positions := make([]ids.Position, len(rows))
	var running sync.WaitGroup
	for first := range min(len(rows), lockedAtOnce) {
		running.Go(func() {
			for i := first; i < len(rows); i += lockedAtOnce {
				var err error
				positions[i], err = tg.writeLocked(ctx, txns[i], w, rows[i])
				for _, e := range rows[i] {
					e.err = err
				}
			}
		})
	}
	running.Wait()
	return slices.Max(positions)
}

// writeLocked logs the entries for one row, under its lock.
func (tg *Group) writeLocked(ctx context.Context, tx *Txn, w *write, entries []*entry) (ids.Position, error) {
	if err := tx.Lock(ctx, w.cells.Row(entries[0].from)); err != nil {
		return 0, err
	}
	var cells []cell.Cell
	for _, e := range entries {
		for i := e.from; i < e.to; i++ {
			cells = append(cells, cell.Cell{})
			w.cells.Cell(i, &cells[len(cells)-1])
		}
	}
	tx.milliseconds = entries[0].milliseconds
	return tx.append(ctx, cells)
}

// fingerprint is that of a row's first entry, since the others that share its call may change from one attempt to the next.
func (w *write) fingerprint(e *entry) uint64 {
	digest := xxhash.New()
	var c cell.Cell
	for i := e.from; i < e.to; i++ {
		w.cells.Cell(i, &c)
		for _, part := range [][]byte{c.Family, c.Qualifier, c.Value, binary.AppendVarint([]byte{byte(c.Kind)}, c.Timestamp)} {
			_, _ = digest.Write(part) // It never fails.
		}
	}
	return digest.Sum64()
}

// awaitDurable waits until the records up to pos are durable, and it is proven that
// the group was not fenced. If the caller wrote one of them, that is the proof.
func (tg *Group) awaitDurable(ctx context.Context, pos ids.Position, wrote bool) error {
	trace := slowlog.Of(ctx)
	trace.Spent("apply")
	defer trace.Spent("log")
	if wrote {
		began := time.Now()
		if err := tg.Log.Wait(ctx, pos); err != nil {
			return errs.New(errs.Unknown, "the write may or may not have been stored: %w", err)
		}
		tg.maintenance.Committed(time.Since(began))
		return nil
	}
	confirmation := tg.Log.Confirm()
	if err := tg.Log.Wait(ctx, pos); err != nil {
		return errs.New(errs.NotServing, "%s cannot write its log: %w", tg.Owner.Name, err)
	}
	return tg.confirmed(ctx, confirmation)
}
