package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/test/sim/world"
)

// largeStage has a writer to which its cluster is large, and a row of notes on each server.
type largeStage struct {
	*stage
	writer *tern.Client
	host   *world.Host // The writer's.
	relays []*node     // The group's candidates.
	owners []*node     // The others, but for the catalog's server.
}

func onLargeStage(t *testing.T, scenario func(*largeStage)) {
	s := calm()
	s.Servers, s.latency = 12, 200*time.Microsecond
	onStage(t, s, func(st *stage) {
		ctx, large := st.within(serviceLimit), &largeStage{stage: st}
		roster, err := st.registry.Servers(ctx)
		st.must(err)
		for i, server := range relaygroup.Cut(roster)[0] {
			st.must(st.admin.Split(ctx, notes, []byte{byte('A' + i)}))
			st.must(st.admin.Move(ctx, notes, []byte{byte('A' + i)}, server.Name))
			if n := st.named(server.Name); i < 4 {
				large.relays = append(large.relays, n)
			} else if n != st.cataloger {
				large.owners = append(large.owners, n)
			}
		}
		large.writer, err = st.connectRelaying(ctx, 1)
		st.must(err)
		large.host = st.clients[len(st.clients)-1]
		st.must(large.writeAll("f", "first"))
		scenario(large)
	})
}

func (st *largeStage) writeAll(family, value string) error { return st.writeEach("", family, value) }

func (st *largeStage) writeEach(suffix, family, value string) error {
	var b tern.Batch
	for i := range st.servers {
		b.Add(append([]byte{byte('A' + i)}, suffix...), tern.Put(family, nil, 1000, []byte(value)))
	}
	return st.writer.Table(notes).Write(st.within(serviceLimit), &b)
}

// delayDeliveries makes an owner too slow for the relays, and for nobody else: one that is cut off may be fenced.
func (st *largeStage) delayDeliveries(owner *node) (stop func()) {
	return st.always(world.Tardy, func(s world.Step) bool {
		return slices.ContainsFunc(st.relays, func(from *node) bool { return step(from.Host, string(relay.Deliver), owner.Host)(s) })
	})
}

func (st *largeStage) expectAll(value string) {
	for i := range st.servers {
		st.expect(string(rune('A'+i)), value)
	}
}

// The more writers its relays have, the longer each keeps to them.
func TestACrowdsWritersDoNotTurnToOwnersThatAreBrieflySilent(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		defer st.crowdAt(st.relays[0], 2000)()
		time.Sleep(25 * time.Second) // The writer hears of them with its next readings.
		st.settleWriter()
		time.AfterFunc(3*time.Second, st.delayDeliveries(st.owners[0]))
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.Host == st.host && s.To == st.owners[0].Host && strings.Contains(s.What, "write") {
				t.Errorf("the writer called the owner: %v", s)
			}
			return world.Proceed
		})()
		st.must(st.writeAll("f", "second"))
		st.expectAll("second")
	})
}

// crowdAt opens idle connections to a server.
func (st *largeStage) crowdAt(n *node, writers int) (leave func()) {
	host := st.NewHost("crowd")
	crowd := host.Start()
	for range writers {
		_, err := crowd.Dial(st.within(serviceLimit), n.Name)
		st.must(err)
	}
	return host.Kill
}

func TestInALargeClusterAWideWriteStillFindsOwnersThatNoRelayReaches(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		defer st.delayDeliveries(st.owners[0])()
		st.must(st.writeAll("f", "second"))
		began := time.Now()
		if st.must(st.writeAll("f", "third")); time.Since(began) > time.Second {
			t.Errorf("the next write took %v", time.Since(began))
		}
		st.expectAll("third")
	})
}

func TestInALargeClusterWritersWaitOnlyOnceForAnOwnerThatStaysTooSlowForRelays(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		defer st.delayDeliveries(st.owners[0])()
		st.must(st.writeAll("f", "second"))
		for i := range 10 {
			time.Sleep(600 * time.Millisecond)
			began := time.Now()
			if st.must(st.writeAll("f", "later")); time.Since(began) > time.Second {
				t.Fatalf("write %d took %v", i, time.Since(began))
			}
		}
		st.expectAll("later")
	})
}

func TestInALargeClusterAWideWriteSoonLearnsWhyItIsRefused(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		began := time.Now()
		if err := st.writeAll("no-such-family", "v"); !errors.Is(err, tern.ErrRefused) || time.Since(began) > time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		for i := range st.servers {
			st.must(st.admin.Move(st.within(serviceLimit), notes, []byte{byte('A' + i)}, st.owners[0].Name))
		}
		began = time.Now()
		if st.must(st.writeAll("f", "moved")); time.Since(began) > time.Second {
			t.Errorf("once all its rows had moved, the write took %v", time.Since(began))
		}
		st.expectAll("moved")
	})
}

// relieveRelay leaves the group's relay with no row of notes, and with the writer's next writes.
func (st *largeStage) relieveRelay() *node {
	st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("A"), st.owners[0].Name))
	st.settleWriter()
	return st.relays[0]
}

// settleWriter leaves the writer with the group's first relay, and with the places of all rows.
func (st *largeStage) settleWriter() {
	for range 3 {
		st.must(st.writeAll("f", "first"))
		time.Sleep(2 * time.Second)
	}
}

func TestInALargeClusterASilentRelayCostsLessThanASecond(t *testing.T) {
	for name, fail := range map[string]func(*node) (mend func()){
		"frozen":      func(n *node) func() { return n.Pause() },
		"powered off": func(n *node) func() { return n.powerOff(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				defer fail(st.relieveRelay())()
				defer st.Intercept(func(s world.Step) world.Fate {
					if s.Host == st.host && s.What == string(wire.RelayWrite) && slices.Contains(hostsOf(st.owners...), s.To) {
						t.Errorf("the writer called an owner itself: %v", s)
					}
					return world.Proceed
				})()
				calls := st.callsOf(func() {
					var writes sync.WaitGroup
					for i := range 20 {
						writes.Go(func() {
							began := time.Now()
							if err := st.writeEach(fmt.Sprint(i), "f", "second"); err != nil || time.Since(began) >= time.Second {
								t.Errorf("write %d took %v: %v", i, time.Since(began), err)
							}
						})
						time.Sleep(70 * time.Millisecond)
					}
					writes.Wait()
				})
				if calls[string(wire.Write)] > 0 {
					t.Errorf("the writer turned to the owners: %v", calls)
				}
				for i := range 20 {
					st.expect(fmt.Sprint("B", i), "second")
				}
			})
		})
	}
}

// A call that is broken off costs its connection, which a crowd would make anew at a machine that is slow already.
func TestWritersLeaveASlowRelayButKeepItsConnection(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		slow := st.relieveRelay()
		stop := st.slowMessages(slow, 1500*time.Millisecond, string(wire.RelayWrite))
		began := time.Now()
		calls := st.callsOf(func() { st.must(st.writeAll("f", "second")) })
		if time.Since(began) >= time.Second || calls[string(wire.RelayWrite)] != 2 || calls[string(wire.Write)] > 0 || calls[string(wire.RelayReadings)] > 4 {
			t.Errorf("the write took %v and %v", time.Since(began), calls)
		}
		stop()
		st.expectAll("second")
		time.Sleep(2 * time.Second)
		if !slices.Contains(st.host.Callees(), slow.Host) {
			t.Error("the writer has hung up")
		}
		st.settleWriter()
		back := st.once(world.Proceed, step(st.host, string(wire.RelayWrite), slow.Host))
		st.must(st.writeAll("f", "third"))
		st.await(back)
	})
}

func TestASlowRelayMayStillAnswerWhatNoOtherCan(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		slow := st.relieveRelay()
		defer st.slowMessages(slow, 1500*time.Millisecond, string(wire.RelayWrite))()
		defer st.always(world.Late, func(s world.Step) bool {
			return s.Host == st.host && s.What == string(wire.RelayWrite) && s.To != slow.Host
		})()
		began := time.Now()
		if calls := st.callsOf(func() { st.must(st.writeAll("f", "second")) }); time.Since(began) > 1600*time.Millisecond || calls[string(wire.Write)] > 0 {
			t.Errorf("the write took %v and %v", time.Since(began), calls)
		}
		st.expectAll("second")
	})
}

// Its own share comes to it through the next relay, late.
func TestASlowRelayThatOwnsARowCausesNoDirectWrite(t *testing.T) {
	for _, by := range []time.Duration{400 * time.Millisecond, time.Second} {
		t.Run(by.String(), func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				slow := st.relays[0]
				st.settleWriter()
				defer st.slowMessages(slow, 1500*time.Millisecond, string(wire.RelayWrite))()
				defer st.Intercept(func(s world.Step) world.Fate {
					if s.Begins && s.Host != slow.Host && step(nil, string(relay.Deliver), slow.Host)(s) {
						time.Sleep(by)
					}
					return world.Proceed
				})()
				began := time.Now()
				if calls := st.callsOf(func() { st.must(st.writeAll("f", "second")) }); time.Since(began) > 1600*time.Millisecond || calls[string(wire.Write)] > 0 {
					t.Errorf("the write took %v and %v", time.Since(began), calls)
				}
				st.expectAll("second")
			})
		})
	}
}

func TestInALargeClusterAWriteThatLeavesASilentRelayUndoesNoLaterOne(t *testing.T) {
	for name, delivered := range map[string]bool{"before its deliveries": false, "after them": true} {
		t.Run(name, func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				silent, ended := st.relieveRelay(), make(chan error, 1)
				at := step(st.host, string(wire.RelayWrite), silent.Host)
				if delivered {
					at = step(silent.Host, string(wire.RelayWrite), st.host)
				}
				cut := st.before(at, func() func() {
					return st.Cut(hostsOf(silent), append(hostsOf(st.servers...), st.host))
				})
				go func() { ended <- st.writeAll("f", "old") }()
				st.await(cut)
				overwrite := func() {
					for i := range st.servers {
						st.must(st.admin.Table(notes).Apply(st.within(serviceLimit), []byte{byte('A' + i)}, tern.Put("f", nil, 1000, []byte("new"))))
					}
				}
				if delivered {
					overwrite()
				}
				if st.must(<-ended); !delivered {
					overwrite()
				}
				cut.end()
				time.Sleep(time.Second)
				st.expectAll("new")
			})
		})
	}
}

// B193.
func TestBugASilentRelayAndDeputyStallALargeClustersWrites(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("B"), st.owners[0].Name))
		defer st.relieveRelay().Pause()()
		defer st.relays[1].Pause()()
		began := time.Now()
		if st.must(st.writeAll("f", "second")); time.Since(began) >= time.Second {
			t.Errorf("the write took %v", time.Since(began))
		}
	})
}

// B504.
func TestInALargeClusterAnOwnerThatIsTooSlowForRelaysCostsSeconds(t *testing.T) {
	for name, slow := range map[string]func(*largeStage) (stop func()){
		"always": func(st *largeStage) func() { return st.delayDeliveries(st.owners[0]) },
		"but for its readings": func(st *largeStage) func() { // So it seems, if its delay varies.
			var relayed atomic.Bool
			return st.always(world.Tardy, func(s world.Step) bool {
				if s.Begins && s.What == string(wire.RelayWrite) {
					relayed.Store(true)
				}
				return s.Begins && step(nil, string(relay.Deliver), st.owners[0].Host)(s) && relayed.Swap(false)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				defer slow(st)()
				for i := range 3 {
					began := time.Now()
					if st.must(st.writeAll("f", fmt.Sprint(i))); time.Since(began) > 13*time.Second {
						t.Errorf("write %d took %v", i, time.Since(began))
					}
					time.Sleep(time.Second)
				}
				st.expectAll("2")
			})
		})
	}
}

// An owner that all four candidates miss may be fenced, and a write to it then rightly unknown. One that only the relay misses may not.
func TestInALargeClusterAnOwnerThatIsCutOffFromItsRelayGetsItsWrites(t *testing.T) {
	for _, cutFor := range []time.Duration{5 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(cutFor), func(t *testing.T) {
			onLargeStage(t, func(st *largeStage) {
				st.settleWriter()
				heal := sync.OnceFunc(st.sever(hostsOf(st.relays[0]), hostsOf(st.owners[0])))
				defer heal()
				defer time.AfterFunc(cutFor, heal).Stop()
				began := time.Now()
				calls := st.callsOf(func() { st.must(st.writeAll("f", "second")) })
				if direct := calls[string(wire.Write)]; direct > int(cutFor/time.Minute) || time.Since(began) > 13*time.Second {
					t.Errorf("the write took %v and %v", time.Since(began), calls)
				}
				began = time.Now()
				if st.must(st.writeAll("f", "third")); time.Since(began) > time.Second {
					t.Errorf("the next write took %v", time.Since(began))
				}
				st.expectAll("third")
			})
		})
	}
}

// B541.
func TestBugAWideWriteWaitsForAnOwnerThatOnlyTheRelaysMiss(t *testing.T) {
	onLargeStage(t, func(st *largeStage) {
		defer st.delayDeliveries(st.owners[0])()
		began := time.Now()
		if st.must(st.writeAll("f", "second")); time.Since(began) > 2*time.Second {
			t.Errorf("the write took %v", time.Since(began))
		}
	})
}
