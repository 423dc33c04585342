// Package steps times the steps of a job, for the line that is logged at its end.
package steps

import (
	"log/slog"
	"slices"
	"sync"
	"time"
)

// Times has a sum for each step. The zero value is ready, and safe for concurrent use.
type Times struct {
	mu   sync.Mutex
	sums []slog.Attr
}

// Begin returns a function that ends a step. Steps may overlap, and those of one name add up.
func (t *Times) Begin(step string) (end func()) {
	began := time.Now()
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		i := slices.IndexFunc(t.sums, func(sum slog.Attr) bool { return sum.Key == step })
		if i < 0 {
			i, t.sums = len(t.sums), append(t.sums, slog.Duration(step, 0))
		}
		t.sums[i].Value = slog.DurationValue(t.sums[i].Value.Duration() + time.Since(began))
	}
}

// LogValue lists the steps in the order in which they first ended.
func (t *Times) LogValue() slog.Value {
	t.mu.Lock()
	defer t.mu.Unlock()
	sums := slices.Clone(t.sums)
	for i := range sums {
		sums[i].Value = slog.DurationValue(sums[i].Value.Duration().Round(time.Millisecond))
	}
	return slog.GroupValue(sums...)
}

// Since is time.Since, as precise as a log needs it.
func Since(began time.Time) time.Duration { return time.Since(began).Round(time.Millisecond) }
