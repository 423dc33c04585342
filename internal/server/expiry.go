package server

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/kv"
)

const (
	// watermarkStale is how long the watermark may stand still before a server advances it. A leading master does so twice a second.
	watermarkStale = 750 * time.Millisecond
	// One server is first to do that. The others wait up to so much longer, each for its own time, so that few ask etcd at once.
	watermarkStandBy = 3 * time.Second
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
			case <-time.After(s.watermarkPatience(in)):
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

func (s *server) watermarkPatience(in *incarnation) time.Duration {
	if roots := s.catalog.Roots(); len(roots) > 0 && roots[0].Owner == in.owner {
		return watermarkStale
	}
	return watermarkStale + watermarkStale/3 + rand.N(watermarkStandBy)
}
