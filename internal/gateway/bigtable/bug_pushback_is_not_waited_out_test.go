package bigtable

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// docs/using/bigtable.md: "While a tablet moves, recovers or pushes back, a write waits. It gives up after 30 seconds".
// docs/operating/tablets.md says instead that stock clients retry. Google's Go client does not retry a write with the server's time.
func TestBugPushbackIsNotWaitedOut(t *testing.T) {
	cluster := wiretest.Start(t)
	var refused atomic.Bool
	cluster.Refuse = func(string, []byte) error {
		if refused.Swap(true) {
			return nil
		}
		once := errs.New(errs.Busy, "the tablet is being written faster than its files can be merged: slow down")
		once.RetryAfter = 100 * time.Millisecond
		return once
	}
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() {
		_ = Serve(ctx, l, client.New(cluster.Pool, []string{wiretest.Master}), slog.New(slog.DiscardHandler), metrics.NewCalls(nil, "gateway"))
	})

	began := time.Now()
	if err := dial(t, l.Addr().String()).data.Open(wiretest.Table).Apply(ctx, "row", set("f", "q", google.ServerTime, "v")); err != nil {
		t.Errorf("the tablet asked for 100 ms, and the write failed after %v: %v", time.Since(began).Round(time.Millisecond), err)
	}
}
