package recovery

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
)

const (
	bystanderTablets = 4 // On each survivor.
	// readingsPerDevice is how much of the bystanders' rate each of their devices carries.
	readingsPerDevice = 500
	// Their traffic goes in rounds, so that those of the recovery can be told from the calm.
	roundTime = time.Second
)

// bystanders is the fleet whose tablets are on the survivors.
type bystanders struct {
	shape      fleet.Shape
	rate       float64
	dashboards load.Dashboards
	rounds     []round
}

type round struct {
	began, ended time.Time
	load.Stint
}

func newBystanders(seed uint64, rate int64, table *tern.Table) *bystanders {
	f := fleet.Fleet{Seed: ^seed, Devices: int(max(rate/readingsPerDevice, bystanderTablets))}
	b := &bystanders{shape: fleet.Tidy{Fleet: f}, rate: float64(rate)}
	b.dashboards = load.NewWriters(f, b.shape, api.NewNative(table, b.shape.Columns())).Dashboards()
	return b
}

func (b *bystanders) fill(ctx context.Context) error {
	_, err := b.dashboards.Writers.Fill(ctx)
	return err
}

// run ends with the round in which over is closed.
func (b *bystanders) run(ctx context.Context, over <-chan struct{}) error {
	for {
		began := time.Now()
		did, err := b.dashboards.RunWithWriters(ctx, b.rate, b.rate/fleet.WritesPerScan, roundTime)
		if err != nil {
			return fmt.Errorf("on the other servers: %w", err)
		}
		b.rounds = append(b.rounds, round{began, time.Now(), did})
		select {
		case <-over:
			return nil
		default:
		}
	}
}

func (b *bystanders) sumUp(died, back time.Time, out *result) {
	var calm, during struct{ batches, scans load.Waits }
	out.KeptUp = true
	for _, r := range b.rounds {
		sum := &during
		if r.began.After(back) {
			break
		} else if r.ended.Before(died) {
			sum = &calm
		} else if r.Behind() {
			out.KeptUp = false
		}
		sum.batches.Merge(&r.Writes.Waits)
		sum.scans.Merge(&r.Scans.Waits)
	}
	_, out.CalmBatchP99, _, _ = report.Percentiles(calm.batches.Summary())
	_, out.CalmScanP99, _, _ = report.Percentiles(calm.scans.Summary())
	_, out.BatchP99, _, out.BatchWorst = report.Percentiles(during.batches.Summary())
	_, out.ScanP99, _, out.ScanWorst = report.Percentiles(during.scans.Summary())
}
