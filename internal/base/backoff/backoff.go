// Package backoff spaces out attempts at something that has failed, or is late.
package backoff

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

const (
	// first is short because the commonest failure, a tablet on the move, lasts
	// only milliseconds.
	first = 2 * time.Millisecond
	// Each delay is a quarter of the time waited so far, so that a caller
	// returns soon after a short outage and does not hammer a long one.
	fraction = 4
	longest  = 500 * time.Millisecond
	// quietFor is as long as a recovery may take.
	quietFor = time.Minute
)

type logKey struct{}

// WithLog has the loops under a context report an error that lasts, unless it is of a kind that waiting cures. They do so ever less often.
func WithLog(ctx context.Context, log *slog.Logger) context.Context {
	return context.WithValue(ctx, logKey{}, log)
}

// Backoff is the state of one series of attempts. The zero value is ready.
type Backoff struct{ waited time.Duration }

// Wait sleeps before the next attempt, or returns early with ctx's error.
func (b *Backoff) Wait(ctx context.Context) error {
	delay := min(max(first, b.waited/fraction), longest)
	b.waited += delay
	return Sleep(ctx, delay/2+rand.N(delay))
}

// Sleep waits for d, or returns early with ctx's error.
func Sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Until calls try until it succeeds. It returns try's last error if ctx ends first.
func Until(ctx context.Context, try func() error) error {
	return While(ctx, func(error) bool { return true }, try)
}

// Insist is Until, except that it also returns an error that is a refusal for good.
func Insist(ctx context.Context, try func() error) error {
	return While(ctx, func(err error) bool { return !errs.KindOf(err).Final() }, try)
}

// While is Until, for as long as try's errors are worth another attempt.
func While(ctx context.Context, worthAnother func(error) bool, try func() error) error {
	var b Backoff
	for began, quiet := time.Now(), quietFor; ; {
		err := try()
		if err == nil || !worthAnother(err) || b.Wait(ctx) != nil {
			return err
		}
		if log, ok := ctx.Value(logKey{}).(*slog.Logger); ok && time.Since(began) > quiet && !errs.KindOf(err).Retryable() {
			log.Warn("something keeps failing, and is still being tried", "for", time.Since(began).Round(time.Second), "error", err)
			quiet = 2 * time.Since(began)
		}
	}
}

// Steps takes the steps in turn, each Until it succeeds.
func Steps(ctx context.Context, steps ...func() error) error {
	for _, step := range steps {
		if err := Until(ctx, step); err != nil {
			return err
		}
	}
	return nil
}
