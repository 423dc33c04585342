package sim

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc"
)

// firewall drops, without a word, all that is sent on the connections that it has forgotten.
type firewall struct {
	rpc.Network
	restarts *atomic.Int64
}

func (f firewall) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := f.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	since := f.restarts.Load()
	return rewrittenConn{c, func(frame []byte) []byte {
		if f.restarts.Load() != since {
			return nil
		}
		return frame
	}}, nil
}

// B901.
func TestBugAClientTriesEveryConnectionThatAFirewallHasForgotten(t *testing.T) {
	const connections, backWithin = 64, 5 * time.Second
	for name, call := range map[string]func(context.Context, *tern.Client) error{
		"a read":  func(ctx context.Context, c *tern.Client) error { _, err := get(ctx, c, "a"); return err },
		"a write": func(ctx context.Context, c *tern.Client) error { return put(ctx, c, "a", "second") },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				var restarts atomic.Int64
				client := st.through("walled client", func(n rpc.Network) rpc.Network { return firewall{n, &restarts} })
				defer client.Close()
				st.put("a", "first")
				st.must(parallel.Times(st.within(serviceLimit), connections, 4*connections, func(ctx context.Context, i int) error {
					_, err := client.Table(notes).Increment(ctx, fmt.Append(nil, "b", i), "f", nil, 1)
					return err
				}))
				restarts.Add(1)
				began := time.Now()
				err := call(st.within(serviceLimit), client)
				if took := time.Since(began); err != nil || took > backWithin {
					t.Errorf("after %v: %v", took, err)
				}
			})
		})
	}
}
