package servermgr

import (
	"testing"

	"github.com/terntables/tern/internal/meta/registry"
)

func TestStallsOfManyServersHaveASharedCause(t *testing.T) {
	for _, c := range []struct {
		unsteady, servers int
		shared            bool
	}{{1, 3, false}, {1, 2, false}, {12, 600, false}, {3, 3, true}, {2, 3, true}, {200, 600, true}, {1, 1, true}} {
		if got := isSharedStall(c.unsteady, c.servers); got != c.shared {
			t.Errorf("with %d of %d servers unsteady, shared is %v", c.unsteady, c.servers, got)
		}
	}
}

func TestASettlingServerKeepsItsTabletsOrStaysEmpty(t *testing.T) {
	for _, hasTablets := range []bool{false, true} {
		if got := mustBeEmpty(registry.Unsteady{Settling: true}, hasTablets, false); got == hasTablets {
			t.Errorf("it has tablets: %v; it must be empty: %v", hasTablets, got)
		}
	}
}

// B535.
func TestStallsThatAreOverShieldNoOtherServer(t *testing.T) {
	for _, over := range []bool{false, true} {
		if shared := isSharedStall(unsteadyNow([]registry.Unsteady{{Stalling: true}, {Settling: true, Calm: over}}), 5); shared == over {
			t.Errorf("the other's stalls are over: %v; the cause counts as shared: %v", over, shared)
		}
	}
}
