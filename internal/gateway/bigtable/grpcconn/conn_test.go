package grpcconn

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/terntables/tern/internal/base/testkit"
)

// echo answers each message of a call with itself, and then ends the call with its result.
type echo struct {
	conn    *Conn
	result  *status.Status
	delay   time.Duration
	ctx     context.Context         // Of its calls. May be nil.
	wrap    func(net.Conn) net.Conn // Is applied to its socket. May be nil.
	running sync.WaitGroup
}

func (*echo) Frame(http2.FrameHeader) error { return nil }
func (*echo) CaughtUp()                     {}
func (*echo) Throttled(bool)                {}
func (*echo) Blocked(bool)                  {}
func (*echo) Ended(http2.FrameHeader, bool) {}

func (e *echo) Begin(s *Stream) {
	e.running.Go(func() {
		defer e.conn.Flush()
		defer s.End(e.result)
		time.Sleep(e.delay)
		for ctx := cmp.Or(e.ctx, context.Background()); ; e.conn.Flush() {
			size, _, err := s.ReadLength(ctx)
			if err != nil || size > MaxPieceBytes {
				return
			}
			message, buffer, err := s.Read(ctx, int(size))
			if err != nil || s.Send(ctx, message, nil) != nil {
				return
			}
			buffer.Free()
		}
	})
}

// halting takes only a part of what it is offered without waiting.
type halting struct{ net.Conn }

func (h halting) TryWrite(p []byte) int {
	n, _ := h.Write(p[:min(len(p), 100)])
	return n
}

// start returns the caller's end of a connection.
func (e *echo) start(t *testing.T) net.Conn {
	l, accepted := bufconn.Listen(4<<20), make(chan struct{})
	e.running.Go(func() {
		socket, _ := l.Accept()
		if e.wrap != nil {
			socket = e.wrap(socket)
		}
		e.conn = New(halting{socket}, e)
		close(accepted)
		e.conn.Serve()
		_ = socket.Close()
	})
	near, err := l.Dial()
	testkit.Check(t, err)
	<-accepted
	t.Cleanup(func() { _ = near.Close(); e.running.Wait() })
	return near
}

func (e *echo) dial(t *testing.T, options ...grpc.DialOption) func(context.Context, []byte) ([]byte, error) {
	sockets := make(chan net.Conn, 1)
	sockets <- e.start(t)
	close(sockets)
	conn, err := grpc.NewClient("passthrough:///x", append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if socket, ok := <-sockets; ok {
				return socket, nil
			}
			return nil, net.ErrClosed
		}))...)
	testkit.Check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return func(ctx context.Context, request []byte) ([]byte, error) {
		var reply wrapperspb.BytesValue
		err := conn.Invoke(ctx, "/s/m", wrapperspb.Bytes(request), &reply)
		return reply.Value, err
	}
}

func TestMessagesOfAnySizeShareSmallAndLargeWindows(t *testing.T) {
	for _, window := range []int32{64 << 10, 16 << 20} {
		call := new(echo).dial(t, grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
		random := testkit.Rand(t)
		var calls sync.WaitGroup
		for i := range 300 {
			request := bytes.Repeat([]byte{byte(i), 1, 2}, random.IntN(1<<random.IntN(19)))
			calls.Go(func() {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if i%5 == 0 {
					time.AfterFunc(time.Duration(i)*50*time.Microsecond, cancel)
				}
				if got, err := call(ctx, request); status.Code(err) != codes.Canceled && (err != nil || !bytes.Equal(got, request)) {
					t.Errorf("%d bytes came back as %d (%v)", len(request), len(got), err)
				}
			})
		}
		calls.Wait()
	}
}

func TestAStatusArrivesWhole(t *testing.T) {
	want, err := status.New(codes.Aborted, "100% «busy»\n").WithDetails(wrapperspb.String("advice"))
	testkit.Check(t, err)
	if _, err := (&echo{result: want}).dial(t)(t.Context(), nil); !proto.Equal(status.Convert(err).Proto(), want.Proto()) {
		t.Errorf("got %v", err)
	}
}

func TestADrainedConnectionFinishesItsCallsAndThenEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &echo{delay: 5 * time.Second}
		call := e.dial(t)
		time.AfterFunc(time.Second, e.conn.Drain)
		_, err := call(t.Context(), []byte("x"))
		testkit.Check(t, err)
		e.running.Wait()
	})
}

// rawCaller writes frames by hand.
type rawCaller struct {
	*http2.Framer
	t *testing.T
}

func greet(t *testing.T, socket io.ReadWriter, settings ...http2.Setting) rawCaller {
	_, err := io.WriteString(socket, http2.ClientPreface)
	testkit.Check(t, err)
	c := rawCaller{http2.NewFramer(socket, socket), t}
	c.ReadMetaHeaders = hpack.NewDecoder(tableBytes, nil)
	testkit.Check(t, c.WriteSettings(settings...))
	return c
}

func (c rawCaller) open(id uint32, more ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for f := range slices.Chunk(append([]string{":method", "POST", ":path", "/s/m", "content-type", "application/grpc"}, more...), 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Next(3)})
	for block.Len() > 0 {
		fragment := block.Next(frameBytes)
		_ = c.WriteContinuation(id, block.Len() == 0, fragment)
	}
}

// outcome returns the data that comes, and then what ends a call or the connection.
func (c rawCaller) outcome() (data []byte, end string) {
	for {
		frame, err := c.ReadFrame()
		testkit.Check(c.t, err)
		switch f := frame.(type) {
		case *http2.DataFrame:
			data = append(data, f.Data()...)
		case *http2.RSTStreamFrame:
			return data, "reset " + f.ErrCode.String()
		case *http2.GoAwayFrame:
			return data, "gone " + f.ErrCode.String()
		case *http2.MetaHeadersFrame:
			if at := slices.IndexFunc(f.Fields, func(h hpack.HeaderField) bool { return h.Name == "grpc-status" }); at >= 0 {
				return data, "status " + f.Fields[at].Value
			}
		}
	}
}

func TestACallerThatBreaksTheProtocolIsToldSo(t *testing.T) {
	for name, c := range map[string]struct {
		send func(rawCaller)
		want string
	}{
		"another content":         {func(c rawCaller) { c.open(1, "content-type", "text/html") }, "status 3"},
		"another method":          {func(c rawCaller) { c.open(1, ":method", "GET") }, "status 13"},
		"a bad timeout":           {func(c rawCaller) { c.open(1, "grpc-timeout", "-1S") }, "status 13"},
		"long headers":            {func(c rawCaller) { c.open(1, "x", strings.Repeat("a", MaxHeaderBytes)) }, "reset FRAME_SIZE_ERROR"},
		"one long header (B1149)": {func(c rawCaller) { c.open(1, "x", strings.Repeat("a", MaxHeaderBytes+1000)) }, "reset FRAME_SIZE_ERROR"},
		"an even stream":          {func(c rawCaller) { c.open(2) }, "gone PROTOCOL_ERROR"},
		"an old stream":           {func(c rawCaller) { c.open(3); c.open(1) }, "gone PROTOCOL_ERROR"},
		"too wide":                {func(c rawCaller) { _ = c.WriteWindowUpdate(0, maxWindowBytes) }, "gone FLOW_CONTROL_ERROR"},
		"data past an end":        {func(c rawCaller) { c.open(1); _ = c.WriteData(1, true, nil); _ = c.WriteData(1, true, nil) }, "reset STREAM_CLOSED"},
		"endless headers": {func(c rawCaller) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			for range maxBlockBytes / frameHeaderBytes {
				_ = c.WriteContinuation(1, false, nil)
			}
		}, "gone ENHANCE_YOUR_CALM"},
		"data that was not asked for": {func(c rawCaller) {
			c.open(1)
			for range WindowBytes/frameBytes + 1 {
				_ = c.WriteData(1, false, make([]byte, frameBytes))
			}
		}, "reset FLOW_CONTROL_ERROR"},
		"too many calls": {func(c rawCaller) {
			for i := range uint32(MaxCalls + 1) {
				c.open(2*i + 1)
			}
		}, "reset REFUSED_STREAM"},
		"too many that are cancelled and still handled": {func(c rawCaller) {
			for i := range uint32(maxHandled + 1) {
				c.open(2*i + 1)
				_ = c.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
			}
		}, "reset REFUSED_STREAM"},
	} {
		synctest.Test(t, func(t *testing.T) {
			caller := greet(t, (&echo{delay: time.Hour}).start(t))
			c.send(caller)
			_, got := caller.outcome()
			testkit.Equal(t, name, got, c.want)
		})
	}
}

// B1148. The first call leaves an entry in the table. The second is malformed, so that it gets a status at once.
func TestBugHeadersMayBeginWithTwoChangesOfTheTablesSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := greet(t, (&echo{delay: time.Hour}).start(t))
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for _, id := range []uint32{1, 3} {
			testkit.Check(t, encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: "text/html"}))
			testkit.Check(t, caller.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Next(frameBytes), EndHeaders: true, EndStream: true}))
			_, got := caller.outcome()
			testkit.Equal(t, "the end of the call", got, "status 3")
			encoder.SetMaxDynamicTableSize(1000)
			encoder.SetMaxDynamicTableSize(tableBytes)
		}
	})
}

func TestPaddingAndAWindowOpenedBySettingsLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := greet(t, new(echo).start(t), http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}, http2.Setting{ID: http2.SettingHeaderTableSize})
		c.open(1)
		message := append(binary.BigEndian.AppendUint32([]byte{0}, 1000), make([]byte, 1000)...)
		for i := range message {
			testkit.Check(t, c.WriteDataPadded(1, i == len(message)-1, message[i:i+1], make([]byte, 255)))
			synctest.Wait() // The window is renewed.
		}
		testkit.Check(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(len(message))}))
		if data, end := c.outcome(); !bytes.Equal(data, message) || end != "status 0" {
			t.Errorf("got %d bytes, and %s", len(data), end)
		}
	})
}

func TestOnlyTheAnswerToALaterPingCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := new(echo)
		c := greet(t, e.start(t))
		pings := []<-chan struct{}{e.conn.Ping(), e.conn.Ping(), e.conn.Ping()}
		for _, step := range []struct{ answer, closed int }{{2, 0}, {1, 1}, {1, 1}, {2, 3}} {
			testkit.Check(t, c.WritePing(true, [8]byte{7: byte(step.answer)}))
			synctest.Wait()
			closed := 0
			for _, ping := range pings {
				select {
				case <-ping:
					closed++
				default:
				}
			}
			testkit.Equal(t, "pings that count as answered", closed, step.closed)
		}
	})
}

// Whatever a caller sends, every call ends once it has hung up.
func FuzzFrames(f *testing.F) {
	var seed bytes.Buffer
	c := rawCaller{Framer: http2.NewFramer(&seed, nil)}
	c.open(1, "grpc-timeout", "5S")
	_ = c.WriteData(1, false, []byte{0, 0, 0, 0, 1, 'x'})
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	_ = c.WriteWindowUpdate(1, 2)
	_ = c.WritePing(false, [8]byte{})
	_ = c.WriteRSTStream(1, http2.ErrCodeCancel)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		e := new(echo)
		near, far := net.Pipe()
		e.conn = New(far, e)
		go func() { _, _ = io.Copy(io.Discard, near) }()
		go func() { _, _ = near.Write(append([]byte(http2.ClientPreface), frames...)); _ = near.Close() }()
		e.conn.Serve()
		_ = far.Close()
		e.running.Wait()
		testkit.Equal(t, "calls that are still handled", e.conn.handled, 0)
	})
}

func TestBuffersHaveTheSizeAskedFor(t *testing.T) {
	new(Buffer).Free()
	(&Buffer{make([]byte, 3<<smallestClass)}).Free()
	random := testkit.Rand(t)
	for range 200 {
		size := max(0, 1<<random.IntN(largestClass+1)+random.IntN(3)-1)
		b := NewBuffer(size)
		if len(b.Bytes) != 0 || cap(b.Bytes) < size || cap(b.Bytes) > max(2*size, 1<<smallestClass) {
			t.Fatalf("asked for %d bytes, and got %d of %d", size, len(b.Bytes), cap(b.Bytes))
		}
		b.Bytes = b.Bytes[:size]
		b.Free()
	}
}

func TestACallThatEndsWithinAMessageIsNotCalledCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		c := greet(t, (&echo{ctx: ctx}).start(t), http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
		c.open(1)
		testkit.Check(t, c.WriteData(1, true, append(prefixOf(make([]byte, 10)), make([]byte, 10)...)))
		_, end := c.outcome()
		testkit.Equal(t, "the call's end", end, "reset INTERNAL_ERROR")
	})
}

// drowsy is a socket whose reader rests for an hour before each read, once it has been told to.
type drowsy struct {
	net.Conn
	server *echo
	rests  atomic.Bool
}

func (d *drowsy) Read(p []byte) (int, error) {
	if d.rests.Load() {
		d.server.conn.Rest(time.Hour, func() {})
	}
	return d.Conn.Read(p)
}

func TestAReaderRestsOnlyWhileNothingWaitsForTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := new(echo)
		socket := &drowsy{server: e}
		e.wrap = func(c net.Conn) net.Conn { socket.Conn = c; return socket }
		call, began := e.dial(t), time.Now()
		ask := func(bytes int) {
			_, err := call(t.Context(), make([]byte, bytes))
			testkit.Check(t, err)
			synctest.Wait()
		}
		ask(1)
		socket.rests.Store(true)
		ask(900 << 10) // It needs credit both ways.
		<-e.conn.Ping()
		testkit.Equal(t, "the time of a large call and a ping", time.Since(began), 0)
		synctest.Wait()
		ask(1)
		testkit.Equal(t, "the time of a call that came during a rest", time.Since(began), time.Hour)
		socket.rests.Store(false)
		e.conn.Close()
	})
}
