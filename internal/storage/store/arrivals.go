package store

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// arrivalsKept is how long an idle writer is remembered. To forget one can only delay expiry.
const arrivalsKept = time.Hour

// arrivals has the time at which each writer's last log records came. From it the leading
// master learns whether a server that died unheard may have written after a pause of its machine.
type arrivals struct {
	mu    sync.Mutex
	since time.Time // No writer that last lacks has sent a record after this.
	last  map[ids.Incarnation]time.Time
}

// newArrivals takes zero, or a time since which the node has held its folder without serving.
func newArrivals(waiting time.Time) *arrivals {
	return &arrivals{since: cmp.Or(waiting, time.Now()), last: map[ids.Incarnation]time.Time{}}
}

// note must be called before the records are written.
func (a *arrivals) note(writer ids.Incarnation) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last[writer] = time.Now()
}

func (a *arrivals) report() wire.Arrivals {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, ago := time.Now(), make(map[ids.Incarnation]time.Duration, len(a.last))
	for writer, at := range a.last {
		if now.Sub(at) < arrivalsKept {
			ago[writer] = now.Sub(at)
		} else if delete(a.last, writer); at.After(a.since) {
			a.since = at
		}
	}
	return wire.Arrivals{Ago: ago, Span: now.Sub(a.since)}
}

func (a *arrivals) handleReadClock(calls *rpc.Server, machine clock.Machine) {
	wire.ReadClock.Handle(calls, func(context.Context, *rpc.None) (*wire.ClockReading, error) {
		reading := wire.ReadingOf(machine)
		reading.Arrivals = a.report()
		return reading, nil
	})
}
