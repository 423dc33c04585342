package assign

import (
	"testing"

	"github.com/terntables/tern/internal/base/ids"
)

func TestACalmCatalogIsSweptRarelyButWithinTenMinutes(t *testing.T) {
	for tablets, want := range map[int]int{100: 360, 120_000: 6, 1_200_000: 6} {
		var s sweepSchedule
		calm, sweeps := new(census), 0
		for i := range 360 { // An hour, in which tablets split.
			if s.due(signs{census: calm, tablets: tablets + i}) {
				sweeps++
			}
		}
		if sweeps != want {
			t.Errorf("%d tablets had %d sweeps in an hour, and should have %d", tablets, sweeps, want)
		}
	}
}

func TestASweepFollowsEachSignOfTrouble(t *testing.T) {
	calm := signs{new(census), map[ids.Table]uint64{7: 1}, 120_000}
	for name, test := range map[string]struct {
		signs
		due bool
	}{
		"nothing":              {calm, false},
		"a tablet has gone":    {signs{calm.census, calm.schemas, calm.tablets - 1}, true},
		"a table was altered":  {signs{calm.census, map[ids.Table]uint64{7: 2}, calm.tablets}, true},
		"a table has come":     {signs{calm.census, map[ids.Table]uint64{7: 1, 8: 1}, calm.tablets}, true},
		"a search has ended":   {signs{new(census), calm.schemas, calm.tablets}, true},
		"searches still go on": {signs{&census{amiss: true}, calm.schemas, calm.tablets}, false},
	} {
		if s := (sweepSchedule{last: calm}); s.due(test.signs) != test.due {
			t.Errorf("%s: want %t", name, test.due)
		}
	}
}
