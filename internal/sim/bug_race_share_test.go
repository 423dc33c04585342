package sim

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

// What is left of B105. It shows only with -race.
func TestBugTheRaceDetectorLeavesOutMostScenarios(t *testing.T) {
	if testkit.KnownBug(t, 105) {
		return
	}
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
