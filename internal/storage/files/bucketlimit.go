package files

import (
	"context"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
)

// MaxWaitingCalls is how many clients' calls may be waiting for the bucket at once.
// A server has more places than that, so however slow the store is, some are left
// for the calls that do not need it.
const MaxWaitingCalls = 128

// limitedCall counts once, however many of its reads are under way.
type limitedCall struct {
	mu    sync.Mutex
	reads int
}

type bucketLimitKey struct{}

// WithBucketLimit returns the context for a client's call. Its reads of the bucket fail at
// once, with errs.Busy, while MaxWaitingCalls others are waiting for theirs.
func (c *Client) WithBucketLimit(ctx context.Context) context.Context {
	if c.BucketURL() == "" && !c.offsite.read.Load() {
		return ctx
	}
	return context.WithValue(ctx, bucketLimitKey{}, new(limitedCall))
}

// withinBucketLimit runs a read of the bucket, unless its call is one too many.
func (c *Client) withinBucketLimit(ctx context.Context, read func() error) error {
	call, ok := ctx.Value(bucketLimitKey{}).(*limitedCall)
	if !ok {
		return read()
	}
	call.mu.Lock()
	if call.reads == 0 && c.waitingCalls.Add(1) > MaxWaitingCalls {
		c.waitingCalls.Add(-1)
		call.mu.Unlock()
		return errs.New(errs.Busy, "too many calls are waiting for the cluster's bucket: try again")
	}
	call.reads++
	call.mu.Unlock()
	defer func() {
		call.mu.Lock()
		defer call.mu.Unlock()
		if call.reads--; call.reads == 0 {
			c.waitingCalls.Add(-1)
		}
	}()
	return read()
}
