package admission

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/observe/metrics"
)

type writable struct{ pb.UnimplementedBigtableServer }

func (writable) MutateRow(context.Context, *pb.MutateRowRequest) (*pb.MutateRowResponse, error) {
	return new(pb.MutateRowResponse), nil
}

// writerTo returns a function that writes to a server which runs by the fake clock.
func writerTo(t *testing.T, adjust func(*Server)) func(bytes, mutations int) codes.Code {
	s := NewServer(nil, func(context.Context, string) (*client.Client, error) { return nil, nil }, metrics.NewCalls(nil, "gateway"))
	adjust(s)
	pb.RegisterBigtableServer(s, writable{})
	l := bufconn.Listen(1 << 20)
	go func() { _ = s.Serve(t.Context(), l) }()
	t.Cleanup(s.Stop)
	conn, err := grpc.NewClient("passthrough:///x", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return l.DialContext(ctx) }))
	testkit.Check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return func(bytes, mutations int) codes.Code {
		request := &pb.MutateRowRequest{AppProfileId: string(make([]byte, bytes))}
		for range mutations {
			request.Mutations = append(request.Mutations, new(pb.Mutation))
		}
		_, err := pb.NewBigtableClient(conn).MutateRow(t.Context(), request)
		return status.Code(err)
	}
}

// B99 and B104: stock clients do not repeat every write that is refused.
func TestAWriteWaitsForASlowCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		write := writerTo(t, func(s *Server) {
			s.heap = &budget.Heap{Used: func() int64 { return 2 << 30 }, Collect: func() { time.Sleep(3 * time.Second) }}
			s.heap.SetLimit(1 << 30)
		})
		testkit.Equal(t, "the write", write(2<<20, 1), codes.OK)
		time.Sleep(3 * time.Second)
	})
}

// B99: these hold room for their bytes while they wait for room for their fields.
func TestAWriteThatMakesWayBeforeItIsDecodedIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		write := writerTo(t, func(s *Server) {
			other := new(budget.Caller)
			s.fields.Owe(other, maxFields)
			time.AfterFunc(5*time.Second, func() { s.fields.Release(other) })
		})
		var writing sync.WaitGroup
		ended := make([]codes.Code, 2)
		for i := range ended {
			writing.Go(func() { ended[i] = write(9<<20, 2*fewFields) })
			time.Sleep(100 * time.Millisecond)
		}
		writing.Wait()
		testkit.Equal(t, "the first", ended[0], codes.Unavailable)
		testkit.Equal(t, "the second", ended[1], codes.OK)
	})
}
