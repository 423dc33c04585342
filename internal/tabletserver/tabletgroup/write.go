package tabletgroup

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/admission"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/rowlock"
)

// carefulAtOnce bounds the rows of one write that are being read.
const carefulAtOnce = 16

// Write applies the entries of a request, and returns once they are durable.
func (l *Lane) Write(ctx context.Context, request *wire.WriteRequest) (*wire.WriteReply, error) {
	w := writes.Get().(*write)
	defer w.recycle()
	if err := w.cells.OpenWrite(request.Cells); err != nil {
		return nil, errs.New(errs.Invalid, "malformed write: %w", err)
	}
	if n := w.cells.Len(); n > cell.MaxMutations {
		return nil, errs.New(errs.Invalid, "the write has %d mutations: send at most %d at once", n, cell.MaxMutations)
	}
	l.scheduleWrite(ctx, request.Table, w.cells.Len())
	release, err := l.admit(ctx, w.cells.Size())
	if err != nil {
		return nil, err
	}
	defer release()
	if err := w.load(request); err != nil {
		return nil, err
	}
	if request.Terms != nil && w.cells.Size() > rowlock.LargeCallBytes { // Its frame may be small, but it holds room here.
		request.Terms.Patient = false
	}
	turn, err := l.queue.Await(ctx, l.Late, request.Terms, w.rows, admission.MaxDelay)
	slowlog.Of(ctx).Spent("order")
	if err != nil {
		return nil, err
	}
	defer turn.Leave()
	w.time, w.closed = l.writeTime(), l.closedIn(w.table)

	last, err := l.writePlain(ctx, w, request.Terms, turn)
	if err != nil {
		return nil, err
	}
	if rows := w.carefulRows(); len(rows) > 0 {
		txns := make([]*Txn, len(rows))
		for i := range txns {
			txns[i] = l.NewTxn(w.table)
			txns[i].terms, txns[i].turn, txns[i].waiter.CallBytes = request.Terms, turn, w.cells.Size()
			txns[i].waiter.Fingerprint = func() uint64 { return w.fingerprint(rows[i][0]) }
			defer txns[i].Close()
		}
		careful := ctx
		if last != 0 { // Those entries may be other callers', and must not wait long for these.
			var cancel context.CancelFunc
			careful, cancel = context.WithTimeout(ctx, admission.MaxDelay)
			defer cancel()
		}
		last = max(last, l.writeCarefulRows(careful, txns, w, rows))
		slowlog.Of(ctx).Spent("row lock")
	}
	turn.Pass()
	// Even a refusal may rest on a schema that has been replaced along with this server.
	if err := l.settle(ctx, last, last != 0); err != nil {
		return nil, err
	}
	reply := w.reply()
	reply.Logged = wire.LogMark{Writer: l.Owner.Incarnation, Position: last}
	return reply, nil
}

// writePlain logs, as one record, all the entries that need no row lock.
func (l *Lane) writePlain(ctx context.Context, w *write, terms *late.Terms, turn *late.Turn) (ids.Position, error) {
	for paced := false; ; {
		w.classify(l.layout.Load().of(w.table), l.notServing)
		if len(w.record.parts) == 0 {
			return 0, nil
		}
		if !paced {
			if paced, w.pushedBack = true, l.awaitThrottles(ctx, &w.record, l.admission.Patience); w.pushedBack != nil {
				continue
			}
		}
		if err := l.available(); err != nil {
			return 0, err
		}
		l.mu.Lock()
		if !w.record.gatesStand() || w.markLocked(&l.rowLocks) || l.markRestamped(w) {
			l.mu.Unlock()
			continue
		}
		if err := l.checkTerms(&w.record, terms, turn); err != nil {
			l.mu.Unlock()
			return 0, err
		}
		pos := l.commit(&w.record)
		l.noteStamps(w.stamped)
		l.mu.Unlock()
		l.afterCommit(&w.record, l.Log.Durable())
		return pos, nil
	}
}

// writeCarefulRows takes several rows at once, since each may have to wait for storage.
func (l *Lane) writeCarefulRows(ctx context.Context, txns []*Txn, w *write, rows [][]*entry) ids.Position {
	positions := make([]ids.Position, len(rows))
	var running sync.WaitGroup
	for first := range min(len(rows), carefulAtOnce) {
		running.Go(func() {
			for i := first; i < len(rows); i += carefulAtOnce {
				var err error
				positions[i], err = l.writeCareful(ctx, txns[i], w, rows[i])
				for _, e := range rows[i] {
					e.err = err
				}
			}
		})
	}
	running.Wait()
	return slices.Max(positions)
}

// writeCareful logs the entries for one row, under its lock.
func (l *Lane) writeCareful(ctx context.Context, tx *Txn, w *write, entries []*entry) (ids.Position, error) {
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

// settle waits until the records up to pos are durable, and it is proven that
// the lane was not fenced. If the caller wrote one of them, that is the proof.
func (l *Lane) settle(ctx context.Context, pos ids.Position, wrote bool) error {
	trace := slowlog.Of(ctx)
	trace.Spent("apply")
	defer trace.Spent("log")
	if wrote {
		began := time.Now()
		if err := l.Log.Wait(ctx, pos); err != nil {
			return errs.New(errs.Unknown, "the write may or may not have been stored: %w", err)
		}
		l.maintenance.Committed(time.Since(began))
		return nil
	}
	confirmation := l.Log.Confirm()
	if err := l.Log.Wait(ctx, pos); err != nil {
		return errs.New(errs.NotServing, "%s cannot write its log: %w", l.Owner.Name, err)
	}
	return l.confirmed(ctx, confirmation)
}
