package scenario

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/rpc/certs"
)

// scrapeTimeout keeps a frozen node from holding up a run.
const scrapeTimeout = time.Second

// Scrape returns a node's metrics by name, or none if it does not answer.
func Scrape(ctx context.Context, c tern.Credentials, addr string) map[string]*dto.MetricFamily {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, certs.Scheme(c.TLS)+"://"+addr+"/metrics", nil)
	if err != nil {
		return nil
	}
	if c.TLS != nil {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := new(http.Transport{DisableKeepAlives: true, TLSClientConfig: c.TLS}).RoundTrip(request)
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	return families
}

// SyncsByNode has, for each storage node that answered, how long its disk has taken to sync logs since it started.
type SyncsByNode map[string]*dto.Histogram

// Syncs asks the storage nodes, if they are known.
func (r *Rig) Syncs(ctx context.Context) SyncsByNode {
	if r.Manifest == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	byNode := SyncsByNode{}
	for _, node := range r.Manifest.WithRole(local.Store) {
		for _, m := range Scrape(ctx, r.Credentials, node.HTTP)["tern_store_log_sync_seconds"].GetMetric() {
			byNode[node.Name] = m.GetHistogram()
		}
	}
	return byNode
}

// Since leaves out the nodes that did not answer both times, or whose counts have gone back.
func (now SyncsByNode) Since(before SyncsByNode) (all Syncs) {
	for name, h := range now {
		earlier := before[name]
		if len(earlier.GetBucket()) != len(h.GetBucket()) || earlier.GetSampleCount() > h.GetSampleCount() {
			continue
		}
		node := Syncs{h.GetSampleSum() - earlier.GetSampleSum(), map[float64]float64{}}
		for i, b := range h.GetBucket() {
			node.within[b.GetUpperBound()] = float64(b.GetCumulativeCount()) - float64(earlier.GetBucket()[i].GetCumulativeCount())
		}
		all.Add(node)
	}
	return all
}

// Syncs is a histogram of times in seconds. The zero value is empty, and its times are NaN.
type Syncs struct {
	seconds float64
	within  map[float64]float64 // How many took no longer than each bound. The last is infinite.
}

// Add adds other's to s.
func (s *Syncs) Add(other Syncs) {
	if s.seconds += other.seconds; s.within == nil {
		s.within = map[float64]float64{}
	}
	for bound, n := range other.within {
		s.within[bound] += n
	}
}

// Count returns how many there were.
func (s *Syncs) Count() float64 { return s.within[math.Inf(1)] }

// Mean returns their mean time.
func (s *Syncs) Mean() float64 { return s.seconds / s.Count() }

// Within returns the lowest bound that a share of them kept to.
func (s *Syncs) Within(share float64) float64 {
	for _, bound := range slices.Sorted(maps.Keys(s.within)) {
		if n := s.within[bound]; n > 0 && n >= share*s.Count() {
			return bound
		}
	}
	return math.NaN()
}
