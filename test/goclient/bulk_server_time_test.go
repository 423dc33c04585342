package goclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// docs/operating/time.md: "Two writes to a cell that are a millisecond or more apart get different timestamps, and so are two versions."
func TestBugBulkServerTimeLosesVersions(t *testing.T) {
	for name, c := range map[string]struct {
		rows int
		gap  time.Duration
		kill bool
	}{
		"healthy cluster, 5 ms apart":     {rows: 1000, gap: 5 * time.Millisecond},
		"owner is recovered, 20 ms apart": {rows: 1, gap: 20 * time.Millisecond, kill: true},
	} {
		t.Run(name, func(t *testing.T) {
			const writes = 100
			ctx, cluster, client := start(t)
			table := client.Table("t")
			must(t, table.Put(ctx, []byte("warm"), "f", nil, nil))
			tablets, err := client.Tablets(ctx, "t")
			must(t, err)

			w := table.NewBulkWriter(ctx, tern.BulkOptions{})
			for i := range writes {
				if c.kill && i == writes/2 {
					must(t, w.Flush()) // So that no outcome is unknown.
					for _, server := range cluster.Servers {
						if server.Name == tablets[0].Server {
							server.Kill()
						}
					}
				}
				for row := range c.rows {
					must(t, w.Add(fmt.Appendf(nil, "truck-%d", row), tern.Put("f", []byte("speed"), tern.ServerTime, fmt.Append(nil, i))))
				}
				time.Sleep(c.gap)
			}
			must(t, w.Close())

			kept := 0
			for row, err := range table.Scan(ctx, tern.Prefix([]byte("truck-"))) {
				must(t, err)
				kept += len(row.Cells)
			}
			if kept != writes*c.rows {
				t.Errorf("%d readings were acknowledged, those of one cell at least %v apart, and %d are there", writes*c.rows, c.gap, kept)
			}
		})
	}
}
