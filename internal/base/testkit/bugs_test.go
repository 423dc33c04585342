package testkit

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// TestPretendedBug does what TERN_PRETEND says, for the test below.
func TestPretendedBug(t *testing.T) {
	for _, step := range strings.Fields(os.Getenv("TERN_PRETEND")) {
		switch step {
		case "stall":
			KnownBug(t, 0)("the stall")
		case "loss":
			t.Error("the loss")
		case "panic":
			panic("the crash")
		}
	}
}

func TestAKnownBugRunsAndFailsOnlyOnRequest(t *testing.T) {
	for _, c := range []struct {
		steps, mode, says string
		passes            bool
	}{
		{"stall", "", "B0 failed as expected: the stall", true},
		{"stall loss", "", "the loss", false},
		{"stall panic", "", "the crash", false},
		{"stall", "fail", "the stall", false},
		{"", "fail", "PASS", true},
	} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^TestPretendedBug$")
		cmd.Env = append(os.Environ(), "TERN_PRETEND="+c.steps, "TERN_KNOWN_BUGS="+c.mode)
		output, err := cmd.CombinedOutput()
		if (err == nil) != c.passes || !strings.Contains(string(output), c.says) {
			t.Errorf("%+v: %v\n%s", c, err, output)
		}
	}
}
