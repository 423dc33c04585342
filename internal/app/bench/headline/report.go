package headline

import (
	"time"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/app/bench/report"
)

// The limits within which a rate counts as held.
const (
	scanP99Limit  = 10 * time.Millisecond
	batchP99Limit = 50 * time.Millisecond
)

// result is the result of `tern bench fleet`. docs/developing/workload.md defines each
// key. Results of different versions are compared by them: add, but never change.
type result struct {
	OK         bool   `json:"ok"`
	Scenario   string `json:"scenario"`
	Seed       uint64 `json:"seed"`
	Devices    int    `json:"devices"`
	Tablets    int    `json:"tablets"`
	API        string `json:"api"`
	Messy      bool   `json:"messy"`
	ServerCPUs string `json:"server_cpus"`
	ClientCPUs string `json:"client_cpus"`

	FillReadingsPerS   report.Figure `json:"fill_readings_per_s"`
	FillS              report.Figure `json:"fill_s"`
	FillCPUSPerMillion report.Figure `json:"fill_cpu_s_per_million"`

	steadyFigures

	SettleS             report.Figure `json:"settle_s"`
	CPUSPerMillion      report.Figure `json:"cpu_s_per_million"`
	TotalCPUSPerMillion report.Figure `json:"total_cpu_s_per_million"`

	Readings              int64         `json:"readings"`
	DiskBytesPerByte      report.Figure `json:"disk_bytes_per_byte"`
	StoredBytesPerReading report.Figure `json:"stored_bytes_per_reading"`
	PeakMemoryGiB         report.Figure `json:"peak_memory_gib"`
	ClientPeakMemoryGiB   report.Figure `json:"client_peak_memory_gib"`

	FlushedDiskBytesPerByte report.Figure `json:"flushed_disk_bytes_per_byte"`
	MemtableBytesPerReading report.Figure `json:"memtable_bytes_per_reading"`
	MemtableScanShare       report.Figure `json:"memtable_scan_share"`

	IdleScanP50   report.Figure `json:"idle_scan_p50_ms"`
	IdleScanP99   report.Figure `json:"idle_scan_p99_ms"`
	IdleScanP999  report.Figure `json:"idle_scan_p999_ms"`
	IdleScanWorst report.Figure `json:"idle_scan_worst_ms"`

	TabletsAtEnd        int           `json:"tablets_at_end"`
	Unbatched           bool          `json:"unbatched"`
	LoneWriteP50        report.Figure `json:"lone_write_p50_ms"`
	LoneWriteP99        report.Figure `json:"lone_write_p99_ms"`
	RowsReadBack        report.Figure `json:"rows_read_back"`
	ChattyRowsReadBack  int64         `json:"chatty_rows_read_back"`
	ZstdBytesPerReading report.Figure `json:"zstd_bytes_per_reading"`

	Steps   []steadyFigures `json:"steps,omitempty"`
	Cold    *coldReport     `json:"cold,omitempty"`
	Disturb *disturbReport  `json:"disturb,omitempty"`
	Long    *longReport     `json:"long,omitempty"`
	Stream  *streamReport   `json:"stream,omitempty"`
}

// steadyFigures are those of the steady phase, or of one step of it.
type steadyFigures struct {
	AskedPerS    int64         `json:"asked_per_s"`
	SteadyS      report.Figure `json:"steady_s"`
	ReadingsPerS report.Figure `json:"readings_per_s"`
	BytesPerS    report.Figure `json:"bytes_per_s"`
	ScansPerS    report.Figure `json:"scans_per_s"`
	report.Waits
	SlowestCall report.Figure `json:"slowest_call_ms"`

	SyncsPerS report.Figure `json:"syncs_per_s"`
	SyncMean  report.Figure `json:"sync_mean_ms"`
	SyncP99   report.Figure `json:"sync_p99_within_ms"`
	SyncWorst report.Figure `json:"sync_worst_within_ms"`

	// These are nil without a steady phase.
	KeptUp     *bool `json:"kept_up"`
	LimitsHeld *bool `json:"limits_held"`
	DebtGrew   *bool `json:"debt_grew"` // Also nil if the phase was too short to tell.

	PeakDebtBytes     report.Figure `json:"peak_debt_bytes"`
	MaxFilesPerRead   report.Figure `json:"max_files_per_read"`
	MaxFilesPerTablet report.Figure `json:"max_files_per_tablet"`

	SteadyCPUSPerMillion report.Figure `json:"steady_cpu_s_per_million"`
	ServerCores          report.Figure `json:"server_cores"`
	ClientCPUSPerMillion report.Figure `json:"client_cpu_s_per_million"`
	ClientCores          report.Figure `json:"client_cores"`
	ClientLatenessP99    report.Figure `json:"client_lateness_p99_ms"`
	StolenCores          report.Figure `json:"stolen_cores"`
}

// String lays the report out for people.
func (r *result) String() string {
	var page report.Page
	const waits = "%9v %9v %9v %9v"
	rows, asked, call := "tidy", "flat out", "batch"
	if r.Unbatched {
		call = "write"
	}
	if r.Messy {
		rows = "messy"
	}
	if r.AskedPerS > 0 {
		asked = "asked for " + humanize.Comma(r.AskedPerS)
	}
	page.Title("fleet: %s devices, %s rows, %s API, %d tablets, seed %d",
		humanize.Comma(int64(r.Devices)), rows, r.API, r.Tablets, r.Seed)
	page.Line("fill", "%v readings/s for %v s", r.FillReadingsPerS, r.FillS)
	page.Line("steady", "%v readings/s (%s) and %v scans/s for %v s", r.ReadingsPerS, asked, r.ScansPerS, r.SteadyS)
	page.Line("settle", "%v s", r.SettleS)
	page.Gap()
	page.Line("waits, ms", waits, "p50", "p99", "p99.9", "worst")
	page.Line("  "+call, waits, r.BatchP50, r.BatchP99, r.BatchP999, r.BatchWorst)
	page.Line("  day scan", waits, r.ScanP50, r.ScanP99, r.ScanP999, r.ScanWorst)
	page.Line("  day scan, no writes", waits, r.IdleScanP50, r.IdleScanP99, r.IdleScanP999, r.IdleScanWorst)
	page.Line("  from sending, at most", "%v", r.SlowestCall)
	page.Line("the logs' syncs", "%v a second; mean %v ms, 99%% within %v, all within %v", r.SyncsPerS, r.SyncMean, r.SyncP99, r.SyncWorst)
	page.Gap()
	page.Line("cluster CPU", "%v s per million readings; %v cores when steady", r.CPUSPerMillion, r.ServerCores)
	page.Line("load generator CPU", "%v s per million readings; %v cores when steady", r.ClientCPUSPerMillion, r.ClientCores)
	page.Line("taken by the host", "%v cores when steady", r.StolenCores)
	page.Line("peak memory", "%v GiB; load generator %v GiB", r.PeakMemoryGiB, r.ClientPeakMemoryGiB)
	page.Line("most files in one read", "%v", r.MaxFilesPerRead)
	page.Line("memtables", "%v bytes per reading; %v%% of the scanned rows", r.MemtableBytesPerReading, 100*r.MemtableScanShare)
	page.Line("written to disk", "%v bytes per byte ingested, all copies; %v after a final flush", r.DiskBytesPerByte, r.FlushedDiskBytesPerByte)
	page.Line("stored", "%v bytes per reading and copy", r.StoredBytesPerReading)
	page.Line("chatty devices read back", "%s rows", humanize.Comma(r.ChattyRowsReadBack))
	r.describeVariants(&page)
	page.Gap()
	page.Line("every answer right", "%s", report.YesNo(&r.OK))
	page.Line("kept up with the schedule", "%s", report.YesNo(r.KeptUp))
	page.Line("latency limits held", "%s (p99: scan %v, batch %v)", report.YesNo(r.LimitsHeld), scanP99Limit, batchP99Limit)
	page.Line("merging debt grew", "%s", report.YesNo(r.DebtGrew))
	return page.String()
}

func (r *result) describeVariants(page *report.Page) {
	if r.ZstdBytesPerReading.Known() {
		page.Line("zstd level 1", "%v bytes per reading", r.ZstdBytesPerReading)
	}
	if r.RowsReadBack.Known() {
		page.Line("read back", "%v rows", r.RowsReadBack)
	}
	if r.LoneWriteP50.Known() {
		page.Line("a lone write", "p50 %v ms, p99 %v ms", r.LoneWriteP50, r.LoneWriteP99)
	}
	if c := r.Cold; c != nil {
		page.Line("cached", "at most %v%% of the stored data, %v%% on average", 100*c.PeakCachedShare, 100*c.MeanCachedShare)
		page.Line("cached or in memtables", "at most %v%%, %v%% on average", 100*c.PeakMemoryShare, 100*c.MeanMemoryShare)
	}
	if s := r.Stream; s != nil {
		page.Line("change stream", "%s changes; lag p50 %v ms, p99 %v ms, worst %v ms", humanize.Comma(s.Changes), s.LagP50, s.LagP99, s.LagWorst)
	}
	if r.Long != nil {
		l := r.Long.Levelled
		page.Line("levelled off", "files per read %s, debt %s, memory %s, disk %s",
			report.YesNo(l.FilesPerRead), report.YesNo(l.Debt), report.YesNo(l.Memory), report.YesNo(l.Disk))
	}
	if d := r.Disturb; d != nil {
		d.Describe(page)
		return
	}
	for _, s := range r.Steps {
		page.Line("step at "+humanize.Comma(s.AskedPerS), "%v readings/s; p99: batch %v ms, scan %v ms; limits held: %s; debt grew: %s",
			s.ReadingsPerS, s.BatchP99, s.ScanP99, report.YesNo(s.LimitsHeld), report.YesNo(s.DebtGrew))
	}
}
