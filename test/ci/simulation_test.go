package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestTheTestsThatThePlanNamesExist(t *testing.T) {
	t.Chdir("../..")
	packages, err := listPackages()
	testkit.Check(t, err)
	names := slices.Concat(alwaysRaced, longModels, cutByBudget)
	for name := range shards {
		names = append(names, name)
	}
	for _, name := range names {
		if !slices.ContainsFunc(packages, func(pkg goPackage) bool { _, _, found := findTest(packages, pkg.dir, name); return found }) {
			t.Errorf("race.go or simulation.go names %s, which is no test", name)
		}
	}
}

func TestTheLineThatASearchPrintsRunsTheFailedSubtestWithItsSeed(t *testing.T) {
	t.Chdir(t.TempDir())
	failure := &job{step: "test", dir: simulation, test: "TestA", log: "log"}
	testkit.Check(t, os.WriteFile("log", []byte("--- FAIL: TestA (1s)\n    --- FAIL: TestA/1.5 (1s)\n    --- FAIL: TestA/2 (1s)\n"), 0o600))
	testkit.Check(t, os.Mkdir(filepath.Dir(seedsFile), 0o700))
	testkit.Check(t, os.WriteFile(seedsFile, []byte("# A comment.\n"+seedLine(failure, 77)+"\n"), 0o600))
	p := planner{prepared: map[string]*job{}}
	jobs, err := p.listedSeeds([]goPackage{{dir: simulation, tests: []goTest{{name: "TestA"}}}})
	testkit.Check(t, err)
	if len(jobs) != 1 || !slices.Contains(jobs[0].env, "TERN_SEED=77") || !slices.Contains(jobs[0].argv, `-test.run=^TestA$/^1\.5$`) {
		t.Fatalf("the jobs are %+v", jobs)
	}
	if _, err := p.listedSeeds(nil); err == nil || !strings.Contains(err.Error(), "TestA") {
		t.Errorf("a line whose test has gone gives: %v", err)
	}
}
