package goclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/test/clustertest"
)

// tripwire cuts a master's call short when etcd has taken a table's new record, and nothing else has been done.
type tripwire struct {
	armed atomic.Pointer[func(ctx context.Context, op kv.Op)]
}

// arm has strike called once, for the first record of a table that is wanted. It must end the master's call.
// With no delay the master waits for that. Otherwise it goes on meanwhile.
func (w *tripwire) arm(name string, wanted func(registry.Table) bool, delay time.Duration, strike func()) {
	w.armed.Store(new(func(ctx context.Context, op kv.Op) {
		var record registry.Table
		if strings.HasSuffix(op.Key, "/"+name) && json.Unmarshal(op.Value, &record) == nil && wanted(record) && w.armed.Swap(nil) != nil {
			time.AfterFunc(delay, strike)
			if delay == 0 {
				<-ctx.Done()
			}
		}
	}))
}

func (w *tripwire) afterTxn(ctx context.Context, ops []kv.Op) {
	for _, op := range ops {
		if trip := w.armed.Load(); trip != nil {
			(*trip)(ctx, op)
		}
	}
}

// A change raises a version limit from 1 to 5, and is cut short. If DescribeTable then shows the new
// rule, the versions that are acknowledged from then on must be kept by it.
func TestBugDescribedRuleIsNotInForce(t *testing.T) {
	testkit.Slow(t)
	for _, way := range []string{"nothing goes wrong", "the caller hangs up", "the master dies"} {
		t.Run(way, func(t *testing.T) {
			var wire tripwire
			cluster := clustertest.Start(t, clustertest.Options{AfterTxn: wire.afterTxn})
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if !bugHalfAlteredTry(t, ctx, cluster, "altered", way, &wire) {
				t.Fatal("the change was not cut short after it had begun")
			}
			judged := 0
			for try, until := 0, time.Now().Add(30*time.Second); time.Now().Before(until) && judged < 10; try++ {
				if bugHalfAlteredTry(t, ctx, cluster, fmt.Sprint("altered-", try), way, nil) {
					judged++
				}
			}
		})
	}
}

// bugHalfAlteredTry reports whether the change was cut short at the right moment. With a tripwire it must be. Without one, the moment is random.
func bugHalfAlteredTry(t *testing.T, ctx context.Context, cluster *clustertest.Cluster, name, way string, wire *tripwire) bool {
	master := cluster.Masters[len(cluster.Masters)-1]
	client, err := tern.Connect(ctx, master.Addr, cluster.Servers[0].Addr)
	must(t, err)
	defer client.Close()
	var rows [][]byte
	for i := 1; i < 64; i++ {
		rows = append(rows, []byte{byte(4 * i)})
	}
	must(t, client.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxVersions: 1}}}}, rows...))
	table, five := client.Table(name), tern.SetRule("f", tern.Rule{MaxVersions: 5})
	write := func(ts tern.Timestamp) {
		var batch tern.Batch
		for _, row := range rows {
			batch.Put(row, "f", nil, ts, []byte("v"))
		}
		must(t, table.Write(ctx, &batch))
	}
	write(1)

	timeout := 10 * time.Second
	if wire != nil {
		timeout = time.Minute
	}
	hasty, hangUp := context.WithTimeout(ctx, timeout)
	struck := make(chan struct{})
	strike := func() {
		defer close(struck)
		if way == "the master dies" {
			master.Kill()
		}
		if way != "nothing goes wrong" {
			hangUp()
		}
	}
	if wire != nil && way != "nothing goes wrong" {
		wire.arm(name, func(record registry.Table) bool { return record.Altering }, 0, strike)
	} else {
		time.AfterFunc(testkit.N(2*time.Millisecond), strike)
	}
	err = client.AlterTable(hasty, name, five)
	if wire != nil && wire.armed.Load() != nil {
		t.Fatalf("the change ended with %v before its record was written", err)
	}
	<-struck
	hangUp()
	schema, describing := client.DescribeTable(ctx, name)
	must(t, describing)
	changed := schema.Families[0].Rule.MaxVersions == 5 && (errors.Is(err, tern.ErrUnknown) || way == "nothing goes wrong")
	if changed {
		if way == "the master dies" {
			time.Sleep(2 * time.Second) // It lasts until another master leads.
		}
		write(2)
		write(3)
		write(4)
	}
	if way == "the master dies" {
		cluster.StartMaster()
	}
	if !changed {
		return false
	}
	short := len(rows)
	for row, err := range table.Scan(ctx, tern.All(), tern.Where(tern.Between(2, 5))) {
		if must(t, err); len(row.Cells) == 3 {
			short--
		}
	}
	if short > 0 {
		t.Fatalf("DescribeTable showed a limit of 5 versions, and then 3 were acknowledged in each of %d rows: %d rows have lost some", len(rows), short)
	}
	return true
}
