package queries

import (
	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
)

// result is the result of `tern bench queries`. docs/developing/workload.md defines each key.
type result struct {
	OK       bool   `json:"ok"`
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`

	LatestDevices int           `json:"latest_devices"`
	LatestP50     report.Figure `json:"latest_p50_ms"`
	LatestP99     report.Figure `json:"latest_p99_ms"`
	SeriesP50     report.Figure `json:"series_p50_ms"`
	SeriesP99     report.Figure `json:"series_p99_ms"`
	HTTPP50       report.Figure `json:"series_http_p50_ms"`
	HTTPP99       report.Figure `json:"series_http_p99_ms"`
	ColdP50       report.Figure `json:"series_cold_p50_ms"`
	ColdP99       report.Figure `json:"series_cold_p99_ms"`
	CountRows     int64         `json:"count_rows"`
	CountS        report.Figure `json:"count_s"`
	CountWorstS   report.Figure `json:"count_worst_s"`

	IdleLatestP50 report.Figure `json:"idle_latest_p50_ms"`
	IdleSeriesP50 report.Figure `json:"idle_series_p50_ms"`
	IdleHTTPP50   report.Figure `json:"idle_series_http_p50_ms"`

	Calm     mainJob `json:"calm"`
	Asking   mainJob `json:"asking"`
	Counting mainJob `json:"counting"`
}

// mainJob is how the fleet and its dashboards fared in a phase.
type mainJob struct {
	ReadingsPerS report.Figure `json:"readings_per_s"`
	BatchP99     report.Figure `json:"batch_p99_ms"`
	ScanP50      report.Figure `json:"scan_p50_ms"`
	ScanP99      report.Figure `json:"scan_p99_ms"`
}

func percentiles(waits *load.Waits) (p50, p99 report.Figure) {
	s := waits.Summary()
	if s.Count == 0 {
		return report.Unmeasured, report.Unmeasured
	}
	return report.Millis(s.P50), report.Millis(s.P99)
}

func mainJobOf(s load.Stint) mainJob {
	job := mainJob{ReadingsPerS: report.Figure(s.Writes.Readings) / report.Seconds(s.Writes.Elapsed)}
	_, job.BatchP99 = percentiles(&s.Writes.Waits)
	job.ScanP50, job.ScanP99 = percentiles(&s.Scans.Waits)
	return job
}

func (r *run) result() *result {
	counts := r.count.Summary()
	out := &result{
		OK: true, Scenario: "queries", Seed: r.Seed, LatestDevices: min(r.live.prefixes, r.traffic.Devices),
		CountRows: r.live.counted, CountS: report.Seconds(counts.P50), CountWorstS: report.Seconds(counts.Worst),
		Calm: mainJobOf(r.calm), Asking: mainJobOf(r.asking), Counting: mainJobOf(r.counting),
	}
	out.LatestP50, out.LatestP99 = percentiles(&r.latest)
	out.SeriesP50, out.SeriesP99 = percentiles(&r.series)
	out.HTTPP50, out.HTTPP99 = percentiles(&r.seriesHTTP)
	out.ColdP50, out.ColdP99 = percentiles(&r.cold)
	out.IdleLatestP50, _ = percentiles(&r.idleLatest)
	out.IdleSeriesP50, _ = percentiles(&r.idleSeries)
	out.IdleHTTPP50, _ = percentiles(&r.idleHTTP)
	return out
}

func (r *result) String() string {
	var p report.Page
	p.Title("Queries, seed %d: every answer was right", r.Seed)
	p.Line("latest", "of %d devices: p50 %v ms, p99 %v", r.LatestDevices, r.LatestP50, r.LatestP99)
	p.Line("a month", "cached: p50 %v ms, p99 %v", r.SeriesP50, r.SeriesP99)
	p.Line("", "by HTTP: p50 %v ms, p99 %v", r.HTTPP50, r.HTTPP99)
	p.Line("", "cold: p50 %v ms, p99 %v", r.ColdP50, r.ColdP99)
	p.Line("count", "of %s rows: p50 %v s, worst %v", humanize.Comma(r.CountRows), r.CountS, r.CountWorstS)
	p.Line("at rest", "p50 of latest %v ms; of a month %v, and by HTTP %v", r.IdleLatestP50, r.IdleSeriesP50, r.IdleHTTPP50)
	p.Gap()
	for i, job := range []mainJob{r.Calm, r.Asking, r.Counting} {
		p.Line([]string{"calm", "asking", "counting"}[i], "%v readings a second; batch p99 %v ms; scan p50 %v ms, p99 %v",
			job.ReadingsPerS, job.BatchP99, job.ScanP50, job.ScanP99)
	}
	return p.String()
}
