package schema

import (
	"math"
	"time"
)

// Cutoffs returns, by family, the timestamp before which a column's newest version has expired. It takes that of each age limit.
func (fs Families) Cutoffs(ofAge func(time.Duration) int64) map[string]int64 {
	cutoffs := make(map[string]int64, len(fs))
	for _, f := range fs {
		cutoffs[f.Name] = f.Rule.cutoffOfNewest(ofAge)
	}
	return cutoffs
}

func (r Rule) cutoffOfNewest(ofAge func(time.Duration) int64) int64 {
	if r.MaxAge > 0 {
		return ofAge(r.MaxAge)
	}
	cutoff := int64(math.MinInt64)
	if len(r.Intersection) > 0 {
		cutoff = math.MaxInt64
	}
	for _, part := range r.Intersection {
		cutoff = min(cutoff, part.cutoffOfNewest(ofAge))
	}
	for _, part := range r.Union {
		cutoff = max(cutoff, part.cutoffOfNewest(ofAge))
	}
	return cutoff
}
