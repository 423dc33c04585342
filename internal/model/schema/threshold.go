package schema

import (
	"slices"
	"time"
)

// Threshold is one way for a version to expire: it has at least Versions newer ones in its
// column, and is older than Age. A zero field asks for nothing.
type Threshold struct {
	Versions int
	Age      time.Duration
}

func (t Threshold) covers(other Threshold) bool {
	return t.Versions <= other.Versions && t.Age <= other.Age
}

// ExpiresBeyond returns the ways in which r expires versions that old keeps. It returns none if r keeps all that old does.
func (r Rule) ExpiresBeyond(old Rule) []Threshold {
	before := old.thresholds()
	return slices.DeleteFunc(r.thresholds(), func(t Threshold) bool { return covered(t, before) })
}

func covered(t Threshold, by []Threshold) bool {
	return slices.ContainsFunc(by, func(other Threshold) bool { return other.covers(t) })
}

// thresholds returns the fewest of which a version passes some exactly if r expires it.
func (r Rule) thresholds() (all []Threshold) {
	if r.MaxVersions > 0 || r.MaxAge > 0 {
		return []Threshold{{r.MaxVersions, r.MaxAge}}
	}
	for _, part := range r.Union {
		all = fewest(append(all, part.thresholds()...))
	}
	if len(r.Intersection) > 0 {
		all = []Threshold{{}}
	}
	for _, part := range r.Intersection {
		var both []Threshold
		for _, a := range part.thresholds() {
			for _, b := range all {
				both = append(both, Threshold{max(a.Versions, b.Versions), max(a.Age, b.Age)})
			}
		}
		all = fewest(both)
	}
	return all
}

func fewest(all []Threshold) (kept []Threshold) {
	for _, t := range all {
		if !covered(t, kept) {
			kept = append(slices.DeleteFunc(kept, t.covers), t)
		}
	}
	return kept
}
