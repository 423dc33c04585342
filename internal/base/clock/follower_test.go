package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// B1097. The record that ends the wait after an outage comes late.
func TestBugAServerThatHearsLateStampsByTheTimeBeforeAnOutage(t *testing.T) {
	for _, late := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			const outage, wait = time.Minute, 10 * time.Second
			f, run := NewFollower(OrProcess(nil)), time.Now().Add(-outage).UnixMicro()
			f.Learn(Record{Run: run, WaitUntil: run + wait.Microseconds()}, 1)
			time.Sleep(wait + late)
			_, _, waits := f.Read()
			testkit.Equal(t, "waiting for the leader's word", waits, true)

			moved := History{Steps: []Step{{Kind: Move, Offset: outage.Microseconds()}}}
			f.Learn(Record{Run: run + wait.Microseconds(), History: moved}, 2)
			now, _, waits := f.Read()
			testkit.Equal(t, "waiting after it", waits, false)
			testkit.Equal(t, "the time", now.Micros, time.Now().UnixMicro())
		})
	}
}
