package transfer

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

var processBegan = time.Now()

// ownTime is the importer's time of day, less any step of its clock since the process began.
func ownTime() tern.Timestamp { return tern.At(processBegan.Add(time.Since(processBegan))) }

// clusterClock tells the cluster's time, by which puts are stamped.
type clusterClock struct {
	offset atomic.Int64 // From ownTime.
}

// follow sets the clock, and keeps it right until ctx ends.
func (c *clusterClock) follow(ctx context.Context, client *tern.Client) error {
	c.offset.Store(math.MinInt64) // So that a slow answer makes it late, and never early.
	if err := c.set(ctx, client); err != nil {
		return err
	}
	go func() {
		for backoff.Sleep(ctx, saveEvery) == nil {
			_ = c.set(ctx, client) // The writes say what is wrong.
		}
	}()
	return nil
}

// set moves the clock only as far as the answer's delay does not explain.
func (c *clusterClock) set(ctx context.Context, client *tern.Client) error {
	asked := ownTime()
	told, err := client.Time(ctx)
	if err == nil {
		c.offset.Store(min(max(c.offset.Load(), int64(told-ownTime())), int64(told-asked)))
	}
	return err
}

func (c *clusterClock) now() tern.Timestamp { return ownTime() + tern.Timestamp(c.offset.Load()) }
