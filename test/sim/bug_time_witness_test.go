package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// B38. Containers on one host have one vote, but their uptime proves an outage of any length, to any leader.
func TestBugUptimeProvesAnOutageToAnotherContainer(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		kernel := v.NewHost("kernel")
		for _, n := range v.nodes() {
			n.RunOn(kernel)
		}
		v.createFleeting()
		time.Sleep(5 * time.Second)
		status, err := v.admin.Status(v.within(serviceLimit))
		v.must(err)
		var restart []func()
		for _, n := range v.nodes() {
			if again := n.kill(); n.Name != status.Leader {
				restart = append(restart, again)
			}
		}
		time.Sleep(10 * time.Minute)
		all(restart...)()
		v.putFleeting()
		time.Sleep(3 * time.Second)
		v.requireFleeting(0, "a second after it has expired")
	})
}

// B113 and B38. The masters reboot, and only the storage nodes have measured for how long they were off.
func TestBugAFailoverExpiresNothingEarlyOrLate(t *testing.T) {
	for name, c := range map[string]struct {
		wrong   time.Duration
		unheard bool // No clock can be read at first.
	}{"right clocks": {}, "clocks that are read late": {unheard: true}, "wrong clocks": {wrong: 3 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.createFleeting()
				time.Sleep(2 * time.Second)
				v.putFleeting()
				var restore []func()
				for _, n := range slices.Concat(v.masters, v.servers) {
					restore = append(restore, n.powerOff(nil))
				}
				time.Sleep(time.Minute)
				defer skew(c.wrong, v.nodes()...)()
				if c.unheard {
					time.AfterFunc(3*time.Second, (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil)))
				}
				all(restore...)()
				time.Sleep(6 * time.Second)
				v.requireFleeting(0, "a minute after it has expired")
				watermark, err := v.registry.Watermark(v.within(serviceLimit))
				v.must(err)
				if lead := time.Until(time.UnixMicro(watermark.Micros)); lead > 2*time.Second {
					t.Errorf("cells expire %v early", lead)
				}
			})
		})
	}
}
