package scale

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/client"
)

const (
	// controlEvery is how often a witness tries the network, and its own clock.
	controlEvery = 25 * time.Millisecond
	// All generators together try the network as often as so many would. Their connections would otherwise be a load of their own.
	trippers = 4
	// slowestKept is how many scans a phase tells of, and how many batches.
	slowestKept = 3
)

// slowRequest is one scan or batch, with what might explain its time.
type slowRequest struct {
	Sent   time.Time     `json:"sent"`
	TookMs report.Figure `json:"took_ms"`

	// How long after it was sent it last made a connection, and was last told to try again.
	ConnectedMs report.Figure `json:"connected_ms"`
	RefusedMs   report.Figure `json:"refused_ms"`
	Refusal     string        `json:"refusal,omitempty"`

	// The controls: the worst of each while it was under way.
	RoundTripMs report.Figure `json:"round_trip_ms"`
	LagMs       report.Figure `json:"lag_ms"`
}

func (s slowRequest) String() string {
	return fmt.Sprintf("%v ms from %s: connected after %v, refused after %v %q; meanwhile a bare round trip took %v, and the generator lagged %v",
		s.TookMs, s.Sent.Format(clockTime), s.ConnectedMs, s.RefusedMs, s.Refusal, s.RoundTripMs, s.LagMs)
}

func slowest(requests []slowRequest) []slowRequest {
	slices.SortFunc(requests, func(a, b slowRequest) int { return cmp.Compare(b.TookMs, a.TookMs) })
	return requests[:min(len(requests), slowestKept)]
}

// witness is a load.Store that remembers its slowest requests. Beside them it times two
// things that no node has a part in, so that the machines can be told from the store.
type witness struct {
	load.Store

	mu             sync.Mutex // Guards the fields below.
	scans, batches []slowRequest
	trips, lags    []period
}

type period struct{ from, to time.Time }

// Scan implements load.Store.
func (w *witness) Scan(ctx context.Context, start, end []byte, check *fleet.Check) (int, error) {
	ctx, done := w.follow(ctx, &w.scans)
	defer done()
	return w.Store.Scan(ctx, start, end, check)
}

// NewBatch implements load.Store.
func (w *witness) NewBatch() load.Batch { return witnessed{w.Store, w}.NewBatch() }

// witnessed is another store whose batches a witness follows.
type witnessed struct {
	load.Store
	witness *witness
}

func (w witnessed) NewBatch() load.Batch { return witnessedBatch{w.Store.NewBatch(), w.witness} }

type witnessedBatch struct {
	load.Batch
	witness *witness
}

func (b witnessedBatch) Send(ctx context.Context) error {
	ctx, done := b.witness.follow(ctx, &b.witness.batches)
	defer done()
	return b.Batch.Send(ctx)
}

// follow returns the context for one request, and what to call at its end.
func (w *witness) follow(ctx context.Context, kept *[]slowRequest) (_ context.Context, done func()) {
	s := slowRequest{Sent: time.Now()}
	note := func(set func(report.Figure)) {
		w.mu.Lock()
		defer w.mu.Unlock()
		set(report.Millis(time.Since(s.Sent)))
	}
	ctx = client.WithTrace(ctx, client.Trace{Retrying: func(err error) { note(func(ms report.Figure) { s.RefusedMs, s.Refusal = ms, err.Error() }) }})
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ // Every net.Dialer heeds it.
		ConnectDone: func(_, _ string, _ error) { note(func(ms report.Figure) { s.ConnectedMs = ms }) },
	})
	return ctx, func() { note(func(ms report.Figure) { s.TookMs = ms; *kept = slowest(append(*kept, s)) }) }
}

// beside forgets what the witness has seen, and runs the controls for as long as a job does.
// A bare round trip is a connection to some server, which its kernel answers.
func (w *witness) beside(ctx context.Context, servers []local.Node, parts int, job scenario.Job) error {
	w.mu.Lock()
	w.scans, w.batches, w.trips, w.lags = nil, nil, nil, nil
	w.mu.Unlock()
	record := func(periods *[]period, from time.Time) {
		w.mu.Lock()
		defer w.mu.Unlock()
		*periods = append(*periods, period{from, time.Now()})
	}
	trip := func(ctx context.Context) error {
		defer record(&w.trips, time.Now())
		if conn, err := (&net.Dialer{Timeout: pulseTimeout}).DialContext(ctx, "tcp", servers[rand.N(len(servers))].Addr); err == nil {
			_ = conn.Close()
		}
		return nil
	}
	lag := func(ctx context.Context) error {
		defer record(&w.lags, time.Now().Add(controlEvery))
		_ = backoff.Sleep(ctx, controlEvery) // The job tells if ctx has ended.
		return nil
	}
	tripEvery := controlEvery * time.Duration(max(parts/trippers, 1))
	return scenario.Beside(ctx, tripEvery, trip, func(ctx context.Context) error { return scenario.Beside(ctx, controlEvery, lag, job) })
}

// testify returns the slowest requests since beside was called.
func (w *witness) testify() (scans, batches []slowRequest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, kept := range [][]slowRequest{w.scans, w.batches} {
		for i := range kept {
			kept[i].RoundTripMs, kept[i].LagMs = kept[i].worstOf(w.trips), kept[i].worstOf(w.lags)
		}
	}
	return w.scans, w.batches
}

// worstOf returns the longest of the periods that overlap the request.
func (s slowRequest) worstOf(periods []period) (worst report.Figure) {
	for _, p := range periods {
		if p.to.After(s.Sent) && report.Millis(p.from.Sub(s.Sent)) < s.TookMs {
			worst = max(worst, report.Millis(p.to.Sub(p.from)))
		}
	}
	return worst
}
