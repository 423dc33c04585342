package bench

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/bench/load"
)

// The limits within which a rate counts as held.
const (
	scanP99Limit  = 10 * time.Millisecond
	batchP99Limit = 50 * time.Millisecond
)

// figure is a measurement. One that could not be taken is NaN or infinite, as
// arithmetic on a missing one leaves it, and is written as null.
type figure float64

var unmeasured = figure(math.NaN())

func (f figure) known() bool { return !math.IsNaN(float64(f)) && !math.IsInf(float64(f), 0) }

// MarshalJSON keeps three decimals.
func (f figure) MarshalJSON() ([]byte, error) {
	if !f.known() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(f)*1000)/1000, 'f', -1, 64), nil
}

// String keeps at least three digits.
func (f figure) String() string {
	switch v := float64(f); {
	case !f.known():
		return "-"
	case v >= 100 || v == math.Trunc(v):
		return humanize.Comma(int64(math.Round(v)))
	case v >= 10:
		return strconv.FormatFloat(v, 'f', 1, 64)
	default:
		return strconv.FormatFloat(v, 'f', 2, 64)
	}
}

// millis returns p50, p99, p99.9 and the worst of some waits.
func millis(s load.Summary) (p50, p99, p999, worst figure) {
	ms := func(d time.Duration) figure {
		if s.Count == 0 {
			return unmeasured
		}
		return figure(d.Seconds() * 1000)
	}
	return ms(s.P50), ms(s.P99), ms(s.P999), ms(s.Worst)
}

// fleetReport is the result of `tern bench fleet`. docs/workload.md defines each
// key. Results of different versions are compared by them: add, but never change.
type fleetReport struct {
	OK         bool   `json:"ok"`
	Scenario   string `json:"scenario"`
	Seed       uint64 `json:"seed"`
	Devices    int    `json:"devices"`
	Tablets    int    `json:"tablets"`
	API        string `json:"api"`
	Messy      bool   `json:"messy"`
	ServerCPUs string `json:"server_cpus"`
	ClientCPUs string `json:"client_cpus"`

	FillReadingsPerS   figure `json:"fill_readings_per_s"`
	FillS              figure `json:"fill_s"`
	FillCPUSPerMillion figure `json:"fill_cpu_s_per_million"`

	steadyFigures

	SettleS             figure `json:"settle_s"`
	CPUSPerMillion      figure `json:"cpu_s_per_million"`
	TotalCPUSPerMillion figure `json:"total_cpu_s_per_million"`

	Readings              int64  `json:"readings"`
	DiskBytesPerByte      figure `json:"disk_bytes_per_byte"`
	StoredBytesPerReading figure `json:"stored_bytes_per_reading"`
	PeakMemoryGiB         figure `json:"peak_memory_gib"`
	ClientPeakMemoryGiB   figure `json:"client_peak_memory_gib"`

	IdleScanP50   figure `json:"idle_scan_p50_ms"`
	IdleScanP99   figure `json:"idle_scan_p99_ms"`
	IdleScanP999  figure `json:"idle_scan_p999_ms"`
	IdleScanWorst figure `json:"idle_scan_worst_ms"`

	TabletsAtEnd        int    `json:"tablets_at_end"`
	Unbatched           bool   `json:"unbatched"`
	LoneWriteP50        figure `json:"lone_write_p50_ms"`
	LoneWriteP99        figure `json:"lone_write_p99_ms"`
	RowsReadBack        figure `json:"rows_read_back"`
	ZstdBytesPerReading figure `json:"zstd_bytes_per_reading"`

	Steps   []steadyFigures `json:"steps,omitempty"`
	Cold    *coldReport     `json:"cold,omitempty"`
	Disturb *disturbReport  `json:"disturb,omitempty"`
	Long    *longReport     `json:"long,omitempty"`
}

// steadyFigures are those of the steady phase, or of one step of it.
type steadyFigures struct {
	AskedPerS    int64  `json:"asked_per_s"`
	SteadyS      figure `json:"steady_s"`
	ReadingsPerS figure `json:"readings_per_s"`
	BytesPerS    figure `json:"bytes_per_s"`
	ScansPerS    figure `json:"scans_per_s"`
	waitFigures

	// These are nil without a steady phase.
	KeptUp     *bool `json:"kept_up"`
	LimitsHeld *bool `json:"limits_held"`
	DebtGrew   *bool `json:"debt_grew"` // Also nil if the phase was too short to tell.

	PeakDebtBytes     figure `json:"peak_debt_bytes"`
	MaxFilesPerRead   figure `json:"max_files_per_read"`
	MaxFilesPerTablet figure `json:"max_files_per_tablet"`

	SteadyCPUSPerMillion figure `json:"steady_cpu_s_per_million"`
	ServerCores          figure `json:"server_cores"`
	ClientCPUSPerMillion figure `json:"client_cpu_s_per_million"`
	ClientCores          figure `json:"client_cores"`
	ClientLatenessP99    figure `json:"client_lateness_p99_ms"`
}

type waitFigures struct {
	Batches    int64  `json:"batches"`
	BatchP50   figure `json:"batch_p50_ms"`
	BatchP99   figure `json:"batch_p99_ms"`
	BatchP999  figure `json:"batch_p999_ms"`
	BatchWorst figure `json:"batch_worst_ms"`
	Scans      int64  `json:"scans"`
	ScanP50    figure `json:"scan_p50_ms"`
	ScanP99    figure `json:"scan_p99_ms"`
	ScanP999   figure `json:"scan_p999_ms"`
	ScanWorst  figure `json:"scan_worst_ms"`
}

// String lays the report out for people.
func (r *fleetReport) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "  %-26s "+format+"\n", append([]any{label}, args...)...)
	}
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
	fmt.Fprintf(&b, "\nfleet: %s devices, %s rows, %s API, %d tablets, seed %d\n\n",
		humanize.Comma(int64(r.Devices)), rows, r.API, r.Tablets, r.Seed)
	line("fill", "%v readings/s for %v s", r.FillReadingsPerS, r.FillS)
	line("steady", "%v readings/s (%s) and %v scans/s for %v s", r.ReadingsPerS, asked, r.ScansPerS, r.SteadyS)
	line("settle", "%v s", r.SettleS)
	b.WriteString("\n")
	line("waits, ms", waits, "p50", "p99", "p99.9", "worst")
	line("  "+call, waits, r.BatchP50, r.BatchP99, r.BatchP999, r.BatchWorst)
	line("  day scan", waits, r.ScanP50, r.ScanP99, r.ScanP999, r.ScanWorst)
	line("  day scan, no writes", waits, r.IdleScanP50, r.IdleScanP99, r.IdleScanP999, r.IdleScanWorst)
	b.WriteString("\n")
	line("cluster CPU", "%v s per million readings; %v cores when steady", r.CPUSPerMillion, r.ServerCores)
	line("load generator CPU", "%v s per million readings; %v cores when steady", r.ClientCPUSPerMillion, r.ClientCores)
	line("peak memory", "%v GiB; load generator %v GiB", r.PeakMemoryGiB, r.ClientPeakMemoryGiB)
	line("most files in one read", "%v", r.MaxFilesPerRead)
	line("written to disk", "%v bytes per byte ingested, all copies", r.DiskBytesPerByte)
	line("stored", "%v bytes per reading and copy", r.StoredBytesPerReading)
	r.describeVariants(line)
	b.WriteString("\n")
	line("every answer right", "%s", yesNo(&r.OK))
	line("kept up with the schedule", "%s", yesNo(r.KeptUp))
	line("latency limits held", "%s (p99: scan %v, batch %v)", yesNo(r.LimitsHeld), scanP99Limit, batchP99Limit)
	line("merging debt grew", "%s", yesNo(r.DebtGrew))
	return b.String()
}

func (r *fleetReport) describeVariants(line func(label, format string, args ...any)) {
	if r.ZstdBytesPerReading.known() {
		line("zstd level 1", "%v bytes per reading", r.ZstdBytesPerReading)
	}
	if r.RowsReadBack.known() {
		line("read back", "%v rows", r.RowsReadBack)
	}
	if r.LoneWriteP50.known() {
		line("a lone write", "p50 %v ms, p99 %v ms", r.LoneWriteP50, r.LoneWriteP99)
	}
	if c := r.Cold; c != nil {
		line("cached", "at most %v%% of the stored data, %v%% on average", 100*c.PeakCachedShare, 100*c.MeanCachedShare)
	}
	if r.Long != nil {
		l := r.Long.Levelled
		line("levelled off", "files per read %s, debt %s, memory %s, disk %s", yesNo(l.FilesPerRead), yesNo(l.Debt), yesNo(l.Memory), yesNo(l.Disk))
	}
	if d := r.Disturb; d != nil {
		line(d.Kind, "%s; it lasted %v s", d.What, d.LastedS)
		line("  p99, calm and then not", "batch %v and %v ms; scan %v and %v ms", d.Calm.BatchP99, d.Disturbed.BatchP99, d.Calm.ScanP99, d.Disturbed.ScanP99)
		return
	}
	for _, s := range r.Steps {
		line("step at "+humanize.Comma(s.AskedPerS), "%v readings/s; p99: batch %v ms, scan %v ms; limits held: %s; debt grew: %s",
			s.ReadingsPerS, s.BatchP99, s.ScanP99, yesNo(s.LimitsHeld), yesNo(s.DebtGrew))
	}
}

func yesNo(b *bool) string {
	switch {
	case b == nil:
		return "-"
	case *b:
		return "yes"
	}
	return "no"
}
