package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
)

const (
	owned     = Method[None, None]("owned")
	nodesName = "node:7101"
)

// resolver is a network in which every name leads to one address.
type resolver struct {
	TCP
	to    atomic.Pointer[string]
	dials atomic.Int32
}

func (r *resolver) Dial(ctx context.Context, _ string) (net.Conn, error) {
	r.dials.Add(1)
	return r.TCP.Dial(ctx, *r.to.Load())
}

func poolOf(t *testing.T, r *resolver) *Pool {
	pool := NewPool(r)
	pool.SetTimeline(1)
	t.Cleanup(pool.Close)
	return pool
}

// answering starts a node whose method owned ends with an error, or none.
func answering(t *testing.T, answer error) *string {
	var s Server
	owned.Handle(&s, func(context.Context, *None) (*None, error) { return nil, answer })
	listener, err := TCP{}.Listen(testkit.Addr(t))
	testkit.Check(t, err)
	done := make(chan struct{})
	go func() { defer close(done); newPort(&s).serve(t.Context(), listener) }()
	t.Cleanup(func() { <-done })
	return new(listener.Addr().String())
}

func TestACallerLeavesTheWrongNodeOnceItsNameIsRight(t *testing.T) {
	var dns resolver
	dns.to.Store(answering(t, errs.New(errs.NotServing, "this is another node")))
	pool := poolOf(t, &dns)
	if _, err := owned.Call(t.Context(), pool, nodesName, &None{}); !errs.Is(err, errs.NotServing) {
		t.Fatalf("the wrong node answered %v", err)
	}
	dns.to.Store(answering(t, nil))
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if _, err := owned.Call(t.Context(), pool, nodesName, &None{}); err == nil {
			return
		} else if time.Since(began) > 30*time.Second {
			t.Fatalf("calls still reach the wrong node: %v", err)
		}
	}
}

func TestRefusalsByTheRightNodeCostFewDialsAndNoConnection(t *testing.T) {
	var dns resolver
	dns.to.Store(answering(t, errs.New(errs.NotServing, "the tablet is moving")))
	pool := poolOf(t, &dns)
	began := time.Now()
	for ; time.Since(began) < 2*recheckAfter; time.Sleep(time.Millisecond) {
		if _, err := owned.Call(t.Context(), pool, nodesName, &None{}); !errs.Is(err, errs.NotServing) {
			t.Fatal(err)
		}
	}
	if dials, most := dns.dials.Load(), 2+int32(time.Since(began)/recheckAfter); dials > most {
		t.Errorf("%d dials, where at most %d are needed", dials, most)
	}
	if c := pool.getIdle(nodesName); c == nil || c.calls < 3 {
		t.Error("the first connection was given up")
	} else {
		_ = c.Close()
	}
}

func TestOnlyACallToAReplacedProcessIsCut(t *testing.T) {
	var dns resolver
	former := start(t)
	dns.to.Store(&former.addr)
	pool := poolOf(t, &dns)
	_, err := echo.Call(t.Context(), pool, nodesName, new([]byte))
	testkit.Check(t, err)
	ended := make(chan error, 1)
	go func() {
		_, err := hang.Call(t.Context(), pool, nodesName, &None{})
		ended <- err
	}()
	<-former.hanging

	_, err = echo.Call(t.Context(), pool, nodesName, new([]byte)) // On a second connection, to the same process.
	testkit.Check(t, err)
	pool.CutStale(nodesName)
	select {
	case err := <-ended:
		t.Fatalf("a call to the right process was cut: %v", err)
	case <-time.After(100 * time.Millisecond):
	}

	dns.to.Store(&start(t).addr)
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
		pool.Recheck(nodesName)
		pool.CutStale(nodesName)
		if len(ended) > 0 {
			if err := <-ended; !errs.Is(err, errs.Unknown) {
				t.Fatalf("the call ended with %v, which is not of the unknown kind", err)
			}
			return
		}
	}
	t.Fatal("the call still waits for a process that has been replaced")
}
