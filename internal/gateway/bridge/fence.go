package bridge

// A bridge may be frozen or cut off at any moment, and be replaced. So each of its writes says when the bridge was last sure that it
// had no successor, and a server refuses the write if anybody else has written one of its rows since. The bridge must then make sure
// again. That is how servers treat the writes of a gateway whose caller may have given up: see client.WithCaller, and package late.

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
)

// confirmEvery spares the broker a question for each round. An older answer is as safe, but servers refuse more of its writes.
const confirmEvery = 100 * time.Millisecond

// ErrAgain says that another bridge has come between, so that the work must begin again.
var ErrAgain = errors.New("another bridge has come between")

// Tenure is a time for which a bridge has a partition or a session. The messages that it holds at the end are left to its successor.
type Tenure struct{ ended atomic.Bool }

// End must be called before the bridge lets the partition go, or as soon as it finds that it has lost it.
func (t *Tenure) End() { t.ended.Store(true) }

func (t *Tenure) hasEnded() bool { return t != nil && t.ended.Load() }

// fences is what a bridge keeps from one fence to the next. The zero value is ready.
type fences struct {
	sender    uint64
	confirmed time.Time // When a call of Confirm began that has succeeded.
}

// fence is that of one stint.
type fence struct {
	giveUp  context.CancelCauseFunc
	tenures sync.Map // Of all that it has been given to write, as keys.
}

// cover must be called before any of a round is written behind the fence. From then on the fence gives up
// once it finds that one of the round's tenures has ended. Only afterwards are those left that have ended already.
func (f *fence) cover(r round) {
	for _, t := range r.tenures() {
		f.tenures.LoadOrStore(t, nil)
	}
	r.leaveEnded()
}

// run calls write with a context whose writes undo none of a successor's. It ends that context if the stint has to be given up, and returns why.
func (fs *fences) run(ctx context.Context, from Subscription, write func(context.Context, *fence) error) error {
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
	f := &fence{giveUp: giveUp}
	questions := sharedCall{call: func() error {
		err := from.Confirm(ctx)
		for t := range f.tenures.Range {
			if err == nil && t.(*Tenure).hasEnded() {
				err = ErrAgain
			}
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
	}}), f)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// sharedCall gives each caller the result of a call that began after it came. There is one at a time.
type sharedCall struct {
	call    func() error
	running sync.Mutex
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
	s.running.Lock()
	defer s.running.Unlock()
	s.next.Store(nil)
	r.err = s.call()
	close(r.done)
}
