package lane

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/testkit"
)

// holdRow takes a row, keeps it for some time, and lets it go.
func holdRow(ctx context.Context, l *Lane, d time.Duration, bulky bool) error {
	tx := &Txn{lane: l, table: ids.Catalog + 1, began: time.Now(), bulky: bulky}
	if err := tx.lockRow(ctx, rowID{tx.table, "row"}); err != nil {
		return err
	}
	_ = backoff.Sleep(ctx, d)
	l.mu.Lock()
	defer l.mu.Unlock()
	tx.unlock()
	return nil
}

// B89: one caller's updates take a second each, as on a row in a slow bucket. The others try again as a client does.
func TestSlowUpdatesOfARowDoNotStarveItsOtherWriters(t *testing.T) {
	writeAmongSlowUpdates(t, time.Second, false)
}

// A large write that waited only in the first 0.4 s of an update would always give up before that ends.
func TestBugSlowUpdatesOfARowStarveItsLargeWrites(t *testing.T) {
	writeAmongSlowUpdates(t, time.Second, true)
}

// A turn is only a chance. A predicate may take 30 s, and nearly every turn then ends before the row is released.
func TestBugVerySlowUpdatesOfARowStarveItsLargeWrites(t *testing.T) {
	if testkit.KnownBug(t, 89) {
		return
	}
	writeAmongSlowUpdates(t, 25*time.Second, true)
}

// While they wait, they hold room that writes to other rows need.
func TestLargeWritesWaitForAStuckRowATenthOfTheTimeAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Lane{locked: map[rowID]*rowLock{}}
		var running sync.WaitGroup
		running.Go(func() { _ = holdRow(t.Context(), l, 2*time.Minute, false) })
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var waited atomic.Int64
		for range 8 {
			running.Go(func() {
				_ = backoff.Until(ctx, func() error {
					began := time.Now()
					err := holdRow(ctx, l, 0, true)
					waited.Add(int64(time.Since(began)))
					return err
				})
			})
		}
		running.Wait()
		if total := time.Duration(waited.Load()); total > 6*time.Second {
			t.Errorf("in one minute they waited for %v", total)
		}
	})
}

func writeAmongSlowUpdates(t *testing.T, each time.Duration, bulky bool) {
	synctest.Test(t, func(t *testing.T) {
		l := &Lane{locked: map[rowID]*rowLock{}}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		var slow, others sync.WaitGroup
		slow.Go(func() {
			for ctx.Err() == nil {
				_ = holdRow(ctx, l, each, false)
				time.Sleep(time.Microsecond)
			}
		})
		time.Sleep(time.Millisecond)
		for range 8 {
			others.Go(func() {
				if err := backoff.Until(ctx, func() error { return holdRow(ctx, l, 0, bulky) }); err != nil {
					t.Error(err)
				}
			})
		}
		others.Wait()
		cancel()
		slow.Wait()
	})
}

// Those would keep writes to other rows waiting for room, or for a place among the updates.
func TestNoLargeWriteAndNoCrowdWaitsForARowThatIsHeldForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Lane{locked: map[rowID]*rowLock{}}
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { _ = holdRow(t.Context(), l, time.Minute, false) })
		time.Sleep(time.Second)
		refusedAtOnce := func(bulky bool) {
			if began := time.Now(); holdRow(t.Context(), l, 0, bulky) == nil || time.Since(began) > 0 {
				t.Errorf("it ended after %v", time.Since(began))
			}
		}
		refusedAtOnce(true)
		for range fewWaiters {
			running.Go(func() { _ = holdRow(t.Context(), l, 0, false) })
		}
		synctest.Wait()
		refusedAtOnce(false)
	})
}
