package late

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

// renewalPoll is how often work that waits looks at its renewals.
const renewalPoll = 5 * time.Millisecond

// Renewed reports whether the sender of the work renews its terms.
func Renewed(ctx context.Context) bool { return ctx.Value(workKey{}) != nil }

// WithoutStop returns the context for the rest of some work that has been committed, and must be finished whether or not it is renewed.
func WithoutStop(ctx context.Context) context.Context { return context.WithValue(ctx, workKey{}, nil) }

// UntilStopped returns a context that ends once the work is Stopped.
func UntilStopped(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for !Stopped(ctx) {
			if backoff.Sleep(ctx, renewEvery/4) != nil {
				return
			}
		}
	}()
	return ctx, cancel
}

// AwaitCaller returns nil once the caller of Renewed work is known to have been waiting after this was called.
func AwaitCaller(ctx context.Context) error {
	w := ctx.Value(workKey{}).(work)
	for since := w.guard.Elapsed(); w.guard.latest(w.validity).wanted <= since; {
		if err := backoff.Sleep(ctx, renewalPoll); err != nil {
			return err
		}
	}
	return nil
}

// Lengthen doubles the limit, which may be nil, after an attempt that took so long that its renewals may have come too late.
func (l *Limit) Lengthen(took time.Duration) {
	if l != nil && took >= l.Length/2 {
		l.Length *= 2
	}
}
