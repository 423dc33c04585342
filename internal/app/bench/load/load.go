// Package load runs the two halves of the fleet workload, writers and dashboards,
// against any Store. Scenarios put them together.
//
// Both work to a schedule that does not wait for the store, and count each wait
// from when the request was due: a stall is charged to every request that it
// holds up, not only to the one that met it. A schedule is a formula, not a queue,
// so falling behind it costs no memory.
package load

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
)

const (
	// callTimeout ends a run whose store has stopped answering.
	callTimeout = time.Minute
	// grace is how long after its end a phase still starts requests that were due
	// before it. What is left then is given up, so that overload cannot prolong a run.
	grace = time.Second

	// A batch that may fail is sent again after resendAfter, until it has failed for resendFor.
	resendAfter = time.Second
	resendFor   = 15 * time.Minute
)

// Store is one table, reached through one API. It is safe for concurrent use.
type Store interface {
	// NewBatch returns an empty batch.
	NewBatch() Batch
	// Scan shows check every cell with a key in [start, end), and stops at its first
	// error. It returns how many files the read touched, or 0 if the API does not say.
	Scan(ctx context.Context, start, end []byte, check *fleet.Check) (files int, err error)
}

// Batch gathers rows and writes them.
type Batch interface {
	// Add copies a row into the batch.
	Add(row *fleet.Row)
	// Send returns nil once every row is acknowledged. Even if it fails, the batch is then empty again.
	Send(ctx context.Context) error
}

// alarm wakes one goroutine on time.
type alarm interface {
	// sleep returns after d, which is positive, or fails once the alarm's context has ended.
	sleep(d time.Duration) error
	close()
}

// await returns at due, or at once if that has passed. If it slept, it records by
// how much it overslept.
func await(a alarm, due time.Time, lateness *Waits) error {
	left := time.Until(due)
	if left <= 0 {
		return nil
	}
	if err := a.sleep(left); err != nil {
		return err
	}
	lateness.Add(time.Since(due))
	return nil
}

// OnSchedule calls begin with each number below n when that is due, or at once if that has passed.
func OnSchedule(ctx context.Context, n int, due func(int) time.Time, begin func(int)) error {
	a, err := newAlarm(ctx)
	if err != nil {
		return err
	}
	defer a.close()
	for i := 0; i < n && ctx.Err() == nil; i++ {
		if left := time.Until(due(i)); left > 0 {
			if err := a.sleep(left); err != nil {
				return err
			}
		}
		begin(i)
	}
	return ctx.Err()
}
