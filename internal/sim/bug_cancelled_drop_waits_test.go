package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/control"
	"github.com/terntables/tern/internal/late"
	"github.com/terntables/tern/internal/sim/world"
	"github.com/terntables/tern/internal/testkit"
	"github.com/terntables/tern/internal/wire"
)

// The leader freezes as a drop is sent to it, and the caller's context ends. The limit is that of the promise check.
func TestBugADropOfRowsOutlastsItsContext(t *testing.T) {
	const after, limit = 100 * time.Millisecond, 2 * time.Second
	for _, how := range []string{"deadline", "cancellation"} {
		t.Run(how, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c")))) // So the client knows the leader.
				frozen := st.lieInWait(0, step(nil, string(wire.DropRows), st.master.Host), func(world.Step) (world.Fate, func()) {
					return world.Proceed, st.master.Pause()
				})
				defer frozen.end()
				ctx, cancel := context.WithCancel(st.ctx)
				defer cancel()
				if time.AfterFunc(after, cancel); how == "deadline" {
					ctx = st.within(after)
				}
				began := time.Now()
				err := st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))
				late := time.Since(began) - after
				if st.await(frozen); late > limit {
					t.Errorf("the drop returned %v after its context had ended: %v", late, err)
				}
			})
		})
	}
}

// slowDrop makes a drop of the first row wait in its server, behind a flush.
func (st *stage) slowDrop(by time.Duration) (end func()) {
	st.put("a", "old")
	hurry := st.slowSSTables(by)
	flushed := make(chan error)
	go func() { flushed <- st.admin.Flush(st.within(serviceLimit), notes) }()
	time.Sleep(100 * time.Millisecond)
	hurry()
	return func() { st.must(<-flushed) }
}

func TestASlowDropIsRenewedAndNotSentAgain(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.slowDrop(4 * time.Second)()
		began := time.Now()
		counts := st.count(func() { st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Keys([]byte("a")))) })
		if took, orders := time.Since(began), counts["master > owner control.do"]; took < 3*time.Second || orders != 1 {
			t.Errorf("it took %v and %d orders", took, orders)
		}
		st.expect("a", "")
	})
}

// It has been renewed many times when its sender is cut off. Then it is cancelled, or its sender never says so.
func TestADropThatHasBeenRenewedEndsWithinASecond(t *testing.T) {
	for name, cancelled := range map[string]bool{"cancelled": true, "silent": false} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				other := st.waitingClient()
				defer other.Close()
				defer st.slowDrop(4300 * time.Millisecond)()
				ctx, cancel := context.WithCancel(st.ctx)
				defer cancel()
				ended := make(chan error, 1)
				go func() { ended <- other.DropRows(ctx, notes, tern.Keys([]byte("a"))) }()
				time.Sleep(3 * time.Second)
				defer st.Cut(st.clients[len(st.clients)-1:], hostsOf(st.master))()
				if cancelled {
					cancel()
				}
				time.Sleep(time.Second + time.Millisecond)
				if cancelled && len(ended) == 0 {
					t.Error("it has not returned")
				}
				st.put("a", "new")
				time.Sleep(2 * time.Second)
				st.expect("a", "new")
				cancel()
				st.requireUnknown(<-ended)
			})
		})
	}
}

// No renewal is in time, and each order takes longer than the first limit.
func TestADropEndsThoughItsRenewalsComeLate(t *testing.T) {
	for _, renewals := range []string{string(late.Renew), string(control.Renew)} {
		t.Run(renewals, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				defer st.always(world.Late, func(s world.Step) bool { return s.What == renewals })()
				defer st.slowMessages(st.master, 3*time.Second, string(control.Do))()
				st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Keys([]byte("a"))))
				st.expect("a", "")
			})
		})
	}
}

// cancelAfterPauses has a write's server pause for longer than an attempt lasts, so many times. Then it pauses again, and a write is cancelled.
func cancelAfterPauses(t *testing.T, pauses int) {
	onStage(t, calm(), func(st *stage) {
		for i := range pauses {
			st.put("a", "old")
			time.AfterFunc(time.Duration(i+1)*1500*time.Millisecond, st.owner.Pause())
			st.put("a", "old")
		}
		defer st.owner.Pause()()
		ctx, cancel := context.WithCancel(st.ctx)
		time.AfterFunc(100*time.Millisecond, cancel)
		began := time.Now()
		st.requireUnknown(st.admin.Table(notes).Apply(ctx, []byte("a"), note("new")))
		if late := time.Since(began) - 100*time.Millisecond; late > 2*time.Second {
			t.Errorf("the write returned %v after its context had ended", late)
		}
	})
}

func TestOnePauseOfAServerDoesNotMakeCancelledWritesWaitLonger(t *testing.T) { cancelAfterPauses(t, 1) }

// To the client this is a slow link, over which no write would land if it did not give its attempts longer.
func TestBugACancelledWriteWaitsLongerAfterAttemptsHaveRunOut(t *testing.T) {
	if testkit.KnownBug(t, 123) {
		return
	}
	cancelAfterPauses(t, 2)
}
