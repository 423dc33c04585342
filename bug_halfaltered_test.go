package tern_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/clustertest"
	"github.com/terntables/tern/internal/testkit"
)

// A change raises a version limit from 1 to 5, and is cut short. If DescribeTable then shows the new
// rule, the versions that are acknowledged from then on must be kept by it.
func TestBugDescribedRuleIsNotInForce(t *testing.T) {
	testkit.Slow(t)
	for _, way := range []string{"nothing goes wrong", "the caller hangs up", "the master dies"} {
		t.Run(way, func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{})
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			judged := 0
			for try, until := 0, time.Now().Add(30*time.Second); time.Now().Before(until) && judged < 10; try++ {
				if bugHalfAlteredTry(t, ctx, cluster, fmt.Sprint("altered-", try), way) {
					judged++
				}
			}
			if judged == 0 {
				t.Skip("no change was cut short after it had begun")
			}
		})
	}
}

// bugHalfAlteredTry reports whether the change was cut short at the right moment.
func bugHalfAlteredTry(t *testing.T, ctx context.Context, cluster *clustertest.Cluster, name, way string) bool {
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

	hasty, hangUp := context.WithTimeout(ctx, 10*time.Second)
	struck := make(chan struct{})
	time.AfterFunc(rand.N(2*time.Millisecond), func() {
		defer close(struck)
		if way == "the master dies" {
			master.Kill()
		}
		if way != "nothing goes wrong" {
			hangUp()
		}
	})
	err = client.AlterTable(hasty, name, five)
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
