package rpc

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/health"
)

// maxRecords is more addresses than a cluster has at once. Beyond it, those with no connection are forgotten.
const maxRecords = 4096

// Health returns the record that the pool's calls keep of the node at an address.
func (p *Pool) Health(addr string) *health.Record {
	p.endpoints.mu.Lock()
	defer p.endpoints.mu.Unlock()
	return p.endpoints.record(addr)
}

// record needs e.mu.
func (e *endpoints) record(addr string) *health.Record {
	if e.records == nil {
		e.records = map[string]*health.Record{}
	}
	if e.records[addr] == nil {
		if len(e.records) >= maxRecords {
			maps.DeleteFunc(e.records, func(addr string, _ *health.Record) bool { return e.byAddr[addr] == nil })
		}
		e.records[addr] = health.NewRecord(time.Now())
	}
	return e.records[addr]
}

// hear notes a message of a call that began at a time. The endpoint may be nil.
func (e *endpoint) hear(began time.Time) {
	if e != nil {
		now := time.Now()
		e.health.Hear(now, now.Sub(began))
	}
}

// No socket reports a node that has frozen or lost power, and to its callers it looks like a busy one. The master can tell
// them apart, and ends its lease. So while calls wait for a node that says nothing, the pool asks which servers have departed.
const (
	// sweepEvery is how often the pool looks for such calls, while it has any calls at all.
	sweepEvery = health.BeatEvery / 2
	// departedAfter is the least silence for which calls are broken off. A server that has only lost its lease refuses them itself.
	departedAfter = 4 * health.BeatEvery
	// askFor is longer than the master takes to find that. A call that has waited longer is long by nature, or has timeouts of its own.
	askFor = 15 * departedAfter
	// refuseFor is how long new calls are then refused, unless the server is again found to have departed. Its tablets
	// are claimed in less, and it may soon be back.
	refuseFor = 2 * health.BeatEvery
)

var errDeparted = errors.New("it has stopped answering, and has lost its tablets")

// vigil is the state of that search.
type vigil struct {
	ask      atomic.Pointer[func(context.Context) []string] // Nil until SetDeparted.
	sweeping atomic.Bool                                    // A sweep is due or runs.
	asking   atomic.Bool
	refused  atomic.Pointer[refusal]
	waiting  map[string]time.Time // By address, since when every sweep has found calls to it. Only sweeps use it.
}

// refusal is never modified.
type refusal struct {
	addrs []string
	at    time.Time
}

// SetDeparted gives the pool a way to learn the addresses of the servers whose tablets are being given to others.
// It breaks off its calls to those of them that are silent, whose outcome is then unknown, and for a moment refuses new ones.
func (p *Pool) SetDeparted(ask func(context.Context) []string) { p.vigil.ask.Store(&ask) }

// refuseDeparted comes before each call that may have to wait for a connection.
func (p *Pool) refuseDeparted(addr string) error {
	v := &p.vigil
	if r := v.refused.Load(); r != nil {
		if time.Since(r.at) >= refuseFor {
			v.refused.CompareAndSwap(r, nil)
		} else if slices.Contains(r.addrs, addr) && p.Health(addr).Heard().Before(r.at) {
			return errs.New(errs.Unreachable, "not sent to %s: %w", addr, errDeparted)
		}
	}
	if !v.sweeping.Load() && v.ask.Load() != nil && v.sweeping.CompareAndSwap(false, true) {
		time.AfterFunc(sweepEvery, p.sweep)
	}
	return nil
}

func (p *Pool) sweep() {
	v, now := &p.vigil, time.Now()
	waiting := map[string]time.Time{}
	quiet := map[string]*health.Record{}
	for addr, record := range p.awaited() {
		since, waited := v.waiting[addr]
		if !waited {
			since = now
		}
		waiting[addr] = since
		// To ask costs a call, so a peer must have been awaited through two pauses, and not only have been idle before.
		silence := now.Sub(record.Heard())
		if inVain := min(now.Sub(since), silence); silence >= departedAfter && inVain > sweepEvery && inVain < askFor {
			quiet[addr] = record
		}
	}
	if len(quiet) > 0 && v.asking.CompareAndSwap(false, true) {
		go p.abandonDeparted(quiet)
	}
	if v.waiting = waiting; len(waiting) == 0 {
		v.sweeping.Store(false)
		if len(p.awaited()) == 0 || !v.sweeping.CompareAndSwap(false, true) { // A call may have begun meanwhile.
			return
		}
	}
	time.AfterFunc(sweepEvery, p.sweep)
}

// awaited returns the records of the addresses to which a call is under way, or waits for a connection.
func (p *Pool) awaited() map[string]*health.Record {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endpoints.mu.Lock()
	defer p.endpoints.mu.Unlock()
	awaited := map[string]*health.Record{}
	for addr, at := range p.endpoints.byAddr {
		if len(at.conns) > len(p.idle[addr]) && !p.closed {
			awaited[addr] = at.health
		}
	}
	for addr := range p.queues {
		awaited[addr] = p.endpoints.record(addr)
	}
	return awaited
}

func (p *Pool) abandonDeparted(quiet map[string]*health.Record) {
	defer p.vigil.asking.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	departed := (*p.vigil.ask.Load())(ctx)
	now := time.Now()
	departed = slices.DeleteFunc(slices.Clone(departed), func(addr string) bool { return now.Sub(p.Health(addr).Heard()) < departedAfter })
	if !slices.ContainsFunc(departed, func(addr string) bool { return quiet[addr] != nil }) {
		return
	}
	p.vigil.refused.Store(&refusal{departed, now})
	for _, addr := range departed {
		p.abandon(addr)
	}
}

// abandon ends every call to an address, and closes its idle connections too.
func (p *Pool) abandon(addr string) {
	var conns []*conn
	p.mu.Lock()
	if q := p.queues[addr]; q != nil {
		close(q.departed)
		delete(p.queues, addr)
	}
	p.idlers -= len(p.idle[addr])
	delete(p.idle, addr)
	p.endpoints.mu.Lock()
	if at := p.endpoints.byAddr[addr]; at != nil {
		conns = slices.Collect(maps.Keys(at.conns))
	}
	p.endpoints.mu.Unlock()
	p.mu.Unlock()
	for _, c := range conns {
		c.stale.Store(true)
		c.abandon()
	}
}
