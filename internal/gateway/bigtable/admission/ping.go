package admission

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// A request that the network has held up looks like a new one. But its caller, if it has given up, has sent a cancellation, and
// that comes before its answer to any later PING.
const (
	pingTimeout = 30 * time.Second
	// aheadOfPingBytes is what a caller may have queued before its answer. One that takes longer than those has stalled.
	aheadOfPingBytes = 8 << 20
)

// CallerWaits returns nil if the caller of a gateway's call, or a proxy that speaks for it, has not given the call up before now.
func CallerWaits(ctx context.Context) error {
	c := callOf(ctx)
	c.caller.Await(aheadOfPingBytes) // It holds room for its request meanwhile.
	defer c.caller.Arrived()
	asked := time.Now()
	err := c.connection.ping(ctx)
	c.ticket.Awaited(time.Since(asked), err == nil)
	return err
}

// ping returns nil if ctx has not ended by the time that the caller has answered a new ping.
func (c *connection) ping(ctx context.Context) error { return awaitPing(ctx, c.grpc.Ping()) }

func awaitPing(ctx context.Context, answered <-chan struct{}) error {
	if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > pingTimeout {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, pingTimeout)
		defer cancel()
	}
	select {
	case <-answered:
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return errs.New(errs.Unreachable, "not sent: the caller may have given the request up: %w", err)
	}
	return nil
}
