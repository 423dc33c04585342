package tablet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// Few cells in many small slices, so that most slices commute and some do not. The
// random histories of TestTabletsAgreeWithAMap seldom have a slice that can be skipped.
func TestSkippingSlicesKeepsTheOrderOfWrites(t *testing.T) {
	skipped := 0
	for seed := range uint64(10 * *seeds) {
		h := &history{rig: newRig(t, 1<<20), Rand: rand.New(rand.NewPCG(seed, 1)), model: model{}, qualifiers: 1}
		h.table.Families = schema.Families{{Name: "a", Rule: schema.Rule{MaxVersions: pick(h, 0, 2)}}}
		tab := Open(h.env, keys.Range{}, Contents{Families: h.table.Families})
		h.tablets = []*Tablet{tab}
		h.horizon.Store(20 * tick)
		for step := range 30 {
			row, at := fmt.Sprint(h.IntN(2)), h.Int64N(6)
			for _, c := range pick(h, []cell.Cell{put(row, "a", "", at*tick, fmt.Sprint(step))}, []cell.Cell{
				put(row, "a", "", at*tick, fmt.Sprint(step)), put(row, "a", "", (at+1)*tick, fmt.Sprint(step)),
			}) {
				if h.IntN(25) == 0 {
					c = cell.Cell{Row: c.Row, Kind: cell.DeleteRow}
				}
				h.model.apply(c, h.table.Families, 0)
				h.apply(tab, c)
			}
			if h.flush(tab); step%3 == 2 {
				h.startCompaction(tab)
				skipped += len(h.compactions[0].job.Skip)
				h.finishCompaction()
			}
			v := tab.View(Latest)
			h.compare(v, h.model, everything, false)
			v.Close()
		}
	}
	if skipped < *seeds {
		t.Errorf("only %d slices were skipped", skipped)
	}
}

func TestAJobThatWouldReorderWritesIsRefused(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{})
	for range 3 {
		r.apply(tab, put("r", "f", "", 1, ""))
		r.flush(tab)
	}
	v := tab.View(Latest)
	defer v.Close()
	if _, err := v.Compact(t.Context(), Job{To: 3, Skip: []int{1}}, r.create()); err == nil {
		t.Error("an overwrite was skipped")
	}
}

func TestRaisingAnAgeRevivesNothingAndKeepsYoungSlicesInThePresentEra(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{MaxAge: 5 * time.Millisecond})
	for _, at := range []int64{1000, 6000} {
		r.apply(tab, put("r", "f", "", at, ""), put("r", "f", "", at+3000, ""))
		r.flush(tab)
	}
	r.horizon.Store(8000)
	c := tab.Contents().WithFamilies(schema.Families{{Name: "f", Rule: schema.Rule{MaxAge: time.Second}}}, tab.Horizon())
	tab.Install(c, nil)
	if c.Slices[0].RuleVersion != 0 || c.Slices[1].RuleVersion != 1 || !c.Retired[0].Raised {
		t.Errorf("got %+v", c)
	}
	r.apply(tab, put("r", "f", "", 2000, "")) // Only what was written before stays dead.
	r.expectTimestamps(tab, Latest, 9000, 6000, 4000, 2000)
}

// The older version is dead only because of the newer one, which the raise does not affect.
func TestRaisingAnAgeInAnIntersectionRevivesNothing(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(newestOrRecent)
	for _, at := range []int64{1, 8000} {
		r.apply(tab, put("r", "f", "", at, ""))
		r.flush(tab)
	}
	r.horizon.Store(8000)
	longer := schema.Rule{Intersection: []schema.Rule{{MaxVersions: 1}, {MaxAge: time.Second}}}
	tab.Install(tab.Contents().WithFamilies(schema.Families{{Name: "f", Rule: longer}}, tab.Horizon()), nil)
	r.expectTimestamps(tab, Latest, 8000)
}

func TestADropHidesOlderRowsOnlyAndSurvivesARunningCompaction(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := r.open(schema.Rule{})
	r.apply(tab, put("a", "f", "", 1, ""), put("m", "f", "", 2, ""), put("z", "f", "", 3, ""))
	r.flush(tab)
	v := tab.View(Latest)
	defer v.Close()
	tab.Install(tab.Contents().Without(keys.Prefix([]byte("m"))), nil)
	r.apply(tab, put("m", "f", "", 4, ""))
	r.flush(tab)
	done, err := v.Compact(t.Context(), Job{To: 1}, r.create())
	r.check(err)
	c, ok := tab.Contents().WithCompacted(tab.r, done)
	if tab.Install(c, nil); !ok || len(c.Slices) != 2 {
		t.Fatalf("got %+v, %v", c, ok)
	}
	r.expectTimestamps(tab, Latest, 1, 4, 3)
	r.compact(tab, 0, 1)
	r.expectTimestamps(tab, Latest, 1, 4, 3)
	if drops := tab.Contents().Drops; len(drops) > 0 {
		t.Errorf("%v is kept, though it hides nothing", drops)
	}
}

func TestATabletWithoutBloomFiltersIsSmallerAndReadsTheSame(t *testing.T) {
	const devices, readings = 10, 1000
	var sizes []int64
	for _, off := range []bool{false, true} {
		r := newRig(t, 1<<20)
		tab := Open(r.env, keys.Range{}, Contents{Families: schema.Families{{Name: "f"}}, NoBloomFilters: off})
		fillReadings(r, tab, devices, 0, readings)
		r.flush(tab)
		sizes = append(sizes, tab.Contents().Bytes())
		r.compact(tab, 0, 1)
		sizes = append(sizes, tab.Contents().Bytes())
		v := tab.View(Latest)
		there := readingKey(3, 500)
		got := r.scan(v, keys.NewSet(keys.Single(there), keys.Single(append(readingKey(4, 9), 1))), false)
		if v.Close(); len(got) != 1 || !slices.Equal(got[0].Row, there) {
			t.Errorf("got %v", got)
		}
	}
	if saved := min(sizes[0]-sizes[2], sizes[1]-sizes[3]); saved < devices*readings {
		t.Errorf("the sizes are %v", sizes)
	}
}
