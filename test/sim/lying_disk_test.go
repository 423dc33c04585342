package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// layout is a cluster's storage nodes, and their failure domains.
type layout struct {
	stores int
	domain func(string) string
}

var layouts = []layout{{3, nil}, {4, nil}, {7, nil}, {6, inThreeDomains}, {9, inThreeDomains}}

// domainOf returns the storage nodes that fail with one.
func (st *stage) domainOf(n *node) []*node {
	if st.domain == nil {
		return []*node{n}
	}
	return st.zoneOf(n)
}

// acknowledgedRows is what some writers have been told, each of whose rows is new.
type acknowledgedRows struct {
	mu   sync.Mutex
	rows []string
}

func (a *acknowledgedRows) keepWriting(c *tern.Client, prefix string, rest time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		for i := 0; ctx.Err() == nil; i++ {
			if row := fmt.Sprintf("%s%06d", prefix, i); put(ctx, c, row, strings.Repeat("x", 300)) == nil {
				a.mu.Lock()
				a.rows = append(a.rows, row)
				a.mu.Unlock()
			}
			time.Sleep(rest)
		}
	}
}

// servesAll fails the test if the notes are served without one of some rows. It asks a new client, since an earlier one
// might notice the loss and refuse to go on.
func (st *stage) servesAll(rows []string, limit time.Duration) error {
	st.t.Helper()
	ctx := st.within(limit)
	reader, err := st.connect(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	found := map[string]bool{}
	for row, err := range reader.Table(notes).Scan(ctx, tern.All()) {
		if err != nil {
			return err
		}
		found[string(row.Key)] = true
	}
	if lost := slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return found[row] }); len(lost) > 0 {
		st.must(fmt.Errorf("%d of %d acknowledged rows are lost, such as %q", len(lost), len(rows), lost[0]))
	}
	return nil
}

// requireNamedWait is for a cluster that does not serve. Its status must name one of the nodes that are away.
func (st *stage) requireNamedWait(away []*node) {
	st.t.Helper()
	var said string
	reader, err := st.connect(st.within(10 * time.Second))
	if err == nil {
		defer reader.Close()
		var status *tern.Status
		if status, err = reader.Status(st.within(10 * time.Second)); err == nil {
			said = strings.Join(status.Needs, "\n")
		}
	}
	if err != nil { // While the masters wait for votes, only a real node has a status. It says what they log.
		_, said, _ = strings.Cut(st.diary.last("waiting for the masters\" why=\"storage nodes"), "why=")
	}
	if !slices.ContainsFunc(away, func(n *node) bool { return strings.Contains(said, n.Name) }) {
		st.t.Errorf("the cluster waits while %v are away, and its status says %q", away, said)
	}
}

// disturb begins a fault that may keep a log's third copy, or a witness, behind. The masters stay within reach.
func (st *stage) disturb(r *rand.Rand, laggard *node) (mend func()) {
	victims := []*node{laggard}
	if r.IntN(3) == 0 {
		victims = []*node{pick(r, st.stores)}
	}
	if r.IntN(3) == 0 {
		victims = st.domainOf(victims[0])
	}
	slowness := between(r, 10*time.Millisecond, 3*time.Second)
	kinds := []struct {
		name  string
		begin func(*node) func()
	}{
		{"frozen", (*node).freeze},
		{"off", switchOff},
		{"killed", (*node).kill},
		{"stopped", (*node).terminate},
		{"slow to sync", func(n *node) func() { return n.SlowDisk(slowness) }},
		{"cut off from the server", func(n *node) func() { return st.Cut(hostsOf(st.owner), hostsOf(n)) }},
		{"cut off from etcd", func(n *node) func() { return st.sever(hostsOf(n), []*world.Host{st.Etcd}) }},
		{"beside an etcd without a quorum", func(*node) func() { return st.LoseQuorum() }},
	}
	kind := pick(r, kinds)
	st.diary.add("FAULT: %v %s", victims, kind.name)
	return toEach(victims, kind.begin)
}

// diskSnapshot returns what takes a disk back to how it is now. Either all of it goes back, or only what its files hold.
func diskSnapshot(n *node, whole bool) (undo func()) {
	then, contents := n.Disk().Clone(), map[string][]byte{}
	if whole {
		return func() { n.SwapDisk(then) }
	}
	then.Damage(func(name string, data []byte) []byte { contents[name] = data; return data })
	return func() {
		n.Disk().Damage(func(name string, data []byte) []byte {
			if old, had := contents[name]; had || strings.Contains(name, ".log") || strings.Contains(name, ".mark") || strings.HasPrefix(name, "witness.") {
				return old
			}
			return data
		})
	}
}

// inSomeLayouts runs a scenario with many seeds.
func inSomeLayouts(t *testing.T, share int, scenario func(*stage, *rand.Rand)) {
	withSeeds(t, max(budget()/share, len(layouts)), func(t *testing.T, seed uint64, _ *tally) {
		r, s, l := rand.New(rand.NewPCG(seed, 1)), calm(), layouts[seed%uint64(len(layouts))]
		s.seed, s.Masters, s.Stores, s.domain = seed, 3, l.stores, l.domain
		s.LogBytes = pick(r, []int64{0, 0, 256 << 10})
		s.LostAfter = pick(r, []time.Duration{10 * time.Second, time.Hour})
		simulateStage(t, s, func(st *stage) { scenario(st, r) })
	})
}

// writeThroughFaults returns with the writers at work and some faults under way, most of them on the second of the holders.
func (st *stage) writeThroughFaults(r *rand.Rand, told *acknowledgedRows) (holders []*node, stop, mend func()) {
	stop = st.inBackground(
		told.keepWriting(st.admin, "a", between(r, 5*time.Millisecond, 50*time.Millisecond)),
		told.keepWriting(st.admin, "z", between(r, 20*time.Millisecond, time.Second)),
	)
	time.Sleep(between(r, 0, 2*time.Second))
	holders = st.holdersOfOwner()[:registry.Copies]
	r.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	var mends []func()
	for range 1 + r.IntN(3) {
		mend := sync.OnceFunc(st.disturb(r, holders[1]))
		if mends = append(mends, mend); r.IntN(3) == 0 {
			time.AfterFunc(between(r, 0, 4*time.Second), mend)
		}
		time.Sleep(pick(r, []time.Duration{0, between(r, 0, time.Second), between(r, time.Second, 3*time.Second), between(r, 0, 8*time.Second)}))
	}
	return holders, stop, all(mends...)
}

// B8. Writes go on through faults and rolls until the power is cut. One disk then undoes its last syncs, and some nodes boot late.
// The cluster may wait for those, and must name one. It must never serve without an acknowledged row.
func TestOneDiskThatUndoesItsLastSyncsLosesNoWrite(t *testing.T) {
	inSomeLayouts(t, 8, func(st *stage, r *rand.Rand) {
		if r.IntN(4) == 0 {
			replaced := pick(r, st.stores)
			st.diary.add("%v GETS A NEW DISK, WHICH NOBODY CONFIRMS", replaced)
			restartOnDisk(replaced, disk.NewMemory())
			time.Sleep(20 * time.Second)
		}
		var told acknowledgedRows
		holders, stop, mend := st.writeThroughFaults(r, &told)
		liar, whole := holders[0], r.IntN(2) == 0
		if r.IntN(5) == 0 {
			liar = pick(r, st.stores)
		}
		undo := diskSnapshot(liar, whole)
		st.diary.add("%v WILL GO BACK TO HERE; AS A WHOLE: %v", liar, whole)
		time.Sleep(between(r, 0, pick(r, []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, 1500 * time.Millisecond})))

		away := st.domainOf(holders[2])
		if r.IntN(3) == 0 {
			away = append(away, pick(r, st.stores))
		}
		if r.IntN(2) == 0 {
			away = append(away, pick(r, st.masters))
		}
		boot := toEach(away, switchOff)
		var restore func()
		if r.IntN(3) == 0 {
			st.diary.add("THAT NODE AND THE SERVER LOSE POWER, AND %v STAY OFF", away)
			restore = all(liar.powerOff(r), st.owner.powerOff(r))
		} else {
			st.diary.add("ALL LOSE POWER, AND %v STAY OFF", away)
			restore = st.blackout(r)
		}
		all(stop, mend, undo, restore)()
		if r.IntN(3) == 0 {
			time.Sleep(between(r, 0, 40*time.Second))
			st.diary.add("ALL LOSE POWER")
			st.blackout(r)()
		}

		if err := st.servesAll(told.rows, serviceLimit); err != nil {
			st.diary.add("WAITING: %v", err)
			st.requireNamedWait(away)
		}
		st.diary.add("THE REST BOOT")
		boot()
		defer st.inBackground(st.giveUpDisksOf(liar))()
		st.must(st.servesAll(told.rows, serviceLimit))
	})
}

// P10. Faults that have ended leave nothing behind for which a recovery would wait.
func TestSoonAfterAnyFaultAPowerCutWaitsForNoFailureDomain(t *testing.T) {
	inSomeLayouts(t, 16, func(st *stage, r *rand.Rand) {
		var told acknowledgedRows
		_, stop, mend := st.writeThroughFaults(r, &told)
		mend()
		time.Sleep(10 * time.Second)
		away := append(st.domainOf(pick(r, st.stores)), pick(r, st.masters))
		st.diary.add("ALL LOSE POWER, AND %v STAY OFF", away)
		toEach(away, switchOff)
		all(stop, st.blackout(r))()
		st.must(st.servesAll(told.rows, serviceLimit))
	})
}

// undoWithEtcd is a power cut in a cluster whose masters share the machines of a log's holders. With one zone frozen, etcd is on the same
// two disks as a write, and goes back with one of them: to the last moment at which the log was not yet ready. The other's zone boots late.
func (st *stage) undoWithEtcd(ready func(registry.Segment) bool) (bootThird func()) {
	st.put("a", "old")
	time.Sleep(5 * time.Second)
	zones := st.holdersOfOwner()
	thaw := toEach(st.zoneOf(zones[1]), (*node).freeze)
	st.put("b", "meets the frozen zone")
	time.Sleep(time.Second)
	var etcd *memkv.Store
	undo := map[string]func(){}
	log := ids.Log{Writer: st.openSegment().File.Writer}
	for {
		copied := st.CopyEtcd()
		segments, err := registry.New(copied).Segments(st.ctx, log)
		if st.must(err); etcd != nil && ready(segments[len(segments)-1]) {
			break
		}
		etcd = copied
		for _, n := range st.zoneOf(zones[0]) {
			undo[n.Name] = diskSnapshot(n, true)
		}
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(50 * time.Millisecond)
	st.put("c", "acknowledged")
	time.Sleep(50 * time.Millisecond)
	holders := st.openSegment().Holders
	for _, n := range st.stores {
		st.must(n.Disk().Mount().SyncNames()) // As ext4 does at any file's sync.
	}
	bootThird = toEach(st.zoneOf(zones[2]), switchOff)
	restore := toEach(st.nodes(), switchOff)
	thaw()
	for _, h := range holders {
		if undo[h.Name] != nil {
			undo[h.Name]()
		}
	}
	st.restartEtcd(etcd)
	restore()
	return bootThird
}

// B8. Only the witness beside the undone disk knows of the write. If it has seen more of etcd than is left, the masters stop for a person.
func TestAWitnessOutlastsWhatEtcdUndoes(t *testing.T) {
	s := threeZones()
	s.Stores = 6
	for name, ready := range map[string]func(registry.Segment) bool{
		"a note that it has handed in":    func(registry.Segment) bool { return true },
		"the roll that leaves a node out": func(open registry.Segment) bool { return open.LeavesOut() },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, s, func(st *stage) {
				boot := st.undoWithEtcd(ready)
				if st.servesAll([]string{"c"}, serviceLimit) == nil {
					t.Error("the row is served without any copy of it")
				}
				boot()
				if err := st.servesAll([]string{"c"}, serviceLimit); err != nil && st.diary.count("a master refuses to serve from these records") == 0 {
					t.Error(err)
				}
			})
		})
	}
}

// B8. A node that boots before its disk is mounted has an empty folder, which says nothing of what the disk has.
func TestANodeOnAnEmptyFolderIsNotHeardAsAWitness(t *testing.T) {
	onStage(t, threeZones(), func(st *stage) {
		st.bootWitnessOnEmptyFolder(func(*node) func() { return func() {} })
	})
}

// B8. A witness that keeps its lease hands in its notes by itself, but not those on a disk that it lacks.
func TestASealWaitsForAWitnessOnAnEmptyFolderThatItCannotReach(t *testing.T) {
	onStage(t, threeZones(), func(st *stage) {
		st.bootWitnessOnEmptyFolder(func(witness *node) func() {
			return st.Cut(hostsOf(slices.Concat(st.masters, st.servers)...), hostsOf(witness))
		})
	})
}

// bootWitnessOnEmptyFolder requires that a recovery waits for the disk of a write's only witness, whatever fault that node has meanwhile.
func (st *stage) bootWitnessOnEmptyFolder(meanwhile func(witness *node) (heal func())) {
	st.put("a", "old")
	time.Sleep(5 * time.Second)
	holders := st.holdersOfOwner()
	witness, undo := st.witnessBeside(holders[0]), diskSnapshot(holders[0], false)
	mend := all(toEach(st.zoneOf(holders[1]), (*node).freeze), st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd }))
	st.put("a", "acknowledged")
	boot, restore := toEach(st.zoneOf(holders[2]), switchOff), st.blackout(nil)
	mend()
	undo()
	own := witness.Disk()
	witness.SwapDisk(disk.NewMemory())
	restore()
	heal := meanwhile(witness)
	reader, err := st.connect(st.within(serviceLimit))
	st.must(err)
	st.admin = reader // The earlier one might notice the loss.
	st.requireWaitFor("a", witness)
	heal()
	restartOnDisk(witness, own)
	logTailRequire(st, boot, "a", "acknowledged")
}

// last returns the latest line that has some text.
func (d *diary) last(text string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, line := range slices.Backward(d.lines) {
		if strings.Contains(line, text) {
			return line
		}
	}
	return ""
}

// A log has left the second node out, the first undoes its last write, and the third boots on an empty folder, which a person confirms.
// All three are then as they would be if the third had got a new disk, and there had been no write.
func TestAWriteThatOneDiskUndoesBesideAnEmptyFolderIsKeptAndReported(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		boot, third := st.undoAWriteOfTwoMachines(), st.stores[2]
		own := third.Disk()
		third.SwapDisk(disk.NewMemory())
		boot()
		reader, err := st.connect(st.within(serviceLimit))
		st.must(err)
		st.admin = reader // The earlier one might notice the loss.
		st.expect("a", "old")
		restartOnDisk(third, own)
		time.Sleep(2 * time.Minute)
		status, err := reader.Status(st.within(serviceLimit))
		st.must(err)
		kept := slices.ContainsFunc(namesOn(third), func(name string) bool { return strings.HasSuffix(name, ".kept") })
		if !kept || !strings.Contains(strings.Join(slices.Concat(status.Notes, status.Needs), "\n"), "more records of a log") {
			t.Errorf("the third node has %q, and the status says %q and %q", namesOn(third), status.Notes, status.Needs)
		}
	})
}

// B8. etcd may be on the holders' disks, so it must not stand in for named witnesses that are slow.
func TestEtcdDoesNotStandInForSlowWitnesses(t *testing.T) {
	onStage(t, threeZones(), func(st *stage) {
		st.put("a", "old")
		time.Sleep(5 * time.Second)
		holders := st.holdersOfOwner()
		etcd, undo := st.CopyEtcd(), diskSnapshot(holders[0], true)
		mend := all(toEach(st.zoneOf(holders[1]), (*node).freeze), st.always(world.Lose, step(nil, "store.witness", nil)),
			st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd}))
		if put(st.within(4*time.Second), st.admin, "c", "acknowledged") != nil {
			return // The log has rolled to another node of the frozen zone, and still holds the write back.
		}
		toEach(st.zoneOf(holders[2]), switchOff)
		restore := toEach(st.nodes(), switchOff)
		all(mend, undo)()
		st.restartEtcd(etcd)
		restore()
		reader, err := st.connect(st.within(serviceLimit))
		if err != nil {
			return
		}
		if got, err := get(st.within(serviceLimit), reader, "c"); err == nil && got != "acknowledged" {
			t.Errorf("the acknowledged note is %q", got)
		}
	})
}

// B8. The nodes that are to remember a roll miss the first request. The log must ask again, before it tells the new holders and so completes the roll.
func TestARollThatLeavesANodeOutWaitsForSlowWitnesses(t *testing.T) {
	s := threeZones()
	s.Stores = 6
	onStage(t, s, func(st *stage) {
		st.put("a", "old")
		log := ids.Log{Writer: st.openSegment().File.Writer}
		var missed, answered sync.Map
		var unaware atomic.Pointer[[]*node] // Of the nodes beside the holders, when the first holder was told.
		defer st.always(world.Lose, func(s world.Step) bool {
			if s.What != "store.remember" {
				return false
			}
			segments, err := registry.New(st.Store()).Segments(st.ctx, log)
			if err != nil || !segments[len(segments)-1].LeavesOut() {
				return false
			}
			holders := slices.DeleteFunc(segments[len(segments)-1].Holders[:], func(h registry.Holder) bool { return h.Run == 0 })
			holds := func(name string) bool {
				return slices.ContainsFunc(holders, func(h registry.Holder) bool { return h.Name == name })
			}
			switch {
			case s.Host != st.owner.Host:
				if s.To == st.owner.Host || holds(s.To.Name) { // A holder may have passed the request on.
					answered.Store(s.Host, true)
				}
				return false
			case holds(s.To.Name):
				zones := slices.Concat(st.zoneOf(st.named(holders[0].Name)), st.zoneOf(st.named(holders[1].Name)))
				unaware.CompareAndSwap(nil, new(slices.DeleteFunc(zones, func(n *node) bool {
					_, knows := answered.Load(n.Host)
					return knows || holds(n.Name)
				})))
				return false
			}
			_, again := missed.LoadOrStore(s.To, true)
			return !again
		})()
		defer toEach(st.zoneOf(st.stores[1]), (*node).freeze)()
		for began := time.Now(); time.Since(began) < 7*time.Second; time.Sleep(50 * time.Millisecond) {
			st.put("a", "new")
		}
		if got := unaware.Load(); got == nil {
			t.Error("no holder was told of a roll")
		} else if len(*got) > 0 {
			t.Errorf("%v did not know of the roll, and one beside each holder should", *got)
		}
	})
}
