package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// Under the detector some tests are smaller, more patient or skipped, and those with a fake clock have one thread.
func TestEveryTestRunsInFullWithoutTheRaceDetector(t *testing.T) {
	t.Chdir("../..")
	steps := slices.DeleteFunc(slices.Clone(allSteps), func(step string) bool { return step == "mutants" }) // To plan those takes a build.
	jobs, _, err := plan(options{steps: steps, trials: fullTrials, count: 1, sample: defaultSample}, t.TempDir(), nil)
	testkit.Check(t, err)
	inFull := map[string]bool{}
	for _, j := range jobs {
		if j.test == "" || slices.Contains(j.needs[0].argv, "-race") || slices.Contains(j.argv, "-test.short") {
			continue
		}
		hasBudget := j.dir != simulation || slices.Contains(j.argv, fmt.Sprint("-budget=", fullTrials))
		inFull[j.dir+" "+j.test] = hasBudget && j.threads == 0 && slices.Contains(j.env, "TERN_SLOW=1")
	}
	packages, err := listPackages()
	testkit.Check(t, err)
	for _, pkg := range packages {
		for _, test := range pkg.tests {
			if name := pkg.dir + " " + test.name; !inFull[name] {
				t.Errorf("no job runs %s in full", name)
			}
		}
	}
}
