package clustertest_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/clustertest"
	"github.com/terntables/tern/test/sim/world"
)

// onFakeClock is start for a test whose verdict depends on a rate or on a pause. A busy machine changes neither there.
func onFakeClock(t *testing.T, o clustertest.Options, test func(*testing.T, *rig)) {
	onFakeClockWith(t, 200*time.Microsecond, o, test)
}

func onFakeClockWith(t *testing.T, latency time.Duration, o clustertest.Options, test func(*testing.T, *rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(context.Background())
		w := world.New(ctx, testkit.Rand(t).Uint64(), latency)
		caller := w.NewHost("caller")
		t.Cleanup(func() {
			end()
			caller.Kill()
			time.Sleep(time.Hour) // A goroutine that is left after this fails the test.
		})
		o.Network = &simulatedNetwork{Process: caller.Start(), world: w}
		test(t, startAlone(t, o))
	})
}

// simulatedNetwork gives each listener a host of its own. All connections come from one process.
type simulatedNetwork struct {
	*world.Process
	world *world.World
	addrs atomic.Int64
}

func (n *simulatedNetwork) NewAddr() string { return fmt.Sprint("host-", n.addrs.Add(1)) }

func (n *simulatedNetwork) Listen(addr string) (net.Listener, error) {
	return n.world.NewHost(addr).Start().Listen(addr)
}
