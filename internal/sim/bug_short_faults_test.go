package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
)

// longestFault bounds each fault of a random schedule.
const longestFault = 12 * time.Second

// What is left of B105. The guarantees speak of a server that is paused for 30 s, and only fixed scenarios have one.
func TestBugNoScheduleHasALongFault(t *testing.T) {
	if testkit.KnownBug(t, 105) {
		return
	}
	if longestFault < 30*time.Second {
		t.Errorf("no fault lasts over %v", longestFault)
	}
}
