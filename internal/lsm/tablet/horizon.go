package tablet

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/model/schema"
)

// Reach returns c with the horizon that it has by a record of the cluster's time. It is for every commit of a tablet's row.
//
// That horizon is the cluster's, unless the cluster's has gone back: because clocks that were ahead have been set, or with
// the masters' records. The tablet's then stands still, and is Ahead. It would hide new cells, so it must be Rewound first.
func (c Contents) Reach(r *clock.Record) Contents {
	if ages := c.Families.AppendAges(nil); len(ages) > 0 {
		c.Reached = c.horizonAt(r, ages)
		c.Ahead = !c.Reached.Equal(r.Horizon(ages))
	}
	c.Steps = r.Count()
	return c
}

// Rewound takes the result of Reach for a stopped, flushed tablet. If that is Ahead, it begins a rule version
// at the cluster's horizon. What had expired stays so, and what is written from now on is judged afresh.
func (c Contents) Rewound() Contents {
	if !c.Ahead {
		return c
	}
	return c.endRuleVersion(c.Families, 0)
}

// InBackup is Reach for the contents of a backup, whose horizon stands still. Those of an earlier version have stored none.
// They count as Ahead, since the cluster's horizon may have gone back at any time since.
func (c Contents) InBackup(horizon int64) Contents {
	if len(c.Families.AppendAges(nil)) > 0 {
		c.Reached, c.Ahead = c.reachedOr(horizon), true
	}
	return c
}

// horizonAt takes the age limits of c.Families.
func (c *Contents) horizonAt(r *clock.Record, ages []time.Duration) clock.Horizon {
	if len(ages) == 0 {
		return r.Horizon(nil)
	}
	return clock.HorizonOf(ages, func(age time.Duration) int64 {
		return max(r.Highest(age, c.Steps)+age.Microseconds(), c.Reached.For(age))
	})
}

func (c Contents) reachedOr(horizon int64) clock.Horizon {
	return c.Reached.Max(clock.Horizon{Micros: horizon}, c.Families.AppendAges(nil))
}

// underOneHorizon returns families and a single time that expire just the cells that fs does at h.
func underOneHorizon(fs schema.Families, h clock.Horizon) (schema.Families, int64) {
	latest := h.Latest()
	if len(h.Leads) == 0 {
		return fs, latest
	}
	var lengthen func(schema.Rule) schema.Rule
	lengthen = func(r schema.Rule) schema.Rule {
		if r.MaxAge > 0 {
			r.MaxAge += min(time.Duration(latest-h.For(r.MaxAge))*time.Microsecond, math.MaxInt64-r.MaxAge)
		}
		r.Union, r.Intersection = slices.Clone(r.Union), slices.Clone(r.Intersection)
		for _, parts := range [][]schema.Rule{r.Union, r.Intersection} {
			for i := range parts {
				parts[i] = lengthen(parts[i])
			}
		}
		return r
	}
	fs = slices.Clone(fs)
	for i := range fs {
		fs[i].Rule = lengthen(fs[i].Rule)
	}
	return fs, latest
}

// pins holds a tablet's horizon back for prepared writes. Such a write deletes what had expired at one horizon and then
// lowers the ranks of the rest, so a reader who went further ahead in the meantime could see a cell expire and come back.
//
// Each write pins the horizon that the tablet would have without pins, so that a stream of overlapping writes cannot hold it still.
type pins struct {
	mu   sync.Mutex
	last int64            // The furthest Micros that anyone has been told.
	held []*clock.Horizon // Oldest first. Invariant: none is below last.
}

// advance returns the horizon.
func (p *pins) advance(env *Env, ed *pinnedContents) clock.Horizon {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.limit(env, ed)
	p.last = h.Micros
	return h
}

// peek returns the Micros of the last result of advance, and of what the next would be.
func (p *pins) peek(env *Env, ed *pinnedContents) (last, next int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	next = p.limit(env, ed).Micros
	return p.last, next
}

func (p *pins) limit(env *Env, ed *pinnedContents) clock.Horizon {
	h := p.unpinned(env, ed)
	if len(p.held) > 0 {
		return h.Min(*p.held[0], ed.ages)
	}
	return h
}

// unpinned can go back only for a tablet without an age limit, or below a Judged that an earlier version has stored.
func (p *pins) unpinned(env *Env, ed *pinnedContents) (h clock.Horizon) {
	if env.Time == nil {
		h.Micros = env.horizon()
	} else {
		r, _ := env.Time.Record()
		h = ed.horizonAt(r, ed.ages)
	}
	p.last = min(p.last, h.Micros)
	return h
}

// pin returns a horizon that the tablet will not pass until it is unpinned.
func (p *pins) pin(env *Env, ed *pinnedContents) *clock.Horizon {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := new(p.unpinned(env, ed))
	p.held = append(p.held, h)
	return h
}

func (p *pins) unpin(h *clock.Horizon) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.held, h)
	p.held = slices.Delete(p.held, i, i+1)
}
