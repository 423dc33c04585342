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

func TestMain(m *testing.M) {
	defer testkit.RemoveProgram()
	m.Run()
}

// runScript runs a script on the program under test.
func runScript(t *testing.T, name string) {
	t.Helper()
	judgeScript(t, name, t.Fatalf)
}

// judgeScript is runScript with the means to report that the bug shows.
func judgeScript(t *testing.T, name string, shows testkit.Errorf) {
	t.Helper()
	program := testkit.Program(t)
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
	if exit != nil && exit.ExitCode() == 1 {
		shows("%s: %v\n%s", name, failure, output)
	} else if failure != nil {
		t.Fatalf("%s: %v\n%s", name, failure, output)
	}
}
