package admission

import (
	"context"
	"sync"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/gateway/bigtable/rowcodec"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/rpc/access"
)

// This file puts the calls that read and write rows through package intake. Until a call is let in, its caller gets no credit to send more than a window of it.

// headBytes has the table's name and the start of the first mutation.
const headBytes = 512

func (a *arrival) isBatch() bool { return a.Method == bigtablepb.Bigtable_MutateRows_FullMethodName }

func (a *arrival) isRead() bool { return a.Method == bigtablepb.Bigtable_ReadRows_FullMethodName }

// describe guesses from the start of a request.
func (a *arrival) describe(head rowcodec.Head, size int) intake.Call {
	c := intake.Call{
		Flow: intake.FlowOf(a.Authorization, head.TableID(), a.isRead()), Bytes: size, MayBeLong: a.isRead(),
		Repeated: a.isRead() || a.method.merged && head.Idempotent(a.isBatch()), Patience: maxUnrepeatedWait,
	}
	if c.Repeated {
		c.Patience = maxWriteWait
	}
	if a.Timeout > 0 {
		c.Patience = timeoutOf(time.Until(a.Came.Add(a.Timeout)), c.Patience)
	}
	return c
}

// enter is called once the request's length is known.
func (c *call) enter(size int) (err error) {
	if right, listed := rights[c.Method]; !listed || right == access.Admin || c.ticket != nil {
		return nil
	}
	head, waited := rowcodec.Head(c.Peek(make([]byte, headBytes))), false
	request := c.describe(head, size)
	request.Waits = func() { waited = true; c.server.calls.Release(&c.caller) } // Or one table's line would keep out all others.
	if c.client != nil {
		request.Table = c.client.KnownID(string(head.TableID()))
	}
	if judge, judges := c.server.Host.(Judge); judges && (size > smallBytes || c.read != nil) { // The others ask for no core.
		caller, err := judge.Identify(c.ctx, tokenOf(c.Stream))
		request.Background = err == nil && caller.Background()
	}
	if c.ticket, err = c.server.Intake.Enter(c.ctx, &request); err != nil || !waited {
		return err
	}
	return c.take(c.server.calls, 1)
}

// shed is called by the reader, and reports whether it has refused a call. That takes no goroutine, and shares a write with others.
func (c *connection) shed(a *arrival) bool {
	if !c.server.Intake.Crowded() || !a.method.merged && !a.isRead() || !a.Plain() {
		return false
	}
	var start [headBytes]byte
	head, size, ok := a.PeekMessage(start[:])
	if !ok {
		return false
	}
	call := a.describe(head, size)
	comeBack := c.server.Intake.Sheds(&call)
	if c.resting.judged(a.Came, call.Flow, comeBack > 0); comeBack == 0 {
		return false
	}
	a.OnlyRefused = true
	c.server.timed.Observe(a.method.name, 0, codes.Unavailable.String())
	a.EndWith(refusalFor(comeBack))
	return true
}

// refusals are prepared, for each multiple of refusalStep.
var refusals sync.Map

const refusalStep = admit.Limit / 2

func refusalFor(comeBack time.Duration) grpcconn.Trailers {
	comeBack = comeBack.Round(refusalStep)
	prepared, ok := refusals.Load(comeBack)
	if !ok {
		prepared, _ = refusals.LoadOrStore(comeBack, grpcconn.Prepare(translate.StatusOf(intake.Refusal(comeBack))))
	}
	return prepared.(grpcconn.Trailers)
}

// Working runs a part of a handler's work on one of the process's cores. A wait to send gives that up.
func Working(ctx context.Context, work func() error) error {
	t := callOf(ctx).ticket
	if err := t.Work(ctx, Timeout(ctx)); err != nil {
		return err
	}
	defer t.Pause()
	return work()
}

// FailedInPart says so of a call that is answered with OK. How long it took then says nothing of its table's load.
func FailedInPart(ctx context.Context) { callOf(ctx).failedInPart = true }

// Advice is that of a handler's intake.Ticket.
func Advice(ctx context.Context) float64 { return callOf(ctx).ticket.Advice() }
