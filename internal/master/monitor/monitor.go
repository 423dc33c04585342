// Package monitor is what the leading master knows only so that people can see it: the
// recent past of rates, latency and heat, the progress of recoveries and repairs, and
// the cluster's events. Nothing is decided by it, and all but the events begins afresh
// with each term.
//
// It looks at the cluster at a steady pace, and answers from the last look. So its cost
// depends neither on the number of tablets nor on how many people are watching.
package monitor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/observe/heat"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/observe/top"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// Looks are a second apart, or more if they would take in over 200 servers a second.
	shortestPause  = time.Second
	pausePerServer = 5 * time.Millisecond
	// callTimeout is how long a frozen server may hold up an answer.
	callTimeout = time.Second
	// staleLooks is how many looks may fail before the last one is shown as out of date.
	staleLooks = 15
	// Moments is how many are kept at each scale.
	Moments = 120
	// repairsRest outlasts the pause between two rounds of one long repair.
	repairsRest = time.Minute
)

// scales are how many looks there are to a moment: in a small cluster they cover two
// minutes, half an hour and eight hours.
var scales = [...]int{1, 15, 240}

// Config is what a Watcher is made of.
type Config struct {
	Term    *registry.Term
	Pool    *rpc.Pool
	Catalog *catalog.Client
	Servers func() []registry.Server
	Pulse   func(ids.Incarnation) *control.Pulse        // As servermgr.Manager.TakePulse.
	Status  func(context.Context) (*wire.Status, error) // It should ask no node.
	Events  *event.Log                                  // Taps Log.
	Log     *slog.Logger
}

// Watcher lasts for one term. It is safe for concurrent use.
type Watcher struct {
	Config
	sight atomic.Pointer[sight]

	// Only Run uses these.
	looks    int
	pulses   map[ids.Incarnation]*control.Pulse // The latest of each server.
	repaired time.Time                          // When repairs were last owed.
}

// sight is all that is known after a look. It is never modified.
type sight struct {
	at         time.Time // When it ended.
	status     *wire.Status
	tables     map[ids.Table]string
	recoveries []Recovery
	mostOwed   int // During the present spell of repairs.
	past       [len(scales)][]*moment
	busiest    []top.Report // At each of the latest looks.
}

// current returns the status, which asks for a person once no look has succeeded for long.
func (s *sight) current() *wire.Status {
	if s.status == nil || time.Since(s.at) < staleLooks*pauseFor(len(s.status.Servers)) {
		return s.status
	}
	stale := *s.status
	stale.Notes, stale.Needs = slices.Clone(stale.Notes), slices.Clone(stale.Needs)
	age := time.Since(s.at).Round(time.Second)
	stale.Need(fmt.Sprintf("this view is %v old, since the master cannot take another: run tern status, and read the master's log", age))
	return &stale
}

type moment struct {
	Rates
	heat heat.Column
}

// New returns a watcher that has seen nothing yet.
func New(c Config) *Watcher {
	w := &Watcher{Config: c}
	w.sight.Store(new(sight))
	return w
}

// Run watches until ctx ends. It tells note how each of its periodic tasks goes.
func (w *Watcher) Run(ctx context.Context, note func(chore string, err error)) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { w.keepEvents(ctx, note) })
	for ctx.Err() == nil {
		began := time.Now()
		note("watching the cluster", w.Look(ctx))
		pause := pauseFor(len(w.pulses))
		_ = backoff.Sleep(ctx, max(pause-time.Since(began), pause/2))
	}
}

func pauseFor(servers int) time.Duration {
	return max(shortestPause, pausePerServer*time.Duration(servers))
}

// Look is one round of Run.
func (w *Watcher) Look(ctx context.Context) (err error) {
	last := w.sight.Load()
	next := &sight{past: last.past}
	if next.status, err = w.Status(ctx); err != nil {
		return err
	}
	if next.tables, err = w.tableNames(ctx); err != nil {
		return err
	}
	now, replays, busiest := w.takePulses(next.tables)
	next.busiest = withLook(last.busiest, busiest)
	for _, s := range next.status.Servers {
		now.WritesPerS += s.WritesPerS
		now.ReadsPerS += s.ReadsPerS
	}
	for i, looks := range scales {
		if past := next.past[i]; w.looks%looks == 0 {
			next.past[i] = append(slices.Clone(past[max(len(past)+1-Moments, 0):]), now)
		}
	}
	w.looks++
	if next.status.Repairs > 0 {
		w.repaired = time.Now()
	}
	if time.Since(w.repaired) < repairsRest {
		next.mostOwed = max(last.mostOwed, next.status.Repairs)
	}
	w.announceStores(last.status, next.status)
	next.recoveries, err = w.recoveries(ctx, replays)
	next.at = time.Now()
	w.sight.Store(next)
	return err
}

func (w *Watcher) tableNames(ctx context.Context) (map[ids.Table]string, error) {
	tables, err := w.Term.Tables(ctx)
	names := map[ids.Table]string{ids.Catalog: catalog.Table().Name}
	for _, table := range tables {
		names[table.ID] = table.Name
	}
	return names, err
}

// ask calls a server, and does not wait long.
func ask[Request, Reply any](ctx context.Context, w *Watcher, server wire.Owner,
	method rpc.Method[control.For[Request], Reply], request Request,
) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, w.Pool, server.Addr, &control.For[Request]{Incarnation: server.Incarnation, Request: request})
}

// takePulses passes over the servers that do not answer: the status tells of those.
func (w *Watcher) takePulses(tables map[ids.Table]string) (_ *moment, _ map[ids.Incarnation]Recovery, busiest []top.Report) {
	servers := w.Servers()
	var writes, reads metrics.Times
	samples := make([]heat.Band, 0, len(servers)*heat.SampleSize)
	pulses, replays := map[ids.Incarnation]*control.Pulse{}, map[ids.Incarnation]Recovery{}
	for _, s := range servers {
		before, p := w.pulses[s.Incarnation], w.Pulse(s.Incarnation)
		if pulses[s.Incarnation] = before; p == nil {
			continue
		}
		pulses[s.Incarnation] = &control.Pulse{Writes: p.Writes, Reads: p.Reads}
		if before != nil {
			writes.AddChange(before.Writes, p.Writes)
			reads.AddChange(before.Reads, p.Reads)
		}
		for _, band := range p.Heat {
			band.Server = s.Name
			samples = append(samples, band)
		}
		for i := range p.Busiest.Tablets {
			p.Busiest.Tablets[i].Key.Server = s.Name
		}
		busiest = append(busiest, p.Busiest)
		for _, e := range p.Events {
			e.Table = cmp.Or(e.Table, tables[e.TableID])
			w.Events.Add(e)
		}
		for _, part := range p.Replays {
			r := replays[part.Writer]
			replays[part.Writer] = Recovery{Workers: r.Workers + 1, Tablets: r.Tablets + part.Tablets, Done: r.Done + part.Done, Total: r.Total + part.Segments}
		}
	}
	w.pulses = pulses
	return &moment{heat: heat.Condense(samples), Rates: Rates{
		Time:     time.Now().UnixMilli(),
		WriteP50: writes.Quantile(.5), WriteP99: writes.Quantile(.99), ReadP50: reads.Quantile(.5), ReadP99: reads.Quantile(.99),
	}}, replays, busiest
}

// recoveries names the dead servers whose logs are being replayed.
func (w *Watcher) recoveries(ctx context.Context, replays map[ids.Incarnation]Recovery) ([]Recovery, error) {
	if len(replays) == 0 {
		return nil, nil
	}
	incarnations, err := w.Term.Incarnations(ctx)
	for _, in := range incarnations {
		if r, ok := replays[in.ID]; ok {
			r.Server = in.Name
			replays[in.ID] = r
		}
	}
	return slices.SortedFunc(maps.Values(replays), func(a, b Recovery) int { return cmp.Compare(a.Server, b.Server) }), err
}

// announceStores makes an event of each change in the state of a storage node.
func (w *Watcher) announceStores(before, now *wire.Status) {
	if before == nil {
		return
	}
	was := map[string]string{}
	for _, s := range before.Stores {
		was[s.Name] = s.State
	}
	for _, s := range now.Stores {
		if was[s.Name] == s.State {
			continue
		}
		why := "it has joined the cluster"
		if was[s.Name] != "" {
			why = "it was " + was[s.Name] + ", and takes writes again"
		}
		if i := slices.IndexFunc(now.Notes, func(note string) bool { return strings.HasPrefix(note, s.Name+" ") }); i >= 0 {
			why = now.Notes[i]
		}
		w.Log.Info("a storage node is "+s.State, "event", "storage", "store", s.Name, "why", why)
	}
}

// Measure reports on the whole cluster, as of the last look.
func (w *Watcher) Measure(report metrics.Report) {
	s := w.sight.Load().current()
	if s == nil {
		return
	}
	report("tern_cluster_tables", "Tables.", float64(s.Tables))
	report("tern_cluster_tablets", "Tablets, less the catalog's.", float64(s.Tablets))
	report("tern_cluster_unserved_tablets", "Tablets that wait for a server, are being recovered, or whose server is dead or silent.", float64(s.Unserved))
	report("tern_cluster_servers", "Table servers.", float64(len(s.Servers)))
	report("tern_cluster_repairs", "Files with a copy to be rebuilt or moved.", float64(s.Repairs))
	report("tern_cluster_blocked_repairs", "Repairs that have no node to go to, or keep failing.", float64(s.BlockedRepairs))
	report("tern_cluster_needs", "Things that tern status says need a person.", float64(len(s.Needs)))
	states := map[string]int{"up": 0, "full": 0, "failing": 0, "down": 0, "lost": 0}
	for _, store := range s.Stores {
		states[store.State]++
		report("tern_cluster_unconfirmed_folder", "1 if a storage node's folder awaits tern forget-disk.", metrics.Flag(store.Unconfirmed), "store", store.Name)
	}
	for state, n := range states {
		report("tern_cluster_stores", "Storage nodes.", float64(n), "state", state)
	}
}
