package bridge

// A bridge may be frozen or cut off at any moment, and be replaced. So each of its writes says when the bridge was last sure that it
// had no successor, and a server refuses the write if anybody else has written one of its rows since. The bridge must then make sure
// again. That is how servers treat the writes of a gateway whose caller may have given up: see client.WithCaller, and package late.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
)

// confirmEvery spares the broker a question for each round. An older answer is as safe, but servers refuse more of its writes.
const confirmEvery = 100 * time.Millisecond

// ErrAgain says that another bridge has come between, so that the work must begin again.
var ErrAgain = errors.New("another bridge has come between")

// fences is what a bridge keeps from one fence to the next. The zero value is ready.
type fences struct {
	sender    uint64
	confirmed time.Time // When a call of Confirm began that has succeeded.
}

// run calls write with a context whose writes undo none of a successor's. It ends that context, and returns why, if it finds that
// one of the round's tenures has ended. Those that have ended already are left out of the round, but only once the others are known.
func (fs *fences) run(ctx context.Context, from Subscription, r round, write func(context.Context) error) error {
	if now := time.Now(); now.Sub(fs.confirmed) >= confirmEvery {
		if err := from.Confirm(ctx); err != nil {
			return err
		}
		fs.confirmed = now
	}
	if fs.sender == 0 {
		fs.sender = rand.Uint64() | 1
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	tenures := r.tenures()
	r.leaveEnded()
	questions := sharedCall{running: make(chan struct{}, 1), call: func() error {
		err := from.Confirm(ctx)
		if err == nil && slices.ContainsFunc(tenures, (*Tenure).HasEnded) {
			err = ErrAgain
		}
		if err != nil {
			giveUp(err)
		}
		return ctx.Err()
	}}
	err := write(client.WithCaller(ctx, client.Caller{Sender: fs.sender, Asked: fs.confirmed, Waits: func(ctx context.Context) error {
		if err := questions.do(ctx); err != nil {
			return errs.New(errs.Busy, "not sent, because the bridge may have been replaced: %w", err)
		}
		return nil
	}}))
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// sharedCall gives each caller the result of a call that began after it came. There is one at a time.
type sharedCall struct {
	call    func() error
	running chan struct{}          // A lock that may be held while the broker is away.
	next    atomic.Pointer[result] // That of the call which has yet to begin.
}

type result struct {
	done chan struct{}
	err  error
}

func (s *sharedCall) do(ctx context.Context) error {
	r := s.next.Load()
	for r == nil {
		if r = (&result{done: make(chan struct{})}); s.next.CompareAndSwap(nil, r) {
			go s.run(r)
		} else {
			r = s.next.Load()
		}
	}
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *sharedCall) run(r *result) {
	s.running <- struct{}{}
	defer func() { <-s.running }()
	s.next.Store(nil)
	r.err = s.call()
	close(r.done)
}
