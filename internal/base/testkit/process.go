package testkit

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Process is a program that a test runs in the background.
type Process struct {
	Cmd *exec.Cmd
	// Done is closed when the process has exited. Its output and Cmd.ProcessState are then complete.
	Done chan struct{}
	// Stdout and Stderr each stay empty if Cmd sends that stream elsewhere.
	Stdout, Stderr Output

	t testing.TB
}

// Start starts a command. The caller must see that it ends, in a cleanup at the latest.
func Start(t testing.TB, cmd *exec.Cmd) *Process {
	t.Helper()
	p := &Process{Cmd: cmd, Done: make(chan struct{}), t: t}
	if cmd.Stdout == nil {
		cmd.Stdout = &p.Stdout
	}
	if cmd.Stderr == nil {
		cmd.Stderr = &p.Stderr
	}
	cmd.WaitDelay = time.Minute // A script's children outlive it, and keep its output open.
	Check(t, cmd.Start())
	go func() {
		defer close(p.Done)
		_ = cmd.Wait()
	}()
	return p
}

func (p *Process) String() string {
	return fmt.Sprintf("%s %.300s", filepath.Base(p.Cmd.Args[0]), strings.Join(p.Cmd.Args[1:], " "))
}

// Running reports whether the process has yet to exit.
func (p *Process) Running() bool {
	select {
	case <-p.Done:
		return false
	default:
		return true
	}
}

// Kill sends SIGKILL, and waits until the process has exited.
func (p *Process) Kill() {
	_ = p.Cmd.Process.Kill() // It may have exited already.
	<-p.Done
}

// Terminate sends SIGTERM, and waits until the process has exited.
func (p *Process) Terminate() {
	_ = p.Cmd.Process.Signal(syscall.SIGTERM)
	<-p.Done
}

// Wait returns the exit code. A process that still runs after the timeout is made to print its goroutines, and ends the test.
func (p *Process) Wait(timeout time.Duration) int {
	p.t.Helper()
	select {
	case <-p.Done:
	case <-time.After(timeout):
		const dumpTimeout = 10 * time.Second // A program that is not Go's may outlive SIGQUIT.
		_ = p.Cmd.Process.Signal(syscall.SIGQUIT)
		defer time.AfterFunc(dumpTimeout, p.Kill).Stop()
		<-p.Done
		p.t.Fatalf("%v did not end:\n%s", p, &p.Stderr)
	}
	return p.Cmd.ProcessState.ExitCode()
}

// Output is what a process has printed so far. It may be read while the process runs.
type Output struct {
	mu   sync.Mutex
	text bytes.Buffer // Guarded by mu.
}

func (o *Output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *Output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

// CheckLog fails the test if a program's output shows that it has crashed or raced.
func CheckLog(t testing.TB, name, log string) {
	for _, sign := range []string{"DATA RACE", "panic: ", "fatal error: "} {
		if at := strings.Index(log, sign); at >= 0 {
			t.Errorf("%s:\n%.6000s", name, log[at:])
			return
		}
	}
}

// Eventually polls a condition every 20 ms, and ends the test if it does not hold within the timeout.
func Eventually(t testing.TB, timeout time.Duration, what string, holds func() bool) {
	t.Helper()
	began := time.Now()
	for ; !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > timeout {
			t.Fatalf("waited in vain until %s", what)
		}
	}
	NoteIfClose(t, began, timeout)
}

// NoteIfClose logs a wait that has taken over half of its limit. Such a test is the next to fail by chance.
func NoteIfClose(t testing.TB, began time.Time, limit time.Duration) {
	t.Helper()
	if took := time.Since(began); took > limit/2 {
		t.Logf("a close call: %.1f s of %v", took.Seconds(), limit)
	}
}
