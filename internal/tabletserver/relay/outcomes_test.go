package relay

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// silentNetwork counts the connections to nodes that never answer.
type silentNetwork struct {
	rpc.Network
	dials atomic.Int64
}

func (n *silentNetwork) Dial(context.Context, string) (net.Conn, error) {
	n.dials.Add(1)
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, far) }()
	return near, nil
}

func TestACrowdsQuestionsCostASlowOwnerFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, unchanged := new(silentNetwork), make(chan struct{})
		r := &Relay{ctx: t.Context(), Config: Config{Pool: rpc.NewPool(network), Roster: func() ([]registry.Server, <-chan struct{}) {
			return make([]registry.Server, 1), unchanged
		}}}
		defer r.Pool.Close()
		r.cut()
		r.group.hear(r.group.members[0], late.ClockSample{BootID: 1})
		lost := wire.SharedWrite{Shares: wire.Shares{{ShareValidity: late.ShareValidity{BootID: 1}}}}
		var writers sync.WaitGroup
		for range 500 {
			writers.Go(func() {
				began := time.Now()
				if told, err := r.outcomes(t.Context(), &lost); err != nil || (*told)[0].Known() || time.Since(began) > wire.OutcomesTimeout {
					t.Errorf("after %v: %v, %v", time.Since(began), told, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if writers.Wait(); network.dials.Load() != maxQuestions {
			t.Errorf("the owner got %d connections, want %d", network.dials.Load(), maxQuestions)
		}
		time.Sleep(callTimeout)
	})
}
