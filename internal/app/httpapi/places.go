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

// room is something that calls hold, such as places or bytes, and of which no token may have all. A call
// keeps its share while it sends slowly, and while it waits out its token's limit.
type room struct {
	what string
	shares
	maxWait      time.Duration
	all, limited *budget.Budget

	mu      sync.Mutex
	byToken map[string]*tokenRoom // Of those that have calls. Guarded by mu.
}

// shares are the most that all callers may hold, one token, one that has a limit, and all that have.
type shares struct{ ofAll, ofToken, ofLimitedToken, ofLimitedTokens int64 }

type tokenRoom struct {
	*budget.Budget
	calls int // Guarded by room.mu.
}

func newRoom(what string, most shares, maxWait time.Duration) *room {
	return &room{
		what: what, shares: most, maxWait: maxWait, byToken: map[string]*tokenRoom{},
		all: budget.New(what, most.ofAll), limited: budget.New(what+" of tokens that have limits", most.ofLimitedTokens),
	}
}

// newPlaces returns the room for so many reads, or writes.
func newPlaces(what string, limit int64, maxWait time.Duration) *room {
	return newRoom(what, shares{limit, limit - limit/8, limit / 4, limit * 3 / 4}, maxWait)
}

// take gets a place.
func (r *room) take(c *call, who access.Caller) error { return r.takeAmount(c, who, &c.caller, 1) }

// takeAmount gets what the call gives back when it ends. Among the calls of a token that has a limit, it is judged as asLimited.
func (r *room) takeAmount(c *call, who access.Caller, asLimited *budget.Caller, amount int64) error {
	budgets, first := []*budget.Budget{r.all}, &c.caller
	if who.Token != nil {
		own, calls := r.count(who, 1)
		c.atEnd = append(c.atEnd, func() { r.count(who, -1) })
		switch {
		case !who.Token.Limited():
			budgets = []*budget.Budget{own, r.all}
		case calls > maxCallsOfToken:
			return errs.New(errs.Busy, "the node has too many %s just now: try again", r.callsOf(who))
		default:
			budgets, first = []*budget.Budget{own, r.limited, r.all}, asLimited
		}
	}
	began := time.Now()
	for i, b := range budgets {
		holder := &c.caller
		if i == 0 {
			holder = first
		}
		if err := b.TakeWithin(c.ctx, holder, amount, r.maxWait-time.Since(began)); err != nil {
			return err
		}
		c.atEnd = append(c.atEnd, func() { b.Release(holder) })
	}
	return nil
}

// leaveShare gives back what a call has taken asLimited. It keeps its part of the room itself.
func (r *room) leaveShare(who access.Caller, asLimited *budget.Caller) {
	if who.Token != nil {
		own, _ := r.count(who, 0)
		own.Release(asLimited)
	}
}

func (r *room) shareOf(who access.Caller) int64 {
	if who.Token.Limited() {
		return r.ofLimitedToken
	}
	return r.ofToken
}

func (r *room) callsOf(who access.Caller) string {
	return fmt.Sprintf("%s of the token %q, which is over its limit of %d at once,", r.what, who.Token.Name, r.shareOf(who))
}

// count adds to the calls of a token.
func (r *room) count(who access.Caller, more int) (_ *budget.Budget, calls int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.byToken[who.Identity()]
	if own == nil {
		own = &tokenRoom{Budget: budget.New(r.callsOf(who), r.shareOf(who))}
		r.byToken[who.Identity()] = own
	}
	if own.calls += more; own.calls == 0 {
		delete(r.byToken, who.Identity())
	}
	return own.Budget, own.calls
}
