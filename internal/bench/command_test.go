package bench_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/cli"
	"github.com/terntables/tern/internal/local"
)

// The test binary stands in for tern whenever it is given a command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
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

const tinyFleet = "bench fleet --json --seed 5 --devices 6 --tablets 3 --rate 4000 --seconds 1 --idle 0.05"

func TestFleetOnItsOwnCluster(t *testing.T) {
	for _, variant := range []string{"--api native", "--api bigtable", "--messy --api native", "--messy --api bigtable"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			result := lastLine(t, output(t, tern(t, tinyFleet+" "+variant, "--dir", dir)))
			wantPositive(t, result, "readings_per_s scans_per_s scan_p99_ms batch_p99_ms stored_bytes_per_reading fill_readings_per_s idle_scan_p50_ms")
			if _, err := os.Stat("/proc/self/stat"); err == nil {
				wantPositive(t, result, "cpu_s_per_million peak_memory_gib client_cpu_s_per_million")
			}
			if _, ok := result["max_files_per_read"].(float64); !ok || result["ok"] != true {
				t.Errorf("got %v", result)
			}
			wantEmpty(t, dir)
		})
	}
}

func TestInterruptRemovesTheCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cmd := tern(t, tinyFleet+" --seconds 600", "--dir", dir)
	stderr, err := cmd.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "fill   100%") {
			_ = cmd.Process.Signal(os.Interrupt)
		}
	}
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 1 {
		t.Errorf("it ended with %v", err)
	}
	wantEmpty(t, dir)
}

func startCluster(t *testing.T) *local.Cluster {
	t.Helper()
	cluster, err := local.Start(t.Context(), local.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	return cluster
}

func TestFleetOnAGivenCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	// The second run takes the same table name, so the first must have dropped it.
	byFile := lastLine(t, output(t, tern(t, tinyFleet, "--cluster", cluster.ManifestPath())))
	byAddress := lastLine(t, output(t, tern(t, tinyFleet, "--masters", cluster.Seeds()[0])))
	if _, err := os.Stat("/proc/self/stat"); err == nil {
		wantPositive(t, byFile, "cpu_s_per_million peak_memory_gib")
	}
	wantPositive(t, byAddress, "readings_per_s stored_bytes_per_reading")
	for _, key := range []string{"cpu_s_per_million", "disk_bytes_per_byte", "peak_memory_gib"} {
		if v, ok := byAddress[key]; !ok || v != nil {
			t.Errorf("%s is %v, though no process is known", key, v)
		}
	}
}

func TestBadFlagsFailWithJSON(t *testing.T) {
	for _, flags := range []string{"--api thrift", "--devices 0", "--rate -1", "--seconds NaN", "--client-cpus x", "--disturb x", "--steps 5"} {
		out, err := tern(t, tinyFleet+" "+flags).Output()
		result := lastLine(t, string(out))
		if message, _ := result["error"].(string); err == nil || result["ok"] != false || !strings.Contains(message, strings.Fields(flags)[0]) {
			t.Errorf("%s: got %v, %v", flags, result, err)
		}
	}
}

func TestDemoRunsTwiceAndItsSuggestionsWork(t *testing.T) {
	t.Parallel()
	file := startCluster(t).ManifestPath()
	output(t, tern(t, "demo --devices 5 --cluster", file))
	shown, next, _ := strings.Cut(output(t, tern(t, "demo --devices 5 --cluster", file)), "Try next:\n")
	if !strings.Contains(shown, "█") || next == "" {
		t.Errorf("got\n%s", shown)
	}
	for line := range strings.Lines(next) {
		command := strings.NewReplacer("  tern ", "", "'", "").Replace(line)
		if output(t, tern(t, command, "--cluster", file)) == "" {
			t.Errorf("%s printed nothing", line)
		}
	}
}
