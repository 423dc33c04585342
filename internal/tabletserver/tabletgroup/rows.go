package tabletgroup

// The end of the catalog's log may be given up when this server is dead. Nothing but its own log then leads to the files
// that it has committed, and to the writes that rest on those commits. So the data lane's log has the latest row of each
// tablet, which the master puts back: see roster.loggedRows. A replay passes over these records, as it does any other table's.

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

// appendRow needs l.mu.
func (l *Lane) appendRow(h *held, row *catalog.Row, record []byte) {
	h.logged.Store(row)
	h.loggedAt = l.Log.Append(record)
}

// logRows has a tablet's row go into the log before the first write that rests on it. It needs l.mu.
func (l *Lane) logRows(rec *record) {
	if l.Vital {
		return
	}
	for i := range rec.parts {
		h := rec.parts[i].held
		if row := h.Row(); row != h.logged.Load() {
			l.appendRow(h, row, rowRecord(row))
		}
	}
}

// logRowsInBackground logs each new row at once, since the files that it has replaced are soon deleted.
func (l *Lane) logRowsInBackground() {
	for {
		select {
		case <-l.rowsDue:
		case <-l.ctx.Done():
			return
		}
		room := l.roomForRows()
		for h := range l.all() {
			if room > 0 && h.Row() != h.logged.Load() {
				_, appended, _ := l.logRowAfter(h, 0, room)
				room -= appended
			}
		}
	}
}

// LogRows returns once the log has, durably, every row that the lane had learned of or was claiming, or a later one.
// The rows of tablets that have left are then in another log, or in the catalog's files. It fails if it cannot promise that.
func (l *Lane) LogRows(ctx context.Context) error {
	l.mu.Lock()
	claiming := len(l.claims) > 0
	l.mu.Unlock()
	if claiming {
		return errs.New(errs.Busy, "tablets are being claimed")
	}
	logged, _, leftOut := l.logRowsAfter(0)
	if leftOut {
		return errs.New(errs.Busy, "the log has no room for the tablets' rows")
	}
	if err := l.Log.Wait(ctx, logged); err != nil {
		return err
	}
	return l.secureUnlogged(ctx, false)
}

// depart takes tablets that were released or handed over out of the layout. It needs what rearrange does.
// This log no longer renews their rows, and no other may have them yet.
func (l *Lane) depart(batch []*held) {
	if !l.Vital {
		for _, h := range batch {
			l.departed[h] = true
		}
	}
	l.rearrange(batch, nil)
}

// forgetDeparted is for tablets whose rows are in their receiver's log, or in the catalog's files.
func (l *Lane) forgetDeparted(batch []*held) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range batch {
		delete(l.departed, h)
	}
}

// secureUnlogged comes after logRowsAfter. It has the catalog flushed if some row was left out, or is that of a departed tablet.
func (l *Lane) secureUnlogged(ctx context.Context, leftOut bool) error {
	l.mu.Lock()
	departed := slices.Collect(maps.Keys(l.departed))
	l.mu.Unlock()
	if !leftOut && len(departed) == 0 {
		return nil
	}
	if err := l.FlushCatalog(ctx); err != nil {
		return fmt.Errorf("some tablets' rows are in no server's log, and the catalog could not be flushed: %w", err)
	}
	l.forgetDeparted(departed)
	return nil
}

// logRowsAfter appends the rows that the log does not have after a position. It returns the latest
// position of any tablet's row, how many bytes it has appended, and whether some row did not fit.
func (l *Lane) logRowsAfter(position ids.Position) (last ids.Position, appended int64, leftOut bool) {
	room := l.roomForRows()
	for again := true; again; { // A tablet that is replaced meanwhile has passed its files on.
		current := l.layout.Load()
		for h := range l.all() {
			at, bytes, tooLarge := l.logRowAfter(h, position, room-appended)
			last, appended, leftOut = max(last, at), appended+bytes, leftOut || tooLarge
		}
		again = l.layout.Load() != current
	}
	return last, appended, leftOut
}

// logRowAfter leaves out a row that has more bytes than there is room for.
func (l *Lane) logRowAfter(h *held, position ids.Position, room int64) (at ids.Position, appended int64, leftOut bool) {
	var row *catalog.Row
	var record []byte
	for {
		l.mu.Lock()
		now := h.Row()
		done := h.Gone || now == h.logged.Load() && h.loggedAt > position
		if !done && int64(len(record)) > room {
			done, leftOut = true, true
		}
		if !done && now == row {
			l.appendRow(h, row, record)
			done, appended = true, int64(len(record))
		}
		at = h.loggedAt
		l.mu.Unlock()
		if done {
			return at, appended, leftOut
		}
		row, record = now, rowRecord(now) // Writes do not wait for this.
	}
}

// roomForRows keeps the rows from ending a log that is short of room, and so from stopping the trims that make some.
func (l *Lane) roomForRows() int64 {
	if l.Log.OutOfRoom() {
		return l.Log.Spare() / 16 // All servers share that.
	}
	if room := l.Log.MaxWrite(); room > 0 {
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
func (l *Lane) trim(last *renewal) error {
	through := l.flushedThrough()
	if l.Vital { // Its rows are in etcd.
		return l.Log.Trim(l.ctx, through)
	}
	through, bytes := l.Log.Spent(through)
	if bytes == 0 {
		return l.Log.Trim(l.ctx, through)
	}
	if bytes < 2*last.bytes && time.Since(last.at) < renewRest {
		return nil
	}
	logged, appended, leftOut := l.logRowsAfter(through)
	if err := l.Log.Wait(l.ctx, logged); err != nil {
		return err
	}
	if err := l.secureUnlogged(l.ctx, leftOut); err != nil {
		return err
	}
	*last = renewal{time.Now(), appended}
	return l.Log.Trim(l.ctx, through)
}

// flushedThrough returns the last position of the log that no tablet needs.
func (l *Lane) flushedThrough() ids.Position {
	// Every record up to here has been applied, to a tablet of this layout.
	l.mu.Lock()
	last, current, generation := l.Log.Last(), l.layout.Load(), l.generation.Load()
	known, stands := l.flushed, l.flushed == last || l.flushedIn == generation
	l.mu.Unlock()
	if stands {
		return known
	}
	through := last
	for _, r := range *current {
		for _, h := range r.tablets {
			if _, oldest := h.Data.Buffered(); oldest != 0 {
				through = min(through, oldest-1)
			}
		}
	}
	// A tablet that has split since has passed its buffers on.
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.layout.Load() == current {
		l.flushed = max(l.flushed, through)
		if through < last {
			l.flushedIn = generation
		}
	}
	return l.flushed
}

func (l *Lane) trimInBackground() {
	var last renewal
	for next := time.Now(); l.trimDue.Wait(l.ctx) == nil && backoff.Sleep(l.ctx, time.Until(next)) == nil; {
		next = time.Now().Add(trimPause)
		l.maintenance.ReviewLogExpiry()
		l.rowsDue.Raise() // Some may have been left out for want of room.
		l.note("trimming the log", l.trim(&last))
	}
}
