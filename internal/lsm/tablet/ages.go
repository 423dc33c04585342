package tablet

import (
	"cmp"
	"math"
	"slices"

	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/model/schema"
)

// Retention returns the age, in microseconds, at which every cell of the tablet
// has expired. It is zero if some family can keep a cell for ever.
func (c Contents) Retention() (longest int64) {
	for i := range c.Families {
		cutoff := mergeiter.Cutoff(&c.Families[i].Rule, 0, 0)
		if cutoff == math.MinInt64 {
			return 0
		}
		longest = max(longest, -cutoff)
	}
	return longest
}

// ageChange is a change of rules that alters nothing but ages.
type ageChange struct {
	// safeFrom is the timestamp from which neither the old nor the new ages have expired a cell.
	safeFrom int64
	raised   bool // Every age that changes is replaced by a longer one.
}

// changeOfAges reports false if the change does more, or if any rule has an intersection.
// Under an intersection a cell's age and its rank decide together, and its rank
// depends on slices that would no longer be judged with it. If the horizon goes back, that is like raising every age.
func changeOfAges(old, next schema.Families, horizon int64, goesBack bool) (ageChange, bool) {
	change := ageChange{safeFrom: math.MinInt64, raised: true}
	for _, was := range old {
		f := next.Find([]byte(was.Name))
		if f == nil || f.Born != was.Born || intersects(was.Rule) || intersects(f.Rule) || versionLimit(was.Rule) != versionLimit(f.Rule) {
			return ageChange{}, false
		}
		if before, after := mergeiter.Cutoff(&was.Rule, 0, horizon), mergeiter.Cutoff(&f.Rule, 0, horizon); before != after {
			change.safeFrom = max(change.safeFrom, before, after)
			change.raised = change.raised && after < before && after != math.MinInt64
		} else if goesBack {
			change.safeFrom = max(change.safeFrom, before)
		}
	}
	return change, true
}

func intersects(r schema.Rule) bool {
	return len(r.Intersection) > 0 || slices.ContainsFunc(r.Union, intersects)
}

func versionLimit(r schema.Rule) int {
	limit := cmp.Or(r.MaxVersions, math.MaxInt)
	for _, part := range r.Union {
		limit = min(limit, versionLimit(part))
	}
	return limit
}

// promote moves the newest slices of the rule version that has just ended into the next one, as far
// back as the change of ages makes no difference to them. They need no rewriting.
func (a ageChange) promote(list []Slice, ended int) []Slice {
	list = slices.Clone(list)
	for i := len(list) - 1; i >= 0 && list[i].RuleVersion == ended && list[i].MinTimestamp >= a.safeFrom; i-- {
		list[i].RuleVersion++
	}
	return list
}
