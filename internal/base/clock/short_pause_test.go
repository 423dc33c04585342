package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// Cells can expire early by as much of a pause as is missed.
func TestBugSlowPollsHidePartOfAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause, delay, slack = time.Second, 600 * time.Millisecond, 250 * time.Millisecond
		f := polled(OrProcess(nil))
		for range 10 {
			sample := Sample{Run: time.Now().Add(pause).UnixMicro(), After: f.Elapsed()}
			time.Sleep(delay)
			f.Observe(sample)
		}
		lapse := f.Standing().Lapse
		if lapse == nil {
			t.Fatal("the pause went unnoticed")
		}
		if lapse.By < (pause - slack).Microseconds() {
			testkit.KnownBug(t, 373)("a pause of %v counts as %d µs", pause, lapse.By)
		}
	})
}
