// Package e2e tests the tern program as its users run it: real processes, real
// sockets and real folders. It knows only what docs/using/cli.md says.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// timeout is how long anything may take. It only keeps a test from hanging.
const timeout = 2 * time.Minute

func TestMain(m *testing.M) {
	defer testkit.RemoveProgram()
	m.Run()
}

func binary(t *testing.T) string { return testkit.Program(t) }

// process is a program that a test has started. It is killed when the test ends.
type process struct {
	t              *testing.T
	cmd            *exec.Cmd
	stdout, stderr output // Complete once done is closed.
	done           chan struct{}
}

// output is what a process has printed so far. It may be read while the process runs.
type output struct {
	mu   sync.Mutex
	text bytes.Buffer // Guarded by mu.
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

func start(t *testing.T, dir string, env []string, argv ...string) *process {
	t.Helper()
	p := &process{t: t, cmd: exec.Command(argv[0], argv[1:]...), done: make(chan struct{})}
	p.cmd.Dir, p.cmd.Stdout, p.cmd.Stderr = dir, &p.stdout, &p.stderr
	p.cmd.Env = append([]string{"GORACE=atexit_sleep_ms=0"}, env...)
	if err := p.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer close(p.done)
		_ = p.cmd.Wait()
	}()
	t.Cleanup(func() {
		p.kill()
		checkLog(t, p.String(), p.stderr.String())
	})
	return p
}

// tern starts the program, with no environment and in an empty folder.
func tern(t *testing.T, args ...string) *process {
	t.Helper()
	return start(t, t.TempDir(), nil, append([]string{binary(t)}, args...)...)
}

func (p *process) String() string {
	return fmt.Sprintf("tern %.200s", strings.Join(p.cmd.Args[1:], " "))
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill()
	<-p.done
}

func (p *process) running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

func (p *process) exitCode() int {
	p.t.Helper()
	select {
	case <-p.done:
	case <-time.After(timeout):
		_ = p.cmd.Process.Signal(syscall.SIGQUIT)
		<-p.done
		p.t.Fatalf("%v did not end:\n%s", p, &p.stderr)
	}
	return p.cmd.ProcessState.ExitCode()
}

// succeeds waits for the process, and returns what it printed.
func (p *process) succeeds() string {
	p.t.Helper()
	if code := p.exitCode(); code != 0 {
		p.t.Fatalf("%v exited with %d:\n%s%s", p, code, &p.stdout, &p.stderr)
	}
	return p.stdout.String()
}

// fails waits for the process, whose complaint must have all the phrases.
func (p *process) fails(phrases ...string) {
	p.t.Helper()
	if code := p.exitCode(); code != 1 {
		p.t.Errorf("%v exited with %d, want 1:\n%s%s", p, code, &p.stdout, &p.stderr)
		return
	}
	contains(p.t, p.String(), p.stderr.String(), phrases...)
}

func (p *process) stops(signal os.Signal) {
	p.t.Helper()
	must(p.t, p.cmd.Process.Signal(signal))
	p.succeeds()
}

// checkLog fails the test if a program has crashed or raced.
func checkLog(t *testing.T, name, log string) {
	for _, sign := range []string{"DATA RACE", "panic: ", "fatal error: "} {
		if at := strings.Index(log, sign); at >= 0 {
			t.Errorf("%s:\n%.6000s", name, log[at:])
			return
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contains(t *testing.T, what, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%s does not say %q:\n%.2000s", what, phrase, text)
		}
	}
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s:\n got %v\nwant %v", what, got, want)
	}
}

func decode[T any](t *testing.T, text string) (v T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &v); err != nil {
		t.Fatalf("%v in %q", err, text)
	}
	return v
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// httpGet returns a status of zero if there is no answer.
func httpGet(addr, path string) (status int, body string) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+path, nil)
	if err != nil {
		return 0, err.Error()
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

// becomesHealthy waits until the node that p runs says so at addr.
func (p *process) becomesHealthy(addr string) *process {
	p.t.Helper()
	eventually(p.t, p.String()+" is healthy", func() bool {
		if !p.running() {
			p.t.Fatalf("%v ended:\n%s", p, &p.stderr)
		}
		status, _ := httpGet(addr, "/healthz")
		return status == http.StatusOK
	})
	return p
}
