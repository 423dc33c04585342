package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/test/sim/world"
)

// B538.
func TestTheStatusCountsADistantServersTabletsAsServed(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		time.Sleep(5 * time.Second)
		callers := append(st.allBut(st.owner), st.clients...)
		defer st.Intercept(func(s world.Step) world.Fate { // Its lease is left alone.
			if s.Host == st.owner.Host && s.What != string(rpc.InTimeline) && slices.Contains(callers, s.To) {
				time.Sleep(1200 * time.Millisecond)
			}
			return world.Proceed
		})()
		time.Sleep(12 * time.Second)
		for i := range 10 {
			st.put("a", fmt.Sprint(i))
			status, err := st.admin.Status(st.within(serviceLimit))
			if st.must(err); status.Unserved > 0 {
				t.Fatalf("writes succeed, and the status has %d tablets that are not served", status.Unserved)
			}
		}
		testkit.Equal(t, "the owner", st.rows(notes)[0].Owner.Name, st.owner.Name)
	})
}

// B539.
func TestAServerThatHearsThePollsButStaysCutOffIsFencedOnce(t *testing.T) {
	for name, cut := range map[string]func(*stage) (mend func()){
		"its answers are lost":       func(st *stage) func() { return st.Cut(hostsOf(st.owner), st.allBut(st.owner)) },
		"its large packets are lost": func(st *stage) func() { return st.owner.LoseLargePackets() },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				mend := cut(st)
				time.Sleep(100 * time.Second)
				testkit.Equal(t, "the fences", st.diary.count("fencing a server that is cut off"), 1)
				mend()
				st.owner.ResetConnections()
				st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.Move(ctx, notes, []byte("a"), st.owner.Name) })
			})
		})
	}
}

// B540.
func TestQueuedOrdersDoNotStarveAStoppingServersHandover(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		mend := st.slowMessages(st.owner, 300*time.Millisecond, "store.put")
		stops := []func(){mend, st.inBackground(func(ctx context.Context) {
			for ctx.Err() == nil {
				_ = put(ctx, st.admin, "a", "v")
				time.Sleep(50 * time.Millisecond)
			}
		})}
		for range 300 {
			stops = append(stops, st.inBackground(func(ctx context.Context) { _ = st.admin.Flush(ctx, notes) }))
		}
		time.Sleep(time.Second)
		began := time.Now()
		restart := st.owner.terminate()
		for st.rows(notes)[0].Owner.Name == st.owner.Name && time.Since(began) < serviceLimit {
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(began); took > 10*time.Second || st.diary.count("nobody took over") > 0 {
			t.Errorf("the tablet left after %v", took)
		}
		all(append(stops, restart)...)()
	})
}

func TestBugASlowServerKeepsItsTablets(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.owner.DelaySending(600 * time.Millisecond)()
		time.Sleep(serviceLimit)
		st.put("a", "first")
		began := time.Now()
		if st.put("a", "second"); time.Since(began) > time.Second && st.rows(notes)[0].Owner.Name == st.owner.Name {
			testkit.KnownBug(t, 536)("after a minute a write still takes %v, while other servers are idle", time.Since(began))
		}
	})
}
