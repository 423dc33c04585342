// Mutants shows that the simulation's checks can fail. It plants each bug
// in its own build of package sim, and requires that the tests notice. The source is
// replaced only for the compiler, so Tern has no switch that turns a safeguard off.
//
// Run it from the module's root. With arguments, it plants only the bugs so named.
// The name "none" is the control, in which the tests must pass, and -list prints all the names.
//
//	go run ./test/sim/mutants
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// schedulesToTry is far more than any bug needs. The vault gets a quarter, and its
	// rarest bug shows in about one of 15. The run ends at the first failure.
	schedulesToTry = 2048
	// controlSchedules are enough to show that schedules do not fail by themselves.
	controlSchedules = 30
	controlsAtOnce   = 8
	// coresPerMutant is about as many as a build keeps busy, and building takes most of the time.
	coresPerMutant = 4
	controlName    = "none"
	// unoptimizedTests shortens the build. It applies to package sim alone.
	unoptimizedTests = "-gcflags=-N -l"
	// hangLimit is long, since .ci/run gives a planted bug a low priority.
	hangLimit = "1h"
)

// complaint is the first thing that a failed test says.
var complaint = regexp.MustCompile(`--- FAIL: (\S+).*\n\s+\w+_test\.go:\d+: (.{1,120})`)

func main() {
	if slices.Equal(os.Args[1:], []string{"-list"}) {
		fmt.Println(controlName)
		for _, m := range mutants {
			fmt.Println(m.name)
		}
		return
	}
	named := func(name string) bool { return len(os.Args) == 1 || slices.Contains(os.Args[1:], name) }
	if named(controlName) {
		if err := control(); err != nil {
			fmt.Println("FAILED:", err)
			os.Exit(1)
		}
	}
	var planting errgroup.Group
	planting.SetLimit((runtime.GOMAXPROCS(0) + coresPerMutant - 1) / coresPerMutant)
	planted := 0
	for _, m := range mutants {
		if !named(m.name) {
			continue
		}
		planted++
		planting.Go(func() error {
			var report strings.Builder
			err := m.try(&report)
			if err != nil {
				fmt.Fprintln(&report, "  FAILED:", err)
			}
			fmt.Printf("%s\n%s", m.name, &report)
			return err
		})
	}
	if planting.Wait() != nil || planted == 0 && !named(controlName) {
		os.Exit(1)
	}
}

// seededRuntime returns the path of its overlay. On that runtime, a bug is caught by the same trial every time.
var seededRuntime = sync.OnceValues(func() (string, error) {
	generate := exec.Command("go", "run", "./test/sim/overlay")
	generate.Stderr = os.Stderr
	path, err := generate.Output()
	return strings.TrimSpace(string(path)), err
})

// control requires that the tests pass when there is no bug to catch. Each has a process, since one uses only a core.
func control() (err error) {
	overlay, err := seededRuntime()
	if err != nil {
		return err
	}
	folder, err := os.MkdirTemp("", "tern-mutant-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(folder)) }()
	program := filepath.Join(folder, "sim.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", overlay, "-o", program, "./test/sim").CombinedOutput(); err != nil {
		return fmt.Errorf("the tests do not build: %w\n%s", err, out)
	}
	var tests []string
	for _, m := range mutants {
		tests = append(tests, m.caughtBy...)
	}
	slices.Sort(tests)
	var running errgroup.Group
	running.SetLimit(controlsAtOnce)
	for _, test := range slices.Compact(tests) {
		running.Go(func() error {
			if out, err := runTest(program, test, controlSchedules); err != nil {
				return fmt.Errorf("%s fails with no bug planted: %w\n%s", test, err, out)
			}
			return nil
		})
	}
	return running.Wait()
}

func runTest(program, test string, schedules int) ([]byte, error) {
	return exec.Command(program, "-test.run", "^"+test+"$", "-test.failfast", "-test.timeout", hangLimit, "-runs", fmt.Sprint(schedules)).CombinedOutput()
}

func (m mutant) try(report *strings.Builder) (err error) {
	folder, err := os.MkdirTemp("", "tern-mutant-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(folder)) }()
	tests, err := m.build(folder)
	if err != nil {
		return err
	}
	for _, test := range m.caughtBy {
		out, err := runTest(tests, test, schedulesToTry)
		if err == nil {
			return fmt.Errorf("%s does not catch it", test)
		}
		// A panic would say nothing of the checks.
		said := complaint.FindSubmatch(out)
		if said == nil {
			return fmt.Errorf("%s failed, but not by a check: %w\n%s", test, err, out)
		}
		fmt.Fprintf(report, "  caught by %s: %s\n", said[1], said[2])
	}
	return nil
}

// plant returns the mutant's file, with the bug in it.
func (m mutant) plant(root string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(root, m.file))
	if err != nil {
		return nil, err
	}
	if n := bytes.Count(source, []byte(m.old)); n != 1 {
		return nil, fmt.Errorf("%s has %q %d times, not once: bring test/sim/mutants/mutants.go up to date", m.file, m.old, n)
	}
	return []byte(strings.Replace(string(source), m.old, m.new, 1)), nil
}

// build returns the path of a test program that has the bug.
func (m mutant) build(folder string) (string, error) {
	source, err := m.plant(".")
	if err != nil {
		return "", err
	}
	planted, overlay, tests := filepath.Join(folder, "planted.go"), filepath.Join(folder, "overlay.json"), filepath.Join(folder, "sim.test")
	var files struct{ Replace map[string]string }
	seeded, err := seededRuntime()
	if err != nil {
		return "", err
	}
	replacements, err := os.ReadFile(seeded)
	if err = errors.Join(err, json.Unmarshal(replacements, &files)); err != nil {
		return "", err
	}
	files.Replace[m.file] = planted
	replacements, err = json.Marshal(files)
	if err := errors.Join(err, os.WriteFile(planted, source, 0o600), os.WriteFile(overlay, replacements, 0o600)); err != nil {
		return "", err
	}
	compile := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", unoptimizedTests, "-overlay", overlay, "-o", tests, "./test/sim")
	if out, err := compile.CombinedOutput(); err != nil {
		return "", fmt.Errorf("it does not build: %w\n%s", err, out)
	}
	return tests, nil
}
