package mapping

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

// expiryCheckEvery is how long a change of rules or of the cluster's lag may go unnoticed.
const expiryCheckEvery = 10 * time.Second

// Expiry knows how far a table's cells have expired, by the cluster's word. It is safe for concurrent use.
// In a nil one, nothing expires.
type Expiry struct {
	latest atomic.Pointer[cutoffs]
}

type cutoffs struct {
	byFamily map[string]tern.Timestamp
	learned  time.Time
}

// WatchExpiry calls ask, which is tern.Client.ExpiredBefore, at once and then again and again until ctx ends.
func WatchExpiry(ctx context.Context, table string, ask func(context.Context, string) (map[string]tern.Timestamp, error)) (*Expiry, error) {
	e := new(Expiry)
	learn := func() error {
		byFamily, err := ask(ctx, table)
		if err == nil {
			e.latest.Store(&cutoffs{byFamily, time.Now()})
		}
		return err
	}
	if err := learn(); err != nil {
		return nil, err
	}
	go func() {
		for backoff.Sleep(ctx, expiryCheckEvery) == nil {
			_ = learn() // The writes say what is wrong.
		}
	}()
	return e, nil
}

// Before returns the timestamp before which a new cell of a family has expired. It stands still while the cluster is down.
func (e *Expiry) Before(family string) tern.Timestamp {
	if e == nil {
		return math.MinInt64
	}
	c := e.latest.Load()
	cutoff, known := c.byFamily[family]
	if !known {
		return math.MinInt64
	}
	return cutoff + tern.Timestamp(min(time.Since(c.learned), 2*expiryCheckEvery).Microseconds())
}
