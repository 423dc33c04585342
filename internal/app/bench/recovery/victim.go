package recovery

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/audit"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/progress"
	"github.com/terntables/tern/internal/base/parallel"
)

const (
	// devicesPerTablet is as in a fleet of 40 million on 1.2 million tablets.
	devicesPerTablet = 33
	// cellOverheadBytes is well over what a server's buffer adds to a row.
	cellOverheadBytes = 100
	// recoveryTimeout ends a run whose tablets do not come back.
	recoveryTimeout = 10 * time.Minute
)

// victimTable is the table whose tablets are all on the victim.
type victimTable struct {
	audit.Table
	tablets  int
	rows     int64 // About how many it has,
	rowBytes int64 // and their size.
	writers  *load.Writers
}

func newVictimTable(seed uint64, tablets int, logBytes int64, valueBytes int) *victimTable {
	t := &victimTable{tablets: tablets}
	shapeOf := func(f fleet.Fleet) fleet.Shape {
		if valueBytes > 0 {
			return fleet.Noisy{Tidy: fleet.Tidy{Fleet: f}, ValueBytes: valueBytes}
		}
		return fleet.Tidy{Fleet: f}
	}
	sample := fleet.NewRow(shapeOf(t.Fleet))
	shapeOf(t.Fleet).Fill(sample, t.Fleet.Device(0), 0)
	t.rowBytes = int64(sample.Bytes())
	t.rows = logBytes / cmp.Or(int64(valueBytes), t.rowBytes) // Keys take next to no room in the log.

	each := min(max(t.rows/int64(tablets)/2, 1), devicesPerTablet)
	t.Fleet = fleet.Fleet{Seed: seed, Devices: tablets * int(each)}
	t.Shape = shapeOf(t.Fleet)
	t.Until = fleet.Epoch + max(t.rows*fleet.Cycle/t.Fleet.PerCycle()+1, fleet.Cycle) // Every device has a reading.
	return t
}

// bufferBytes is a limit under which the victim never flushes: it does at three quarters.
func (t *victimTable) bufferBytes() int64 {
	return max((t.rows+t.Fleet.PerCycle())*(t.rowBytes+cellOverheadBytes)*3/2, 1<<30)
}

// devices returns those of a tablet.
func (t *victimTable) devices(tablet int) (from, to int) {
	return tablet * t.Fleet.Devices / t.tablets, (tablet + 1) * t.Fleet.Devices / t.tablets
}

func (t *victimTable) write(ctx context.Context, out io.Writer) error {
	t.writers = load.NewWriters(t.Fleet, t.Shape, api.NewNative(t.Rows, t.Shape.Columns()))
	_, err := scenario.Fill(ctx, out, "load", t.writers, t.Fleet, t.Until)
	return err
}

// touch writes a row of every tablet once more, so that none looks idle. It does
// not matter whether that works.
func (t *victimTable) touch(ctx context.Context) {
	batch, row := api.NewNative(t.Rows, t.Shape.Columns()).NewBatch(), fleet.NewRow(t.Shape)
	for tablet := range t.tablets {
		device, _ := t.devices(tablet)
		t.Shape.Fill(row, t.Fleet.Device(device), 0)
		batch.Add(row)
	}
	_ = batch.Send(ctx)
}

// probe reads from each tablet the newest row of one device.
func (t *victimTable) probe(ctx context.Context, died time.Time, out *result) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	waits, files := make([]time.Duration, t.tablets), make([]int, t.tablets)
	err := parallel.Times(ctx, callsAtOnce, t.tablets, func(ctx context.Context, tablet int) error {
		device, _ := t.devices(tablet)
		touched, err := t.Newest(ctx, device)
		if err != nil {
			return fmt.Errorf("the first read of tablet %d: %w", tablet, err)
		}
		waits[tablet], files[tablet] = time.Since(died), touched
		return nil
	})
	out.AllServingS, out.MaxFilesPerRead = report.Seconds(slices.Max(waits)), slices.Max(files)
	return err
}

// verify reads every row, and counts those that are missing. Any other difference is an error.
func (t *victimTable) verify(ctx context.Context, out io.Writer) (lost int64, _ error) {
	var found atomic.Int64
	written := t.writers.Acknowledged().Readings
	gauge := func() (float64, string) {
		return float64(found.Load()) / float64(written), humanize.Comma(found.Load()) + " rows are right"
	}
	err := progress.Show(out, "verify", gauge, func() error {
		return parallel.Times(ctx, callsAtOnce, t.tablets, func(ctx context.Context, tablet int) error {
			from, to := t.devices(tablet)
			n, err := t.Count(ctx, from, to)
			found.Add(n)
			return err
		})
	})
	return written - found.Load(), err
}
