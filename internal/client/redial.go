package client

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

// A wide write tries again at all its dead servers at once. With a zone of 200 down and thousands
// of writers, those dials would take the cores and the network that the recovery needs.
const (
	// freeRedials is more attempts than a write to one server makes before its backoff is at its longest.
	freeRedials = 32
	// redialEvery is the least time for each after those.
	redialEvery = 25 * time.Millisecond
	// longestRedialPause is what that can add to an outage.
	longestRedialPause = 3 * time.Second
)

// redials counts the parts of one write that could not reach their servers.
type redials struct{ failed, paidFor int }

// pause returns the least time before the next attempt.
func (r *redials) pause() time.Duration {
	owed := max(r.failed-max(r.paidFor, freeRedials), 0)
	r.paidFor = r.failed
	return min(time.Duration(owed)*redialEvery, longestRedialPause)
}

// wait takes that pause, but leaves time for an attempt before the deadline.
func (r *redials) wait(ctx context.Context) {
	pause := r.pause()
	if deadline, has := ctx.Deadline(); has {
		pause = min(pause, time.Until(deadline)/2)
	}
	if pause > 0 {
		_ = backoff.Sleep(ctx, pause) // The backoff that follows sees if ctx has ended.
	}
}
