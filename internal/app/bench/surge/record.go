package surge

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/terntables/tern/internal/app/bench/report"
)

// outcome is what became of one request.
type outcome struct {
	due        time.Duration // After the start of the plan.
	late, wait time.Duration // From then until the generator began it, and until it ended.
	err        error
}

func (o outcome) inTime() bool { return o.err == nil && o.wait <= deadline }

// record is outcomes in the order in which they were due.
type record []outcome

// between returns those that were due in [from, to).
func (r record) between(from, to time.Duration) record {
	at := func(t time.Duration) int { return sort.Search(len(r), func(i int) bool { return r[i].due >= t }) }
	return r[at(from):at(to)]
}

// answered counts the answers that came in time, and in [from, to).
func (r record) answered(from, to time.Duration) (n int) {
	for _, o := range r {
		if end := o.due + o.wait; o.inTime() && end >= from && end < to {
			n++
		}
	}
	return n
}

// p99 is in milliseconds. A request that failed counts as having waited for the whole deadline.
func (r record) p99() report.Figure {
	return r.p99Of(func(o outcome) time.Duration {
		if !o.inTime() {
			return deadline
		}
		return o.wait
	})
}

func (r record) p99Of(value func(outcome) time.Duration) report.Figure {
	if len(r) == 0 {
		return report.Unmeasured
	}
	values := make([]time.Duration, len(r))
	for i, o := range r {
		values[i] = value(o)
	}
	slices.Sort(values)
	return report.Millis(values[int(math.Ceil(0.99*float64(len(values))))-1])
}

// backAfter returns how long after from the first second begins whose requests have a p99 within limit, to a tenth of a second.
func (r record) backAfter(from, end time.Duration, limit report.Figure) report.Figure {
	for at := from; at+time.Second <= end; at += time.Second / 10 {
		if r.between(at, at+time.Second).p99() <= limit {
			return report.Seconds(at - from)
		}
	}
	return report.Unmeasured
}
