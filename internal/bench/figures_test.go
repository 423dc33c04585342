package bench

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/bench/fleet"
	"github.com/terntables/tern/internal/bench/load"
	"github.com/terntables/tern/internal/bench/meter"
)

func TestFiguresCoverTheirPhases(t *testing.T) {
	at := func(cpu, disk float64) mark { return mark{nodes: meter.Usage{CPUSeconds: cpu, DiskBytes: disk}} }
	steady := &step{
		from: at(21, 2e9), to: at(51, 3e9),
		writes: load.Writes{Tally: fleet.Tally{Readings: 20e6, Bytes: 1920e6}, Elapsed: 10 * time.Second},
		scans:  load.Scans{Elapsed: 10 * time.Second, MostFiles: 4},
	}
	r := &fleetRun{rig: new(rig), record: fleetRecord{
		began: at(1, 1e9), filled: at(21, 2e9), stopped: at(51, 3e9), settled: at(61, 6.76e9),
		fill:        &load.Writes{Tally: fleet.Tally{Readings: 10e6, Bytes: 960e6}, Elapsed: 4 * time.Second},
		steps:       []*step{steady},
		storedBytes: 540e6,
	}}
	steady.writes.Waits.Add(40 * time.Millisecond)
	steady.scans.Waits.Add(9 * time.Millisecond)
	got := r.report()
	for name, pair := range map[string][2]figure{
		"fill rate": {got.FillReadingsPerS, 2.5e6}, "rate": {got.ReadingsPerS, 2e6}, "files": {got.MaxFilesPerRead, 4},
		"CPU": {got.CPUSPerMillion, 2}, "steady CPU": {got.SteadyCPUSPerMillion, 1.5}, "cores": {got.ServerCores, 3},
		"disk": {got.DiskBytesPerByte, 2}, "stored": {got.StoredBytesPerReading, 18},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s is %v, want %v", name, pair[0], pair[1])
		}
	}
	if !*got.LimitsHeld || got.IdleScanP50.known() {
		t.Errorf("got %v", got)
	}
	steady.writes.Behind = true
	if *r.report().LimitsHeld {
		t.Error("the limits held though batches were given up")
	}
	steady.writes.Behind = false
	steady.scans.Waits.Add(11 * time.Millisecond)
	if *r.report().LimitsHeld {
		t.Error("the limits held though scans were slow")
	}
}
