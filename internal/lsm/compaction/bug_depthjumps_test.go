package compaction

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/cell"
	"github.com/terntables/tern/internal/pushback"
	"github.com/terntables/tern/internal/schema"
	"github.com/terntables/tern/internal/testkit"
)

// depthJumpsRequireWritable fails if the tablet is at the wall, and says how much the policy
// rewrites before the tablet takes a write again.
func depthJumpsRequireWritable(f *fleet, what string, before int) {
	f.Helper()
	after := Depth(f.data.Contents())
	var stored int64
	for _, s := range f.data.Contents().Slices {
		stored += s.Cells
	}
	for f.rewritten = 0; Depth(f.data.Contents()) >= pushback.MaxDepth; {
		plan, _ := Pick(f.data.Contents(), f.now)
		f.compact(plan.Job)
	}
	if after >= pushback.MaxDepth {
		f.Errorf("%s took the depth from %d to %d: writes are refused until %d cells have been rewritten, and the tablet has %d",
			what, before, after, f.rewritten, stored)
	}
}

// "An age is raised: nothing" is rewritten, and "if an age is raised by much, the old windows stay as they are".
func TestBugRaisedAgeStopsWrites(t *testing.T) {
	if testkit.KnownBug(t, 96) {
		return
	}
	for _, days := range [][2]int64{{1, 90}, {1, 318}, {3, 318}, {7, 730}, {30, 3650}} {
		rule := func(days int64) schema.Rule { return schema.Rule{MaxAge: time.Duration(days) * 24 * time.Hour} }
		f := newFleet(t, rule(days[0]))
		step := days[0] * day / 240
		for range 300 {
			var rows []reading
			for i := range int64(10) {
				for device := range int64(devices) {
					rows = append(rows, reading{device, f.now + i*step/10 + device})
				}
			}
			f.now += step
			f.put(rows)
		}
		before := Depth(f.data.Contents())
		f.setRule(rule(days[1]))
		depthJumpsRequireWritable(f, "raising the age from "+rule(days[0]).MaxAge.String()+" to "+rule(days[1]).MaxAge.String(), before)
	}
}

// The server chooses the timestamps. Once a day some device with an unset clock puts 1970 in its key.
// The tablet is at rest, and then a person compacts it, or adds a limit on versions.
func TestBugCutsStopWrites(t *testing.T) {
	if testkit.KnownBug(t, 96) {
		return
	}
	for name, change := range map[string]func(*fleet){
		"tern compact": func(f *fleet) { f.compact(Everything(f.data.Contents(), f.now)) },
		"the merge that follows a change of rule": func(f *fleet) {
			f.setRule(schema.Rule{Union: []schema.Rule{keptRule, {MaxVersions: 1}}})
			f.now += minute
			plan, _ := Pick(f.data.Contents(), f.now)
			f.compact(plan.Job)
		},
	} {
		f := newFleet(t, keptRule)
		for today := range int64(300) {
			f.now += day
			cells := []cell.Cell{{Row: reading{today % devices, today}.key(), Family: []byte("f"), Timestamp: f.now - 1, Kind: cell.Put}}
			for _, r := range readings(f.now-day, f.now) {
				cells = append(cells, cell.Cell{Row: r.key(), Family: []byte("f"), Timestamp: r.at, Value: r.key(), Kind: cell.Put})
			}
			f.flush(cells)
		}
		before := Depth(f.data.Contents())
		change(f)
		depthJumpsRequireWritable(f, name, before)
	}
}
