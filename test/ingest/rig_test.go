// Package ingest tests and measures `tern import` and `tern ingest` as users run them, with the real
// Apache Kafka, mosquitto and DuckDB. `bash .ci/tasks install_ingest` installs those.
package ingest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

const (
	// timeout is how long anything may take. It only keeps a test from hanging.
	timeout = 3 * time.Minute

	table, deadLetters = "readings", "readings-dead-letters"
)

func TestMain(m *testing.M) {
	defer testkit.RemoveProgram()
	m.Run()
}

// need skips a test on a machine that lacks a program, unless .ci/run has just installed that.
func need(t testing.TB, missing error) {
	t.Helper()
	if missing != nil && os.Getenv("TERN_INSTALLED") == "" {
		t.Skipf("%v: run 'bash .ci/tasks install_ingest'", missing)
	}
	testkit.Check(t, missing)
}

func program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		path, err = exec.LookPath("/usr/sbin/" + name)
	}
	need(t, err)
	return path
}

func installed(t testing.TB, path string) string {
	t.Helper()
	cache, err := os.UserCacheDir()
	if path = filepath.Join(cache, "tern", path); err == nil {
		_, err = os.Stat(path)
	}
	need(t, err)
	return path
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	testkit.Eventually(t, timeout, what, holds)
}

func contains(t testing.TB, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%q is not in:\n%.3000s", phrase, text)
		}
	}
}

func writeFile(t testing.TB, dir, name, text string) (path string) {
	path = filepath.Join(dir, name)
	testkit.Check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// process is a program that a test has started. It is killed when the test ends.
type process struct {
	testing.TB
	*testkit.Process
	log string
}

// start runs a program on some cores, or on any if none is named.
func start(t testing.TB, cores, dir string, env []string, argv ...string) *process {
	t.Helper()
	if cores != "" {
		argv = append([]string{"taskset", "-c", cores}, argv...)
	}
	log, err := os.CreateTemp(t.TempDir(), "")
	testkit.Check(t, err)
	defer func() { _ = log.Close() }()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, log, log
	cmd.Env = append([]string{"GORACE=atexit_sleep_ms=0", "PATH=" + os.Getenv("PATH")}, env...)
	p := &process{t, testkit.Start(t, cmd), log.Name()}
	t.Cleanup(func() {
		p.Kill()
		testkit.CheckLog(t, p.String(), p.output())
		if output := p.output(); t.Failed() {
			t.Logf("the output of %.300v ends:\n%s", strings.Join(argv, " "), output[max(0, len(output)-1000):])
		}
	})
	return p
}

func (p *process) output() string {
	text, _ := os.ReadFile(p.log)
	return string(text)
}

func (p *process) says(phrase string) bool { return strings.Contains(p.output(), phrase) }

// until waits for something that the process is to bring about.
func (p *process) until(what string, holds func() bool) {
	p.Helper()
	eventually(p, what, func() bool {
		if !p.Running() {
			p.Fatalf("%v ended before %s", p.Cmd.Args, what)
		}
		return holds()
	})
}

// exits waits for the process to end with a code, and to have said the phrases.
func (p *process) exits(code int, phrases ...string) (output string) {
	p.Helper()
	if got := p.Wait(timeout); got != code {
		p.Fatalf("%v exited with %d, want %d", p.Cmd.Args, got, code)
	}
	contains(p, p.output(), phrases...)
	return p.output()
}

func (p *process) stop(phrases ...string) {
	p.Helper()
	testkit.Check(p, p.Cmd.Process.Signal(syscall.SIGTERM))
	p.exits(0, phrases...)
}

// rig is a cluster, and a folder to run commands in.
type rig struct {
	testing.TB
	cluster *local.Cluster
	client  *tern.Client
	dir     string
	env     []string
	cores   string // Of the commands.
}

func newRig(t testing.TB, o local.Options) *rig {
	o.Binary, o.Dir = cmp.Or(o.Binary, os.Getenv("TERN_NODE_BINARY"), testkit.Program(t)), cmp.Or(o.Dir, t.TempDir())
	cluster, err := local.Start(t.Context(), o)
	testkit.Check(t, err)
	r := &rig{TB: t, cluster: cluster, dir: t.TempDir(), env: []string{"TERN_CLUSTER=" + cluster.ManifestPath()}}
	t.Cleanup(func() {
		r.killCluster()
		cluster.Stop()
	})
	r.client, err = cluster.Connect(t.Context())
	testkit.Check(t, err)
	t.Cleanup(r.client.Close)
	return r
}

// tern takes a command that has no space within an argument.
func (r *rig) tern(format string, args ...any) *process {
	r.Helper()
	return start(r.TB, r.cores, r.dir, r.env, slices.Concat([]string{testkit.Program(r)}, strings.Fields(fmt.Sprintf(format, args...)))...)
}

func (r *rig) killCluster() {
	for _, n := range r.cluster.Nodes {
		_ = r.cluster.Signal(n.Name, syscall.SIGKILL) // It may be dead already.
	}
	for _, n := range r.cluster.Nodes {
		testkit.Check(r, r.cluster.Kill(n.Name))
	}
}

// restartCluster starts all the nodes before it waits for any, since they need each other.
func (r *rig) restartCluster() {
	ended, cancel := context.WithCancel(r.Context())
	cancel()
	for _, n := range r.cluster.Nodes {
		_ = r.cluster.Restart(ended, n.Name)
	}
	for _, n := range r.cluster.Nodes {
		eventually(r, n.Name+" is healthy", func() bool { return r.cluster.Healthy(r.Context(), n) == nil })
	}
}

// runningBridge is a `tern ingest` that serves its metrics.
type runningBridge struct {
	*process
	http string
}

func (r *rig) bridge(format string, args ...any) runningBridge {
	r.Helper()
	b := runningBridge{http: testkit.Addr(r)}
	b.process = r.tern("%s --http %s", fmt.Sprintf(format, args...), b.http)
	b.until("the bridge runs", func() bool { return b.says("writing what arrives") })
	return b
}

func (b runningBridge) metrics() string {
	b.Helper()
	response, err := http.Get("http://" + b.http + "/metrics")
	testkit.Check(b, err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	testkit.Check(b, err)
	return string(text)
}

func (b runningBridge) metric(series string) float64 {
	b.Helper()
	text := b.metrics()
	_, rest, _ := strings.Cut(text, "\n"+series+" ")
	number, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		b.Fatalf("there is no %s in:\n%s", series, text)
	}
	return value
}

func (b runningBridge) written() int { return int(b.metric("tern_ingest_written_total")) }

// writesOn waits until the bridge has written some more.
func (b runningBridge) writesOn() {
	b.Helper()
	before := b.written()
	b.until("the bridge writes", func() bool { return b.written() > before+500 })
}
