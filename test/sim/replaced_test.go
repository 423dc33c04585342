package sim

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// Each of these tests has a twin whose leases are waited out: see patient. Here they are the default, and the node that pauses is replaced.

// mustUnlessUnknown allows the one error that the replacement of a node may cause.
func (st *stage) mustUnlessUnknown(err error) {
	st.t.Helper()
	if !errors.Is(err, tern.ErrUnknown) {
		st.must(err)
	}
}

// The twin of TestNoStoppedTabletWaitsForAMasterOrEtcd.
func TestNoStoppedTabletWaitsThoughItsLeaderIsDeposed(t *testing.T) {
	for name, change := range stoppers {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.strikeEachMessage(func(ctx context.Context, st *stage) error {
					status, err := st.admin.Status(ctx)
					st.must(err)
					st.master = st.named(status.Leader)
					st.mustUnlessUnknown(change(ctx, st))
					return nil
				}, func(st *stage) func() { return st.master.freeze() })
				if st.diary.count("deposed the leader") == 0 {
					t.Error("no leader was deposed")
				}
			})
		})
	}
}

// The twin of TestADropOfAFamilyWaitsForAFrozenServer. The server wakes believing in its lease.
func TestADropOfAFamilyUndoesNoLaterWriteThoughAFrozenServerIsEvicted(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		before, thaw := st.incarnations(), st.owner.freeze()
		stop := st.always(world.Lose, step(nil, string(control.Do), nil))
		dropped := wholeDrops["family"](st.within(2*time.Second), st.admin)
		if !slices.Contains(st.fenced(before), st.owner.Name) {
			t.Errorf("the drop ended with %v, and the server has not been fenced", dropped)
		}
		thaw()
		written := put(st.within(serviceLimit), st.admin, "a", "new")
		if errors.Is(written, tern.ErrUnknown) { // It met the fence.
			written = put(st.within(serviceLimit), st.admin, "a", "new")
		}
		stop()
		time.Sleep(5 * time.Second)
		switch {
		case written == nil && dropped != nil:
			st.expect("a", "new")
		case !errors.Is(written, tern.ErrRefused) || errors.Is(dropped, tern.ErrRefused):
			t.Errorf("the drop ended with %v, and the write with %v", dropped, written)
		}
	})
}

// The twin of cancelAfterPauses. Whichever server has the row pauses.
func TestEvictionsDoNotMakeCancelledWritesWaitLonger(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		pauseOwner := func() (resume func()) {
			st.put("a", "old")
			return st.named(st.rows(notes)[0].Owner.Name).Pause()
		}
		for i := range 2 {
			time.AfterFunc(time.Duration(i+1)*1500*time.Millisecond, pauseOwner())
			st.mustUnlessUnknown(put(st.within(serviceLimit), st.admin, "a", "old"))

			st.put("a", "old")
			resume := pauseOwner()
			ctx, cancel := context.WithCancel(st.ctx)
			time.AfterFunc(100*time.Millisecond, cancel)
			began := time.Now()
			st.requireUnknown(st.admin.Table(notes).Apply(ctx, []byte("a"), note("new")))
			if late := time.Since(began) - 100*time.Millisecond; late > 2*time.Second {
				t.Errorf("the write returned %v after its context had ended", late)
			}
			resume()
			st.expect("a", "old")
		}
	})
}

// B921. Each question that is broken off costs a connection, and all the clients of an overloaded cluster ask at once.
func TestAClientOfASlowClusterWaitsToHearWhoHasDeparted(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, err := st.connect(st.within(serviceLimit))
		st.must(err)
		defer client.Close()
		st.must(put(st.within(serviceLimit), client, "a", "before"))
		host := st.clients[len(st.clients)-1]
		var questions atomic.Int64
		defer st.Intercept(func(s world.Step) world.Fate {
			if step(host, string(wire.Departed), nil)(s) {
				questions.Add(1)
			} else if s.To == host {
				time.Sleep(1500 * time.Millisecond)
			}
			return world.Proceed
		})()
		const writes = 20
		for range writes {
			st.must(put(st.within(serviceLimit), client, "a", "slow"))
		}
		if questions.Load() > writes+5 {
			t.Errorf("the client asked %d times", questions.Load())
		}
	})
}
