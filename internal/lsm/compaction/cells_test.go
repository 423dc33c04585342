package compaction

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	devices        = 5
	readingsPerDay = 8
	windowWidth    = keptDays * day / windowsPerRetention
)

// fleet is a real tablet under the policy, with one file in memory.
type fleet struct {
	*testing.T
	file bytes.Buffer
	data *tablet.Tablet
	now  int64
	pos  ids.Position

	flushed, rewritten int64
}

type reading struct{ device, at int64 }

func (r reading) key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(r.device)), uint64(r.at))
}

func newFleet(t *testing.T, rule schema.Rule) *fleet {
	f := &fleet{T: t, now: 3000 * week}
	env := tablet.NewEnv(sstable.NewCache(f, megabyte), func() int64 { return f.now })
	f.data = tablet.Open(env, keys.Range{}, tablet.Contents{Families: schema.Families{{Name: "f", Rule: rule}}})
	return f
}

func (f *fleet) Name() ids.File              { return ids.File{} }
func (f *fleet) Size() int64                 { return int64(f.file.Len()) }
func (f *fleet) Write(p []byte) (int, error) { return f.file.Write(p) }

func (f *fleet) ReadAt(_ context.Context, _ ids.File, off int64, p []byte, verify func([]byte) error) error {
	copy(p, f.file.Bytes()[off:])
	return verify(p)
}

func (f *fleet) must(err error) {
	if err != nil {
		f.Helper()
		f.Fatal(err)
	}
}

// readings returns those of some time, oldest first.
func readings(from, until int64) (all []reading) {
	for at := from; at < until; at += day / readingsPerDay {
		for device := range int64(devices) {
			all = append(all, reading{device, at + device})
		}
	}
	return all
}

func (f *fleet) put(rows []reading) {
	var cells []cell.Cell
	for _, r := range rows {
		cells = append(cells, cell.Cell{Row: r.key(), Family: []byte("f"), Timestamp: r.at, Value: r.key(), Kind: cell.Put})
	}
	f.flush(cells)
}

func (f *fleet) flush(cells []cell.Cell) {
	var b block.Block
	all := make([]int32, len(cells))
	for i := range cells {
		b.Add(&cells[i])
		all[i] = int32(i)
	}
	f.pos++
	f.data.Apply(f.pos, 0, &b, all)
	frozen := f.data.Freeze()
	slice, wrote, err := frozen.Write(f.Context(), f)
	f.must(err)
	c := f.data.Contents()
	if wrote {
		c, f.flushed = c.WithFlushed(slice), f.flushed+slice.Cells
	}
	f.data.Install(c, frozen)
	f.settle()
}

func (f *fleet) settle() {
	for range 4 * windowsPerRetention {
		c, _ := f.data.Contents().WithoutExpired(f.data.Horizon())
		f.data.Install(c, nil)
		plan, ok := Pick(c, f.now)
		if !ok {
			if Depth(c) > MaxDepth {
				f.Fatalf("at rest %d deep", Depth(c))
			}
			return
		}
		f.compact(plan.Job)
	}
	f.Fatal("compaction does not come to rest")
}

func (f *fleet) compact(job tablet.Job) {
	view := f.data.View(tablet.Latest)
	defer view.Close()
	done, err := view.Compact(f.Context(), job, f)
	f.must(err)
	c, ok := f.data.Contents().WithCompacted(keys.Range{}, done)
	if !ok {
		f.Fatalf("%+v was refused", job)
	}
	f.data.Install(c, nil)
	for _, s := range done.Outputs {
		f.rewritten += s.Cells
	}
}

// live writes a day at a time, as it passes.
func (f *fleet) live(days int) {
	for range days {
		f.now += day
		f.put(readings(f.now-day, f.now))
	}
}

func (f *fleet) wait(d int64) {
	f.now += d
	f.settle()
}

func (f *fleet) count(r keys.Range) (rows int, files int64) {
	view := f.data.View(tablet.Latest)
	defer view.Close()
	var stats sstable.ReadStats
	cursor := view.Scan(f.Context(), keys.Set{r}, tablet.ScanOptions{Stats: &stats})
	defer cursor.Close()
	for span, err := range block.Spans(cursor) {
		f.must(err)
		rows += span.To - span.From
	}
	return rows, stats.Sections.Load()
}

func (f *fleet) setRule(rule schema.Rule) {
	f.data.Install(f.data.Contents().WithFamilies(schema.Families{{Name: "f", Rule: rule}}, f.data.Horizon()), nil)
}

func devicePrefix(device int64) keys.Range { return keys.Prefix(reading{device: device}.key()[:8]) }

// A short flush that crosses a boundary is not cut, so a slice may reach its length beyond its window.
func TestAnImportEndsInTheSameWindowsWhateverItsOrder(t *testing.T) {
	const days = 300
	for name, arrange := range map[string]func([]reading){
		"oldest first": func([]reading) {},
		"newest first": slices.Reverse[[]reading],
		"by device": func(all []reading) {
			slices.SortFunc(all, func(a, b reading) int { return bytes.Compare(a.key(), b.key()) })
		},
		"shuffled": func(all []reading) {
			rand.New(rand.NewPCG(1, 2)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		},
		"days shuffled": func(all []reading) {
			byDay := slices.Collect(slices.Chunk(slices.Clone(all), devices*readingsPerDay))
			rand.New(rand.NewPCG(1, 2)).Shuffle(len(byDay), func(i, j int) { byDay[i], byDay[j] = byDay[j], byDay[i] })
			copy(all, slices.Concat(byDay...))
		},
	} {
		for _, flushDays := range []int{1, 30} {
			f := newFleet(t, keptRule)
			from, until := f.now-days*day, f.now
			all := readings(from, until)
			arrange(all)
			for rows := range slices.Chunk(all, flushDays*devices*readingsPerDay) {
				f.now += minute / 60
				f.put(rows)
			}
			requireWindows := func(open int64) {
				seen := map[int64]bool{}
				for _, s := range f.data.Contents().Slices {
					window := s.MedianTimestamp / windowWidth
					if seen[window] || s.MinTimestamp < window*windowWidth-day || s.MaxTimestamp >= (window+1)*windowWidth+day {
						t.Errorf("%s, %d days a flush: a slice from day %d to day %d is not the one of its window",
							name, flushDays, (s.MinTimestamp-from)/day, (s.MaxTimestamp-from)/day)
					}
					seen[window] = window != open
				}
			}
			for range 8 {
				f.wait(day / 4)
			}
			list := f.data.Contents().Slices
			requireWindows(list[len(list)-1].MedianTimestamp / windowWidth) // The window that was written last waits for its width.
			for range 6 {
				f.wait(day)
			}
			requireWindows(-1)
			t.Logf("%s, %d days a flush: %d slices, %.2f rewrites", name, flushDays, len(f.data.Contents().Slices), float64(f.rewritten)/float64(f.flushed))
			if rows, _ := f.count(keys.Range{}); rows != len(all) {
				t.Errorf("%s: %d rows of %d are left", name, rows, len(all))
			}
		}
	}
}

func TestAnImportBesideExistingWindowsJoinsThem(t *testing.T) {
	f := newFleet(t, keptRule)
	f.live(100)
	extra := readings(f.now-100*day+minute, f.now)
	f.put(extra)
	for range 8 {
		f.wait(day / 4)
	}
	if rows, _ := f.count(keys.Range{}); rows != 2*len(extra) {
		t.Errorf("%d rows of %d are left", rows, 2*len(extra))
	}
	if n := int64(len(f.data.Contents().Slices)); n > 2*100*day/windowWidth {
		t.Errorf("%d slices are left", n)
	}
	f.compact(Everything(f.data.Contents(), f.now))
	for _, s := range f.data.Contents().Slices {
		if s.MinTimestamp/windowWidth != s.MaxTimestamp/windowWidth {
			t.Fatal("a full compaction did not keep the windows apart")
		}
	}
}

func fullHistory(t *testing.T) *fleet {
	f := newFleet(t, keptRule)
	f.live(keptDays + 20)
	f.wait(2 * week)
	f.rewritten = 0
	return f
}

func TestRaisingTheAgeRuleRewritesNothingAndRevivesNothing(t *testing.T) {
	for _, more := range []int64{1, 30, 3000} {
		f := fullHistory(t)
		before, _ := f.count(keys.Range{})
		f.setRule(schema.Rule{MaxAge: keptRule.MaxAge + time.Duration(more)*24*time.Hour})
		f.wait(day / 2)
		if after, _ := f.count(keys.Range{}); after != before {
			t.Errorf("%d days more: %d rows became %d", more, before, after)
		}
		if f.wait(4 * week); f.rewritten > 0 {
			t.Errorf("%d days more: %d cells were rewritten", more, f.rewritten)
		}
	}
}

func TestLoweringTheAgeRuleRewritesOneWindowAtMost(t *testing.T) {
	f := fullHistory(t)
	f.setRule(schema.Rule{MaxAge: keptRule.MaxAge / 2})
	if f.wait(day); f.rewritten > 7*devices*readingsPerDay || len(f.data.Contents().Slices) > windowsPerRetention/2 {
		t.Errorf("%d cells were rewritten, and %d slices are left", f.rewritten, len(f.data.Contents().Slices))
	}
}

func TestLosingTheAgeRuleDoesNotStopWriters(t *testing.T) {
	f := fullHistory(t)
	f.setRule(schema.Rule{})
	if depth := Depth(f.data.Contents()); depth > MaxDepth {
		t.Errorf("the depth has jumped to %d", depth)
	}
	if f.wait(day); len(f.data.Contents().Slices) > MaxDepth {
		t.Errorf("%d slices are left", len(f.data.Contents().Slices))
	}
}

func TestADeletedDeviceRewritesNoWindowAndLeavesWithItsLast(t *testing.T) {
	for name, remove := range map[string]func(*fleet){
		"a drop": func(f *fleet) { f.data.Install(f.data.Contents().Without(devicePrefix(2)), nil) },
		"row by row": func(f *fleet) {
			var deletes []cell.Cell
			for _, r := range readings(3000*week, f.now-2*week) {
				if r.device == 2 && r.at > f.now-keptDays*day/2 {
					deletes = append(deletes, cell.Cell{Row: r.key(), Kind: cell.DeleteRow})
				}
			}
			f.flush(deletes)
			f.data.Install(f.data.Contents().Without(keys.Range{Start: devicePrefix(2).Start, End: deletes[0].Row}), nil)
		},
	} {
		f := fullHistory(t)
		remove(f)
		f.wait(4 * week)
		if rows, _ := f.count(devicePrefix(2)); rows > 0 || f.rewritten > f.flushed/10 {
			t.Errorf("%s: %d rows are left, and %d cells were rewritten", name, rows, f.rewritten)
		}
		deleted := f.now - 4*week
		f.live(keptDays - 4*7 + 7)
		c := f.data.Contents()
		if len(c.Drops) > 0 || slices.ContainsFunc(c.Slices, func(s tablet.Slice) bool { return s.Deletes > 0 || s.MinTimestamp < deleted }) {
			t.Errorf("%s: something of the device outlives the age rule by over a window", name)
		}
	}
}

func TestTooManyDropsAreCompactedAway(t *testing.T) {
	const drops = 800
	f := newFleet(t, keptRule)
	f.live(30)
	all := readings(f.now-30*day, f.now)
	for _, r := range all[:drops] {
		f.data.Install(f.data.Contents().Without(keys.Single(r.key())), nil)
		if f.settle(); DropBytes(f.data.Contents()) > MaxDropBytes {
			t.Fatalf("there are %d drops", len(f.data.Contents().Drops))
		}
	}
	if rows, _ := f.count(keys.Range{}); rows != len(all)-drops {
		t.Errorf("%d rows are left", rows)
	}
}

func TestAReadOfOneRowTouchesOneWindow(t *testing.T) {
	f := fullHistory(t)
	for _, r := range readings(f.now-300*day, f.now-290*day) {
		if rows, files := f.count(keys.Single(r.key())); rows != 1 || files != 1 {
			t.Fatalf("got %d rows from %d files", rows, files)
		}
	}
	if depth, _ := deepestRow(f.data.Contents().Slices); depth > 2 {
		t.Errorf("the depth is %d", depth)
	}
}

func TestStarvedCompactionOfWindowsShowsAsDepth(t *testing.T) {
	c := tablet.Contents{Families: schema.Families{{Name: "f", Rule: keptRule}}}
	for n := range int64(20) {
		at := 3000*week + n*minute
		c = c.WithFlushed(tablet.Slice{Range: span(0, 9), Bytes: 1, Cells: 1, MinTimestamp: at, MaxTimestamp: at, Suffix: suffix(at, at)})
	}
	if depth := Depth(c); depth != 20 {
		t.Errorf("the depth is %d, though a scan of the last day touches 20 slices", depth)
	}
}

func TestRowsThatAreOverwrittenInPlaceCostNoMoreUnderAnAgeRule(t *testing.T) {
	for name, order := range map[string]func(*rand.Rand, int) int64{
		"at random":     func(random *rand.Rand, _ int) int64 { return random.Int64N(500) },
		"in turn":       func(_ *rand.Rand, n int) int64 { return int64(n % 500) },
		"in long turns": func(_ *rand.Rand, n int) int64 { return int64(n % 3000) },
	} {
		rewrites := func(rule schema.Rule, flushes int, flushEvery int64) float64 {
			f, random := newFleet(t, rule), rand.New(rand.NewPCG(1, 2))
			for flush := range flushes {
				var cells []cell.Cell
				for n := range 150 {
					f.now += flushEvery / 150
					row := reading{device: order(random, flush*150+n)}.key()
					cells = append(cells, cell.Cell{Row: row, Family: []byte("f"), Timestamp: f.now, Kind: cell.Put})
				}
				if f.flush(cells); depth(rangesOf(f.data.Contents().Slices)) > MaxDepth {
					t.Fatalf("%s: a row is in over %d slices", name, MaxDepth)
				}
			}
			return float64(f.rewritten) / float64(f.flushed)
		}
		newest := schema.Rule{MaxVersions: 1}
		aging := schema.Rule{Union: []schema.Rule{newest, keptRule}}
		rewrites(aging, 400, day) // The depth must hold beyond the age limit too.
		without, with := rewrites(newest, 300, day/8), rewrites(aging, 300, day/8)
		if t.Logf("%s: %.2f rewrites without the age rule, and %.2f with it", name, without, with); with > without+0.1 {
			t.Errorf("%s: the age rule costs rewrites", name)
		}
	}
}

func TestKeysThatBeginWithTheTimeGetWindows(t *testing.T) {
	f := newFleet(t, keptRule)
	for range keptDays + 30 {
		f.now += day
		var cells []cell.Cell
		for _, r := range readings(f.now-day, f.now) {
			cells = append(cells, cell.Cell{Row: reading{r.at, r.device}.key(), Family: []byte("f"), Timestamp: r.at, Kind: cell.Put})
		}
		f.flush(cells)
	}
	if n := len(f.data.Contents().Slices); n < windowsPerRetention || f.rewritten > f.flushed {
		t.Errorf("there are %d slices, after %d cells of %d were rewritten", n, f.rewritten, f.flushed)
	}
}
