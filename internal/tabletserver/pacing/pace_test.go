package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/workclass"
)

// merge works for a second on ten megabytes, and returns how long that takes.
func merge(t *testing.T, p *Pacer, hasTime bool) time.Duration {
	began, m := time.Now(), p.Begin(workclass.Task{}, func() bool { return hasTime })
	defer m.End()
	for range 100 {
		time.Sleep(stint)
		if err := m.Wait(t.Context(), 100_000); err != nil {
			t.Fatal(err)
		}
	}
	return time.Since(began)
}

func TestTheBrakesAndWhatTheBacklogMakesOfThem(t *testing.T) {
	for name, c := range map[string]struct {
		limit         int64
		hasTime       bool
		waited        time.Duration // For the log.
		took, backlog time.Duration // With as much again due.
	}{
		"pressed":                {took: time.Second, backlog: time.Second},
		"with time":              {hasTime: true, took: time.Second, backlog: time.Second},
		"after a slow commit":    {hasTime: true, waited: slowCommit, took: time.Second + longestRest, backlog: time.Second},
		"limited, and with time": {hasTime: true, limit: 2_000_000, took: 5 * time.Second, backlog: 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := New()
			p.SetLimit(c.limit)
			p.Committed(c.waited)
			took := merge(t, p, c.hasTime)
			backlog := p.Backlog(took, p.Written(), 0).Now
			if (took-c.took).Abs() > c.took/50 || (backlog-c.backlog).Abs() > c.backlog/50 {
				t.Errorf("%s: it took %v and the backlog is %v; want %v and %v", name, took, backlog, c.took, c.backlog)
			}
		})
	}
}

func TestTheLogIsSlowOnlyForAWhileAfterASlowCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New()
		p.Committed(slowCommit - 1)
		before := p.LogIsSlow()
		p.Committed(slowCommit)
		p.Committed(0)
		during := p.LogIsSlow()
		time.Sleep(longestRest)
		if after := p.LogIsSlow(); before || !during || after {
			t.Errorf("slow before: %v, during: %v, after: %v", before, during, after)
		}
	})
}
