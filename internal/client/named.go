package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/late/once"
	"github.com/terntables/tern/internal/rpc/wire"
)

// maxVerdicts allows for a probe on an old connection, and for one that was under way for another call.
const maxVerdicts = 4

// named is an attempt whose owner remembers its outcome. Its rows are sent once. If their answer is lost, the attempt is sent again
// without them, which brings the outcome or refuses the name for good. Those calls use the first one's room in the window.
type named struct {
	client   *Client
	addr     string
	inquiry  wire.Inquiry
	hopeless judge

	judged atomic.Bool          // hopeless has given a reason.
	told   atomic.Pointer[told] // The outcome, if a question has overtaken a silent call.
}

type told struct {
	done *wire.Done
	err  error
}

// sendNamed makes the call of an attempt. It calls lost when the request's own answer is. If it returns a refusal, the name was not
// and will not be applied. It returns an unknown outcome only if ctx ends, the owner cannot tell, or the owner is out of reach.
func sendNamed[Request, Reply any](
	ctx context.Context, c *Client, addr string, method rpc.Method[Request, Reply], request *Request, hopeless judge, lost func(),
) (*Reply, error) {
	terms := late.CarrierOf(request).Validity
	n := &named{client: c, addr: addr, inquiry: wire.Inquiry{BootID: terms.BootID, Name: terms.Name}, hopeless: hopeless}
	ctx, breakOff := context.WithCancel(ctx)
	defer breakOff()
	defer time.AfterFunc(watchEvery, func() { n.askWhileSilent(ctx, breakOff) }).Stop()

	var copies once.Copies
	copies.Sent()
	reply, err := watched(ctx, c, addr, method, request, n.judge)
	if err == nil {
		return reply, nil
	}
	copies.Heard(once.AnswerOf(err))
	outcome := n.told.Load()
	if outcome == nil && copies.Next() == once.Repeat {
		lost()
		outcome = n.recover(ctx, &copies)
	}
	if outcome == nil {
		return nil, err
	}
	if outcome.err != nil {
		return nil, outcome.err
	}
	return once.ReplyOf[Reply](*outcome.done, nil)
}

// judge is hopeless, but asks again on a new connection if the owner's probe has failed at once. What breaks one may have broken all.
func (n *named) judge(ctx context.Context, silent time.Duration) error {
	for began, verdicts := time.Now(), 1; ; verdicts++ {
		reason := n.hopeless(ctx, silent)
		if reason == nil || ctx.Err() != nil {
			return nil
		}
		if verdicts == maxVerdicts || time.Since(began) >= probeTimeout {
			n.judged.Store(true)
			return reason
		}
		n.client.pool.CloseIdle(n.addr)
	}
}

// recover asks until it has the outcome. It returns nil if nobody can tell, or asking is of no more use.
func (n *named) recover(ctx context.Context, copies *once.Copies) *told {
	began, inquiry := time.Now(), n.inquiry
	inquiry.Void = true
	judging, cancel := context.WithTimeout(ctx, once.KeptFor)
	defer cancel()
	var pause backoff.Backoff
	for ; ctx.Err() == nil && !n.judged.Load(); _ = pause.Wait(ctx) {
		done, err := watched(ctx, n.client, n.addr, wire.Inquire, &inquiry, n.judge)
		switch copies.Told(once.AnswerOf(err)); copies.Next() {
		case once.Finish, once.Rename:
			return &told{done, err}
		case once.Unknown:
			return nil
		default:
		}
		if errs.KindOf(err).Final() || judging.Err() != nil || n.judged.Load() || n.judge(judging, time.Since(began)) != nil {
			break
		}
	}
	return n.told.Load()
}

// askWhileSilent breaks the call off once the owner has told its outcome on another connection. No question harms an attempt
// whose terms still hold, and the owner answers each at once.
func (n *named) askWhileSilent(ctx context.Context, breakOff func()) {
	found, _ := n.client.asking.LoadOrStore(n.addr, make(chan struct{}, 1))
	turn := found.(chan struct{}) // However many calls a slow server keeps waiting, their questions need one connection.
	for patience := probeTimeout; ; patience = min(2*patience, once.KeptFor) {
		select {
		case turn <- struct{}{}:
		case <-ctx.Done():
			return
		}
		asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience) // To break it off would cost the connection.
		done, err := wire.Inquire.Call(asking, n.client.pool, n.addr, &n.inquiry)
		cancel()
		<-turn
		if answer := once.AnswerOf(err); answer == once.Applied || answer == once.Refused {
			n.told.Store(&told{done, err})
			breakOff()
		}
		if backoff.Sleep(ctx, watchEvery) != nil {
			return
		}
	}
}
