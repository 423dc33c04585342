package recovery

import (
	"github.com/dustin/go-humanize"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/node/tuning"
	"github.com/terntables/tern/internal/tabletserver"
)

// result is the result of `tern bench recovery`. docs/developing/workload.md defines each key.
type result struct {
	OK         bool   `json:"ok"`
	Scenario   string `json:"scenario"`
	Seed       uint64 `json:"seed"`
	Fault      string `json:"fault"`
	Tablets    int    `json:"tablets"`
	Survivors  int    `json:"survivors"`
	ValueBytes int    `json:"value_bytes"`

	Rows           int64 `json:"rows"`
	LogBytes       int64 `json:"log_bytes"`
	IngestedBytes  int64 `json:"ingested_bytes"`
	LogStoredBytes int64 `json:"log_stored_bytes"`
	BufferedBytes  int64 `json:"buffered_bytes"`
	FlushedBytes   int64 `json:"flushed_bytes"`

	AllServingS     report.Figure `json:"all_serving_s"`
	Lost            int64         `json:"lost"`
	MaxFilesPerRead int           `json:"max_files_per_read"`

	SurvivorsCPUS     report.Figure `json:"survivors_cpu_s"`
	SurvivorPeakGiB   report.Figure `json:"survivor_peak_memory_gib"`
	SurvivorBudgetGiB report.Figure `json:"survivor_memory_budget_gib"`

	BatchP99     report.Figure `json:"batch_p99_ms"`
	BatchWorst   report.Figure `json:"batch_worst_ms"`
	ScanP99      report.Figure `json:"scan_p99_ms"`
	ScanWorst    report.Figure `json:"scan_worst_ms"`
	CalmBatchP99 report.Figure `json:"calm_batch_p99_ms"`
	CalmScanP99  report.Figure `json:"calm_scan_p99_ms"`
	KeptUp       bool          `json:"kept_up"`
}

func (r *result) noteVictim(l tern.Load) {
	r.LogStoredBytes, r.BufferedBytes, r.FlushedBytes = l.LogBytes, l.BufferBytes, l.StoredBytes
	// What was ingested is all in the log only if none has been flushed. The
	// files that are left then are those of the catalog.
	if r.LogBytes = r.LogStoredBytes; r.ValueBytes == 0 && max(l.BufferBytes, l.UnflushedBytes) >= r.IngestedBytes {
		r.LogBytes = r.IngestedBytes
	}
}

func (r *result) noteSurvivors(before, after []meter.Usage, defaults bool) {
	const gib = 1 << 30
	r.SurvivorsCPUS, r.SurvivorPeakGiB, r.SurvivorBudgetGiB = report.Unmeasured, report.Unmeasured, report.Unmeasured
	if len(after) == 0 {
		return
	}
	r.SurvivorsCPUS, r.SurvivorPeakGiB = 0, 0
	for i, u := range after {
		r.SurvivorsCPUS += report.Figure(u.CPUSeconds - before[i].CPUSeconds)
		r.SurvivorPeakGiB = max(r.SurvivorPeakGiB, report.Figure(u.PeakBytes/gib))
	}
	if defaults {
		r.SurvivorBudgetGiB = report.Figure(tuning.ServerMemoryLimit(tabletserver.DefaultBufferBytes, tabletserver.DefaultCacheBytes)) / gib
	}
}

// String lays the report out for people.
func (r *result) String() string {
	var page report.Page
	size := func(n int64) string { return humanize.Bytes(uint64(n)) }
	page.Title("recovery: %d tablets, %d survivors, fault %s, seed %d", r.Tablets, r.Survivors, r.Fault, r.Seed)
	page.Line("written to the victim", "%s rows, %s", humanize.Comma(r.Rows), size(r.IngestedBytes))
	page.Line("it had", "%s of log as stored, %s in buffers, %s in files", size(r.LogStoredBytes), size(r.BufferedBytes), size(r.FlushedBytes))
	page.Line("all tablets serve after", "%v s", r.AllServingS)
	page.Line("rows lost", "%d", r.Lost)
	page.Line("most files in one read", "%d", r.MaxFilesPerRead)
	page.Gap()
	page.Line("survivors' CPU", "%v s", r.SurvivorsCPUS)
	page.Line("a survivor's peak memory", "%v GiB of %v", r.SurvivorPeakGiB, r.SurvivorBudgetGiB)
	page.Line("their batches, p99", "%v ms (worst %v); %v ms before", r.BatchP99, r.BatchWorst, r.CalmBatchP99)
	page.Line("their day scans, p99", "%v ms (worst %v); %v ms before", r.ScanP99, r.ScanWorst, r.CalmScanP99)
	page.Line("they kept up", "%s", report.YesNo(&r.KeptUp))
	return page.String()
}
