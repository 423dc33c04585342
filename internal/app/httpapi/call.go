package httpapi

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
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
	leave  func() // Gives back its place.

	mu           sync.Mutex
	transferring *http.ResponseController // Nil unless it waits for the connection.
}

func newCall(ctx context.Context) *call {
	c := &call{leave: func() {}}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.caller.Known.Store(true)
	c.caller.Evict = func() {
		c.cancel(errMadeWay)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.transferring != nil { // These fail only if the connection has ended.
			_ = c.transferring.SetReadDeadline(time.Now())
			_ = c.transferring.SetWriteDeadline(time.Now())
		}
	}
	return c
}

// end gives back the call's place, and all that it holds of some budgets.
func (c *call) end(held ...*budget.Budget) {
	c.cancel(nil)
	c.caller.Arrived()
	c.leave()
	for _, b := range held {
		b.Release(&c.caller)
	}
}

// transfer runs what sends or receives so many bytes.
func (c *call) transfer(w http.ResponseWriter, bytes int, move func() error) error {
	set := func(to *http.ResponseController) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.transferring = to
	}
	set(http.NewResponseController(w))
	defer set(nil)
	c.caller.Await(bytes)
	defer c.caller.Expect(fairWait, bytes)
	return move()
}

// readBody takes room for a body of at most limit bytes, and reads it.
func (c *call) readBody(w http.ResponseWriter, r *http.Request, room *budget.Budget, limit int64) (body []byte, err error) {
	const smallBytes = 64 << 10 // The limits on calls bound these.
	tooLarge := func() error { return invalid("the body has over %d MiB: send it in several requests", limit>>20) }
	readTo := func(size int64) error {
		return c.transfer(w, int(size), func() error {
			more, err := io.ReadAll(io.LimitReader(r.Body, size+1-int64(len(body))))
			body = append(body, more...)
			return err
		})
	}
	size := r.ContentLength
	if size > limit {
		return nil, tooLarge()
	} else if size < 0 {
		size = limit
	}
	if err = readTo(min(size, smallBytes)); err == nil && len(body) > smallBytes {
		c.caller.Arrived()
		if err := room.TakeWithin(c.ctx, &c.caller, size, maxWriteWait); err != nil {
			return nil, errs.New(errs.Busy, "%w", err)
		}
		if err := budget.ProcessHeap.Admit(c.ctx, int(size)); err != nil {
			return nil, errs.New(errs.Busy, "%w", err)
		}
		err = readTo(size)
	}
	if int64(len(body)) > limit {
		return nil, tooLarge()
	} else if err != nil {
		return nil, invalid("the body broke off: %w", err)
	}
	return body, nil
}
