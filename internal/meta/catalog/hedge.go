package catalog

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
)

// One connection can stand still while others to the same server work, and a tablet may be paused until its commit is
// answered. A swap may be sent twice, so one that is slow is also made on another connection.
const (
	// hedgeAfter leaves the second call most of the second that a pause may last. A receiver's claim
	// that takes so long has as a rule been given up, so the move is ordered again.
	hedgeAfter = 300 * time.Millisecond
	// maxHedges is how many second calls a node has under way. So a catalog that is slow for everyone gets little more to do.
	maxHedges = 4
)

// hedged returns the first reply to either call. Its error is a refusal only if neither can have had an effect.
func hedged[Request, Reply any](ctx context.Context, c *Client, method rpc.Method[Request, Reply], addr string, request *Request) (*Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var second *Reply
	var secondErr error
	done := make(chan struct{})
	timer := time.AfterFunc(hedgeAfter, func() {
		defer close(done)
		select {
		case c.hedges <- struct{}{}:
			defer func() { <-c.hedges }()
		default:
			return
		}
		if second, secondErr = method.Call(ctx, c.pool, addr, request); secondErr == nil {
			cancel()
		}
	})
	reply, err := method.Call(ctx, c.pool, addr, request)
	if timer.Stop() {
		return reply, err
	}
	if err == nil {
		cancel()
	}
	<-done
	switch {
	case err == nil:
		return reply, nil
	case second != nil:
		return second, nil
	case secondErr != nil && errs.KindOf(err).Refused() && !errs.KindOf(secondErr).Refused():
		return nil, secondErr
	}
	return nil, err
}
