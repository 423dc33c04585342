package bench_test

import (
	"os/exec"
	"strconv"
	"testing"
)

const tinyScale = "bench scale --json --seed 5 --tablets 90 --watched 4 --rate 4000 --seconds 1 --clients 10"

func TestScaleOnItsOwnCluster(t *testing.T) {
	t.Parallel() // By far the longest, so it does not wait for room.
	dir := t.TempDir()
	result := lastLine(t, output(t, tern(t, tinyScale+" --servers 3 --stores 4 --dir", dir)))
	wantPositive(t, result, "readings_per_s scan_p99_ms all_serving_s master_failover_s many_serving_s cold_recovered_s cold_written_s cold_start_s master_peak_gib etcd_mb rows")
	if result["ok"] != true || result["lost"] != 0.0 || result["servers"] != 3.0 || result["tablets"] != 90.0 {
		t.Errorf("got %v", result)
	}
	wantEmpty(t, dir)
}

func TestScaleWithSeveralGenerators(t *testing.T) {
	inParallel(t)
	cluster := startCluster(t)
	part := func(i int) *exec.Cmd {
		return tern(t, tinyScale+" --faults=false --parts 3 --part", strconv.Itoa(i), "--cluster", cluster.ManifestPath())
	}
	others := []*exec.Cmd{part(1), part(2)}
	for _, other := range others {
		if err := other.Start(); err != nil {
			t.Fatal(err)
		}
	}
	result := lastLine(t, output(t, part(0)))
	wantPositive(t, result, "readings_per_s scans_per_s rows")
	for _, other := range others {
		if err := other.Wait(); err != nil || result["ok"] != true {
			t.Errorf("got %v and %v", err, result)
		}
	}
}
