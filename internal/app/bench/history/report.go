package history

import (
	"github.com/terntables/tern/internal/app/bench/report"
)

// Report is the result of a run. docs/developing/workload.md defines its keys.
type Report struct {
	OK       bool   `json:"ok"`
	Seed     uint64 `json:"seed"`
	Days     int    `json:"days"`
	KeepDays int    `json:"keep_days"`
	Tablets  int    `json:"tablets"`
	Readings int64  `json:"readings"`

	RewritesPerByte  report.Figure `json:"rewrites_per_byte"`
	PeakSpaceRatio   report.Figure `json:"peak_space_ratio"`
	WorstDayRewrites report.Figure `json:"worst_day_rewrites"`
	PeakDaysOnNodes  report.Figure `json:"peak_days_on_nodes"`

	MaxFilesPerRead      int           `json:"max_files_per_read"`
	MeanFilesPerRead     report.Figure `json:"mean_files_per_read"`
	FilesPerPointRead    report.Figure `json:"files_per_point_read"`
	MaxFilesPerPointRead int           `json:"max_files_per_point_read"`
	MaxSlicesPerTablet   int           `json:"max_slices_per_tablet"`
	ScanP50              report.Figure `json:"scan_p50_ms"`
	GetP50               report.Figure `json:"get_p50_ms"`

	StoredBytesPerReading report.Figure `json:"stored_bytes_per_reading"`
	RowsChecked           int64         `json:"rows_checked"`
	Seconds               report.Figure `json:"seconds"`
	WorstLagDays          report.Figure `json:"worst_lag_days"`
}

func (r *run) result() *Report {
	ingested := float64(r.sent) * r.bytesPerReading
	merged := r.samples[len(r.samples)-1].mergedBytes - r.samples[0].mergedBytes
	out := &Report{
		OK: true, Seed: r.Seed, Days: r.days, KeepDays: r.keepDays, Tablets: r.tablets, Readings: r.sent,

		RewritesPerByte:  report.Figure(float64(merged) / ingested),
		PeakSpaceRatio:   peakSpace(r.samples, r.bytesPerReading),
		WorstDayRewrites: report.Figure(float64(worstDay(r.samples, r.stepsPerDay)) / (ingested / float64(r.days))),

		MaxFilesPerRead:      r.scanFiles.most,
		MeanFilesPerRead:     r.scanFiles.mean(),
		FilesPerPointRead:    r.pointFiles.mean(),
		MaxFilesPerPointRead: r.pointFiles.most,
		MaxSlicesPerTablet:   r.mostSlices,

		StoredBytesPerReading: report.Figure(r.bytesPerReading),
		RowsChecked:           r.rowsChecked,
		Seconds:               report.Seconds(r.elapsed),
		WorstLagDays:          report.Figure(r.mostLag.Seconds() / r.daySeconds),
	}
	for _, s := range r.samples {
		out.PeakDaysOnNodes = max(out.PeakDaysOnNodes, report.Figure(float64(s.nodeBytes)/(ingested/float64(r.days))))
	}
	out.ScanP50, _, _, _ = report.Percentiles(r.scans.Summary())
	out.GetP50, _, _, _ = report.Percentiles(r.gets.Summary())
	return out
}

func (f files) mean() report.Figure { return report.Figure(f.total) / report.Figure(f.reads) }

// peakSpace returns the highest ratio of stored to live bytes after the first expiry.
func peakSpace(samples []sample, bytesPerReading float64) report.Figure {
	peak := report.Unmeasured
	for _, s := range samples {
		ratio := report.Figure(float64(s.fileBytes) / (float64(s.liveReadings) * bytesPerReading))
		if s.expiring && (!peak.Known() || ratio > peak) {
			peak = ratio
		}
	}
	return peak
}

// worstDay returns the most that was compacted between two samples a day apart, or just over.
func worstDay(samples []sample, stepsPerDay int) (most int64) {
	first := 0
	for _, s := range samples {
		for first+1 < len(samples) && samples[first+1].step <= s.step-stepsPerDay {
			first++
		}
		most = max(most, s.mergedBytes-samples[first].mergedBytes)
	}
	return most
}

func (r *Report) String() string {
	var page report.Page
	page.Title("history: %d days under a rule of %d, %d tablets, seed %d", r.Days, r.KeepDays, r.Tablets, r.Seed)
	page.Line("rewrites of each byte", "%v", r.RewritesPerByte)
	page.Line("worst day", "%v days' ingest compacted", r.WorstDayRewrites)
	page.Line("peak space", "%v times the live data", r.PeakSpaceRatio)
	page.Line("on the storage nodes", "at most %v days' ingest", r.PeakDaysOnNodes)
	page.Line("scan of the last day", "at most %d files, mean %v; p50 %v ms", r.MaxFilesPerRead, r.MeanFilesPerRead, r.ScanP50)
	page.Line("read of one row", "at most %d files, mean %v; p50 %v ms", r.MaxFilesPerPointRead, r.FilesPerPointRead, r.GetP50)
	page.Line("most slices in a tablet", "%d", r.MaxSlicesPerTablet)
	page.Gap()
	page.Line("readings", "%v, of %v stored bytes each", report.Figure(r.Readings), r.StoredBytesPerReading)
	page.Line("rows checked", "%v", report.Figure(r.RowsChecked))
	page.Line("time", "%v s, at most %v days behind the clock", r.Seconds, r.WorstLagDays)
	return page.String()
}
