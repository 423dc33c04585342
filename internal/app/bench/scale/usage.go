package scale

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/parallel"
)

const (
	cpuMetric     = "process_cpu_seconds_total"
	relayedMetric = "tern_server_relayed_rows_total"
	syncsMetric   = "tern_store_log_sync_seconds"
)

// nodesPerScraper spreads the scrapes out, as Prometheus does. Each takes milliseconds at both ends, so many at once would set the phase's p99.
const nodesPerScraper = 250

// scrapeTurn is how long a scraper waits for a node before it asks the next too, so that silent ones do not add up.
const scrapeTurn = 20 * time.Millisecond

// sample is a node's metrics at one moment.
type sample struct {
	at      time.Time
	metrics map[string]report.Figure
}

// since returns how fast a counter has risen. It is unmeasured if either sample lacks the counter.
func (s sample) since(before sample, metric string) report.Figure {
	now, has := s.metrics[metric]
	then, had := before.metrics[metric]
	if !has || !had {
		return report.Unmeasured
	}
	return (now - then) / report.Seconds(s.at.Sub(before.at))
}

// sampleAll asks the nodes by HTTP, since they may be on other machines.
func (r *run) sampleAll(ctx context.Context, nodes []local.Node) []sample {
	asked := parallel.Map(1+len(nodes)/nodesPerScraper, nodes, func(n local.Node) func() sample {
		if slices.Contains(r.killed, n.Name) {
			return func() sample { return sample{} }
		}
		answer := make(chan sample, 1)
		go func() { metrics := scrape(ctx, r.rig.Credentials, n.HTTP); answer <- sample{time.Now(), metrics} }()
		select {
		case s := <-answer:
			return func() sample { return s }
		case <-time.After(scrapeTurn):
			return func() sample { return <-answer }
		}
	})
	samples := make([]sample, len(nodes))
	for i, await := range asked {
		samples[i] = await()
	}
	return samples
}

// watchNodes notes what the table servers and storage nodes use while a job runs. It leaves out those
// that have been killed by the end. It also leaves out, and counts, any others that do not answer.
func (r *run) watchNodes(ctx context.Context, p *phaseResult, job scenario.Job) error {
	nodes := append(r.rig.Manifest.WithRole(local.Server), r.rig.Manifest.WithRole(local.Store)...)
	before := r.sampleAll(ctx, nodes)
	if err := job(ctx); err != nil {
		return err
	}
	p.ServerCores, p.StoreCores, p.SyncsPerS, p.RelayedPerS = 0, 0, 0, 0
	for i, now := range r.sampleAll(ctx, nodes) {
		if slices.Contains(r.killed, nodes[i].Name) {
			continue
		}
		if len(now.metrics) == 0 || len(before[i].metrics) == 0 {
			p.SilentNodes++
			continue
		}
		cores := now.since(before[i], cpuMetric)
		if p.ServerCores += cores; nodes[i].Role == local.Store {
			p.StoreCores += cores
			p.SyncsPerS += now.since(before[i], syncsMetric)
		} else {
			p.RelayedPerS += now.since(before[i], relayedMetric)
		}
	}
	return nil
}
