package client

import (
	"testing"
	"time"
)

func TestOnlyAWriteToManyDeadServersPausesLong(t *testing.T) {
	for dead, want := range map[int][2]time.Duration{
		0: {0, 0}, 1: {0, redialEvery}, 14: {0, 14 * redialEvery}, 160: {longestRedialPause, longestRedialPause},
	} {
		var r redials
		var pauses []time.Duration
		for range 2 * freeRedials {
			r.failed += dead
			pauses = append(pauses, r.pause())
		}
		if got := [2]time.Duration{pauses[0], pauses[len(pauses)-1]}; got != want {
			t.Errorf("with %d dead servers, the first and the last pause are %v, not %v", dead, got, want)
		}
	}
}
