package sim

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// fingerprintLine is what simulate logs with -fingerprint.
var fingerprintLine = regexp.MustCompile(`fingerprint of (\S+): (\w+)`)

// fingerprints runs tests in another process, and returns a hash of each trial's whole trace, by the name of its test.
func fingerprints(t *testing.T, pattern string, args ...string) map[string][]string {
	out, err := exec.CommandContext(t.Context(), os.Args[0], append(args, "-test.v", "-fingerprint", "-test.run", pattern)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	found := map[string][]string{}
	for _, match := range fingerprintLine.FindAllStringSubmatch(string(out), -1) {
		found[match[1]] = append(found[match[1]], match[2])
	}
	if len(found) == 0 {
		t.Fatalf("%s had no trial:\n%s", pattern, out)
	}
	return found
}

// A trial must take the same steps at the same times whether it follows others in a process, or runs alone as repetition has it.
func TestASeedRepeatsItsRun(t *testing.T) {
	if !world.Seeded() {
		t.Skip("it needs the seeded runtime: see docs/developing/simulation.md")
	}
	for test, count := range map[string]int{
		"TestSchedules": 4, "TestLastingFaults": 2, "TestSchedulesThroughRelays": 2, "TestTheVaultThroughSchedules": 8,
		"TestExpiryUnderRandomClocks": 1, "TestEveryOffsitePointRestores": 2, "TestEveryStep/split": len(protocols) * 2,
		"TestNothingIsCollectedWhileAnythingIsInDoubt": 1, "TestSchedulesThroughGateways": 2,
	} {
		t.Run(test, func(t *testing.T) {
			seen := map[string]string{}
			for name, want := range fingerprints(t, runPattern(test), fmt.Sprint("-runs=", count)) {
				if other, same := seen[want[0]]; same {
					t.Errorf("%s and %s took the same steps", name, other)
				}
				if seen[want[0]] = name; name == test { // A rehearsal, which the runs of its subtests repeat.
					continue
				}
				if got := fingerprints(t, runPattern(name))[name]; !slices.Equal(got, want) {
					t.Errorf("with TERN_SEED=%d, %s took other steps alone than after others: compare two runs with -trace", testkit.FirstSeed(), name)
				}
			}
		})
	}
}
