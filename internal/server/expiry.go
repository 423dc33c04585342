package server

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/control"
	"github.com/terntables/tern/internal/kv"
	"github.com/terntables/tern/internal/registry"
)

const (
	// watermarkStale is how long the watermark may stand still before a server advances it. A leading master does so twice a second.
	watermarkStale = 750 * time.Millisecond
	// One server is first to do that. The others wait up to so much longer, each for its own time, so that few ask etcd at once.
	watermarkStandBy = 3 * time.Second
	// watermarkOverdue is how long after its expiry a cell may still be returned.
	watermarkOverdue = time.Second
	// pollStale is how long the last poll counts. Its master may have died before it published a leap, which no server can make up.
	pollStale = 2 * control.LongestHold
)

// keepWatermarkMoving advances the GC watermark by elapsed time while no master does, so that cells go on expiring.
// It does that in etcd, so whoever serves a tablet next brings no cell back.
func (s *server) keepWatermarkMoving(ctx context.Context, in *incarnation) {
	var micros int64     // A time that had surely come
	var at time.Time     // by this moment.
	var mine kv.Revision // Of this server's last publication, which proves nothing new.
	var latest kv.Revision
	for ctx.Err() == nil {
		published, changed := s.watermark.published.Get()
		if len(published) > 0 && published[0].Revision != mine {
			micros, at = published[0].Micros, time.Now()
		}
		if len(published) > 0 {
			latest = max(latest, published[0].Revision)
		}
		for stale := true; stale; {
			select {
			case <-ctx.Done():
				return
			case <-changed:
				stale = false
			case <-time.After(s.watermarkPatience(in, len(published) > 0 && published[0].Revision == mine)):
				// Its revision tells the storage nodes whether the records have gone back. So it is left alone if they have,
				// or if no master has vouched for them by giving this server a tablet.
				if len(published) == 0 || published[0].Revision < latest || in.load().Tablets == 0 {
					continue
				}
				// As under a master, it stands still while the clock is behind it.
				if now := min(micros+time.Since(at).Microseconds(), s.Clock.Wall()); now > published[0].Micros {
					call, cancel := context.WithTimeout(ctx, watermarkStandBy)
					if made, _ := s.Registry.AdvanceWatermark(call, published[0], now); made != 0 { // Otherwise it is tried again.
						mine = made
					}
					cancel()
				}
			}
		}
	}
}

// watermarkPatience is short for the catalog's first server, and for one that made the last publication in its place.
// Those two must not take turns, since each change of hands loses the time that the news took.
func (s *server) watermarkPatience(in *incarnation, madeLast bool) time.Duration {
	if roots := s.catalog.Roots(); len(roots) > 0 && roots[0].Owner == in.owner {
		return watermarkStale
	}
	if madeLast {
		return watermarkStale + watermarkStale/10
	}
	return watermarkStale + watermarkStale/3 + rand.N(watermarkStandBy)
}

// arrival is a publication, and when this server first saw it.
type arrival struct {
	registry.Watermark
	at time.Time
}

func (w *watermark) noteArrivals(ctx context.Context) {
	for ctx.Err() == nil {
		published, changed := w.published.Get()
		if last := w.heard.Load(); len(published) > 0 && (last == nil || last.Revision != published[0].Revision) {
			w.heard.Store(&arrival{published[0], time.Now()})
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// overdueFor is tablet.Env.OverdueFor. Like keepWatermarkMoving, it goes by elapsed time, and not beyond the clock.
func (s *server) overdueFor(ages []time.Duration) int64 {
	heard := s.watermark.heard.Load()
	if heard == nil {
		return 0
	}
	due := heard.Watermark
	due.Micros = min(due.Micros+time.Since(heard.at).Microseconds(), s.Clock.Wall()) - watermarkOverdue.Microseconds()
	// Publications may keep coming, and all be late. The master's polls show that.
	if polled, ago := s.time.Watermark(); ago <= pollStale {
		due.Micros = max(due.Micros, polled-max(watermarkOverdue-ago, 0).Microseconds())
	}
	if due.Micros <= heard.Micros {
		return 0
	}
	return due.ForAges(ages)
}
