package bench_test

import (
	"errors"
	"testing"

	ternclient "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/audit"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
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
	t.Parallel()
	for _, variant := range []string{"--servers 3", "--servers 2 --value-bytes 1000 --fault pause"} {
		t.Run(variant, func(t *testing.T) {
			inParallel(t)
			dir := t.TempDir()
			wantRecovered(t, lastLine(t, output(t, tern(t, tinyRecovery+" "+variant, "--dir", dir))))
			wantEmpty(t, dir)
		})
	}
}

func TestRecoveryWaitsForSomebodyElseToKill(t *testing.T) {
	inParallel(t)
	cluster := startCluster(t)
	cmd := tern(t, tinyRecovery+" --victim server-2 --masters", cluster.Seeds()[0])
	out, err := onCue(cmd, "ready: kill server-2", func() error { return cluster.Kill("server-2") })
	if err != nil {
		t.Fatal(err)
	}
	wantRecovered(t, lastLine(t, out))
}

// Recovery and scale say that nothing was lost only because the audit does.
func TestTheAuditFindsALostRowAndAChangedOne(t *testing.T) {
	inParallel(t)
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	ctx, f := t.Context(), fleet.Fleet{Seed: 5, Devices: 3}
	client, err := startCluster(t).Connect(ctx)
	must(err)
	defer client.Close()
	must(client.CreateTable(ctx, ternclient.Schema{Name: "t", Families: []ternclient.Family{{Name: fleet.Family}}}))
	table := audit.Table{Rows: client.Table("t"), Fleet: f, Shape: fleet.Tidy{Fleet: f}, Until: fleet.Epoch + 10*fleet.Cycle}
	_, err = load.NewWriters(f, table.Shape, api.NewNative(table.Rows, table.Shape.Columns())).FillUntil(ctx, table.Until)
	must(err)

	row := fleet.NewRow(table.Shape)
	table.Shape.Fill(row, f.Device(1), 9)
	for _, c := range []struct {
		name          string
		change        ternclient.Mutation
		found         int64
		count, newest error
	}{
		{"as written", ternclient.Put(fleet.Family, []byte("v"), ternclient.Timestamp(row.Micros), row.Values[0]), 30, nil, nil},
		{"changed", ternclient.Put(fleet.Family, []byte("v"), ternclient.Timestamp(row.Micros), nil), 19, fleet.ErrWrong, fleet.ErrWrong},
		{"lost", ternclient.DeleteRow(), 29, nil, fleet.ErrWrong},
	} {
		must(table.Rows.Apply(ctx, row.Key, c.change))
		found, err := table.Count(ctx, 0, f.Devices)
		if _, newest := table.Newest(ctx, 1); found != c.found || !errors.Is(err, c.count) || !errors.Is(newest, c.newest) {
			t.Errorf("%s: found %d rows, and got %v and %v", c.name, found, err, newest)
		}
	}
}
