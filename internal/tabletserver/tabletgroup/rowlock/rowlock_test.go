package rowlock

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
)

var theRow = ID{ids.Catalog + 1, "row"}

// holdRow takes a row, keeps it for some time, and lets it go.
func holdRow(ctx context.Context, l *Table, d time.Duration, large bool) error {
	return holdRowAs(ctx, l, testkit.Dice.Uint64(), d, large)
}

// holdRowAs is holdRow for one attempt at a write.
func holdRowAs(ctx context.Context, l *Table, write uint64, d time.Duration, large bool) error {
	w := &Waiter{Began: time.Now(), Fingerprint: func() uint64 { return write }}
	if large {
		w.CallBytes = LargeCallBytes + 1
	}
	if err := l.Lock(ctx, theRow, w); err != nil {
		return err
	}
	_ = backoff.Sleep(ctx, d)
	l.Unlock(theRow)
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

// A predicate may take 30 s, and nearly every wait then ends before the row is released.
func TestBugVerySlowUpdatesOfARowStarveItsLargeWrites(t *testing.T) {
	writeAmongSlowUpdates(t, 25*time.Second, true)
}

// Each slow caller goes ahead of a write twice at most: once in the round under way, and once in the write's own.
func TestAWriteWaitsForSlowCallersInTurn(t *testing.T) {
	for each, crowds := range map[time.Duration][]int{time.Second: {1, 3, fewWaiters + 4}, 3 * time.Second: {1, 3}, 25 * time.Second: {1, 3}} {
		for _, callers := range crowds {
			for _, large := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					l := new(Table)
					ctx, cancel := context.WithCancel(t.Context())
					var slow sync.WaitGroup
					var updates atomic.Int64
					for range callers {
						slow.Go(func() {
							for ctx.Err() == nil {
								_ = insist(ctx, l, each, false)
								updates.Add(1)
							}
						})
					}
					time.Sleep(testkit.N(3 * each))
					within, stop := context.WithTimeout(ctx, time.Hour)
					before := updates.Load()
					err := insist(within, l, 0, large)
					// The write may come at the end of one update, and another may end as it goes.
					if ahead := updates.Load() - before; err != nil || ahead > int64(2*callers+2) {
						t.Errorf("with %d callers whose updates take %v, %d went ahead of a write (large: %v), which ended with %v", callers, each, ahead, large, err)
					}
					stop()
					cancel()
					slow.Wait()
				})
			}
		}
	}
}

func TestThePlaceOfAWriteThatWasGivenUpLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(Table)
		giveUpBehind := func(hold time.Duration) {
			var running sync.WaitGroup
			running.Go(func() { _ = holdRow(t.Context(), l, hold, false) })
			time.Sleep(hold - maxWait - time.Millisecond)
			if holdRow(t.Context(), l, 0, false) == nil {
				t.Error("it got a row that is held")
			}
			running.Wait()
		}
		giveUpBehind(slowHold - time.Millisecond)
		if err := holdRow(t.Context(), l, 0, false); err != nil {
			t.Errorf("after a short hold: %v", err)
		}
		giveUpBehind(time.Minute)
		if holdRow(t.Context(), l, 0, false) == nil {
			t.Error("the row was not kept")
		}
		time.Sleep(reservationKept)
		if err := holdRow(t.Context(), l, 0, false); err != nil {
			t.Errorf("after the place has lapsed: %v", err)
		}
		giveUpBehind(time.Minute)
		time.Sleep(2 * reservationKept)
		l.mu.Lock()
		defer l.mu.Unlock()
		if len(l.locks) > 0 {
			t.Error("the lock is still there")
		}
	})
}

// insist tries a write again as a client does.
func insist(ctx context.Context, l *Table, d time.Duration, large bool) error {
	write := testkit.Dice.Uint64()
	return backoff.Until(ctx, func() error { return holdRowAs(ctx, l, write, d, large) })
}

// While they wait, they hold room that writes to other rows need.
func TestLargeWritesWaitForAStuckRowATenthOfTheTimeAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(Table)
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

func writeAmongSlowUpdates(t *testing.T, each time.Duration, large bool) {
	synctest.Test(t, func(t *testing.T) {
		l := new(Table)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		var slow, others sync.WaitGroup
		slow.Go(func() {
			for ctx.Err() == nil {
				if holdRow(ctx, l, each, false) != nil {
					time.Sleep(time.Millisecond) // Less than a client pauses.
				}
				time.Sleep(time.Microsecond)
			}
		})
		time.Sleep(time.Millisecond)
		for range 8 {
			others.Go(func() {
				if err := insist(ctx, l, 0, large); err != nil {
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
		l := new(Table)
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { _ = holdRow(t.Context(), l, time.Minute, false) })
		time.Sleep(time.Second)
		refusedAtOnce := func(large bool) {
			if began := time.Now(); holdRow(t.Context(), l, 0, large) == nil || time.Since(began) > 0 {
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

// B89: writes that are sent away pass the lock from one to the next. That is no slow hold, and must begin no round.
func TestBugRefusalsAtAHotRowBeginOneRoundAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(Table)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { _ = holdRow(ctx, l, 2*slowHold, false) })
		time.Sleep(time.Millisecond)
		var applied atomic.Int64
		for range 4 {
			running.Go(func() {
				for ctx.Err() == nil { // None is sent again.
					w := &Waiter{Began: time.Now()}
					w.Fingerprint = func() uint64 { time.Sleep(10 * time.Millisecond); return testkit.Dice.Uint64() }
					if l.Lock(ctx, theRow, w) == nil {
						applied.Add(1)
						l.Unlock(theRow)
						time.Sleep(time.Millisecond)
					}
				}
			})
		}
		time.Sleep(2*slowHold + reservationKept + maxWait)
		for range 20 {
			before := applied.Load()
			if time.Sleep(maxWait); applied.Load() == before {
				t.Fatal("the row is kept again, though nobody has held it for long")
			}
		}
	})
}
