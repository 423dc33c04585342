package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc/late"
)

// A gateway's caller can give up unheard, and then looks to a server like a sender that has died. So a call for such callers is a
// sender of its own, and is wanted only as of the last question that they all answered. The server refuses it if one of its rows has been written since.

// answerLife is how long an answer lets a write be queued, and how long callers that share a call wait for each other's answers.
const answerLife = 100 * time.Millisecond

// Caller is the one for whom a gateway makes a write.
type Caller struct {
	// Asked is when a question was asked that the caller has just answered.
	Asked time.Time
	// Waits asks again. Its errors are refusals.
	Waits func(context.Context) error
	// WaitsUrgently, unless it is nil, takes its place when a call that is about to be sent, or a place at a server, waits for the answer.
	WaitsUrgently func(context.Context) error
	// Sender, unless it is zero, is the random number of a caller that has one context after another. Its own writes then do not refuse its later ones.
	Sender uint64
	// Lone is for a caller that can be asked only a few times. Its writes share no call, which
	// would have to be made again, with a new question, whenever another caller is slow to answer.
	Lone bool
	// Patient has CheckAndMutate and Modify wait out pushback.
	Patient bool
}

// caller is a Caller with what has been heard from it.
type caller struct {
	ctx                  context.Context
	waits, waitsUrgently func(context.Context) error
	id                   uint64
	patient              bool
	came                 time.Time   // When it was first asked. A write that was given up came before any that was made afterwards.
	alone                atomic.Bool // It has kept others waiting, and shares no more calls.

	mu              sync.Mutex // Guards the fields below.
	asked, answered time.Time  // The latest question that it has answered.
}

type callerKey struct{}

// WithCaller returns a context for a gateway's write. The write then undoes none that was made after the caller gave up, heard or not.
func WithCaller(ctx context.Context, from Caller) context.Context {
	c := &caller{
		ctx: ctx, waits: from.Waits, waitsUrgently: from.WaitsUrgently, id: from.Sender, patient: from.Patient,
		came: from.Asked, asked: from.Asked, answered: time.Now(),
	}
	if c.waitsUrgently == nil {
		c.waitsUrgently = c.waits
	}
	if c.id == 0 {
		c.id = rand.Uint64() | 1
	}
	c.alone.Store(from.Lone)
	return context.WithValue(ctx, callerKey{}, c)
}

// callerOf returns nil unless ctx is from WithCaller.
func callerOf(ctx context.Context) *caller {
	c, _ := ctx.Value(callerKey{}).(*caller)
	return c
}

func (c *caller) last() (asked, answered time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.asked, c.answered
}

func (c *caller) ask(ctx context.Context, waits func(context.Context) error) error {
	asked := time.Now()
	if err := waits(ctx); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if asked.After(c.asked) {
		c.asked, c.answered = asked, time.Now()
	}
	return nil
}

// check keeps back a write whose caller has stopped answering, where it holds up nobody. The caller may be nil.
func (c *caller) check() error {
	if c == nil {
		return nil
	}
	if _, answered := c.last(); time.Since(answered) < answerLife {
		return nil
	}
	return c.ask(c.ctx, c.waits)
}

// checkBriefly is check for a write that others wait for.
func (c *caller) checkBriefly() (err error) {
	if c == nil {
		return nil
	}
	if _, answered := c.last(); time.Since(answered) >= answerLife {
		_, err = callerSet{c}.waitedSince(time.Now())
	}
	return err
}

func (c *caller) isPatient() bool { return c != nil && c.patient }

func (c *caller) isAlone() bool { return c != nil && c.alone.Load() }

func (c *caller) firstAsked() time.Time {
	if c == nil {
		return time.Time{}
	}
	return c.came
}

var errCallersUnheard = errs.New(errs.Busy, "not sent, because the gateway could not tell in time that its callers were still waiting")

// callerSet has the callers of one call.
type callerSet []*caller

func (b *callerSet) add(c *caller) {
	if c != nil && (len(*b) != 1 || (*b)[0] != c) {
		*b = append(*b, c)
	}
}

// of makes the call's attempts in the name of its callers, if it has any.
func (b callerSet) of(begin begin) begin {
	if len(b) == 0 {
		return begin
	}
	id, again := b[0].id, false
	if len(b) > 1 {
		id = rand.Uint64() | 1
	}
	return func(s *late.Sender, h *late.Heard) (*late.Attempt, error) {
		// The callers must have waited since the reading, which vouches for the server's history, and since any place was given.
		since := h.At()
		if again {
			since = time.Now()
		}
		again = true
		wanted, err := b.waitedSince(since)
		if err != nil {
			return nil, err
		}
		attempt, err := begin(s, h)
		if err == nil {
			attempt.OnBehalf(id, wanted)
		}
		return attempt, err
	}
}

// waitedSince returns a time, no earlier than since, at which all the callers were waiting. It does not wait long, since others may wait for the call.
func (b callerSet) waitedSince(since time.Time) (time.Time, error) {
	var asking sync.WaitGroup
	for _, c := range b {
		asked, answered := c.last()
		if !asked.Before(since) {
			continue
		}
		limit := answerLife
		if len(b) == 1 {
			limit += 2 * answered.Sub(asked)
		}
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(c.ctx, limit)
			defer cancel()
			if c.ask(ctx, c.waitsUrgently) != nil {
				c.alone.Store(true)
			}
		})
	}
	asking.Wait()
	wanted := time.Now()
	for _, c := range b {
		if asked, _ := c.last(); asked.Before(since) {
			return wanted, errCallersUnheard
		} else if asked.Before(wanted) {
			wanted = asked
		}
	}
	return wanted, nil
}
