package sim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/lsm/compaction"
)

// A year of readings is imported in no order, while tablets split, merge and lose their
// server, devices are dropped and the age rule is raised.
func TestImportedHistoryEndsInWindowsThroughSplitsDropsAndCrashes(t *testing.T) {
	const devices, readings, day = 8, 600, 24 * time.Hour
	t.Parallel()
	s := calm()
	s.Masters, s.Servers, s.CacheBytes = 1, 2, 64<<20
	simulate(t, s, func(tr *trial) {
		rule := tern.Rule{MaxAge: 318 * day}
		tr.must(tr.admin.CreateTable(tr.ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f", Rule: rule}}, NoBloomFilters: true}))
		table, stage, start := tr.admin.Table("t"), &stage{trial: tr}, time.Now().Add(-300*day)
		want := map[string]string{}
		order := rand.Perm(devices * readings)
		for step, chunk := range slices.Collect(slices.Chunk(slices.Concat(order, order[:readings]), readings/2)) {
			var b tern.Batch
			for _, i := range chunk {
				at := start.Add(time.Duration(i/devices) * day / 2)
				row, value := append(number(i%devices), number(int(at.UnixMilli()))...), fmt.Sprint(step)
				b.Put(row, "f", nil, stamp(at), []byte(value))
				want[string(row)] = value
			}
			tr.eventually(time.Minute, func(ctx context.Context) error { return table.Write(ctx, &b) })
			tr.must(tr.admin.Flush(tr.ctx, "t"))
			switch step {
			case 2, 10:
				time.Sleep(time.Minute) // The pause has the flushes so far cut into windows.
			case 3, 9:
				device := number(step / 2)
				tr.must(tr.admin.DropRows(tr.ctx, "t", tern.Prefix(device)))
				maps.DeleteFunc(want, func(row, _ string) bool { return bytes.HasPrefix([]byte(row), device) })
			case 4:
				tr.must(tr.admin.Split(tr.ctx, "t", number(3)))
			case 6:
				tr.must(tr.admin.AlterTable(tr.ctx, "t", tern.SetRule("f", tern.Rule{MaxAge: rule.MaxAge + day})))
			case 8, 13:
				restart := tr.named(stage.rows("t")[0].Owner.Name).kill()
				time.Sleep(20 * time.Second)
				restart()
				tr.awaitServers()
			case 11:
				tr.eventually(time.Minute, func(ctx context.Context) error { return tr.admin.Merge(ctx, "t", number(0)) })
			}
		}
		requireRows := func() {
			got := map[string]string{}
			for row, err := range table.Scan(tr.ctx, tern.All()) {
				tr.must(err)
				got[string(row.Key)] = string(row.Cells[0].Value)
			}
			if !maps.Equal(got, want) {
				t.Errorf("got %d rows, want %d, or their values differ", len(got), len(want))
			}
		}
		time.Sleep(2 * time.Minute)
		requireRows()
		tr.must(tr.admin.Compact(tr.ctx, "t"))
		requireRows()
		c := stage.rows("t")[0].Contents
		if n := len(c.Slices); n < 56 || n > 58 || compaction.Depth(c) > 2 || !c.NoBloomFilters {
			t.Errorf("there are %d slices, %d deep, and NoBloomFilters is %v", n, compaction.Depth(c), c.NoBloomFilters)
		}
		// Depth overlooks a few slices, for the sake of late rows.
		for i := 1; i < len(c.Slices); i++ {
			if c.Slices[i].MinTimestamp <= c.Slices[i-1].MaxTimestamp {
				t.Errorf("slices %d and %d share some time", i-1, i)
			}
		}
	})
}
