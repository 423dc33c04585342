package mergeiter

import (
	"math"
	"slices"

	"github.com/terntables/tern/internal/model/schema"
)

// Rules says which puts have expired. A family that it does not name keeps all.
type Rules struct {
	Families schema.Families
	Dropped  []string // Every cell of these families is dead.

	// A put has expired if its rule says so of its rank at RankedHorizon, or of
	// rank 0 at Horizon. Whoever sees every layer gives the same for both; a
	// compaction that cannot see the newest deletes must judge ranks earlier.
	Horizon, RankedHorizon int64
}

// Expired judges one put.
func (r *Rules) Expired(family []byte, rank int, timestamp int64) bool {
	return r.dropped(family) || r.expired(r.rule(family), rank, timestamp)
}

func (r *Rules) dropped(family []byte) bool {
	return slices.ContainsFunc(r.Dropped, func(name string) bool { return name == string(family) })
}

// rule returns nil for a family that the rules do not name.
func (r *Rules) rule(family []byte) *schema.Rule {
	if f := r.Families.Find(family); f != nil {
		return &f.Rule
	}
	return nil
}

func (r *Rules) expired(rule *schema.Rule, rank int, timestamp int64) bool {
	return rule != nil && (rule.Expired(0, timestamp, r.Horizon) || rank > 0 && rule.Expired(rank, timestamp, r.RankedHorizon))
}

// safeFrom returns the timestamp from which no put of rank 0 has expired in any
// family, and whether a higher rank could make a difference.
func (r *Rules) safeFrom() (timestamp int64, ranked bool) {
	timestamp = math.MinInt64
	if len(r.Dropped) > 0 {
		return math.MaxInt64, true
	}
	for i := range r.Families {
		rule := &r.Families[i].Rule
		timestamp = max(timestamp, Cutoff(rule, 0, r.Horizon))
		ranked = ranked || rule.CountsVersions()
	}
	return timestamp, ranked
}

// Cutoff returns the timestamp below which a version of that rank has expired.
func Cutoff(rule *schema.Rule, rank int, horizon int64) int64 {
	switch {
	case rule.MaxVersions > 0 && rank >= rule.MaxVersions:
		return math.MaxInt64
	case rule.MaxAge > 0:
		return horizon - rule.MaxAge.Microseconds()
	case len(rule.Intersection) > 0:
		cutoff := int64(math.MaxInt64)
		for i := range rule.Intersection {
			cutoff = min(cutoff, Cutoff(&rule.Intersection[i], rank, horizon))
		}
		return cutoff
	}
	cutoff := int64(math.MinInt64)
	for i := range rule.Union {
		cutoff = max(cutoff, Cutoff(&rule.Union[i], rank, horizon))
	}
	return cutoff
}
