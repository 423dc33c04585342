package admission

import (
	"context"
	"net"
	"strings"
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/observe/metrics"
)

// B104: while the collector is behind, large requests are refused, and small ones are answered.
func TestBugLargeRequestsOutrunTheCollector(t *testing.T) {
	s := NewServer(nil, func(context.Context, string) (*client.Client, error) { return nil, nil }, metrics.NewCalls(nil, "gateway"))
	collected := make(chan struct{})
	s.heap = &budget.Heap{Used: func() int64 { return 2 << 30 }, Collect: func() { <-collected }}
	s.heap.SetLimit(1 << 30)
	pb.RegisterBigtableServer(s, pinged{})
	l := pipes{t.Context(), make(chan net.Conn)}
	go func() { _ = s.Serve(t.Context(), l) }()
	t.Cleanup(s.Stop)
	conn, err := grpc.NewClient("passthrough:///x", grpc.WithContextDialer(l.dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	testkit.Check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	ping := func(bytes int) codes.Code {
		_, err := pb.NewBigtableClient(conn).PingAndWarm(t.Context(), &pb.PingAndWarmRequest{AppProfileId: strings.Repeat("x", bytes)})
		return status.Code(err)
	}
	testkit.Equal(t, "a large request", ping(2<<20), codes.Aborted)
	testkit.Equal(t, "a small one", ping(100), codes.OK)
	close(collected)
	s.heap.Pace(0)
	testkit.Equal(t, "a large one after the collection", ping(2<<20), codes.OK)
}
