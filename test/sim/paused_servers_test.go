package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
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

// B167. The servers' machines are paused for 20 s with their uptimes while no master leads, and stamp a cell on waking.
func TestBugAShortPauseOfAServerShortensItsCellsLives(t *testing.T) {
	if testkit.KnownBug(t, 167) {
		return
	}
	const pause = 20 * time.Second
	for name, c := range map[string]struct {
		age  time.Duration
		dies bool
	}{"a short limit": {15 * time.Second, false}, "the server dies": {time.Minute, true}} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				table := v.createAging(tern.Rule{MaxAge: c.age})
				v.awaitPut(table, "before")
				restart := (&stage{trial: v.trial}).killMasters()
				for _, n := range slices.Concat(v.masters, v.stores) {
					n.SkewClock(pause)
					n.SkewUptime(pause)
				}
				v.awaitPut(table, "a")
				written := time.Now()
				if skew(pause, v.servers...); c.dies {
					for _, n := range v.servers {
						n.powerOff(nil)()
					}
				}
				restart()
				time.Sleep(time.Until(written.Add(c.age - 3*time.Second)))
				v.requireValues(table, "a", "v")
			})
		})
	}
}
