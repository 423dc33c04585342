package scale

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/disturb"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/parallel"
)

// result is the result of the scale scenario. docs/developing/workload.md defines each key.
type result struct {
	OK       bool   `json:"ok"`
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Servers  int    `json:"servers"`
	Stores   int    `json:"stores"`
	Tablets  int    `json:"tablets"`
	Devices  int    `json:"devices"`
	Watched  int    `json:"watched_devices"`
	Batch    int    `json:"batch_rows"`
	Rows     int64  `json:"rows"`
	Lost     int64  `json:"lost"`

	API           string `json:"api"`
	WriterClients int    `json:"writer_clients"`
	InFlight      int    `json:"in_flight"`
	ServerCPUs    string `json:"server_cpus"`
	ClientCPUs    string `json:"client_cpus"`

	CreateS     report.Figure `json:"create_s"`
	FlushS      report.Figure `json:"flush_s"`
	AskedPerS   report.Figure `json:"asked_per_s"`
	phaseResult               // The steady one.

	Clients           int           `json:"clients"`
	CrowdStartS       report.Figure `json:"crowd_start_s"`
	LookUpsToFirstRow int64         `json:"look_ups_to_first_row"`
	CrowdLookUps      report.Figure `json:"crowd_look_ups"`
	LookUpsPerDeath   report.Figure `json:"look_ups_per_death"`

	CheckS     report.Figure     `json:"check_s"`
	Check      *tern.CheckReport `json:"check"`
	Collection tern.Collection   `json:"collection"`

	Files       int           `json:"files"`
	CollectionS report.Figure `json:"collection_s"`
	HealingS    report.Figure `json:"healing_s"`

	VictimTablets   int           `json:"victim_tablets"`
	VictimLogBytes  int64         `json:"victim_log_bytes"`
	AllServingS     report.Figure `json:"all_serving_s"`
	MasterFailoverS report.Figure `json:"master_failover_s"`
	ManyServers     int           `json:"many_servers"`
	ManyStores      int           `json:"many_stores"`
	ManyTablets     int           `json:"many_tablets"`
	ManyRecoveredS  report.Figure `json:"many_recovered_s"`
	ManyServingS    report.Figure `json:"many_serving_s"`
	ColdRecoveredS  report.Figure `json:"cold_recovered_s"`
	ColdWrittenS    report.Figure `json:"cold_written_s"`
	ColdStartS      report.Figure `json:"cold_start_s"`

	ColdMasterPeakGiB report.Figure `json:"cold_master_peak_gib"`
	Outages           []*outage     `json:"outages,omitempty"`
	ColdStarts        []*coldStart  `json:"cold_starts,omitempty"`
	HotRanges         []*hotRange   `json:"hot_ranges,omitempty"`
	Backlogs          []*backlog    `json:"backlogs,omitempty"`
	AuditS            report.Figure `json:"audit_s"`

	Phases  []*phaseResult  `json:"phases"`
	Disturb *disturb.Report `json:"disturb,omitempty"`
}

func newResult(o *options) result {
	return result{
		Scenario: "scale", Seed: o.Seed, Tablets: o.tablets, Devices: o.devices, Watched: o.watched, Batch: o.batch, Clients: o.clients,
		API: o.api, WriterClients: o.writerClients, InFlight: o.inFlight,
		CollectionS: report.Unmeasured, HealingS: report.Unmeasured,
		LookUpsPerDeath: report.Unmeasured, AllServingS: report.Unmeasured, MasterFailoverS: report.Unmeasured,
		ManyRecoveredS: report.Unmeasured, ManyServingS: report.Unmeasured,
		ColdRecoveredS: report.Unmeasured, ColdWrittenS: report.Unmeasured, ColdStartS: report.Unmeasured, ColdMasterPeakGiB: report.Unmeasured,
	}
}

func (r *result) String() string {
	var page report.Page
	b := &page.Builder
	fmt.Fprintf(b, "%d tablets on %d servers and %d storage nodes; %d of %d rows lost\n", r.Tablets, r.Servers, r.Stores, r.Lost, r.Rows)
	for _, phase := range r.Phases {
		fmt.Fprintln(b, phase)
	}
	if r.Disturb != nil {
		r.Disturb.Describe(&page)
	}
	if r.Files > 0 {
		fmt.Fprintf(b, "%d files; seconds for a round of collection: %v, of healing: %v\n", r.Files, r.CollectionS, r.HealingS)
	}
	for _, o := range r.Outages {
		fmt.Fprintf(b, "a %s with %d servers died, and its %d tablets were back after %v s\n", o.What, o.Servers, o.Tablets, o.BackS)
	}
	for _, h := range r.HotRanges {
		fmt.Fprintln(b, h)
	}
	for _, l := range r.Backlogs {
		fmt.Fprintln(b, l)
	}
	fmt.Fprintf(b, "seconds to create: %v, to check: %v, for a new master: %v\nseconds until all serve, after one death: %v, many: %v, a cold start: %v\n",
		r.CreateS, r.CheckS, r.MasterFailoverS, r.AllServingS, r.ManyServingS, r.ColdStartS)
	return b.String()
}

// phaseResult is what all the generators did in one phase, and what that cost.
type phaseResult struct {
	Name             string        `json:"phase"`
	Began            time.Time     `json:"began"`
	Ended            time.Time     `json:"ended"`
	Error            string        `json:"error,omitempty"` // Of what was to be done meanwhile.
	Seconds          report.Figure `json:"phase_s"`
	OfferedPerS      report.Figure `json:"offered_per_s"` // Zero is flat out.
	OfferedScansPerS report.Figure `json:"offered_scans_per_s"`
	tally
	ReadingsPerS report.Figure `json:"readings_per_s"`
	ScansPerS    report.Figure `json:"scans_per_s"`
	report.Waits
	BatchP9995     report.Figure `json:"batch_p9995_ms"` // One group's stands for the p99 of twenty.
	ReadingP50     report.Figure `json:"reading_p50_ms"`
	ReadingP99     report.Figure `json:"reading_p99_ms"`
	LookUps        int64         `json:"look_ups"`
	SlowestScans   []slowRequest `json:"slowest_scans"`
	SlowestBatches []slowRequest `json:"slowest_batches"`

	SilentNodes int           `json:"silent_nodes"` // The sums below lack them.
	ServerCores report.Figure `json:"server_cores"` // Of the table servers and the storage nodes.
	StoreCores  report.Figure `json:"store_cores"`  // The storage nodes' part of that.
	ClientCores report.Figure `json:"client_cores"`
	SyncsPerS   report.Figure `json:"syncs_per_s"`
	RelayedPerS report.Figure `json:"relayed_per_s"` // Readings that reached their servers through a relay.

	// Each is that of the master which used most, with its member of etcd.
	MasterCores    report.Figure `json:"master_cores"`
	MasterPeakGiB  report.Figure `json:"master_peak_gib"`
	EtcdWritesPerS report.Figure `json:"etcd_writes_per_s"`
	EtcdMB         report.Figure `json:"etcd_mb"`
}

// sumUp returns the time before which all readings are acknowledged.
func (p *phaseResult) sumUp(shifts []shift) (acknowledged int64) {
	var batches, readings, scans load.Waits
	acknowledged = math.MaxInt64
	for _, s := range shifts {
		batches.Merge(s.Batches)
		readings.Merge(s.ReadingWaits)
		scans.Merge(s.Scans)
		p.add(s.tally)
		p.Seconds, p.LookUps = max(p.Seconds, report.Figure(s.Seconds)), p.LookUps+s.LookUps
		p.ReadingsPerS += report.Figure(s.Readings) / report.Figure(s.Seconds)
		p.ScansPerS += report.Figure(s.Scans.Summary().Count) / report.Figure(s.Seconds)
		p.ClientCores += cpuFigure(s.CPUSeconds) / report.Figure(s.Seconds)
		p.SlowestScans = slowest(append(p.SlowestScans, s.SlowestScans...))
		p.SlowestBatches = slowest(append(p.SlowestBatches, s.SlowestBatches...))
		acknowledged = min(acknowledged, s.Acknowledged)
	}
	p.Waits, p.BatchP9995 = report.NewWaits(&batches, &scans), report.Millis(batches.Summary().P9995)
	p.ReadingP50, p.ReadingP99, _, _ = report.Percentiles(readings.Summary())
	return acknowledged
}

func cpuFigure(seconds *float64) report.Figure {
	if seconds == nil {
		return report.Unmeasured
	}
	return report.Figure(*seconds)
}

func (p *phaseResult) String() string {
	var troubles string
	if p.FailedBatches+p.FailedScans > 0 {
		troubles = fmt.Sprintf("; %d batches and %d scans FAILED, the first with %q", p.FailedBatches, p.FailedScans, p.FirstFailure)
	}
	if p.Error != "" {
		troubles += "; " + p.Error
	}
	return fmt.Sprintf("%s, %v s: %v readings a second of %v (p50 %v, p99 %v, worst %v ms), %v scans (%v, %v, %v ms), %d look-ups; "+
		"a reading's p99 %v ms; %v relayed a second; servers and storage nodes %v cores, %v syncs a second; clients %v cores; "+
		"master %v cores, %v GiB; etcd %v writes a second, %v MB",
		p.Name, p.Seconds, p.ReadingsPerS, p.OfferedPerS, p.BatchP50, p.BatchP99, p.BatchWorst, p.ScansPerS, p.ScanP50, p.ScanP99, p.ScanWorst, p.LookUps,
		p.ReadingP99, p.RelayedPerS, p.ServerCores, p.SyncsPerS, p.ClientCores, p.MasterCores, p.MasterPeakGiB, p.EtcdWritesPerS, p.EtcdMB) + troubles
}

// watchMasters reads the masters' metrics every second while a job runs.
func (r *run) watchMasters(ctx context.Context, p *phaseResult, job scenario.Job) error {
	masters, began := r.living(r.rig.Manifest.WithRole(local.Master)), time.Now()
	first := make([]map[string]report.Figure, len(masters))
	look := func() {
		p.MasterCores, p.EtcdWritesPerS = 0, 0
		for i, now := range parallel.Map(len(masters), masters, func(m local.Node) map[string]report.Figure { return scrape(ctx, r.rig.Credentials, m.HTTP) }) {
			if first[i] == nil {
				first[i] = now
			}
			rate := func(name string) report.Figure {
				return (now[name] - first[i][name]) / report.Seconds(time.Since(began))
			}
			p.MasterCores, p.EtcdWritesPerS = max(p.MasterCores, rate(cpuMetric)), max(p.EtcdWritesPerS, rate("etcd_debugging_mvcc_current_revision"))
			p.MasterPeakGiB = max(p.MasterPeakGiB, now["process_resident_memory_bytes"]/(1<<30))
			p.EtcdMB = max(p.EtcdMB, now["etcd_mvcc_db_total_size_in_bytes"]/1e6)
		}
	}
	look()
	defer look()
	return scenario.Beside(ctx, time.Second, func(context.Context) error { look(); return nil }, job)
}

// scrape returns a node's gauges, counters and the counts of its histograms, or none if it does not answer.
func scrape(ctx context.Context, c tern.Credentials, addr string) map[string]report.Figure {
	ctx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	values := map[string]report.Figure{}
	for name, family := range scenario.Scrape(ctx, c, addr) {
		m := family.Metric[0]
		values[name] = report.Figure(m.GetGauge().GetValue() + m.GetCounter().GetValue() + float64(m.GetHistogram().GetSampleCount()))
	}
	return values
}
