package load

import (
	"cmp"
	"encoding/json"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Waits is a histogram of how long requests took, right to three digits. The
// zero value is empty, and it is safe for concurrent use.
type Waits struct {
	mu     sync.Mutex
	micros *hdrhistogram.Histogram
	worst  time.Duration
	// slowest is the longest from sending to answer. Where it is far below worst, the
	// store did not stand still, but took less than it was offered.
	slowest time.Duration
}

// longestWait is where the histogram ends. Only the worst wait can go beyond it.
const longestWait = 24 * time.Hour

// Add records one wait.
func (w *Waits) Add(wait time.Duration) { w.add(wait, wait, 1) }

func (w *Waits) addMany(wait time.Duration, n int64) {
	if n > 0 {
		w.add(wait, wait, n)
	}
}

func (w *Waits) add(wait, fromSending time.Duration, n int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.micros == nil {
		w.micros = newHistogram()
	}
	w.worst, w.slowest = max(w.worst, wait), max(w.slowest, fromSending)
	_ = w.micros.RecordValues(min(max(wait, 0), longestWait).Microseconds(), n) // It is in range.
}

// since records a request that has just been answered, and tells a listener if there is one.
func (w *Waits) since(due, sent time.Time, listener func(time.Time, time.Duration)) {
	wait := time.Since(due)
	w.add(wait, wait-sent.Sub(due), 1)
	if listener != nil {
		listener(due, wait)
	}
}

// Merge adds the waits of other. Neither may be in use meanwhile.
func (w *Waits) Merge(other *Waits) {
	if other.micros == nil {
		return
	}
	if w.micros == nil {
		w.micros = newHistogram()
	}
	w.micros.Merge(other.micros)
	w.worst, w.slowest = max(w.worst, other.worst), max(w.slowest, other.slowest)
}

// encodedWaits is how Waits pass between processes.
type encodedWaits struct {
	Micros         []byte
	Worst, Slowest time.Duration
}

// MarshalJSON implements json.Marshaler.
func (w *Waits) MarshalJSON() ([]byte, error) {
	micros, err := cmp.Or(w.micros, newHistogram()).Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(encodedWaits{micros, w.worst, w.slowest})
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Waits) UnmarshalJSON(data []byte) error {
	var e encodedWaits
	err := json.Unmarshal(data, &e)
	if w.worst, w.slowest = e.Worst, e.Slowest; err == nil {
		w.micros, err = hdrhistogram.Decode(e.Micros)
	}
	return err
}

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, longestWait.Microseconds(), 3)
}

// SlowestCall returns the longest that a request took from when it was sent.
func (w *Waits) SlowestCall() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.slowest
}

// Summary is the outline of some Waits.
type Summary struct {
	Count                        int64
	P50, P99, P999, P9995, Worst time.Duration
}

// Summary returns the outline of the waits so far.
func (w *Waits) Summary() Summary {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.micros == nil {
		return Summary{}
	}
	at := func(percent float64) time.Duration {
		return min(time.Duration(w.micros.ValueAtPercentile(percent))*time.Microsecond, w.worst)
	}
	return Summary{w.micros.TotalCount(), at(50), at(99), at(99.9), at(99.95), w.worst}
}
