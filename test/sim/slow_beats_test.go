package sim

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/test/sim/world"
)

// countSteps counts those that match, until stop is called.
func (st *stage) countSteps(matches func(world.Step) bool) (count *atomic.Int64, stop func()) {
	count = new(atomic.Int64)
	return count, st.Intercept(func(s world.Step) world.Fate {
		if matches(s) {
			count.Add(1)
		}
		return world.Proceed
	})
}

// A share needs two messages from its owner, and five from its relay. It waits for no earlier delivery besides.
func TestASlowMachineCostsABatchOnlyItsOwnRoundTrips(t *testing.T) {
	for name, c := range map[string]struct {
		slow         func(*largeStage) *node
		delay, limit time.Duration
	}{
		"an owner's": {func(st *largeStage) *node { return st.owners[0] }, 35 * time.Millisecond, 105 * time.Millisecond},
		"a relay's":  {func(st *largeStage) *node { return st.relays[0] }, 20 * time.Millisecond, 180 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				st.settleWriter()
				defer st.slowMessages(c.slow(st), c.delay, string(relay.Deliver), "store.carry", string(wire.RelayWrite))()
				results := st.steadily(13*time.Millisecond, 2*time.Second, serviceLimit, st.batchOf("", 1000, 1))
				st.requireWithin(results, time.Second, c.limit)
			})
		})
	}
}

// Shares that have not been sent can go to the tablets' next owner.
func TestAnOwnerThatFallsSilentIsSentFewDeliveries(t *testing.T) {
	for usual, most := range map[time.Duration]int64{0: 1, 15 * time.Millisecond: 8} {
		t.Run(usual.String(), func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				owner := st.owners[0]
				st.settleWriter()
				defer st.slowMessages(owner, usual, string(relay.Deliver))()
				st.steadily(5*time.Millisecond, time.Second, serviceLimit, st.batchOf("before", 1000, 1))
				time.Sleep(time.Second / 4)
				sent, stop := st.countSteps(func(s world.Step) bool {
					return s.Begins && step(st.relays[0].Host, string(relay.Deliver), owner.Host)(s)
				})
				resume := owner.Pause()
				time.AfterFunc(400*time.Millisecond, all(stop, resume))
				st.requireWithin(st.steadily(5*time.Millisecond, 400*time.Millisecond, serviceLimit, st.batchOf("", 1000, 1)), 0, 2*time.Second)
				if sent.Load() == 0 || sent.Load() > most {
					t.Errorf("it was sent %d", sent.Load())
				}
			})
		})
	}
}

func TestARelaySendsNoNewsOnlyAsASignOfLife(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		st.settleWriter()
		defer st.slowMessages(st.owners[0], 45*time.Millisecond, string(relay.Deliver))()
		messages, stop := st.countSteps(step(st.relays[0].Host, string(wire.RelayWrite), st.host))
		st.must(st.batchOf("", 1000, 1)(st.within(serviceLimit), 0))
		if stop(); messages.Load() > 2 {
			t.Errorf("one owner took 90 ms, and the writer had %d messages", messages.Load())
		}
	})
}

func TestABeatOfSlowOwnersHoldsUpNoWriteToAnother(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		st.settleWriter()
		defer toEach(st.relays[1:], func(n *node) func() { return st.slowMessages(n, 100*time.Millisecond, string(relay.Deliver)) })()
		write := func(ctx context.Context, n int) error {
			return put(ctx, st.writer, fmt.Sprint(string(rune('A'+n%4)), n), "v")
		}
		var own []result
		for n, r := range st.steadily(time.Millisecond, 8*time.Millisecond, serviceLimit, write) {
			if n%4 == 0 {
				own = append(own, r)
			}
		}
		st.requireWithin(own, 0, 55*time.Millisecond)
	})
}

// B1300. The writers are few of a crowd, which is slow to go direct.
func TestBugOwnersWhosePacketsAreLateStarveACrowd(t *testing.T) {
	for name, c := range map[string]struct {
		stores int
		limit  time.Duration
	}{"alone": {0, 2 * time.Second}, "beside a storage node": {1, 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				const interval, writers = 25 * time.Millisecond, 40
				defer st.crowdAt(st.relays[0], 2000)()
				defer st.crowdAt(st.relays[1], 2000)()
				batch := st.inTurn(writers)
				machine := slices.Concat(st.owners[:2], st.stores[:c.stores])
				time.AfterFunc(time.Second, func() {
					time.AfterFunc(10*time.Second, toEach(machine, func(n *node) func() { return n.DelaySending(200 * time.Millisecond) }))
				})
				var results []result
				calls := st.callsOf(func() { results = st.steadily(interval, 13*time.Second, serviceLimit, batch) })
				st.requireWithin(results, 0, c.limit)
				st.requireWithin(results, 5*time.Second, 2*time.Second)
				st.requireWithin(results, 12*time.Second, 100*time.Millisecond)
				if calls[string(wire.Write)] > 0 {
					t.Errorf("writers turned to the owners: %v", calls)
				}
			})
		})
	}
}

// B1300. The next relay has yet to hear from the late owners, and a crowd's writers seldom ask it again.
func TestBugARelayWhosePacketsAreLateStallsACrowdForSeconds(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		defer st.crowdAt(st.relays[0], 2000)()
		batch := st.inTurn(40)
		defer toEach([]*node{st.relays[0], st.owners[0], st.owners[1]}, func(n *node) func() { return n.DelaySending(200 * time.Millisecond) })()
		results := st.steadily(25*time.Millisecond, 3*time.Second, serviceLimit, batch)
		slow := slices.DeleteFunc(results, func(r result) bool { return r.took < 1500*time.Millisecond })
		if complain := testkit.KnownBug(t, 1300); len(slow) > 0 {
			complain("%d batches took over 1.5 s", len(slow))
		}
	})
}

// inTurn returns a batchOf that so many new writers take turns at. Each has written once.
func (st *largeStage) inTurn(writers int) func(context.Context, int) error {
	batches := make([]func(context.Context, int) error, writers)
	for i := range batches {
		writer, err := st.connectRelaying(st.within(serviceLimit), 1)
		st.must(err)
		own := largeStage{stage: st.stage, writer: writer}
		st.must(own.writeAll("f", "first"))
		batches[i] = own.batchOf("", 1000, 1)
	}
	return func(ctx context.Context, n int) error { return batches[n%writers](ctx, n) }
}
