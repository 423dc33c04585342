package sim

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// B105. It showed only with -race.
func TestBugTheRaceDetectorLeavesOutMostScenarios(t *testing.T) {
	for name, run := range map[string]func(t *testing.T, ran *bool){
		"on the stage": func(t *testing.T, ran *bool) { onStage(t, calm(), func(*stage) { *ran = true }) },
		"on clocks":    func(t *testing.T, ran *bool) { onClocks(t, calm(), func(*versions) { *ran = true }) },
	} {
		ran := false
		t.Run(name, func(t *testing.T) { run(t, &ran) })
		t.Cleanup(func() {
			if !ran {
				t.Errorf("a scenario %s was not run", name)
			}
		})
	}
}

// What is left of B105 in this package. It shows only with -race or -short.
func TestBugTheRaceDetectorRunsFewerTrials(t *testing.T) {
	if testkit.KnownBug(t, 105) {
		return
	}
	if budget() < runsPerCore {
		t.Errorf("the budget is %d trials, and a plain run has %d for each core", budget(), runsPerCore)
	}
}
