package transfer

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/rpc/wire"
)

// reservation says that the timestamps which versions chooses, from the end of the reservation
// before it up to Until, are written Shift later. There no other import chooses any.
type reservation struct {
	Until tern.Timestamp `json:"until"`
	Shift tern.Timestamp `json:"shift,omitzero"`
}

// batch is the chunks that wait for their timestamps to be reserved and saved. They share one call and one sync.
type batch struct {
	chunks []*chunk
	room   int64
	stamps []stamp
	spans  []tern.TimeSpan
}

// lastReservation returns the zero one if there is none.
func (c *checkpoint) lastReservation() (last reservation) {
	if n := len(c.Reserved); n > 0 {
		last = c.Reserved[n-1]
	}
	return last
}

// isBegun reports whether a run that resumes keeps anything of an earlier one: its cells, or only its timestamps.
func (c *checkpoint) isBegun() bool { return c.Bytes > 0 || len(c.Reserved) > 0 }

// hold adds a chunk to the batch. It asks for just the timestamps that it uses, since other imports
// must wait for those to pass. The spans of a named input are whole milliseconds.
func (r *course) hold(c *chunk) {
	b, saved, highest := &r.held, &r.saved, r.recent.highest
	b.chunks, b.room = append(b.chunks, c), b.room+c.room
	if !c.stamped || r.Timestamp != tern.ServerTime {
		return
	}
	if r.Stream {
		b.stamps = append(b.stamps, stamp{Bytes: c.bytes, Timestamp: c.timestamp})
	}
	from := max(c.timestamp, saved.lastReservation().Until)
	if n := len(b.spans); n > 0 {
		from = max(from, tern.Timestamp(b.spans[n-1].From+b.spans[n-1].Micros))
	}
	for from <= highest {
		micros := highest + 1 - from
		if !r.Stream {
			micros = ceilMillisecond(micros)
		}
		micros = min(micros, wire.MaxReservedMicros)
		b.spans, from = append(b.spans, tern.TimeSpan{From: int64(from), Micros: int64(micros)}), from+micros
	}
}

func ceilMillisecond(t tern.Timestamp) tern.Timestamp { return (t + 999) / 1000 * 1000 }

// release empties the batch into the writers, once the progress file has its timestamps and their time has come.
func (r *course) release(ctx context.Context) error {
	b, saved := &r.held, &r.saved
	if last := saved.lastReservation(); len(b.spans) > 0 {
		asked := slices.Clone(b.spans)
		asked[0].From = max(asked[0].From, int64(last.Until+last.Shift))
		starts, err := r.reserve(ctx, asked)
		if err != nil {
			return err
		}
		saved.Written, r.now.Written = r.turn.written(), r.turn.written()
		for i, span := range b.spans {
			saved.addReservation(reservation{Until: tern.Timestamp(span.From + span.Micros), Shift: tern.Timestamp(starts[i] - span.From)})
		}
	}
	if saved.addStamps(b.stamps) || len(b.spans) > 0 {
		if err := r.save(*saved); err != nil {
			return err
		}
	}
	for _, c := range b.chunks {
		if err := r.await(ctx, c.timestamp, c.restamp(saved.Reserved)); err != nil {
			return err
		}
		if err := r.turn.beforeWriting(&c.entries); err != nil {
			return err
		}
		r.writer.add(&c.entries, true)
	}
	*b = batch{}
	return nil
}

// await returns once a put on any server, which gets a whole millisecond, would be no older than highest.
func (r *course) await(ctx context.Context, own, highest tern.Timestamp) error {
	now := max(r.clock.reached(own), r.awaited)
	if r.Timestamp != tern.ServerTime || ceilMillisecond(highest) <= now {
		return nil
	}
	r.awaited = ceilMillisecond(highest)
	return backoff.Sleep(ctx, time.Duration(r.awaited-now)*time.Microsecond)
}

// addReservation also forgets those that lie before all of a stream's stamps.
func (c *checkpoint) addReservation(next reservation) {
	if n := len(c.Reserved); n > 0 && c.Reserved[n-1].Shift == next.Shift {
		c.Reserved = c.Reserved[:n-1]
	}
	for len(c.Stamps) > 0 && len(c.Reserved) > 0 && c.Reserved[0].Until <= c.Stamps[0].Timestamp {
		c.Reserved = c.Reserved[1:]
	}
	c.Reserved = append(c.Reserved, next)
}

// restamp gives the cells that have no timestamp the one that was chosen for their line, within its reservation if it has one.
// It returns the highest that it gave.
func (e *entries) restamp(reserved []reservation) (highest tern.Timestamp) {
	for l := range e.good {
		timestamp := l.chosen
		if i := sort.Search(len(reserved), func(i int) bool { return reserved[i].Until > l.chosen }); i < len(reserved) {
			timestamp += reserved[i].Shift
		}
		highest = max(highest, timestamp)
		for i := 0; i < len(l.unstamped) && timestamp != e.timestamp; i++ {
			u := &l.unstamped[i]
			u.appendTo(l.mutations[:u.at], timestamp) // In place.
		}
	}
	return highest
}
