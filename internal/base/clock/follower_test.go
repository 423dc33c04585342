package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// B1097. The record that ends the wait after an outage comes a second late, or never.
func TestBugAServerThatHearsLateStampsByTheTimeBeforeAnOutage(t *testing.T) {
	for _, comes := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			const outage, wait = time.Minute, 10 * time.Second
			f, run := NewFollower(OrProcess(nil)), time.Now().Add(-outage).UnixMicro()
			waits := func() bool {
				_, _, wait := f.Read()
				return wait
			}
			f.Learn(Record{Run: run, WaitUntil: run + wait.Microseconds()}, 1)
			time.Sleep(wait + time.Second)
			testkit.Equal(t, "waiting for the leader's word", waits(), true)
			if comes {
				f.Learn(Record{Run: run + wait.Microseconds()}, 2)
			} else {
				time.Sleep(verdictWait)
			}
			testkit.Equal(t, "waiting after it, or without it", waits(), false)
		})
	}
}
