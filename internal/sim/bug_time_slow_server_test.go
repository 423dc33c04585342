package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/sim/world"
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
