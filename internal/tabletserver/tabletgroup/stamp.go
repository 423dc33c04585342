package tabletgroup

import (
	"cmp"
	"slices"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// sharedLead is how far a tablet's timestamps may be ahead of another's for the two to
// share one, in microseconds. It covers what a move between two right clocks can cause.
var sharedLead = clock.MaxOffset.Microseconds()

// now returns the time from which timestamps are chosen. It is never before the GC
// watermark, so no cell has expired when it gets its timestamp.
func (l *Lane) now() clock.Instant {
	now := l.Clock.Now()
	now.Micros = max(now.Micros, l.Env.Watermark())
	return now
}

// commitStamped is commit for a record in which some put asks for the server's time.
//
// A record has one timestamp, and raises the sequence of each of its tablets to that, here
// and in a recovery. So a tablet that is far ahead gets a record of its own.
func (l *Lane) commitStamped(rec *record) ids.Position {
	now := l.now()
	least, most := cell.Forever, int64(0)
	for i := range rec.parts {
		p := &rec.parts[i]
		if p.stamp = now.Micros - now.Micros%1000; p.stamped {
			p.stamp = p.clock.Next(now)
		}
		least, most = min(least, p.stamp), max(most, p.stamp)
	}
	if most-least <= sharedLead {
		return l.append(rec, most, now)
	}

	var pos ids.Position
	slices.SortFunc(rec.parts, func(a, b part) int { return cmp.Compare(a.stamp, b.stamp) })
	for rest := rec.parts; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].stamp-rest[0].stamp <= sharedLead {
			n++
		}
		some := rec.only(rest[:n])
		pos = l.append(some, rest[n-1].stamp, now)
		for i := range n {
			rest[i].due = some.parts[i].due
		}
		rest = rest[n:]
	}
	return pos
}

// only returns a record of some of rec's parts. No row is in two parts, so each is still written atomically.
func (rec *record) only(parts []part) *record {
	some := &record{table: rec.table, cells: new(block.Block), parts: slices.Clone(parts), urgency: rec.urgency}
	for i, p := range parts {
		from := some.cells.Len()
		for _, at := range p.cells {
			some.cells.AddSpan(block.Span{Block: rec.cells, From: int(at), To: int(at) + 1})
		}
		some.parts[i].cells = nil
		some.parts[i].add(from, some.cells.Len())
	}
	some.encoded = some.cells.Encode(nil, block.Fast)
	return some
}

// timeDoubt is what is wrong with the cluster time, which is nearly always nothing. It keeps a write
// from being acknowledged only to expire, or to hide later ones. It must be read before the write's timestamp is chosen.
type timeDoubt struct {
	watermark int64 // The GC watermark, if the machines' clocks say that it is in the future.
	unknown   bool  // The server's time may be from before an outage or a leap.
	unchecked bool  // It may be ahead, by a clock that NTP has yet to set.
}

func (l *Lane) timeDoubt() timeDoubt {
	d := timeDoubt{unknown: l.Clock.Unknown(), unchecked: l.Clock.Unchecked()}
	if l.Clock.Disputed() {
		d.watermark = l.Env.Watermark()
	}
	return d
}

// check refuses a valid mutation that might expire too soon. stamped says that the server chooses its timestamp.
func (d timeDoubt) check(families schema.Families, c *cell.Cell, stamped bool) error {
	if d == (timeDoubt{}) || c.Kind != cell.Put && c.Kind != cell.Add {
		return nil
	}
	if stamped && d.unchecked {
		return errs.New(errs.Busy, "the machine has just booted, and NTP has not set its clock: writes with the server's time wait for up to a minute")
	}
	rule := families.Find(c.Family).Rule
	if stamped && d.unknown && rule.CountsAge() {
		return errs.New(errs.Busy, "the cluster does not know the time after an outage or a leap, and the family has an age limit: tern status says more")
	}
	if !stamped && d.watermark != 0 && rule.Expired(0, c.Timestamp, d.watermark) {
		return errs.New(errs.Precondition,
			"the cell would expire at once, because the cluster's time is ahead of its machines' clocks: tern status says what to do")
	}
	return nil
}
