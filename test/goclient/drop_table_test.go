package goclient

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/test/clustertest"
)

// A caller hangs up on DropTable. Once the cluster says that there is no such table, it must
// neither return the table's rows nor acknowledge writes to it.
func TestBugDroppedTableStillServes(t *testing.T) {
	testkit.Slow(t)
	var wire tripwire
	cluster := clustertest.Start(t, clustertest.Options{AfterTxn: wire.afterTxn})
	connect := func() *tern.Client {
		client, err := tern.Connect(t.Context(), cluster.Seeds()...)
		must(t, err)
		t.Cleanup(client.Close)
		return client
	}
	client, user := connect(), connect() // A client that drops a table forgets where it was, and would not ask its servers.
	judged := 0
	for try := 0; try < 1500 && judged < 200; try++ {
		// The time limit is each round's own, and no table is left for later rounds to search: under the race detector all take minutes.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		t.Cleanup(cancel)
		if err := client.DropTable(ctx, fmt.Sprint("doomed-", try-1)); !errors.Is(err, tern.ErrNotFound) {
			must(t, err)
		}
		name := fmt.Sprint("doomed-", try)
		must(t, client.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}))
		table := user.Table(name)
		must(t, table.Put(ctx, []byte("old"), "f", nil, []byte("v")))

		// Some drops are interrupted just as they have begun, and the rest at a random moment after that.
		sure, delay := try%10 == 0, testkit.N(1500*time.Microsecond)
		if sure {
			delay = 0
		}
		hasty, hangUp := context.WithCancel(ctx)
		wire.arm(name, func(record registry.Table) bool { return record.Stage == registry.Dropping }, delay, hangUp)
		err := client.DropTable(hasty, name)
		hangUp()
		interrupted := errors.Is(err, tern.ErrUnknown)
		if interrupted {
			_, err = client.DescribeTable(ctx, name)
		}
		if !interrupted || !errors.Is(err, tern.ErrNotFound) {
			if sure {
				t.Fatalf("the drop was not interrupted after it had begun: %v", err)
			}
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
	t.Logf("%d drops were interrupted after they had begun", judged)
}
