package httpapi

import (
	"fmt"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc/access"
)

// maxCallsOfToken bounds the reads, and the writes, that a token with a limit has in a place or waiting for one. Each holds a connection.
const maxCallsOfToken = 256

// places are those of the reads, or of the writes. A call keeps its place while it waits out its token's limit.
// So a token that has a limit gets only a quarter of them, and all such tokens three quarters.
type places struct {
	what         string
	limit        int64
	maxWait      time.Duration
	all, limited *budget.Budget

	mu      sync.Mutex
	byToken map[string]*tokenPlaces // Of those that have calls. Guarded by mu.
}

type tokenPlaces struct {
	*budget.Budget
	calls int // Guarded by places.mu.
}

func newPlaces(what string, limit int64, maxWait time.Duration) *places {
	return &places{
		what: what, limit: limit, maxWait: maxWait, byToken: map[string]*tokenPlaces{},
		all: budget.New(what, limit), limited: budget.New(what+" of tokens that have limits", limit*3/4),
	}
}

// take gets a place, which the call gives back when it ends.
func (p *places) take(c *call, who access.Caller) error {
	budgets, forget := []*budget.Budget{p.all}, func() {}
	c.leave = func() {
		for _, b := range budgets {
			b.Release(&c.caller)
		}
		forget()
	}
	if who.Token != nil && who.Token.Limited() {
		own, calls := p.count(who, 1)
		budgets, forget = []*budget.Budget{own, p.limited, p.all}, sync.OnceFunc(func() { p.count(who, -1) })
		if calls > maxCallsOfToken {
			return errs.New(errs.Busy, "the node has too many %s just now: try again", p.callsOf(who))
		}
	}
	deadline := time.Now().Add(p.maxWait)
	for _, b := range budgets {
		if err := b.TakeWithin(c.ctx, &c.caller, 1, time.Until(deadline)); err != nil {
			return err
		}
	}
	return nil
}

func (p *places) callsOf(who access.Caller) string {
	return fmt.Sprintf("%s of the token %q, which is over its limit of %d at once,", p.what, who.Token.Name, p.limit/4)
}

// count adds to the calls of a token.
func (p *places) count(who access.Caller, more int) (_ *budget.Budget, calls int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.byToken[who.Identity()]
	if own == nil {
		own = &tokenPlaces{Budget: budget.New(p.callsOf(who), p.limit/4)}
		p.byToken[who.Identity()] = own
	}
	if own.calls += more; own.calls == 0 {
		delete(p.byToken, who.Identity())
	}
	return own.Budget, own.calls
}
