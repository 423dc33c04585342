package late

import (
	"testing"
	"testing/synctest"
	"time"
)

// B123. Attempts are refused after most of a second, as when a lossy link delays them and tablets come to their node.
// They have not run out, and a cancelled call must wait out the next.
func TestBugRefusalsWithTimeToSpareMakeAttemptsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s, change := newGuard(), new(Sender), WithNeed(t.Context())
		refuseAfter := func(d time.Duration) (next time.Duration) {
			a := attempt(change, t, s, g)
			time.Sleep(d)
			a.End(g.Check(&a.Validity, a.AssignmentEpoch+1))
			return time.Until(attempt(change, t, s, g).ends)
		}
		for range 3 {
			if next := refuseAfter(950 * time.Millisecond); next > 2*time.Second {
				t.Fatalf("the next attempt lasts %v", next)
			}
		}
		if next := refuseAfter(window + firstExtra); next < 3*time.Second {
			t.Errorf("after an attempt has run out, the next lasts only %v", next)
		}
	})
}
