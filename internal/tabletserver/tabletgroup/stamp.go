package tabletgroup

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// sharedLead is how far a tablet's timestamps may be ahead of another's for the two to
// share one, in microseconds. It covers what a move between two right clocks can cause.
var sharedLead = clock.MaxOffset.Microseconds()

// now returns the time from which timestamps are chosen.
func (tg *Group) now() clock.Instant { return tg.Clock.Now() }

// chooseStamp is for a record in which some put asks for the server's time. It needs the commit lock.
//
// A record has one timestamp, and raises the sequence of each of its tablets to that, here and in a recovery.
// So a tablet that is far ahead shares no record in which it is stamped: see Row.stampFor.
func (rec *record) chooseStamp() {
	now := rec.group.now()
	now.Micros = max(now.Micros, rec.notBefore)
	stamp := now.Micros - now.Micros%1000
	for i := range rec.parts {
		if p := &rec.parts[i]; p.stamped {
			stamp = max(stamp, p.Clock.Next(now))
		}
	}
	rec.stamp, rec.now = stamp, now
}

// writeTime is the cluster's time when a write began. The write is checked against its record, and gets no
// earlier timestamp. So if the time moves back meanwhile, its cells are still beyond every horizon from before the move.
type writeTime struct {
	group  *Group
	record *clock.Record
	micros int64
	wait   bool
}

func (tg *Group) writeTime() writeTime {
	now, record, wait := tg.Clock.Read()
	return writeTime{group: tg, record: record, micros: now.Micros, wait: wait}
}

var (
	errAwaitingClocks = errs.New(errs.Busy, "the clocks have not been read or set since a reboot: writes with the server's time wait for up to a minute")
	errRewinding      = errs.New(errs.Busy, "the cluster's time has gone back, and the tablet is about to follow it")
)

// check refuses or puts off a valid mutation that the time does not allow. stamped says that the server chooses its timestamp.
func (t *writeTime) check(tab *tabletState, g *gate, c *cell.Cell, stamped bool) error {
	timestamp := c.Timestamp
	if timestamp == cell.ServerTime {
		timestamp = t.micros - t.micros%1000
	}
	switch {
	case c.Kind != cell.Put && c.Kind != cell.Add:
	case stamped && t.wait:
		return errAwaitingClocks
	case g.maxFuture != 0 && !stamped && g.access.Follower == 0 && timestamp-t.micros > g.maxFuture: // A replica takes what its source has.
		return schema.TooFarAhead(time.Duration(g.maxFuture) * time.Microsecond)
	case t.group.isBelowFloor(tab, g, t.record, timestamp):
		return errRewinding
	}
	return nil
}

// isAhead reports whether a tablet has chosen timestamps that are well after a time, under clocks that have since been set back.
func (tab *tabletState) isAhead(micros int64) bool { return tab.Clock.Last() > micros+sharedLead }

// stampFor returns the timestamp for the puts of one row that ask for the server's time, and whether their record must log the tablet's sequence.
//
// A tablet that is ahead does not pass its lead on to every row. It reads the columns, and goes beyond the time only as
// far as it takes to follow their newest versions. Versions beyond its sequence have a client's timestamp, and are not followed.
func (r Row) stampFor(ctx context.Context, cells []cell.Cell) (stamp int64, sequenced bool, _ error) {
	if stamp, sequenced = r.now(); sequenced {
		return stamp, true, nil
	}
	var wanted []cell.Bounds
	last := r.tab.Clock.Last()
	for i := range cells {
		if c := &cells[i]; c.NeedsStamp() {
			wanted = append(wanted, cell.Bounds{From: stamp, Until: last + 1, Columns: keys.Single(cell.ColumnKey(c.Family, c.Qualifier))})
		}
	}
	if wanted == nil {
		return stamp, false, nil
	}
	stored := r.Sparse(ctx, wanted)
	defer stored.Close()
	for c, err := range block.Cells(stored) {
		if err != nil {
			return 0, false, r.Unreadable(err)
		}
		if c.Timestamp >= stamp {
			stamp = c.Timestamp - c.Timestamp%1000 + 1000
		}
	}
	r.tx.group.commits.Lock()
	defer r.tx.group.commits.Unlock()
	r.tab.Clock.Raise(stamp, r.tx.group.now())
	return stamp, stamp > r.tab.loggedStamp, nil
}

// Follow takes the puts of an increment or an append. Each has the timestamp Row.Now, or that of its column's newest version.
// If that version is later only because the tablet is ahead, the put is moved beyond it, and so does not replace it.
func (r Row) Follow(puts []cell.Cell) {
	tg := r.tx.group
	for i := range puts {
		c := &puts[i]
		if c.Timestamp <= r.tx.time.micros+sharedLead || c.Timestamp > r.tab.Clock.Last() {
			continue
		}
		tg.commits.Lock()
		if now := tg.now(); c.Timestamp > now.Micros+sharedLead {
			// Only the sequence goes beyond its last, or a busy counter would take it further ahead.
			if c.Timestamp += 1000 - c.Timestamp%1000; c.Timestamp > r.tab.Clock.Last() {
				c.Timestamp = r.tab.Clock.Next(now)
			}
			r.tx.raised = r.tx.raised || c.Timestamp > r.tab.loggedStamp
		}
		tg.commits.Unlock()
	}
}
