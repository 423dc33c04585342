package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/test/sim/world"
)

// crowdStage is a large cluster whose writers each begin a batch a second, with a row for every server.
//
// Simulated machines have no limit, and so never collapse. These tests count what makes real ones do so: each writer's connections and calls.
type crowdStage struct {
	*stage
	writers []*tern.Client
	hosts   []*world.Host // The writers'.
	relays  []*node       // The first of each group.
	owners  []*node       // Those that are no candidates for that, and lack the catalog.
}

const crowdServers, crowdWriters = 72, 12

func crowdRow(server int, name string) []byte { return fmt.Appendf(nil, "%02d%s", server, name) }

func onCrowdStage(t *testing.T, scenario func(*crowdStage)) {
	s := calm()
	s.Servers, s.latency, s.rate = crowdServers, 200*time.Microsecond, 5
	onStage(t, s, func(st *stage) {
		ctx, crowd := st.within(serviceLimit), &crowdStage{stage: st}
		for i, n := range st.servers {
			st.must(st.admin.Split(ctx, notes, crowdRow(i, "")))
			st.must(st.admin.Move(ctx, notes, crowdRow(i, ""), n.Name))
		}
		roster, err := st.registry.Servers(ctx)
		st.must(err)
		for _, group := range relaygroup.Cut(roster) {
			crowd.relays = append(crowd.relays, st.named(group[0].Name))
			for _, server := range group[4:] {
				if n := st.named(server.Name); n != st.cataloger {
					crowd.owners = append(crowd.owners, n)
				}
			}
		}
		for range crowdWriters {
			writer, err := st.connect(ctx)
			st.must(err)
			crowd.writers, crowd.hosts = append(crowd.writers, writer), append(crowd.hosts, st.clients[len(st.clients)-1])
		}
		if calm := crowd.writeFor(2, serviceLimit); calm.failed > 0 {
			t.Fatalf("with no fault: %v", calm)
		}
		scenario(crowd)
	})
}

// crowdCost is what some batches took.
type crowdCost struct {
	owners      float64 // How many each writer called, and so connected to.
	calls       float64 // For each batch.
	longest     time.Duration
	failed      int
	lastFailure int // The second in which the last batch that failed began.
	byMethod    map[string]int
}

func (c crowdCost) String() string {
	return fmt.Sprintf("each writer called %.1f owners, a batch took %.1f calls and up to %v, and %d failed, until second %d: %v",
		c.owners, c.calls, c.longest, c.failed, c.lastFailure, c.byMethod)
}

func (st *crowdStage) writeFor(seconds int, deadline time.Duration) crowdCost {
	var mu sync.Mutex
	cost, called, over := crowdCost{byMethod: map[string]int{}}, map[[2]*world.Host]bool{}, false
	owners := hostsOf(st.owners...)
	defer st.Intercept(func(s world.Step) world.Fate {
		if !s.Begins || !slices.Contains(st.hosts, s.Host) {
			return world.Proceed
		}
		mu.Lock()
		defer mu.Unlock()
		if !over {
			cost.calls++
			if cost.byMethod[s.What]++; slices.Contains(owners, s.To) {
				called[[2]*world.Host{s.Host, s.To}] = true
			}
		}
		return world.Proceed
	})()
	var batches sync.WaitGroup
	for n := range seconds * crowdWriters {
		batches.Go(func() {
			var b tern.Batch
			for i := range crowdServers {
				b.Add(crowdRow(i, fmt.Sprint("-", n)), note("v"))
			}
			ctx, cancel := context.WithTimeout(st.ctx, deadline)
			defer cancel()
			began := time.Now()
			err := st.writers[n%crowdWriters].Table(notes).Write(ctx, &b)
			mu.Lock()
			defer mu.Unlock()
			if cost.longest = max(cost.longest, time.Since(began)); err != nil {
				cost.failed, cost.lastFailure = cost.failed+1, max(cost.lastFailure, n/crowdWriters)
			}
		})
		time.Sleep(time.Second / crowdWriters)
	}
	batches.Wait()
	mu.Lock()
	defer mu.Unlock()
	over, cost.owners, cost.calls = true, float64(len(called))/crowdWriters, cost.calls/float64(seconds*crowdWriters)
	return cost
}

// B503.
func TestACrowdKeepsToTheRelaysThroughASlowSpell(t *testing.T) {
	const spell = 3 // Seconds.
	onCrowdStage(t, func(st *crowdStage) {
		for _, c := range []struct {
			what     string
			slow     []*node
			deadline time.Duration
		}{
			{"a machine of owners", st.owners[:14], 900 * time.Millisecond},
			{"a machine with a relay", append(st.owners[:13:13], st.relays[0]), 4 * time.Second},
			{"all servers", st.servers, 900 * time.Millisecond},
			{"all servers", st.servers, serviceLimit},
		} {
			for _, n := range c.slow {
				time.AfterFunc(spell*time.Second, n.DelaySending(400*time.Millisecond))
			}
			cost := st.writeFor(spell+5, c.deadline)
			t.Logf("with %s slow and a deadline of %v, %v", c.what, c.deadline, cost)
			if cost.owners > 6 || cost.calls > 20 || cost.lastFailure > spell+3 || cost.longest > (spell+7)*time.Second {
				t.Error("that is too much")
			}
		}
	})
}

func TestACrowdKeepsToTheRelaysThroughTheLossOfAZone(t *testing.T) {
	onCrowdStage(t, func(st *crowdStage) {
		for _, n := range st.owners[:crowdServers/3] {
			defer n.powerOff(nil)()
		}
		cost := st.writeFor(10, serviceLimit) // The first batches may have been passed on, and are then unknown.
		if t.Log(cost); cost.owners > 12 || cost.calls > 25 || cost.lastFailure > 0 || cost.longest > 20*time.Second {
			t.Error("that is too much")
		}
	})
}
