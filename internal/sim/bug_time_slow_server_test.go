package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/sim/world"
	"github.com/terntables/tern/internal/testkit"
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

// B139. The same, but the servers' machines were only paused for that day, with their clocks and uptimes. So they have known the time.
func TestBugWritesOfPausedServersBeforeTheVotesAreLost(t *testing.T) {
	if testkit.KnownBug(t, 139) {
		return
	}
	onClocks(t, calm(), func(v *versions) {
		clear(v.acknowledged)
		v.ahead = []string{"a", "z"}
		others, luck := slices.Concat(v.masters, v.stores), rand.New(rand.NewPCG(v.seed, 0))
		var boot []func()
		for _, n := range others {
			boot = append(boot, n.powerOff(luck))
		}
		time.Sleep(10 * time.Second)
		skew(day, others...)
		time.AfterFunc(20*time.Second, (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil)))
		all(boot...)()
		v.awaitWrite()
		v.writeFor(2 * time.Second)
		time.Sleep(35 * time.Second)
		skew(day, v.servers...)
		time.Sleep(40 * time.Second)
		v.confirmAhead(day)
		v.requireBackup(false) // So the watermark has followed.
		v.requireVersions()
	})
}
