package transfer

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
)

var processBegan = time.Now()

// ownTime is the importer's time of day, less any step of its clock since the process began.
func ownTime() tern.Timestamp { return tern.At(processBegan.Add(time.Since(processBegan))) }

// clusterClock tells the cluster's time, by which puts are stamped. Servers differ on that by their clocks' errors.
// A timestamp that the import chooses is by the fastest, and is not used until the slowest has reached it.
type clusterClock struct {
	slowest, fastest atomic.Int64 // From ownTime.
	widest           atomic.Int64 // The most that the two have been apart.
}

// follow sets the clock, and keeps it right until ctx ends. Unless it must be exact, it asks only one server.
func (c *clusterClock) follow(ctx context.Context, cluster *tern.Client, exact bool) error {
	c.slowest.Store(math.MinInt64) // So that a slow answer makes it late, and never early.
	c.fastest.Store(math.MinInt64)
	if err := c.set(ctx, cluster, exact); err != nil {
		return err
	}
	go func() {
		for backoff.Sleep(ctx, saveEvery) == nil {
			_ = c.set(ctx, cluster, exact) // The writes say what is wrong.
		}
	}()
	return nil
}

// set moves the clock only as far as the answer's delay does not explain.
func (c *clusterClock) set(ctx context.Context, cluster *tern.Client, exact bool) (err error) {
	asked := ownTime()
	var slowest, fastest tern.Timestamp
	if exact {
		slowest, fastest, err = cluster.TimeBounds(ctx)
	} else {
		slowest, err = cluster.Time(ctx)
		fastest = slowest
	}
	if answered := ownTime(); err == nil {
		low := min(max(c.slowest.Load(), int64(slowest-answered)), int64(slowest-asked))
		high := min(max(c.fastest.Load(), int64(fastest-answered)), int64(fastest-asked))
		c.widest.Store(max(c.widest.Load(), min(high-low, 2*clock.MaxLead.Microseconds())))
		c.slowest.Store(low)
		c.fastest.Store(high)
	}
	return err
}

func (c *clusterClock) now() tern.Timestamp { return ownTime() + tern.Timestamp(c.fastest.Load()) }

// reached returns the time of the slowest server. That is taken to be no further before a result of now
// than the servers have ever been apart, so that a clock which is set back stalls nothing.
func (c *clusterClock) reached(chosen tern.Timestamp) tern.Timestamp {
	return max(ownTime()+tern.Timestamp(c.slowest.Load()), chosen-tern.Timestamp(c.widest.Load()))
}

// futureLimit is the table's limit on timestamps. A file is judged as of when its import first began, so that a run
// that resumes leaves out the same lines. A pipe is judged as it is read.
type futureLimit struct {
	limit time.Duration
	now   tern.Timestamp
}

func (f futureLimit) refuses(ts tern.Timestamp) bool {
	return f.limit != 0 && int64(ts-f.now) > f.limit.Microseconds()
}
