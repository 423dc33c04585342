package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/test/sim/world"
)

// tallyRelaying counts the calls that carry writes, and those about relays, until stop is called.
func (tr *trial) tallyRelaying(calls *tally) (stop func()) {
	return tr.Intercept(func(s world.Step) world.Fate {
		if (s.What == string(wire.Write) || strings.HasPrefix(s.What, "relay-") || s.What == string(relay.Deliver)) && s.Begins {
			calls.add(s.What, 1)
		}
		return world.Proceed
	})
}

// callsOf returns those counts for a job.
func (tr *trial) callsOf(job func()) map[string]int {
	var calls tally
	stop := tr.tallyRelaying(&calls)
	job()
	stop()
	calls.mu.Lock() // A message that has been held up may yet be counted.
	defer calls.mu.Unlock()
	return maps.Clone(calls.counts)
}

func TestSchedulesThroughRelays(t *testing.T) {
	withSomeSeeds(t, 32, func(t *testing.T, seed uint64, happened *tally) {
		runSchedule(t, seed, func(s *setting) { s.relayed = true }, happened)
	}, string(wire.RelayWrite))
}

func TestOnlySmallSharesOfWideWritesAreRelayed(t *testing.T) {
	const servers, writers, rounds = 12, 20, 10
	s := calm()
	s.Servers = servers
	onStage(t, s, func(st *stage) {
		ctx := st.within(serviceLimit)
		for i, n := range st.servers {
			start := []byte{byte('A' + i)}
			st.must(st.admin.Split(ctx, notes, start))
			st.must(st.admin.Move(ctx, notes, start, n.Name))
		}
		rowAt := func(server int, name string) string { return fmt.Sprintf("%c %s", 'A'+server, name) }
		write := func(c *tern.Client, width int, name string, m tern.Mutation) error {
			var b tern.Batch
			for i := range width {
				b.Add([]byte(rowAt(i, name)), m)
			}
			return c.Table(notes).Write(ctx, &b)
		}
		for name, job := range map[string]func(){
			"a narrow batch":    func() { st.must(write(st.admin, 9, "narrow", note("v"))) },
			"large shares":      func() { st.must(write(st.admin, servers, "large", note(strings.Repeat("v", 4<<10)))) },
			"the server's time": func() { st.must(write(st.admin, servers, "stamped", tern.Put("f", nil, tern.ServerTime, nil))) },
			"deletes":           func() { st.must(write(st.admin, servers, "deleted", tern.DeleteRow())) },
		} {
			if calls := st.callsOf(job); calls[string(wire.RelayGroups)]+calls[string(wire.RelayWrite)] > 0 {
				t.Errorf("%s took %v", name, calls)
			}
		}

		clients := make([]*tern.Client, writers)
		for i := range clients {
			var err error
			clients[i], err = st.connect(ctx)
			st.must(err)
		}
		calls := st.callsOf(func() {
			st.must(parallel.Times(ctx, writers, writers, func(_ context.Context, w int) (err error) {
				for round := 0; round < rounds && err == nil; round++ {
					err = write(clients[w], servers, fmt.Sprint(w, round), note(fmt.Sprint(round, w)))
				}
				return err
			}))
		})
		// Writers that fall into two phases take two beats for a round, and the later phase ends late.
		beats := calls[string(relay.Deliver)]/servers - 1 // The first calls only fetched readings.
		if calls[string(wire.Write)] > 0 || calls[string(wire.RelayWrite)] != writers*rounds || beats > 2*(rounds+2) {
			t.Errorf("%d wide batches took %v", writers*rounds, calls)
		}
		calls = st.callsOf(func() {
			bulk := clients[0].Table(notes).NewBulkWriter(ctx, tern.BulkOptions{})
			for i := range 1200 {
				st.must(bulk.Add([]byte(rowAt(i%servers, fmt.Sprint("bulk ", i))), note(fmt.Sprint(i))))
				time.Sleep(100 * time.Microsecond)
			}
			st.must(bulk.Close())
		})
		if calls[string(wire.Write)] > 2*servers || calls[string(wire.RelayWrite)] > 40 {
			t.Errorf("a bulk writer's stream took %v", calls)
		}
		for i := range 4 * servers {
			st.expect(rowAt(i%servers, fmt.Sprint(i%writers, i%rounds)), fmt.Sprint(i%rounds, i%writers))
			st.expect(rowAt(i%servers, fmt.Sprint("bulk ", 600+i)), fmt.Sprint(600+i))
		}
	})
}

// relayStage is a stage whose owner and receiver are neither of the first two relays.
type relayStage struct {
	*stage
	relay  *node
	writer *tern.Client // Sends even a single put through the relay.
	host   *world.Host  // The writer's.
}

func onRelayStage(t *testing.T, scenario func(*relayStage)) {
	s := calm()
	s.Servers, s.latency = 5, 200*time.Microsecond
	onStage(t, s, func(st *stage) {
		ctx := st.within(serviceLimit)
		roster, err := st.registry.Servers(ctx)
		st.must(err)
		group := relaygroup.Cut(roster)[0]
		others := []*node{st.named(group[2].Name), st.named(group[3].Name), st.named(group[4].Name)}
		others = slices.DeleteFunc(others, func(n *node) bool { return n == st.cataloger })
		st.owner, st.receiver = others[0], others[1]
		st.must(st.admin.Move(ctx, notes, []byte("a"), st.owner.Name))
		writer, err := st.connectRelaying(ctx, 1)
		st.must(err)
		st.must(put(ctx, writer, "b", "first"))
		st.put("c", "first")
		time.Sleep(time.Second)
		scenario(&relayStage{st, st.named(group[0].Name), writer, st.clients[len(st.clients)-1]})
	})
}

// begin has the writer put "old" into row a, and returns once that is on its way from the relay to the owner, or would be there.
func (st *relayStage) begin(ctx context.Context) <-chan error {
	delivery := st.once(world.Proceed, step(st.relay.Host, string(relay.Deliver), st.owner.Host))
	ended := make(chan error, 1)
	go func() { ended <- put(ctx, st.writer, "a", "old") }()
	st.await(delivery)
	time.Sleep(20 * time.Millisecond)
	return ended
}

// isCopy matches the writer's calls to any other relay than the first.
func (st *relayStage) isCopy(s world.Step) bool {
	return step(st.host, string(wire.RelayWrite), nil)(s) && s.To != st.relay.Host
}

func (st *relayStage) holdDeliveries() (release func()) {
	return st.Cut(hostsOf(st.relay), hostsOf(st.owner))
}

// holdReceipts cuts the owner off from the relay at its second message. The first is its log record.
func (st *relayStage) holdReceipts() (release func()) {
	return st.lieInWait(1, step(st.owner.Host, string(relay.Deliver), st.relay.Host), func(world.Step) (world.Fate, func()) {
		return world.Proceed, st.Cut(hostsOf(st.owner), hostsOf(st.relay))
	}).end
}

func TestARelayKeepsItsBeatOnlyForWritersThatDoNotWaitForIt(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		const writers, rounds, beat = 4, 50, 10 * time.Millisecond
		ctx, began := st.within(serviceLimit), time.Now()
		st.must(parallel.Times(ctx, writers, writers*rounds, func(ctx context.Context, i int) error { return put(ctx, st.writer, fmt.Sprint("d", i), "v") }))
		if took := time.Since(began); took > rounds*beat/2 {
			t.Errorf("%d writers took %v for %d writes each", writers, took, rounds)
		}
		const writes, apart = 200, beat / 4
		calls := st.callsOf(func() {
			st.must(parallel.Times(ctx, writes, writes, func(ctx context.Context, i int) error {
				time.Sleep(time.Duration(max(i, 2)) * apart) // The first few come together.
				return put(ctx, st.writer, fmt.Sprint("e", i), "v")
			}))
		})
		if beats := calls[string(relay.Deliver)]; beats > int(writes*apart/beat)*5/4 {
			t.Errorf("%d writes, %v apart, took %d beats", writes, apart, beats)
		}
	})
}

func TestALostRelayCostsLessThanASecondAndAppliesNothingTwice(t *testing.T) {
	for name, fail := range map[string]func(*relayStage) (mend func()){
		"killed":      func(st *relayStage) func() { return st.relay.kill() },
		"frozen":      func(st *relayStage) func() { return st.relay.Pause() },
		"powered off": func(st *relayStage) func() { return st.relay.powerOff(nil) },
		"stopped":     func(st *relayStage) func() { return st.relay.terminate() },
		"cut off":     func(*relayStage) func() { return func() {} },
	} {
		for _, applied := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", applied ", applied), func(t *testing.T) {
				onRelayStage(t, func(st *relayStage) {
					hold, want := st.holdDeliveries, "old"
					if applied {
						hold, want = st.holdReceipts, "new"
					}
					defer hold()()
					began := time.Now()
					ended := st.begin(st.within(serviceLimit))
					if applied {
						st.expect("a", "old")
						st.put("a", "new")
					}
					defer fail(st)()
					for i := range 100 {
						if st.must(<-ended); time.Since(began) >= time.Second {
							t.Fatalf("write %d took %v", i, time.Since(began))
						}
						time.Sleep(100 * time.Millisecond)
						next := make(chan error, 1)
						began, ended = time.Now(), next
						next <- put(st.within(serviceLimit), st.writer, fmt.Sprint("d", i), "later")
					}
					st.expect("a", want)
					calls := st.callsOf(func() { st.must(put(st.within(serviceLimit), st.writer, "e", "last")) })
					if name != "cut off" && calls[string(wire.Write)] > 0 {
						t.Errorf("no other relay has taken over: %v", calls)
					}
				})
			})
		}
	}
}

func TestALostRelaysSharesAreSentAgainThroughTheNext(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		defer st.always(world.Lose, step(st.host, string(wire.RelayWrite), st.owner.Host))()
		defer st.holdReceipts()()
		ended := st.begin(st.within(serviceLimit))
		st.put("a", "new")
		defer st.relay.kill()()
		st.must(<-ended)
		st.expect("a", "new")
	})
}

func TestAVeryWideWriteWaitsForSlowRelaysButNotForEver(t *testing.T) {
	for _, method := range []string{string(wire.RelayGroups), string(wire.RelayReadings), string(relay.Deliver)} {
		t.Run(method, func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				ctx := st.within(serviceLimit)
				var b tern.Batch
				for i, n := range st.servers {
					st.must(st.admin.Split(ctx, notes, []byte{byte('A' + i)}))
					st.must(st.admin.Move(ctx, notes, []byte{byte('A' + i)}, n.Name))
					b.Add([]byte{byte('A' + i)}, note("v"))
				}
				for _, slowFor := range []time.Duration{2 * time.Second, time.Hour} {
					time.Sleep(2 * time.Second) // The relay's own readings lapse.
					writer, err := st.connectRelaying(ctx, 1)
					st.must(err)
					began := time.Now()
					stop := st.always(world.Tardy, func(s world.Step) bool { return s.What == method && s.Begins && time.Since(began) < slowFor })
					calls := st.callsOf(func() { st.must(writer.Table(notes).Write(st.within(serviceLimit), &b)) })
					if stop(); time.Since(began) > 7*time.Second || slowFor < time.Hour && calls[string(wire.Write)] > 0 {
						t.Errorf("with calls slow for %v, the write took %v and %v", slowFor, time.Since(began), calls)
					}
				}
			})
		})
	}
}

func TestAKilledWritersRelayedWriteUndoesNobodysNext(t *testing.T) {
	for name, next := range map[string]func(*relayStage) (want string){
		"put": func(st *relayStage) string { st.put("a", "new"); return "new" },
		"put at another server": func(st *relayStage) string {
			st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name))
			st.put("a", "new")
			st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.owner.Name))
			return "new"
		},
		"drop of rows": func(st *relayStage) string {
			st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("a"))))
			return ""
		},
	} {
		t.Run(name, func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				began := time.Now()
				release := make(chan struct{})
				stop := st.Intercept(func(s world.Step) world.Fate { // A cut would also hold up the calls of a move.
					if s.What == string(relay.Deliver) {
						<-release
					}
					return world.Proceed
				})
				go func() { _ = put(st.within(time.Second), st.writer, "a", "old") }()
				time.Sleep(5 * time.Millisecond)
				st.host.Kill()
				want := next(st)
				if close(release); time.Since(began) > late.RelayWindow*9/20 {
					t.Errorf("the delivery was held for %v, so it may not have arrived", time.Since(began))
				}
				stop()
				time.Sleep(time.Second)
				st.expect("a", want)
			})
		})
	}
}

func TestARelayedWriteCannotLandOnceItsCallHasReturned(t *testing.T) {
	for name, write := range map[string]func(*relayStage) error{
		"by its deadline": func(st *relayStage) error {
			began := time.Now()
			err := <-st.begin(st.within(100 * time.Millisecond))
			if took := time.Since(began); took > 110*time.Millisecond {
				st.t.Errorf("it took %v", took)
			}
			return err
		},
		"cancelled": func(st *relayStage) error {
			ctx, cancel := context.WithCancel(st.ctx)
			ended := st.begin(ctx)
			cancel()
			return <-ended
		},
		"with no answer from its owner": func(st *relayStage) error {
			defer st.always(world.Lose, st.isCopy)()
			return <-st.begin(st.within(serviceLimit))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				release := st.holdDeliveries()
				st.requireUnknown(write(st))
				read := st.once(world.Proceed, step(nil, string(wire.RelayReadings), st.host))
				release()
				time.Sleep(2 * time.Second)
				st.expect("a", "")
				// The owner's clock may have stood still. Only a direct attempt calls the last one off, or a reading that has seen it run out.
				settled := name == "with no answer from its owner" && read.hasSprung() // The others ask for none.
				if calls := st.callsOf(func() { st.must(put(st.within(serviceLimit), st.writer, "a", "new")) }); calls[string(wire.RelayWrite)] > 0 && !settled {
					t.Errorf("the next write took %v", calls)
				}
			})
		})
	}
}

func TestARelayedWriteOfAGatewayNeedsItsCallerAndItsLease(t *testing.T) {
	for name, gateway := range map[string]func(*relayStage, context.Context) context.Context{
		"its caller has given up unheard": func(st *relayStage, ctx context.Context) context.Context {
			asked := time.Now()
			st.must(put(client.WithCaller(ctx, client.Caller{Asked: asked, Waits: func(context.Context) error { return nil }}), st.writer, "a", "new"))
			time.Sleep(20 * time.Millisecond) // More than a reading lags.
			return client.WithCaller(ctx, client.Caller{Asked: asked, Waits: func(context.Context) error { return errs.New(errs.Busy, "no answer to a ping") }})
		},
		"it has lost its lease": func(st *relayStage, ctx context.Context) context.Context {
			st.put("a", "new")
			time.Sleep(time.Second)
			return late.WithPermit(ctx, func() (ids.Incarnation, error) { return 1 << 40, nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				ctx := gateway(st, st.within(3*time.Second))
				var err error
				if calls := st.callsOf(func() { err = put(ctx, st.writer, "a", "old") }); err == nil || calls[string(wire.RelayWrite)] == 0 {
					t.Errorf("the write took %v, and ended with %v", calls, err)
				}
				st.expect("a", "new")
			})
		})
	}
}

func TestARelayedWriteThatIsRefusedNeverLands(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		release := st.holdDeliveries()
		ctx, cancel := context.WithCancel(st.ctx)
		ctx = client.WithTrace(ctx, client.Trace{Retrying: func(error) { cancel() }})
		if err := <-st.begin(ctx); !errors.Is(err, tern.ErrRefused) {
			t.Errorf("the write ended with %v", err)
		}
		release()
		time.Sleep(time.Second)
		st.expect("a", "")
	})
}

// The first copy is held up on its way to the owner, and comes within its terms, after the call has returned.
func TestALateCopyOfAShareDoesNothing(t *testing.T) {
	for name, overtake := range map[string]func(*relayStage) (want string){
		"the next was applied": func(st *relayStage) string {
			st.must(put(st.within(serviceLimit), st.writer, "a", "old"))
			st.must(put(st.within(serviceLimit), st.writer, "a", "new"))
			return "new"
		},
		"the next was refused": func(st *relayStage) string {
			var b tern.Batch
			b.Add([]byte("a"), note("old"), tern.Put("later", nil, 1000, nil))
			if err := st.writer.Table(notes).Write(st.within(serviceLimit), &b); !errors.Is(err, tern.ErrRefused) {
				st.t.Errorf("a put to a missing family ended with %v", err)
			}
			st.must(st.admin.AlterTable(st.within(serviceLimit), notes, tern.AddFamily("later", tern.Rule{})))
			return ""
		},
	} {
		t.Run(name, func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				st.must(put(st.within(serviceLimit), st.writer, "b", "so that the relay's next call is a delivery"))
				began, release := time.Now(), make(chan struct{})
				var held atomic.Bool
				defer st.Intercept(func(s world.Step) world.Fate {
					if step(st.relay.Host, string(relay.Deliver), st.owner.Host)(s) && !held.Swap(true) {
						<-release
					}
					return world.Proceed
				})()
				st.once(world.Lose, step(st.relay.Host, string(wire.RelayWrite), st.host))
				want := overtake(st)
				if close(release); time.Since(began) > late.RelayWindow*3/4 {
					t.Errorf("the first copy was held for %v, so it may have run out", time.Since(began))
				}
				time.Sleep(time.Second)
				st.expect("a", want)
			})
		})
	}
}

func TestASlowOwnerHoldsUpNoOtherOwnersShares(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
		st.must(put(st.within(serviceLimit), st.writer, "z", "first"))
		defer st.slowMessages(st.owner, 90*time.Millisecond, string(relay.Deliver))()
		var longest time.Duration
		calls := st.callsOf(func() { longest = st.longestBeside(st.writer, notes) })
		if longest > 30*time.Millisecond || calls[string(wire.Write)] > 0 {
			t.Errorf("a write to another owner took %v, and all took %v", longest, calls)
		}
	})
}

func TestWritersHearOfAMoveBeforeTheyMeetIt(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		ctx := st.within(serviceLimit)
		st.must(st.admin.Move(ctx, notes, []byte("z"), st.receiver.Name))
		for range 2 {
			st.must(put(ctx, st.writer, "z", "first"))
		}
		st.must(st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name))
		st.must(put(ctx, st.writer, "z", "second"))
		var others tally
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.Begins && s.Host == st.host {
				others.add(s.What, 1)
			}
			return world.Proceed
		})()
		st.must(put(ctx, st.writer, "a", "moved"))
		if st.expect("a", "moved"); len(others.counts) != 1 || others.counts[string(wire.RelayWrite)] != 1 {
			t.Errorf("a write to the tablet took %v", others.counts)
		}
	})
}

func TestARelayedWriteThatItsOwnerCannotRecallIsUnknown(t *testing.T) {
	for name, forget := range map[string]func(*relayStage){
		"it has restarted": func(st *relayStage) { st.owner.kill()() },
		"it was long ago": func(st *relayStage) {
			resume := make(chan struct{})
			defer close(resume)
			defer st.Intercept(func(s world.Step) world.Fate {
				if st.isCopy(s) {
					<-resume
				}
				return world.Proceed
			})()
			time.Sleep(15 * time.Second)
			other, err := st.connectRelaying(st.within(serviceLimit), 1)
			st.must(err)
			st.must(put(st.within(serviceLimit), other, "b", "later"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				defer st.Cut(hostsOf(st.relay), []*world.Host{st.host})()
				ended := st.begin(st.within(serviceLimit))
				st.expect("a", "old")
				st.put("a", "new")
				forget(st)
				st.requireUnknown(<-ended)
				st.expect("a", "new")
			})
		})
	}
}

func TestARelayedBatchKeepsEachRowsOrderAndEachEntrysOutcome(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		write := func(row string, entries ...[]tern.Mutation) error {
			var b tern.Batch
			for _, mutations := range entries {
				b.Add([]byte(row), mutations...)
			}
			return st.writer.Table(notes).Write(st.within(serviceLimit), &b)
		}
		type entry = []tern.Mutation
		calls := st.callsOf(func() { st.must(write("d", entry{note("1")}, entry{note("2"), note("3")}, entry{note("4")})) })
		if st.expect("d", "4"); calls[string(wire.Write)] > 0 {
			t.Errorf("some puts took %v", calls)
		}
		st.must(write("e", entry{tern.DeleteRow()}, entry{note("1")}))
		st.expect("e", "1")
		st.must(write("f", entry{note("1")}, entry{tern.DeleteRow()}))
		st.expect("f", "")
		err := write("g", entry{note("1")}, entry{tern.Put("none", nil, 1000, nil)}, entry{note("2")})
		if each, _ := errors.AsType[*tern.BatchError](err); each == nil || each.Errors[0] != nil || !errors.Is(each.Errors[1], tern.ErrRefused) || each.Errors[2] != nil {
			t.Errorf("a batch with one put to a missing family ended with %v", err)
		}
		st.expect("g", "2")
	})
}

// These befall all writers at once, and each would otherwise connect to each server.
func TestWritersKeepToRelaysThroughADeathAndItsMoves(t *testing.T) {
	for name, upset := range map[string]func(*relayStage) (mend func()){
		"the relay is killed": func(st *relayStage) func() { return st.relay.kill() },
		"the tablet has come anew": func(st *relayStage) func() {
			st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name))
			st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.owner.Name))
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onRelayStage(t, func(st *relayStage) {
				defer upset(st)()
				if calls := st.callsOf(func() { st.must(put(st.within(serviceLimit), st.writer, "a", "new")) }); calls[string(wire.Write)] > 0 {
					t.Errorf("the write took %v", calls)
				}
				st.expect("a", "new")
			})
		})
	}
}
