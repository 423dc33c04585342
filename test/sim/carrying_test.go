package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/test/sim/world"
)

// carriedMessages are those of one beat for one owner: four with the relay, and two with each storage node.
const carriedMessages = 10

func isCarrying(s world.Step) bool {
	return s.What == string(relay.Deliver) || s.What == string(storerpc.Carry)
}

// putMany has the writer put some rows in turn. It returns them, and how many took longer than a limit.
func (st *relayStage) putMany(prefix string, count int, limit time.Duration) (rows []string, slow int) {
	for i := range count {
		began, row := time.Now(), fmt.Sprint(prefix, i)
		if st.must(put(st.within(serviceLimit), st.writer, row, "v")); time.Since(began) > limit {
			slow++
		}
		rows = append(rows, row)
		time.Sleep(20 * time.Millisecond)
	}
	return rows, slow
}

func TestAnOwnerWhoseRecordsAreCarriedCallsNoStorageNode(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		var own atomic.Int64
		stop := st.Intercept(func(s world.Step) world.Fate {
			if s.What == string(storerpc.Append) && (s.Host == st.owner.Host || s.To == st.owner.Host) {
				own.Add(1)
			}
			return world.Proceed
		})
		rows, slow := st.putMany("d", 50, 10*time.Millisecond)
		if stop(); own.Load() > 0 || slow > 0 {
			t.Errorf("the log's own streams had %d messages, and %d writes were slow", own.Load(), slow)
		}
		st.put("e", "direct")
		st.blackout(nil)()
		st.must(st.servesAll(append(rows, "e"), serviceLimit))
	})
}

func TestAFaultAtEachMessageOfACarriedWriteCostsLessThanASecond(t *testing.T) {
	for name, fault := range map[string]func(*relayStage) (world.Fate, func()){
		"lost":         func(*relayStage) (world.Fate, func()) { return world.Lose, func() {} },
		"tardy":        func(*relayStage) (world.Fate, func()) { return world.Tardy, func() {} },
		"relay killed": func(st *relayStage) (world.Fate, func()) { return world.Proceed, st.relay.kill() },
	} {
		for skip := range carriedMessages {
			t.Run(fmt.Sprint(name, " ", skip), func(t *testing.T) {
				onRelayStage(t, func(st *relayStage) {
					struck := st.lieInWait(skip, isCarrying, func(world.Step) (world.Fate, func()) { return fault(st) })
					rows, slow := st.putMany("d", 60, time.Second)
					if st.await(struck); slow > 0 {
						t.Errorf("%d writes took over a second", slow)
					}
					struck.end()
					st.owner.kill()()
					st.must(st.servesAll(rows, serviceLimit))
				})
			})
		}
	}
}

// Syncs are slow, so that an answer which did not wait for one would be seen.
func TestAPowerCutAtEachMessageOfACarriedWriteLosesNothing(t *testing.T) {
	for skip := range carriedMessages {
		t.Run(fmt.Sprint(skip), func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
				hasten := st.Intercept(func(s world.Step) world.Fate {
					if s.What == "sync" {
						time.Sleep(5 * time.Millisecond)
					}
					return world.Proceed
				})
				var told acknowledgedRows
				stop := st.inBackground(told.keepWriting(st.writer, "d", 0), told.keepWriting(st.writer, "z", 0))
				time.Sleep(time.Second)
				cut := st.lieInWait(2*skip, isCarrying, func(world.Step) (world.Fate, func()) {
					return world.Proceed, st.blackout(rand.New(rand.NewPCG(st.seed, 0)))
				})
				st.await(cut)
				all(stop, hasten)()
				st.stores[1].SwapDisk(disk.NewMemory())
				cut.end()
				defer st.inBackground(st.giveUpDisksOf(st.stores[1]))()
				st.must(st.servesAll(told.rows, serviceLimit))
			})
		})
	}
}

func TestCarriedWritesStayPromptWithoutSomeStorageNodes(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(*relayStage) func()
		slow  int
	}{
		"one is frozen":             {func(st *relayStage) func() { return st.stores[0].freeze() }, 0},
		"the relay misses one":      {func(st *relayStage) func() { return st.Cut(hostsOf(st.relay), hostsOf(st.stores[0])) }, 0},
		"the relay misses them all": {func(st *relayStage) func() { return st.Cut(hostsOf(st.relay), hostsOf(st.stores...)) }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				mend := test.fault(st)
				rows, slow := st.putMany("d", 80, 30*time.Millisecond)
				if mend(); slow > test.slow {
					t.Errorf("%d writes of %d were slow", slow, len(rows))
				}
				st.owner.kill()()
				st.must(st.servesAll(rows, serviceLimit))
			})
		})
	}
}

func TestAnOwnerSendsTheRecordThatAFrozenRelayHas(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		frozen := st.before(step(st.owner.Host, string(relay.Deliver), st.relay.Host), st.relay.Pause)
		rows, slow := st.putMany("d", 10, time.Second)
		if st.await(frozen); slow > 0 {
			t.Errorf("%d writes took over a second", slow)
		}
		frozen.end()
		later, _ := st.putMany("e", 10, time.Second)
		st.owner.kill()()
		st.must(st.servesAll(append(rows, later...), serviceLimit))
	})
}

// A beat that left with the first owner to be free would keep the other waiting for a commit, and so on for ever.
func TestOwnersKeepToOneBeatWhileTheDisksAreSlow(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
		st.must(put(st.within(serviceLimit), st.writer, "z", "first"))
		defer st.slowMessages(st.owner, 3*time.Millisecond, string(relay.Deliver))()
		var beats tally
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.What == "sync" {
				time.Sleep(11 * time.Millisecond)
			} else if s.Begins && s.What == string(relay.Deliver) {
				beats.add(time.Now().Truncate(time.Millisecond).String(), 1)
			}
			return world.Proceed
		})()
		const writes, apart = 500, 4 * time.Millisecond
		st.must(parallel.Times(st.within(serviceLimit), writes, writes, func(ctx context.Context, i int) error {
			time.Sleep(time.Duration(i) * apart)
			var b tern.Batch
			b.Add(fmt.Append(nil, "d", i), note("v"))
			b.Add(fmt.Append(nil, "z", i), note("v"))
			return st.writer.Table(notes).Write(ctx, &b)
		}))
		beats.mu.Lock()
		defer beats.mu.Unlock()
		lone := 0
		for _, deliveries := range beats.counts {
			if deliveries == 1 {
				lone++
			}
		}
		if lone >= len(beats.counts)/5 {
			t.Errorf("%d beats of %d had only one of the two owners", lone, len(beats.counts))
		}
	})
}
