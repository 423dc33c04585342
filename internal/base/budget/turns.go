package budget

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// claimLife outlasts a client's pause after a refusal, and its next wait.
const claimLife = 4 * MaxWait

// turns passes the place on top from token to token. A call waits only briefly, so by the queue alone the token with the most calls
// would always be next. A token that is refused therefore has a claim, and the place is kept for the oldest claim.
type turns struct {
	mu     sync.Mutex // Guards the fields below.
	last   string     // The token that has the place, or had it last. It has no claim.
	claims []claim    // Oldest first.
}

type claim struct {
	token string
	until time.Time
}

func (t *turns) allow(token string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.claims = slices.DeleteFunc(t.claims, func(c claim) bool { return time.Until(c.until) < 0 })
	return len(t.claims) == 0 || t.claims[0].token == token
}

func (t *turns) granted(token string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last, t.claims = token, slices.DeleteFunc(t.claims, func(c claim) bool { return c.token == token })
}

func (t *turns) refused(token string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	renewed := claim{token, time.Now().Add(claimLife)}
	if i := slices.IndexFunc(t.claims, func(c claim) bool { return c.token == token }); i >= 0 {
		t.claims[i] = renewed
	} else if token != t.last {
		t.claims = append(t.claims, renewed)
	}
}

// takeTop waits for the token's turn, and then for the place on top.
func (b *Budget) takeTop(ctx context.Context, token string, c *Caller) error {
	ctx, cancel := context.WithTimeout(ctx, MaxWait)
	defer cancel()
	for ctx.Err() == nil && !b.turns.allow(token) {
		select {
		case <-ctx.Done():
		case <-time.After(sweepEvery):
		}
	}
	err := b.refusal()
	if ctx.Err() == nil {
		err = b.Take(ctx, c, b.half()+1)
	}
	if err == nil {
		b.turns.granted(token)
	} else if !errors.Is(ctx.Err(), context.Canceled) {
		b.turns.refused(token)
	}
	return err
}
