package tabletserver

import (
	"context"
	"errors"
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
type predicate struct{ *limitedFilter }

// compilePredicate returns one that must be stopped.
func compilePredicate(ctx context.Context, tree *filter.Tree) (predicate, error) {
	f, err := compileLimited(ctx, tree, 0)
	return predicate{f}, err
}

// matches is update.Matches within a limit.
func (p predicate) matches(row block.Cursor, limit time.Duration) (bool, error) {
	if p.limitedFilter == nil {
		return update.Matches(row, nil)
	}
	p.Cursor, p.fixed = row, true
	p.left.Store(int64(limit))
	defer p.working.Store(false)
	matched, err := update.Matches(p, p.program)
	if err != nil && errors.Is(context.Cause(p.ctx), errFilterTooSlow) {
		return false, errs.New(errs.Precondition, "the predicate has run for over %v, and other writes wait for its row: make it simpler", limit)
	}
	return matched, err
}
