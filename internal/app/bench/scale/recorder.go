package scale

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/app/bench/report"
)

// second is what was answered in one second of the generators' clocks.
type second struct {
	Unix       int64         `json:"unix"`
	Readings   int64         `json:"readings"`
	BatchWorst report.Figure `json:"batch_worst_ms"`
	Scans      int64         `json:"scans"`
	ScanWorst  report.Figure `json:"scan_worst_ms"`
}

// tally is how some traffic went from second to second, and what of it failed.
type tally struct {
	FailedBatches int      `json:"failed_batches"` // Each was sent again until it was acknowledged.
	FailedScans   int      `json:"failed_scans"`
	FirstFailure  string   `json:"first_failure,omitempty"`
	Series        []second `json:"series"` // In order. A second with no answer is left out.
}

func (t *tally) add(other tally) {
	t.FailedBatches, t.FailedScans = t.FailedBatches+other.FailedBatches, t.FailedScans+other.FailedScans
	t.FirstFailure = cmp.Or(t.FirstFailure, other.FirstFailure)
	for _, s := range other.Series {
		i, found := slices.BinarySearchFunc(t.Series, s.Unix, func(s second, unix int64) int { return cmp.Compare(s.Unix, unix) })
		if !found {
			t.Series = slices.Insert(t.Series, i, second{Unix: s.Unix})
		}
		sum := &t.Series[i]
		sum.Readings, sum.Scans = sum.Readings+s.Readings, sum.Scans+s.Scans
		sum.BatchWorst, sum.ScanWorst = max(sum.BatchWorst, s.BatchWorst), max(sum.ScanWorst, s.ScanWorst)
	}
}

// recorder keeps a tally. It is safe for concurrent use.
type recorder struct {
	mu    sync.Mutex
	tally tally
}

func (r *recorder) add(t tally) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tally.add(t)
}

func (r *recorder) batch(due time.Time, readings int64) {
	r.add(tally{Series: []second{{Unix: time.Now().Unix(), Readings: readings, BatchWorst: report.Millis(time.Since(due))}}})
}

func (r *recorder) scan(_ time.Time, wait time.Duration) {
	r.add(tally{Series: []second{{Unix: time.Now().Unix(), Scans: 1, ScanWorst: report.Millis(wait)}}})
}

func (r *recorder) failedBatch(err error) { r.add(tally{FailedBatches: 1, FirstFailure: err.Error()}) }

func (r *recorder) failedScan(err error) { r.add(tally{FailedScans: 1, FirstFailure: err.Error()}) }

// take returns the tally, and begins another.
func (r *recorder) take() (t tally) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t, r.tally = r.tally, t
	return t
}
