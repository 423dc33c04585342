package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
)

// A wide write tries again at all its troubled servers at once. With a zone of 200 down and thousands of writers, that would
// take the cores and the network that the recovery needs. So each part that comes back adds to the pause before the next attempt.
const (
	// freeRedials is more attempts than a write to one server makes before its backoff is at its longest.
	freeRedials = 32
	// redialEvery is the least time for each after those.
	redialEvery = 25 * time.Millisecond
	// A dial that got no answer counts as silentRedials. It has sent several packets, perhaps to a machine that has too many.
	silentRedials = 8
	// shareEvery is the time for each part of a write that keeps to the relays. Those of a whole group earn the longest pause.
	shareEvery = 100 * time.Millisecond
	// longestPause is about what all that can add to an outage.
	longestPause = 3 * time.Second
)

// pace counts the parts of one write that must be sent again.
type pace struct{ redials, paidFor, shares int }

// noteDial counts the outcome of a part.
func (p *pace) noteDial(err error) {
	if !errs.Is(err, errs.Unreachable) {
		return
	}
	var timed interface{ Timeout() bool }
	if p.redials++; errors.Is(err, context.DeadlineExceeded) || errors.As(err, &timed) && timed.Timeout() {
		p.redials += silentRedials - 1
	}
}

// pause returns the least time before the next attempt. Shares take no more than a third of the time that they have waited.
func (p *pace) pause(waited time.Duration) time.Duration {
	dials := time.Duration(max(p.redials-max(p.paidFor, freeRedials), 0)) * redialEvery
	shares := min(time.Duration(p.shares)*shareEvery, waited/3, longestPause)
	p.paidFor, p.shares = p.redials, 0
	return max(min(dials, longestPause), shares/2+rand.N(shares+1))
}

// backOff returns nil when it is time for another attempt, and otherwise the error to give up with.
func (w *write) backOff() error {
	if pushedBack(w.refusal) && !w.options.Patient {
		return w.refusal
	}
	pause := w.pace.pause(w.crowd.age())
	if deadline, has := w.ctx.Deadline(); has {
		pause = min(pause, time.Until(deadline)/2)
	}
	due := time.Now().Add(pause)
	if err := w.table.client.wait(w.ctx, &w.retry, w.refusal); err != nil {
		return err
	}
	// Toward the end of a long pause it renews the readings and then the groups, or each of those would take an attempt of its own.
	for left := 2 * learnTimeout; left > 0 && pause >= retryEvery && w.crowd.joined(); left -= learnTimeout {
		_ = backoff.Sleep(w.ctx, time.Until(due)-left)
		w.table.client.relays.renew()
	}
	if pause > 0 && backoff.Sleep(w.ctx, time.Until(due)) != nil {
		return w.table.client.wait(w.ctx, &w.retry, w.refusal) // It words the error.
	}
	return nil
}
