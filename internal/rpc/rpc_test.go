package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
)

const (
	echo   = Method[[]byte, []byte]("echo")
	refuse = Method[None, None]("refuse")
	hang   = Method[None, None]("hang")
	mirror = Stream[int]("mirror")
	flood  = Stream[None]("flood")

	nodeEcho = Method[[]byte, []byte]("node.echo")

	fewConnections = 8
)

// node is a server, and a pool that counts its connections.
type node struct {
	TCP
	addr    string
	port    *port
	pool    *Pool
	dials   atomic.Int32
	stop    func()
	hanging chan context.Context
}

func (n *node) Dial(ctx context.Context, addr string) (net.Conn, error) {
	n.dials.Add(1)
	return n.TCP.Dial(ctx, addr)
}

func start(t *testing.T) *node {
	n := &node{hanging: make(chan context.Context, 1)}
	var s Server
	echo.Handle(&s, func(_ context.Context, b *[]byte) (*[]byte, error) { return b, nil })
	nodeEcho.Handle(&s, func(_ context.Context, b *[]byte) (*[]byte, error) { return b, nil })
	flood.Handle(&s, func(_ context.Context, _ *None, peer *Peer) (err error) {
		for n.hanging <- nil; err == nil; {
			err = peer.Send(make([]byte, smallBytes))
		}
		return err
	})
	s.Limit(1, "floods", string(flood))
	refuse.Handle(&s, func(context.Context, *None) (*None, error) {
		return nil, &errs.Error{Kind: errs.Busy, Message: "later", RetryAfter: time.Second}
	})
	hang.HandleLong(&s, func(ctx context.Context, _ *None) (*None, error) {
		n.hanging <- ctx
		<-ctx.Done()
		return nil, ctx.Err()
	})
	mirror.Handle(&s, func(_ context.Context, count *int, peer *Peer) error {
		for range *count {
			message, err := peer.Recv()
			if err != nil {
				return err
			}
			if err := peer.Send(message, message); err != nil {
				return err
			}
		}
		peer.SendLast([]byte("end"))
		return nil
	})
	listener, err := n.Listen(testkit.Addr(t))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	n.port = newPort(&s)
	n.port.connections = budget.New("connections", fewConnections)
	running.Go(func() { n.port.serve(ctx, listener) })
	n.addr, n.pool, n.stop = listener.Addr().String(), NewPool(n), func() { cancel(); running.Wait() }
	t.Cleanup(n.stop)
	t.Cleanup(n.pool.Close)
	return n
}

func (n *node) echo(t *testing.T, size int) {
	t.Helper()
	sent := bytes.Repeat([]byte{byte(size)}, size)
	if got, err := echo.Call(t.Context(), n.pool, n.addr, &sent); err != nil || !bytes.Equal(*got, sent) {
		t.Fatalf("an echo of %d bytes failed: %v", size, err)
	}
}

func TestRepliesAndErrorsShareOneConnection(t *testing.T) {
	n := start(t)
	for _, size := range []int{0, 1, smallBytes, 3*keptBytes + 1, 2} {
		n.echo(t, size)
	}
	_, err := refuse.Call(t.Context(), n.pool, n.addr, nil)
	if e, _ := errors.AsType[*errs.Error](err); e == nil || *e != (errs.Error{Kind: errs.Busy, Message: "later", RetryAfter: time.Second}) {
		t.Errorf("the refusal came as %#v", err)
	}
	if _, err := Method[None, None]("nope").Call(t.Context(), n.pool, n.addr, nil); !errs.Is(err, errs.Unimplemented) {
		t.Errorf("an unknown method gave %v", err)
	}
	if _, err := Method[int, None](echo).Call(t.Context(), n.pool, n.addr, new(1)); !errs.Is(err, errs.Invalid) {
		t.Errorf("a request of the wrong type gave %v", err)
	}
	if n.echo(t, 1); n.dials.Load() != 1 {
		t.Errorf("%d connections were made", n.dials.Load())
	}
}

func TestAStreamCarriesMessagesBothWays(t *testing.T) {
	n := start(t)
	call, err := mirror.Open(t.Context(), n.pool, n.addr, new(2))
	if err != nil {
		t.Fatal(err)
	}
	defer call.Close()
	if err := errors.Join(call.Send([]byte("a"), []byte("b")), call.Send()); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"abab", "", "end"} {
		if got, err := call.Recv(); err != nil || string(got) != want {
			t.Fatalf("got %q, %v; want %q", got, err, want)
		}
	}
	if _, err := call.Recv(); err != io.EOF {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestAnAbandonedAnswerNeverReachesTheNextCall(t *testing.T) {
	n := start(t)
	call, err := mirror.Open(t.Context(), n.pool, n.addr, new(0))
	if err != nil {
		t.Fatal(err)
	}
	call.Close()
	n.echo(t, 5)
}

func TestACallThatWasSentAndNotAnsweredIsUnknown(t *testing.T) {
	n := start(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	go func() {
		if deadline, ok := (<-n.hanging).Deadline(); !ok || time.Until(deadline) > time.Hour {
			t.Errorf("the handler's deadline is %v", deadline)
		}
		cancel()
	}()
	if _, err := hang.Call(ctx, n.pool, n.addr, nil); !errs.Is(err, errs.Unknown) || !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled call gave %v", err)
	}
	if _, err := hang.Call(ctx, n.pool, n.addr, nil); !errs.Is(err, errs.Unreachable) {
		t.Errorf("a call cancelled beforehand gave %v", err)
	}
	go func() { <-n.hanging; n.stop() }()
	if _, err := hang.Call(t.Context(), n.pool, n.addr, nil); !errs.Is(err, errs.Unknown) || errors.Is(err, io.EOF) {
		t.Errorf("a call to a server that died gave %v", err)
	}
}

func TestACallToAPeerThatDiedWhileIdleIsRefused(t *testing.T) {
	n := start(t)
	n.echo(t, 1)
	n.stop()
	if _, err := n.pool.idle[n.addr][0].reader.Peek(1); err == nil { // Waits for the news.
		t.Fatal("the connection is still open")
	}
	if _, err := refuse.Call(t.Context(), n.pool, n.addr, nil); !errs.Is(err, errs.Unreachable) {
		t.Errorf("got %v", err)
	}
}

func TestAStrangerIsToldSo(t *testing.T) {
	n := start(t)
	raw, err := n.Dial(t.Context(), n.addr)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = raw.Close() }()
	if _, err := io.WriteString(raw, "GET / HTTP/1.1\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	if kind, payload, err := newConn(raw).readFrame(); err != nil || kind != frameGoodbye || !bytes.Contains(payload, []byte("check the address")) {
		t.Errorf("got %d, %q, %v", kind, payload, err)
	}
	n.echo(t, 1)
}

// tape is a connection that reads from one buffer and writes to another.
type tape struct {
	net.Conn
	in, out bytes.Buffer
}

func (t *tape) Read(p []byte) (int, error)     { return t.in.Read(p) }
func (t *tape) Write(p []byte) (int, error)    { return t.out.Write(p) }
func (*tape) Close() error                     { return nil }
func (*tape) SetWriteDeadline(time.Time) error { return nil }

func playing(data []byte) *conn { return newConn(&tape{in: *bytes.NewBuffer(data)}) }

func frame(kind frameType, payload []byte) []byte {
	var out tape
	_ = newConn(&out).writeFrame(kind, payload) // A tape does not fail.
	return out.out.Bytes()
}

func TestNoDamagedFrameIsAccepted(t *testing.T) {
	good := frame(frameData, []byte("payload"))
	for bit := range 8 * len(good) {
		flipped := bytes.Clone(good)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, bad := range [][]byte{flipped, good[:bit/8]} {
			if _, _, err := playing(bad).readFrame(); err == nil || errors.Is(err, io.EOF) {
				t.Fatalf("%x gave %v", bad, err)
			}
		}
	}
}

func TestALyingLengthCostsLittleMemory(t *testing.T) {
	for _, size := range []uint32{MaxFrameBytes, MaxFrameBytes + 1, 1<<32 - 1} {
		lie := frame(frameCall, []byte("short"))
		binary.LittleEndian.PutUint32(lie[2:], size)
		c := playing(lie)
		if _, _, err := c.readFrame(); err == nil || cap(c.large) > 2*keptBytes {
			t.Errorf("a length of %d gave %v, and took %d bytes", size, err, cap(c.large))
		}
	}
}

func FuzzFrames(f *testing.F) {
	call := append(make([]byte, 8), "\x04echo\x41x"...)
	f.Add(call)
	f.Add(call[:10])
	f.Add(frame(frameCall, call))
	var s Server
	echo.Handle(&s, func(_ context.Context, b *[]byte) (*[]byte, error) { return b, nil })
	f.Fuzz(func(t *testing.T, data []byte) {
		if kind, payload, err := playing(data).readFrame(); err == nil && !bytes.HasPrefix(data, frame(kind, payload)) {
			t.Fatalf("read %q, which is written otherwise", payload)
		}
		// A fuzzer cannot guess a checksum, so its bytes are also sent in a sound frame.
		c := playing(frame(frameCall, data))
		newSession(newPort(&s), c.Conn).run(t.Context())
		if kind, _, err := playing(c.Conn.(*tape).out.Bytes()).readFrame(); err != nil || kind != frameReply && kind != frameError {
			t.Fatalf("the answer is of type %d: %v", kind, err)
		}
	})
}

func (*tape) RemoteAddr() net.Addr { return nil }
