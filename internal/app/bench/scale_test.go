package bench_test

import (
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

const tinyScale = "bench scale --json --seed 5 --tablets 90 --watched 4 --rate 4000 --seconds 1 --clients 10"

func TestScaleOnItsOwnCluster(t *testing.T) {
	t.Parallel() // By far the longest, so it does not wait for room.
	dir := t.TempDir()
	result := lastLine(t, output(t, tern(t, tinyScale+" --servers 3 --stores 4 --dir", dir)))
	wantPositive(t, result, "readings_per_s scan_p99_ms all_serving_s master_failover_s many_serving_s cold_recovered_s cold_written_s cold_start_s master_peak_gib etcd_mb rows reading_p99_ms")
	// A node that is slow to answer leaves a phase without these, but hardly every phase.
	seen := map[string]any{}
	for _, phase := range result["phases"].([]any) {
		for key, value := range phase.(map[string]any) {
			if v, _ := value.(float64); v > 0 {
				seen[key] = v
			}
		}
	}
	if wantPositive(t, seen, "syncs_per_s"); runtime.GOOS == "linux" {
		wantPositive(t, seen, "server_cores store_cores client_cores")
	}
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

func TestScaleVariants(t *testing.T) {
	t.Parallel()
	const small = tinyScale + " --trials=false --servers 3 --stores 3 --tablets 9 --watched 12 --rate 400 --batch 10 "
	for _, c := range []struct{ flags, keys string }{
		{"--disturb hiccups --api bigtable --writer-clients 2", "lasted_s"},
		{"--disturb stalls --stall 20ms", "lasted_s"},
		{"--disturb moves", "lasted_s"},
		{"--disturb kill-server --writer-clients 2", "tablets_back_s"},
		{"--disturb kill-relay --silent", "tablets_back_s"},
		{"--disturb zone-down --domains 3 --writer-clients 17", "tablets_back_s"},
	} {
		t.Run(c.flags, func(t *testing.T) {
			inParallel(t)
			result := lastLine(t, output(t, tern(t, small+c.flags, "--dir", t.TempDir())))
			disturb, _ := result["disturb"].(map[string]any)
			wantPositive(t, disturb, c.keys)
			wantPositive(t, disturb["calm"].(map[string]any), "reading_p99_ms")
			if result["ok"] != true || result["phase"] != "disturbed" || disturb["calm"] == nil || disturb["disturbed"] == nil || result["cold_start_s"] != nil {
				t.Errorf("got %v", result)
			}
		})
	}
}

func TestScaleThroughOutages(t *testing.T) {
	inParallel(t)
	result := lastLine(t, output(t, tern(t, tinyScale+" --trials=false --servers 3 --stores 6 --domains 3 --tablets 9 --rate 400 --batch 10 --disturb outages --dir", t.TempDir())))
	wantPositive(t, result, "cold_start_s rows")
	outages, _ := result["outages"].([]any)
	for _, outage := range outages {
		wantPositive(t, outage.(map[string]any), "servers stores tablets_back_s")
	}
	if result["ok"] != true || result["phase"] != "steady" || len(outages) != 2 {
		t.Errorf("got %v", result)
	}
}

func TestScaleThroughAListOfPhases(t *testing.T) {
	inParallel(t)
	const phases = " --phases steady:0.5,rate:1e7:0.3:10,hot-range:0.5:2000,backlog:0.5,machine,revive,audit,cold-start,hot-range:0.5:2000"
	const sizes = " --trials=false --servers 3 --stores 6 --domains 3 --tablets 9 --rate 400 --batch 10 --writer-clients 2 --audit 0.5"
	result := lastLine(t, output(t, tern(t, tinyScale+sizes+phases, "--dir", t.TempDir())))
	wantPositive(t, result, "rows audit_s offered_per_s")
	for key, n := range map[string]int{"phases": 8, "hot_ranges": 2, "backlogs": 1, "outages": 1, "cold_starts": 1} {
		if list, _ := result[key].([]any); len(list) != n {
			t.Fatalf("%s has %v", key, list)
		}
	}
	wantPositive(t, result["hot_ranges"].([]any)[1].(map[string]any), "tablets")
	wantPositive(t, result["backlogs"].([]any)[0].(map[string]any), "writers clients")
	if result["ok"] != true || result["phase"] != "steady" {
		t.Errorf("got %v", result)
	}
}

func TestScaleRefusesFlagsThatCannotWork(t *testing.T) {
	for _, flags := range []string{
		"--api thrift", "--disturb flood", "--domains 2", "--writer-clients -1", "--writer-clients 3 --parts 2",
		"--in-flight 0", "--parts 17", "--writer-clients 20 --parts 32", "--faults --disturb hiccups", "--disturb zone-down --api bigtable",
		"--silent", "--silent --disturb stalls", "--stall 1s", "--stall 1h --disturb stalls", "--disturb moves --servers 1",
		"--phases flood", "--phases backlog:1", "--phases zone --disturb outages", "--audit 0",
	} {
		out, err := tern(t, tinyScale+" "+flags).Output()
		if message, _ := lastLine(t, string(out))["error"].(string); err == nil || !strings.Contains(message, strings.Fields(flags)[0]) {
			t.Errorf("%s: got %q, %v", flags, message, err)
		}
	}
}
