// Package e2e tests the tern program as its users run it: real processes, real
// sockets and real folders. It knows only what docs/using/cli.md says.
package e2e

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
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
	*testkit.Process
	t *testing.T
}

func start(t *testing.T, dir string, env []string, argv ...string) *process {
	t.Helper()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = dir, append([]string{"GORACE=atexit_sleep_ms=0"}, env...)
	p := &process{testkit.Start(t, cmd), t}
	t.Cleanup(func() {
		p.Kill()
		testkit.CheckLog(t, p.String(), p.Stderr.String())
	})
	return p
}

// tern starts the program, with no environment and in an empty folder.
func tern(t *testing.T, args ...string) *process {
	t.Helper()
	return start(t, t.TempDir(), nil, append([]string{binary(t)}, args...)...)
}

func (p *process) exitCode() int {
	p.t.Helper()
	return p.Wait(timeout)
}

// succeeds waits for the process, and returns what it printed.
func (p *process) succeeds() string {
	p.t.Helper()
	if code := p.exitCode(); code != 0 {
		p.t.Fatalf("%v exited with %d:\n%s%s", p, code, &p.Stdout, &p.Stderr)
	}
	return p.Stdout.String()
}

// fails waits for the process, whose complaint must have all the phrases.
func (p *process) fails(phrases ...string) {
	p.t.Helper()
	if code := p.exitCode(); code != 1 {
		p.t.Errorf("%v exited with %d, want 1:\n%s%s", p, code, &p.Stdout, &p.Stderr)
		return
	}
	contains(p.t, p.String(), p.Stderr.String(), phrases...)
}

func (p *process) stops(signal os.Signal) {
	p.t.Helper()
	must(p.t, p.Cmd.Process.Signal(signal))
	p.succeeds()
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
	testkit.Eventually(t, timeout, what, holds)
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
		if !p.Running() {
			p.t.Fatalf("%v ended:\n%s", p, &p.Stderr)
		}
		status, _ := httpGet(addr, "/healthz")
		return status == http.StatusOK
	})
	return p
}

// servedStatus returns the first status that does not merely await the servers' word that they serve every tablet.
func (c *cluster) servedStatus() (status string) {
	c.t.Helper()
	eventually(c.t, "the status counts every tablet as served", func() bool {
		status = c.run("status")
		return !strings.HasPrefix(status, "NOT ALL IS SERVED")
	})
	return status
}
