// Package metrics is the two shapes in which nodes publish figures to Prometheus:
// timed calls, and values read at the moment of a scrape. Labels come from the program, but
// for a bounded number of tables' names: never from a key, a tablet or a caller. docs/operating/monitoring.md lists them all.
//
// Wherever a prometheus.Registerer is taken, nil publishes nothing.
package metrics

import (
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/terntables/tern/internal/base/errs"
)

// bounds are those of every histogram, in seconds. The limits that Tern is held to
// are among them, so that an alert on one needs no interpolation.
var bounds = [...]float64{.00025, .0005, .001, .002, .003, .005, .0075, .01, .015, .025, .05, .1, .25, .5, 1, 2.5, 10, 60}

// NewDurations returns a histogram of seconds.
func NewDurations(to prometheus.Registerer, name, help string) prometheus.Histogram {
	return promauto.With(to).NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: bounds[:]})
}

// Calls times the calls that a node answers. A method has a histogram once it has been called.
type Calls struct {
	seconds  *prometheus.HistogramVec
	errors   *prometheus.CounterVec
	byMethod sync.Map // Of prometheus.Histogram. A look-up in seconds would take a lock.
}

// NewCalls publishes PREFIX_seconds and PREFIX_errors_total.
func NewCalls(to prometheus.Registerer, prefix string) *Calls {
	return &Calls{
		seconds: promauto.With(to).NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "_seconds", Help: "How long calls took to answer.", Buckets: bounds[:],
		}, []string{"method"}),
		errors: promauto.With(to).NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "_errors_total", Help: "Calls that ended in an error.",
		}, []string{"method", "error"}),
	}
}

// Expect publishes a zero for each failure that a method may have. Prometheus sees only how a counter rises,
// so it would miss the errors with which one first appeared.
func (c *Calls) Expect(method string, failures ...string) {
	for _, failure := range failures {
		c.errors.WithLabelValues(method, failure)
	}
}

// ExpectNative is Expect for the methods of an rpc.Server.
func (c *Calls) ExpectNative(methods []string) *Calls {
	for _, method := range methods {
		c.Expect(method, busy, elsewhere, refused, failed)
	}
	return c
}

// The failures of native calls.
const busy, elsewhere, refused, failed = "busy", "elsewhere", "refused", "failed"

// Observe counts a call to one of the node's own methods. Its failure is empty, or one of a few words.
func (c *Calls) Observe(method string, took time.Duration, failure string) {
	c.histogram(method).Observe(took.Seconds())
	if failure != "" {
		c.errors.WithLabelValues(method, failure).Inc()
	}
}

// ObserveNative is Observe for rpc.Server.
func (c *Calls) ObserveNative(method string, took time.Duration, err error) {
	if err == nil {
		c.Observe(method, took, "")
		return
	}
	switch kind := errs.KindOf(err); {
	case kind == errs.Busy:
		c.Observe(method, took, busy)
	case kind.Retryable():
		c.Observe(method, took, elsewhere)
	case kind.Final():
		c.Observe(method, took, refused)
	default:
		c.Observe(method, took, failed)
	}
}

func (c *Calls) histogram(method string) prometheus.Histogram {
	h, ok := c.byMethod.Load(method)
	if !ok {
		h, _ = c.byMethod.LoadOrStore(method, c.seconds.WithLabelValues(method))
	}
	return h.(prometheus.Histogram)
}

// Times returns how long all calls of a method have taken.
func (c *Calls) Times(method string) (t Times) {
	var m dto.Metric
	_ = c.histogram(method).Write(&m) // It cannot fail.
	for i, b := range m.Histogram.Bucket {
		t[i] = int64(b.GetCumulativeCount())
	}
	t[len(bounds)] = int64(m.Histogram.GetSampleCount())
	return t
}

// Times counts the calls that took no longer than each of the bounds, and then all.
type Times [len(bounds) + 1]int64

// AddChange adds the calls that are in now and were not in before.
func (t *Times) AddChange(before, now Times) {
	for i := range t {
		t[i] += now[i] - before[i]
	}
}

// Quantile estimates, in seconds, the time that a share of the calls took at most.
// It is zero if there were none.
func (t *Times) Quantile(share float64) float64 {
	rank := share * float64(t[len(bounds)])
	var below, least float64
	for i, bound := range bounds {
		within := float64(t[i])
		if within >= rank {
			return least + (bound-least)*(rank-below)/max(within-below, 1)
		}
		below, least = within, bound
	}
	return least
}

// Report gives one value to a scrape. A name that ends in _total is a counter's, and any
// other a gauge's. There may be a label: its name, and then its value.
type Report func(name, help string, value float64, label ...string)

// AtScrape has read called at each scrape. So its values cost nothing in between.
func AtScrape(to prometheus.Registerer, read func(Report)) {
	if to != nil {
		to.MustRegister(reader(read))
	}
}

type reader func(Report)

// Describe says nothing, which lets the values come and go.
func (reader) Describe(chan<- *prometheus.Desc) {}

func (read reader) Collect(out chan<- prometheus.Metric) {
	read(func(name, help string, value float64, label ...string) {
		kind, half := prometheus.GaugeValue, len(label)/2
		if strings.HasSuffix(name, "_total") {
			kind = prometheus.CounterValue
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, label[:half], nil), kind, value, label[half:]...)
	})
}

// Flag returns 1 for true and 0 for false.
func Flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
