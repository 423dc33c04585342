package node

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

// B83: a master of `tern up` that had started afresh outlived its parent, and kept its folder locked.
func TestBugAProcessThatStartsAfreshOutlivesItsParent(t *testing.T) {
	const stage = "TERN_TEST_STAGE"
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	switch os.Getenv(stage) {
	case "":
		runtime.LockOSThread() // The child dies with this thread.
		defer runtime.UnlockOSThread()
		child := exec.CommandContext(t.Context(), program, "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), stage+"=first"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if out, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	case "first":
		t.Setenv(stage, "afresh")
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if syscall.Gettid() != os.Getpid() {
			t.Fatal(execAgain(program))
		}
		failed := make(chan error)
		go func() { failed <- execAgain(program) }() // On another thread than the first.
		t.Fatal(<-failed)
	default:
		if deathSignal != int32(syscall.SIGKILL) {
			t.Errorf("it is sent signal %d when its parent dies", deathSignal)
		}
	}
}
