package compaction

import (
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

func (f *fleet) drop(r keys.Range) {
	f.data.Install(f.data.Contents().WithDropTime(keys.Set{r}, f.now).Without(r), nil)
}

// sectionsWith reads the tablet's sections whole, and counts those that have a row of the range.
func (f *fleet) sectionsWith(r keys.Range) (n int) {
	for _, s := range f.data.Contents().Slices {
		cursor := sstable.NewCache(f, 1).Scan(f.Context(), s.Section, r, sstable.ScanOptions{})
		for _, err := range block.Spans(cursor) {
			f.must(err)
			n++
			break
		}
		cursor.Close()
	}
	return n
}

func TestADroppedRangeLeavesATabletWithoutWindowsInFourWeeks(t *testing.T) {
	t.Parallel()
	for name, device := range map[string]int64{"the first device": 0, "one in the middle": 2} {
		f := newFleet(t, schema.Rule{})
		f.live(120)
		f.wait(2 * week)
		f.drop(devicePrefix(device))
		all := f.sectionsWith(devicePrefix(device))
		left := all
		for today := 1; today <= 28; today++ {
			f.drop(keys.Single(reading{3, int64(today)}.key())) // Later drops must not put it off.
			f.wait(day)
			before := left
			left = f.sectionsWith(devicePrefix(device))
			if before-left > 1 || today < 14 && left < all {
				t.Errorf("%s: %d of %d sections were rewritten on day %d", name, before-left, all, today)
			}
		}
		if rows, _ := f.count(keys.Range{}); all < 2 || left > 0 || rows != 120*readingsPerDay*(devices-1) {
			t.Errorf("%s: %d of %d sections still have its rows, and the tablet has %d", name, left, all, rows)
		}
		f.wait(4 * week)
		f.rewritten = 0
		if f.wait(10 * week); f.rewritten > 0 {
			t.Errorf("%s: compaction does not come to rest", name)
		}
	}
}

func TestARangeThatIsDroppedDuringACompactionLeavesInFourWeeks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, schema.Rule{})
	f.live(3)
	view := f.data.CompactionView()
	defer view.Close()
	f.drop(devicePrefix(2))
	done, err := view.Compact(t.Context(), tablet.Job{To: 3}, f)
	f.must(err)
	c, ok := f.data.Contents().WithCompacted(keys.Range{}, done)
	f.data.Install(c, nil)
	if !ok || f.sectionsWith(devicePrefix(2)) != 1 {
		t.Fatal("the compaction should have kept the rows")
	}
	if f.wait(4 * week); f.sectionsWith(devicePrefix(2)) > 0 {
		t.Error("the rows are still stored")
	}
}

func TestAnOldFileIsOverdueIfAnyOfItsRowsIsInNoSlice(t *testing.T) {
	t.Parallel()
	const sectionBytes = 1000
	file := ids.File{Seq: 1}
	section := func(n int64) tablet.Contents {
		s := tablet.Slice{Section: sstable.Section{File: file, Offset: n * sectionBytes, Length: sectionBytes}, Range: span(0, 9), Bytes: sectionBytes}
		return tablet.Contents{Slices: []tablet.Slice{s}}
	}
	left, middle, right := section(1).Restrict(span(0, 3)), section(1).Restrict(span(3, 4)), section(1).Restrict(span(4, 9))
	windowed := section(0)
	windowed.Families, windowed.Slices[0].Suffix = schema.Families{{Name: "f", Rule: keptRule}}, suffix(0, 1)
	for name, c := range map[string]struct {
		tablets []tablet.Contents
		age     int64
		overdue bool
	}{
		"whole":                 {[]tablet.Contents{section(0), section(1)}, 4 * week, false},
		"whole after splits":    {[]tablet.Contents{section(0), left, middle, right}, 4 * week, false},
		"a section is dead":     {[]tablet.Contents{section(0)}, 4 * week, true},
		"and another is shared": {[]tablet.Contents{section(0), section(0)}, 4 * week, true}, // B586.
		"whole, and shared":     {[]tablet.Contents{section(0), section(1), section(0), left, middle, right}, 4 * week, false},
		"but it is young":       {[]tablet.Contents{section(0)}, 3 * week, false},
		"but it will expire":    {[]tablet.Contents{windowed}, 4 * week, false},
		"but it is due anyway":  {[]tablet.Contents{section(0).WithDropTime(keys.Set{span(1, 2)}, week)}, 4 * week, false},
		"the first part left":   {[]tablet.Contents{section(0), middle, right}, 4 * week, true},
		"the middle part left":  {[]tablet.Contents{section(0), left, right}, 4 * week, true},
		"the last part is gone": {[]tablet.Contents{section(0), left, middle}, 4 * week, true},
	} {
		coverage := Coverage{}
		for _, contents := range c.tablets {
			coverage.Add(contents, c.age, func(ids.File) bool { return true })
		}
		if got := coverage.Overdue(file, 2*sectionBytes); got != c.overdue {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestACompactionOfSomeRowsTakesOnlyTheSlicesThatItMust(t *testing.T) {
	t.Parallel()
	c := tablet.Contents{Slices: []tablet.Slice{{Range: span(0, 2)}, {Range: span(2, 4)}, {Range: span(4, 6)}, {Range: span(6, 8)}}}
	inputs := func(rows ...keys.Range) [2]int {
		job, _ := Overlapping(c, rows, 0)
		return [2]int{job.From, job.To}
	}
	testkit.Equal(t, "for no slice's rows", inputs(span(8, 9)), [2]int{})
	testkit.Equal(t, "for one's", inputs(span(4, 5)), [2]int{2, 3})
	testkit.Equal(t, "for two's", inputs(span(3, 4), span(5, 6)), [2]int{1, 3})
	c.Slices[2].Deletes = 1
	testkit.Equal(t, "for one with deletes", inputs(span(4, 5)), [2]int{0, 3})
	c.RuleVersion, c.Retired, c.Slices[3].RuleVersion = 1, make([]tablet.RuleVersion, 1), 1
	testkit.Equal(t, "for one of an earlier rule version", inputs(span(2, 3)), [2]int{0, 3})
	testkit.Equal(t, "for one of the present", inputs(span(6, 7)), [2]int{3, 4})
}
