package admit

import (
	"math"
	"time"
)

// A fair share of the cores is not enough to spare a table's readers from another table's writers. Most of what a write costs
// comes later, in the log, flushes and compactions, and holds up all that shares the machine. So such writes leave cores idle.

const (
	// reviewEvery is how often floods are looked for. Counts fade by reviewFade each time, and so are of about a second.
	reviewEvery, reviewFade = 250 * time.Millisecond, 0.75
	// byteCost is about what a written byte costs a machine in all. Its time at the gate would not do: that grows when cores are short.
	byteCost = 15 * time.Nanosecond
	// Writes can be a flood from floodBytes in a second, which is about 50,000 readings.
	floodBytes = 5 << 20
	// maxCredit is how much of a rest floods may make up for. A timer may go off a millisecond late.
	maxCredit = 4 * stint
	// However busy the machine is, floods get one part in floodShare of its cores.
	floodShare = 4
)

// review forgets idle flows. It marks as floods the fast writers of a table, while nine reads in ten are of other tables.
// So the writers of a table never rest for its own readers, nor for anyone while cores are idle.
func (q *queue) review(now time.Duration) {
	fade := math.Pow(reviewFade, float64(now-q.reviewed)/float64(reviewEvery))
	q.reviewed = now
	type traffic struct{ reads, written float64 }
	tables, reads := map[uint64]traffic{}, 0.0
	for key, f := range q.flows {
		t := tables[f.Table]
		if f.Class == Write {
			t.written += f.written
		} else if f.Class == Read && !f.Background {
			t.reads, reads = t.reads+f.arrived, reads+f.arrived
		}
		tables[f.Table] = t
		if f.arrived, f.written = f.arrived*fade, f.written*fade; f.arrived < 0.1 && f.waiting.Len()+f.underWay == 0 {
			delete(q.flows, key)
		}
	}
	for _, f := range q.flows {
		t := tables[f.Table]
		f.floods = f.Class == Write && t.written >= floodBytes && reads >= 1 && t.reads < reads/10
	}
}

// logged counts the bytes of a write that has had its core.
func (q *queue) logged(r *request, bytes int64, now time.Duration) {
	q.log.add(&r.entry, bytes, now)
	r.flow.written += float64(bytes)
	if cost := time.Duration(bytes) * byteCost; r.flow.Background {
		q.restUntil = now + q.rest(cost)
	} else if r.yielding {
		longest := max(q.floodsRestUntil, now-maxCredit) + min(cost*floodShare/time.Duration(q.cores), Limit)
		q.floodsRestUntil = min(now+q.rest(cost), longest)
	}
}
