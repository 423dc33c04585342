package schema

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// Every tablet's catalog row holds the rules, and every read applies them.
const (
	maxRuleDepth = 8
	maxRuleParts = 64
)

// Rule says which versions of a column have expired. At most one field is set,
// and the zero Rule keeps everything.
//
// Every rule is monotone: if a version has expired, so have all older ones, and
// it stays expired as its rank grows and as the horizon advances.
type Rule struct {
	MaxVersions  int           `cbor:"1,keyasint,omitempty" json:",omitempty"`
	MaxAge       time.Duration `cbor:"2,keyasint,omitempty" json:",omitempty"`
	Union        []Rule        `cbor:"3,keyasint,omitempty" json:",omitempty"` // Expired by any of these.
	Intersection []Rule        `cbor:"4,keyasint,omitempty" json:",omitempty"` // Expired by all of these.
}

// Expired judges a version. Its rank is the number of newer versions in its
// column, and the horizon is the cluster's idea of now, in microseconds.
func (r *Rule) Expired(rank int, timestamp, horizon int64) bool {
	switch {
	case r.MaxVersions > 0:
		return rank >= r.MaxVersions
	case r.MaxAge > 0:
		return timestamp < horizon-r.MaxAge.Microseconds()
	}
	for i := range r.Union {
		if r.Union[i].Expired(rank, timestamp, horizon) {
			return true
		}
	}
	for i := range r.Intersection {
		if !r.Intersection[i].Expired(rank, timestamp, horizon) {
			return false
		}
	}
	return len(r.Intersection) > 0
}

// CountsVersions reports whether a version's rank can matter to the rule.
func (r Rule) CountsVersions() bool {
	return r.MaxVersions > 0 ||
		slices.ContainsFunc(r.Union, Rule.CountsVersions) ||
		slices.ContainsFunc(r.Intersection, Rule.CountsVersions)
}

// CountsAge reports whether a version's age can matter to the rule.
func (r Rule) CountsAge() bool {
	return r.MaxAge > 0 ||
		slices.ContainsFunc(r.Union, Rule.CountsAge) ||
		slices.ContainsFunc(r.Intersection, Rule.CountsAge)
}

// AppendAges appends each age limit in the families' rules, unless ages has it.
func (fs Families) AppendAges(ages []time.Duration) []time.Duration {
	for _, f := range fs {
		ages = f.Rule.appendAges(ages)
	}
	return ages
}

func (r Rule) appendAges(ages []time.Duration) []time.Duration {
	if r.MaxAge > 0 && !slices.Contains(ages, r.MaxAge) {
		ages = append(ages, r.MaxAge)
	}
	for _, part := range slices.Concat(r.Union, r.Intersection) {
		ages = part.appendAges(ages)
	}
	return ages
}

// limitsAge reports whether even a column's only version expires in the end.
func (r Rule) limitsAge() bool { return r.Expired(0, math.MinInt64, 0) }

// IsZero reports whether r is the rule that keeps everything.
func (r Rule) IsZero() bool { return r.Equal(Rule{}) }

// Equal reports whether the two rules are written the same.
func (r Rule) Equal(o Rule) bool {
	return r.MaxVersions == o.MaxVersions && r.MaxAge == o.MaxAge &&
		slices.EqualFunc(r.Union, o.Union, Rule.Equal) &&
		slices.EqualFunc(r.Intersection, o.Intersection, Rule.Equal)
}

func (r Rule) parts() int {
	n := 1
	for _, part := range slices.Concat(r.Union, r.Intersection) {
		n += part.parts()
	}
	return n
}

func (r Rule) check(depth int) error {
	set := 0
	for _, is := range []bool{r.MaxVersions != 0, r.MaxAge != 0, len(r.Union) > 0, len(r.Intersection) > 0} {
		if is {
			set++
		}
	}
	switch {
	case set > 1:
		return errors.New("it has several limits side by side: put them in a union or an intersection")
	case r.MaxVersions < 0:
		return errors.New("the number of versions must be positive")
	case r.MaxAge != 0 && r.MaxAge < time.Millisecond:
		return errors.New("the age must be at least a millisecond")
	case depth > maxRuleDepth:
		return errors.New("it is nested too deeply")
	case r.parts() > maxRuleParts:
		return fmt.Errorf("it has more than %d parts", maxRuleParts)
	}
	for _, part := range slices.Concat(r.Union, r.Intersection) {
		if err := part.check(depth + 1); err != nil {
			return err
		}
	}
	return nil
}
