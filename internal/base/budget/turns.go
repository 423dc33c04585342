package budget

import (
	"context"
	"slices"
	"sync"
	"time"
)

// claimLife outlasts a client's pause after a refusal, and its next wait.
const claimLife = 4 * MaxWait

// turns passes the place on top from token to token. A call waits only briefly, so by the queue alone the token with the most calls
// would always be next. A token that is refused while another has the place therefore has a claim, and while that lasts no token has the place twice.
type turns struct {
	mu     sync.Mutex // Guards the fields below.
	last   string     // The token that has the place, or had it last. It has no claim.
	claims []claim
}

type claim struct {
	token        string
	since, until time.Time
	served       map[string]bool // The tokens that have had the place since.
}

func (t *turns) allow(token string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.claims = slices.DeleteFunc(t.claims, func(c claim) bool { return time.Until(c.until) < 0 })
	return !slices.ContainsFunc(t.claims, func(c claim) bool { return c.served[token] })
}

func (t *turns) granted(token string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last, t.claims = token, slices.DeleteFunc(t.claims, func(c claim) bool { return c.token == token })
	for _, c := range t.claims {
		c.served[token] = true
	}
}

// refused makes or renews a claim. An old one lasts up to three times as long, so that one late attempt does not undo a long wait.
func (t *turns) refused(token string, taken bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if i := slices.IndexFunc(t.claims, func(c claim) bool { return c.token == token }); i >= 0 {
		t.claims[i].until = now.Add(min(claimLife+now.Sub(t.claims[i].since), 3*claimLife))
	} else if taken && token != t.last {
		t.claims = append(t.claims, claim{token, now, now.Add(claimLife), map[string]bool{t.last: true}})
	}
}

// takeTop waits for the token's turn, and then for the place on top.
func (b *Budget) takeTop(ctx context.Context, token string, c *Caller) error {
	ctx, cancel := context.WithTimeout(ctx, MaxWait)
	defer cancel()
	for ctx.Err() == nil {
		if b.turns.allow(token) {
			if err := b.Take(ctx, c, b.half()+1); err != nil {
				return err
			}
			b.turns.granted(token)
			return nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(sweepEvery):
		}
	}
	return b.refusal()
}

func (b *Budget) inUse() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used.total() > 0
}
