package bench_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/app/cli"
	"github.com/terntables/tern/internal/app/local"
)

// The test binary stands in for tern whenever it is given a command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

// room bounds the clusters that run at a time. Each is many processes, and on a
// crowded machine the race detector can stop one for longer than a lease lasts.
var room = make(chan struct{}, 6)

// inParallel is t.Parallel for a test with a cluster.
func inParallel(t *testing.T) {
	t.Parallel()
	room <- struct{}{}
	t.Cleanup(func() { <-room })
}

func tern(t *testing.T, line string, more ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), os.Args[0], append(strings.Fields(line), more...)...)
	cmd.Env = append(os.Environ(), "TERN_CLUSTER=")
	return cmd
}

func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", cmd.Args[1:], err, out, &stderr)
	}
	return string(out)
}

// onCue runs cmd, and calls act when a line of its progress begins with cue.
func onCue(cmd *exec.Cmd, cue string, act func() error) (string, error) {
	var out, progress strings.Builder
	cmd.Stdout = &out
	stderr, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	for lines := bufio.NewScanner(stderr); err == nil && lines.Scan(); {
		if progress.WriteString(lines.Text() + "\n"); strings.HasPrefix(lines.Text(), cue) {
			err = act()
		}
	}
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		err = fmt.Errorf("%w\n%s%s", err, &progress, &out)
	}
	return out.String(), err
}

func lastLine(t *testing.T, out string) (result map[string]any) {
	t.Helper()
	out = strings.TrimSpace(out)
	if err := json.Unmarshal([]byte(out[strings.LastIndexByte(out, '\n')+1:]), &result); err != nil {
		t.Fatalf("%v in\n%s", err, out)
	}
	return result
}

func wantPositive(t *testing.T, result map[string]any, keys string) {
	t.Helper()
	for key := range strings.FieldsSeq(keys) {
		if v, ok := result[key].(float64); !ok || v <= 0 {
			t.Errorf("%s is %v", key, result[key])
		}
	}
}

func wantEmpty(t *testing.T, dir string) {
	t.Helper()
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func startCluster(t *testing.T) *local.Cluster { return startClusterWith(t, local.Options{}) }

func startClusterWith(t *testing.T, o local.Options) *local.Cluster {
	t.Helper()
	o.Dir = t.TempDir()
	cluster, err := local.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	return cluster
}
