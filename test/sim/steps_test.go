package sim

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/test/sim/world"
)

// protocol is something with steps. It acts on the first tablet of a table.
type protocol struct {
	name    string
	commit  string                        // A step that it must be seen to have.
	prepare func(st *stage, table string) // May be nil.
	run     func(ctx context.Context, st *stage, table string) error
}

// inside is a key with rows on both sides of it, in the first tablet of either table.
var inside = []byte("01")

const swap = "owner > cataloger catalog.swap"

var protocols = []protocol{
	{"split", swap, nil, func(ctx context.Context, st *stage, table string) error {
		return st.admin.Split(ctx, table, inside)
	}},
	{"move", "receiver > cataloger catalog.swap", nil, func(ctx context.Context, st *stage, table string) error {
		return st.admin.Move(ctx, table, inside, st.receiver.Name)
	}},
	{"merge", swap, func(st *stage, table string) {
		st.must(st.admin.Move(st.within(serviceLimit), table, []byte("z"), st.receiver.Name))
	}, func(ctx context.Context, st *stage, table string) error {
		return st.admin.Merge(ctx, table, inside)
	}},
	{"flush", swap, nil, func(ctx context.Context, st *stage, table string) error {
		return st.admin.Flush(ctx, table)
	}},
	{"compaction", swap, flushOnce, func(ctx context.Context, st *stage, table string) error {
		return st.admin.Compact(ctx, table)
	}},
	{"roll", "owner > etcd txn /tern/heads/N/N", nil, func(ctx context.Context, st *stage, _ string) error {
		st.owner.ResetConnections()
		_, err := get(ctx, st.admin, "a")
		return err
	}},
	{"recovery", "master > store store.fence", flushOnce, func(ctx context.Context, st *stage, table string) error {
		back := time.Now().Add(time.Second)
		time.AfterFunc(time.Second, st.owner.kill())
		_, err := st.admin.Table(table).GetMany(ctx, [][]byte{inside, []byte("z")})
		// The owner's return is among the steps, however soon its recovery workers serve.
		_ = backoff.Sleep(ctx, time.Until(back)+brief)
		return err
	}},
}

func flushOnce(st *stage, table string) { st.must(st.admin.Flush(st.within(serviceLimit), table)) }

// blow is what can happen just before a step.
type blow struct {
	name   string
	lasts  time.Duration
	strike func(*stage, world.Step) (world.Fate, func())
}

const (
	brief = 500 * time.Millisecond // Long enough for a master to notice a death.
	long  = world.Lateness + brief
)

var blows = []blow{
	{"kill the owner", brief, func(st *stage, _ world.Step) (world.Fate, func()) { return world.Proceed, st.owner.kill() }},
	{"kill the receiver", brief, func(st *stage, _ world.Step) (world.Fate, func()) { return world.Proceed, st.receiver.kill() }},
	{"kill the master", brief, func(st *stage, _ world.Step) (world.Fate, func()) { return world.Proceed, st.master.kill() }},
	{"kill the cataloger", brief, func(st *stage, _ world.Step) (world.Fate, func()) { return world.Proceed, st.cataloger.kill() }},
	{"cut all power", brief, func(st *stage, _ world.Step) (world.Fate, func()) { return world.Proceed, st.blackout(nil) }},
	{"lose the step", brief, func(*stage, world.Step) (world.Fate, func()) { return world.Lose, func() {} }},
	// For a catalog write or its answer, this is the write that times out and lands anyway.
	{"delay the step", long, func(*stage, world.Step) (world.Fate, func()) { return world.Late, func() {} }},
	{"freeze whoever takes it", long, func(_ *stage, s world.Step) (world.Fate, func()) {
		return world.Proceed, all(s.Host.Delude(), s.Host.Pause())
	}},
}

// point is a step of a protocol: one of those with a name, after so many others.
type point struct {
	name string
	skip int
}

var numbers = regexp.MustCompile(`\b\d+\b`)

// nameOf calls a step what it is called in every run, whichever nodes play the parts.
func (st *stage) nameOf(s world.Step) string {
	part := func(h *world.Host) *world.Host {
		if h == nil {
			return nil
		}
		name, _, _ := strings.Cut(h.Name, "-")
		switch st.nodeOn(h) {
		case st.owner:
			name = "owner"
		case st.receiver:
			name = "receiver"
		case st.cataloger:
			name = "cataloger"
		}
		return &world.Host{Name: name}
	}
	s.Host, s.To = part(s.Host), part(s.To)
	s.On, _, _ = strings.Cut(s.On, "chaos-")
	s.On = numbers.ReplaceAllString(s.On, "N")
	return s.String()
}

// count returns how often each step is taken while f runs.
func (st *stage) count(f func()) map[string]int {
	var mu sync.Mutex
	counts := map[string]int{}
	stop := st.Intercept(func(s world.Step) world.Fate {
		mu.Lock()
		defer mu.Unlock()
		counts[st.nameOf(s)]++
		return world.Proceed
	})
	f()
	stop()
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(counts)
}

// perform takes a protocol's stage under load, and has play run the protocol.
func (p protocol) perform(t *testing.T, s setting, play func(st *stage, run func(context.Context) error)) {
	simulateStage(t, s, func(st *stage) {
		table := []string{st.traffic.Ledger, st.traffic.Contested}[s.seed%2]
		st.underLoad(func() {
			time.Sleep(warmUp)
			if p.prepare != nil {
				p.prepare(st, table)
			}
			st.must(st.admin.Table(table).Apply(st.within(serviceLimit), inside, tern.DeleteRow())) // So that there is something to flush.
			time.Sleep(warmUp)
			play(st, func(ctx context.Context) error { return p.run(ctx, st, table) })
		})
		if st.atTheEnd != nil {
			st.atTheEnd()
		}
	})
}

const warmUp = 200 * time.Millisecond

func stepSetting() setting {
	s := calm()
	s.CollectEvery = 3 * time.Second // After the protocol, so that it works on what a blow has left.
	return s
}

// stepsOf returns the steps of a protocol that nothing disturbs. It leaves out
// those that the cluster takes anyway, and those of clients.
func (st *stage) stepsOf(run func(context.Context) error) (points []point) {
	usual := st.count(func() { time.Sleep(time.Second) })
	counts := st.count(func() { st.must(run(st.within(serviceLimit))); time.Sleep(10 * st.latency) })
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		for skip := 0; skip < counts[name] && usual[name] == 0 && !strings.Contains(name, "client"); skip++ {
			points = append(points, point{name, skip})
		}
	}
	return points
}

func (p protocol) rehearse(t *testing.T) (points []point) {
	p.perform(t, stepSetting(), func(st *stage, run func(context.Context) error) { points = st.stepsOf(run) })
	if !slices.Contains(points, point{p.commit, 0}) {
		t.Fatalf("%q is not among the steps: %v", p.commit, points)
	}
	return points
}

// attack is a blow at a point.
type attack struct {
	blow
	at point
}

func (a attack) String() string {
	return fmt.Sprintf("%s at %s %d", a.name, strings.NewReplacer("/", " ", ">", "to").Replace(a.at.name), a.at.skip+1)
}

// essential attacks are made in every full run: the death of each party to a change
// of tablets, before each of its messages, and each of those coming too late.
func (a attack) essential(p protocol) bool {
	return slices.Contains([]string{"split", "move", "merge"}, p.name) && strings.Contains(a.at.name, ">") &&
		slices.Contains([]string{"kill the owner", "kill the receiver", "kill the master", "delay the step"}, a.name)
}

// choose returns the essential attacks, and a random share of the others.
func (p protocol) choose(t *testing.T, points []point) (chosen []attack) {
	_, repeating := namedSubtest(t)
	share := budget() / len(protocols)
	for _, i := range diceOf(t).Perm(len(points) * len(blows)) {
		a := attack{blows[i%len(blows)], points[i/len(blows)]}
		if repeating || a.essential(p) && *runs == 0 && !hurried() {
			chosen = append(chosen, a)
		} else if share > 0 {
			chosen, share = append(chosen, a), share-1
		}
	}
	return ownShard(chosen)
}

// attacks is choose, but a recovery has two shares. Three quarters of its steps are the recovery workers'
// everyday calls to their logs, which must not crowd out the steps that are its own.
func (p protocol) attacks(t *testing.T, points []point) []attack {
	if slices.ContainsFunc(streamProtocols, func(other protocol) bool { return other.name == p.name }) {
		points = slices.DeleteFunc(points, func(at point) bool { // The others are of writes and recoveries.
			return !strings.Contains(at.name, "master") && !strings.HasSuffix(at.name, " catalog.swap")
		})
	}
	if p.name != "recovery" {
		return p.choose(t, points)
	}
	var everyday, own []point
	for _, at := range points {
		if strings.HasSuffix(at.name, " store.append") || strings.HasSuffix(at.name, " store.ping") {
			everyday = append(everyday, at)
		} else {
			own = append(own, at)
		}
	}
	return append(p.choose(t, own), p.choose(t, everyday)...)
}

// TestEveryStep deals blows at the steps of each protocol, each to a new cluster
// under load. With -runs 100000 it deals every blow at every step.
func TestEveryStep(t *testing.T) {
	for _, p := range slices.Concat(protocols, streamProtocols) {
		t.Run(p.name, p.attackSteps)
	}
}

func (p protocol) attackSteps(t *testing.T) {
	t.Parallel()
	points := p.rehearse(t)
	var happened tally
	t.Cleanup(func() { t.Logf("%d steps, %d blows:\n%v", len(points), len(blows), &happened) })
	for _, a := range p.attacks(t, points) {
		inParallel(t, a.String(), func(t *testing.T) {
			// Runs differ a little, as in how many messages a file takes.
			struck := false
			for attempt := 0; attempt < 3 && !struck; attempt++ {
				p.perform(t, stepSetting(), func(st *stage, run func(context.Context) error) { struck = st.deal(a, run) })
			}
			happened.add(fmt.Sprint("came to the step and struck: ", struck), 1)
		})
	}
}

func (st *stage) deal(a attack, run func(context.Context) error) (struck bool) {
	here := func(s world.Step) bool { return st.nameOf(s) == a.at.name }
	t := st.lieInWait(a.at.skip, here, func(s world.Step) (world.Fate, func()) { return a.strike(st, s) })
	defer t.end()
	finished := make(chan struct{})
	st.inBackground(func(ctx context.Context) {
		defer close(finished)
		st.diary.add("THE PROTOCOL HAS ENDED: %v", run(ctx))
		time.Sleep(warmUp)
	})
	select {
	case <-t.sprung:
		time.Sleep(a.lasts)
		return true
	case <-finished:
		return false
	}
}
