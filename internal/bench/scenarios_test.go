package bench_test

import "testing"

func TestHotRangeReadsEveryRowBack(t *testing.T) {
	for _, arrival := range []string{"rising", "row"} {
		const line = "bench hot-range --json --devices 6 --tablets 3 --fleet-rate 2000 --scans 5 --rate 5000 --new-devices 50 --calm 0.2 --seconds 1"
		result := lastLine(t, output(t, tern(t, line, "--arrival", arrival, "--dir", t.TempDir())))
		wantPositive(t, result, "readings_per_s worst_write_ms rows_read_back servers")
	}
}

// A flush takes at most the batches that can be in flight, so this many devices
// make enough flushes for a merge however the fill is scheduled.
func TestOverloadOnRandomKeys(t *testing.T) {
	const line = "bench overload --json --keys random --devices 300 --tablets 1 --rate 5000 --scans 5 --gets 20 --calm 0.5 --seconds 2 --released 1"
	result := lastLine(t, output(t, tern(t, line, "--server-flags=--buffer-bytes=256KiB", "--dir", t.TempDir())))
	wantPositive(t, result, "max_files_per_read scan_p99_ms calm_scan_p99_ms worst_write_ms files_per_point_read compaction_needed_bytes_per_s")
}
