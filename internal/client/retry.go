package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
)

// How long a call whose context has no deadline goes on without progress.
const (
	// timeout is the longest that the recovery of a server, or a restart of the cluster, may take.
	timeout = time.Minute
	// firstTimeout applies until some node has answered: the likeliest causes
	// are a wrong address and a cluster that nobody has started.
	firstTimeout = 3 * time.Second
)

// retry paces one series of attempts. The zero value is ready, and assigning it
// records progress.
type retry struct {
	backoff backoff.Backoff
	since   time.Time // Of the first failure.
	busy    lastBusy
	shared  int64 // What the count of Options.Job was then.
}

// lastBusy is the latest refusal by a node that had too much to do, held a token to its limit, or found a file damaged.
// A call's time mostly runs out during a later attempt, whose own error says nothing of the cause.
type lastBusy struct{ err error }

func (b *lastBusy) note(err error) {
	if errs.Is(err, errs.Corrupt) || errs.Is(err, errs.Busy) && !errors.Is(err, errCallersUnheard) {
		b.err = err
	}
}

// explain adds the refusal to the error that a call gives up with. The kind stays.
func (b *lastBusy) explain(err error) error {
	if b.err == nil || err == nil || errs.KindOf(err).Final() || strings.Contains(err.Error(), b.err.Error()) {
		return err
	}
	return fmt.Errorf("%w (an earlier attempt was refused: %s)", err, b.err.Error())
}

// errWaitedOut marks a refusal that the caller may retry, but the client does not: the master has used up the call's timeout.
var errWaitedOut = errors.New("not sent")

// wait returns nil when it is time to try again after err. Otherwise it returns
// the error to give up with, which is of the same kind. A refusal has the RetryAfter of the last attempt that met overload.
func (c *Client) wait(ctx context.Context, r *retry, err error) error {
	r.busy.note(err)
	if err = r.busy.explain(c.pause(ctx, r, err)); errs.KindOf(err).Retryable() && retryAfter(err) == 0 && retryAfter(r.busy.err) > 0 {
		advised := errs.From(err)
		advised.RetryAfter = retryAfter(r.busy.err)
		return advised
	}
	return err
}

func (c *Client) pause(ctx context.Context, r *retry, err error) error {
	if listen := traceOf(ctx).Retrying; listen != nil {
		listen(err)
	}
	if errors.Is(err, errWaitedOut) {
		return err
	}
	if job := c.options.Job; job != nil && errs.Is(err, errs.Busy) && job.acknowledged.Load() != r.shared {
		r.since, r.shared = time.Now(), job.acknowledged.Load()
	} else if r.since.IsZero() {
		r.since = time.Now()
	}
	limit, failure := timeout+firstTimeout, errs.From(err) // After a recovery, the new server has yet to be found.
	if !c.directory.Reached() {
		limit = firstTimeout
	}
	if _, bounded := ctx.Deadline(); !bounded && time.Since(r.since) >= limit {
		return errs.New(failure.Kind, "%w (gave up after %v)", err, limit)
	}
	var ended error
	switch { // One pause, and never a sum of them.
	case isPaced(err):
		ended = ctx.Err()
	case failure.RetryAfter > 0:
		ended = backoff.Sleep(ctx, min(failure.RetryAfter, limit))
	default:
		ended = r.backoff.Wait(ctx)
	}
	if ended == nil {
		return nil
	}
	if errors.Is(err, ended) {
		return err
	}
	return errs.New(failure.Kind, "%v (gave up: %w)", err, ended)
}

// pushedBack reports whether a server has kept a write waiting, and then refused
// it. The caller is told, since only it can send less.
func pushedBack(err error) bool { return errs.From(err).Tell }

// retrying calls try until it succeeds, is pushed back, or fails in a way that is
// not Retryable.
func (c *Client) retrying(ctx context.Context, try func() error) error {
	var r retry
	for {
		err := try()
		if err == nil || !errs.KindOf(err).Retryable() || pushedBack(err) && !callerOf(ctx).isPatient() {
			return r.busy.explain(err)
		}
		if err := c.wait(ctx, &r, err); err != nil {
			return err
		}
	}
}

// harmless makes Retryable a lost answer to a call that changes nothing.
func harmless(err error) error {
	if !errs.Is(err, errs.Unknown) && !errs.Is(err, errs.Fenced) {
		return err
	}
	return errs.New(errs.Unreachable, "%w", err)
}
