package load

import (
	"context"
	"sync/atomic"
	"time"
)

// receipt times the readings of one batch, each from when the batch was due.
type receipt struct {
	due         time.Time
	waits, also *Waits       // The second may be nil.
	left        atomic.Int64 // The readings that have not been timed.
}

func (r *receipt) time(readings int64) {
	wait := time.Since(r.due)
	if r.waits.addMany(wait, readings); r.also != nil {
		r.also.addMany(wait, readings)
	}
}

type receiptKey struct{}

// Acknowledge is for a Batch that learns, during the Send that has ctx, that so many more of its rows
// are acknowledged. Rows of which it says nothing count as acknowledged when Send returns.
func Acknowledge(ctx context.Context, rows int) {
	if acknowledge := Acknowledger(ctx); acknowledge != nil {
		acknowledge(rows)
	}
}

// Acknowledger returns Acknowledge for one Send, or nil if its readings are not timed.
func Acknowledger(ctx context.Context) func(rows int) {
	r, timed := ctx.Value(receiptKey{}).(*receipt)
	if !timed {
		return nil
	}
	return func(rows int) {
		r.left.Add(-int64(rows))
		r.time(int64(rows))
	}
}

// sendTimed is Send, which also adds the wait of each reading to waits.
func (p parcel) sendTimed(ctx context.Context, waits *Waits, also func(due time.Time) *Waits) error {
	r := &receipt{due: p.due, waits: waits}
	if also != nil {
		r.also = also(p.due)
	}
	r.left.Store(p.tally.Readings)
	err := p.Send(context.WithValue(ctx, receiptKey{}, r))
	r.time(r.left.Load()) // If it failed, they have waited that long at least.
	return err
}
