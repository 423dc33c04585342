package admission

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/gateway/bigtable/stranger"
	"github.com/terntables/tern/internal/observe/metrics"
)

// pipes is a listener whose connections have no buffers, so the kernel takes no answer off the server.
type pipes struct {
	ctx      context.Context
	accepted chan net.Conn
}

func (p pipes) Close() error   { return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.accepted:
		return c, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (p pipes) dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.accepted <- far:
		return near, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

var trustingAnyone = &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}} //nolint:gosec // A stranger has no ca.crt.

// serveTLS starts a server that knows only the token "good".
func serveTLS(t *testing.T) pipes {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	config := &tls.Config{Certificates: lender.TLS.Certificates, SessionTicketsDisabled: true, MinVersion: tls.VersionTLS13}
	s := NewServer(config, func(_ context.Context, token string) (*client.Client, error) {
		if token != "good" {
			return nil, errs.New(errs.Unauthenticated, "who?")
		}
		return nil, nil
	}, metrics.NewCalls(nil, "gateway"))
	pb.RegisterBigtableServer(s, pinged{})
	l := pipes{t.Context(), make(chan net.Conn)}
	go func() { _ = s.Serve(t.Context(), l) }()
	t.Cleanup(s.Stop)
	return l
}

// pinger has a connection of its own.
func (p pipes) pinger(t *testing.T) func(token string, bytes int) error {
	conn, err := grpc.NewClient("passthrough:///x", grpc.WithContextDialer(p.dial), grpc.WithTransportCredentials(credentials.NewTLS(trustingAnyone)))
	testkit.Check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return func(token string, bytes int) error {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
		_, err := pb.NewBigtableClient(conn).PingAndWarm(ctx, &pb.PingAndWarmRequest{Name: strings.Repeat("x", bytes)})
		return err
	}
}

// stranger returns a connection on which gRPC has begun to read frames.
func (p pipes) stranger(t *testing.T) (net.Conn, *http2.Framer) {
	socket, err := p.dial(t.Context(), "")
	testkit.Check(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	conn := tls.Client(socket, trustingAnyone)
	_, err = conn.Read(make([]byte, 1<<10)) // The server's settings.
	testkit.Check(t, err)
	_, err = conn.Write([]byte(http2.ClientPreface))
	testkit.Check(t, err)
	framer := http2.NewFramer(conn, conn)
	testkit.Check(t, framer.WriteSettings())
	return conn, framer
}

// badCall is refused by gRPC itself, which quotes the header.
func badCall(framer *http2.Framer, id uint32) error {
	return sendCall(framer, id, "x-bin", strings.Repeat("\xff", 15<<10))
}

func sendCall(framer *http2.Framer, id uint32, header, value string) error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, f := range [][2]string{
		{":method", "POST"}, {":authority", "x"}, {":path", pb.Bigtable_PingAndWarm_FullMethodName}, {"content-type", "application/grpc"}, {header, value},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
	}
	return framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
}

// flood sends until the server stops reading, and returns by how much the heap has grown.
func flood(conn net.Conn, framer *http2.Framer, most uint32, send func(*http2.Framer, uint32) error) (sent uint32, held int64) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for ; sent < most; sent++ {
		if _ = conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond)); send(framer, 2*sent+3) != nil {
			break
		}
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	return sent, int64(after.HeapAlloc) - int64(before.HeapAlloc)
}

func TestAStrangerWhoDoesNotReadIsNotReadFrom(t *testing.T) {
	for name, send := range map[string]func(*http2.Framer, uint32) error{
		"calls": badCall,
		"abandoned calls": func(f *http2.Framer, id uint32) error {
			_ = badCall(f, id)
			return f.WriteRSTStream(id, http2.ErrCodeCancel)
		},
		"settings": func(f *http2.Framer, _ uint32) error {
			return f.WriteSettings(slices.Repeat([]http2.Setting{{ID: 99}}, 2000)...)
		},
		"pings": func(f *http2.Framer, _ uint32) error { return f.WritePing(false, [8]byte{}) },
	} {
		t.Run(name, func(t *testing.T) {
			conn, framer := serveTLS(t).stranger(t)
			if sent, held := flood(conn, framer, 2000, send); sent == 2000 || held > 2<<20 {
				t.Errorf("the server took %d, and holds %d KiB", sent, held>>10)
			}
		})
	}
}

func TestStrangersWhoHaveCalledAreFewAndKeepNobodyOut(t *testing.T) {
	l := serveTLS(t)
	var closed atomic.Int32
	for range 2 * stranger.MaxPlaces {
		conn, framer := l.stranger(t)
		go func() {
			for _, err := framer.ReadFrame(); err == nil; {
				_, err = conn.Read(make([]byte, 16<<10))
			}
			closed.Add(1)
		}()
		_ = badCall(framer, 1)
	}
	for began := time.Now(); closed.Load() < stranger.MaxPlaces; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("only %d connections were closed", closed.Load())
		}
	}
	testkit.Check(t, l.pinger(t)("good", 0))
}

func TestCallsAtOnceOnANewConnectionAreAllAnswered(t *testing.T) {
	l := serveTLS(t)
	for token, want := range map[string]codes.Code{"good": codes.OK, "bad": codes.Unauthenticated} {
		ping := l.pinger(t)
		testkit.Equal(t, "a large first call", status.Code(ping(token, 1<<20)), want)
		ping = l.pinger(t)
		var calls sync.WaitGroup
		for range 200 {
			calls.Go(func() {
				if err := ping(token, 100); status.Code(err) != want {
					t.Errorf("with a %s token: %v", token, err)
				}
			})
		}
		calls.Wait()
	}
}

// One call with a good token ends the metering, even if the token is then revoked.
func TestBugCallerWithATokenQueuesRefusals(t *testing.T) {
	conn, framer := serveTLS(t).stranger(t)
	testkit.Check(t, sendCall(framer, 1, "authorization", "Bearer good"))
	if sent, held := flood(conn, framer, 500, badCall); held > 8<<20 {
		t.Errorf("the server took %d calls from one connection, and holds %d KiB", sent, held>>10)
	}
}

// Nor does it help such a caller to cancel its calls, or to send settings.
func TestACallerWithATokenWhoDoesNotReadIsNotReadFrom(t *testing.T) {
	for name, send := range map[string]func(*http2.Framer, uint32) error{
		"abandoned calls": func(f *http2.Framer, id uint32) error {
			_ = badCall(f, id)
			return f.WriteRSTStream(id, http2.ErrCodeCancel)
		},
		"settings": func(f *http2.Framer, _ uint32) error {
			return f.WriteSettings(slices.Repeat([]http2.Setting{{ID: 99}}, 2000)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			conn, framer := serveTLS(t).stranger(t)
			testkit.Check(t, sendCall(framer, 1, "authorization", "Bearer good"))
			if sent, _ := flood(conn, framer, 500, send); sent == 500 {
				t.Error("the server took them all")
			}
		})
	}
}

func TestCallersWhoLeaveTooManyRefusalsUnreadAreCutOff(t *testing.T) {
	l, cut := serveTLS(t), make(chan struct{}, maxUnanswered)
	for range 2 * maxUnanswered / grpcconn.MaxRefusals {
		conn, framer := l.stranger(t)
		testkit.Check(t, sendCall(framer, 1, "authorization", "Bearer good"))
		go func() {
			for id := uint32(3); badCall(framer, id) == nil; id += 2 {
			}
			_ = conn.Close()
			cut <- struct{}{}
		}()
	}
	select {
	case <-cut:
	case <-time.After(time.Minute):
		t.Error("nobody was cut off")
	}
}

// A cancelled call gets no answer, and must not count as unanswered for ever.
func TestCancelledCallsDoNotStopAConnection(t *testing.T) {
	conn, framer := serveTLS(t).stranger(t)
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	testkit.Check(t, conn.SetWriteDeadline(time.Now().Add(time.Minute)))
	testkit.Check(t, sendCall(framer, 1, "authorization", "Bearer good"))
	for i := range uint32(10 * grpcconn.MaxRefusals) {
		testkit.Check(t, sendCall(framer, 2*i+3, "authorization", "Bearer good"))
		testkit.Check(t, framer.WriteRSTStream(2*i+3, http2.ErrCodeCancel))
	}
}
