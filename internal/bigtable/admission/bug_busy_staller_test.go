package admission

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/metrics"
	"github.com/terntables/tern/internal/testkit"
)

func TestAnUploaderThatTricklesIsCutOff(t *testing.T) { writeBesideATrickle(t, 0) }

// B73: each piece of a request is excused anew, by bytes that need belong to no call.
func TestBugAnUploaderThatTricklesOnABusyLinkKeepsOthersOut(t *testing.T) {
	if testkit.KnownBug(t, 73) {
		return
	}
	writeBesideATrickle(t, 6)
}

// writeBesideATrickle has one connection begin a write of 16 MiB, and send 160 KiB of it a second.
// It also sends so many frames of 16 KiB that mean nothing, every 10 ms. A write on another connection must get in.
func writeBesideATrickle(t *testing.T, idleFrames int) {
	synctest.Test(t, func(t *testing.T) {
		l := bufconn.Listen(1 << 20)
		s := NewServer(nil, func(context.Context, string) (*client.Client, error) { return nil, nil }, metrics.NewCalls(nil, "gateway"))
		pb.RegisterBigtableServer(s, writable{})
		go func() { _ = s.Serve(t.Context(), l) }()
		var trickling sync.WaitGroup
		defer trickling.Wait()
		defer s.Stop()

		socket, err := l.Dial()
		testkit.Check(t, err)
		trickling.Go(func() { _, _ = io.Copy(io.Discard, socket) })
		_, err = socket.Write([]byte(http2.ClientPreface))
		testkit.Check(t, err)
		framer := http2.NewFramer(socket, nil)
		testkit.Check(t, framer.WriteSettings())
		var headers bytes.Buffer
		for _, f := range [][2]string{{":method", "POST"}, {":authority", "x"}, {":path", pb.Bigtable_MutateRow_FullMethodName}, {"content-type", "application/grpc"}} {
			testkit.Check(t, hpack.NewEncoder(&headers).WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
		}
		testkit.Check(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
		testkit.Check(t, framer.WriteData(1, false, binary.BigEndian.AppendUint32([]byte{0}, maxRequestBytes/2)))
		trickling.Go(func() {
			const unknownType = 0xf0
			zeros := make([]byte, 16<<10)
			for {
				time.Sleep(10 * time.Millisecond)
				for range idleFrames {
					_ = framer.WriteRawFrame(unknownType, 0, 0, zeros)
				}
				if framer.WriteData(1, false, zeros[:1638]) != nil {
					return
				}
			}
		})
		time.Sleep(time.Second)

		conn, err := grpc.NewClient("passthrough:///x", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return l.DialContext(ctx) }))
		testkit.Check(t, err)
		defer func() { _ = conn.Close() }()
		began := time.Now()
		if _, err := pb.NewBigtableClient(conn).MutateRow(t.Context(), &pb.MutateRowRequest{RowKey: make([]byte, 100<<10)}); err != nil {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
