package budget

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// holder takes a share, and gives it up if it is evicted.
func holder(t *testing.T, b *Budget, known bool) (c *Caller, evicted *atomic.Bool) {
	c, evicted = new(Caller), new(atomic.Bool)
	c.Evict = func() { evicted.Store(true); b.Release(c) }
	c.Known.Store(known)
	if err := b.Take(t.Context(), c, 1); err != nil {
		t.Fatal(err)
	}
	return c, evicted
}

func TestOnlyTheStalledAreEvictedAndOnlyInNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New("things", 3)
		_, working := holder(t, b, true)
		known, knownEvicted := holder(t, b, true)
		stranger, strangerEvicted := holder(t, b, false)
		known.Await(0)
		time.Sleep(time.Second)
		stranger.Await(0)
		if time.Sleep(time.Hour); knownEvicted.Load() || strangerEvicted.Load() {
			t.Fatal("evicted for nobody")
		}
		if holder(t, b, true); knownEvicted.Load() || !strangerEvicted.Load() {
			t.Fatal("the stranger did not go first, or not alone")
		}
		holder(t, b, true)
		began := time.Now()
		if err := b.Take(t.Context(), new(Caller), 1); !errs.Is(err, errs.Busy) || time.Since(began) >= time.Second || working.Load() {
			t.Fatalf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestStrangersLeaveHalfToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New("things", 2)
		holder(t, b, false)
		refused := make(chan error)
		go func() { refused <- b.Take(t.Context(), new(Caller), 1) }()
		synctest.Wait()
		began := time.Now()
		slow, evicted := holder(t, b, true)
		if slow.Await(0); time.Since(began) > 0 || <-refused == nil || evicted.Load() {
			t.Error("a stranger got in the way")
		}
	})
}

func TestAnOverdraftEvictsThoughNobodyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New("bytes", 100)
		c, evicted := holder(t, b, true)
		c.Await(slowestBytesPerS)
		b.Owe(c, 100)
		if time.Sleep(time.Second); evicted.Load() {
			t.Fatal("it was given no time for its bytes")
		}
		if time.Sleep(time.Second); !evicted.Load() {
			t.Fatal("it was not evicted")
		}
	})
}

func TestStrangersAndKnownCallersTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New("things", 1)
		first, _ := holder(t, b, true)
		var order []bool
		for i := range 6 {
			c := new(Caller)
			c.Known.Store(i >= 4)
			go func() {
				if b.Take(t.Context(), c, 1) == nil {
					order = append(order, c.Known.Load())
					b.Release(c)
				}
			}()
			synctest.Wait()
		}
		b.Release(first)
		if synctest.Wait(); !slices.Equal(order, []bool{false, true, false, true, false, false}) {
			t.Errorf("the order was %v", order)
		}
		time.Sleep(sweepEvery)
	})
}

func TestNoMoreIsHeldThanTheLimitAndOneOutsizeShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1000
		b := New("bytes", limit)
		var ordinary, outsize, served atomic.Int64
		var running sync.WaitGroup
		for i := range uint64(3 * maxQueue) {
			running.Go(func() {
				c, amount := new(Caller), 1+rand.New(rand.NewPCG(i, 0)).Int64N(limit)
				if b.Take(t.Context(), c, amount) != nil {
					return
				}
				held, most := &ordinary, int64(limit)
				if amount > limit/2 {
					held, most, amount = &outsize, 1, 1
				}
				if served.Add(1); held.Add(amount) > most {
					t.Error("too much is held")
				}
				time.Sleep(time.Millisecond)
				held.Add(-amount)
				b.Release(c)
			})
		}
		running.Wait()
		if time.Sleep(sweepEvery); served.Load() < maxQueue || b.used.total()+b.wanted.total()+b.outsize.used.total() != 0 {
			t.Errorf("%d were served, and %d is still held", served.Load(), b.used)
		}
	})
}

func TestARefusedCallerIsNotRemembered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, first := New("things", 4), new(Caller)
		if b.Take(t.Context(), first, 3) != nil || !errs.Is(b.Take(t.Context(), new(Caller), 3), errs.Busy) {
			t.Fatal("it did not let in just one outsize share")
		}
		if b.Release(first); len(b.held)+len(b.outsize.held) > 0 {
			t.Errorf("%d callers are still held", len(b.held)+len(b.outsize.held))
		}
	})
}

// Each of them needs most of the budget, and learns that bit by bit.
func TestCallersThatGrowDoNotKeepEachOtherFromFinishing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, need, callers = 100, 80, 20
		b := New("bytes", limit)
		var held atomic.Int64
		var running sync.WaitGroup
		attempt := func() bool {
			c, mine := new(Caller), int64(0)
			c.Known.Store(true)
			defer func() { held.Add(-mine); b.Release(c) }()
			for ; mine < need; mine++ {
				if b.Grow(t.Context(), c, 1) != nil {
					return false
				}
				if all := held.Add(1); all > limit+need {
					t.Errorf("%d are held", all)
				}
				time.Sleep(time.Millisecond)
			}
			return true
		}
		began := time.Now()
		for range callers {
			running.Go(func() {
				for !attempt() {
					if time.Since(began) > time.Minute {
						t.Error("a caller never got enough")
						return
					}
				}
			})
		}
		running.Wait()
	})
}

// B73: a caller's turn on a busy link may take long. But it is not excused by a slow link, or once it has had its turn.
func TestCallersThatShareALinkAreJudgedTogether(t *testing.T) {
	const callers, bytes = 64, 2 << 20
	for _, c := range []struct {
		name      string
		bytesPerS int
		after     time.Duration
		stalled   bool
	}{
		{"waiting for its turn", 10 << 20, 12 * time.Second, false},
		{"on a slow link", 4 << 20, time.Second, true},
		{"passed over", 100 << 20, 3 * time.Second, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var link Link
			first := &Caller{Link: &link}
			first.Await(bytes)
			for range callers - 1 {
				(&Caller{Link: &link}).Await(bytes)
			}
			for range c.after / (10 * time.Millisecond) {
				link.Crossed(c.bytesPerS / 100)
				time.Sleep(10 * time.Millisecond)
			}
			if first.Stalled() != c.stalled {
				t.Errorf("%s: stalled is %v", c.name, !c.stalled)
			}
			if time.Sleep(grace); !first.Stalled() {
				t.Errorf("%s: it is excused by a link that has stopped", c.name)
			}
		})
	}
}

// B73: the bytes that may be ahead of a caller excuse it only until they have crossed, and only on a link that is fast enough.
func TestACallerIsExcusedOnlyForTheBytesAheadOfIt(t *testing.T) {
	for _, c := range []struct {
		bytesPerS int
		after     time.Duration
		stalled   bool
	}{{16 << 20, 3 * time.Second, false}, {16 << 20, 5 * time.Second, true}, {4 << 20, time.Second, true}} {
		synctest.Test(t, func(t *testing.T) {
			caller := &Caller{Link: new(Link)}
			caller.AwaitBehind(1<<20, 64<<20)
			for range c.after / (10 * time.Millisecond) {
				caller.Link.Crossed(c.bytesPerS / 100)
				time.Sleep(10 * time.Millisecond)
			}
			if caller.Stalled() != c.stalled {
				t.Errorf("after %v at %d bytes a second, stalled is %v", c.after, c.bytesPerS, !c.stalled)
			}
		})
	}
}

// B87: those who have filled the budget between them must not wait for each other while the place on top of it is free.
func TestCallersThatWaitToGrowTakeTheirTurnsOnTop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, callers := New("things", 8), make([]Caller, 9)
		for i := range callers {
			callers[i].Known.Store(true)
			if err := b.Grow(t.Context(), &callers[i], 1); err != nil {
				t.Fatal(err)
			}
		}
		var growing sync.WaitGroup
		for i := range callers {
			growing.Go(func() {
				defer b.Release(&callers[i])
				if err := b.Grow(t.Context(), &callers[i], 3); err != nil {
					t.Error(err)
				}
				time.Sleep(10 * time.Millisecond)
			})
		}
		growing.Wait()
	})
}
