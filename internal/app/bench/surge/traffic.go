package surge

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/base/parallel"
)

// traffic is requests of one kind, for which some clients take turns.
type traffic struct {
	table   *table
	stores  []load.Store
	batches []sync.Pool // Empty ones, of each store.
	rows    int         // That a request writes; 0 for a scan.
}

func newTraffic(t *table, stores []load.Store, rows int) *traffic {
	return &traffic{t, stores, make([]sync.Pool, len(stores)), rows}
}

// units returns how many readings or scans a request counts as.
func (t *traffic) units() float64 { return float64(max(t.rows, 1)) }

// request makes one, and returns how long after due it was answered, or failed. Only a wrong answer is an error.
func (t *traffic) request(ctx context.Context, client int, due time.Time) (_ outcome, wrong error) {
	ctx, cancel := context.WithDeadline(ctx, due.Add(deadline))
	defer cancel()
	client %= len(t.stores)
	out := outcome{late: time.Since(due)}
	if t.rows == 0 {
		verify, err := t.table.scan(ctx, t.stores[client])
		if out.wait, out.err = time.Since(due), err; err == nil {
			return out, verify()
		} else if errors.Is(err, fleet.ErrWrong) {
			return out, err
		}
		return out, nil
	}
	batch, ok := t.batches[client].Get().(load.Batch)
	if !ok {
		batch = t.stores[client].NewBatch()
	}
	out.err = t.table.write(ctx, batch, t.rows)
	if out.wait = time.Since(due); out.err == nil {
		t.batches[client].Put(batch)
	}
	return out, nil
}

// flatOut returns how many requests a second are answered if each caller waits for its answer.
func (t *traffic) flatOut(ctx context.Context, callers int, length time.Duration) (float64, error) {
	var answered atomic.Int64
	end := time.Now().Add(length)
	err := parallel.Times(ctx, callers, callers, func(ctx context.Context, caller int) error {
		for ctx.Err() == nil && time.Now().Before(end) {
			out, err := t.request(ctx, caller, time.Now())
			if err != nil {
				return err
			}
			if out.inTime() && time.Now().Before(end) {
				answered.Add(1)
			}
		}
		return ctx.Err()
	})
	return float64(answered.Load()) / length.Seconds(), err
}

// step is a stretch of time with a steady rate of requests.
type step struct {
	length time.Duration
	perS   float64
}

// offer starts each request when it is due, however many are unanswered. Only their deadline bounds those.
func (t *traffic) offer(ctx context.Context, start time.Time, plan []step) (record, error) {
	var all record
	var from time.Duration
	for _, s := range plan {
		for i := 0.0; i < s.perS*s.length.Seconds(); i++ {
			all = append(all, outcome{due: from + time.Duration(i/s.perS*float64(time.Second))})
		}
		from += s.length
	}
	group, ctx := errgroup.WithContext(ctx)
	err := load.OnSchedule(ctx, len(all), func(i int) time.Time { return start.Add(all[i].due) }, func(i int) {
		group.Go(func() error {
			// Requests that shared a context that can be cancelled would all wait for its lock. They end soon by themselves.
			out, err := t.request(context.WithoutCancel(ctx), i, start.Add(all[i].due))
			out.due = all[i].due
			all[i] = out
			return err
		})
	})
	if wrong := group.Wait(); wrong != nil {
		return nil, wrong
	}
	return all, err
}
