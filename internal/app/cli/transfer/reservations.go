package transfer

import (
	"context"
	"sort"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc/wire"
)

// reservation says that the timestamps which versions chooses for a named input, from the end of the reservation
// before it up to Until, are written Shift later. There no other import chooses any.
type reservation struct {
	Until tern.Timestamp `json:"until"`
	Shift tern.Timestamp `json:"shift,omitzero"`
}

// reserve extends a checkpoint's reservations beyond a timestamp. They begin with a millisecond, and double.
func (im *Import) reserve(ctx context.Context, saved *checkpoint, beyond tern.Timestamp) error {
	last := reservation{Until: saved.Timestamp}
	if n := len(saved.Reserved); n > 0 {
		last = saved.Reserved[n-1]
	}
	if im.Stream || im.Timestamp != tern.ServerTime || last.Until > beyond {
		return nil
	}
	for last.Until <= beyond {
		micros := min(max(last.Until-saved.Timestamp, 1000), wire.MaxReservedMicros)
		start, err := im.Client.ReserveTimestamps(ctx, im.Table, last.Until+last.Shift, time.Duration(micros)*time.Microsecond)
		if err != nil {
			return err
		}
		last = reservation{Until: last.Until + micros, Shift: start - last.Until}
		saved.Reserved = append(saved.Reserved, last)
	}
	return im.save(*saved)
}

// restamp gives the cells that have no timestamp the one that was chosen for their line, within its reservation if it has one.
func (e *entries) restamp(reserved []reservation) {
	for l := range e.good {
		timestamp := l.chosen
		if i := sort.Search(len(reserved), func(i int) bool { return reserved[i].Until > l.chosen }); i < len(reserved) {
			timestamp += reserved[i].Shift
		}
		for i := 0; i < len(l.unstamped) && timestamp != e.timestamp; i++ {
			u := &l.unstamped[i]
			u.appendTo(l.mutations[:u.at], timestamp) // In place.
		}
	}
}
