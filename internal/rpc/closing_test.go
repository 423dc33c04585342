package rpc

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
)

// B130: what callers hear of a node that stops. A goodbye must never stand for a call whose handler has begun.
func TestBugAnEmptiedNodeClosesWithoutAGoodbye(t *testing.T) {
	for name, c := range map[string]struct {
		emptied bool
		method  string // Of the call under way, if any.
		err     error  // Its handler's.
		takes   time.Duration
		want    []frameType
	}{
		"idle":                      {emptied: true, want: []frameType{frameGoodbye}},
		"not emptied":               {},
		"a success":                 {true, "call", nil, 0, []frameType{frameReply, frameGoodbye}},
		"a refusal for now":         {true, "call", errs.New(errs.NotServing, "gone"), 0, []frameType{frameError, frameGoodbye}},
		"a refusal for good":        {true, "call", errs.New(errs.Invalid, "cancelled"), 0, nil},
		"a node's call":             {true, "node.call", nil, 0, nil},
		"a node's call for clients": {true, "node.for-clients", nil, 0, []frameType{frameReply, frameGoodbye}},
		"a stream":                  {true, "stream", nil, time.Millisecond, nil},
		"a handler that lasts":      {true, "call", nil, 2 * goodbyeTimeout, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := &Server{Emptied: func() bool { return c.emptied }}
				Method[None, None](c.method).Handle(server, func(ctx context.Context, _ *None) (*None, error) {
					<-ctx.Done()
					time.Sleep(c.takes)
					return nil, c.err
				})
				if c.method == "node.for-clients" {
					server.ForClients(c.method)
				}
				Stream[None]("stream").Handle(server, func(ctx context.Context, _ *None, peer *Peer) error {
					<-ctx.Done()
					time.Sleep(c.takes)
					_ = peer.Send([]byte("cut short"))
					return nil
				})
				near, far := net.Pipe()
				ctx, stop := context.WithCancel(t.Context())
				ended := make(chan struct{})
				go func() { defer close(ended); newSession(newPort(server), far).run(ctx) }()
				caller := &Call{ctx: t.Context(), conn: newConn(near)}
				if c.method != "" {
					if err := caller.writeCall(c.method, &None{}); err != nil {
						t.Fatal(err)
					}
				}
				synctest.Wait()
				stop()
				for _, want := range c.want {
					kind, payload, err := caller.conn.readFrame()
					if kind != want {
						t.Errorf("got a frame of type %d, and not %d: %v", kind, want, err)
					}
					var why errs.Error
					if kind == frameGoodbye && (codec.Unmarshal(payload, &why) != nil || why.Kind != errs.Unreachable) {
						t.Errorf("the goodbye says %+v", why)
					}
				}
				if kind, _, err := caller.conn.readFrame(); err == nil {
					t.Errorf("got one more frame, of type %d", kind)
				}
				_ = near.Close()
				<-ended
			})
		})
	}
}

// With TCP, the node's kernel answers the call with a reset, which must not hide the goodbye.
func TestACallThatCrossesAGoodbyeIsRefused(t *testing.T) {
	n := start(t)
	n.port.Emptied = func() bool { return true }
	n.echo(t, 1)
	c := n.pool.getIdle(n.addr)
	n.stop()
	call, err := n.pool.begin(t.Context(), n.addr, c, string(echo), &[]byte{1})
	if err == nil {
		defer call.Close()
		time.Sleep(10 * time.Millisecond)
		_, err = call.Recv()
	}
	if !errs.Is(err, errs.Unreachable) {
		t.Errorf("got %v", err)
	}
}

func TestBugACallThatAStoppingNodeNeverAcceptedIsUnknown(t *testing.T) {
	listener, err := new(TCP).Listen(testkit.Addr(t))
	testkit.Check(t, err)
	pool := NewPool(new(TCP))
	defer pool.Close()
	sent := make(chan struct{})
	go func() {
		defer func() { _ = listener.Close() }()
		select {
		case <-sent:
		case <-time.After(10 * time.Second): // A caller may wait to be accepted.
		}
	}()
	call, err := pool.open(t.Context(), listener.Addr().String(), string(echo), &[]byte{1})
	if close(sent); err == nil {
		defer call.Close()
		_, err = call.Recv()
	}
	if !errs.Is(err, errs.Unreachable) {
		testkit.KnownBug(t, 537)("the call ended with %v", err)
	}
}
