package tabletgroup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/rowlock"
	"github.com/terntables/tern/internal/tabletserver/update"
)

// Txn reads some rows and then writes them, with no other write to them between.
//
// It reads writes that are not durable yet, and gives up its locks as soon as
// its own record is queued. So updates of one hot row share an fsync. The price
// is that nothing it has read may be told to anyone before Commit succeeds.
type Txn struct {
	attempt commit.Attempt // Zero unless it serves a client.
	record  record

	group  *Group
	table  ids.Table
	waiter rowlock.Waiter
	locks  []rowlock.ID
	opened map[*tabletState]opened
	seen   ids.Position // The views hold nothing later.
	queued ids.Position // Of its own record, once it has one.

	time    writeTime
	closed  closed
	stamped bool // Its caller has taken the timestamps of its cells from Row.Now.
	raised  bool // Row.Follow has gone beyond what the log has of a tablet's sequence.

	milliseconds bool            // As in wire.WriteRequest.
	writer       schema.Follower // Likewise.
}

type opened struct {
	gate *gate
	view *tablet.View
}

// NewTxn returns a transaction that must be closed.
func (tg *Group) NewTxn(table ids.Table) *Txn {
	return &Txn{
		group: tg, table: table, waiter: rowlock.Waiter{Began: time.Now()},
		opened: map[*tabletState]opened{}, time: tg.writeTime(), closed: tg.closedIn(table),
	}
}

// maxWaitingUpdates is how many updates may wait for others' places before only those that have been given a place do: see late.Queue.
// Waiting updates must not fill the server's room for updates, or the owners of the places could not come back to take them.
const maxWaitingUpdates = 64

func (tg *Group) beginUpdate(ctx context.Context, validity *late.Validity, row late.Row) (commit.Attempt, error) {
	timeout := admit.Of(ctx).Patience()
	defer tg.waitingUpdates.Add(-1)
	if tg.waitingUpdates.Add(1) > maxWaitingUpdates && (validity == nil || validity.Place == 0) {
		timeout = 0
	}
	return tg.commits.Begin(ctx, validity, []late.Row{row}, timeout)
}

// waitingSince returns when a request's patience began. One that has waited with a place begins anew, or it would lose the place at its turn.
func waitingSince(ctx context.Context, validity *late.Validity) time.Time {
	if validity != nil && validity.Place != 0 {
		return time.Now()
	}
	return time.Now().Add(admit.Of(ctx).Patience() - admit.Patience)
}

// Update returns a client's transaction on one row, which it has locked. Call end when the request is answered.
func (tg *Group) Update(
	ctx context.Context, table ids.Table, row []byte, validity *late.Validity, fingerprint rowlock.Fingerprint,
) (_ *Txn, end func(), _ error) {
	attempt, err := tg.beginUpdate(ctx, validity, late.RowOf(table, row))
	if err != nil {
		return nil, nil, err
	}
	tx := tg.NewTxn(table)
	tx.attempt, tx.waiter.Fingerprint, tx.waiter.Began = attempt, fingerprint, waitingSince(ctx, validity)
	end = func() {
		tx.Close()
		attempt.Turn.Leave()
	}
	if err := tx.Lock(ctx, row); err != nil {
		end()
		return nil, nil, err
	}
	return tx, end, nil
}

// Lock takes the rows that the transaction may read and write, and a snapshot
// of those that are served here. It is called once.
func (tx *Txn) Lock(ctx context.Context, rows ...[]byte) error {
	tg := tx.group
	if err := tg.available(); err != nil {
		return err
	}
	rows = slices.CompactFunc(slices.SortedFunc(slices.Values(rows), bytes.Compare), bytes.Equal)
	for _, row := range rows {
		id := rowlock.ID{Table: tx.table, Row: string(row)}
		if err := tg.rowLocks.Lock(ctx, id, &tx.waiter); err != nil {
			return err
		}
		tx.locks = append(tx.locks, id)
	}
	tg.commits.Lock()
	defer tg.commits.Unlock()
	for _, row := range rows {
		if tab := tg.tablets(tx.table).holding(row); tab != nil && tab.writeGate() != nil && tx.opened[tab].view == nil {
			tx.opened[tab] = opened{tab.gate.Load(), tab.Data.View(tablet.Latest)}
		}
	}
	tx.seen = tg.Log.Last()
	return nil
}

func (tx *Txn) unlock() {
	if len(tx.locks) > 0 {
		tx.group.rowLocks.Unlock(tx.locks...)
		tx.locks = nil
	}
}

// Close ends the transaction.
func (tx *Txn) Close() {
	tg := tx.group
	tx.unlock()
	if tg.commits.Release(&tx.record.Record) {
		tx.closeViews()
		return
	}
	// The caller has given up, but the write will land, and until then its views must hold
	// the horizon back: see tablet.View.Prepare. The memtables' limit bounds such writes.
	go func() {
		_ = tg.Log.Wait(tg.ctx, tx.queued) // If that fails, the group answers no more reads.
		tx.closeViews()
	}()
}

func (tx *Txn) closeViews() {
	for _, o := range tx.opened {
		o.view.Close()
	}
}

// Row is a locked row.
type Row struct {
	key []byte
	tx  *Txn
	tab *tabletState
	opened
}

// Row returns one of the locked rows, or errs.NotServing. It refuses one that the transaction may not write.
func (tx *Txn) Row(key []byte) (Row, error) {
	for tab, o := range tx.opened {
		if tab.Keys.Contains(key) {
			return Row{key, tx, tab, o}, o.gate.access.CheckWrite(tx.writer)
		}
	}
	return Row{}, tx.group.notServing()
}

// OnlyValue returns a copy of the value in a locked row, or nil if it has none. It is for
// rows whose puts all go to one cell and timestamp, so that a memtable's hides every file's.
func (tx *Txn) OnlyValue(ctx context.Context, key []byte) ([]byte, error) {
	row, err := tx.Row(key)
	if err != nil {
		return nil, err
	}
	if value, err := firstValue(row.view.Unflushed(ctx, key)); value != nil || err != nil {
		row.tab.Meter.Read(key)
		return value, err
	}
	return firstValue(row.Cells(ctx, nil))
}

func firstValue(cells block.Cursor) ([]byte, error) {
	defer cells.Close()
	for c, err := range block.Cells(cells) {
		if err != nil {
			return nil, err
		}
		return append([]byte{}, c.Value...), nil
	}
	return nil, nil
}

// Tablet returns the range of the tablet that holds the row.
func (r Row) Tablet() keys.Range { return r.tab.Keys }

// Families returns the table's families.
func (r Row) Families() schema.Families { return r.gate.families }

// TableVersion returns the version of the table. If that changes, the transaction does not commit.
func (r Row) TableVersion() uint64 { return r.gate.version }

// Cells returns a cursor, to be closed before the transaction is. Wanted is as in
// tablet.ScanOptions.
func (r Row) Cells(ctx context.Context, wanted *cell.Bounds) block.Cursor {
	r.tab.Meter.Read(r.key)
	return r.view.ScanForClient(ctx, keys.Set{keys.Single(r.key)}, tablet.ScanOptions{Wanted: wanted})
}

// Sparse is Cells for some columns or versions: see block.Sparse. In a narrow row it takes one scan.
func (r Row) Sparse(ctx context.Context, wanted []cell.Bounds) block.Cursor {
	r.tab.Meter.Read(r.key)
	return block.Sparse(wanted, 1, func(run *cell.Bounds) block.Cursor {
		return r.view.ScanForClient(ctx, keys.Set{keys.Single(r.key)}, tablet.ScanOptions{Wanted: run})
	})
}

// Unreadable returns the refusal of a change that has failed to read the row. No retry mends damage, but errs.Corrupt
// would leave the change's outcome open. The catalog's callers are nodes, which wait for its repair.
func (r Row) Unreadable(err error) error {
	if errs.Is(err, errs.Corrupt) && !r.tx.group.System {
		return errs.New(errs.Precondition, "the row's stored data is damaged (tern check says more): %w", err)
	}
	return errs.New(errs.Busy, "the row cannot be read just now: %w", err)
}

// WriteInMilliseconds has the transaction commit its cells as wire.WriteRequest.Milliseconds says.
func (r Row) WriteInMilliseconds() { r.tx.milliseconds = true }

// Now returns the server's time for the row.
func (r Row) Now() int64 {
	r.tx.stamped = true
	now, _ := r.now()
	return now
}

// now also reports whether the tablet's sequence has chosen the time. It has not if it is ahead.
func (r Row) now() (micros int64, sequenced bool) {
	r.tx.group.commits.Lock()
	defer r.tx.group.commits.Unlock()
	now := r.tx.group.now()
	if now.Micros = max(now.Micros, r.tx.time.micros); r.tab.isAhead(now.Micros) {
		return now.Micros - now.Micros%1000, false
	}
	return r.tab.Clock.Next(now), true
}

// Commit writes cells to the locked rows, all or none, and waits until they are
// durable. With no cells it waits until what was read can be trusted. It is called once.
func (tx *Txn) Commit(ctx context.Context, cells []cell.Cell) error {
	tg := tx.group
	size := 0
	if len(cells) > 0 {
		for i := range cells {
			size += cells[i].Size()
		}
		release, err := tg.claimRoom(tx.table, size)
		if err != nil {
			return err
		}
		defer release()
	}
	pos, err := tx.append(ctx, cells)
	tx.attempt.Turn.Pass()
	if err != nil && !errs.KindOf(err).Final() {
		return err
	}
	if unsure := tg.awaitDurable(ctx, max(pos, tx.seen), pos != 0, size); unsure != nil {
		return unsure
	}
	return err
}

// Logged returns the last record that a transaction which has committed wrote or can have read.
func (tx *Txn) Logged() wire.LogMark {
	return wire.LogMark{Writer: tx.group.Owner.Incarnation, Position: max(tx.queued, tx.seen)}
}

// append queues the cells, if any, and gives up the locks. Its errors are refusals.
func (tx *Txn) append(ctx context.Context, cells []cell.Cell) (ids.Position, error) {
	defer tx.unlock()
	if len(cells) == 0 {
		return 0, nil
	}
	tg := tx.group
	stamped, err := tx.awaitNewStamp(ctx, cells)
	if err != nil {
		return 0, err
	}
	rec := &tx.record
	*rec = record{Record: commit.Record{Table: tx.table, Cells: new(block.Block)}, group: tg, stamped: stamped}
	if err := tx.gather(ctx, cells); err != nil {
		return 0, err
	}
	for _, refusal := range tg.throttled(rec) {
		return 0, refusal // It cannot be divided.
	}
	pos, err := rec.commit(tx.attempt)
	if errors.Is(err, commit.ErrOutdated) {
		return 0, tg.notServing()
	}
	tx.queued = max(tx.queued, pos)
	return pos, err
}

// gather puts the cells into tx.record.
func (tx *Txn) gather(ctx context.Context, cells []cell.Cell) error {
	rec := &tx.record
	for len(cells) > 0 {
		n := 1
		for n < len(cells) && bytes.Equal(cells[n].Row, cells[0].Row) {
			n++
		}
		row, err := tx.Row(cells[0].Row)
		if err != nil {
			return err
		}
		stamp, sequenced, err := row.stampFor(ctx, cells[:n])
		if err != nil {
			return err
		}
		prepared, err := row.prepare(ctx, cells[:n], stamp)
		if err != nil {
			return err
		}
		at := slices.IndexFunc(rec.parts, func(p part) bool { return p.tabletState == row.tab })
		if at < 0 {
			at, rec.parts = len(rec.parts), append(rec.parts, part{tabletState: row.tab, gate: row.gate})
		}
		rec.parts[at].stamped = rec.parts[at].stamped || sequenced || tx.raised // The record's time tells a new owner how far the sequence had come.
		rec.parts[at].add(rec.Cells.Len(), rec.Cells.Len()+len(prepared))
		for i := range prepared {
			rec.Cells.Add(&prepared[i])
			rec.parts[at].bytes += prepared[i].Size() + commit.CellOverheadBytes
		}
		rec.rows = append(rec.rows, late.RowOf(tx.table, row.key))
		cells = cells[n:]
	}
	if size := rec.Cells.Size(); size > block.MaxBytes { // No recovery worker could read it.
		return errs.New(errs.Invalid, "with the deletes that its family's rule calls for, the write has %d bytes: cut it into several", size)
	}
	rec.Encoded = rec.Cells.Encode(nil, block.Fast)
	return nil
}

// prepare checks and completes the mutations of one row.
func (r Row) prepare(ctx context.Context, cells []cell.Cell, now int64) ([]cell.Cell, error) {
	if r.tx.milliseconds {
		if err := r.view.Align(ctx, cells); errs.Is(err, errs.Precondition) {
			return nil, err
		} else if err != nil {
			return nil, r.Unreadable(err)
		}
	}
	size, reads, adds := 0, false, false
	for i := range cells {
		c := &cells[i]
		if err := r.Families().Check(c); err != nil {
			return nil, err
		}
		if err := r.tx.closed.check(r.Families(), c); err != nil {
			return nil, err
		}
		if err := r.tx.time.check(r.tab, r.gate, c, r.tx.stamped || c.Timestamp == cell.ServerTime); err != nil {
			return nil, err
		}
		if c.Kind == cell.Put && c.Timestamp == cell.ServerTime {
			c.Timestamp = now
		}
		size += c.Size()
		reads, adds = reads || tablet.NeedsPrepare(r.Families(), c), adds || c.Kind == cell.Add
	}
	if err := checkRowSize(size); err != nil || !reads && !adds {
		return cells, err
	}
	cells, err := r.view.Prepare(ctx, cells)
	if err == nil && adds { // Second, so that it sees the deletes of what has expired.
		stored := r.Sparse(ctx, update.AddedTo(cells))
		defer stored.Close()
		cells, err = update.Accumulate(stored, r.Families(), cells)
	}
	if err != nil {
		return nil, r.Unreadable(err)
	}
	return cells, nil
}
