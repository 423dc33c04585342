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
	return parallel.Map(1+len(nodes)/nodesPerScraper, nodes, func(n local.Node) sample {
		if slices.Contains(r.killed, n.Name) {
			return sample{}
		}
		metrics := scrape(ctx, r.rig.Credentials, n.HTTP)
		return sample{time.Now(), metrics}
	})
}

// watchNodes notes what the table servers and storage nodes use while a job runs. It leaves out those
// that have been killed by the end. If any other does not answer, the sums are unmeasured, and not too low.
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
