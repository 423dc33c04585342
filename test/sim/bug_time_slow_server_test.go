package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// B139. After a day's outage only the servers' clocks are slow. They take writes before the leader, whose clock is right, has heard another.
func TestBugWritesOfSlowServersBeforeTheVotesAreLost(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		clear(v.acknowledged)
		v.ahead = []string{"a", "z"}
		v.rebootAndWrite(0, func() {
			skew(day, slices.Concat(v.masters, v.stores)...)
			hear := (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
			time.AfterFunc(30*time.Second, hear)
		})
		time.Sleep(35 * time.Second)
		skew(day, v.servers...)
		time.Sleep(40 * time.Second)
		v.confirmAhead(day)
		v.requireBackup(false) // So the watermark has followed.
		v.requireVersions()
	})
}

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

// B139. The same, but the servers' machines were only paused for that day, with their clocks and uptimes. So they have known the time.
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

func (v *versions) requireVersionsADayLater() {
	v.t.Helper()
	time.Sleep(35 * time.Second)
	skew(day, v.servers...)
	time.Sleep(40 * time.Second)
	v.confirmAhead(day)
	v.requireBackup(false) // So the watermark has followed.
	v.requireVersions()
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

// What is left of B139. The servers' machines lose power before a leader has read their clocks, so it sees an ordinary outage.
func TestBugWritesOfPausedServersThatNoLeaderHeardAreLost(t *testing.T) {
	if testkit.KnownBug(t, 139) {
		return
	}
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

// What the fix of B139 costs. A cell from just before the pause has a timestamp that might be from just after it.
func TestBugCellsFromJustBeforeAPauseOfTheServersExpireLate(t *testing.T) {
	if testkit.KnownBug(t, 139) {
		return
	}
	onClocks(t, calm(), func(v *versions) {
		v.pauseServersInAPowerCut()()
		v.requireVersionsADayLater()
		v.requireCount("a", 0)
	})
}
