package admission

import (
	"context"
	"errors"
	"time"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc/access"
)

// Some stock clients do not repeat a write that is refused. So a write waits for room, unread, and then for a tablet that
// is moving, recovering or pushing back. But it must not keep out calls that could be answered: while others wait for
// what it holds, a write makes way once it has waited for fairWait, and the time that its bytes take.
const (
	// maxWriteWait bounds each of those two waits, if the deadline does not do so first.
	maxWriteWait = 30 * time.Second
	// maxUnrepeatedWait takes its place for the tablet of a write that no stock client repeats. It is the time that they give a batch.
	maxUnrepeatedWait = 10 * time.Minute
	// maxReplyTime is the most that is set aside for an answer to travel.
	maxReplyTime = 500 * time.Millisecond
	// fairWait is longer than a server keeps a write waiting before it pushes back.
	fairWait = 900 * time.Millisecond
)

var errWriteMadeWay = errors.New("the write was waiting for its tablet, and the gateway needed its room")

// MadeWay reports whether the context of a write has ended because others needed its room.
func MadeWay(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errWriteMadeWay) }

// Timeout is how long a write may wait. It ends a little before the caller gives up. Otherwise the caller would hear only
// DEADLINE_EXCEEDED, which says nothing of what became of any entry.
func Timeout(ctx context.Context) time.Duration { return timeoutWithin(ctx, maxWriteWait) }

func timeoutWithin(ctx context.Context, limit time.Duration) time.Duration {
	deadline, ok := ctx.Deadline()
	if !ok {
		return limit
	}
	return timeoutOf(time.Until(deadline), limit)
}

func timeoutOf(left, limit time.Duration) time.Duration { return min(limit, left-replyTimeOf(left)) }

// ReplyTime is how long before its deadline a call is to be answered.
func ReplyTime(deadline time.Time) time.Duration { return replyTimeOf(time.Until(deadline)) }

func replyTimeOf(left time.Duration) time.Duration { return min(left/5, maxReplyTime) }

// WriteContext returns the context for the write that a call asks for, which waits out pushback, unless CallerWaits fails.
// A call has one at a time, and must end it before it answers. Repeatable says that a stock client sends the write again after a refusal.
func WriteContext(ctx context.Context, repeatable bool) (_ context.Context, end func(), _ error) {
	c, limit := callOf(ctx), maxUnrepeatedWait
	if repeatable {
		limit = maxWriteWait
	}
	ctx, release := context.WithTimeout(ctx, timeoutWithin(ctx, limit))
	asked := time.Now()
	if err := CallerWaits(ctx); err != nil {
		release()
		return nil, nil, err
	}
	ctx, stop := c.yielding(ctx)
	return client.WithCaller(ctx, client.Caller{Asked: asked, Waits: c.connection.ping, Patient: true}), func() { stop(); release() }, nil
}

// Crowds reports whether a call holds room for a large request, while others wait for such room.
func Crowds(ctx context.Context) bool {
	c := callOf(ctx)
	return c.requestBytes > smallBytes && (c.server.requests.Wanted() || c.server.fields.Wanted() || c.server.copies.Wanted())
}

// yielding returns a context for a wait that is not the caller's fault. Until stop, an eviction ends that, and not the connection.
func (h *holder) yielding(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	h.yield(cancel)
	return ctx, func() { h.stopYielding(); cancel(nil) }
}

func (h *holder) yield(makeWay context.CancelCauseFunc) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.makeWay = makeWay
	h.caller.Expect(fairWait, h.requestBytes)
}

func (h *holder) stopYielding() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.makeWay = nil
	h.caller.Arrived()
}

// evict looks again whether the call has stalled, since it may have gone on to another wait.
func (h *holder) evict() {
	h.mu.Lock()
	stalled, makeWay := h.caller.Stalled(), h.makeWay
	h.mu.Unlock()
	if stalled && makeWay != nil {
		makeWay(errWriteMadeWay)
	} else if stalled {
		h.closeIfStalled()
	}
}

func (c *call) isWrite() bool {
	right, listed := rights[c.Method]
	return listed && right != access.Read
}

// take waits for room for the call or its request.
func (c *call) take(room *budget.Budget, amount int64) error {
	switch {
	case c.read != nil, !c.isWrite() && room == c.server.calls: // Only writes copy keys, for which there is no reserve.
		return room.TakeSoon(c.Context(), &c.caller, amount)
	case !c.isWrite():
		return room.Take(c.Context(), &c.caller, amount)
	}
	ctx, stop := c.yielding(c.Context())
	defer stop()
	return room.TakeWithin(ctx, &c.caller, amount, Timeout(ctx))
}

// awaitCollector is called before a large request is read. A write that made way here would only leave its room to the next.
func (c *call) awaitCollector(bytes int) error {
	if c.isWrite() {
		return c.server.heap.AdmitWithin(c.Context(), bytes, Timeout(c.Context()))
	}
	return c.server.heap.Admit(c.Context(), bytes)
}
