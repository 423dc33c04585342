package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/chaos/traffic"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/test/sim/world"
)

// lastingSchedules is how many a plain run has.
const lastingSchedules = 16

// TestLastingFaults has faults that last for minutes or for good, and so meet the timers that TestSchedules cannot. They befall
// at most one master, one server and one storage node. The others are enough, so everything must work while the faults last.
func TestLastingFaults(t *testing.T) {
	count := lastingSchedules
	if hurried() {
		count /= slowdown
	}
	withSeeds(t, runsOr(count), func(t *testing.T, seed uint64, _ *tally) { runLastingSchedule(t, seed) })
}

// lasting is a trial that knows which nodes its faults have touched.
type lasting struct {
	*stage
	r       *rand.Rand
	victims []*node
	blamed  map[string]bool // The victims, and the other ends of cuts for which either end can be blamed.
}

func runLastingSchedule(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 2))
	s := someSetting(r, seed)
	s.Masters, s.Servers, s.Stores = 2+r.IntN(2), 4+r.IntN(2), 3+r.IntN(4)
	s.LostAfter, s.CollectEvery = pick(r, []time.Duration{20 * time.Second, time.Hour}), 5*time.Second
	s.rate, s.crowd = 4, traffic.Crowd{Slots: 2, Writers: 1, Scanners: 1, BatchRows: 8, Rest: 2 * time.Second, Tablets: 3}
	simulate(t, s, func(tr *trial) {
		tr.diary.add("%+v", s)
		l := &lasting{stage: &stage{trial: tr}, r: r, blamed: map[string]bool{}}
		tr.underLoad(l.run)
		tr.eventually(repairLimit, func(ctx context.Context) error {
			status, err := tr.admin.Status(ctx)
			if err == nil && len(status.Needs) > 0 {
				err = fmt.Errorf("all faults have ended, and the status says %q", status.Needs)
			}
			return err
		})
	})
}

func (l *lasting) run() {
	time.Sleep(between(l.r, time.Second, 5*time.Second))
	l.must(l.admin.Flush(l.within(serviceLimit), l.traffic.Ledger))
	before := l.incarnations()
	roles := [][]*node{l.masters, l.servers, l.stores}
	l.r.Shuffle(len(roles), func(i, j int) { roles[i], roles[j] = roles[j], roles[i] })
	var ends []func()
	for _, role := range roles[:1+l.r.IntN(len(roles))] {
		ends = append(ends, l.strike(l.victimAmong(role)))
		time.Sleep(between(l.r, 0, pick(l.r, []time.Duration{time.Millisecond, 10 * time.Second, 40 * time.Second})))
	}
	l.requireService("the faults have begun")
	time.Sleep(between(l.r, 30*time.Second, 90*time.Second))
	l.requireService("the faults have lasted")
	l.requireChores()
	l.requireNoFalseAlarm(before)

	sound := slices.DeleteFunc(slices.Clone(l.servers), func(n *node) bool { return slices.Contains(l.victims, n) })
	crashed := pick(l.r, sound)
	restart := crashed.kill()
	l.requireService(crashed.Name + " has crashed")
	restart()
	all(ends...)() // Nothing that came before could tell these faults from ones that last for good.
}

// victimAmong favours the leader and an owner of the catalog.
func (l *lasting) victimAmong(role []*node) *node {
	leaders, err := l.registry.MirrorLeader(l.within(time.Second))
	l.must(err)
	roots, err := l.registry.Roots(l.ctx)
	l.must(err)
	for _, n := range role {
		leads := slices.ContainsFunc(leaders.All(), func(m registry.Leader) bool { return m.Name == n.Name })
		if favoured := l.r.IntN(2) == 0; favoured && (leads || roots[0].Location.Owner.Name == n.Name) {
			return n
		}
	}
	return pick(l.r, role)
}

// strike begins a fault of one node.
func (l *lasting) strike(n *node) (end func()) {
	l.victims, l.blamed[n.Name] = append(l.victims, n), true
	switch dice := l.r.IntN(10); {
	case dice < 3:
		l.diary.add("FAULT: %s of %v", []string{"power off", "pause", "freeze"}[dice], n)
		return []harm{powerOff, pause, freeze}[dice](l.trial, fork(l.r), n)
	case dice == 3 && slices.Contains(l.stores, n):
		l.diary.add("FAULT: the disk of %v fails", n)
		d := n.Disk()
		d.Fail(syscall.EIO)
		return func() { d.Fail(nil) }
	}
	// No cut has a client at one end: the cluster cannot see those.
	var others []*world.Host
	for len(others) == 0 {
		for _, group := range [][]*node{l.masters, l.servers, l.stores} {
			share := pick(l.r, []int{0, 0, 1, 2, 2}) // In halves.
			for _, other := range group {
				if l.r.IntN(2) < share && other != n {
					others = append(others, other.Host)
				}
			}
		}
		if l.r.IntN(8) == 0 {
			others = append(others, l.Etcd)
		}
	}
	for _, h := range others {
		if other := l.nodeOn(h); slices.Contains(l.servers, other) && slices.Contains(l.servers, n) {
			l.blamed[other.Name] = true
		}
	}
	way := l.r.IntN(3)
	l.diary.add("FAULT: nothing passes %s %v %s %v", []string{"between", "from", "to"}[way], n, []string{"and", "to", "from"}[way], others)
	switch way {
	case 0:
		return l.sever(hostsOf(n), others)
	case 1:
		return l.Cut(hostsOf(n), others)
	}
	return l.Cut(others, hostsOf(n))
}

func (l *lasting) requireService(after string) {
	l.t.Helper()
	l.diary.add("EVERYTHING MUST SERVE: %s", after)
	l.must(l.traffic.AwaitService(l.within(serviceLimit)))
}

// requireChores requires that a table can be made, written, flushed, compacted and dropped, and that its files are then deleted.
func (l *lasting) requireChores() {
	l.diary.add("THE MASTER MUST DO ITS CHORES")
	repeat := func(done error, call func(context.Context) error) {
		l.t.Helper()
		l.eventually(serviceLimit, func(ctx context.Context) error {
			if err := call(ctx); !errors.Is(err, done) {
				return err
			}
			return nil
		})
	}
	repeat(tern.ErrExists, func(ctx context.Context) error {
		return l.admin.CreateTable(ctx, tern.Schema{Name: notes, Families: []tern.Family{{Name: "f"}}}, []byte("m"))
	})
	repeat(nil, func(ctx context.Context) error { return put(ctx, l.admin, "a", "note") })
	repeat(nil, func(ctx context.Context) error { return l.admin.Compact(ctx, notes) })
	l.expect("a", "note")
	deleted := l.deletions()
	repeat(tern.ErrNotFound, func(ctx context.Context) error { return l.admin.DropTable(ctx, notes) })
	repeat(nil, func(context.Context) error {
		if deleted.Load() == 0 {
			return errors.New("no garbage is collected")
		}
		return nil
	})
}

// requireNoFalseAlarm requires that no sound node has been fenced or replaced, and that nobody is told to give up data.
func (l *lasting) requireNoFalseAlarm(before []string) {
	for _, name := range l.fenced(before) {
		if !l.blamed[name] {
			l.t.Errorf("%s is sound, and was fenced", name)
		}
	}
	l.eventually(serviceLimit, func(ctx context.Context) error {
		status, err := l.admin.Status(ctx)
		if err != nil {
			return err
		}
		for _, store := range status.Stores {
			if store.State == "lost" && !l.blamed[store.Name] {
				l.t.Errorf("%s is sound, and was declared lost", store.Name)
			}
		}
		for _, need := range status.Needs {
			if strings.Contains(need, "accept-loss") || strings.Contains(need, "not been served") {
				l.t.Errorf("nothing is lost or unserved, and the status says %q", need)
			}
		}
		return nil
	})
}
