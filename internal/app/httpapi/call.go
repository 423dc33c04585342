package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/gateway/intake"
)

// fairWait is how long a call may wait for the cluster while others need its room.
const fairWait = 2 * time.Second

var errMadeWay = errs.New(errs.Busy, "the request was waiting, and the server needed its room: try again")

// call is a read's or a write's share of the budgets. If it stalls while others need that, its
// context ends, and so does whatever it is sending or receiving.
type call struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	caller budget.Caller
	// sender is the call as its own token sees it, if that has a limit. It stalls only in the upload, since the write may be waiting out that limit.
	sender budget.Caller
	atEnd  []func() // These give back its room.

	ticket *intake.Ticket // Nil until it has been let in.

	mu          sync.Mutex
	setDeadline func(time.Time) error // Nil unless it waits for the connection.
}

func newCall(ctx context.Context) *call {
	c := new(call)
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.caller.Known.Store(true)
	c.caller.Evict = func() {
		c.cancel(errMadeWay)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.setDeadline != nil {
			_ = c.setDeadline(time.Now()) // It fails only if the connection has ended.
		}
	}
	c.sender.Known.Store(true)
	c.sender.Evict = c.caller.Evict
	return c
}

// end gives back the call's room, and all that it holds of some budgets.
func (c *call) end(held ...*budget.Budget) {
	c.ticket.Leave(false)
	c.cancel(nil)
	c.caller.Arrived()
	for _, giveBack := range slices.Backward(c.atEnd) {
		giveBack()
	}
	c.atEnd = nil
	for _, b := range held {
		b.Release(&c.caller)
	}
}

// transfer runs what sends or receives bytes. An eviction ends it by setDeadline.
func (c *call) transfer(setDeadline func(time.Time) error, move func() error) error {
	set := func(to func(time.Time) error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.setDeadline = to
	}
	set(setDeadline)
	defer set(nil)
	return move()
}
