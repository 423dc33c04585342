package schema

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestExpiresBeyondAgreesWithExpired(t *testing.T) {
	const most, horizon = 4, 1 << 40
	random := testkit.Rand(t)
	for range 5000 {
		old, next := smallRule(random, most, 3), smallRule(random, most, 3)
		beyond, loses := next.ExpiresBeyond(old), false
		for rank := range most + 1 {
			for age := -time.Second / 2; age < (most+1)*time.Second; age += time.Second {
				stamp := horizon - age.Microseconds()
				named := slices.ContainsFunc(beyond, func(t Threshold) bool { return rank >= t.Versions && (t.Age == 0 || age > t.Age) })
				expires := next.Expired(rank, stamp, horizon)
				lost := expires && !old.Expired(rank, stamp, horizon)
				if loses = loses || lost; lost && !named || named && !expires {
					t.Fatalf("from %+v to %+v gives %v, which is wrong for rank %d at the age of %v", old, next, beyond, rank, age)
				}
			}
		}
		if !loses && len(beyond) > 0 {
			t.Fatalf("from %+v to %+v nothing is lost, and it gives %v", old, next, beyond)
		}
	}
}

func smallRule(random *rand.Rand, most, depth int) (r Rule) {
	switch kind := random.IntN(3 + 2*min(depth, 1)); kind {
	case 1:
		r.MaxVersions = 1 + random.IntN(most)
	case 2:
		r.MaxAge = time.Duration(1+random.IntN(most)) * time.Second
	case 3, 4:
		for range 1 + random.IntN(3) {
			r.Union = append(r.Union, smallRule(random, most, depth-1))
		}
		if kind == 4 {
			r.Union, r.Intersection = nil, r.Union
		}
	}
	return r
}
