package tabletserver

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestALargeCatalogIsFlushedButAFrozenServerIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roots := make([]wire.Location, 1500)
		var flushed atomic.Int64
		taking := func(each time.Duration) error {
			return flushEach(t.Context(), roots, func(ctx context.Context, _ wire.Location) error { flushed.Add(1); return backoff.Sleep(ctx, each) },
				func(ctx context.Context, _ wire.Location) error { return backoff.Sleep(ctx, each) })
		}
		if err := taking(200 * time.Millisecond); err != nil || int(flushed.Load()) != len(roots) {
			t.Errorf("%d of %d tablets were flushed: %v", flushed.Load(), len(roots), err)
		}
		if began, err := time.Now(), taking(time.Hour); err == nil || time.Since(began) > flushCatalogTimeout {
			t.Errorf("with frozen servers, it ended after %v with %v", time.Since(began), err)
		}
	})
}

// B546.
func TestBugOneSlowTabletOfTheCatalogFailsTheFlushOfAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taking := func(seconds uint64) error {
			return flushEach(t.Context(), []wire.Location{{Epoch: 1}, {Epoch: seconds}}, func(ctx context.Context, root wire.Location) error {
				return backoff.Sleep(ctx, time.Duration(root.Epoch)*time.Second)
			}, func(context.Context, wire.Location) error { return nil })
		}
		testkit.Check(t, taking(15))
		if began, err := time.Now(), taking(3600); err == nil || time.Since(began) > time.Minute {
			t.Errorf("a flush that is stuck ended after %v with %v", time.Since(began), err)
		}
	})
}
