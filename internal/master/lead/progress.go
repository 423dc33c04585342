package lead

import (
	"context"
	"errors"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

const (
	// ProgressTimeout is how long a call that has no deadline goes on without progress. It is the same as a client's.
	ProgressTimeout = time.Minute
	// busyEvery is how often long work counts as progress. An order that is refused at once never does.
	busyEvery = ProgressTimeout / 6
	// fewFailures is how many long attempts must fail in a row. A crash or a move can spoil one that was sound.
	fewFailures = 3
)

var errStalled = errors.New("no progress")

type progressKey struct{}

// Patiently runs a client's call. If ctx has no deadline, it ends the call after ProgressTimeout without Progress,
// just as if the caller had hung up. The error is then one that no client retries.
// harmless says that the call changes nothing that a client can see.
func Patiently[Reply any](ctx context.Context, harmless bool, call func(context.Context) (*Reply, error)) (*Reply, error) {
	if _, bounded := ctx.Deadline(); bounded {
		return call(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(ProgressTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	reply, err := call(context.WithValue(ctx, progressKey{}, timer))
	if err == nil || !errors.Is(context.Cause(ctx), errStalled) {
		return reply, err
	}
	kind := errs.Unknown
	if harmless || errs.KindOf(err).Refused() {
		kind = errs.Precondition
	}
	return nil, errs.New(kind, "gave up after %v without progress (tern status says what is not served): %v", ProgressTimeout, err)
}

// Progress says that the call under Patiently, if there is one, has got further.
func Progress(ctx context.Context) {
	if timer, found := ctx.Value(progressKey{}).(*time.Timer); found && ctx.Err() == nil {
		timer.Reset(ProgressTimeout)
	}
}

// Busy counts as Progress until done is called. It is for work that may rightly take any time.
func Busy(ctx context.Context) (done func()) { return BusyWhile(ctx, func() bool { return true }) }

// BusyWhile is Busy for the times at which something holds.
func BusyWhile(ctx context.Context, holds func() bool) (done func()) {
	ctx, done = context.WithCancel(ctx)
	go func() {
		for tick := time.Tick(busyEvery); ; {
			select {
			case <-tick:
				if holds() {
					Progress(ctx)
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return done
}

// Attempts follows a series of attempts that are Busy, so that those which all fail do not pass for progress. The zero value is ready.
type Attempts struct {
	failures int       // Of the long attempts, since any attempt last succeeded.
	first    time.Time // When the first of those failed.
}

// Ended ends the call under Patiently, if there is one, once long attempts have kept failing for ProgressTimeout.
func (a *Attempts) Ended(ctx context.Context, began time.Time, failed bool) {
	if !failed {
		a.failures = 0
		return
	}
	if time.Since(began) < busyEvery {
		return
	}
	if a.failures++; a.failures == 1 {
		a.first = time.Now()
	}
	if timer, found := ctx.Value(progressKey{}).(*time.Timer); found && a.failures >= fewFailures && time.Since(a.first) >= ProgressTimeout {
		timer.Reset(0)
	}
}
