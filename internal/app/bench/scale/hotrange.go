package scale

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
)

const (
	hotRate    = 300_000
	hotDevices = 10_000
)

// surge is the new devices of one hot range, and this generator's part of what they sent.
type surge struct {
	fleet.Surge
	sent fleet.Digest
}

// hotRange is how their writes fared. The fleet's are in the phase.
type hotRange struct {
	OfferedPerS  report.Figure `json:"offered_per_s"`
	ReadingsPerS report.Figure `json:"readings_per_s"`
	BatchP50     report.Figure `json:"batch_p50_ms"`
	BatchP99     report.Figure `json:"batch_p99_ms"`
	BatchWorst   report.Figure `json:"batch_worst_ms"`
	Stall        report.Figure `json:"longest_stall_ms"` // From the sending of a batch to its answer.
	Tablets      int           `json:"tablets"`          // That have the range afterwards,
	Servers      int           `json:"servers"`          // and their servers.
	tally
}

func (h *hotRange) String() string {
	return fmt.Sprintf("a hot range took %v readings a second of %v (p50 %v, p99 %v, worst %v ms; %d batches failed), stalled for %v ms at most, "+
		"and became %d tablets on %d servers", h.ReadingsPerS, h.OfferedPerS, h.BatchP50, h.BatchP99, h.BatchWorst, h.FailedBatches, h.Stall, h.Tablets, h.Servers)
}

// hotRange enrols devices whose keys follow all others, so that they begin in the last tablet.
func (r *run) hotRange(seconds, rate float64) scenario.Job {
	rate = cmp.Or(rate, hotRate)
	return func(ctx context.Context) error {
		devices := fleet.Fleet{Seed: r.Seed + 1 + uint64(len(r.surges)), Devices: hotDevices}
		hot := surge{Surge: fleet.Surge{Tidy: fleet.Tidy{Fleet: devices}, Arrival: fleet.Together, First: r.devices + len(r.surges)*hotDevices}}
		var record recorder
		writers := load.NewWritersOf(devices, hot.Surge, r.native(r.rig.Client), r.writes, fleet.Epoch)
		writers.Batch, writers.OnFailure = r.batch, record.failedBatch
		writers.OnAcknowledged = func(_ int, due time.Time, readings int64) { record.batch(due, readings) }
		var did *load.Writes
		s := r.usual("hot range", seconds)
		s.each = func(ctx context.Context) (err error) { did, err = writers.Run(ctx, rate, s.length); return err }
		if _, err := r.play(ctx, s); err != nil {
			return err
		}
		writers.Sent(func(row *fleet.Row) { hot.sent.Add(row.Key, row.Micros, row.Values[0]) })
		r.surges = append(r.surges, hot)
		shifts, err := meet(ctx, &r.team, shift{Readings: did.Readings, Seconds: did.Elapsed.Seconds(), Batches: &did.Waits, tally: record.take()})
		if err != nil {
			return err
		}
		if r.leads() {
			r.reportHotRange(ctx, &hotRange{OfferedPerS: report.Figure(rate)}, hot, shifts)
		}
		_, err = meet(ctx, &r.team, true)
		return err
	}
}

func (r *run) reportHotRange(ctx context.Context, out *hotRange, hot surge, shifts []shift) {
	var waits load.Waits
	for _, s := range shifts {
		waits.Merge(s.Batches)
		out.add(s.tally)
		out.ReadingsPerS += report.Figure(float64(s.Readings) / s.Seconds)
	}
	out.BatchP50, out.BatchP99, _, out.BatchWorst = report.Percentiles(waits.Summary())
	out.Stall = report.Millis(waits.SlowestCall())
	tablets, err := r.listTablets(ctx)
	if err != nil {
		r.rig.Say("listing the tablets: %v", err) // The other figures stand.
	}
	servers := map[string]bool{}
	for _, t := range tablets {
		if len(t.End) == 0 || bytes.Compare(t.End, hot.Start()) > 0 {
			out.Tablets, servers[t.Server] = out.Tablets+1, true
		}
	}
	delete(servers, "") // Of those that are on the move.
	out.Servers, r.result.HotRanges = len(servers), append(r.result.HotRanges, out)
	r.rig.Say("%v", out)
	r.tell("hot_range", out)
}
