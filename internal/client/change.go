package client

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// attemptsAtOnce is how often a change is sent without a pause while it is refused only for its terms.
// The first after a tablet has moved is, as a rule.
const attemptsAtOnce = 2

// resumesAtOnce is how often a write is sent again to take the place that its refusal has given it. Once is enough, unless the place has lapsed.
const resumesAtOnce = 3

// Prompt is for a gateway's drops. Their callers may have given up unheard, and a new ticket or ID would take what they have made since.
type Prompt struct {
	// GiveUp must end the call's context. It is called as soon as a call to the leading master is found to have been held up on its way.
	GiveUp context.CancelFunc
	// CallerWaits must succeed after the ticket or the ID has been taken, and before the change is sent.
	CallerWaits func(context.Context) error
}

// takesLaterWrites reports whether a change takes what has been written since it was asked for.
// A gateway asks its caller again before each attempt at one.
func takesLaterWrites(method string) bool {
	return method == string(wire.DropTable) || method == string(wire.AlterTable)
}

// begin makes the terms of an attempt, or refuses to.
type begin func(*late.Sender, *late.Heard) (*late.Attempt, error)

// sendChange sends a request that embeds a late.Carrier, and sets its terms. It returns the last
// attempt, if there was one, which the caller should outlast before it reports an unknown outcome.
func sendChange[Request, Reply any](
	ctx context.Context, c *Client, addr string, method rpc.Method[Request, Reply], request *Request, hopeless judge, begin begin,
) (reply *Reply, attempt *late.Attempt, err error) {
	sender := c.senderTo(addr)
	for overdue, resumes := 0, 0; overdue < attemptsAtOnce; {
		var heard *late.Heard
		heard, err = sender.Read(func() (*late.ClockSample, error) { return watched(ctx, c, addr, late.Ask, &rpc.None{}, hopeless) })
		if err != nil {
			return nil, nil, harmless(err)
		}
		if p := c.options.Prompt; p != nil && takesLaterWrites(string(method)) {
			if err := p.CallerWaits(ctx); err != nil {
				return nil, nil, err
			}
		}
		if attempt, err = begin(sender, heard); err != nil {
			return nil, nil, err
		}
		if c.options.Prompt != nil { // Only a renewal shows that a gateway's caller still waits.
			attempt.Wanted = late.LongAgo
		}
		late.CarrierOf(request).Validity = &attempt.Validity
		end := attempt.KeepRenewing(ctx, c.renewer(addr))
		endConfirming := attempt.KeepConfirming(ctx, func(ctx context.Context, validity *late.Validity) (*late.ClockSample, error) {
			return late.Confirm.Call(ctx, c.pool, addr, validity)
		})
		if wire.Remembered(string(method)) {
			reply, err = sendNamed(ctx, c, addr, method, request, hopeless, endConfirming)
		} else {
			reply, err = watched(ctx, c, addr, method, request, hopeless)
		}
		endConfirming()
		end()
		attempt.End(err)
		if place := late.PlaceOf(err); place != 0 && resumes < resumesAtOnce {
			begin = resuming(begin, attempt, place)
			resumes++
			continue
		}
		if !late.Overdue(err) {
			break
		}
		overdue++
		if p := c.options.Prompt; p != nil && attempt.RanOut() {
			p.GiveUp()
			break
		}
	}
	return reply, attempt, err
}

// resuming makes attempts that take the place that an earlier one was given.
func resuming(begin begin, earlier *late.Attempt, place time.Duration) begin {
	return func(s *late.Sender, h *late.Heard) (*late.Attempt, error) {
		attempt, err := begin(s, h.Resuming())
		if err == nil && !attempt.Resume(earlier, place) {
			return nil, errs.New(errs.Busy, "not sent, because the server has restarted")
		}
		return attempt, err
	}
}

// renewer renews a gateway's attempt only while its own caller is known to wait.
func (c *Client) renewer(addr string) late.Renewer {
	return func(ctx context.Context, renewal *late.Validity) error {
		if p := c.options.Prompt; p != nil {
			if err := p.CallerWaits(ctx); err != nil {
				return err
			}
		}
		return onlyError(late.Renew.Call(ctx, c.pool, addr, renewal))
	}
}

// sendOwnChange is sendChange for a request of one caller. Once it has returned, the request can no longer begin to be applied.
func sendOwnChange[Request, Reply any](
	ctx context.Context, c *Client, change *late.Change, addr string, method rpc.Method[Request, Reply], request Request, hopeless judge,
) (*Reply, error) {
	var behalf callerSet
	behalf.add(callerOf(ctx))
	reply, attempt, err := sendChange(ctx, c, addr, method, &request, hopeless,
		behalf.of(func(s *late.Sender, h *late.Heard) (*late.Attempt, error) {
			return s.Begin(h, 0, late.Caller{Context: ctx, Change: change})
		}))
	c.outlast(ctx, addr, attempt, err)
	return reply, err
}

// outlast returns once an attempt that ended with err can no longer land. The attempt may be nil.
func (c *Client) outlast(ctx context.Context, addr string, attempt *late.Attempt, err error) {
	attempt.Outlast(ctx, err, func(ctx context.Context, validity *late.Validity) error {
		return onlyError(late.Cancel.Call(ctx, c.pool, addr, validity))
	})
}
