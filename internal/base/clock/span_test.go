package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Two records get the same steps, and one is folded. Some tablets last heard of the time long ago.
func TestFoldingMovesRevivesNoCellAndExpiresNoneSooner(t *testing.T) {
	dropped := 0
	for seed := range uint64(40) {
		dropped += compareFoldedMoves(t, seed)
	}
	if dropped < 1000 {
		t.Errorf("only %d steps were dropped", dropped)
	}
}

func compareFoldedMoves(t *testing.T, seed uint64) (dropped int) {
	random := rand.New(rand.NewPCG(seed, 0))
	whole := Record{Run: 10_000 * s, Heard: 10_000 * s, StrictFrom: 1, VouchedFrom: 1}
	folded, counts := whole, [][2]int{{}}
	for range 300 {
		run, event := whole.Run+1+random.Int64N(10*s), random.IntN(100)
		heard, offset := max(whole.Heard, run-random.Int64N(4*s)), whole.Offset()+random.Int64N(60*s)-int64(seed%4)*10*s
		if seed%2 == 1 { // The clocks go far ahead, and come back.
			offset = run/10 + random.Int64N(2)*200*s
		}
		lapse := Lapse{From: whole.Heard - random.Int64N(5*s), To: run, By: 1 + random.Int64N(40*s)}
		advance := func(r *Record) {
			old := *r
			switch r.Run, r.Heard = run, heard; {
			case event < 30:
				r.AddStep(Move, offset, old)
			case event < 36:
				r.AddPause([]Lapse{lapse}, old)
			case event == 36 && seed%3 == 0:
				r.AddStep(Expire, old.Offset(), old)
			default:
				r.AddKnown(old)
			}
		}
		before := folded
		advance(&whole)
		advance(&folded)
		undropped := folded
		if event < 30 {
			if folded.foldMoves(before, 4); folded.Count() > undropped.Count() {
				undropped.Add(folded.Steps[len(folded.Steps)-1])
			}
		}
		if !folded.Extends(before.History) || folded.Offset() != whole.Offset() {
			t.Fatalf("seed %d: %+v follows %+v", seed, folded, before)
		}
		tries := 2
		if !slices.Equal(folded.Steps, undropped.Steps) {
			tries = 40
		}
		for range tries {
			age, count := time.Duration(1+random.Int64N(run-9_900*s))*time.Microsecond, counts[random.IntN(len(counts))]
			was, is, exact := before.Highest(age, count[1]), folded.Highest(age, count[1]), whole.Highest(age, count[0])
			if same := undropped.Highest(age, count[1]); is < was || is > exact || is != same {
				t.Fatalf("seed %d: the cutoff for %v goes from %d to %d, without the drop to %d, and unfolded to %d", seed, age, was, is, same, exact)
			}
		}
		counts = append(counts, [2]int{whole.Count(), folded.Count()})
	}
	return folded.Count() - len(folded.Steps)
}
