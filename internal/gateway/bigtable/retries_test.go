package bigtable

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// B650. Stock clients do not retry a put with the server's time, so the gateway waits for as long as they do.
func TestOnlyAWriteThatClientsRetryIsRefusedBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, began := wiretest.Start(t), time.Now()
		gateway := serveInMemory(t, cluster)
		cluster.Refuse = func(string, []byte) error {
			if time.Since(began) < 100*time.Second {
				return slowDown()
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		put := func(at int64) error {
			return errorOf(gateway.MutateRow(ctx, &pb.MutateRowRequest{TableName: fullName(wiretest.Table), RowKey: []byte("r"), Mutations: []*pb.Mutation{rawSet("f", at)}}))
		}
		err := put(1000)
		wantCode(t, "a put with a timestamp", err, codes.Unavailable)
		testkit.Equal(t, "it says that it was not applied", notApplied(err), true)
		testkit.Check(t, put(cell.ServerTime))
		time.Sleep(time.Minute) // For probes and look-ups to run out.
	})
}

// B475. A client that marks no attempt may retry UNAVAILABLE, as Google's generated stubs do.
func TestAnAdditionWhoseAnswerIsLostGetsACodeThatNobodyRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := wiretest.Start(t)
		gateway := serveInMemory(t, cluster)
		cluster.Applied = func(string) error { return wiretest.ErrSever }
		_, req := request(t, "MutateRow", addOne("a", "sum"))
		add := req.(*pb.MutateRowRequest)
		add.TableName = fullName(wiretest.Table)
		wantCode(t, "the addition", errorOf(gateway.MutateRow(t.Context(), add)), codes.Unknown)
		time.Sleep(time.Minute)
	})
}

// B762. Small writes are merged, and those with the server's time had only the 30 s of the others.
func TestBugMergedWritesWithTheServersTimeEndBeforeTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := wiretest.Start(t)
		gateway := serveInMemory(t, cluster)
		testkit.Check(t, putSingle(t.Context(), gateway, wiretest.Table, "first", "", false))
		synctest.Wait()
		began := time.Now()
		cluster.Applied = func(string) error { time.Sleep(50*time.Second - time.Since(began)); return nil }
		together(40, func(i int) {
			time.Sleep(time.Duration(i) * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			at := []int64{cell.ServerTime, 1000}[i%2]
			_, err := gateway.MutateRow(ctx, &pb.MutateRowRequest{
				TableName: fullName(wiretest.Table), RowKey: fmt.Append(nil, "row-", i), Mutations: []*pb.Mutation{rawSet("f", at)},
			})
			if took := time.Since(began); at == cell.ServerTime && err != nil || at != cell.ServerTime && took > 31*time.Second {
				t.Errorf("a put with the timestamp %d ended after %v with %v", at, took, err)
			}
		})
		time.Sleep(time.Minute) // For probes and look-ups to run out.
	})
}
