package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

const s = int64(time.Second / time.Microsecond)

func TestTheCutoffGoesByTheLeastOffsetOfTheLastAgeLimit(t *testing.T) {
	const day = 86400 * s
	forward := []Step{{Kind: Move, Run: 1000 * s, Heard: 1000 * s, Offset: day}, {Kind: Known, Run: 1005 * s, Heard: 1004 * s, Offset: day}}
	for name, c := range map[string]struct {
		steps      []Step
		run, heard int64
		want       int64 // For a limit of 100 s.
	}{
		"no step":                    {nil, 1050 * s, 1050 * s, 950 * s},
		"a move within the limit":    {forward, 1050 * s, 1050 * s, 950 * s},
		"until it was known":         {forward, 1105 * s, 1105 * s, 1005 * s},
		"and no longer":              {forward, 1106 * s, 1106 * s, 1006*s + day},
		"a move that is not known":   {forward[:1], 5000 * s, 5000 * s, 4900 * s},
		"a move back":                {[]Step{{Kind: Move, Run: 1000 * s, Heard: 1000 * s, Offset: -day}}, 1050 * s, 1050 * s, 950*s - day},
		"a move that was taken back": {append(forward[:2:2], Step{Kind: Move, Run: 1010 * s, Heard: 1010 * s, Offset: 0}), 1108 * s, 1108 * s, 1008 * s},
		"a server that is silent":    {nil, 5000 * s, 1000 * s, 1000 * s},
		"a silence within the limit": {[]Step{{Kind: Silence, Run: 5000 * s, Heard: 1000 * s, Offset: 0}}, 5100 * s, 5100 * s, 1000 * s},
		"a silence before the limit": {[]Step{{Kind: Silence, Run: 5000 * s, Heard: 1000 * s, Offset: 0}}, 5101 * s, 5101 * s, 5001 * s},
		"a person has ended the lag": {append(forward[:2:2], Step{Kind: Expire, Run: 1010 * s, Heard: 1010 * s, Offset: day}), 1050 * s, 1050 * s, 950*s + day},
	} {
		r := Record{Run: c.run, Heard: c.heard, History: History{Steps: c.steps}}
		if got := r.Cutoff(100 * time.Second); got != c.want {
			t.Errorf("%s: the cutoff is %d s, and should be %d s", name, got/s, c.want/s)
		}
	}
}

// Highest must be exact: too low revives cells when a tablet moves, and too high deletes them.
func TestHighestIsTheHighestCutoffOfAnyHistory(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		age := time.Duration(1+random.IntN(90)) * time.Second
		r := Record{Run: 1e6 * s, Heard: 1e6 * s, History: History{Leaps: []Leap{{From: 1e6*s - 50*s, To: 1e6*s - 40*s, By: 30 * s}}}}
		kinds := []StepKind{Move, Move, Known, Known, Silence, Expire}
		if seed >= 300 {
			r.StrictFrom, r.VouchedFrom, kinds = r.Run, r.Run, append(kinds, Pause, Pause)
		}
		highest := r.Cutoff(age)
		for range 200 {
			r.Run += 1 + random.Int64N(5*s)
			highest = max(highest, r.Cutoff(age))
			step := Step{Kind: kinds[random.IntN(len(kinds))], Run: r.Run, Heard: r.Heard, Offset: r.Offset()}
			switch step.Kind {
			case Move:
				step.Offset += random.Int64N(200*s) - 100*s
			case Pause:
				step.Until, step.By = r.Run-random.Int64N(20*s), random.Int64N(20*s)
				step.Since = step.Until - random.Int64N(20*s)
			}
			if random.IntN(8) == 0 {
				r.Steps = append(r.Steps, step)
			} else if random.IntN(8) == 0 {
				r.Heard = r.Run
			}
			highest = max(highest, r.Cutoff(age))
			if got := r.Highest(age, 0); got != highest {
				t.Fatalf("seed %d: the highest cutoff for %v was %d, not %d, in %+v", seed, age, highest, got, r)
			}
			if r.Cutoff(age) > r.Time() {
				t.Fatalf("seed %d: a new cell has expired by %+v", seed, r)
			}
		}
	}
}

func TestTheCellsOfALeapGetTheirWholeAgeAndNoMore(t *testing.T) {
	history := History{Leaps: []Leap{{From: 1000 * s, To: 1010 * s, By: 500 * s}}}
	for run, want := range map[int64]int64{1050: 950, 1520: 1000, 1600: 1000, 1605: 1005, 1611: 1511} {
		r := Record{Run: run * s, Heard: run * s, History: history}
		if got := r.Cutoff(100 * time.Second); got != want*s {
			t.Errorf("at %d s the cutoff is %d s, and should be %d s", run, got/s, want)
		}
	}
}

// The leader sets StrictFrom while a server is silent, and cells have already expired beyond its last word.
func TestBecomingStrictRevivesNoCell(t *testing.T) {
	const second = 1_000_000
	for age := time.Second; age < time.Minute; age += time.Second {
		r := Record{Run: 1000 * second, Heard: 980 * second}
		before := r.Cutoff(age)
		if r.StrictFrom, r.VouchedFrom = r.Run, r.Run; r.Cutoff(age) != before {
			t.Errorf("the cutoff for %v has moved from %d to %d", age, before, r.Cutoff(age))
		}
		if r.Run, r.Heard = 1100*second, 1080*second; r.Cutoff(age) >= r.Heard {
			t.Errorf("the cutoff for %v has passed a silent server", age)
		}
	}
}

// cutoffOfVersion4 is Cutoff as the programs of cluster version 4 have it, for a record with no moves.
func cutoffOfVersion4(r Record, age int64) int64 {
	heldAt := func(heard int64) int64 {
		lenient := heard + max(30*s-age, 0)
		if age <= 2*s {
			return lenient
		}
		return min(lenient, max(heard-s, r.StrictFrom))
	}
	start := r.Run - age
	cutoff := min(start, heldAt(r.Heard))
	for _, step := range r.Steps {
		if step.Kind == Silence && step.Run >= start {
			cutoff = min(cutoff, heldAt(step.Heard))
		}
		if step.Kind == Pause && step.Run >= start {
			cutoff = min(cutoff, max(start-step.By, step.Since, step.Run-age))
		}
	}
	return cutoff
}

func TestARecordOfVersion4KeepsItsCutoffsAndItsUpgradeRevivesNoCell(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		age, upgradeAt := 500*time.Millisecond<<random.IntN(8), random.IntN(80)
		r := Record{Run: 1e6 * s, Heard: 1e6 * s, StrictFrom: 1e6 * s}
		for i := range 100 {
			r.Run += 1 + random.Int64N(s)
			last := r.Cutoff(age)
			if want := cutoffOfVersion4(r, age.Microseconds()); i <= upgradeAt && last != want {
				t.Fatalf("seed %d: the cutoff for %v is %d, not %d, in %+v", seed, age, last, want, r)
			}
			if i == upgradeAt {
				r.VouchedFrom = r.Run
			}
			switch random.IntN(16) {
			case 0:
				r.Steps = append(r.Steps, Step{Kind: Silence, Run: r.Run, Heard: r.Heard})
			case 1:
				r.Steps = append(r.Steps, Step{Kind: Pause, Run: r.Run, Heard: r.Heard, Since: r.Run - random.Int64N(20*s), By: random.Int64N(20 * s)})
			case 2, 3, 4:
				r.Heard = r.Run
			}
			if r.Cutoff(age) < last {
				t.Fatalf("seed %d: the cutoff for %v has gone back from %d to %d, in %+v", seed, age, last, r.Cutoff(age), r)
			}
		}
	}
}
