package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// The only machine has been off for a day, and boots with a clock that is far behind, as with a flat battery. It takes writes.
// NTP then sets the clock, and a person confirms the right time, as tern status asks. The writes are seconds old.
func TestBugLoneMachineBootsBehindAndLosesItsWrites(t *testing.T) {
	onClocks(t, onOneMachine(), func(v *versions) {
		restore := v.blackout(nil)
		time.Sleep(day)
		ntp := skew(-tenYears, v.nodes()...)
		restore()
		clear(v.acknowledged) // Those from before the outage are to expire.
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			_ = v.write(v.within(time.Second), "a", "z") // It may make them wait.
		}
		ntp()
		v.awaitWrite()
		v.awaitNeed("tern confirm-time")
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
		time.Sleep(5 * time.Second)
		v.requireVersions()
	})
}

// All machines have been frozen for a day, and NTP sets one clock first. The master notes that, so the writes that follow are
// to get their whole age. One reading of that clock is then lost, before NTP sets the others.
func TestBugOneLostClockReadingForgetsTheLeap(t *testing.T) {
	for name, lost := range map[string]bool{"every reading arrives": false, "one is lost": true} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				first := v.ownerOf("a")
				skew(day, first)
				time.Sleep(5 * time.Second)
				clear(v.acknowledged)
				v.ahead = []string{"a", "z"}
				v.writeFor(3 * time.Second)
				if st := (&stage{trial: v.trial}); lost {
					st.await(st.once(world.Lose, step(nil, "clock.read", first.Host)))
				}
				time.Sleep(5 * time.Second)
				for _, n := range v.nodes() {
					if n != first {
						skew(day, n)
					}
				}
				time.Sleep(time.Minute)
				v.requireBackup(false) // So the watermark has followed.
				v.requireVersions()
			})
		})
	}
}
