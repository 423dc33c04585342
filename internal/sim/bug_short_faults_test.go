package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
)

// longestFault bounds each fault of TestSchedules. TestLastingFaults has longer ones.
const longestFault = 12 * time.Second

// scenariosUnderRace says whether onStage runs under the race detector.
const scenariosUnderRace = false

// What is left of B105.
func TestBugTheRaceDetectorSeesNoScenario(t *testing.T) {
	if testkit.KnownBug(t, 105) {
		return
	}
	if !scenariosUnderRace {
		t.Error("the fixed scenarios are skipped under the race detector")
	}
}
