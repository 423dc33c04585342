package sim

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/test/sim/world"
)

// enlist makes the cluster look large, with storage nodes that are in no volume. Logs pace their calls to etcd by that.
func (st *stage) enlist(stores int) {
	ctx := st.within(serviceLimit)
	lease, err := st.registry.NewLease(ctx, time.Minute)
	st.must(err)
	for i := len(st.stores); i < stores; i++ {
		far := registry.Store{Name: fmt.Sprint("far", i), Lost: true, Pins: true}
		far.Condition.Failure = "it has no disk" // Or it would be given volumes while the lease lasts.
		st.must(st.registry.PutStore(ctx, lease, far))
	}
	lease.Release()
	time.Sleep(time.Second)
	volumes, err := st.registry.Volumes(ctx)
	st.must(err)
	for _, v := range volumes {
		if slices.ContainsFunc(v.Stores[:], func(name string) bool { return strings.HasPrefix(name, "far") }) {
			st.t.Fatalf("volume %d is on %v", v.ID, v.Stores)
		}
	}
}

// With a node paused and none to name, a write may wait for its log's next call to etcd. That took 600 ms here, and 1.5 s beside 1,000 nodes.
func TestAPausedNodeStallsNoWriteInALargeCluster(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.enlist(400)
		longest := st.longestWaits(func() {
			defer st.stores[st.seed%3].Pause()()
			time.Sleep(time.Second)
			st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("a-")))
			time.Sleep(2 * time.Second)
		})
		if max(longest.write, longest.read) > stallLimit {
			st.t.Errorf("a write waited %v, and a read %v", longest.write, longest.read)
		}
	})
}

// threeZones has three storage nodes in each of three failure domains.
func threeZones() setting {
	s := calm()
	s.Stores, s.domain = 9, inThreeDomains
	return s
}

// zoneOf returns the storage nodes in a node's failure domain, itself included.
func (st *stage) zoneOf(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(st.stores), func(other *node) bool { return inThreeDomains(other.Name) != inThreeDomains(n.Name) })
}

// witnessBeside returns the witness that the owner's open segment names in a holder's failure domain.
func (st *stage) witnessBeside(holder *node) *node {
	st.t.Helper()
	named := st.openSegment().Witnesses
	zone := st.zoneOf(holder)
	i := slices.IndexFunc(zone, func(n *node) bool { return slices.Contains(named[:], n.Name) })
	if i < 0 {
		st.t.Fatalf("none of the witnesses %q is beside %v", named, holder)
	}
	return zone[i]
}

func toEach(nodes []*node, fault func(*node) func()) (mend func()) {
	var mends []func()
	for _, n := range nodes {
		mends = append(mends, fault(n))
	}
	return all(mends...)
}

func switchOff(n *node) func() { return n.powerOff(nil) }

// costOfWrites makes so many, one after another. It returns how long they took, and how often the owner told a node or etcd of its log.
func (st *stage) costOfWrites(writes int) (took time.Duration, notes, reports int64) {
	var noted, reported atomic.Int64
	defer st.Intercept(func(s world.Step) world.Fate {
		if s.Host == st.owner.Host && s.What == "store.witness" {
			noted.Add(1)
		} else if s.Host == st.owner.Host && s.What == "get" && strings.Contains(s.On, "/counts/logs/") {
			reported.Add(1)
		}
		return world.Proceed
	})()
	began := time.Now()
	for range writes {
		st.put("a", "new")
	}
	return time.Since(began), noted.Load(), reported.Load()
}

// B156. Each write used to wait for its log's next call to etcd: 250 ms beside 400 nodes.
func TestNoWriteWaitsForANodeThatIsKnownToBeDown(t *testing.T) {
	for size, s := range map[string]setting{"three nodes": calm(), "three zones": threeZones()} {
		for name, fault := range map[string]func(*stage, *node) func(){
			"off":    func(_ *stage, n *node) func() { return n.powerOff(nil) },
			"killed": func(_ *stage, n *node) func() { return n.kill() },
			"frozen": func(_ *stage, n *node) func() { return n.freeze() },
			"with a lease, but out of the server's reach": func(st *stage, n *node) func() {
				return st.always(world.Lose, func(s world.Step) bool { return s.Host == st.owner.Host && s.To == n.Host })
			},
		} {
			t.Run(size+", "+name, func(t *testing.T) {
				onStage(t, s, func(st *stage) {
					st.enlist(400)
					healthy, _, _ := st.costOfWrites(100)
					defer toEach(st.zoneOf(st.stores[1]), func(n *node) func() { return fault(st, n) })()
					known := 3 * time.Second
					if len(st.stores) > registry.Copies {
						known = 7 * time.Second // Of the zone's other nodes only their leases tell.
					}
					for began := time.Now(); time.Since(began) < known; {
						st.put("a", "meanwhile")
					}
					took, notes, reports := st.costOfWrites(100)
					limit, witnessed := healthy*5/4, len(st.stores) > registry.Copies
					if witnessed { // B330. Each write then takes one more sync, beside a holder.
						limit = healthy * 3 / 2
					}
					if regular := int64(took/time.Second) + 1; took > limit || !witnessed && notes > 0 || witnessed && notes < 100 || reports > regular {
						t.Errorf("100 writes took %v, %d notes and %d reports to etcd, and %v while all was well", took, notes, reports, healthy)
					}
				})
			})
		}
	}
}

// B156. Until the log has left the frozen nodes out, those that it names stand in for the third copy.
func TestNamedWitnessesAreNotPacedAndSpareEtcd(t *testing.T) {
	sevenDomains := calm()
	sevenDomains.Stores = 7
	for name, c := range map[string]struct {
		setting setting
		frozen  func(*stage, *node) []*node
	}{
		"a node of seven domains": {sevenDomains, func(_ *stage, holder *node) []*node { return []*node{holder} }},
		"a node of three zones":   {threeZones(), func(_ *stage, holder *node) []*node { return []*node{holder} }},
		"a whole zone":            {threeZones(), (*stage).zoneOf},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, c.setting, func(st *stage) {
				st.enlist(400)
				healthy, notes, _ := st.costOfWrites(20)
				if notes >= 20 {
					t.Errorf("%d notes were asked for while all was well", notes)
				}
				defer toEach(c.frozen(st, st.holdersOfOwner()[1]), (*node).freeze)()
				st.costOfWrites(5)
				if took, notes, reports := st.costOfWrites(20); took > 3*healthy || notes < 20 || reports > 1 {
					t.Errorf("20 writes took %v, %d notes and %d reports to etcd, and %v while all was well", took, notes, reports, healthy)
				}
			})
		})
	}
}

// B8. One zone is frozen, and nobody reaches etcd. At the power cut one copy is undone, and the other's whole zone stays off.
func TestAWriteWithAZoneDownOutlastsTheAbsenceOfAnotherZone(t *testing.T) {
	for name, order := range map[string][2]int{"the first copy is undone": {0, 2}, "the third copy is undone": {2, 0}} {
		t.Run(name, func(t *testing.T) {
			onStage(t, threeZones(), func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				holders := st.holdersOfOwner()
				undone, away := holders[order[0]], st.zoneOf(holders[order[1]])
				before := map[string][]byte{}
				undone.Disk().Damage(func(name string, data []byte) []byte { before[name] = data; return data })
				mend := all(
					toEach(st.zoneOf(holders[1]), (*node).freeze),
					st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd }),
					st.always(world.Tardy, step(st.witnessBeside(undone).Host, "sync", nil)), // The sooner note will be out of reach.
				)
				st.put("a", "acknowledged")
				boot := toEach(away, switchOff)
				restore := st.blackout(nil)
				mend()
				undone.Disk().Damage(func(name string, _ []byte) []byte { return before[name] })
				restore()
				logTailRequire(st, boot, "a", "acknowledged")
			})
		})
	}
}

// B8. The masters have the only notes. The leader has none, and no other master can hand in its own.
func TestASealAsksTheMastersForTheirNotes(t *testing.T) {
	s := calm()
	s.Masters = 3
	onStage(t, s, func(st *stage) {
		var mend func()
		st.undoLastSyncsUntil(func() {
			mend = all(st.masters[0].freeze(), st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd }))
			st.put("a", "acknowledged")
		}, func() {
			mend()
			others := st.masters[1:]
			time.AfterFunc(10*time.Second, toEach(others, switchOff))
			time.AfterFunc(40*time.Second, st.always(world.Lose, func(s world.Step) bool {
				return slices.Contains(hostsOf(others...), s.Host) && strings.Contains(s.On, "/counts/logs/")
			}))
		})
	})
}

// A recovery would wait for it.
func TestALogDoesNotGoOnNamingAWitnessThatIsDown(t *testing.T) {
	s := calm()
	s.Stores = 7
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		time.Sleep(time.Second)
		witness := st.openSegment().Witnesses[0]
		if witness == "" {
			t.Fatal("the log names no witness")
		}
		defer st.named(witness).powerOff(nil)()
		time.Sleep(10 * time.Second)
		segments, err := st.registry.AllSegments(st.within(serviceLimit))
		st.must(err)
		for _, seg := range segments {
			if !seg.Closed && (slices.Contains(seg.Witnesses[:], witness) || seg.Witnesses[1] == "") {
				t.Errorf("with %s off, an idle log names %q", witness, seg.Witnesses)
			}
		}
	})
}

// holderAndWitness returns a holder and a witness of the owner's open segment, which share no open segment as holders.
func (st *stage) holderAndWitness() (holder, witness *node) {
	st.t.Helper()
	segments, err := st.registry.AllSegments(st.within(serviceLimit))
	st.must(err)
	open := st.openSegment()
	for _, h := range open.Holders {
		for _, w := range open.Witnesses {
			if w != "" && !slices.ContainsFunc(segments, func(seg registry.Segment) bool {
				names := []string{seg.Holders[0].Name, seg.Holders[1].Name, seg.Holders[2].Name}
				return !seg.Closed && slices.Contains(names, h.Name) && slices.Contains(names, w)
			}) {
				return st.named(h.Name), st.named(w)
			}
		}
	}
	st.t.Fatalf("each witness of %v shares a log with each of its holders", open)
	return nil, nil
}

// B8. A witness that has been declared lost may only be slow to return, with the only note of a write.
func TestTheWaitForAWitnessIsExplainedAndEndsOnlyByAPerson(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 16, time.Minute
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		time.Sleep(5 * time.Second)
		holder, witness := st.holderAndWitness()
		defer all(holder.powerOff(nil), witness.powerOff(nil))()
		st.blackout(nil)()
		time.Sleep(s.LostAfter)
		st.must(st.admin.ForgetStore(st.within(serviceLimit), holder.Name)) // It may be another log's witness.
		st.requireWaitFor("a", witness)
		st.must(st.admin.ForgetStore(st.within(serviceLimit), witness.Name))
		st.expect("a", "acknowledged")
	})
}
