package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/test/sim/world"
)

// pauseServers is an outage of a day in which some nodes are off, and the servers' clocks and uptimes stand still.
// The servers believe in their leases throughout. It returns what boots the others.
func (v *versions) pauseServers(down ...*node) (start func()) {
	clear(v.acknowledged)
	v.ahead = []string{"a", "z"}
	var each []func()
	luck := rand.New(rand.NewPCG(v.seed, 0))
	for _, n := range down {
		each = append(each, n.powerOff(luck))
	}
	time.Sleep(10 * time.Second)
	skew(day, down...)
	return all(each...)
}

func (v *versions) pauseServersInAPowerCut() (boot func()) {
	return v.pauseServers(slices.Concat(v.masters, v.stores)...)
}

func (v *versions) requireVersionsADayLater() {
	v.t.Helper()
	time.Sleep(35 * time.Second)
	skew(day, v.servers...)
	time.Sleep(40 * time.Second)
	v.confirmAhead(day)
	v.requireVersions()
}

// B139. The servers' machines were paused for a day, with their clocks and uptimes. So they have known the time.
func TestBugWritesOfPausedServersBeforeTheVotesAreLost(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		boot := v.pauseServersInAPowerCut()
		time.AfterFunc(20*time.Second, (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil)))
		boot()
		v.awaitWrite()
		v.writeFor(2 * time.Second)
		v.requireVersionsADayLater()
	})
}

// B139. No message is lost, and the first writes come before any poll.
func TestBugTheFirstWritesOfPausedServersAreLost(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.pauseServersInAPowerCut()()
		v.awaitWrite()
		v.writeFor(2 * time.Second)
		v.requireVersionsADayLater()
	})
}

// B139. The first leader hears most machines but no server, and dies before the outage is proven.
func TestBugWritesOfPausedServersAreLostToASecondLeader(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		boot := v.pauseServersInAPowerCut()
		var hear []func()
		for _, n := range v.servers {
			hear = append(hear, (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", n.Host)))
		}
		boot()
		v.awaitWrite()
		time.Sleep(12 * time.Second)
		for _, n := range v.masters {
			n.powerOff(nil)()
		}
		all(hear...)()
		v.awaitWrite()
		v.requireVersionsADayLater()
	})
}

// B139. The storage nodes were paused too, so most clocks are slow.
func TestBugWritesOfPausedServersAndStorageNodesAreLost(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.pauseServers(v.masters...)()
		v.awaitWrite()
		v.writeFor(2 * time.Second)
		time.Sleep(20 * time.Second)
		skew(day, v.stores...)
		v.requireVersionsADayLater()
	})
}

// B139. The storage nodes ran on, and their uptimes prove the outage to the next leader at once.
func TestBugWritesOfPausedServersAreLostToAWitness(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		boot := v.pauseServers(v.masters...)
		for _, n := range v.stores {
			n.SkewClock(day)
			n.SkewUptime(day)
		}
		boot()
		v.awaitWrite()
		v.writeFor(2 * time.Second)
		v.requireVersionsADayLater()
	})
}

// B139. The servers' machines lose power before a leader has read their clocks, so it sees an ordinary outage.
func TestBugWritesOfPausedServersThatNoLeaderHeardAreLost(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		boot := v.pauseServersInAPowerCut()
		hear := (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		boot()
		v.awaitWrite()
		for _, n := range v.servers {
			n.powerOff(nil)()
		}
		hear()
		v.requireVersionsADayLater()
	})
}

// B139. The storage nodes' uptimes prove the day, and the servers that slept through it lose power before any leader has heard from them.
func TestWritesOfPausedServersThatNoLeaderHeardOutliveAWitness(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		boot := v.pauseServers(v.masters...)
		for _, n := range v.stores {
			n.SkewClock(day)
			n.SkewUptime(day)
		}
		v.awaitWrite()
		for _, n := range v.servers {
			n.powerOff(nil)()
		}
		boot()
		v.requireVersionsADayLater()
	})
}

// The servers keep their leases, but hear of a move neither from the leader nor from etcd, for three times a cell's age limit.
func TestWritesOfServersThatMissAMoveGetTheirWholeAge(t *testing.T) {
	for name, reachEtcd := range map[string]bool{"no poll": true, "no poll and no record": false} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createAging(tern.Rule{MaxAge: time.Minute})
				v.must(table.Put(v.within(serviceLimit), []byte("z"), "f", nil, nil))
				st, servers := &stage{trial: v.trial}, hostsOf(v.servers...)
				heal := st.always(world.Lose, func(s world.Step) bool {
					return strings.Contains(s.What, "poll") || !reachEtcd && slices.Contains(servers, s.Host) && strings.Contains(s.On, "horizon")
				})
				for _, n := range v.servers {
					if !reachEtcd {
						heal = all(heal, n.LagWatches(4*time.Minute))
					}
				}
				skew(day, v.nodes()...)
				time.Sleep(3 * time.Minute)
				err := table.Put(v.within(5*time.Second), []byte("a"), "f", nil, []byte("v"))
				heal()
				v.must(err)
				time.Sleep(50 * time.Second)
				v.requireValues(table, "a", "v")
			})
		})
	}
}

// A server that the masters reach only through another is never fenced, so it must be heard that way.
func TestAServerBehindARelayDelaysNoExpiry(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Minute})
		for _, m := range v.masters {
			defer v.Cut([]*world.Host{m.Host}, []*world.Host{v.servers[0].Host})()
		}
		v.awaitNeed(v.servers[0].Name, "calls it through")
		v.awaitPut(table, "a")
		time.Sleep(58 * time.Second)
		v.requireValues(table, "a", "v")
		time.Sleep(4 * time.Second)
		v.requireValues(table, "a")
	})
}

// B167. The servers' machines are paused with their uptimes while no master leads, and stamp a cell on waking.
func TestAShortPauseOfAServerShortensNoCellsLife(t *testing.T) {
	const pause = 20 * time.Second
	runOn := func(nodes []*node) {
		for _, n := range nodes {
			n.SkewClock(pause)
			n.SkewUptime(pause)
		}
	}
	reboot := func(nodes []*node) {
		for _, n := range nodes {
			n.powerOff(nil)()
		}
	}
	for name, c := range map[string]struct {
		age        time.Duration
		storesToo  bool          // The storage nodes are paused with them.
		leaderless time.Duration // For so long after the write, the servers vouch for one another.
		then       func(*versions)
	}{
		"a short limit":                      {age: 15 * time.Second, then: func(*versions) {}},
		"the server dies":                    {age: time.Minute, then: func(v *versions) { reboot(v.servers) }},
		"it dies, and the limit is short":    {age: 15 * time.Second, then: func(v *versions) { reboot(v.servers) }},
		"the storage nodes are paused too":   {age: time.Minute, storesToo: true, then: func(v *versions) { reboot(v.servers) }},
		"the storage nodes forget the write": {age: time.Minute, then: func(v *versions) { reboot(slices.Concat(v.servers, v.stores)) }},
		"the servers agree for a while":      {age: time.Minute, leaderless: 20 * time.Second, then: func(*versions) {}},
		"they agree, and then die":           {age: time.Minute, leaderless: 20 * time.Second, then: func(v *versions) { reboot(v.servers) }},
		"only its process dies": {age: time.Minute, then: func(v *versions) {
			for _, n := range v.servers {
				n.kill()()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createAging(tern.Rule{MaxAge: c.age})
				v.awaitPut(table, "before")
				time.Sleep(pause) // Storage nodes that seemed to start during the pause would count as having forgotten the write.
				restart := (&stage{trial: v.trial}).killMasters()
				if runOn(v.masters); !c.storesToo {
					runOn(v.stores)
				}
				v.awaitPut(table, "a")
				written := time.Now()
				time.Sleep(c.leaderless)
				if skew(pause, v.servers...); c.storesToo {
					skew(pause, v.stores...)
				}
				c.then(v)
				restart()
				time.Sleep(time.Until(written.Add(c.age - 3*time.Second)))
				v.requireValues(table, "a", "v")
				time.Sleep(pause)
				v.requireValues(table, "a")
			})
		})
	}
}

// The storage nodes show that a server wrote nothing after it was last heard. So its death delays no cell, even one with a timestamp from its silence.
func TestTheDeathOfAServersMachineDelaysNoExpiry(t *testing.T) {
	for name, others := range map[string]func(*versions) []*node{
		"alone":                           func(*versions) []*node { return nil },
		"with a storage node":             func(v *versions) []*node { return v.stores[:1] },
		"with a storage node and masters": func(v *versions) []*node { return slices.Concat(v.stores[:1], v.masters) },
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table, owner := v.createAging(tern.Rule{MaxAge: time.Minute}), v.ownerOf("a")
				stamp := time.Now().Add(4 * time.Second)
				v.must(table.Apply(v.within(serviceLimit), []byte("a"), tern.Put("f", nil, tern.At(stamp), []byte("v"))))
				v.writeFor(3 * time.Second)
				var boot []func()
				for _, n := range append(slices.Clone(others(v)), owner) {
					boot = append(boot, n.powerOff(nil))
				}
				time.Sleep(10 * time.Second)
				all(boot...)()
				time.Sleep(time.Until(stamp.Add(59 * time.Second)))
				v.requireValues(table, "a", "v")
				time.Sleep(2 * time.Second)
				v.requireValues(table, "a")
			})
		})
	}
}

// A cell that is stamped after a short pause is neither early nor late by more than that.
func TestAPauseWithinTheClocksToleranceCostsACellNoMoreThanItsLength(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		const pause = time.Second
		table := v.createAging(tern.Rule{MaxAge: time.Minute})
		v.awaitPut(table, "before")
		restart := (&stage{trial: v.trial}).killMasters()
		for _, n := range slices.Concat(v.masters, v.stores) {
			n.SkewClock(pause)
			n.SkewUptime(pause)
		}
		written := time.Now()
		v.awaitPut(table, "a")
		skew(pause, v.servers...)
		restart()
		time.Sleep(time.Until(written.Add(time.Minute - pause - 100*time.Millisecond)))
		v.requireValues(table, "a", "v")
		time.Sleep(2 * pause)
		v.requireValues(table, "a")
	})
}

// B173. The leader that fences a paused server cannot publish the time, and dies. The storage nodes then forget the server's last write.
func TestASilenceOutlivesALeaderThatCouldNotPublishIt(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		const pause = 20 * time.Second
		table, st := v.createAging(tern.Rule{MaxAge: time.Minute}), &stage{trial: v.trial}
		v.awaitPut(table, "before")
		time.Sleep(pause)
		mend := st.always(world.Lose, func(s world.Step) bool { return s.What == "txn" && strings.Contains(s.On, "horizon") })
		polls := st.always(world.Lose, step(nil, "control.poll", nil))
		for _, n := range slices.Concat(v.masters, v.stores) {
			n.SkewClock(pause)
			n.SkewUptime(pause)
		}
		v.awaitPut(table, "a")
		written := time.Now()
		boot := toEach(v.servers, switchOff)
		skew(pause, v.servers...)
		time.Sleep(10 * time.Second)
		restart := st.killMasters()
		toEach(v.stores, (*node).kill)()
		all(mend, polls, restart, boot)()
		time.Sleep(time.Until(written.Add(57 * time.Second)))
		v.requireValues(table, "a", "v")
		time.Sleep(2 * pause)
		v.requireValues(table, "a")
	})
}

// B174. NTP is right throughout. The servers sleep through a power cut of the rest, stamp a cell before any master leads, and are never heard.
func TestAnOutageShortensNoLifeOfAPausedServersCell(t *testing.T) {
	t.Run("the storage nodes remember the write", func(t *testing.T) { writeAfterSleepingUnderNTP(t, func(*versions) {}) })
	t.Run("they restart again", func(t *testing.T) {
		writeAfterSleepingUnderNTP(t, func(v *versions) { toEach(v.stores, switchOff)() })
	})
	t.Run("the servers are fenced before the clocks are read", func(t *testing.T) {
		writeAfterSleepingUnderNTP(t, func(v *versions) {
			time.AfterFunc(3*time.Second, (&stage{trial: v.trial}).always(world.Lose, func(s world.Step) bool { return s.What == "clock.read" }))
		})
	})
	t.Run("their votes bring back a record of the time", func(t *testing.T) {
		writeAfterSleepingUnderNTP(t, func(v *versions) {
			records := registry.New(v.Store())
			last, err := records.Watermark(v.ctx)
			v.must(err)
			earlier := last.Record
			earlier.Run-- // As if the last had been copied, and the power had then failed.
			_, err = records.AdvanceWatermark(v.ctx, last, earlier)
			v.must(err)
			boot := toEach(v.stores, switchOff)
			v.restartEtcd(nil)
			boot()
		})
	})
}

func writeAfterSleepingUnderNTP(t *testing.T, then func(*versions)) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Hour})
		v.awaitPut(table, "before")
		time.Sleep(3 * time.Second)
		masters, stores := toEach(v.masters, switchOff), toEach(v.stores, switchOff)
		skew(day, slices.Concat(v.masters, v.stores)...)
		stores()
		v.awaitPut(table, "a")
		skew(day, v.servers...)
		toEach(v.servers, switchOff)()
		then(v)
		masters()
		time.Sleep(40 * time.Second)
		v.requireValues(table, "a", "v")
	})
}

// B177. The server is heard again long before the cell is due, and its machine's uptime shows the pause.
func TestAPauseWithinTheClocksToleranceShortensNoCellsLife(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		const pause = 1800 * time.Millisecond
		table := v.createAging(tern.Rule{MaxAge: time.Minute})
		v.awaitPut(table, "before")
		restart := (&stage{trial: v.trial}).killMasters()
		for _, n := range slices.Concat(v.masters, v.stores) {
			n.SkewClock(pause)
			n.SkewUptime(pause)
		}
		written := time.Now()
		v.awaitPut(table, "a")
		skew(pause, v.servers...)
		restart()
		time.Sleep(time.Until(written.Add(time.Minute - 500*time.Millisecond)))
		v.requireValues(table, "a", "v")
	})
}

// B177. A master leads throughout, and only the cell's server is paused.
func TestABriefPauseUnderALeaderShortensNoCellsLife(t *testing.T) {
	for _, pause := range []time.Duration{400 * time.Millisecond, time.Second, 1900 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				const age = 20 * time.Second
				table := v.createAging(tern.Rule{MaxAge: age})
				v.awaitPut(table, "before")
				owner := v.named((&stage{trial: v.trial}).rows(aging)[0].Owner.Name)
				for _, row := range []string{"a1", "a2", "a3"} { // They fall at different phases of the time's publication.
					time.Sleep(2150 * time.Millisecond)
					for _, n := range v.nodes() {
						if n != owner {
							n.SkewClock(pause)
							n.SkewUptime(pause)
						}
					}
					written := time.Now()
					v.awaitPut(table, row)
					skew(pause, owner)
					time.Sleep(time.Until(written.Add(age - 100*time.Millisecond)))
					v.requireValues(table, row, "v")
					time.Sleep(time.Until(written.Add(age + pause + time.Second)))
					v.requireValues(table, row)
				}
			})
		})
	}
}

// The servers miss a change of leader, and etcd then loses its quorum. So their first word of that leader is 13 s old, and sets their count back.
func TestAStaleFirstRecordOfALeaderShowsNoOverdueCell(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table, st, servers := v.createAging(tern.Rule{MaxAge: time.Minute}), &stage{trial: v.trial}, hostsOf(v.servers...)
		v.putAmongLastingCells(table, "a")
		time.Sleep(50 * time.Second)
		hear := all(v.lagServers(), st.always(world.Lose, func(s world.Step) bool {
			return s.What == "control.poll" || slices.Contains(servers, s.Host) && strings.Contains(s.On, "horizon")
		}))
		before, err := registry.New(v.Store()).Watermark(v.ctx)
		v.must(err)
		st.killMasters()()
		for now := before; now.Term == before.Term; time.Sleep(100 * time.Millisecond) {
			now, err = registry.New(v.Store()).Watermark(v.ctx)
			v.must(err)
		}
		restart, regain := st.killMasters(), v.LoseQuorum()
		time.Sleep(13 * time.Second)
		all(regain, hear)()
		time.AfterFunc(6*time.Second, restart)
		v.requireValues(table, "a")
	})
}

// The server is paused, stamps a write, and loses power before it is heard again.
// To every other node, that is a write which was stamped in time and was slow on its way.
func TestAPauseThatNobodyHeardOfShortensNoCellsLife(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createAging(tern.Rule{MaxAge: time.Minute})
				v.awaitPut(table, "before")
				time.Sleep(5 * time.Second)
				for _, n := range slices.Concat(v.masters, v.stores) {
					n.SkewClock(pause)
					n.SkewUptime(pause)
				}
				written := time.Now()
				v.awaitPut(table, "a")
				boot := toEach(v.servers, switchOff)
				skew(pause, v.servers...)
				boot()
				time.Sleep(time.Until(written.Add(time.Minute - 50*time.Millisecond)))
				v.requireValues(table, "a", "v")
				time.Sleep(950 * time.Millisecond)
				v.requireValues(table, "a")
			})
		})
	}
}

// The servers sleep while the masters are off. The next leader reads no clock at first, so a witness proves the day only while timestamps wait.
func TestALateWitnessShortensNoLifeOfAPausedServersCell(t *testing.T) {
	for name, die := range map[string]bool{"they live": false, "they die": true} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createAging(tern.Rule{MaxAge: time.Hour})
				v.awaitPut(table, "before")
				time.Sleep(3 * time.Second)
				masters := toEach(v.masters, switchOff)
				time.Sleep(10 * time.Second)
				for _, n := range slices.Concat(v.masters, v.stores) {
					n.SkewClock(day)
					n.SkewUptime(day)
				}
				v.awaitPut(table, "a")
				if skew(day, v.servers...); die {
					toEach(v.servers, switchOff)()
				}
				time.AfterFunc(5*time.Second, (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil)))
				masters()
				time.Sleep(40 * time.Second)
				v.requireValues(table, "a", "v")
			})
		})
	}
}

// B188. A server is paused, stamps a cell, and lives on. So the pause could be known before the cell is due.
func TestNoPauseIsTooShortToKeepItsCells(t *testing.T) {
	for name, c := range map[string]struct {
		pause, age time.Duration
		leaderless bool
	}{
		"a pause of up to 0.25 s":   {pause: 240 * time.Millisecond, age: 20 * time.Second},
		"an age limit of up to 2 s": {pause: 1900 * time.Millisecond, age: 2 * time.Second},
		"no leader":                 {pause: 1900 * time.Millisecond, age: 20 * time.Second, leaderless: true},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table, st := v.createAging(tern.Rule{MaxAge: c.age}), &stage{trial: v.trial}
				v.awaitPut(table, "before")
				owner := v.named(st.rows(aging)[0].Owner.Name)
				if time.Sleep(3 * time.Second); c.leaderless {
					st.killMasters()
				}
				for phase := range 12 { // Of the time's publication.
					for _, n := range v.nodes() {
						if n != owner {
							n.SkewClock(c.pause)
							n.SkewUptime(c.pause)
						}
					}
					row, written := fmt.Sprint("a", phase), time.Now()
					v.awaitPut(table, row)
					skew(c.pause, owner)
					time.Sleep(time.Until(written.Add(c.age - 50*time.Millisecond)))
					v.requireValues(table, row, "v")
					time.Sleep(3150 * time.Millisecond)
				}
			})
		})
	}
}

// B189. Only the servers sleep while the masters are off. The storage nodes run on, and take the write a day after its timestamp.
func TestAnOutageKeepsAWriteThatLeftNoTrace(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		table := v.createAging(tern.Rule{MaxAge: time.Hour})
		v.awaitPut(table, "before")
		time.Sleep(3 * time.Second)
		masters := toEach(v.masters, switchOff)
		for _, n := range slices.Concat(v.masters, v.stores) {
			n.SkewClock(day)
			n.SkewUptime(day)
		}
		v.awaitPut(table, "a")
		skew(day, v.servers...)
		all(toEach(slices.Concat(v.servers, v.stores), switchOff), masters)()
		time.Sleep(40 * time.Second)
		v.requireValues(table, "a", "v")
	})
}
