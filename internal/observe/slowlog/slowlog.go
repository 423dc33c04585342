// Package slowlog logs each slow request, with whose it was and where its time went.
//
// A request carries a [Trace], and the code that serves it names each step as that ends. A fast
// request pays one reading of the clock for each step, and no allocation.
package slowlog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/observe/top"
)

const (
	// Threshold is half of the longest stall that Tern means to allow.
	Threshold = 500 * time.Millisecond
	// A stall makes thousands of requests slow at once. Of each kind, a log takes burst lines, and then one in lineEvery.
	burst     = 5
	lineEvery = time.Second
	// maxSteps is more than any request has. The time of further ones counts as "other".
	maxSteps = 12
)

// Trace is the steps of one request. It is safe for concurrent use, and a nil one records nothing.
type Trace struct {
	mu      sync.Mutex
	began   time.Time
	counted time.Duration // The sum of the steps.
	steps   [maxSteps]step
	n       int
	call    Call
}

// Call is who asked for what, and the work that it took.
type Call struct {
	Host    string
	Token   string // Its name, if there is one.
	Request any    // Nil unless it was decoded and allowed.
	Work    top.Work
}

type step struct {
	name string
	took time.Duration
}

type traceKey struct{}

// With returns a context that carries a trace.
func With(ctx context.Context, t *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, t)
}

// Of returns the trace that a context carries, or nil.
func Of(ctx context.Context) *Trace {
	t, _ := ctx.Value(traceKey{}).(*Trace)
	return t
}

// Begin makes t the trace of a request that began at a time.
func (t *Trace) Begin(at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began, t.counted, t.n = at, 0, 0
}

// From names the host of all the trace's requests. It comes before the first.
func (t *Trace) From(addr net.Addr) { t.call.Host = HostOf(addr) }

// Host returns that host. The trace may be nil.
func (t *Trace) Host() string {
	if t == nil {
		return ""
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.call.Host
}

// HostOf leaves out the port, which differs for each of a caller's connections.
func HostOf(addr net.Addr) string {
	if addr == nil {
		return ""
	}
	host, _, _ := net.SplitHostPort(addr.String())
	return cmp.Or(host, addr.String())
}

// About is told the request, and the name of its caller's token. Only the goroutine that ends the trace may call it.
func (t *Trace) About(request any, token string) { t.call.Request, t.call.Token = request, token }

// Did adds to the request's work.
func (t *Trace) Did(work top.Work) {
	if t != nil {
		t.mu.Lock()
		t.call.Work = t.call.Work.Plus(work)
		t.mu.Unlock()
	}
}

// takeCall lets go of the request, which an idle connection must not keep.
func (t *Trace) takeCall() Call {
	t.mu.Lock()
	defer t.mu.Unlock()
	call := t.call
	t.call = Call{Host: call.Host}
	return call
}

// Spent gives a step the time since the last one ended. The times of steps with one name add up.
func (t *Trace) Spent(name string) {
	if t != nil {
		t.mu.Lock()
		t.add(name, time.Since(t.began)-t.counted)
		t.mu.Unlock()
	}
}

// Within gives a step a part of the time of the one that is under way.
func (t *Trace) Within(name string, took time.Duration) {
	if t != nil {
		t.mu.Lock()
		t.add(name, took)
		t.mu.Unlock()
	}
}

func (t *Trace) add(name string, took time.Duration) {
	t.counted += took
	for i := range t.n {
		if t.steps[i].name == name {
			t.steps[i].took += took
			return
		}
	}
	if t.n < maxSteps {
		t.steps[t.n] = step{name, took}
		t.n++
	}
}

// describe lists the steps that took a millisecond or more, the longest first.
func (t *Trace) describe(took time.Duration) string {
	t.mu.Lock()
	steps := slices.Clone(t.steps[:t.n])
	t.mu.Unlock()
	for _, s := range steps {
		took -= s.took
	}
	steps = append(steps, step{"other", took})
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(b.took, a.took) })
	var parts []string
	for _, s := range steps {
		if s.took >= time.Millisecond {
			parts = append(parts, fmt.Sprint(s.name, " ", s.took.Round(time.Millisecond)))
		}
	}
	return strings.Join(parts, ", ")
}

// Log is safe for concurrent use. A nil one logs nothing.
type Log struct {
	Logger *slog.Logger
	// Pressure, unless it is nil, describes how short the machine has lately been of cores, memory and disk time.
	Pressure func() string
	// Count, unless it is nil, is told of every request as it ends.
	Count func(name string, call Call, err error)
	// Describe, unless it is nil, returns the attributes that say what a slow request was about.
	Describe func(Call) []any

	total atomic.Int64
	mu    sync.Mutex
	kinds map[string]*kind
}

// kind is what a log knows of the requests of one name.
type kind struct {
	lines *rate.Limiter
	// Since the last line, so many have had none. That line's request took shown.
	omitted int
	shown   time.Duration
}

// End logs a request that has ended, if it was slow.
func (l *Log) End(name string, t *Trace, took time.Duration, err error) {
	call := t.takeCall()
	if l != nil && l.Count != nil {
		l.Count(name, call, err)
	}
	if l == nil || took < Threshold {
		return
	}
	l.total.Add(1)
	omitted, ok := l.takeLine(name, took)
	if !ok {
		return
	}
	attrs := []any{"request", name, "took", took.Round(time.Millisecond), "steps", t.describe(took)}
	if l.Describe != nil {
		attrs = append(attrs, l.Describe(call)...)
	}
	if err != nil {
		attrs = append(attrs, "failed", true) // Its text may quote a customer's row.
	}
	if omitted > 0 {
		attrs = append(attrs, "omitted", omitted)
	}
	if l.Pressure != nil {
		attrs = append(attrs, "pressure", l.Pressure())
	}
	l.Logger.Info("slow request", attrs...)
}

// takeLine always grants one to a request that took twice as long as the last one shown, so that no long stall hides behind short ones.
func (l *Log) takeLine(name string, took time.Duration) (omitted int, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	k := l.kinds[name]
	if k == nil {
		if l.kinds == nil {
			l.kinds = map[string]*kind{}
		}
		k = &kind{lines: rate.NewLimiter(rate.Every(lineEvery), burst)}
		l.kinds[name] = k
	}
	if !k.lines.Allow() && took < 2*k.shown {
		k.omitted++
		return 0, false
	}
	omitted, k.omitted, k.shown = k.omitted, 0, took
	return omitted, true
}

// Total returns how many requests have been slow, with a line or without.
func (l *Log) Total() int64 { return l.total.Load() }
