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

func rowRecord(row *catalog.Row) []byte {
	var cells block.Block
	cells.Add(&cell.Cell{Row: row.Key(), Family: []byte(catalog.Family), Kind: cell.Put, Value: row.Encode()})
	logged := replay.Record{Table: ids.Catalog}
	return cells.Encode(logged.AppendHeader(nil), block.Fast)
}

// appendRow needs the commit lock.
func (tg *Group) appendRow(tab *tabletState, row *catalog.Row, record []byte) {
	tab.logged.Store(row)
	tab.loggedAt = tg.Log.Append(record)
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
			tg.appendRow(tab, row, rowRecord(row))
		}
	}
}

// logRowsInBackground logs each new row at once, since the files that it has replaced are soon deleted.
func (tg *Group) logRowsInBackground() {
	for {
		select {
		case <-tg.rowsDue:
		case <-tg.ctx.Done():
			return
		}
		room := tg.roomForRows()
		for tab := range tg.all() {
			if room > 0 && tab.Row() != tab.logged.Load() {
				_, appended, _ := tg.logRowAfter(tab, 0, room)
				room -= appended
			}
		}
	}
}

// LogRows returns once the log has, durably, every row that the group had learned of or was claiming, or a later one.
// The rows of tablets that have left are then in another log, or in the catalog's files. It fails if it cannot promise that.
func (tg *Group) LogRows(ctx context.Context) error {
	tg.commits.Lock()
	claiming := len(tg.claims) > 0
	tg.commits.Unlock()
	if claiming {
		return errs.New(errs.Busy, "tablets are being claimed")
	}
	logged, _, leftOut := tg.logRowsAfter(0)
	if leftOut {
		return errs.New(errs.Busy, "the log has no room for the tablets' rows")
	}
	if err := tg.Log.Wait(ctx, logged); err != nil {
		return err
	}
	return tg.secureUnlogged(ctx, false)
}

// depart takes tablets that were released or handed over out of the layout. It needs what rearrange does.
// This log no longer renews their rows, and no other may have them yet.
func (tg *Group) depart(batch []*tabletState) {
	if !tg.System {
		for _, tab := range batch {
			tg.departed[tab] = true
		}
	}
	tg.rearrange(batch, nil)
}

// forgetDeparted is for tablets whose rows are in their receiver's log, or in the catalog's files.
func (tg *Group) forgetDeparted(batch []*tabletState) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	for _, tab := range batch {
		delete(tg.departed, tab)
	}
}

// secureUnlogged comes after logRowsAfter. It has the catalog flushed if some row was left out, or is that of a departed tablet.
func (tg *Group) secureUnlogged(ctx context.Context, leftOut bool) error {
	tg.commits.Lock()
	departed := slices.Collect(maps.Keys(tg.departed))
	tg.commits.Unlock()
	if !leftOut && len(departed) == 0 {
		return nil
	}
	if err := tg.FlushCatalog(ctx); err != nil {
		return fmt.Errorf("some tablets' rows are in no server's log, and the catalog could not be flushed: %w", err)
	}
	tg.forgetDeparted(departed)
	return nil
}

// logRowsAfter appends the rows that the log does not have after a position. It returns the latest
// position of any tablet's row, how many bytes it has appended, and whether some row did not fit.
func (tg *Group) logRowsAfter(position ids.Position) (last ids.Position, appended int64, leftOut bool) {
	room := tg.roomForRows()
	for again := true; again; { // A tablet that is replaced meanwhile has passed its files on.
		current := tg.layout.Load()
		for tab := range tg.all() {
			at, bytes, tooLarge := tg.logRowAfter(tab, position, room-appended)
			last, appended, leftOut = max(last, at), appended+bytes, leftOut || tooLarge
		}
		again = tg.layout.Load() != current
	}
	return last, appended, leftOut
}

// logRowAfter leaves out a row that has more bytes than there is room for.
func (tg *Group) logRowAfter(tab *tabletState, position ids.Position, room int64) (at ids.Position, appended int64, leftOut bool) {
	var row *catalog.Row
	var record []byte
	for {
		tg.commits.Lock()
		now := tab.Row()
		done := tab.Gone || now == tab.logged.Load() && tab.loggedAt > position
		if !done && int64(len(record)) > room {
			done, leftOut = true, true
		}
		if !done && now == row {
			tg.appendRow(tab, row, record)
			done, appended = true, int64(len(record))
		}
		at = tab.loggedAt
		tg.commits.Unlock()
		if done {
			return at, appended, leftOut
		}
		row, record = now, rowRecord(now) // Writes do not wait for this.
	}
}

// roomForRows keeps the rows from ending a log that is short of room, and so from stopping the trims that make some.
func (tg *Group) roomForRows() int64 {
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
func (tg *Group) trim(last *renewal) error {
	through := tg.flushedThrough()
	if tg.System { // Its rows are in etcd.
		return tg.Log.Trim(tg.ctx, through)
	}
	through, bytes := tg.Log.Spent(through)
	if bytes == 0 {
		return tg.Log.Trim(tg.ctx, through)
	}
	if bytes < 2*last.bytes && time.Since(last.at) < renewRest {
		return nil
	}
	logged, appended, leftOut := tg.logRowsAfter(through)
	if err := tg.Log.Wait(tg.ctx, logged); err != nil {
		return err
	}
	if err := tg.secureUnlogged(tg.ctx, leftOut); err != nil {
		return err
	}
	*last = renewal{time.Now(), appended}
	return tg.Log.Trim(tg.ctx, through)
}

// flushedThrough returns the last position of the log that no tablet needs.
func (tg *Group) flushedThrough() ids.Position {
	// Every record up to here has been applied, to a tablet of this layout.
	tg.commits.Lock()
	last, current, generation := tg.Log.Last(), tg.layout.Load(), tg.generation.Load()
	known, stands := tg.flushed, tg.flushed == last || tg.flushedIn == generation
	tg.commits.Unlock()
	if stands {
		return known
	}
	through := last
	for _, r := range *current {
		for _, tab := range r.tablets {
			if _, oldest := tab.Data.Buffered(); oldest != 0 {
				through = min(through, oldest-1)
			}
		}
	}
	// A tablet that has split since has passed its buffers on.
	tg.commits.Lock()
	defer tg.commits.Unlock()
	if tg.layout.Load() == current {
		tg.flushed = max(tg.flushed, through)
		if through < last {
			tg.flushedIn = generation
		}
	}
	return tg.flushed
}

func (tg *Group) trimInBackground() {
	var last renewal
	for next := time.Now(); tg.trimDue.Wait(tg.ctx) == nil && backoff.Sleep(tg.ctx, time.Until(next)) == nil; {
		next = time.Now().Add(trimPause)
		tg.maintenance.ReviewLogExpiry()
		tg.rowsDue.Raise() // Some may have been left out for want of room.
		tg.note("trimming the log", tg.trim(&last))
	}
}
