package console_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/master/monitor"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/observe/heat"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

var serve = flag.Bool("serve", false, "serve the console of the made-up cluster until standard input ends")

const (
	madeUpServers, madeUpStores = 600, 400
	madeUpTable                 = 7
	hotLoad, hotPieces          = 320_000, 16
)

// madeUp is a cluster whose servers are only lists of loads. All that is between them and
// the browser is real, the network too.
type madeUp struct {
	site
	watcher *monitor.Watcher
	tablets int
	servers []registry.Server
	dead    ids.Incarnation

	mu     sync.Mutex
	pulses map[ids.Incarnation]*control.Pulse
}

func (m *madeUp) key(tablet int) string { return fmt.Sprintf("device-%08d", 33*tablet) }
func (m *madeUp) hot() int              { return m.tablets * 3 / 8 }

// stage makes up the next pulses, in which the hot load lies on so many tablets.
func (m *madeUp) stage(pieces int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	loads := make([]float32, m.tablets/madeUpServers)
	for s, server := range m.servers {
		for i := range loads {
			tablet := i*madeUpServers + s
			if loads[i] = 1 + rand.Float32(); tablet >= m.hot() && tablet < m.hot()+pieces {
				loads[i] = hotLoad / float32(pieces)
			}
		}
		p := &control.Pulse{Heat: heat.Sample(loads, func(i int) []byte { return wire.CatalogKey(madeUpTable, []byte(m.key(i*madeUpServers+s))) })}
		if s < 50 {
			p.Replays = []replay.Progress{{Writer: m.dead, Tablets: 40, Done: 12, Segments: 32}}
		}
		m.pulses[server.Incarnation] = p
	}
}

func (m *madeUp) pulse(id ids.Incarnation) *control.Pulse {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.pulses[id]
}

func (m *madeUp) status(context.Context) (*wire.Status, error) {
	s := &wire.Status{Leader: "made-up", Tables: 1, Tablets: m.tablets, Unserved: 2000, Repairs: 5000}
	for _, server := range m.servers {
		s.Servers = append(s.Servers, wire.ServerStatus{Name: server.Name, Addr: server.Addr, Load: wire.Load{
			Tablets: m.tablets / madeUpServers, WritesPerS: 3333 + 100*rand.NormFloat64(), ReadsPerS: 8 + rand.NormFloat64(),
			StoredBytes: 1500e9, BufferBytes: testkit.Dice.Int64N(1 << 30), LogBytes: testkit.Dice.Int64N(1 << 30), DebtBytes: testkit.Dice.Int64N(1 << 28), MostFiles: 9,
		}})
	}
	for i := range madeUpStores {
		s.Stores = append(s.Stores, wire.StoreStatus{
			Name: fmt.Sprint("store-", i), Domain: fmt.Sprint("rack-", i/20), Addr: "10.0.0.1:7301", Up: true, State: "up", UsedBytes: 6750e9, FreeBytes: 4e12,
		})
	}
	return s, nil
}

func makeUp(t testing.TB, tablets int) *madeUp {
	ctx, reg, pool := t.Context(), registry.New(memkv.New()), rpc.NewPool(rpc.TCP{})
	t.Cleanup(pool.Close)
	lease := must(reg.NewLease(ctx, time.Hour))
	term := must(reg.Campaign(ctx, lease, "made-up", ""))
	must(term.PutTable(ctx, registry.Table{Stage: registry.Ready, Table: schema.Table{ID: madeUpTable, Name: "readings"}}))
	listener := must(rpc.TCP{}.Listen("127.0.0.1:0"))
	addr := listener.Addr().String()

	m := &madeUp{tablets: tablets, pulses: map[ids.Incarnation]*control.Pulse{}, dead: must(reg.Join(ctx, lease, "server-600", addr)).Incarnation}
	for i := range madeUpServers {
		m.servers = append(m.servers, must(reg.Join(ctx, lease, fmt.Sprint("server-", i), addr)))
	}
	events := new(event.Log)
	log := events.Tap(slog.New(slog.DiscardHandler), "made-up")
	for i := range 2 * event.KeptOfEachKind {
		log.Info("split a tablet", "event", "split", "table", "readings", "pieces", 2, "why", fmt.Sprint("it was made up, as number ", i))
	}
	m.watcher = monitor.New(monitor.Config{Term: term, Pool: pool, Servers: func() []registry.Server { return m.servers }, Pulse: m.pulse, Status: m.status, Events: events, Log: log})

	var calls rpc.Server
	wire.GetDirectory.Handle(&calls, func(context.Context, *rpc.None) (*wire.Directory, error) { return &wire.Directory{Leader: addr}, nil })
	monitor.GetOverview.Handle(&calls, m.watcher.Overview)
	monitor.GetHeat.Handle(&calls, m.watcher.Heat)
	monitor.GetEvents.Handle(&calls, m.watcher.ListEvents)
	go calls.Serve(ctx, listener)
	m.site = newSite(t, pool, addr)
	return m
}

// play has a range turn hot, and then be cut in pieces, with so many looks at each stage.
func (m *madeUp) play(ctx context.Context, looks int) {
	for _, pieces := range []int{0, 1, hotPieces} {
		m.stage(pieces)
		for range looks {
			check(m.watcher.Look(ctx))
		}
	}
}

func TestOneHotTabletStandsOutAmongAMillion(t *testing.T) {
	m := makeUp(t, 1_200_000)
	if *serve {
		m.play(t.Context(), monitor.Moments/3)
		go m.watcher.Run(t.Context(), func(string, error) {})
		fmt.Println(m.URL)
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	m.play(t.Context(), 1)
	h := ask[monitor.Heat](m.site, "heat")
	if len(h.Rows) > heat.Rows || len(h.Columns) != 3 {
		t.Fatalf("%d rows and %d columns", len(h.Rows), len(h.Columns))
	}
	for i, pieces := range []int{0, 1, hotPieces} {
		var got, want []string
		tablets := 0
		for _, p := range h.Columns[i] {
			if tablets += p[2]; p[3] > 2 {
				got = append(got, fmt.Sprint(h.Rows[p[0]].Key, p[3], h.Servers[p[4]]))
			}
		}
		for tablet := m.hot(); tablet < m.hot()+pieces; tablet++ {
			want = append(want, fmt.Sprint(m.key(tablet), hotLoad/pieces, m.servers[tablet%madeUpServers].Name))
		}
		if !slices.Equal(got, want) || tablets < m.tablets*99/100 || tablets > m.tablets*101/100 {
			t.Errorf("column %d has %d tablets, of which these are hot: %q; want %q", i, tablets, got, want)
		}
	}
	o := ask[monitor.Overview](m.site, "overview")
	if want := (monitor.Recovery{Server: "server-600", Workers: 50, Tablets: 2000, Done: 600, Total: 1600}); !slices.Equal(o.Recoveries, []monitor.Recovery{want}) {
		t.Errorf("the recoveries are %v, want %v", o.Recoveries, want)
	}
}

// BenchmarkMadeUp shows what does not grow with the number of tablets. Each look has both ends of its calls in it.
func BenchmarkMadeUp(b *testing.B) {
	for _, tablets := range []int{120_000, 1_200_000, 12_000_000} {
		b.Run(fmt.Sprint(tablets), func(b *testing.B) {
			m := makeUp(b, tablets)
			m.play(b.Context(), monitor.Moments/3)
			b.Run("look", func(b *testing.B) {
				for b.Loop() {
					check(m.watcher.Look(b.Context()))
				}
			})
			for _, view := range []string{"overview", "heat", "events"} {
				b.Run(view, func(b *testing.B) {
					var body string
					for b.Loop() {
						_, body = m.get("/api/" + view)
					}
					b.ReportMetric(float64(len(body)), "bytes")
				})
			}
		})
	}
}
