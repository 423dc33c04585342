package bridge

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/client"
)

// strandedAfter is longer than a client may take to follow masters that have restarted.
const strandedAfter = 25 * time.Second

// followCluster fails once the cluster has long served new clients and not the bridge's, and otherwise ends with ctx.
// A client refuses for good a cluster that has lost what it has seen, and is refused by one whose masters have been recovered.
func (b *Bridge) followCluster(ctx context.Context) error {
	own := client.Public.Inner(b.Client)
	reach := func(c *client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, signEvery)
		defer cancel()
		return errOf(c.ClusterID(ctx))
	}
	reachesAnew := func() bool {
		fresh, end := own.Anew()
		defer end()
		return reach(fresh) == nil
	}
	// It counts looks and not time, so that a bridge that was frozen does not give up at once. A failure takes signEvery too.
	for looks := 0; backoff.Sleep(ctx, signEvery) == nil; {
		if why := reach(own); why == nil || !reachesAnew() {
			looks = 0
		} else if looks++; time.Duration(looks)*2*signEvery > strandedAfter {
			return fmt.Errorf("the cluster has been recovered or replaced, so the bridge must be started again. The messages wait with the broker: %w", why)
		}
	}
	return nil
}
