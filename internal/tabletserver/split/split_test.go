package split

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
)

// decide runs traffic through a sampler, and returns the decision with the share
// of the next period's requests that the busiest piece would get.
func decide(pieces int, key func(n int) string) (cuts [][]byte, why obstacle, busiest float64) {
	const perPeriod = 20_000
	s, n := newSampler(perPeriod), 0
	var earlier, later [][]byte
	for earlier == nil {
		for range perPeriod {
			n++
			s.observe(1, func() []byte { return []byte(key(n)) })
		}
		earlier, later = s.endPeriod(perPeriod)
	}
	cuts, why, _ = findCuts(earlier, later, pieces)
	shares := make([]float64, len(cuts)+1)
	for i := range perPeriod {
		at, found := slices.BinarySearchFunc(cuts, []byte(key(n+i)), bytes.Compare)
		if found {
			at++
		}
		shares[at] += 1.0 / perPeriod
	}
	return cuts, why, slices.Max(shares)
}

func TestLoadIsDividedWhereKeysAllowIt(t *testing.T) {
	for name, c := range map[string]struct {
		key     func(n int) string
		busiest float64
	}{
		"random keys":    {func(int) string { return fmt.Sprint(testkit.Dice.Uint64()) }, 0.3},
		"many devices":   {func(n int) string { return fmt.Sprintf("%04d#%09d", testkit.Dice.IntN(1000), n) }, 0.3},
		"three devices":  {func(n int) string { return fmt.Sprintf("%04d#%09d", testkit.Dice.IntN(3), n) }, 0.4},
		"rising devices": {func(n int) string { return fmt.Sprintf("%05d#%09d", testkit.Dice.IntN(1000+n/100), n) }, 0.5},
		"a hot row among others": {func(int) string {
			if testkit.Dice.IntN(2) == 0 {
				return "5"
			}
			return fmt.Sprint(testkit.Dice.Uint32() % 1000)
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
		want obstacle
	}{
		"one row":      {func(int) string { return "counter" }, hotRow},
		"rising keys":  {func(n int) string { return fmt.Sprintf("%09d", n+testkit.Dice.IntN(50)) }, movingEdge},
		"falling keys": {func(n int) string { return fmt.Sprintf("%09d", 1_000_000-n) }, movingEdge},
	} {
		if cuts, why, _ := decide(8, c.key); len(cuts) > 0 || why != c.want {
			t.Errorf("%s: cuts %q and obstacle %d; want none and %d", name, cuts, why, c.want)
		}
	}
}

// untilCut writes random keys under a prefix, and returns how long it takes to get cuts.
func untilCut(t *testing.T, m *Meter, prefix string) (took time.Duration) {
	const perPeriod, piece = 10_000, 10_000
	for ; m.TakeCuts() == nil; took += Period {
		if took > time.Minute {
			t.Fatalf("no cuts for %q", prefix)
		}
		m.Wrote(perPeriod, perPeriod, func() []byte { return fmt.Appendf(nil, "%s%09d", prefix, testkit.Dice.IntN(1e9)) })
		m.EndPeriod(Period)
		m.Watch(keys.Range{}, piece)
	}
	return took
}

func TestASplitWaitsIfTheLoadHasLeftTheKeysOfTheLast(t *testing.T) {
	var parent, stayed, moved, movedAgain Meter
	first := untilCut(t, &parent, "a")
	stayed.Inherit(&parent, 1, 2)
	moved.Inherit(&parent, 1, 2)
	if took := untilCut(t, &stayed, "a"); took != first {
		t.Errorf("a load that stayed was cut after %v, and at first after %v", took, first)
	}
	if took := untilCut(t, &moved, "b"); took != 4*time.Second {
		t.Errorf("a load that moved on was cut after %v", took)
	}
	movedAgain.Inherit(&moved, 1, 2)
	if took := untilCut(t, &movedAgain, "c"); took != 16*time.Second {
		t.Errorf("a load that moved on twice was cut after %v", took)
	}
}

func TestAFewLongReadsSplitATabletUnlessTheyAreMadeOnce(t *testing.T) {
	const piece, perPeriod, bytes = 10_000, 16, 4 << 20
	for _, once := range []bool{false, true} {
		var m Meter
		for period := range 8 {
			for i := range perPeriod {
				key := fmt.Appendf(nil, "truck-%02d", (period+7*i)%perPeriod)
				m.Read(key)
				m.Scanned(key, bytes, once)
			}
			m.EndPeriod(Period)
			if _, note := m.Watch(keys.Range{}, piece); note != "" {
				t.Error(note)
			}
		}
		want := int64(4 * perPeriod * ReadLoad)
		if !once {
			want += 4 * perPeriod * bytes >> 10
		}
		if cuts := m.TakeCuts(); m.Load() != want || (cuts == nil) != once {
			t.Errorf("once %v: the load is %d, not %d, and the cuts are %q", once, m.Load(), want, cuts)
		}
	}
}
