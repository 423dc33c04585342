package rpc

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

// scarce is the network of a process that may have only so many files open.
type scarce struct {
	TCP
	mayOpen, open, dials int
}

type counted struct {
	net.Conn
	network *scarce
}

func (c counted) Close() error       { c.network.open--; return nil }
func (counted) LocalAddr() net.Addr  { return nil }
func (counted) RemoteAddr() net.Addr { return nil }

func (s *scarce) Dial(context.Context, string) (net.Conn, error) {
	if s.open == s.mayOpen {
		return nil, &net.OpError{Op: "dial", Err: os.NewSyscallError("socket", syscall.EMFILE)}
	}
	s.open++
	s.dials++
	return counted{network: s}, nil
}

func TestBurstsToOneNodeAfterAnotherLeaveFilesForTheNext(t *testing.T) {
	const burst = 100
	for _, mayOpen := range []int{2 * burst, 4 * maxIdle} {
		network := &scarce{mayOpen: mayOpen}
		pool := NewPool(network)
		together := func(addr string, n int) {
			for range n {
				c, err := pool.get(t.Context(), addr, "")
				if err != nil {
					t.Fatalf("with %d files: %v", mayOpen, err)
				}
				defer pool.put(addr, c)
			}
		}
		together("quiet", 2)
		for node := range 2 * maxIdle / burst {
			together(fmt.Sprint(node), burst)
		}
		if network.open > maxIdle {
			t.Errorf("%d connections lie idle", network.open)
		}
		dials := network.dials
		if together("quiet", 1); network.dials > dials {
			t.Errorf("with %d files, the bursts cost a quiet node all its connections", mayOpen)
		}
		if pool.Close(); network.open != 0 || pool.idlers != 0 {
			t.Errorf("%d connections outlast the pool, which counts %d", network.open, pool.idlers)
		}
	}
}

func TestALostFirstPacketDoesNotCostASecond(t *testing.T) {
	const quick, resent, never = time.Millisecond, time.Second, time.Hour
	for _, c := range []struct{ first, second, later, want time.Duration }{
		{quick, never, never, quick},
		{resent, quick, never, redialAfter + quick},
		{resent, resent, quick, 2*redialAfter + quick},
		{resent, never, never, resent},
		{resent, resent - redialAfter, never, resent},
		{never, never, never, dialTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			var mu sync.Mutex
			network, began := &scarce{mayOpen: 2}, time.Now()
			_, err := hedged(ctx, func(ctx context.Context) (net.Conn, error) {
				takes := c.first
				if time.Since(began) > redialAfter {
					takes = c.later
				} else if time.Since(began) > 0 {
					takes = c.second
				}
				if err := backoff.Sleep(ctx, takes); err != nil {
					return nil, err
				}
				mu.Lock()
				defer mu.Unlock()
				return network.Dial(ctx, "")
			})
			if took := time.Since(began); took != c.want || (err == nil) != (took < dialTimeout) || err == nil && network.open != 1 {
				t.Errorf("%+v: took %v, left %d open, and gave %v", c, took, network.open, err)
			}
		})
	}
}
