package client

import (
	"testing"
	"time"
)

func TestOnlyAWriteToManyDeadServersPausesLong(t *testing.T) {
	for dead, want := range map[int][2]time.Duration{
		0: {0, 0}, 1: {0, redialEvery}, 14: {0, 14 * redialEvery}, 160: {longestPause, longestPause},
	} {
		var r pace
		var pauses []time.Duration
		for range 2 * freeRedials {
			r.redials += dead
			pauses = append(pauses, r.pause(0))
		}
		if got := [2]time.Duration{pauses[0], pauses[len(pauses)-1]}; got != want {
			t.Errorf("with %d dead servers, the first and the last pause are %v, not %v", dead, got, want)
		}
	}
}

// B504.
func TestOneSlowOwnerCostsAnOldWriteNoLongPause(t *testing.T) {
	for range 100 {
		one, group := pace{shares: 1}, pace{shares: 30}
		if short, long := one.pause(time.Minute), group.pause(time.Minute); short > 150*time.Millisecond || long < 1500*time.Millisecond {
			t.Fatalf("the pause for one share is %v, and that for a group's %v", short, long)
		}
	}
}
