package testkit

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	// knownBugLimit ends an expected failure that hangs.
	knownBugLimit = 12 * time.Minute
	// knownBugLines is how much of an expected failure's output is logged.
	knownBugLines = 12
)

// Slow skips a test that takes minutes or gigabytes, unless TERN_SLOW is set.
// `.ci/run bugs` runs every test that calls it.
func Slow(t *testing.T) {
	t.Helper()
	if os.Getenv("TERN_SLOW") == "" {
		t.Skip("it is slow: set TERN_SLOW=1, or use .ci/run bugs")
	}
}

// KnownBug marks a top-level test as expected to fail, because of an open bug in docs/known-issues.md:
//
//	if testkit.KnownBug(t, 17) {
//		return
//	}
//
// It runs the test in a process of its own, since the bug may be a panic or a hang, logs the outcome and
// returns true. The test then passes whatever the outcome was, because some bugs do not show in every run.
// With TERN_KNOWN_BUGS=fail it only returns false, so that the test runs and fails like any other.
func KnownBug(t *testing.T, number int) bool {
	t.Helper()
	if os.Getenv("TERN_KNOWN_BUGS") == "fail" {
		return false
	}
	output, err := runAlone(t)
	switch {
	case err != nil:
		t.Logf("B%d failed as expected (%v):\n%s", number, err, lastLines(output, knownBugLines))
	case bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")):
		t.Logf("B%d is open, but did not show in this run", number)
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Skipf("B%d could not be tried:\n%s", number, lastLines(output, knownBugLines))
	default:
		t.Errorf("the test of B%d gave no verdict:\n%s", number, lastLines(output, knownBugLines))
	}
	return true
}

// runAlone runs the test in another process. It leaves no process or temporary file behind, even after a panic.
func runAlone(t *testing.T) ([]byte, error) {
	program, err := os.Executable()
	Check(t, err)
	temp, err := os.MkdirTemp("", "bug") // The names of t.TempDir are too long for a Unix socket inside them.
	Check(t, err)
	defer func() { _ = os.RemoveAll(temp) }()

	ctx, cancel := context.WithTimeout(t.Context(), knownBugLimit)
	defer cancel()
	var output bytes.Buffer
	cmd := exec.CommandContext(ctx, program, "-test.v", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
	cmd.Env = append(os.Environ(), "TERN_KNOWN_BUGS=fail", "TMPDIR="+temp)
	cmd.Stdout, cmd.Stderr = &output, &output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.WaitDelay = time.Second
	Check(t, cmd.Start())
	err = cmd.Wait()
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
	return output.Bytes(), err
}

// lastLines quotes the end of a test's output, so that no tool takes it for this test's own verdict.
func lastLines(output []byte, n int) string {
	var quoted []string
	for line := range strings.Lines(string(output)) {
		line = strings.TrimSpace(line)
		if line != "FAIL" && !strings.HasPrefix(line, "--- ") && !strings.HasPrefix(line, "=== ") {
			quoted = append(quoted, "> "+line[:min(len(line), 300)])
		}
	}
	return strings.Join(quoted[max(0, len(quoted)-n):], "\n")
}
