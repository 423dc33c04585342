package sim

import (
	"testing"
	"time"
)

// B25. The clocks boot with a time that was saved a little before the power was cut, so they are surely wrong. Another reboot sets them.
func TestBugARebootThatSetsAClockKnownToBeSlowLosesWrites(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		for _, behind := range []time.Duration{10 * time.Second, 4 * time.Minute} {
			t.Run(name+" "+behind.String(), func(t *testing.T) {
				onClocks(t, s, func(v *versions) {
					restore := v.blackout(nil)
					skew(-behind, v.nodes()...)
					restore()
					clear(v.acknowledged)
					v.ahead = []string{"a", "z"}
					v.awaitWrite()
					v.writeFor(5 * time.Second)
					v.blackout(nil)() // This one sets nothing.
					v.awaitWrite()
					restore = v.blackout(nil)
					skew(day+behind, v.nodes()...)
					restore()
					v.awaitWrite()
					time.Sleep(40 * time.Second)
					v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
					time.Sleep(5 * time.Second)
					v.requireBackup(false) // So the watermark has followed.
					v.requireVersions()
				})
			})
		}
	}
}

// B25. With right clocks, an earlier power cut makes no cell outlive a later one.
func TestAQuickRebootDelaysNoExpiryAfterAnOutage(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.blackout(nil)()
		v.awaitWrite()
		time.Sleep(5 * time.Second)
		v.requireExpiryThroughAnOutage()
	})
}

// B25. The clocks start from a time that was saved a little before the power cut, and have passed the last publication when a master leads.
func TestBugALongBootHidesAClockThatStartedFromASavedTime(t *testing.T) {
	for name, s := range map[string]setting{"one machine": onOneMachine(), "many": calm()} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, s, func(v *versions) {
				const behind = 10 * time.Second
				restore := v.blackout(nil)
				skew(-behind, v.nodes()...)
				time.Sleep(30 * time.Second) // A simulated machine's uptime counts from here, so this is its boot.
				restore()
				clear(v.acknowledged)
				v.ahead = []string{"a", "z"}
				v.awaitWrite()
				v.writeFor(5 * time.Second)
				restore = v.blackout(nil)
				skew(day+behind, v.nodes()...)
				restore()
				v.awaitWrite()
				time.Sleep(40 * time.Second)
				v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
				time.Sleep(5 * time.Second)
				v.requireBackup(false) // So the watermark has followed.
				v.requireVersions()
			})
		})
	}
}
