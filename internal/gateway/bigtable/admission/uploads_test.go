package admission

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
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

func TestAnUploaderThatTricklesIsCutOff(t *testing.T) {
	writeBesideATrickle(t, 1, 0, maxRequestBytes/2, 100<<10)
}

// B73: each piece of a request is excused anew, by bytes that need belong to no call.
func TestBugAnUploaderThatTricklesOnABusyLinkKeepsOthersOut(t *testing.T) {
	writeBesideATrickle(t, 1, 6, maxRequestBytes/2, 100<<10)
}

// B73: nor does it help to queue on several connections, or to take the place of the largest requests.
func TestBugUploadersThatTrickleKeepOthersOutInOtherWays(t *testing.T) {
	t.Run("in turn", func(t *testing.T) { writeBesideATrickle(t, 4, 6, maxRequestBytes/2, 100<<10) })
	t.Run("outsize", func(t *testing.T) { writeBesideATrickle(t, 1, 6, maxRequestBytes, maxRequestBytes/2+1) })
}

// writeBesideATrickle has each connection declare a write, and send 160 KiB of it a second.
// Each also sends so many frames of 16 KiB that mean nothing, every 10 ms. A write on another connection must get in.
func writeBesideATrickle(t *testing.T, connections, idleFrames int, declared uint32, honest int) {
	synctest.Test(t, func(t *testing.T) {
		l := bufconn.Listen(1 << 20)
		s := NewServer(nil, func(context.Context, string) (*client.Client, error) { return nil, nil }, metrics.NewCalls(nil, "gateway"))
		pb.RegisterBigtableServer(s, writable{})
		go func() { _ = s.Serve(t.Context(), l) }()
		var trickling sync.WaitGroup
		defer trickling.Wait()
		defer s.Stop()

		for i := range connections {
			socket, err := l.Dial()
			testkit.Check(t, err)
			var letIn atomic.Bool // The others wait for room, and must keep within their windows meanwhile.
			letIn.Store(i == 0)
			trickling.Go(func() {
				for reader := http2.NewFramer(nil, socket); ; {
					frame, err := reader.ReadFrame()
					if err != nil {
						return
					}
					if h := frame.Header(); h.Type == http2.FrameWindowUpdate && h.StreamID == 1 {
						letIn.Store(true)
					}
				}
			})
			_, err = socket.Write([]byte(http2.ClientPreface))
			testkit.Check(t, err)
			framer := http2.NewFramer(socket, nil)
			testkit.Check(t, framer.WriteSettings())
			var headers bytes.Buffer
			for _, f := range [][2]string{{":method", "POST"}, {":authority", "x"}, {":path", pb.Bigtable_MutateRow_FullMethodName}, {"content-type", "application/grpc"}} {
				testkit.Check(t, hpack.NewEncoder(&headers).WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
			}
			testkit.Check(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
			testkit.Check(t, framer.WriteData(1, false, binary.BigEndian.AppendUint32([]byte{0}, declared)))
			trickling.Go(func() {
				const unknownType = 0xf0
				zeros := make([]byte, 16<<10)
				for {
					time.Sleep(10 * time.Millisecond)
					if !letIn.Load() && framer.WriteData(1, false, nil) == nil {
						continue
					}
					for range idleFrames {
						_ = framer.WriteRawFrame(unknownType, 0, 0, zeros)
					}
					if framer.WriteData(1, false, zeros[:1638]) != nil {
						return
					}
				}
			})
			synctest.Wait()
		}
		time.Sleep(time.Second)

		conn, err := grpc.NewClient("passthrough:///x", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return l.DialContext(ctx) }))
		testkit.Check(t, err)
		defer func() { _ = conn.Close() }()
		began := time.Now()
		if _, err := pb.NewBigtableClient(conn).MutateRow(t.Context(), &pb.MutateRowRequest{RowKey: make([]byte, honest)}); err != nil {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		t.Log("the write took", time.Since(began))
	})
}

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
	testkit.Equal(t, "a large request", ping(2<<20), codes.Unavailable)
	testkit.Equal(t, "a small one", ping(100), codes.OK)
	close(collected)
	s.heap.Pace(0)
	testkit.Equal(t, "a large one after the collection", ping(2<<20), codes.OK)
}
