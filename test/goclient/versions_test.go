package goclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/clustertest"
)

func TestPutsThatWereMadeApartAreVersions(t *testing.T) {
	const puts = 40
	reading := func(i int) tern.Mutation { return tern.Put("f", nil, tern.ServerTime, fmt.Append(nil, i)) }
	values := func(ctx context.Context, t *testing.T, table *tern.Table) (oldestFirst []string) {
		row, err := table.Get(ctx, []byte("row"))
		must(t, err)
		for _, c := range slices.Backward(row.Cells) {
			if c.Family == "f" {
				oldestFirst = append(oldestFirst, string(c.Value))
			}
		}
		return oldestFirst
	}

	for name, beside := range map[string][]tern.Mutation{"a batch": nil, "a batch that needs the row's lock": {tern.Add("sum", nil, 0, 1)}} {
		t.Run(name, func(t *testing.T) {
			ctx, _, client := start(t)
			must(t, client.CreateTable(ctx, tern.Schema{Name: "u", Families: []tern.Family{{Name: "f"}, {Name: "sum", Aggregate: tern.Sum}}}))
			var batch tern.Batch
			var want []string
			for i := range puts {
				batch.Add([]byte("row"), append([]tern.Mutation{reading(i)}, beside...)...)
				batch.Put(fmt.Append(nil, "other", i), "f", nil, 0, nil)
				want = append(want, fmt.Sprint(i))
				time.Sleep(time.Millisecond)
			}
			batch.Retain(func(int) bool { return true })
			must(t, client.Table("u").Write(ctx, &batch))
			if got := values(ctx, t, client.Table("u")); !slices.Equal(got, want) {
				t.Errorf("the versions are %v", got)
			}
		})
	}

	t.Run("callers that wait for a recovery", func(t *testing.T) {
		ctx, cluster, client := start(t)
		table := client.Table("t")
		tablets, err := client.Tablets(ctx, "t")
		must(t, err)
		owner := slices.IndexFunc(cluster.Servers, func(s *clustertest.Node) bool { return s.Name == tablets[0].Server })
		cluster.Servers[owner].Kill()
		failures := make([]error, puts)
		var callers sync.WaitGroup
		for i := range puts {
			calling := make(chan struct{})
			callers.Go(func() {
				var batch tern.Batch
				batch.Add([]byte("row"), reading(i))
				close(calling)
				failures[i] = table.Write(ctx, &batch)
			})
			<-calling
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		got := values(ctx, t, table)
		for i, err := range failures {
			if err == nil && !slices.Contains(got, fmt.Sprint(i)) {
				t.Fatalf("put %d was acknowledged, and the versions are %v", i, got)
			}
		}
	})
}
