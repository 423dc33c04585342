package bench_test

import (
	"os"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/app/local"
)

func TestHotRangeReadsEveryRowBack(t *testing.T) {
	t.Parallel()
	for _, arrival := range []string{"rising", "row"} {
		t.Run(arrival, func(t *testing.T) {
			inParallel(t)
			const line = "bench hot-range --json --devices 6 --tablets 3 --fleet-rate 2000 --scans 5 --rate 5000 --new-devices 50 --calm 0.2 --seconds 1"
			result := lastLine(t, output(t, tern(t, line, "--arrival", arrival, "--dir", t.TempDir())))
			wantPositive(t, result, "readings_per_s worst_write_ms rows_read_back servers")
		})
	}
}

// A flush takes at most the batches that can be in flight, so this many devices
// make enough flushes for a merge however the fill is scheduled.
func TestOverloadOnRandomKeys(t *testing.T) {
	inParallel(t)
	file := startClusterWith(t, local.Options{ServerArgs: []string{"--buffer-bytes=256KiB"}}).ManifestPath()
	found := output(t, tern(t, "settings --cluster", file))
	const line = "bench overload --json --keys random --devices 300 --tablets 1 --rate 5000 --scans 5 --gets 20 --calm 0.5 --seconds 2 --released 1"
	result := lastLine(t, output(t, tern(t, line, "--cluster", file)))
	if left := output(t, tern(t, "settings --cluster", file)); left != found {
		t.Errorf("it found the settings\n%sand left\n%s", found, left)
	}
	wantPositive(t, result, "max_files_per_read scan_p99_ms calm_scan_p99_ms worst_write_ms files_per_point_read compaction_needed_bytes_per_s")
}

func TestSurgeReadsEveryRowBack(t *testing.T) {
	inParallel(t)
	file := startCluster(t).ManifestPath()
	const line = "bench surge --json --devices 50 --watched 2 --tablets 3 --clients 2 --trial 0.5 --calm 0.3 --seconds 1 --after 0.1 "
	for _, flags := range []string{"--load small --capacity 500", "--load scans --api bigtable --bystanders same-table --times 0.5"} {
		result := lastLine(t, output(t, tern(t, line+flags, "--cluster", file)))
		wantPositive(t, result, "capacity_per_s rows_read_back calm_p99_ms")
		wantPositive(t, result["bystander_scans"].(map[string]any), "p99_ratio")
	}
}

func TestGetsChecksBothAPIs(t *testing.T) {
	inParallel(t)
	file := startCluster(t).ManifestPath()
	const line = "bench gets --json --devices 5 --tablets 3 --callers 16 --seconds 0.2 --idle 0.01 "
	for _, flags := range []string{"--keys 5", "--api bigtable --messy --flush"} {
		wantPositive(t, lastLine(t, output(t, tern(t, line+flags, "--cluster", file))), "gets_per_s get_p99_ms lone_get_p50_ms")
	}
}

func TestHistoryReadsEveryDeviceBack(t *testing.T) {
	inParallel(t)
	const line = "bench history --json --days 8 --keep-days 3000 --day-seconds 0.2 --flushes-per-day 4 --tablets 2 --devices-per-tablet 3 --readings-per-day 80"
	result := lastLine(t, output(t, tern(t, line, "--dir", t.TempDir())))
	wantPositive(t, result, "days max_files_per_read rows_checked stored_bytes_per_reading")
}

func TestChaosReachesASecureClusterByItsAddresses(t *testing.T) {
	inParallel(t)
	cluster := startClusterWith(t, local.Options{Secure: true})
	cmd := tern(t, "bench chaos --json --seed 5 --faults none --seconds 0.1 --rate 100", "--ca", cluster.CA, "--token-file", cluster.TokenFile,
		"--masters", cluster.Seeds()[0], "--bigtable", cluster.WithRole(local.Server)[0].Bigtable)
	calls, _ := lastLine(t, output(t, cmd))["ok_ops_by_api"].(map[string]any)
	wantPositive(t, calls, "native bigtable")
}

func TestDemoRunsTwiceAndItsSuggestionsWork(t *testing.T) {
	inParallel(t)
	file := startCluster(t).ManifestPath()
	output(t, tern(t, "demo --devices 5 --cluster", file))
	shown, next, _ := strings.Cut(output(t, tern(t, "demo --devices 5 --cluster", file)), "Try next:\n")
	if !strings.Contains(shown, "█") || next == "" {
		t.Errorf("got\n%s", shown)
	}
	for line := range strings.Lines(next) {
		command := strings.NewReplacer(os.Args[0], "", "'", "").Replace(line)
		if output(t, tern(t, command, "--cluster", file)) == "" {
			t.Errorf("%s printed nothing", line)
		}
	}
}
