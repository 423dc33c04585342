package bridge

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// B1138.
func TestBugABridgeThatHoldsMessagesKeepsItsLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lag
		l.hold(time.Now())
		l.hold(time.Now())
		l.settle(tern.At(time.Now().Add(-2 * time.Hour)))
		l.release()
		time.Sleep(2 * idleAfter)
		testkit.Equal(t, "the lag amid a slow round", l.behind(), 2*time.Hour)
		l.release()
		time.Sleep(2 * idleAfter)
		testkit.Equal(t, "the lag of an idle bridge", l.behind(), 0)
		l.hold(time.Now())
		testkit.Equal(t, "the lag at its next message", l.behind(), 0)
	})
}

// B1107.
func TestBugALagIsNotZeroBeforeItIsKnown(t *testing.T) {
	for _, isInStep := range []bool{false, true} {
		var lag float64
		new(Bridge).Report(func(name, _ string, value float64, _ ...string) {
			if name == "tern_ingest_lag_seconds" {
				lag = value
			}
		}, isInStep)
		testkit.Equal(t, "whether the lag is known", !math.IsNaN(lag), isInStep)
	}
}

// B1138.
func TestBugAReadingFromTheFutureHidesNoLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(Bridge)
		f := roundOf(t, b, "ab", nil)[0]
		f.rows.rows[0].Timestamp, f.rows.rows[1].Timestamp = tern.At(time.Now().Add(-time.Hour)), tern.At(time.Now().Add(time.Hour))
		b.lag.hold(time.Now())
		b.count(f)
		testkit.Equal(t, "the lag", b.lag.behind(), time.Hour)
	})
}
