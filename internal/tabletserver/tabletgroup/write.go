package tabletgroup

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/observe/top"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/rowlock"
)

// lockedAtOnce bounds the rows of one write that are being read.
const lockedAtOnce = 16

// Write applies the entries of a request, and returns once they are durable.
func (tg *Group) Write(ctx context.Context, request *wire.WriteRequest) (*wire.WriteReply, error) {
	w := newWrite(tg)
	defer w.end()
	if err := w.cells.OpenWrite(request.Cells); err != nil {
		return nil, errs.New(errs.Invalid, "malformed write: %w", err)
	}
	// A follower must write at once all that one batch of its source's log has done to a row.
	if n := w.cells.Len(); n > cell.MaxMutations && (request.Follower == 0 || len(request.Entries) != 1) {
		return nil, errs.New(errs.Invalid, "the write has %d mutations: send at most %d at once", n, cell.MaxMutations)
	}
	release, err := tg.claimRoom(request.Table, w.cells.Size())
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
	attempt, err := tg.commits.Begin(ctx, request.Validity, w.rows, admit.Of(ctx).Patience())
	slowlog.Of(ctx).Spent("order")
	if err != nil {
		return nil, err
	}
	defer attempt.Turn.Leave()
	w.time, w.closed = tg.writeTime(), tg.closedIn(w.table)

	last, err := w.commitPlain(func() bool { return false }, func() (ids.Position, error) { return w.record.commit(attempt) })
	if err != nil {
		return nil, err
	}
	if rows := w.lockedRows(); len(rows) > 0 {
		txns := make([]*Txn, len(rows))
		for i := range txns {
			txns[i] = tg.NewTxn(w.table)
			txns[i].attempt, txns[i].waiter.CallBytes, txns[i].waiter.Began = attempt, w.cells.Size(), waitingSince(ctx, request.Validity)
			txns[i].waiter.Fingerprint = func() uint64 { return w.fingerprint(rows[i][0]) }
			defer txns[i].Close()
		}
		locked := ctx
		if last != 0 { // Those entries may be other callers', and must not wait long for these.
			var cancel context.CancelFunc
			locked, cancel = context.WithTimeout(ctx, admit.Patience)
			defer cancel()
		}
		last = max(last, w.commitLockedRows(locked, txns, rows))
		slowlog.Of(ctx).Spent("row lock")
	}
	attempt.Turn.Pass()
	// Even a refusal may rest on a schema that has been replaced along with this server.
	if err := tg.awaitDurable(ctx, last, last != 0, w.cells.Size()); err != nil {
		return nil, err
	}
	if last != 0 {
		slowlog.Of(ctx).Did(top.Work{Writes: float64(w.cells.Len())})
	}
	reply := w.reply()
	reply.Logged = wire.LogMark{Writer: tg.Owner.Incarnation, Position: last}
	return reply, nil
}

// commitPlain logs, as one record, all the entries that need no row lock. It returns zero if there are none.
//
// sift is called whenever the entries have been classified, and reports whether it has left more of them out.
// step commits w.record, and may return commit.ErrOutdated.
func (w *write) commitPlain(sift func() bool, step func() (ids.Position, error)) (ids.Position, error) {
	for paced := false; ; {
		if w.classify(); sift() {
			continue
		}
		if len(w.record.parts) == 0 {
			return 0, nil
		}
		if !paced {
			if paced, w.pushedBack = true, w.group.throttled(&w.record); w.pushedBack != nil {
				continue
			}
		}
		if pos, err := step(); !errors.Is(err, commit.ErrOutdated) {
			return pos, err
		}
	}
}

// commitLockedRows takes several rows at once, since each may have to wait for storage.
func (w *write) commitLockedRows(ctx context.Context, txns []*Txn, rows [][]*entry) ids.Position {
	positions := make([]ids.Position, len(rows))
	var running sync.WaitGroup
	for first := range min(len(rows), lockedAtOnce) {
		running.Go(func() {
			for i := first; i < len(rows); i += lockedAtOnce {
				var err error
				positions[i], err = w.commitLocked(ctx, txns[i], rows[i])
				settle(rows[i], err)
			}
		})
	}
	running.Wait()
	return slices.Max(positions)
}

var errBesideAmbiguous = errs.New(errs.Busy, "not applied, because another entry for its row was refused")

// settle gives the entries for one row the outcome of commitLocked. They may be different callers', so
// an ambiguous mutation fails only its own entry for good. The client sends the others again, in their order.
func settle(entries []*entry, err error) {
	ambiguous, found := errors.AsType[*tablet.AmbiguousError](err)
	first := 0
	for _, e := range entries {
		end := first + e.to - e.from
		if e.err = err; found && (ambiguous.Mutation < first || ambiguous.Mutation >= end) {
			e.err = errBesideAmbiguous
		}
		first = end
	}
}

// commitLocked logs the entries for one row, under its lock.
func (w *write) commitLocked(ctx context.Context, tx *Txn, entries []*entry) (ids.Position, error) {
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
	tx.milliseconds, tx.writer = entries[0].milliseconds, w.writer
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
// the group was not fenced. If the caller wrote one of them, of so many bytes, that is the proof.
func (tg *Group) awaitDurable(ctx context.Context, pos ids.Position, wrote bool, bytes int) error {
	return tg.awaitDurableFor(ctx, Relay{}, pos, wrote, bytes)
}

func (tg *Group) awaitDurableFor(ctx context.Context, by Relay, pos ids.Position, wrote bool, bytes int) error {
	trace := slowlog.Of(ctx)
	trace.Spent("apply")
	defer trace.Spent("log")
	if !wrote {
		admit.Of(ctx).Pause()
		return tg.commits.AwaitConfirmed(ctx, pos)
	}
	admit.Of(ctx).Logged(bytes)
	by.awaitOrRelease(tg.Log, pos)
	err := tg.commits.AwaitDurable(ctx, pos)
	if err == nil {
		tg.maintenance.Committed()
	}
	return err
}
