package goclient

import (
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// docs/using/bigtable.md: "A cell stops being returned within about a second of expiring." Reads go on while no master leads.
func TestBugNothingExpiresWithoutALeader(t *testing.T) {
	testkit.Slow(t)
	for _, way := range []string{"the master runs", "the master dies"} {
		t.Run(way, func(t *testing.T) {
			ctx, cluster, client := start(t)
			must(t, client.CreateTable(ctx, tern.Schema{Name: "aging", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 2 * time.Second}}}}))
			table := client.Table("aging")
			must(t, table.Put(ctx, []byte("row"), "f", nil, []byte("v")))
			if way == "the master dies" {
				cluster.Masters[0].Kill()
			}
			time.Sleep(8 * time.Second)
			row, err := table.Get(ctx, []byte("row"))
			if must(t, err); len(row.Cells) > 0 {
				t.Fatalf("a cell with an age limit of 2 s is returned at an age of %v", time.Since(row.Cells[0].Timestamp.Time()).Round(time.Second))
			}
		})
	}
}
