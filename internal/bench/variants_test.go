package bench_test

import (
	"runtime"
	"strings"
	"testing"
)

func TestFleetVariants(t *testing.T) {
	const small = "bench fleet --json --seed 5 --devices 6 --tablets 3 --idle 0.05 --seconds 1 "
	for _, c := range []struct{ flags, object, keys string }{
		{"--unbatched --messy --rate 500", "", "batch_p99_ms scans lone_write_p50_ms zstd_bytes_per_reading"},
		{"--many-devices --steps 2000,4000", "", "rows_read_back"},
		{"--long --rate 4000", "long", "expiry_s edge_scans"},
		{"--cold --rate 4000", "cold", "block_cache_bytes"},
		{"--disturb kill-server --rate 4000", "disturb", "tablets_back_s"},
		{"--disturb export --rate 4000 --seconds 2", "disturb", "lasted_s"},
		{"--disturb slow-disk --rate 4000", "disturb", "lasted_s"},
	} {
		t.Run(c.flags, func(t *testing.T) {
			if c.object == "cold" && runtime.GOOS != "linux" {
				t.Skip("it needs Linux")
			}
			t.Parallel()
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
