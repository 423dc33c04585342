package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// B571.
func TestBugADrainIsRefusedJustAfterAServerHasJoined(t *testing.T) {
	s := calm()
	s.Servers = 2
	simulate(t, s, func(tr *trial) {
		old, added := tr.servers[0], tr.servers[1]
		added.kill()
		time.Sleep(20 * time.Second)
		var called atomic.Bool
		tr.Intercept(func(s world.Step) world.Fate {
			if s.To == added.Host && slices.Contains(hostsOf(tr.masters...), s.Host) {
				called.Store(true)
				return world.Tardy
			}
			return world.Proceed
		})
		for added.start(); !called.Load(); {
			time.Sleep(time.Millisecond)
		}
		_, err := tr.admin.Drain(tr.within(serviceLimit), old.Name)
		tr.must(err)
	})
}
