package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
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

// B536.
func TestASlowServerGivesUpItsTabletsAndIsNotFenced(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		before := st.incarnations()
		mend := st.owner.DelaySending(600 * time.Millisecond)
		time.Sleep(serviceLimit)
		st.put("a", "first")
		began := time.Now()
		if st.put("a", "second"); time.Since(began) > stallLimit || st.rows(notes)[0].Owner.Name == st.owner.Name {
			t.Errorf("after a minute a write still takes %v, while other servers are idle", time.Since(began))
		}
		status, err := st.admin.Status(st.within(serviceLimit))
		if st.must(err); len(status.Needs) != 1 || !strings.HasPrefix(status.Needs[0], st.owner.Name+" answers much more slowly") {
			t.Errorf("the status says %q", status.Needs)
		}
		mend()
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.Move(ctx, notes, []byte("a"), st.owner.Name) })
		st.expect("a", "second")
		testkit.Equal(t, "the fenced servers", len(st.fenced(before)), 0)
	})
}

func TestTheStatusNamesAStorageNodeForAsLongAsItIsSlow(t *testing.T) {
	for _, delay := range []time.Duration{2500 * time.Millisecond, 7 * time.Second, 20 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
				defer all(st.keepWriting("a"), st.keepWriting("z"))()
				slow := st.stores[0]
				named := func() bool {
					status, err := st.admin.Status(st.within(serviceLimit))
					st.must(err)
					return slices.ContainsFunc(status.Needs, func(need string) bool { return strings.Contains(need, slow.Name) })
				}
				mend := slow.SlowDisk(delay)
				time.Sleep(20 * time.Second)
				for began := time.Now(); time.Since(began) < serviceLimit; time.Sleep(time.Second) {
					if !named() {
						t.Fatalf("the status is clear after %v more", time.Since(began))
					}
				}
				mend()
				if time.Sleep(serviceLimit); named() {
					t.Error("the status still names it, a minute after its disk became prompt")
				}
			})
		})
	}
}

// Writes and reads are under way when the fault comes, and must end soon after the tablets are back.
func TestASilentMachineCostsItsTabletsLittleMoreThanASecond(t *testing.T) {
	const detection = 1800 * time.Millisecond
	for name, c := range map[string]struct {
		victims func(*stage) []*node
		within  time.Duration
	}{
		"a server":                {func(st *stage) []*node { return []*node{st.owner} }, detection},
		"a server and the leader": {func(st *stage) []*node { return []*node{st.owner, st.master} }, 2 * detection},
		"a zone, with the catalog": {func(st *stage) []*node {
			return []*node{st.owner, st.cataloger, st.master, st.stores[0]}
		}, 2*detection + time.Second},
	} {
		for how, fail := range map[string]func(*node) func(){"frozen": (*node).freeze, "off": func(n *node) func() { return n.powerOff(nil) }} {
			t.Run(name+" "+how, func(t *testing.T) {
				s := calm()
				s.Servers, s.Masters = 6, 3
				onStage(t, s, func(st *stage) {
					st.put("a", "before")
					time.Sleep(time.Second)
					before, began, servers := st.incarnations(), time.Now(), 0
					for _, n := range c.victims(st) {
						defer fail(n)()
						if slices.Contains(st.servers, n) {
							servers++
						}
					}
					var calls sync.WaitGroup
					for i := range 6 {
						calls.Go(func() {
							time.Sleep(time.Duration(i) * 200 * time.Millisecond)
							st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, fmt.Sprint("b", i), "v") })
						})
						calls.Go(func() {
							time.Sleep(time.Duration(i) * 200 * time.Millisecond)
							if st.expect("a", "before"); time.Since(began) > c.within {
								t.Errorf("a read ended after %v", time.Since(began))
							}
						})
					}
					if calls.Wait(); time.Since(began) > c.within+stallLimit { // One whose outcome is unknown returns only when it can no longer land.
						t.Errorf("the last write ended after %v", time.Since(began))
					}
					time.Sleep(lapse)
					testkit.Equal(t, "the fenced servers", len(st.fenced(before)), servers)
				})
			})
		}
	}
}

func TestALeaderWhoseProcessIsGoneIsReplacedAtOnce(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.master.kill()()
		time.Sleep(stallLimit)
		if status, err := st.admin.Status(st.within(stallLimit)); err != nil || status.Leader == st.master.Name {
			t.Errorf("got %+v, %v", status, err)
		}
	})
}

func TestAStandbyThatAloneMissesTheLeaderDeposesNobody(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.sever(hostsOf(st.master), hostsOf(st.otherMaster()))()
		time.Sleep(serviceLimit)
		testkit.Equal(t, "the terms", st.diary.count(": leading "), 1)
	})
}
