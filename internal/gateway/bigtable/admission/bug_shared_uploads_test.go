package admission

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/observe/metrics"
)

// slowUplink sends 16 MiB a second, which is twice what a caller must.
type slowUplink struct{ net.Conn }

func (l slowUplink) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / (16 << 20))
	return l.Conn.Write(p)
}

// B73: each call sends a window's worth before it is let in. The calls that have been let in must wait for those bytes too.
func TestBugUploadsThatWaitForRoomMakeOthersCountAsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := bufconn.Listen(1 << 20)
		s := NewServer(nil, func(context.Context, string) (*client.Client, error) { return nil, nil }, metrics.NewCalls(nil, "gateway"))
		defer s.Stop()
		pb.RegisterBigtableServer(s, pinged{})
		go func() { _ = s.Serve(t.Context(), l) }()
		conn, err := grpc.NewClient("passthrough:///gateway", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				conn, err := l.DialContext(ctx)
				return slowUplink{conn}, err
			}))
		testkit.Check(t, err)
		defer func() { _ = conn.Close() }()

		request := &pb.MutateRowRequest{TableName: "projects/p/instances/i/tables/t", RowKey: make([]byte, 200<<10)}
		var lost atomic.Int64
		var uploads sync.WaitGroup
		for range 600 {
			uploads.Go(func() {
				if _, err := pb.NewBigtableClient(conn).MutateRow(t.Context(), request); status.Code(err) != codes.Unimplemented {
					lost.Add(1)
				}
			})
		}
		uploads.Wait()
		testkit.Equal(t, "writes that did not reach their handler", lost.Load(), 0)
	})
}
