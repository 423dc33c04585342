package tabletserver

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/tabletserver/update"
)

// maxPredicateTime bounds how long a predicate keeps other writes from its row. A simple
// pattern gets through the largest cell in a few seconds.
const maxPredicateTime = 30 * time.Second

// predicate is the filter of a conditional write, which has only so much time.
type predicate struct {
	program *filter.Program
	stop    context.CancelFunc // Must be called in the end.
}

func compilePredicate(ctx context.Context, tree *filter.Tree) (*predicate, error) {
	ctx, stop := context.WithCancel(ctx)
	program, err := filter.Compile(ctx, tree)
	if err != nil {
		stop()
		return nil, err
	}
	return &predicate{program, stop}, nil
}

// matches is update.Matches within a limit. Waiting for storage does not count, since the
// refusal is final: the client would otherwise send the same predicate again.
func (p *predicate) matches(row block.Cursor, limit time.Duration) (bool, error) {
	timed := &timedCursor{Cursor: row, left: limit, resumed: time.Now()}
	timed.timer = time.AfterFunc(limit, p.stop) // After the clock is read, so that no time is left once it has fired.
	matched, err := update.Matches(timed, p.program)
	if timed.pause(); err != nil && timed.left <= 0 {
		return false, errs.New(errs.Precondition, "the predicate has run for over %v, and other writes wait for its row: make it simpler", limit)
	}
	return matched, err
}

// timedCursor has a timer that runs only between the calls of Next.
type timedCursor struct {
	block.Cursor
	timer   *time.Timer
	left    time.Duration
	resumed time.Time
}

func (c *timedCursor) pause() {
	c.timer.Stop()
	c.left -= time.Since(c.resumed)
}

func (c *timedCursor) Next() (block.Span, error) {
	c.pause()
	span, err := c.Cursor.Next()
	c.resumed = time.Now()
	c.timer.Reset(c.left)
	return span, err
}
