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
	slowest, fastest lead // These are bounds, and seconds apart while a server cannot be asked.
	catalog          lead // That of the catalog's server.
}

// lead is how far a time is ahead of ownTime.
type lead struct{ micros atomic.Int64 }

func (l *lead) now() tern.Timestamp { return ownTime() + tern.Timestamp(l.micros.Load()) }

// set moves it only as far as the answer's delay does not explain.
func (l *lead) set(told, asked, answered tern.Timestamp) {
	l.micros.Store(min(max(l.micros.Load(), int64(told-answered)), int64(told-asked)))
}

// follow sets the clock, and keeps it right until ctx ends. Unless it must be exact, it asks only one server.
func (c *clusterClock) follow(ctx context.Context, cluster *tern.Client, exact bool) error {
	for _, l := range []*lead{&c.slowest, &c.fastest, &c.catalog} {
		l.micros.Store(math.MinInt64) // So that a slow answer makes it late, and never early.
	}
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

func (c *clusterClock) set(ctx context.Context, cluster *tern.Client, exact bool) error {
	asked := ownTime()
	told, err := cluster.Time(ctx)
	if err != nil {
		return err
	}
	answered := ownTime()
	c.catalog.set(told, asked, answered)
	slowest, fastest := told, told
	if exact {
		if slowest, fastest, err = cluster.TimeBounds(ctx); err != nil {
			return err
		}
		asked, answered = answered, ownTime()
	}
	c.slowest.set(slowest, asked, answered)
	c.fastest.set(fastest, asked, answered)
	return nil
}

// now is the time by which to judge timestamps that are given.
func (c *clusterClock) now() tern.Timestamp { return c.catalog.now() }

// choose returns a timestamp that is older than no put so far.
func (c *clusterClock) choose() tern.Timestamp { return c.fastest.now() }

// reached returns the time of the slowest server. That is taken to be no further before a chosen timestamp, of this run or
// an earlier one, than the bounds can be apart. So a clock that is set back stalls nothing for longer.
func (c *clusterClock) reached(chosen tern.Timestamp) tern.Timestamp {
	return max(c.slowest.now(), chosen-tern.Timestamp(2*clock.MaxLead.Microseconds()))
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
