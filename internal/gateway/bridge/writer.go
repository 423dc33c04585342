package bridge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/notify"
)

// writer takes rounds from their decoding to their acknowledgement. It gives a round's rows to the lanes without waiting
// for those of earlier rounds, and settles the rounds in order. So a dead server holds up the offsets, and no other server's rows.
//
// It works in stints, each behind one fence. When one fails, the next writes again, in order, the rows that are not known to be written.
type writer struct {
	*Bridge
	from    Subscription
	decoded <-chan *flight
	lanes   [lanes]lane
	ready   notify.Signal // Raised when a round may have become ready to settle.

	mu   sync.Mutex // Guards the fields below. It is taken before the lanes' locks.
	held []round    // Not yet acknowledged, in order.
	// Of held's first rounds, so many have been given to the lanes in this stint, and so many are being settled. Only those between may shrink.
	given, settling int
	allGiven        bool // The stint takes no more.
	keptBytes       int  // Of the flights that have shrunk.
}

// rowFailure ends a stint. To wait may mend it.
type rowFailure struct{ error }

// run returns nil once decoded is closed, and each message is durable, as a row or as a dead letter, or is left to a successor.
func (w *writer) run(ctx context.Context) error {
	for pause := new(backoff.Backoff); ; {
		if len(w.held) == 0 {
			r, err := w.take(ctx)
			if r == nil {
				return err
			}
			if err := w.session.recall(ctx, r); err != nil {
				return err
			}
			*pause = backoff.Backoff{}
		}
		if err := w.session.claim(ctx); err != nil {
			return err
		}
		err := w.fences.run(ctx, w.from, func(fenced context.Context, f *fence) error { return w.stint(ctx, fenced, f) })
		if failure, ofRow := errors.AsType[rowFailure](err); ofRow {
			if err := w.waitOut(ctx, pause, failure.error); err != nil {
				return fmt.Errorf("writing to table %s: %w", w.Table, err)
			}
		} else if err != nil && !errors.Is(err, ErrAgain) {
			return err
		}
	}
}

// take makes a round of all that has been decoded, and holds it. It returns nil if there will be no more.
func (w *writer) take(ctx context.Context) (r round, _ error) {
	select {
	case first, more := <-w.decoded:
		if !more {
			return nil, nil
		}
		r = round{first}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for len(r) < roundFlights && len(w.decoded) > 0 {
		r = append(r, <-w.decoded)
	}
	if w.uncompared.Load() {
		return nil, errStopped
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.held = append(w.held, r)
	w.lag.await(w.held[0][0].received)
	return r, nil
}

// stint returns when none of its writes can land any more.
func (w *writer) stint(unfenced, ctx context.Context, f *fence) error {
	w.given, w.settling, w.allGiven = 0, 0, false
	stages, ctx := errgroup.WithContext(ctx)
	for i := range w.lanes {
		w.lanes[i].open(ctx, w, f.giveUp)
		defer w.lanes[i].close()
	}
	stages.Go(func() error { return w.giveAll(ctx, f) })
	stages.Go(func() error { return w.settleAll(unfenced, ctx) })
	if w.session == nil {
		var shrinking sync.WaitGroup
		defer shrinking.Wait()
		shrinking.Go(func() { w.keepShrinking(ctx) })
	}
	return stages.Wait()
}

// giveAll gives the lanes the rounds that are held, and then those that come. An MQTT session's stint has one round,
// since the trail of each decides what the next may write. Its broker would not send far ahead of the acknowledgements anyway.
func (w *writer) giveAll(ctx context.Context, f *fence) error {
	for {
		var r round
		if w.mu.Lock(); w.given < len(w.held) {
			r = w.held[w.given]
		}
		var err error
		if w.mu.Unlock(); r == nil && w.session == nil {
			r, err = w.take(ctx)
		}
		if r != nil {
			err = w.give(ctx, f, r)
		}
		if err != nil {
			return err
		}
		w.mu.Lock()
		if w.allGiven = r == nil; r != nil {
			w.given++
		}
		w.mu.Unlock()
		if w.ready.Raise(); r == nil {
			w.flush()
			return nil
		}
	}
}

func (w *writer) give(ctx context.Context, f *fence, r round) error {
	f.cover(r)
	starts, _ := r.commits()
	if err := w.commit(ctx, starts); err != nil {
		return err
	}
	return w.putRows(ctx, r)
}

// settleAll acknowledges rounds as they are written. Those that are ready together share one commit.
func (w *writer) settleAll(unfenced, ctx context.Context) error {
	for {
		r, last := w.takeWritten()
		if r == nil && last {
			return nil
		} else if r == nil {
			select {
			case <-w.ready:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := w.settle(unfenced, ctx, r); err != nil {
			return err
		}
		w.acknowledge(r)
	}
}

// takeWritten joins the first rounds that have no row left to write.
func (w *writer) takeWritten() (r round, last bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; w.settling < w.given && w.held[w.settling].isWritten(); w.settling++ {
		r = append(r, w.held[w.settling]...)
	}
	if w.session == nil {
		w.shrinkAll(r) // The offsets' own server may be the dead one.
	}
	return r, w.allGiven && len(w.held) == 0
}

func (w *writer) settle(unfenced, ctx context.Context, r round) error {
	badRun, err := w.setAside(ctx, r)
	if err != nil {
		return err
	}
	_, ends := r.commits()
	if err := w.commit(ctx, ends); err != nil {
		return err
	}
	if err := w.session.settleOld(ctx, r); err != nil {
		return err
	}
	w.badRun = badRun
	return w.session.remember(unfenced, r)
}

func (w *writer) acknowledge(r round) {
	for _, f := range r {
		f.Ack()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range r {
		w.count(f)
		w.free(f)
	}
	w.held, w.given, w.settling = slices.Delete(w.held, 0, w.settling), w.given-w.settling, 0
	if len(w.held) > 0 {
		w.lag.await(w.held[0][0].received)
	}
}

// keepShrinking makes room for more rounds while the first is held up.
func (w *writer) keepShrinking(ctx context.Context) {
	var first *flight
	for backoff.Sleep(ctx, shrinkEvery) == nil {
		w.mu.Lock()
		if w.given > 0 && first == w.held[0][0] {
			w.shrinkAll(slices.Concat(w.held[w.settling:w.given]...))
		} else if first = nil; w.given > 0 {
			first = w.held[0][0]
		}
		w.mu.Unlock()
	}
}
