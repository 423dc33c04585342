package testkit

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// TestPretendedBug does what TERN_PRETEND says, for the test below.
func TestPretendedBug(t *testing.T) {
	outcome := os.Getenv("TERN_PRETEND")
	if outcome == "" || KnownBug(t, 0) {
		return
	}
	switch outcome {
	case "error":
		t.Error("the wrong answer")
	case "panic":
		panic("the crash")
	}
}

func TestAKnownBugRunsAndFailsOnlyOnRequest(t *testing.T) {
	for _, c := range []struct {
		outcome, mode, says string
		passes              bool
	}{
		{"error", "", "> bugs_test.go", true},
		{"panic", "", "B0 failed as expected", true},
		{"pass", "", "B0 is open, but did not show", true},
		{"error", "fail", "the wrong answer", false},
		{"pass", "fail", "PASS", true},
	} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^TestPretendedBug$")
		cmd.Env = append(os.Environ(), "TERN_PRETEND="+c.outcome, "TERN_KNOWN_BUGS="+c.mode)
		output, err := cmd.CombinedOutput()
		if (err == nil) != c.passes || !strings.Contains(string(output), c.says) {
			t.Errorf("%+v: %v\n%s", c, err, output)
		}
	}
}
