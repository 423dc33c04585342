// Package report is what the scenarios' results are made of: figures that may be
// missing, and their layout for people.
package report

import (
	"math"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/app/bench/load"
)

// Figure is a measurement. One that could not be taken is NaN or infinite, as
// arithmetic on a missing one leaves it, and is written as null.
type Figure float64

// Unmeasured is the Figure that could not be taken.
var Unmeasured = Figure(math.NaN())

// Known reports whether f was measured.
func (f Figure) Known() bool { return !math.IsNaN(float64(f)) && !math.IsInf(float64(f), 0) }

// MarshalJSON keeps three decimals.
func (f Figure) MarshalJSON() ([]byte, error) {
	if !f.Known() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(f)*1000)/1000, 'f', -1, 64), nil
}

// String keeps at least three digits.
func (f Figure) String() string {
	switch v := float64(f); {
	case !f.Known():
		return "-"
	case v >= 100 || v == math.Trunc(v):
		return humanize.Comma(int64(math.Round(v)))
	case v >= 10:
		return strconv.FormatFloat(v, 'f', 1, 64)
	default:
		return strconv.FormatFloat(v, 'f', 2, 64)
	}
}

// Seconds returns d in seconds.
func Seconds(d time.Duration) Figure { return Figure(d.Seconds()) }

// Millis returns d in milliseconds.
func Millis(d time.Duration) Figure { return Figure(d.Seconds() * 1000) }

// Percentiles returns p50, p99, p99.9 and the worst of some waits, in milliseconds.
func Percentiles(s load.Summary) (p50, p99, p999, worst Figure) {
	if s.Count == 0 {
		return Unmeasured, Unmeasured, Unmeasured, Unmeasured
	}
	return Millis(s.P50), Millis(s.P99), Millis(s.P999), Millis(s.Worst)
}

// Waits are the figures of the batches and scans in some stretch of time.
type Waits struct {
	Batches    int64  `json:"batches"`
	BatchP50   Figure `json:"batch_p50_ms"`
	BatchP99   Figure `json:"batch_p99_ms"`
	BatchP999  Figure `json:"batch_p999_ms"`
	BatchWorst Figure `json:"batch_worst_ms"`
	Scans      int64  `json:"scans"`
	ScanP50    Figure `json:"scan_p50_ms"`
	ScanP99    Figure `json:"scan_p99_ms"`
	ScanP999   Figure `json:"scan_p999_ms"`
	ScanWorst  Figure `json:"scan_worst_ms"`
}

// NewWaits sums up two histograms.
func NewWaits(batches, scans *load.Waits) Waits {
	b, s := batches.Summary(), scans.Summary()
	out := Waits{Batches: b.Count, Scans: s.Count}
	out.BatchP50, out.BatchP99, out.BatchP999, out.BatchWorst = Percentiles(b)
	out.ScanP50, out.ScanP99, out.ScanP999, out.ScanWorst = Percentiles(s)
	return out
}
