package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestNoCellReturnsThatExpiredByARollCall(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		age, highest := 500*time.Millisecond<<random.IntN(6), int64(0)
		r := Record{Run: 1e6 * s, Heard: 1e6 * s, StrictFrom: 1, VouchedFrom: 1}
		for range 100 {
			old := r
			r.Run += 1 + random.Int64N(2*s)
			switch random.IntN(16) {
			case 0:
				r.AddStep(Move, random.Int64N(60*s), old)
			case 1:
				r.AddPause([]Lapse{{From: r.Run - random.Int64N(20*s), To: r.Run, By: random.Int64N(20 * s)}}, old)
			case 2:
				r.Heard, r.RollCall = r.Run, RollCall{}
			default:
				r.AddKnown(old)
				r.TakeRollCall(RollCall{Heard: old.Run - random.Int64N(2*s), Run: r.Run - random.Int64N(4*s)}, old)
			}
			now := r.Highest(age, 0)
			if now < highest {
				t.Fatalf("seed %d: the cutoff for %v has gone back from %d to %d, in %+v", seed, age, highest, now, r)
			}
			highest = now
		}
	}
}
