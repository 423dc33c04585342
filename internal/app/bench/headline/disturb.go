package headline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
)

const (
	freezeStore = "freeze-store"
	slowDisk    = "slow-disk"
	killServer  = "kill-server"
	export      = "export"
	flood       = "flood"
	writeFlood  = "write-flood"
	dropRanges  = "drop-ranges"

	// A store stands in for one with a slow disk by running a tenth of the time.
	stutterRun  = 5 * time.Millisecond
	stutterStop = 9 * stutterRun
)

var disturbances = []string{freezeStore, slowDisk, killServer, export, flood, writeFlood, dropRanges}

// disturbReport sets the waits during a disturbance beside those before it. If a
// server is killed, both are of the other servers' tablets only.
type disturbReport struct {
	Kind            string        `json:"kind"`
	What            string        `json:"what"`
	LastedS         report.Figure `json:"lasted_s"`
	Calm            report.Waits  `json:"calm"`
	Disturbed       report.Waits  `json:"disturbed"`
	BatchP99Ratio   report.Figure `json:"batch_p99_ratio"`
	ScanP99Ratio    report.Figure `json:"scan_p99_ratio"`
	TabletsBackS    report.Figure `json:"tablets_back_s"`
	ExportRowsPerS  report.Figure `json:"export_rows_per_s"`
	AloneRowsPerS   report.Figure `json:"alone_rows_per_s"`
	OtherWritesPerS report.Figure `json:"other_writes_per_s"`
	DropsPerS       report.Figure `json:"drops_per_s"`
}

// spell gathers the waits of the requests that fall due while it is open.
type spell struct {
	from, until    atomic.Pointer[time.Time]
	batches, scans load.Waits
}

func (w *spell) watch(c *crew) {
	into := func(waits *load.Waits) func(time.Time, time.Duration) {
		return func(due time.Time, wait time.Duration) {
			if from, until := w.from.Load(), w.until.Load(); from != nil && !due.Before(*from) && (until == nil || due.Before(*until)) {
				waits.Add(wait)
			}
		}
	}
	c.Writers.OnWait, c.OnWait = into(&w.batches), into(&w.scans)
}

// runDisturbed is a steady phase in two halves, after a warm-up. A disturbance goes on until its
// context ends with the second half, except that a kill is over when it is mended.
func (r *run) runDisturbed(ctx context.Context) error {
	none := report.Unmeasured
	out := &disturbReport{Kind: r.disturb, TabletsBackS: none, ExportRowsPerS: none, AloneRowsPerS: none, OtherWritesPerS: none, DropsPerS: none}
	r.record.disturb = out
	disturb := map[string]scenario.Job{freezeStore: r.freezeStore, slowDisk: r.stutterStore, export: r.export, flood: r.flood}[r.disturb]
	switch r.disturb {
	case writeFlood, dropRanges:
		other, err := r.newNeighbour(ctx)
		if err != nil {
			return err
		}
		defer other.client.Close()
		disturb = other.writeFlatOut
		if r.disturb == dropRanges {
			if err := other.fillForDrops(ctx); err != nil {
				return err
			}
			disturb = other.dropRanges
		}
	case killServer:
		victim, tablets, err := r.setVictimApart(ctx)
		if err != nil {
			return err
		}
		disturb = func(context.Context) error { return r.kill(ctx, victim, tablets) }
	}

	var calm, disturbed spell
	half := scenario.Duration(r.seconds / 2)
	// What the fill has left to flush would make the calm half look worse than it is.
	if err := r.runStep(ctx, "warm", r.rate, half/2); err != nil {
		return err
	}
	calm.watch(&r.crews[0])
	calm.from.Store(new(time.Now()))
	if err := r.runStep(ctx, "calm", r.rate, half); err != nil {
		return err
	}
	disturbed.watch(&r.crews[0])
	err := r.runStep(ctx, "upset", r.rate, half, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, half)
		defer cancel()
		time.Sleep(min(half/10, time.Second)) // So that it meets requests in flight.
		start := time.Now()
		disturbed.from.Store(&start)
		err := disturb(ctx)
		disturbed.until.Store(new(time.Now()))
		out.LastedS = report.Seconds(time.Since(start))
		return err
	})
	out.Calm, out.Disturbed = report.NewWaits(&calm.batches, &calm.scans), report.NewWaits(&disturbed.batches, &disturbed.scans)
	out.BatchP99Ratio, out.ScanP99Ratio = out.Disturbed.BatchP99/out.Calm.BatchP99, out.Disturbed.ScanP99/out.Calm.ScanP99
	if err == nil && r.disturb == flood {
		err = r.floodAlone(ctx, half)
	}
	return err
}

// pause stops a node for a time, or until ctx ends.
func (r *run) pause(ctx context.Context, node string, length time.Duration) error {
	if err := r.rig.Own.Signal(node, syscall.SIGSTOP); err != nil {
		return err
	}
	_ = backoff.Sleep(ctx, length) // Either way it is time to go on.
	return r.rig.Own.Signal(node, syscall.SIGCONT)
}

func (r *run) freezeStore(ctx context.Context) error {
	store := r.rig.Own.WithRole(local.Store)[0].Name
	r.record.disturb.What = store + " was stopped"
	return r.pause(ctx, store, scenario.Duration(r.seconds))
}

func (r *run) stutterStore(ctx context.Context) error {
	store, start, running := r.rig.Own.WithRole(local.Store)[0].Name, time.Now(), time.Duration(0)
	for ctx.Err() == nil {
		if err := r.pause(ctx, store, stutterStop); err != nil {
			return err
		}
		resumed := time.Now()
		time.Sleep(stutterRun)
		running += time.Since(resumed)
	}
	r.record.disturb.What = fmt.Sprintf("all of %s, not just its disk, was stopped %v at a time, and ran %.0f%% of the time",
		store, stutterStop, 100*running.Seconds()/time.Since(start).Seconds())
	return nil
}

// kill ends a server, and returns once each of its tablets has answered a read.
func (r *run) kill(ctx context.Context, victim string, tablets []tern.Tablet) error {
	start := time.Now()
	if err := r.rig.Own.Kill(victim); err != nil {
		return err
	}
	err := parallel.Try(ctx, len(tablets), tablets, func(ctx context.Context, t tern.Tablet) error {
		for _, err := range r.rig.Client.Table(r.table).Scan(ctx, tern.Range(t.Start, t.End), tern.Limit(1)) {
			return err
		}
		return nil
	})
	r.record.disturb.What = fmt.Sprintf("%s was killed, with %d tablets", victim, len(tablets))
	r.record.disturb.TabletsBackS = report.Seconds(time.Since(start))
	return err
}

// setVictimApart chooses a server, and gives its devices a second crew. Every batch
// of the whole fleet has rows for it, and its scans would soon hold all the scanners,
// so with one crew the other tablets would have no requests left to time.
func (r *run) setVictimApart(ctx context.Context) (victim string, its []tern.Tablet, err error) {
	tablets, err := r.pinTablets(ctx)
	if err != nil {
		return "", nil, err
	}
	victim = tablets[0].Server
	its = slices.DeleteFunc(tablets, func(t tern.Tablet) bool { return t.Server != victim })
	const farReading = 1 << 24
	hit, first, last := make([]bool, r.devices), fleet.NewRow(r.shape), fleet.NewRow(r.shape)
	for id := range hit {
		r.shape.Fill(first, r.fleet.Device(id), 0)
		r.shape.Fill(last, r.fleet.Device(id), farReading)
		hit[id] = slices.ContainsFunc(its, func(t tern.Tablet) bool {
			return bytes.Compare(t.Start, last.Key) <= 0 && (len(t.End) == 0 || bytes.Compare(first.Key, t.End) < 0)
		})
	}
	r.crews = []crew{r.part(func(d fleet.Device) bool { return !hit[d.ID] }), r.part(func(d fleet.Device) bool { return hit[d.ID] })}
	if r.crews[0].scanShare == 0 {
		return "", nil, errors.New("one server has all the devices: ask for more --devices and --tablets")
	}
	return victim, its, nil
}

// pinTablets ends automatic splits and moves, and returns where the tablets stay.
func (r *run) pinTablets(ctx context.Context) ([]tern.Tablet, error) {
	if err := r.rig.PinTablets(ctx); err != nil {
		return nil, err
	}
	for {
		if err := backoff.Sleep(ctx, scenario.QuietTime); err != nil {
			return nil, err
		}
		tablets, err := r.rig.Client.Tablets(ctx, r.table)
		if err != nil || !slices.ContainsFunc(tablets, func(t tern.Tablet) bool { return t.Server == "" }) {
			return tablets, err
		}
	}
}

// part returns a crew that carries on from the fill with some of the devices, and
// the scans that would have gone to them.
func (r *run) part(has func(fleet.Device) bool) crew {
	const draws = 100_000
	c, pick := r.crews[0], r.picker()
	c.Writers, c.scanShare = c.Writers.Part(has, fleet.Epoch+fleet.Day), 0
	for range draws {
		if has(pick()) {
			c.scanShare += 1.0 / draws
		}
	}
	c.Pick = func() fleet.Device {
		for {
			if d := pick(); has(d) {
				return d
			}
		}
	}
	return c
}
