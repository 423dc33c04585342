package tabletgroup

// The end of the catalog's log may be given up when this server is dead. Nothing but its own log then leads to the files
// that it has committed, and to the writes that rest on those commits. So the data group's log has the latest row of each
// tablet, which the master puts back: see servermgr.loggedRows. A replay passes over these records, as it does any other table's.

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// A trim that frees less than twice what the last one added in rows waits for up to renewRest.
// Rows that fill a segment would otherwise be logged again without end.
const renewRest = time.Minute

// trimPause is the least time between two trims, each of which may write to etcd.
const trimPause = time.Second

// logKeeper puts the tablets' rows into the group's log, and trims what no tablet needs.
type logKeeper struct {
	group            *Group
	rowsDue, trimDue notify.Signal

	// The commit lock guards these.
	departed  map[*tabletState]bool // The tablets that have left, and whose rows perhaps only the catalog's log has.
	flushed   ids.Position          // No tablet needs the log up to here.
	flushedIn uint64                // A generation in which some tablet needs the next record, so that flushed cannot rise.
}

func newLogKeeper(tg *Group) *logKeeper {
	return &logKeeper{group: tg, rowsDue: notify.NewSignal(), trimDue: notify.NewSignal(), departed: map[*tabletState]bool{}}
}

func rowRecord(row *catalog.Row) []byte {
	var cells block.Block
	cells.Add(&cell.Cell{Row: row.Key(), Family: []byte(catalog.Family), Kind: cell.Put, Value: row.Encode()})
	logged := replay.Record{Table: ids.Catalog}
	return cells.Encode(logged.AppendHeader(nil), block.Fast)
}

// appendRow needs the commit lock.
func (k *logKeeper) appendRow(tab *tabletState, row *catalog.Row, record []byte) {
	tab.logged.Store(row)
	tab.loggedAt = k.group.Log.Append(record)
}

// logRows has a tablet's row go into the log before the first write that rests on it. It needs the commit lock.
func (rec *record) logRows() {
	tg := rec.group
	if tg.System {
		return
	}
	for i := range rec.parts {
		tab := rec.parts[i].tabletState
		if row := tab.Row(); row != tab.logged.Load() {
			tg.keeper.appendRow(tab, row, rowRecord(row))
		}
	}
}

// logRowsInBackground logs each new row at once, since the files that it has replaced are soon deleted.
func (k *logKeeper) logRowsInBackground() {
	for {
		select {
		case <-k.rowsDue:
		case <-k.group.ctx.Done():
			return
		}
		room := k.roomForRows()
		for tab := range k.group.all() {
			if room > 0 && tab.Row() != tab.logged.Load() {
				_, appended, _ := k.logRowAfter(tab, 0, room)
				room -= appended
			}
		}
	}
}

// LogRows returns once the log has, durably, every row that the group had learned of or was claiming, or a later one.
// The rows of tablets that have left are then in another log, or in the catalog's files. It fails if it cannot promise that.
func (tg *Group) LogRows(ctx context.Context) error { return tg.keeper.logAll(ctx) }

func (k *logKeeper) logAll(ctx context.Context) error {
	tg := k.group
	tg.commits.Lock()
	claiming := len(tg.claims) > 0
	tg.commits.Unlock()
	if claiming {
		return errs.New(errs.Busy, "tablets are being claimed")
	}
	logged, _, leftOut := k.logRowsAfter(0)
	if leftOut {
		return errs.New(errs.Busy, "the log has no room for the tablets' rows")
	}
	if err := tg.Log.Wait(ctx, logged); err != nil {
		return err
	}
	return k.secureUnlogged(ctx, false)
}

// depart takes tablets that were released or handed over out of the layout. It needs what rearrange does.
// This log no longer renews their rows, and no other may have them yet.
func (k *logKeeper) depart(batch []*tabletState) {
	if !k.group.System {
		for _, tab := range batch {
			k.departed[tab] = true
		}
	}
	k.group.rearrange(batch, nil)
}

// forgetDeparted is for tablets whose rows are in their receiver's log, or in the catalog's files.
func (k *logKeeper) forgetDeparted(batch []*tabletState) {
	k.group.commits.Lock()
	defer k.group.commits.Unlock()
	for _, tab := range batch {
		delete(k.departed, tab)
	}
}

// secureUnlogged comes after logRowsAfter. It has the catalog flushed if some row was left out, or is that of a departed tablet.
func (k *logKeeper) secureUnlogged(ctx context.Context, leftOut bool) error {
	tg := k.group
	tg.commits.Lock()
	departed := slices.Collect(maps.Keys(k.departed))
	tg.commits.Unlock()
	if !leftOut && len(departed) == 0 {
		return nil
	}
	if err := tg.FlushCatalog(ctx); err != nil {
		return fmt.Errorf("some tablets' rows are in no server's log, and the catalog could not be flushed: %w", err)
	}
	k.forgetDeparted(departed)
	return nil
}

// logRowsAfter appends the rows that the log does not have after a position. It returns the latest
// position of any tablet's row, how many bytes it has appended, and whether some row did not fit.
func (k *logKeeper) logRowsAfter(position ids.Position) (last ids.Position, appended int64, leftOut bool) {
	tg := k.group
	room := k.roomForRows()
	for again := true; again; { // A tablet that is replaced meanwhile has passed its files on.
		current := tg.layout.Load()
		for tab := range tg.all() {
			at, bytes, tooLarge := k.logRowAfter(tab, position, room-appended)
			last, appended, leftOut = max(last, at), appended+bytes, leftOut || tooLarge
		}
		again = tg.layout.Load() != current
	}
	return last, appended, leftOut
}

// logRowAfter leaves out a row that has more bytes than there is room for.
func (k *logKeeper) logRowAfter(tab *tabletState, position ids.Position, room int64) (at ids.Position, appended int64, leftOut bool) {
	var row *catalog.Row
	var record []byte
	for {
		k.group.commits.Lock()
		now := tab.Row()
		done := tab.Gone || now == tab.logged.Load() && tab.loggedAt > position
		if !done && int64(len(record)) > room {
			done, leftOut = true, true
		}
		if !done && now == row {
			k.appendRow(tab, row, record)
			done, appended = true, int64(len(record))
		}
		at = tab.loggedAt
		k.group.commits.Unlock()
		if done {
			return at, appended, leftOut
		}
		row, record = now, rowRecord(now) // Writes do not wait for this.
	}
}

// roomForRows keeps the rows from ending a log that is short of room, and so from stopping the trims that make some.
func (k *logKeeper) roomForRows() int64 {
	tg := k.group
	if tg.Log.OutOfRoom() {
		return tg.Log.Spare() / 16 // All servers share that.
	}
	if room := tg.Log.MaxWrite(); room > 0 {
		return room / 4
	}
	return math.MaxInt64
}

// renewal is the last time that rows were logged again for a trim.
type renewal struct {
	at    time.Time
	bytes int64
}

// trim drops the segments that no tablet needs, once the rest of the log has every row, or else the catalog's files have.
func (k *logKeeper) trim(last *renewal) error {
	tg := k.group
	through := k.flushedThrough()
	if tg.System { // Its rows are in etcd.
		return tg.Log.Trim(tg.ctx, through)
	}
	through, bytes := tg.Log.Spent(tg.beforeUncleared(through))
	if bytes == 0 {
		return tg.Log.Trim(tg.ctx, through)
	}
	if bytes < 2*last.bytes && time.Since(last.at) < renewRest {
		return nil
	}
	logged, appended, leftOut := k.logRowsAfter(through)
	if err := tg.Log.Wait(tg.ctx, logged); err != nil {
		return err
	}
	if err := k.secureUnlogged(tg.ctx, leftOut); err != nil {
		return err
	}
	*last = renewal{time.Now(), appended}
	return tg.Log.TrimOrHold(tg.ctx, through, tg.batches.Trimmable(through))
}

// flushedThrough returns the last position of the log that no tablet needs.
func (k *logKeeper) flushedThrough() ids.Position {
	tg := k.group
	// Every record up to here has been applied, to a tablet of this layout.
	tg.commits.Lock()
	last, current, generation := tg.Log.Last(), tg.layout.Load(), tg.generation.Load()
	known, stands := k.flushed, k.flushed == last || k.flushedIn == generation
	tg.commits.Unlock()
	if stands {
		return known
	}
	through := last
	for tab := range tg.allOf(current) {
		if _, oldest := tab.Data.Buffered(); oldest != 0 {
			through = min(through, oldest-1)
		}
	}
	// A tablet that has split since has passed its buffers on.
	tg.commits.Lock()
	defer tg.commits.Unlock()
	if tg.layout.Load() == current {
		k.flushed = max(k.flushed, through)
		if through < last {
			k.flushedIn = generation
		}
	}
	return k.flushed
}

func (k *logKeeper) trimInBackground() {
	tg := k.group
	var last renewal
	for next := time.Now(); k.trimDue.Wait(tg.ctx) == nil && backoff.Sleep(tg.ctx, time.Until(next)) == nil; {
		next = time.Now().Add(trimPause)
		tg.maintenance.ReviewLogExpiry()
		k.rowsDue.Raise() // Some may have been left out for want of room.
		tg.note("trimming the log", k.trim(&last))
	}
}
