package bridge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

// writer takes rounds from their decoding to their acknowledgement, one at a time. Rows that are written and not committed
// are written again by the next bridge, which can undo a delete. So only one round is ever in that state, and a bridge ends between two.
type writer struct {
	*Bridge
	from    Subscription
	decoded <-chan *flight
	waiting round // Decoded, and in no round yet.
	pace    pace

	progress progress // Of the round in progress.

	stopping atomic.Bool // No further round begins.
	leftAmid bool        // It has ended with rows that the next bridge writes again.
}

// rowFailure ends an attempt at a round. To wait may mend it.
type rowFailure struct{ error }

// run returns nil once decoded is closed, and each message is durable, as a row or as a dead letter, or is left to a successor.
func (w *writer) run(ctx context.Context) error {
	for {
		r, err := w.take(ctx)
		if r == nil {
			return err
		}
		began, messages := time.Now(), r.size()
		bad, err := w.complete(ctx, r)
		if err != nil {
			w.leftAmid = w.progress.wouldRepeat(r)
			return err
		}
		w.pace.adjust(messages, time.Since(began))
		for _, f := range r {
			w.count(f)
			f.release()
			f.recycle()
		}
		if w.badRun = bad.length; bad.tooLong != nil { // Servers have refused some of its rows, so soundPart could not tell.
			return bad.tooLong
		}
	}
}

// take returns the next round, or nil if there will be no more.
func (w *writer) take(ctx context.Context) (round, error) {
	if len(w.waiting) == 0 {
		if err := w.await(ctx); len(w.waiting) == 0 || err != nil {
			return nil, err
		}
	}
	if w.stopping.Load() {
		return nil, errStopped
	}
	w.lag.await(w.waiting[0].received)
	w.waiting.leaveEnded()
	n, err := w.soundPart(w.waiting)
	if err != nil {
		return nil, err
	}
	var r round
	r, w.waiting = w.waiting.cut(min(n, w.waiting.lengthOf(w.pace.limit())))
	return r, nil
}

// await takes all that has been decoded, once there is something.
func (w *writer) await(ctx context.Context) error {
	select {
	case first, more := <-w.decoded:
		if !more {
			return nil
		}
		w.waiting = round{first}
	case <-ctx.Done():
		return ctx.Err()
	}
	for len(w.waiting) < roundFlights && len(w.decoded) > 0 {
		w.waiting = append(w.waiting, <-w.decoded)
	}
	if w.uncompared.Load() {
		return errStopped
	}
	if w.session == nil {
		return w.inherit(ctx, w.waiting)
	}
	return w.session.recall(ctx, w.waiting)
}

// complete writes a round and acknowledges it. Meanwhile its tenures can be lost, but are not handed over.
func (w *writer) complete(ctx context.Context, r round) (bad badRun, _ error) {
	tenures := r.tenures()
	for _, t := range tenures {
		t.enterRound()
		defer t.leaveRound()
	}
	w.progress = progress{}
	for pause := new(backoff.Backoff); ; {
		if err := w.session.claim(ctx); err != nil {
			return bad, err
		}
		err := w.fences.run(ctx, w.from, r, func(fenced context.Context) (err error) {
			bad, err = w.attempt(ctx, fenced, r)
			return err
		})
		if err == nil && !slices.ContainsFunc(tenures, (*Tenure).HasEnded) {
			break
		}
		w.record(ctx, r)
		if err == nil {
			break
		} else if failure, ofRow := errors.AsType[rowFailure](err); ofRow {
			if err := w.waitOut(ctx, pause, failure.error); err != nil {
				return bad, fmt.Errorf("writing to table %s: %w", w.Table, err)
			}
		} else if !errors.Is(err, ErrAgain) {
			return bad, err
		}
	}
	for _, f := range r {
		f.Ack()
	}
	_, ends := r.commits()
	for _, end := range ends {
		end.Tenure.passed(end.Next)
	}
	return bad, nil
}

// attempt writes the rows that are not known to be written, and then all else. It returns when none of its writes can land any more.
func (w *writer) attempt(unfenced, ctx context.Context, r round) (bad badRun, _ error) {
	starts, ends := r.commits()
	if err := w.commit(ctx, starts, true); err != nil {
		return bad, err
	}
	stopRecording := sync.OnceFunc(w.keepRecording(unfenced, r))
	defer stopRecording()
	if err := w.putRows(ctx, r); err != nil {
		return bad, err
	}
	bad, err := w.setAside(ctx, r)
	if err != nil {
		return bad, err
	}
	if err := w.commit(ctx, ends, false); err != nil {
		return bad, err
	}
	if err := w.session.settleOld(ctx, r); err != nil {
		return bad, err
	}
	stopRecording()
	return bad, w.session.remember(unfenced, r)
}
