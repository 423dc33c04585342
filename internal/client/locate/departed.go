package locate

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/health"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// departures returns a function for rpc.Pool.SetDeparted, which makes one call at a time.
//
// It keeps to a node that has answered, so that only one needs a connection for this. But that one's news may be old, so not for long.
func (d *Directory) departures() func(context.Context) []string {
	const keepFor = 2 * callTimeout
	var informant string
	var since time.Time
	within := health.QuickAnswer
	return func(ctx context.Context) []string {
		addrs := d.candidates()
		slices.SortStableFunc(addrs, func(a, b string) int { return d.pool.Health(b).Heard().Compare(d.pool.Health(a).Heard()) })
		if informant != "" && time.Since(since) < keepFor {
			addrs = slices.Insert(addrs, 0, informant)
		}
		for _, addr := range addrs {
			began := time.Now()
			attempt, cancel := context.WithTimeout(context.WithoutCancel(ctx), within)
			departed, err := wire.Departed.Call(attempt, d.pool, addr, &rpc.None{})
			cancel()
			// A call that is broken off costs a connection. So where all answers are slow, the next gets longer.
			within = min(max(2*time.Since(began), health.QuickAnswer), keepFor)
			if err == nil {
				if addr != informant || time.Since(since) >= keepFor {
					informant, since = addr, time.Now()
				}
				return *departed
			}
			if informant = ""; ctx.Err() != nil {
				break
			}
		}
		return nil
	}
}
