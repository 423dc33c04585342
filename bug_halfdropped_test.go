package tern_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/testkit"
)

// A caller hangs up on DropTable. Once the cluster says that there is no such table, it must
// neither return the table's rows nor acknowledge writes to it.
func TestBugDroppedTableStillServes(t *testing.T) {
	if testkit.KnownBug(t, 13) {
		return
	}
	ctx, _, client := start(t)
	judged := 0
	for try := 0; try < 1500 && judged < 200; try++ {
		name := fmt.Sprint("doomed-", try)
		must(t, client.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}))
		table := client.Table(name)
		must(t, table.Put(ctx, []byte("old"), "f", nil, []byte("v")))

		hasty, hangUp := context.WithTimeout(ctx, rand.N(1500*time.Microsecond))
		err := client.DropTable(hasty, name)
		hangUp()
		if !errors.Is(err, tern.ErrUnknown) {
			continue
		}
		if _, err := client.DescribeTable(ctx, name); !errors.Is(err, tern.ErrNotFound) {
			continue
		}
		judged++
		repeat := client.DropTable(ctx, name)
		began := time.Now()
		row, readErr := table.Get(ctx, []byte("old"))
		acknowledged := 0
		for table.Put(ctx, []byte("new"), "f", nil, []byte("v")) == nil && time.Since(began) < 10*time.Second {
			acknowledged++
			time.Sleep(10 * time.Millisecond)
		}
		if readErr == nil || acknowledged > 0 {
			t.Fatalf("DescribeTable said that there is no table, and a second DropTable: %v\nyet Get gave %d cells (%v), and %d writes were acknowledged over the next %v",
				repeat, len(row.Cells), readErr, acknowledged, time.Since(began).Round(time.Millisecond))
		}
	}
	if judged == 0 {
		t.Skip("no drop was interrupted after it had begun")
	}
}
