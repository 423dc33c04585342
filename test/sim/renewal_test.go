package sim

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// lingering is a proxy that passes on no cancellation, and a close only much later. It keeps renewals for as long as delay says.
type lingering struct {
	rpc.Network
	delay *atomic.Int64
}

func (n lingering) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	answers, pass := io.Pipe()
	go func() {
		_, err := io.Copy(pass, c)
		pass.CloseWithError(err)
	}()
	return lingeringConn{c, answers, n.delay}, nil
}

type lingeringConn struct {
	net.Conn
	answers *io.PipeReader
	delay   *atomic.Int64
}

func (c lingeringConn) Read(p []byte) (int, error) { return c.answers.Read(p) }

func (c lingeringConn) Write(frame []byte) (int, error) {
	switch method, delay := methodOf(frame), time.Duration(c.delay.Load()); {
	case method == string(late.Renew) && delay > 0:
		held := bytes.Clone(frame)
		time.AfterFunc(delay, func() { _, _ = c.Conn.Write(held) })
	case method != string(wire.CancelDrops) && method != string(late.Cancel):
		return c.Conn.Write(frame)
	}
	return len(frame), nil
}

func (c lingeringConn) Close() error {
	time.AfterFunc(3*time.Second, func() { _ = c.Conn.Close() })
	return c.answers.Close()
}

// The drop waits in its server until just after its caller's next write. Nobody hears that it was cancelled.
func TestADropThatWasRenewedAndGivenUpTakesNoLaterWrite(t *testing.T) {
	for name, c := range map[string]struct{ after, delay time.Duration }{
		"its last renewal is in time":         {3400 * time.Millisecond, 0},
		"its last renewal follows that write": {2 * time.Second, 1400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				var delay atomic.Int64
				other := st.through("other client", func(n rpc.Network) rpc.Network { return lingering{n, &delay} })
				defer st.slowDrop(4 * time.Second)()
				ctx, cancel := context.WithCancel(st.ctx)
				ended := make(chan error, 1)
				go func() { ended <- other.DropRows(ctx, notes, tern.Keys([]byte("a"))) }()
				time.Sleep(c.after)
				delay.Store(int64(c.delay))
				time.Sleep(200 * time.Millisecond)
				cancel()
				st.requireUnknown(<-ended)
				st.put("a", "new")
				other.Close()
				time.Sleep(5 * time.Second)
				st.expect("a", "new")
			})
		})
	}
}

// A gateway pings its caller before each renewal.
func TestASlowDropThroughAGatewayEndsHoweverFarItsCallerIs(t *testing.T) {
	for _, ping := range []time.Duration{time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(fmt.Sprint(ping), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				defer st.slowDrop(4 * time.Second)()
				ctx, gateway, cancel := promptly(st.within(serviceLimit), st.admin, func(ctx context.Context) error { return backoff.Sleep(ctx, ping) })
				defer cancel()
				st.must(gateway.DropRows(ctx, notes, tern.Keys([]byte("a"))))
				st.expect("a", "")
			})
		})
	}
}

func TestASlowDropThroughAGatewayEndsASecondAfterItsCallerFallsSilent(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		gateway := st.through("gateway", func(n rpc.Network) rpc.Network { return n })
		defer gateway.Close()
		defer st.slowDrop(4 * time.Second)()
		var silent atomic.Bool
		ctx, gateway, cancel := promptly(st.within(10*time.Second), gateway, func(ctx context.Context) error {
			if silent.Load() {
				return errs.New(errs.Unreachable, "no answer to a ping: %v", backoff.Sleep(ctx, time.Second))
			}
			return nil
		})
		defer cancel()
		ended := make(chan error, 1)
		go func() { ended <- gateway.DropRows(ctx, notes, tern.Keys([]byte("a"))) }()
		time.Sleep(2 * time.Second)
		silent.Store(true)
		time.Sleep(time.Second + time.Millisecond)
		st.put("a", "new")
		if <-ended == nil {
			t.Error("the drop has succeeded")
		}
		st.expect("a", "new")
	})
}
