package clock

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// Two records get the same steps, and one is folded.
func TestFoldingRevivesNoCellAndExpiresNoneSooner(t *testing.T) {
	const longest = 5 * s
	r := testkit.Rand(t)
	ages := []time.Duration{time.Second, 7 * time.Second, time.Minute, 5 * time.Minute, 20 * time.Minute}
	whole := Record{Run: 10_000 * s, Heard: 10_000 * s, StrictFrom: 1, VouchedFrom: 1}
	folded, counts := whole, [2]int{}
	for i := range 5000 {
		before := folded
		whole.Run += 1 + r.Int64N(s)
		whole.Heard = max(whole.Heard, whole.Run-r.Int64N(2*s))
		folded.Run, folded.Heard = whole.Run, whole.Heard
		step := Step{Kind: Move, Run: whole.Run, Heard: before.Heard, Offset: whole.Offset()}
		if i == 3000 {
			step.Offset, counts = -3600*s, [2]int{whole.Count(), folded.Count()}
			whole.Add(step)
			folded.Add(step)
		} else if r.IntN(5) == 0 {
			step.Kind, step.After, step.By = Pause, before.Run, 1+r.Int64N(longest)
			step.Since, step.Until = before.Heard-r.Int64N(3*s), step.Run+r.Int64N(3*s)
			whole.Add(step)
			folded.Add(step)
			folded.Fold()
		}
		if !folded.Extends(before.History) || before.Extends(folded.History) != (before.Count() == folded.Count()) {
			t.Fatalf("%+v follows %+v", folded, before)
		}
		for _, age := range ages {
			was, is, exact := before.Highest(age, counts[1]), folded.Highest(age, counts[1]), whole.Highest(age, counts[0])
			if is < was || is > exact || is < exact-longest {
				t.Fatalf("at %d the cutoff for %v goes from %d to %d, and unfolded to %d", i, age, was, is, exact)
			}
		}
	}
	if len(folded.Steps) > 3*maxPauses || folded.Highest(time.Minute, folded.Count()) != folded.Cutoff(time.Minute) {
		t.Errorf("of %d steps, these are left: %+v", len(whole.Steps), folded.Steps)
	}
}
