// Package bugs runs the shell scripts that show bugs through the command line.
package bugs

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// cannotJudge is a script's exit code if it could not set its case up. It exits with 1 if the bug shows.
const cannotJudge = 2

// runScript runs a script on the program that TERN_BINARY names, or else on a new build.
func runScript(t *testing.T, name string) {
	t.Helper()
	program := os.Getenv("TERN_BINARY")
	if program == "" {
		program = filepath.Join(t.TempDir(), "tern")
		output, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, "../../cmd/tern").CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	log, err := os.Create(filepath.Join(t.TempDir(), "log")) // With a pipe, Run would wait for the script's children too.
	testkit.Check(t, err)
	defer func() { _ = log.Close() }()
	// A background job ignores SIGINT, and so would a script's programs. They inherit no handler, so with one they get the default.
	if signal.Ignored(os.Interrupt) {
		signal.Notify(make(chan os.Signal, 1), os.Interrupt)
	}
	script := exec.Command("bash", filepath.Join("scripts", name), program)
	script.Stdout, script.Stderr = log, log
	failure := script.Run()
	output, err := os.ReadFile(log.Name())
	testkit.Check(t, err)

	var exit *exec.ExitError
	if errors.As(failure, &exit) && exit.ExitCode() == cannotJudge && os.Geteuid() != 0 {
		t.Skipf("%s could not judge, and may need root:\n%s", name, output)
	}
	if failure != nil {
		t.Fatalf("%s: %v\n%s", name, failure, output)
	}
}
