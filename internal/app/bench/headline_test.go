package bench_test

import (
	"os"
	"runtime"
	"strings"
	"testing"
)

const tinyFleet = "bench fleet --json --seed 5 --devices 6 --tablets 3 --rate 4000 --seconds 1 --idle 0.05"

func TestFleetOnItsOwnCluster(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"--api native", "--api bigtable", "--messy --api native", "--messy --api bigtable"} {
		t.Run(variant, func(t *testing.T) {
			inParallel(t)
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
	inParallel(t)
	dir := t.TempDir()
	cmd := tern(t, tinyFleet+" --seconds 600", "--dir", dir)
	if _, err := onCue(cmd, "fill   100%", func() error { return cmd.Process.Signal(os.Interrupt) }); cmd.ProcessState.ExitCode() != 1 {
		t.Errorf("it ended with %v", err)
	}
	wantEmpty(t, dir)
}

func TestFleetOnAGivenCluster(t *testing.T) {
	inParallel(t)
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
	for _, flags := range []string{"--api thrift", "--devices 0", "--rate -1", "--seconds NaN", "--client-cpus x", "--disturb x", "--steps 5", "--expiry 5"} {
		out, err := tern(t, tinyFleet+" "+flags).Output()
		result := lastLine(t, string(out))
		if message, _ := result["error"].(string); err == nil || result["ok"] != false || !strings.Contains(message, strings.Fields(flags)[0]) {
			t.Errorf("%s: got %v, %v", flags, result, err)
		}
	}
}

// A disturbance has a little under half of --seconds in which to begin, and a
// process on a busy machine can stand still for one of them.
func TestFleetVariants(t *testing.T) {
	t.Parallel()
	const small = "bench fleet --json --seed 5 --devices 6 --tablets 3 --idle 0.05 --seconds 1 "
	for _, c := range []struct{ flags, object, keys string }{
		{"--unbatched --messy --rate 500", "", "batch_p99_ms scans lone_write_p50_ms zstd_bytes_per_reading"},
		{"--many-devices --steps 2000,4000", "", "rows_read_back"},
		{"--writes-only --devices 100 --rate 4000", "", "chatty_rows_read_back"},
		{"--long --rate 4000", "long", "expiry_s edge_scans"},
		{"--cold --rate 4000", "cold", "block_cache_bytes peak_memtable_bytes"},
		{"--disturb kill-server --rate 4000", "disturb", "tablets_back_s"},
		{"--disturb export --rate 4000 --seconds 5", "disturb", "lasted_s"},
		{"--disturb flood --rate 4000 --seconds 5", "disturb", "lasted_s"},
		{"--disturb write-flood --rate 4000 --seconds 5", "disturb", "lasted_s"},
		{"--disturb erase --rate 4000 --seconds 5", "disturb", "lasted_s"},
		{"--disturb drop-ranges --rate 4000 --seconds 5", "disturb", "lasted_s"},
		{"--disturb slow-disk --rate 4000 --seconds 5", "disturb", "lasted_s"},
	} {
		t.Run(c.flags, func(t *testing.T) {
			if c.object == "cold" && runtime.GOOS != "linux" {
				t.Skip("it needs Linux")
			}
			inParallel(t)
			result := lastLine(t, output(t, tern(t, small+c.flags, "--dir", t.TempDir())))
			if steps, _ := result["steps"].([]any); strings.Contains(c.flags, "--steps") && len(steps) != 2 {
				t.Errorf("the steps are %v", steps)
			}
			if c.object != "" {
				result, _ = result[c.object].(map[string]any)
			}
			wantPositive(t, result, c.keys)
		})
	}
}
