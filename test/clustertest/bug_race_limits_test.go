package clustertest_test

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// What is left of B105 in this package. It shows only with -race.
func TestBugTheRaceDetectorHasFewerStepsAndMorePatience(t *testing.T) {
	if testkit.KnownBug(t, 105) {
		return
	}
	if modelSteps < 1200 || timeout > 2*time.Minute {
		t.Errorf("the model test has %d steps, and a test may take %v", modelSteps, timeout)
	}
}
