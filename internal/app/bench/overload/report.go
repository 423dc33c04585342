package overload

import (
	"math"
	"slices"

	"github.com/terntables/tern/internal/app/bench/report"
)

// result is the result of `tern bench overload`. docs/developing/workload.md defines each key.
type result struct {
	OK       bool   `json:"ok"`
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Keys     string `json:"keys"`
	Pushback bool   `json:"pushback"`

	AskedPerS       report.Figure `json:"asked_per_s"`
	HeldS           report.Figure `json:"held_s"`
	NeededBytesPerS report.Figure `json:"compaction_needed_bytes_per_s"`
	MergedBytesPerS report.Figure `json:"compaction_held_bytes_per_s"`

	MaxFilesPerRead   int           `json:"max_files_per_read"`
	MaxFilesPerTablet int           `json:"max_files_per_tablet"`
	FilesPerPointRead report.Figure `json:"files_per_point_read"`
	ScanP50           report.Figure `json:"scan_p50_ms"`
	CalmScanP50       report.Figure `json:"calm_scan_p50_ms"`
	ScanP99           report.Figure `json:"scan_p99_ms"`
	CalmScanP99       report.Figure `json:"calm_scan_p99_ms"`
	ReleasedScanP99   report.Figure `json:"released_scan_p99_ms"`
	GetP99            report.Figure `json:"get_p99_ms"`
	CalmGetP99        report.Figure `json:"calm_get_p99_ms"`

	WorstWriteMs report.Figure `json:"worst_write_ms"`
	WorstBatchMs report.Figure `json:"batch_worst_ms"`
	Refusals     int64         `json:"refusals"`
	ReadingsPerS report.Figure `json:"readings_per_s"`
	SawTeeth     int           `json:"saw_teeth"`
	Roughness    report.Figure `json:"roughness"`
	FullRateS    report.Figure `json:"full_rate_s"`
	Accepted     []int64       `json:"accepted_per_s"`
}

func (r *run) result() *result {
	series, heldFor := r.answers.acknowledged, int(r.seconds)
	series = append(series, make([]int64, max(0, heldFor-len(series)))...)
	scans, calmScans, gets := r.held.Scans.Waits.Summary(), r.before.Scans.Waits.Summary(), r.held.gets.Waits.Summary()
	out := &result{
		OK: true, Scenario: "overload", Seed: r.Seed, Keys: r.keys, Pushback: r.pushback,
		AskedPerS: report.Figure(r.traffic.Rate), HeldS: report.Figure(r.seconds), NeededBytesPerS: report.Figure(r.needed),
		MergedBytesPerS: report.Figure(r.held.backlog[len(r.held.backlog)-1].MergedBytes-r.held.backlog[0].MergedBytes) / report.Figure(r.seconds),

		FilesPerPointRead: report.Figure(r.held.gets.Files) / report.Figure(gets.Count),
		ScanP50:           report.Millis(scans.P50),
		CalmScanP50:       report.Millis(calmScans.P50),
		ScanP99:           report.Millis(scans.P99),
		CalmScanP99:       report.Millis(calmScans.P99),
		ReleasedScanP99:   report.Millis(r.after.Scans.Waits.Summary().P99),
		GetP99:            report.Millis(gets.P99),
		CalmGetP99:        report.Millis(r.before.gets.Waits.Summary().P99),

		WorstWriteMs: report.Millis(r.answers.waits.Summary().Worst),
		WorstBatchMs: report.Millis(r.held.Writes.Waits.Summary().Worst),
		Refusals:     r.answers.refused,
		ReadingsPerS: report.Figure(mean(series[:heldFor])),
		SawTeeth:     sawTeeth(series[:heldFor]),
		Roughness:    roughness(series[:heldFor]),
		FullRateS:    secondsToReach(series[heldFor:], r.traffic.Rate),
		Accepted:     series,
	}
	for _, p := range []*phase{&r.before, &r.held, &r.after} {
		out.MaxFilesPerRead = max(out.MaxFilesPerRead, p.Scans.MostFiles, p.gets.MostFiles)
		for _, b := range p.backlog {
			out.MaxFilesPerTablet = max(out.MaxFilesPerTablet, b.MostFiles)
		}
	}
	return out
}

func mean(series []int64) float64 {
	var sum int64
	for _, n := range series {
		sum += n
	}
	return float64(sum) / float64(len(series))
}

// window is how many seconds are averaged, so that one late answer is not a dip.
const window = 3

// sawTeeth counts the times that the rate fell to under half of a peak and then
// rose to over twice its low.
func sawTeeth(series []int64) (teeth int) {
	extreme, falling := 0.0, false
	for i := window; i <= len(series); i++ {
		switch rate := mean(series[i-window : i]); {
		case falling && rate > 2*extreme:
			teeth, extreme, falling = teeth+1, rate, false
		case falling || rate < extreme/2:
			extreme, falling = min(extreme, rate), true
		default:
			extreme = max(extreme, rate)
		}
	}
	return teeth
}

// roughness is how far, on average, a second strays from the median of those
// around it, as a share of that or of itself. A slope or a step has none.
func roughness(series []int64) report.Figure {
	const reach = 5
	var sum float64
	for i := reach; i+reach < len(series); i++ {
		median := slices.Sorted(slices.Values(series[i-reach : i+reach+1]))[reach]
		sum += math.Abs(float64(series[i]-median)) / float64(max(series[i], median, 1))
	}
	return report.Figure(sum / float64(max(len(series)-2*reach, 0)))
}

// secondsToReach returns the end of the first second, of a window of them, in
// each of which nearly all of rate was accepted.
func secondsToReach(series []int64, rate float64) report.Figure {
	const nearly = 0.9
	for i := window; i <= len(series); i++ {
		if float64(slices.Min(series[i-window:i])) >= nearly*rate {
			return report.Figure(i - window + 1)
		}
	}
	return report.Unmeasured
}

// rateLine draws a series in about a line's width, with full as its top.
func rateLine(series []int64, full float64) string {
	const width = 70
	var means []float64
	for part := range slices.Chunk(series, 1+len(series)/width) {
		means = append(means, mean(part))
	}
	return report.Sparkline(means, 0, full)
}

// String lays the report out for people.
func (r *result) String() string {
	var page report.Page
	page.Title("overload: %s keys, pushback %t, seed %d", r.Keys, r.Pushback, r.Seed)
	page.Line("compaction", "needs %v bytes/s, and had %v for %v s", r.NeededBytesPerS, r.MergedBytesPerS, r.HeldS)
	page.Line("most files", "%d in one read; %d over one row", r.MaxFilesPerRead, r.MaxFilesPerTablet)
	page.Line("files per point read", "%v", r.FilesPerPointRead)
	page.Line("scan p99", "%v ms (calm: %v; released: %v)", r.ScanP99, r.CalmScanP99, r.ReleasedScanP99)
	page.Line("longest without an answer", "%v ms", r.WorstWriteMs)
	page.Line("accepted while held", "%v readings/s of %v; %d saw teeth; roughness %v", r.ReadingsPerS, r.AskedPerS, r.SawTeeth, r.Roughness)
	page.Line("  held, then released", "%s", rateLine(r.Accepted, float64(r.AskedPerS)))
	page.Line("back at full rate", "after %v s", r.FullRateS)
	page.Line("every answer right", "%s", report.YesNo(&r.OK))
	return page.String()
}
