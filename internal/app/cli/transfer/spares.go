package transfer

import (
	"context"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/rpc/wire"
)

// leastSpareMicros is enough for ten million rows, or ten thousand lines for one cell. The next file waits for it to pass.
const leastSpareMicros = 10_000

// spare is timestamps that are kept for a file which has failed, before those of the next. With them its cells are the older,
// though it is mended later. If they do not suffice, the later files are repaired.
type spare struct {
	From   int64 `json:"from"`
	Micros int64 `json:"micros"`
	Run    int   `json:"run"` // That reserved it.
}

// keepPlace lists a spare for a file that has failed, unless its lines have timestamps.
func (fl *Files) keepPlace(ctx context.Context, t *turn) error {
	if t.spare.Micros == 0 && !t.timed {
		if err := t.awaitAll(ctx); err != nil {
			return err
		}
		slowest, fastest, err := fl.Client.TimeBounds(ctx)
		if err != nil {
			return err
		}
		span := tern.TimeSpan{From: int64(ceilMillisecond(fastest)), Micros: min(leastSpareMicros+2*t.used, wire.MaxReservedMicros)}
		starts, err := fl.Client.ReserveTimestamps(ctx, fl.Table, []tern.TimeSpan{span})
		if err != nil {
			return err
		}
		if err := backoff.Sleep(ctx, time.Duration(starts[0]+span.Micros-int64(slowest))*time.Microsecond); err != nil {
			return err
		}
		t.spare = spare{From: starts[0], Micros: span.Micros, Run: t.run}
	}
	if t.spare == t.listed.Spare {
		return nil
	}
	fl.listing.Lock()
	defer fl.listing.Unlock()
	t.listed.Spare = t.spare
	return fl.record(t.listed)
}

// reserve returns where the spans start. One of Files takes them from its spare, if that has room.
func (im *Import) reserve(ctx context.Context, spans []tern.TimeSpan) (starts []int64, _ error) {
	t := im.turn
	if t == nil {
		return im.Client.ReserveTimestamps(ctx, im.Table, spans)
	}
	next, end := t.spare.From, t.spare.From+t.spare.Micros
	for _, span := range spans {
		starts = append(starts, max(next, span.From))
		next, t.used = max(next, span.From)+span.Micros, t.used+span.Micros
	}
	if next <= end {
		t.trace.noteReservation(t.spare.Run)
		t.spare.From, t.spare.Micros = next, end-next
		return starts, nil
	}
	t.trace.noteReservation(t.run)
	t.spare = spare{}
	return im.Client.ReserveTimestamps(ctx, im.Table, spans)
}
