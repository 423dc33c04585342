package headline

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
)

const (
	longSamples = 180
	// edgeScans a second read the day that is just expiring, which at a high rate
	// the dashboards would never see.
	edgeScans = 10
	// levelTolerance is how far a peak in the last quarter may top those before it.
	// What grows evenly from nothing tops them by a third.
	levelTolerance = 1.1
)

// maxAge is how long cells live, or 0 for ever.
func (o *options) maxAge() time.Duration {
	if !o.long {
		return 0
	}
	return scenario.Duration(cmp.Or(o.expiry, o.seconds/3)).Truncate(time.Millisecond)
}

func (r *run) setExpiry(ctx context.Context) error {
	if !r.long {
		return nil
	}
	return r.rig.Client.AlterTable(ctx, r.table, tern.SetRule(fleet.Family, tern.Rule{MaxAge: r.maxAge()}))
}

// longReport is the course of a long run.
type longReport struct {
	ExpiryS   report.Figure `json:"expiry_s"`
	EdgeScans int64         `json:"edge_scans"`
	Levelled  levelled      `json:"levelled_off"`
	Series    []longSample  `json:"series"`
}

type levelled struct {
	FilesPerRead *bool `json:"files_per_read"`
	Debt         *bool `json:"debt"`
	Memory       *bool `json:"memory"`
	Disk         *bool `json:"disk"`
}

type longSample struct {
	AtS            report.Figure `json:"at_s"`
	FilesPerRead   report.Figure `json:"files_per_read"` // The most since the last sample.
	FilesPerTablet report.Figure `json:"files_per_tablet"`
	DebtBytes      report.Figure `json:"debt_bytes"`
	MemoryBytes    report.Figure `json:"memory_bytes"`
	DiskBytes      report.Figure `json:"disk_bytes"`
}

// fileCounter is a store that remembers the most files that a scan touched.
type fileCounter struct {
	load.Store
	most atomic.Int64
}

func (c *fileCounter) Scan(ctx context.Context, start, end []byte, check *fleet.Check) (int, error) {
	files, err := c.Store.Scan(ctx, start, end, check)
	for old := c.most.Load(); int64(files) > old && !c.most.CompareAndSwap(old, int64(files)); {
		old = c.most.Load()
	}
	return files, err
}

// runLong is the steady phase of a long run.
func (r *run) runLong(ctx context.Context, stamped *fleet.Stamped) error {
	start, length, out := time.Now(), scenario.Duration(r.seconds), &longReport{ExpiryS: report.Seconds(r.maxAge())}
	stamped.Start, stamped.Pace = start.UnixMicro(), 1e6*float64(r.fleet.PerCycle())/fleet.Cycle/float64(r.rate)
	r.record.long = out

	edge := r.crews[0].Dashboards
	edge.Pick = fleet.NewZipf(r.fleet).Any
	edge.Readings = func(d fleet.Device) (from, to int64) {
		from = max(0, stamped.Reading(d, time.Now().Add(-r.maxAge()).UnixMicro())-fleet.DayRows/2)
		return from, from + fleet.DayRows
	}
	scanEdge := func(ctx context.Context) error {
		scans, err := edge.Run(ctx, edgeScans, length)
		out.EdgeScans = scans.Waits.Summary().Count
		return err
	}
	sample := func(ctx context.Context) error {
		b, err := r.rig.Backlog(ctx)
		out.Series = append(out.Series, longSample{
			report.Seconds(time.Since(start)), report.Figure(r.native.most.Swap(0)), report.Figure(b.MostFiles),
			report.Figure(b.DebtBytes), report.Figure(r.rig.Nodes.Usage().ResidentBytes), report.Figure(b.DiskBytes),
		})
		return err
	}
	return scenario.Beside(ctx, max(length/longSamples, scenario.PollEvery), sample, func(ctx context.Context) error {
		return r.runStep(ctx, "steady", r.rate, length, scanEdge)
	})
}

func (l *longReport) judge(debtGrew *bool) {
	l.Levelled.FilesPerRead = levelledOff(l.Series, 1, func(s longSample) report.Figure { return s.FilesPerRead })
	l.Levelled.Memory = levelledOff(l.Series, 0, func(s longSample) report.Figure { return s.MemoryBytes })
	l.Levelled.Disk = levelledOff(l.Series, 0, func(s longSample) report.Figure { return s.DiskBytes })
	if debtGrew != nil {
		l.Levelled.Debt = new(!*debtGrew)
	}
}

// levelledOff compares the peak of the last quarter with the peak before it. A
// rise of slack is let pass, for figures that are small whole numbers.
func levelledOff(series []longSample, slack report.Figure, of func(longSample) report.Figure) *bool {
	peak := func(series []longSample) (most report.Figure) {
		for _, s := range series {
			most = max(most, of(s))
		}
		return most
	}
	cut := len(series) - len(series)/4
	before, after := peak(series[:cut]), peak(series[cut:])
	if cut == len(series) || !(before + after).Known() {
		return nil
	}
	return new(after <= max(before*levelTolerance, before+slack))
}
