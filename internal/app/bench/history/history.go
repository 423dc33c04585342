// Package history is `tern bench history`, which runs a table past its age rule
// with days shrunk to seconds, and measures what compaction costs.
package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/master/monitor"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/secure"
)

const (
	// maxTablets is how many the master describes in one reply.
	maxTablets = 25
	// collectOften keeps dead files for a tenth of a simulated day, and not for four days.
	collectOften = "--collect-every=250ms"
	// pollEvery is how often the tablets are asked whether they still compact.
	pollEvery     = 2 * time.Millisecond
	samplesPerDay = 4
	getsPerDay    = 20
	// measuredDevices is how many are compacted at the end, to measure a reading.
	measuredDevices = 8
)

// size is the flags that say how much is written.
type size struct {
	days, keepDays, flushesPerDay                            int
	tablets, devicesPerTablet, readingsPerDay, deletesPerDay int
	daySeconds                                               float64
}

// run is one run of the scenario.
type run struct {
	scenario.Setup
	size
	awaitCompaction bool
	tierDays        int

	rig    *scenario.Rig
	name   string
	table  *tern.Table
	master *client.Client // For the state of single tablets, which the public client does not offer.

	workload
	late                map[int][]reading // By the step that sends them.
	begun, acknowledged atomic.Int64      // Steps, their deletes included.
	sent                int64             // Readings.

	measured
}

type reading struct {
	device *device
	n      int64
}

// measured is what a run has seen.
type measured struct {
	samples         []sample
	mostLag         time.Duration
	mostSlices      int
	scans, gets     load.Waits
	bytesPerReading float64 // After a full compaction.
	elapsed         time.Duration

	mu                    sync.Mutex
	scanFiles, pointFiles files
	rowsChecked           int64
}

// sample is the cluster after one step.
type sample struct {
	step                   int
	mergedBytes, fileBytes int64
	nodeBytes              int64 // Of the slices that are not in the bucket.
	liveReadings           int64
	expiring               bool // The first readings have expired.
}

// files counts those from which reads needed blocks.
type files struct{ reads, total, most int }

// Command returns `tern bench history`.
func Command(connect scenario.Connect) *cobra.Command {
	r := &run{Setup: scenario.Setup{MasterArgs: []string{collectOften}}}
	cmd := &cobra.Command{
		Use:   "history",
		Short: "Run a table past its age rule, with days shrunk to seconds",
		Long: `Write a fleet's readings for 400 days under a rule that keeps them for 318, and measure what
compaction rewrites and how much is stored. Some readings are late, and some devices are deleted.
Every answer is checked. It takes 18 minutes and 6 GB of disk. docs/developing/workload.md has more.`,
		Example: `  tern bench history --json
  tern bench history --day-seconds 0.5 --flushes-per-day 8 --readings-per-day 160`,
	}
	flags := cmd.Flags()
	flags.IntVar(&r.days, "days", 400, "simulated days to run for")
	flags.IntVar(&r.keepDays, "keep-days", 318, "the table's age rule, in simulated days")
	flags.Float64Var(&r.daySeconds, "day-seconds", 2.6, "real seconds in a simulated day")
	flags.IntVar(&r.flushesPerDay, "flushes-per-day", 47, "flushes of each tablet in a day")
	flags.IntVar(&r.tablets, "tablets", 2, "tablets of the table")
	flags.IntVar(&r.devicesPerTablet, "devices-per-tablet", 33, "devices in each tablet that are never deleted")
	flags.IntVar(&r.readingsPerDay, "readings-per-day", 4320, "readings that each of those sends in a day")
	flags.IntVar(&r.deletesPerDay, "deletes-per-day", 2, "other devices that are deleted each day")
	flags.IntVar(&r.tierDays, "tier-after-days", 0, "with --bucket, move windows there after so many simulated days; 0 is no tiering")
	flags.BoolVar(&r.awaitCompaction, "await-compaction", true, "let compaction finish before each flush, as it does when flushes are half an hour apart")
	return scenario.Command(cmd, connect, &r.Setup, r)
}

// Prepare implements scenario.Scenario.
func (r *run) Prepare(*pflag.FlagSet) error {
	return cmp.Or(
		scenario.Within("days", r.days, 1, 10_000),
		scenario.Within("keep-days", r.keepDays, 1, 10_000),
		scenario.Within("tier-after-days", r.tierDays, 0, 10_000),
		scenario.CheckSeconds("day-seconds", r.daySeconds),
		scenario.Within("flushes-per-day", r.flushesPerDay, 1, 1000),
		scenario.Within("tablets", r.tablets, 1, maxTablets),
		scenario.Within("devices-per-tablet", r.devicesPerTablet, 1, 10_000),
		scenario.Within("readings-per-day", r.readingsPerDay, 1, 86_400),
		scenario.Within("deletes-per-day", r.deletesPerDay, 0, 100))
}

// Run implements scenario.Scenario.
func (r *run) Run(ctx context.Context, rig *scenario.Rig) (fmt.Stringer, error) {
	pool := rpc.NewPool(secure.Credentials(rig.Credentials).Over(rpc.NetworkOf(ctx)))
	defer pool.Close()
	r.rig, r.name, r.late = rig, fmt.Sprintf("bench-history-%d", r.Seed), map[int][]reading{}
	r.table = rig.Client.Table(r.name)
	r.seed, r.stepsPerDay, r.dayLength = r.Seed, r.flushesPerDay, scenario.Duration(r.daySeconds)
	r.keep = time.Duration(r.keepDays) * r.dayLength
	r.begun.Store(-1)
	r.acknowledged.Store(-1)
	prepare := func(ctx context.Context) error { return r.prepareTable(ctx, pool) }
	err := rig.WithSettings(ctx, func(tern.Settings) error {
		return rig.WithTable(ctx, r.name, r.addDevices(r.size), rig.PinTablets, prepare, r.runDays, r.readAll, r.measureReading)
	})
	if err != nil {
		return nil, err
	}
	return r.result(), nil
}

func (r *run) prepareTable(ctx context.Context, pool *rpc.Pool) error {
	status, err := r.rig.Client.Status(ctx)
	if err != nil {
		return err
	}
	var addrs []string
	for _, m := range status.Masters {
		if m.Up {
			addrs = append(addrs, m.Addr)
		}
	}
	r.master = client.New(pool, addrs)
	tiering := tern.SetTierAfter(time.Duration(r.tierDays) * r.dayLength)
	if err := r.rig.Client.AlterTable(ctx, r.name, tern.SetRule(fleet.Family, tern.Rule{MaxAge: r.keep}), tiering); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return backoff.Until(ctx, func() error { // The master's view learns of a new table within seconds.
		_, err := r.compacting(ctx)
		return err
	})
}

func (r *run) runDays(ctx context.Context) error {
	r.start = time.Now()
	random := rand.New(rand.NewPCG(r.Seed, 1))
	err := scenario.Beside(ctx, r.dayLength, func(ctx context.Context) error { return r.readOldDays(ctx, random) }, r.runSteps)
	r.elapsed = time.Since(r.start)
	return err
}

// runSteps scans the last day just after each flush, when a tablet has the most files.
func (r *run) runSteps(ctx context.Context) error {
	random := rand.New(rand.NewPCG(r.Seed, 2))
	for step := range r.days * r.stepsPerDay {
		err := scenario.Together(ctx,
			func(ctx context.Context) error { return r.scanLastDay(ctx, r.steady[random.IntN(len(r.steady))], step) },
			func(ctx context.Context) error { return r.write(ctx, step) },
			func(ctx context.Context) error { return r.observe(ctx, step) })
		if err == nil {
			err = r.flush(ctx, step)
		}
		if err != nil {
			return fmt.Errorf("day %d: %w", step/r.stepsPerDay, err)
		}
		if day := (step + 1) / r.stepsPerDay; (step+1)%(20*r.stepsPerDay) == 0 {
			last := r.samples[len(r.samples)-1]
			r.rig.Say("day %d: %d MB in files, %d MB compacted, at most %.1f days behind the clock",
				day, last.fileBytes>>20, (last.mergedBytes-r.samples[0].mergedBytes)>>20, r.mostLag.Seconds()/r.daySeconds)
		}
	}
	return nil
}

// write sends the readings of a step, once the clock has reached its end.
func (r *run) write(ctx context.Context, step int) error {
	from, until := r.stepStart(step), r.stepStart(step+1)
	due := r.late[step]
	delete(r.late, step)
	for i := range r.devices {
		d := &r.devices[i]
		for n := d.readingsBefore(from); d.time(n) < until; n++ {
			if in := r.sentIn(d, n); in > step {
				r.late[in] = append(r.late[in], reading{d, n})
			} else {
				due = append(due, reading{d, n})
			}
		}
	}
	var batch tern.Batch
	row := fleet.NewRow(fleet.Tidy{})
	for _, reading := range due {
		if reading.device.lastStep >= step {
			r.fill(row, reading.device, reading.n)
			batch.Put(row.Key, fleet.Family, qualifier, tern.Timestamp(row.Micros), row.Values[0])
		}
	}
	if err := backoff.Sleep(ctx, time.Until(r.realTime(until))); err != nil {
		return err
	}
	r.mostLag = max(r.mostLag, time.Since(r.realTime(until)))
	r.sent += int64(batch.Len())
	r.begun.Store(int64(step))
	return r.table.Write(ctx, &batch)
}

// flush ends a step. A delete flushes its tablet too, so it goes here and adds no flush.
func (r *run) flush(ctx context.Context, step int) error {
	if err := r.rig.Client.Flush(ctx, r.name); err != nil {
		return err
	}
	for _, d := range r.deleted[step] {
		if err := r.rig.Client.DropRows(ctx, r.name, tern.Prefix(d.prefix())); err != nil {
			return err
		}
	}
	r.acknowledged.Store(int64(step))
	return nil
}

// observe follows the compaction that the last flush has caused.
func (r *run) observe(ctx context.Context, step int) error {
	if step%max(1, r.stepsPerDay/samplesPerDay) == 0 {
		if err := r.takeSample(ctx, step); err != nil {
			return err
		}
	}
	for {
		busy, err := r.compacting(ctx)
		if err != nil || !busy || !r.awaitCompaction {
			return err
		}
		if err := backoff.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
}

func (r *run) compacting(ctx context.Context) (busy bool, _ error) {
	page, err := client.AskLeader(ctx, r.master, monitor.GetTablets, &monitor.Query{Table: r.name})
	if err != nil {
		return false, err
	}
	for _, t := range page.Tablets {
		busy = busy || t.Condition == nil || t.Condition.Merging || t.Condition.DebtBytes > 0
		r.mostSlices = max(r.mostSlices, len(t.Slices))
	}
	return busy, nil
}

func (r *run) takeSample(ctx context.Context, step int) error {
	status, err := r.rig.Client.Status(ctx)
	if err != nil {
		return err
	}
	cutoff := r.simulatedTime(time.Now().Add(-r.keep))
	s := sample{step: step, fileBytes: status.Collection.Bytes, expiring: cutoff > 0}
	for _, server := range status.Servers {
		s.mergedBytes += server.MergedBytes
		s.nodeBytes += server.StoredBytes - server.BucketBytes
	}
	for i := range r.devices {
		if d := &r.devices[i]; d.lastStep >= step {
			s.liveReadings += max(0, d.readingsBefore(r.stepStart(step))-d.readingsBefore(cutoff))
		}
	}
	r.samples = append(r.samples, s)
	return nil
}

// read checks readings from to end of a device, which are all that rows may hold.
func (r *run) read(ctx context.Context, d *device, from, end int64, rows tern.RowSet, counted *files) error {
	c := check{
		workload: &r.workload, device: d, next: from, end: end, want: fleet.NewRow(fleet.Tidy{}),
		acknowledged: int(r.acknowledged.Load()), begun: func() int { return int(r.begun.Load()) }, asked: time.Now(),
	}
	var stats tern.ReadStats
	var found int64
	for row, err := range r.table.Scan(ctx, rows, tern.WithStats(&stats)) {
		if err == nil {
			err = c.row(row)
		}
		if err != nil {
			return err
		}
		found++
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rowsChecked += found
	if counted != nil {
		*counted = files{counted.reads + 1, counted.total + stats.Files, max(counted.most, stats.Files)}
	}
	return c.finish()
}

func (r *run) scanLastDay(ctx context.Context, d *device, step int) error {
	now := r.stepStart(step)
	from, end := d.readingsBefore(now-fleet.Day), d.readingsBefore(now)
	if from == end {
		return nil
	}
	began := time.Now()
	err := r.read(ctx, d, from, end, tern.Range(r.key(d, from), r.key(d, end)), &r.scanFiles)
	r.scans.Add(time.Since(began))
	return err
}

func (r *run) scanDevice(ctx context.Context, d *device) error {
	return r.read(ctx, d, 0, d.readingsBefore(r.stepStart(r.days*r.stepsPerDay)), tern.Prefix(d.prefix()), nil)
}

// readOldDays reads single rows of any age, and the whole of two devices.
func (r *run) readOldDays(ctx context.Context, random *rand.Rand) error {
	now := r.stepStart(int(r.acknowledged.Load()) + 1)
	for range getsPerDay {
		d := r.steady[random.IntN(len(r.steady))]
		n, began := random.Int64N(d.readingsBefore(now)+1), time.Now()
		if err := r.read(ctx, d, n, n+1, tern.Keys(r.key(d, n)), &r.pointFiles); err != nil {
			return err
		}
		r.gets.Add(time.Since(began))
	}
	for _, d := range []*device{r.steady[random.IntN(len(r.steady))], &r.devices[random.IntN(len(r.devices))]} {
		if err := r.scanDevice(ctx, d); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) readAll(ctx context.Context) error {
	r.rig.Say("reading every device back")
	for i := range r.devices {
		if err := r.scanDevice(ctx, &r.devices[i]); err != nil {
			return err
		}
	}
	return nil
}

// measureReading finds what a reading takes in a table with nothing dead in it. Ingest
// and live data are counted in that unit, so that no policy can change them. Only the first
// devices are kept for it, since a full compaction needs room for a second copy.
func (r *run) measureReading(ctx context.Context) error {
	r.rig.Say("compacting the table, to measure a reading")
	lastKept := r.steady[min(measuredDevices, len(r.steady))-1]
	if err := r.rig.Client.DropRows(ctx, r.name, tern.Range(r.key(lastKept, int64(r.days*r.readingsPerDay)), nil)); err != nil {
		return err
	}
	if err := r.rig.Client.Compact(ctx, r.name); err != nil {
		return err
	}
	page, err := client.AskLeader(ctx, r.master, monitor.GetTablets, &monitor.Query{Table: r.name})
	if err != nil {
		return err
	}
	var bytes, cells int64
	for _, t := range page.Tablets {
		for _, s := range t.Slices {
			bytes += s.Bytes
			cells += s.Cells
		}
	}
	if cells == 0 {
		return errors.New("every reading expired before the run ended: raise --keep-days or --day-seconds")
	}
	r.bytesPerReading = float64(bytes) / float64(cells)
	return nil
}
