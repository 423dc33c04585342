package bench_test

import (
	"bufio"
	"bytes"
	"strings"
	"testing"
)

const tinyRecovery = "bench recovery --json --seed 5 --tablets 20 --log-bytes 5MB --rate 2000"

func wantRecovered(t *testing.T, result map[string]any) {
	t.Helper()
	wantPositive(t, result, "all_serving_s max_files_per_read log_stored_bytes scan_p99_ms calm_batch_p99_ms")
	if logBytes, _ := result["log_bytes"].(float64); result["ok"] != true || result["lost"] != 0.0 || result["tablets"] != 20.0 || logBytes < 4.9e6 {
		t.Errorf("got %v", result)
	}
}

func TestRecoveryOnItsOwnCluster(t *testing.T) {
	for _, variant := range []string{"--servers 3", "--servers 2 --value-bytes 1000 --fault pause"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			wantRecovered(t, lastLine(t, output(t, tern(t, tinyRecovery+" "+variant, "--dir", dir))))
			wantEmpty(t, dir)
		})
	}
}

func TestRecoveryWaitsForSomebodyElseToKill(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cmd := tern(t, tinyRecovery+" --victim server-2 --masters", cluster.Seeds()[0])
	var out, progress bytes.Buffer
	cmd.Stdout = &out
	stderr, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	for lines := bufio.NewScanner(stderr); err == nil && lines.Scan(); {
		if progress.WriteString(lines.Text() + "\n"); strings.HasPrefix(lines.Text(), "ready: kill server-2") {
			err = cluster.Kill("server-2")
		}
	}
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		t.Fatalf("%v\n%s%s", err, &progress, &out)
	}
	wantRecovered(t, lastLine(t, out.String()))
}
