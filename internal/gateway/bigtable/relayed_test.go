package bigtable

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"cloud.google.com/go/bigtable"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

func TestAStockClientsWideBatchGoesThroughARelay(t *testing.T) {
	const servers, tablets, mostBatches = 12, 48, 2000
	var relayed, direct atomic.Int64
	seeds := clustertest.Start(t, clustertest.Options{Servers: servers}).Seeds()
	u := serveOver(t, hookedNetwork{before: func(p []byte) {
		if bytes.Contains(p, []byte(wire.RelayWrite)) {
			relayed.Add(1)
		} else if bytes.Contains(p, []byte(wire.Write)) {
			direct.Add(1)
		}
	}}, seeds)
	rows := make([]string, tablets)
	for i := range rows {
		rows[i] = fmt.Sprintf("truck-%02d", i)
	}
	conf := &bigtable.TableConf{TableID: "t", SplitKeys: rows[1:], ColumnFamilies: map[string]bigtable.Family{"f": {}, "g": {}}}
	if err := u.admin.CreateTableFromConf(t.Context(), conf); err != nil { //nolint:staticcheck // As most programs still do.
		t.Fatal(err)
	}
	table := u.data.Open("t")
	var value string
	for batch := 0; relayed.Swap(0) != 1 || direct.Load() > 0; batch++ { // On a busy machine the first may not wait for the relay.
		if direct.Store(0); batch == mostBatches {
			t.Fatal("no batch has gone in one call")
		}
		value = fmt.Sprint(batch)
		mutations := make([]*bigtable.Mutation, tablets)
		for i, row := range rows {
			mutations[i] = bigtable.NewMutation()
			mutations[i].Set("f", "c", 1000, []byte(row+value))
		}
		if failures, err := table.ApplyBulk(t.Context(), rows, mutations); failures != nil || err != nil {
			t.Fatal(failures, err)
		}
	}
	for _, row := range rows {
		if got := must(table.ReadRow(t.Context(), row))(t)["f"]; len(got) != 1 || string(got[0].Value) != row+value {
			t.Errorf("%s has %v", row, got)
		}
	}

	// B651: the owner must learn through the relay that the writes are in milliseconds.
	native := serve(t, seeds)
	for batch := int64(2); relayed.Swap(0) == 0; batch++ {
		writeNatively(t, native, cell.Put, rows[0], "g", batch*1000+456, "wrong")
		if failures, err := table.ApplyBulk(t.Context(), rows, slices.Repeat([]*bigtable.Mutation{set("g", "q", bigtable.Timestamp(batch*1000), "right")}, tablets)); failures != nil || err != nil {
			t.Fatal(failures, err)
		}
		if got := columnOf(t, table, rows[0], "g"); got[batch*1000+456] != "right" || batch == mostBatches {
			t.Fatalf("after batch %d the column has %v", batch, got)
		}
	}
}
