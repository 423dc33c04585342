package headline

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
)

func TestFiguresCoverTheirPhases(t *testing.T) {
	at := func(cpu, disk float64) mark { return mark{nodes: meter.Usage{CPUSeconds: cpu, DiskBytes: disk}} }
	steady := &step{
		from: at(21, 2e9), to: at(51, 3e9),
		writes: load.Writes{Tally: fleet.Tally{Readings: 20e6, Bytes: 1920e6}, Elapsed: 10 * time.Second},
		scans:  load.Scans{Elapsed: 10 * time.Second, MostFiles: 4},
	}
	r := &run{rig: new(scenario.Rig), record: record{
		began: at(1, 1e9), filled: at(21, 2e9), stopped: at(51, 3e9), settled: at(61, 6.76e9),
		fill:        &load.Writes{Tally: fleet.Tally{Readings: 10e6, Bytes: 960e6}, Elapsed: 4 * time.Second},
		steps:       []*step{steady},
		storedBytes: 540e6,
	}}
	steady.writes.Waits.Add(40 * time.Millisecond)
	steady.scans.Waits.Add(9 * time.Millisecond)
	got := r.result()
	for name, pair := range map[string][2]report.Figure{
		"fill rate": {got.FillReadingsPerS, 2.5e6}, "rate": {got.ReadingsPerS, 2e6}, "files": {got.MaxFilesPerRead, 4},
		"CPU": {got.CPUSPerMillion, 2}, "steady CPU": {got.SteadyCPUSPerMillion, 1.5}, "cores": {got.ServerCores, 3},
		"disk": {got.DiskBytesPerByte, 2}, "stored": {got.StoredBytesPerReading, 18},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s is %v, want %v", name, pair[0], pair[1])
		}
	}
	if !*got.LimitsHeld || got.IdleScanP50.Known() {
		t.Errorf("got %v", got)
	}
	steady.writes.Behind = true
	if *r.result().LimitsHeld {
		t.Error("the limits held though batches were given up")
	}
	steady.writes.Behind = false
	steady.scans.Waits.Add(11 * time.Millisecond)
	if *r.result().LimitsHeld {
		t.Error("the limits held though scans were slow")
	}
}

func TestDebtGrew(t *testing.T) {
	const ingested = 3000 // A third of it is 1000, so a rise of 10 is noise.
	for _, c := range []struct {
		name  string
		debts []int64
		want  string
	}{
		{"too short", []int64{0, 500}, "-"},
		{"saw-tooth with rising peaks", []int64{0, 100, 0, 300, 0, 900}, "no"},
		{"paying off the fill's", []int64{900, 700, 500, 400, 300, 200}, "no"},
		{"level, with noise", []int64{50, 90, 50, 90, 60, 90}, "no"},
		{"saw-tooth with a rising floor", []int64{0, 100, 50, 150, 100, 200}, "yes"},
		{"paid off, then rising", []int64{900, 500, 0, 100, 200, 300}, "yes"},
	} {
		var samples []scenario.Backlog
		for _, debt := range c.debts {
			samples = append(samples, scenario.Backlog{DebtBytes: debt})
		}
		if got := report.YesNo(debtGrew(samples, ingested)); got != c.want {
			t.Errorf("%s: got %s", c.name, got)
		}
	}
}
