package headline

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/app/bench/disturb"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
)

const (
	freezeStore = "freeze-store"
	slowDisk    = "slow-disk"
	killServer  = disturb.KillServer
	stallServer = "stall-server"
	export      = "export"
	flood       = "flood"
	writeFlood  = "write-flood"
	dropRanges  = "drop-ranges"
	erase       = "erase"

	// A store stands in for one with a slow disk by running a tenth of the time.
	stutterRun  = 5 * time.Millisecond
	stutterStop = 9 * stutterRun
)

var disturbances = []string{freezeStore, slowDisk, killServer, stallServer, export, flood, writeFlood, dropRanges, erase}

// disturbReport adds what the other users of the cluster got.
type disturbReport struct {
	disturb.Report
	ExportRowsPerS  report.Figure `json:"export_rows_per_s"`
	AloneRowsPerS   report.Figure `json:"alone_rows_per_s"`
	OtherWritesPerS report.Figure `json:"other_writes_per_s"`
	DropsPerS       report.Figure `json:"drops_per_s"`

	// The nodes' busy cores: before the disturbance, during it, and with a flood's readers alone.
	CalmCores      report.Figure `json:"calm_cores"`
	DisturbedCores report.Figure `json:"disturbed_cores"`
	AloneCores     report.Figure `json:"alone_cores"`
	IdleShare      report.Figure `json:"idle_share"` // How much of the cores that were idle the disturbance took.
}

func busyCores(from, to mark) report.Figure {
	return report.Figure((to.nodes.CPUSeconds - from.nodes.CPUSeconds) / to.at.Sub(from.at).Seconds())
}

// runDisturbed is a steady phase in two halves, after a warm-up. A disturbance goes on until its
// context ends with the second half, except that a kill is over when it is mended.
func (r *run) runDisturbed(ctx context.Context) error {
	none := report.Unmeasured
	out := &disturbReport{ExportRowsPerS: none, AloneRowsPerS: none, OtherWritesPerS: none, DropsPerS: none, AloneCores: none, IdleShare: none}
	out.Kind, out.TabletsBackS = r.disturb, none
	r.record.disturb = out
	harm := map[string]scenario.Job{freezeStore: r.freezeStore, slowDisk: r.stutterStore, export: r.export, flood: r.flood, erase: r.erase}[r.disturb]
	switch r.disturb {
	case writeFlood, dropRanges:
		other, err := r.newNeighbour(ctx)
		if err != nil {
			return err
		}
		defer other.client.Close()
		harm = other.writeFlatOut
		if r.disturb == dropRanges {
			if err := other.fillForDrops(ctx); err != nil {
				return err
			}
			harm = other.dropRanges
		}
	case killServer, stallServer:
		victim, err := disturb.ChooseVictim(ctx, r.rig, r.table, "")
		if err != nil {
			return err
		}
		if r.crews, err = victim.SetApart(r.crews[0], r.fleet, r.shape, fleet.Epoch+fleet.Day, r.picker); err != nil {
			return err
		}
		harm = func(context.Context) error { return victim.Kill(ctx, &out.Report) }
		if r.disturb == stallServer {
			harm = func(context.Context) error { return victim.Stall(ctx, &out.Report) }
		}
	}

	half := scenario.Duration(r.seconds / 2)
	// What the fill has left to flush would make the calm half look worse than it is.
	if err := r.runStep(ctx, "warm", r.rate, half/2); err != nil {
		return err
	}
	calm := r.mark()
	metered := func(ctx context.Context) error {
		from := r.mark()
		err := harm(ctx)
		out.CalmCores, out.DisturbedCores = busyCores(calm, from), busyCores(from, r.mark())
		if cores, _ := local.ParseCPUs(r.rig.ServerCPUs); report.Figure(len(cores)) > out.CalmCores {
			out.IdleShare = (out.DisturbedCores - out.CalmCores) / (report.Figure(len(cores)) - out.CalmCores)
		}
		return err
	}
	err := out.Halves(&r.crews[0], half, metered, func(disturbed bool, job scenario.Job) error {
		if disturbed {
			return r.runStep(ctx, "upset", r.rate, half, job)
		}
		return r.runStep(ctx, "calm", r.rate, half, job)
	})
	if err == nil && r.disturb == flood {
		err = r.floodAlone(ctx, half)
	}
	return err
}

func (r *run) freezeStore(ctx context.Context) error {
	store := r.rig.Own.WithRole(local.Store)[0].Name
	r.record.disturb.What = store + " was stopped"
	return disturb.Pause(ctx, r.rig, store, scenario.Duration(r.seconds))
}

func (r *run) stutterStore(ctx context.Context) error {
	store, start, running := r.rig.Own.WithRole(local.Store)[0].Name, time.Now(), time.Duration(0)
	for ctx.Err() == nil {
		if err := disturb.Pause(ctx, r.rig, store, stutterStop); err != nil {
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
