package bench

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// overloadReport is the result of `tern bench overload`. docs/workload.md defines each key.
type overloadReport struct {
	OK       bool   `json:"ok"`
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Keys     string `json:"keys"`
	Pushback bool   `json:"pushback"`

	AskedPerS       figure `json:"asked_per_s"`
	HeldS           figure `json:"held_s"`
	NeededBytesPerS figure `json:"compaction_needed_bytes_per_s"`
	MergedBytesPerS figure `json:"compaction_held_bytes_per_s"`

	MaxFilesPerRead   int    `json:"max_files_per_read"`
	MaxFilesPerTablet int    `json:"max_files_per_tablet"`
	FilesPerPointRead figure `json:"files_per_point_read"`
	ScanP50           figure `json:"scan_p50_ms"`
	CalmScanP50       figure `json:"calm_scan_p50_ms"`
	ScanP99           figure `json:"scan_p99_ms"`
	CalmScanP99       figure `json:"calm_scan_p99_ms"`
	ReleasedScanP99   figure `json:"released_scan_p99_ms"`
	GetP99            figure `json:"get_p99_ms"`
	CalmGetP99        figure `json:"calm_get_p99_ms"`

	WorstWriteMs figure  `json:"worst_write_ms"`
	WorstBatchMs figure  `json:"batch_worst_ms"`
	Refusals     int64   `json:"refusals"`
	ReadingsPerS figure  `json:"readings_per_s"`
	SawTeeth     int     `json:"saw_teeth"`
	Roughness    figure  `json:"roughness"`
	FullRateS    figure  `json:"full_rate_s"`
	Accepted     []int64 `json:"accepted_per_s"`
}

func (r *overloadRun) report() *overloadReport {
	series, heldFor := r.answers.acknowledged, int(r.seconds)
	series = append(series, make([]int64, max(0, heldFor-len(series)))...)
	scans, calmScans, gets := r.held.scans.Waits.Summary(), r.before.scans.Waits.Summary(), r.held.gets.Waits.Summary()
	out := &overloadReport{
		OK: true, Scenario: "overload", Seed: r.traffic.seed, Keys: r.keys, Pushback: r.pushback,
		AskedPerS: figure(r.traffic.rate), HeldS: figure(r.seconds), NeededBytesPerS: figure(r.needed),
		MergedBytesPerS: figure(r.held.backlog[len(r.held.backlog)-1].mergedBytes-r.held.backlog[0].mergedBytes) / figure(r.seconds),

		FilesPerPointRead: figure(r.held.gets.Files) / figure(gets.Count),
		ScanP50:           ms(scans.P50),
		CalmScanP50:       ms(calmScans.P50),
		ScanP99:           ms(scans.P99),
		CalmScanP99:       ms(calmScans.P99),
		ReleasedScanP99:   ms(r.after.scans.Waits.Summary().P99),
		GetP99:            ms(gets.P99),
		CalmGetP99:        ms(r.before.gets.Waits.Summary().P99),

		WorstWriteMs: ms(r.answers.waits.Summary().Worst),
		WorstBatchMs: ms(r.held.writes.Waits.Summary().Worst),
		Refusals:     r.answers.refused,
		ReadingsPerS: figure(mean(series[:heldFor])),
		SawTeeth:     sawTeeth(series[:heldFor]),
		Roughness:    roughness(series[:heldFor]),
		FullRateS:    secondsToReach(series[heldFor:], r.traffic.rate),
		Accepted:     series,
	}
	for _, p := range []*overloadPhase{&r.before, &r.held, &r.after} {
		out.MaxFilesPerRead = max(out.MaxFilesPerRead, p.scans.MostFiles, p.gets.MostFiles)
		for _, b := range p.backlog {
			out.MaxFilesPerTablet = max(out.MaxFilesPerTablet, b.mostFiles)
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
func roughness(series []int64) figure {
	const reach = 5
	var sum float64
	for i := reach; i+reach < len(series); i++ {
		median := slices.Sorted(slices.Values(series[i-reach : i+reach+1]))[reach]
		sum += math.Abs(float64(series[i]-median)) / float64(max(series[i], median, 1))
	}
	return figure(sum / float64(max(len(series)-2*reach, 0)))
}

// secondsToReach returns the end of the first second, of a window of them, in
// each of which nearly all of rate was accepted.
func secondsToReach(series []int64, rate float64) figure {
	const nearly = 0.9
	for i := window; i <= len(series); i++ {
		if float64(slices.Min(series[i-window:i])) >= nearly*rate {
			return figure(i - window + 1)
		}
	}
	return unmeasured
}

// rateLine draws a series in about a line's width, with full as its top.
func rateLine(series []int64, full float64) string {
	const width = 70
	var line []rune
	bars := []rune("▁▂▃▄▅▆▇█")
	for part := range slices.Chunk(series, 1+len(series)/width) {
		line = append(line, bars[int(min(mean(part)/full, 1)*float64(len(bars)-1)+0.5)])
	}
	return string(line)
}

// String lays the report out for people.
func (r *overloadReport) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "  %-26s "+format+"\n", append([]any{label}, args...)...)
	}
	fmt.Fprintf(&b, "\noverload: %s keys, pushback %t, seed %d\n\n", r.Keys, r.Pushback, r.Seed)
	line("compaction", "needs %v bytes/s, and had %v for %v s", r.NeededBytesPerS, r.MergedBytesPerS, r.HeldS)
	line("most files", "%d in one read; %d over one row", r.MaxFilesPerRead, r.MaxFilesPerTablet)
	line("files per point read", "%v", r.FilesPerPointRead)
	line("scan p99", "%v ms (calm: %v; released: %v)", r.ScanP99, r.CalmScanP99, r.ReleasedScanP99)
	line("longest without an answer", "%v ms", r.WorstWriteMs)
	line("accepted while held", "%v readings/s of %v; %d saw teeth; roughness %v", r.ReadingsPerS, r.AskedPerS, r.SawTeeth, r.Roughness)
	line("  held, then released", "%s", rateLine(r.Accepted, float64(r.AskedPerS)))
	line("back at full rate", "after %v s", r.FullRateS)
	line("every answer right", "%s", yesNo(&r.OK))
	return b.String()
}
