package rpc

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// oneCore is a node that shakes one hand at a time, even of a caller who has left.
type oneCore struct {
	Network
	port      *port
	handshake time.Duration
	core      chan struct{}
	dials     atomic.Int32
}

func newOneCore(t *testing.T, handshake time.Duration) (*oneCore, *Pool) {
	var s Server
	echo.Handle(&s, func(_ context.Context, b *[]byte) (*[]byte, error) { time.Sleep(time.Millisecond); return b, nil })
	n := &oneCore{port: newPort(&s), handshake: handshake, core: make(chan struct{}, 1)}
	pool := NewPool(n)
	t.Cleanup(func() { pool.Close(); time.Sleep(100 * time.Hour) })
	return n, pool
}

func (n *oneCore) Dial(ctx context.Context, _ string) (net.Conn, error) {
	n.dials.Add(1)
	shaken := make(chan struct{})
	go func() {
		n.core <- struct{}{}
		time.Sleep(n.handshake)
		<-n.core
		close(shaken)
	}()
	select {
	case <-shaken:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	go newSession(n.port, far).run(context.Background())
	return near, nil
}

// crowd makes many calls at once, and returns how many were not sent.
func crowd(pool *Pool, callers int) (unsent int) {
	var calls sync.WaitGroup
	var count atomic.Int32
	for range callers {
		calls.Go(func() {
			if _, err := echo.Call(context.Background(), pool, "node", new([]byte)); errs.Is(err, errs.Unreachable) {
				count.Add(1)
			}
		})
	}
	calls.Wait()
	return int(count.Load())
}

func TestACrowdDoesNotDrownANodeInHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers = 3000
		n, pool := newOneCore(t, 2*time.Millisecond)
		if unsent := crowd(pool, callers); unsent > 0 || n.dials.Load() > callers/10 {
			t.Errorf("of %d calls, %d dialled and %d were not sent", callers, n.dials.Load(), unsent)
		}
	})
}

func TestACrowdLearnsTogetherThatANodeIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers = 10 * maxDials
		_, pool := newOneCore(t, time.Minute)
		began := time.Now()
		if unsent := crowd(pool, callers); unsent != callers || time.Since(began) > dialTimeout {
			t.Errorf("after %v, %d of %d calls were refused", time.Since(began), unsent, callers)
		}
	})
}

func TestASlowDialHoldsUpNoCallWhileOtherConnectionsComeFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, pool := newOneCore(t, time.Second)
		crowd(pool, 1)
		began := time.Now()
		if unsent := crowd(pool, 2); unsent > 0 || time.Since(began) >= n.handshake {
			t.Errorf("two calls took %v, and %d were not sent", time.Since(began), unsent)
		}
		time.Sleep(dialTimeout)
		if crowd(pool, 2); n.dials.Load() != 2 {
			t.Errorf("%d dials were made: the second's connection should have been kept", n.dials.Load())
		}
	})
}

// deadZone refuses every dial.
type deadZone struct {
	Network
	dials atomic.Int32
}

func (z *deadZone) Dial(context.Context, string) (net.Conn, error) {
	z.dials.Add(1)
	return nil, syscall.ECONNREFUSED
}

func TestAClientRedialsDeadNodesAtOnePaceHoweverManyTheyAre(t *testing.T) {
	const lasts, nodes = 10 * time.Second, 200
	synctest.Test(t, func(t *testing.T) {
		zone := new(deadZone)
		pool := NewPool(zone)
		defer pool.Close()
		ctx, cancel := context.WithTimeout(t.Context(), lasts)
		defer cancel()
		var callers sync.WaitGroup
		for node := range nodes {
			callers.Go(func() {
				tries := 0
				for ; ctx.Err() == nil; tries++ {
					_, _ = Method[None, None]("write").Call(ctx, pool, strconv.Itoa(node), &None{})
					time.Sleep(2 * time.Millisecond)
				}
				if tries < 4 {
					t.Errorf("node %d was tried %d times", node, tries)
				}
			})
		}
		if callers.Wait(); int(zone.dials.Load()) > nodes+redialBurst+int(lasts.Seconds())*redialsPerS {
			t.Errorf("it dialled %d times", zone.dials.Load())
		}
	})
}
