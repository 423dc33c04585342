package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// fault begins some trouble, and says to whom and how to end it.
type fault struct {
	name  string
	begin func(tr *trial, r *rand.Rand) (whom any, end func())
}

// anyNode is a server as often as not, since most of the protocols are theirs.
func (tr *trial) anyNode(r *rand.Rand) *node {
	return pick(r, pick(r, [][]*node{tr.servers, tr.servers, tr.masters, tr.stores}))
}

func anyServer(tr *trial, r *rand.Rand) *node { return pick(r, tr.servers) }
func anyStore(tr *trial, r *rand.Rand) *node  { return pick(r, tr.stores) }

// unluckyStore is the only one that ever loses what it has synced. The promises end with the second.
func unluckyStore(tr *trial, _ *rand.Rand) *node { return tr.stores[0] }

// harm is a fault that befalls one node.
type harm func(*trial, *rand.Rand, *node) (end func())

func to(choose func(*trial, *rand.Rand) *node, h harm) func(*trial, *rand.Rand) (any, func()) {
	return func(tr *trial, r *rand.Rand) (any, func()) {
		n := choose(tr, r)
		return n.Name, h(tr, r, n)
	}
}

func kill(_ *trial, _ *rand.Rand, n *node) func()     { return n.kill() }
func powerOff(_ *trial, r *rand.Rand, n *node) func() { return n.powerOff(r) }
func pause(_ *trial, _ *rand.Rand, n *node) func()    { return n.Pause() }
func freeze(_ *trial, _ *rand.Rand, n *node) func()   { return n.freeze() }

// maroon cuts a node off from the masters and etcd alone, and keeps it from noticing.
func maroon(tr *trial, _ *rand.Rand, n *node) func() {
	return all(n.Delude(), tr.sever(hostsOf(n), append(hostsOf(tr.masters...), tr.Etcd)))
}

// commonFaults is how many of the first faults are those of which every schedule has one.
const commonFaults = 5

var faults = []fault{
	{"kill", to((*trial).anyNode, kill)},
	{"power off", to((*trial).anyNode, powerOff)},
	{"pause", to((*trial).anyNode, pause)},
	{"freeze", to((*trial).anyNode, freeze)},
	{"maroon", to(anyServer, maroon)},
	{"stop", to((*trial).anyNode, func(_ *trial, _ *rand.Rand, n *node) func() { return n.terminate() })},
	{"reset connections", to((*trial).anyNode, func(_ *trial, _ *rand.Rand, n *node) func() { n.ResetConnections(); return func() {} })},
	{"slow network", to((*trial).anyNode, func(_ *trial, r *rand.Rand, n *node) func() { return n.SlowNetwork(someTimeout(r) / 4) })},
	{"lagging watches", to((*trial).anyNode, func(_ *trial, r *rand.Rand, n *node) func() { return n.LagWatches(someTimeout(r) / 4) })},
	{"slow disk", to(anyStore, func(_ *trial, r *rand.Rand, n *node) func() { return n.SlowDisk(someTimeout(r)) })},
	{"failing disk", to(anyStore, failSyncs)},
	{"wipe", to(unluckyStore, func(_ *trial, _ *rand.Rand, n *node) func() { n.SwapDisk(disk.NewMemory()); return n.kill() })},
	{"roll back", to(unluckyStore, rollBack)},
	{"rot", to(unluckyStore, rot)},
	{"blackout", func(tr *trial, r *rand.Rand) (any, func()) { return "all", tr.blackout(r) }},
	{"blackout and wipe", to(unluckyStore, wipeTheFastest)},
	{"masters restart", func(tr *trial, _ *rand.Rand) (any, func()) { tr.restartEtcd(nil); return "etcd", func() {} }},
	{"masters' disks empty", emptyMasters},
	{"masters' disks old", oldMasters},
	{"lose quorum", func(tr *trial, _ *rand.Rand) (any, func()) { return "etcd", tr.LoseQuorum() }},
	{"expire leases", func(tr *trial, _ *rand.Rand) (any, func()) { tr.ExpireLeases(); return "all", func() {} }},
	{"partition", func(tr *trial, r *rand.Rand) (any, func()) { return partition(tr, r, tr.sever) }},
	{"one-way partition", func(tr *trial, r *rand.Rand) (any, func()) { return partition(tr, r, tr.Cut) }},
	{"clock jump", to((*trial).anyNode, jumpClock)},
	{"every clock jumps", jumpEveryClock},
	{"flaky steps", flakySteps},
	{"ambush", ambush},
}

// jumpClock sets a wall clock forward or back, by too little to be noticed or by a lot.
// No two large jumps agree: when most machines agree on a wrong time, the promises end.
func jumpClock(_ *trial, r *rand.Rand, n *node) func() {
	by := pick(r, []time.Duration{between(r, 0, 3*time.Second), between(r, 10*time.Minute, 10*day), between(r, 10*day, tenYears)})
	return n.SkewClock(eitherWay(r, by))
}

func eitherWay(r *rand.Rand, d time.Duration) time.Duration { return pick(r, []time.Duration{d, -d}) }

// jumpEveryClock gives each machine a wrong time of its own.
func jumpEveryClock(tr *trial, r *rand.Rand) (any, func()) {
	var undo []func()
	for _, n := range tr.nodes() {
		undo = append(undo, n.SkewClock(eitherWay(r, between(r, 200*day, tenYears))))
	}
	return "all", all(undo...)
}

func failSyncs(_ *trial, _ *rand.Rand, n *node) func() {
	d := n.Disk()
	d.Fail(syscall.EIO)
	return func() { d.Fail(nil) }
}

// rollBack takes a copy of a node's disk, and in the end restarts the node on it.
func rollBack(_ *trial, _ *rand.Rand, n *node) func() {
	old := n.Disk().Clone()
	return func() { n.SwapDisk(old); n.kill()() }
}

// wipeTheFastest lets one disk get ahead of the others. In the end all power is cut, and that disk is lost.
func wipeTheFastest(tr *trial, r *rand.Rand, fastest *node) func() {
	var hasten []func()
	for _, n := range tr.stores {
		if n != fastest {
			hasten = append(hasten, n.SlowDisk(time.Second))
		}
	}
	return func() {
		restore := tr.blackout(r)
		fastest.SwapDisk(disk.NewMemory())
		all(append(hasten, restore)...)()
	}
}

// rot flips bits in some files under a running node, and cuts others short while it is down.
func rot(_ *trial, r *rand.Rand, n *node) func() {
	restart, down := func() {}, r.IntN(2) == 0
	if down {
		restart = n.kill()
	}
	n.Disk().Damage(func(name string, data []byte) []byte {
		if _, ours := storefmt.ParseName(name); !ours || len(data) == 0 || r.IntN(2) == 0 {
			return data
		}
		at := r.IntN(len(data))
		if data[at] ^= 1 << r.IntN(8); down && r.IntN(2) == 0 {
			return data[:at]
		}
		return data
	})
	return restart
}

// partition comes between a few hosts and some of the others.
func partition(tr *trial, r *rand.Rand, cut func(a, b []*world.Host) func()) (any, func()) {
	hosts := tr.hosts()
	r.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	few := 1 + r.IntN(3)
	a, b := hosts[:few], hosts[few:][:1+r.IntN(len(hosts)-few)]
	if r.IntN(2) == 0 {
		a, b = b, a
	}
	return fmt.Sprint(a, " from ", b), cut(a, b)
}

// flakySteps loses or delays a share of all that happens.
func flakySteps(tr *trial, r *rand.Rand) (any, func()) {
	oneIn, fate := pick(r, []int{20, 100, 500}), pick(r, []world.Fate{world.Lose, world.Late})
	var mu sync.Mutex
	luck := fork(r)
	return fmt.Sprintf("%v one in %d", fate, oneIn), tr.Intercept(func(world.Step) world.Fate {
		mu.Lock()
		defer mu.Unlock()
		if luck.IntN(oneIn) == 0 {
			return fate
		}
		return world.Proceed
	})
}

func fork(r *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(r.Uint64(), 0)) }

// delicate are the steps in the middle of protocols, which last too short a time
// for a fault at a random moment to be likely to find them.
var delicate = []string{
	"catalog.swap", "catalog.swap", "control.do", "control.open", "control.discard", "control.writing", "control.in-use", "replay.fetch",
	"store.put", "store.fence", "store.mend", "store.delete", "rename",
	"txn /tern/heads", "txn /tern/segments", "txn /tern/incarnations", "txn /tern/catalog", "txn /tern/tables",
}

// ambush waits for a delicate step, and strikes at that or at one of its two ends.
func ambush(tr *trial, r *rand.Rand) (any, func()) {
	what, skip, luck := pick(r, delicate), r.IntN(4), fork(r)
	matches := func(s world.Step) bool { return strings.HasPrefix(s.What+" "+s.On, what) }
	t := tr.lieInWait(skip, matches, func(s world.Step) (world.Fate, func()) {
		ends := slices.DeleteFunc([]*node{tr.nodeOn(s.Host), tr.nodeOn(s.To)}, func(n *node) bool { return n == nil })
		if dice := luck.IntN(6); dice >= 2 && len(ends) > 0 {
			n := pick(luck, ends)
			tr.diary.add("AMBUSH: %s of %s", []string{"kill", "power off", "pause", "freeze"}[dice-2], n.Name)
			return world.Proceed, []harm{kill, powerOff, pause, freeze}[dice-2](tr, luck, n)
		}
		return pick(luck, []world.Fate{world.Lose, world.Late}), func() {}
	})
	return what, t.end
}

func (tr *trial) nodeOn(h *world.Host) *node {
	if h == nil {
		return nil
	}
	return tr.named(h.Name)
}

// trap strikes once, at a step.
type trap struct {
	sprung chan struct{}
	disarm func()

	mu   sync.Mutex
	skip int // Negative once it may no longer strike.
	undo func()
}

// lieInWait lets so many matching steps pass, and strikes just before the next.
func (tr *trial) lieInWait(skip int, matches func(world.Step) bool, strike func(world.Step) (world.Fate, func())) *trap {
	t := &trap{sprung: make(chan struct{}), skip: skip, undo: func() {}}
	t.disarm = tr.Intercept(func(s world.Step) (fate world.Fate) {
		if !matches(s) {
			return world.Proceed
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.skip--; t.skip == -1 {
			fate, t.undo = strike(s)
			tr.diary.add("STRUCK AT: %v (%v)", s, fate)
			close(t.sprung)
		}
		return fate
	})
	return t
}

// end takes the trap away, and undoes what it did.
func (t *trap) end() {
	t.disarm()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.skip = -1
	t.undo()
}

func (t *trap) hasSprung() bool {
	select {
	case <-t.sprung:
		return true
	default:
		return false
	}
}
