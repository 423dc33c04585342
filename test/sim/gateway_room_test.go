package sim

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/terntables/tern"
)

// B97: writes that wait for a frozen server kept the gateway's budget of large requests, so nobody else's could get in.
func TestBugWaitingWritesShutOutHealthyTablets(t *testing.T) {
	const writers, size, limit = 400, 100_000, 2 * time.Second // 40 MB in flight.
	t.Parallel()
	s := patient() // A quick recovery would end the wait, whatever the gateway did.
	s.gateways = true
	simulate(t, s, func(tr *trial) {
		ctx, healthy, frozen := tr.within(time.Minute), tr.servers[0], tr.servers[1]
		tr.must(tr.admin.CreateTable(ctx, tern.Schema{Name: "t", Families: oneFamily}, []byte("m")))
		tr.must(tr.admin.Move(ctx, "t", []byte("a"), healthy.Name))
		tr.must(tr.admin.Move(ctx, "t", []byte("z"), frozen.Name))
		_, options := tr.reachGateways()
		value := make([]byte, size)
		_, _ = rand.Read(value)
		// writerOf returns a write that is repeated until it succeeds. All its calls share one connection.
		writerOf := func(row string) func() {
			conn, err := grpc.NewClient("passthrough:///"+gatewayAddr(healthy.Name), append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
			tr.must(err)
			tr.t.Cleanup(func() { _ = conn.Close() })
			put := func(value []byte) error {
				set := &bigtablepb.Mutation_SetCell_{SetCell: &bigtablepb.Mutation_SetCell{FamilyName: "f", Value: value}}
				_, err := bigtablepb.NewBigtableClient(conn).MutateRow(ctx, &bigtablepb.MutateRowRequest{
					TableName: "projects/p/instances/i/tables/t", RowKey: []byte(row), Mutations: []*bigtablepb.Mutation{{Mutation: set}},
				})
				return err
			}
			tr.must(put(nil))
			return func() {
				for put(value) != nil && ctx.Err() == nil {
					time.Sleep(50 * time.Millisecond) // As the RetryInfo says.
				}
			}
		}
		ingest, other := writerOf("z"), writerOf("a")

		defer frozen.Pause()()
		var ingesting sync.WaitGroup
		defer ingesting.Wait()
		for range writers {
			ingesting.Go(ingest)
		}
		time.Sleep(500 * time.Millisecond)

		began := time.Now()
		other()
		took := time.Since(began)
		tr.t.Logf("a write of 100 KB to a tablet of the gateway's own, healthy server took %v", took)
		if took > limit {
			tr.t.Errorf("the limit is %v", limit)
		}
	})
}
