package scenario

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/progress"
)

// Traffic is a fleet and its dashboards on the native API, in a scenario that does
// something to them.
type Traffic struct {
	Devices, Tablets int
	Rate, Scans      float64 // A second.

	// These are set by Open.
	Store   *api.Native
	Writers *load.Writers

	rateFlag string
	fleet    fleet.Fleet
	rig      *Rig
}

// AddFlags makes flags of the sizes, whose values so far are the defaults.
func (t *Traffic) AddFlags(flags *pflag.FlagSet, rateFlag string) {
	t.rateFlag = rateFlag
	flags.IntVar(&t.Devices, "devices", t.Devices, "devices in the fleet")
	flags.IntVar(&t.Tablets, "tablets", t.Tablets, "equal ranges that the table is cut into beforehand")
	flags.Float64Var(&t.Rate, rateFlag, t.Rate, "readings a second that the fleet offers")
	flags.Float64Var(&t.Scans, "scans", t.Scans, "scans a second")
}

// Check returns an error if one of those flags is out of range.
func (t *Traffic) Check() error {
	return cmp.Or(CheckDevices("devices", t.Devices), CheckDevices("tablets", t.Tablets), CheckRate(t.rateFlag, t.Rate), CheckRate("scans", t.Scans))
}

// Open points the traffic at a table.
func (t *Traffic) Open(rig *Rig, table string, f fleet.Fleet, shape fleet.Shape) {
	t.rig, t.fleet, t.Store = rig, f, api.NewNative(rig.Client.Table(table), shape.Columns())
	t.Writers = load.NewWriters(f, shape, t.Store)
}

// Fill writes the first day.
func (t *Traffic) Fill(ctx context.Context) error {
	_, err := Fill(ctx, t.rig.Progress, "fill", t.Writers, t.fleet, fleet.Epoch+fleet.Day)
	return err
}

// Run keeps the traffic going for a time, and runs some other jobs beside it.
func (t *Traffic) Run(ctx context.Context, name string, length time.Duration, jobs ...Job) (did load.Stint, err error) {
	jobs = append(jobs, func(ctx context.Context) (err error) {
		did, err = t.Writers.Dashboards().RunWithWriters(ctx, t.Rate, t.Scans, length)
		return err
	})
	err = t.rig.ShowWriting(ctx, name, length, func() int64 { return t.Writers.Acknowledged().Readings }, jobs...)
	return did, err
}

// ReadBackChatty checks the devices that the dashboards leave out. It is for after the last figure has been taken.
func (t *Traffic) ReadBackChatty(ctx context.Context) error {
	_, err := t.Writers.Dashboards().ReadBackChatty(ctx)
	return err
}

// Fill has a fleet's writers go flat out from the start until a simulated time, and shows how far they are.
func Fill(ctx context.Context, out io.Writer, name string, writers *load.Writers, f fleet.Fleet, until int64) (did *load.Writes, err error) {
	start, all := time.Now(), float64(f.PerCycle())*float64(until-fleet.Epoch)/fleet.Cycle
	gauge := func() (float64, string) {
		n := writers.Acknowledged().Readings
		return float64(n) / all, writeNote(n, start)
	}
	err = progress.Show(out, name, gauge, func() (err error) { did, err = writers.FillUntil(ctx, until); return err })
	return did, err
}

// ShowWriting runs Together some jobs that take a known time, and shows how many readings are acknowledged meanwhile.
func (r *Rig) ShowWriting(ctx context.Context, name string, length time.Duration, acknowledged func() int64, jobs ...Job) error {
	start, before := time.Now(), acknowledged()
	gauge := func() (float64, string) {
		return float64(time.Since(start)) / float64(length), writeNote(acknowledged()-before, start)
	}
	return progress.Show(r.Progress, name, gauge, func() error { return Together(ctx, jobs...) })
}

func writeNote(readings int64, since time.Time) string {
	return fmt.Sprintf("%s readings, %s a second", humanize.Comma(readings), humanize.Comma(int64(float64(readings)/time.Since(since).Seconds())))
}
