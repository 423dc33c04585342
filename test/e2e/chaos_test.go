package e2e

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// chaosTimeout is above the sum of the limits that a chaos run sets itself, so that it gets to give its own verdict.
const chaosTimeout = 8 * time.Minute

// TestChaos is the short form of docs/developing/chaos.md. If it fails, fix the system: do
// not change the seeds, the faults or the time.
func TestChaos(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, seed, masters, faults string }{
		{"crashes", "1", "1", "kill,kill-all,reshape"},
		{"fencing", "2", "3", "kill,pause,term,reshape"},
		{"empty disks", "3", "3", "wipe,reshape"},
		{"old disks", "4", "3", "rollback,reshape"},
	} {
		t.Run(c.name, func(t *testing.T) {
			if !testkit.Racing() { // There one cluster takes three cores, and CI gives a test eight.
				t.Parallel()
			}
			chaos(t, c.faults, "--seed", c.seed, "--masters", c.masters, "--seconds", "30")
		})
	}
}

// chaos runs the command, and checks also that the run was not an empty one.
func chaos(t *testing.T, faults string, args ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), chaosTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary(t), append([]string{"bench", "chaos", "--json", "--faults", faults}, args...)...)
	cmd.Env = []string{"GORACE=atexit_sleep_ms=0", "TMPDIR=" + os.TempDir()} // What a failure leaves must outlast the test.
	cmd.Env = append(cmd.Env, s3test.Env()...)
	var stdout, stderr strings.Builder
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		t.Fatalf("tern %s: %v\n%s%s", strings.Join(cmd.Args[1:], " "), err, &stderr, &stdout)
	}
	lines := strings.Split(strings.TrimSpace(stdout.String()), "\n")
	last := lines[len(lines)-1]
	t.Log(last)
	report := decode[struct {
		OK          bool
		Faults      map[string]int
		ByAPI       map[string]int `json:"ok_ops_by_api"`
		BulkRows    map[string]int `json:"bulk_rows"`
		ScannedRows int            `json:"scanned_rows"`
	}](t, last)
	equal(t, "ok", report.OK, true)
	for kind := range strings.SplitSeq(faults, ",") {
		if report.Faults[kind] == 0 {
			t.Errorf("there was no %s", kind)
		}
	}
	if report.ByAPI["native"] == 0 || report.ByAPI["bigtable"] == 0 || report.BulkRows["ok"] == 0 || report.ScannedRows == 0 {
		t.Error("some kind of traffic never got through")
	}
}
