package split

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// decide runs traffic through a sampler, and returns the decision with the share
// of the next period's requests that the busiest piece would get.
func decide(pieces int, key func(n int) string) (cuts [][]byte, obstacle Obstacle, busiest float64) {
	const perPeriod = 20_000
	s, n := NewSampler(perPeriod), 0
	var earlier, later [][]byte
	for earlier == nil {
		for range perPeriod {
			n++
			s.Observe(1, func() []byte { return []byte(key(n)) })
		}
		earlier, later = s.EndPeriod(perPeriod)
	}
	cuts, obstacle, _ = ByLoad(earlier, later, pieces)
	shares := make([]float64, len(cuts)+1)
	for i := range perPeriod {
		at, found := slices.BinarySearchFunc(cuts, []byte(key(n+i)), bytes.Compare)
		if found {
			at++
		}
		shares[at] += 1.0 / perPeriod
	}
	return cuts, obstacle, slices.Max(shares)
}

func TestLoadIsDividedWhereKeysAllowIt(t *testing.T) {
	for name, c := range map[string]struct {
		key     func(n int) string
		busiest float64
	}{
		"random keys":    {func(int) string { return fmt.Sprint(rand.Uint64()) }, 0.3},
		"many devices":   {func(n int) string { return fmt.Sprintf("%04d#%09d", rand.IntN(1000), n) }, 0.3},
		"three devices":  {func(n int) string { return fmt.Sprintf("%04d#%09d", rand.IntN(3), n) }, 0.4},
		"rising devices": {func(n int) string { return fmt.Sprintf("%05d#%09d", rand.IntN(1000+n/100), n) }, 0.5},
		"a hot row among others": {func(int) string {
			if rand.IntN(2) == 0 {
				return "5"
			}
			return fmt.Sprint(rand.Uint32() % 1000)
		}, 0.7},
	} {
		cuts, _, busiest := decide(8, c.key)
		if len(cuts) > 7 || busiest > c.busiest || !slices.IsSortedFunc(cuts, bytes.Compare) {
			t.Errorf("%s: cuts %q leave one piece %.0f%% of the load", name, cuts, 100*busiest)
		}
	}
}

func TestNoCutWhereItCannotHelp(t *testing.T) {
	for name, c := range map[string]struct {
		key  func(n int) string
		want Obstacle
	}{
		"one row":      {func(int) string { return "counter" }, HotRow},
		"rising keys":  {func(n int) string { return fmt.Sprintf("%09d", n+rand.IntN(50)) }, MovingEdge},
		"falling keys": {func(n int) string { return fmt.Sprintf("%09d", 1_000_000-n) }, MovingEdge},
	} {
		if cuts, obstacle, _ := decide(8, c.key); len(cuts) > 0 || obstacle != c.want {
			t.Errorf("%s: cuts %q and obstacle %d; want none and %d", name, cuts, obstacle, c.want)
		}
	}
}
