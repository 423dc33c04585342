package rpc

import (
	"context"
	"encoding/binary"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
)

func (n *node) connect(t *testing.T) *conn {
	t.Helper()
	raw, err := n.Dial(t.Context(), n.addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = raw.Close() })
	return newConn(raw)
}

// goodbyes returns a channel that gets the first frame from each connection.
func goodbyes(conns []*conn) <-chan frameType {
	frames := make(chan frameType, len(conns))
	for _, c := range conns {
		go func() { kind, _, _ := c.readFrame(); frames <- kind }()
	}
	return frames
}

func TestASenderThatStallsLosesItsRoomAndIsToldSo(t *testing.T) {
	n := start(t)
	var stalled []*conn
	for range 2 { // One more than there is room for.
		half := frame(frameCall, append(make([]byte, 8), "\x04echo"+string(make([]byte, 1000))...))
		binary.LittleEndian.PutUint32(half[2:], maxRequestBytes/2)
		stalled = append(stalled, n.connect(t))
		if _, err := stalled[len(stalled)-1].Write(half); err != nil {
			t.Fatal(err)
		}
	}
	if kind := <-goodbyes(stalled); kind != frameGoodbye {
		t.Errorf("got a frame of type %d", kind)
	}
}

// lateWriter lets time pass before each write, as a busy machine does.
type lateWriter struct {
	net.Conn
	meanwhile func()
}

func (c *lateWriter) Write(b []byte) (int, error) {
	c.meanwhile()
	return c.Conn.Write(b)
}

func TestAGoodbyeSurvivesAWaitForACoreAndASecondEviction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		late := &lateWriter{Conn: far}
		s := newSession(newPort(new(Server)), late)
		late.meanwhile = func() {
			time.Sleep(100 * time.Millisecond)
			s.caller.Evict()
		}
		go s.run(t.Context())
		synctest.Wait()
		s.caller.Evict()
		if kind, _, err := newConn(near).readFrame(); kind != frameGoodbye {
			t.Errorf("got a frame of type %d: %v", kind, err)
		}
	})
}

func TestARequestWithNoRoomIsRefusedAndHoldsUpNoOther(t *testing.T) {
	n := start(t)
	var busy budget.Caller
	n.port.clientRequests.Owe(&busy, maxRequestBytes)
	large := make([]byte, 4*keptBytes)
	if _, err := echo.Call(t.Context(), n.pool, n.addr, &large); !errs.Is(err, errs.Busy) {
		t.Errorf("a large request gave %v", err)
	}
	if _, err := nodeEcho.Call(t.Context(), n.pool, n.addr, &large); err != nil {
		t.Errorf("a node's request gave %v", err)
	}
	n.echo(t, 1)
	n.port.clientRequests.Release(&busy)
	if n.echo(t, maxRequestBytes+1); n.dials.Load() != 1 {
		t.Errorf("%d connections were made", n.dials.Load())
	}
}

func TestARequestThatWouldSwellIsNotDecoded(t *testing.T) {
	n := start(t)
	lists := [][]None{make([]None, maxElements/2), make([]None, maxElements/2)}
	_, err := Method[[][]None, None](echo).Call(t.Context(), n.pool, n.addr, &lists)
	if !errs.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "send less") {
		t.Errorf("got %v", err)
	}
}

func TestAReaderThatStallsMakesWayForTheNext(t *testing.T) {
	n := start(t)
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), sendTimeout/2)
		defer cancel()
		err := backoff.Until(ctx, func() error {
			call, err := flood.Open(t.Context(), n.pool, n.addr, nil)
			if err == nil {
				t.Cleanup(call.Close)
				_, err = call.Recv()
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		<-n.hanging
	}
}

func TestIdleStrangersMakeWayForNewConnections(t *testing.T) {
	n := start(t)
	n.echo(t, 1)
	var idle []*conn
	for range fewConnections - 1 {
		idle = append(idle, n.connect(t))
	}
	time.Sleep(time.Second) // Until all have stalled, and not just the known one, which was first.
	idle = append(idle, n.connect(t))
	if kind := <-goodbyes(idle); kind != frameGoodbye {
		t.Errorf("got a frame of type %d", kind)
	}
	n.echo(t, 1)
}

func TestALongCallEndsWhenItsCallerHangsUp(t *testing.T) {
	n := start(t)
	call, err := n.pool.open(t.Context(), n.addr, string(hang), nil)
	if err != nil {
		t.Fatal(err)
	}
	ctx := <-n.hanging
	if ctx.Err() != nil {
		t.Fatal("it ended too soon")
	}
	call.Close()
	<-ctx.Done()
}

func TestAGatewaysFirstCallIsNotQueuedAmongStrangers(t *testing.T) {
	n := start(t)
	if err := n.port.clientRequests.Take(t.Context(), new(budget.Caller), maxRequestBytes/2); err != nil {
		t.Fatal(err)
	}
	large := make([]byte, 2*smallBytes)
	if _, err := echo.Call(t.Context(), n.pool, n.addr, &large); !errs.Is(err, errs.Busy) {
		t.Errorf("a stranger's request gave %v", err)
	}
	gateway := NewGatewayPool(n)
	defer gateway.Close()
	if _, err := echo.Call(t.Context(), gateway, n.addr, &large); err != nil {
		t.Errorf("a gateway's request gave %v", err)
	}
}
