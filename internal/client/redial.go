package client

import (
	"context"
	"errors"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
)

// A wide write tries again at all its dead servers at once. With a zone of 200 down and thousands
// of writers, those dials would take the cores and the network that the recovery needs.
const (
	// freeRedials is more attempts than a write to one server makes before its backoff is at its longest.
	freeRedials = 32
	// redialEvery is the least time for each after those.
	redialEvery = 25 * time.Millisecond
	// A dial that got no answer counts as silentRedials. It has sent several packets, perhaps to a machine that has too many.
	silentRedials = 8
	// longestRedialPause is what that can add to an outage.
	longestRedialPause = 3 * time.Second
)

// redials counts the parts of one write that could not reach their servers.
type redials struct{ failed, paidFor int }

// note counts the outcome of a part.
func (r *redials) note(err error) {
	if !errs.Is(err, errs.Unreachable) {
		return
	}
	var timed interface{ Timeout() bool }
	if r.failed++; errors.Is(err, context.DeadlineExceeded) || errors.As(err, &timed) && timed.Timeout() {
		r.failed += silentRedials - 1
	}
}

// pause returns the least time before the next attempt.
func (r *redials) pause() time.Duration {
	owed := max(r.failed-max(r.paidFor, freeRedials), 0)
	r.paidFor = r.failed
	return min(time.Duration(owed)*redialEvery, longestRedialPause)
}

// pauseWithin takes a pause, but leaves time for an attempt before the deadline.
func pauseWithin(ctx context.Context, pause time.Duration) {
	if deadline, has := ctx.Deadline(); has {
		pause = min(pause, time.Until(deadline)/2)
	}
	if pause > 0 {
		_ = backoff.Sleep(ctx, pause) // The backoff that follows sees if ctx has ended.
	}
}
