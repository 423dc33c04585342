package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/test/sim/world"
)

// A value may be all zeros. That is no sign of a loss, so two sound disks must be enough after a power cut.
func TestAValueOfZerosIsNoLostTail(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		zeros := strings.Repeat("\x00", 4096)
		st.put("a", zeros)
		time.Sleep(5 * time.Second) // The registry hears how much has been synced.
		boot := st.stores[2].powerOff(nil)
		st.blackout(nil)()
		st.expect("a", zeros)
		boot()
	})
}

// loseLastWrite cuts all power just after a write that the second node lacks, and harms it on the first. The third boots late.
func (st *stage) loseLastWrite(value string, damage func(data []byte, before int) []byte) {
	st.put("a", "old")
	time.Sleep(5 * time.Second)
	before := map[string]int{} // Other servers' logs have their tablets' rows.
	st.stores[0].Disk().Damage(func(name string, data []byte) []byte { before[name] = len(data); return data })
	hasten := st.always(world.Late, step(st.stores[1].Host, "sync", nil))
	st.put("a", value)
	boot := st.stores[2].powerOff(nil)
	restore := st.blackout(nil)
	hasten()
	st.stores[0].Disk().Damage(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log0") && len(data) > before[name] {
			return damage(data, before[name])
		}
		return data
	})
	restore()
	logTailRequire(st, boot, "a", value)
}

// A value that does not compress is logged as it is, with any sector of zeros in it. A torn record has those too.
func TestBugAFlippedBitIsTakenForATornTail(t *testing.T) {
	value := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	clear(value[30_000:31_100])
	onStage(t, calm(), func(st *stage) {
		st.loseLastWrite(string(value), func(data []byte, before int) []byte {
			if len(data) > before+len(value)/2 {
				data[len(data)-100] ^= 4
			}
			return data
		})
	})
}

// The first disk drops a write that it has synced, before the registry has heard of it. The two
// logs that are left are then just as they would be if the write had never been sent.
func TestBugTheLastWriteIsLostWithoutATrace(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.loseLastWrite("acknowledged", func(data []byte, before int) []byte { return data[:min(before, len(data))] })
	})
}

// undoLastSyncs makes a write that the second node lacks, and cuts all power. The first disk
// undoes all its last syncs, that of the high-water mark too. The third boots late.
func (st *stage) undoLastSyncs(write func()) { st.undoLastSyncsUntil(write, func() {}) }

// undoLastSyncsUntil also calls whileOff once the power is off.
func (st *stage) undoLastSyncsUntil(write, whileOff func()) {
	st.put("a", "old")
	time.Sleep(5 * time.Second)
	before := map[string][]byte{}
	st.stores[0].Disk().Damage(func(name string, data []byte) []byte { before[name] = data; return data })
	hasten := st.always(world.Late, step(st.stores[1].Host, "sync", nil))
	write()
	boot := st.stores[2].powerOff(nil)
	restore := st.blackout(nil)
	hasten()
	whileOff()
	st.stores[0].Disk().Damage(func(name string, _ []byte) []byte { return before[name] })
	restore()
	logTailRequire(st, boot, "a", "acknowledged")
}

// The two disks that are left are just as they would be if the write had never been sent. Only the registry knows better.
func TestBugAWholeDiskUndoesItsLastSyncs(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.undoLastSyncs(func() { st.put("a", "acknowledged") })
	})
}

// The server cannot tell the registry, but the storage nodes can.
func TestBugAWholeDiskUndoesSyncsThatEtcdMissed(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.undoLastSyncs(func() {
			defer st.always(world.Lose, func(s world.Step) bool { return s.Host == st.owner.Host && s.To == st.Etcd })()
			st.put("a", "acknowledged")
		})
	})
}

// Nobody can tell the registry, and the cluster has no fourth storage node. The masters have machines of their own.
func TestBugAWholeDiskUndoesSyncsThatOnlyTwoNodesKnewOf(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.undoLastSyncs(func() {
			defer st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd })()
			st.put("a", "acknowledged")
		})
	})
}

// One master is frozen, and there is no election until after the power cut. Another then stays away, so only the third tells of the write.
func TestBugAWholeDiskUndoesSyncsDuringAnElection(t *testing.T) {
	s := calm()
	s.Masters = 3
	onStage(t, s, func(st *stage) {
		var mend func()
		st.undoLastSyncsUntil(func() {
			mend = all(st.masters[0].freeze(), st.always(world.Late, func(s world.Step) bool { return s.To == st.Etcd }))
			began := time.Now()
			if st.put("a", "acknowledged"); time.Since(began) > 200*time.Millisecond {
				t.Errorf("the write took %v", time.Since(began))
			}
		}, func() {
			mend()
			time.AfterFunc(45*time.Second, st.masters[1].powerOff(nil))
		})
		for _, m := range st.masters {
			m.Disk().Damage(func(name string, data []byte) []byte { t.Errorf("%s is left on %v", name, m); return data })
		}
	})
}

// holdersOfOwner returns the nodes of the owner's open segment, and then the other storage nodes.
func (st *stage) holdersOfOwner() []*node {
	st.t.Helper()
	segments, err := st.registry.Segments(st.within(serviceLimit), ids.Log{Writer: st.rows(notes)[0].Owner.Incarnation})
	st.must(err)
	var nodes []*node
	for _, h := range segments[len(segments)-1].Holders {
		nodes = append(nodes, st.named(h.Name))
	}
	return append(nodes, slices.DeleteFunc(slices.Clone(st.stores), func(n *node) bool { return slices.Contains(nodes, n) })...)
}

// Nobody reaches the registry from before the write until after the power cut. So only the fourth node's disk tells of the write.
func TestBugAWholeDiskUndoesSyncsWhileEtcdIsDownBesideAFourthNode(t *testing.T) {
	for name, c := range map[string]struct {
		etcd, fourth world.Fate
		limit        time.Duration
	}{
		"etcd fails":                       {world.Lose, world.Proceed, 250 * time.Millisecond},
		"etcd is silent":                   {world.Late, world.Proceed, 250 * time.Millisecond},
		"the fourth fails too for a while": {world.Lose, world.Lose, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.Stores = 4
			onStage(t, s, func(st *stage) {
				st.stores = st.holdersOfOwner()
				mend := func() {}
				var lastAsked atomic.Pointer[time.Time]
				defer st.Intercept(func(s world.Step) world.Fate {
					if step(nil, "store.witness", st.stores[3].Host)(s) {
						lastAsked.Store(new(time.Now()))
					}
					return world.Proceed
				})()
				st.undoLastSyncsUntil(func() {
					began := time.Now()
					mend = st.Intercept(func(s world.Step) world.Fate {
						if s.To == st.Etcd {
							return c.etcd
						} else if s.What == "store.witness" && time.Since(began) < time.Second {
							return c.fourth
						}
						return world.Proceed
					})
					if st.put("a", "acknowledged"); time.Since(began) > c.limit {
						t.Errorf("the write took %v", time.Since(began))
					}
				}, func() { mend() })
				for time.Since(*lastAsked.Load()) < 33*time.Second { // A later write may have needed a note too, which is kept for 30 s.
					time.Sleep(time.Second)
				}
				for _, name := range namesOn(st.stores[3]) {
					if strings.HasPrefix(name, "witness.") {
						t.Errorf("%s is left on the fourth node", name)
					}
				}
			})
		})
	}
}

// inThreeDomains has storage nodes 1, 4 and 7 share a failure domain, and so on.
func inThreeDomains(name string) string { return fmt.Sprint("domain-", name[len(name)-1]%3) }

// The nodes that have kept notes of the write boot late too, and the registry has not heard of it.
func TestBugAWholeDiskUndoesSyncsWhileItsWitnessBootsLate(t *testing.T) {
	for name, domain := range map[string]func(string) string{"seven domains": nil, "three domains": inThreeDomains} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.Stores, s.domain = 7, domain
			onStage(t, s, func(st *stage) {
				st.stores = st.holdersOfOwner()
				var mend func()
				st.undoLastSyncsUntil(func() {
					mend = st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd })
					st.put("a", "acknowledged")
					time.Sleep(100 * time.Millisecond)
				}, func() {
					mend()
					var boots []func()
					for _, n := range st.stores[3:] {
						if slices.ContainsFunc(namesOn(n), func(name string) bool { return strings.HasPrefix(name, "witness.") }) {
							boots = append(boots, n.powerOff(nil))
						}
					}
					if len(boots) == 0 {
						t.Error("no node has kept a note")
					}
					time.AfterFunc(35*time.Second, all(boots...))
				})
			})
		})
	}
}

// A seal waits for a witness only if a holder in another domain is away too.
func TestWitnessesThatAreAwayHoldUpNoOtherSeal(t *testing.T) {
	for name, c := range map[string]struct {
		domain func(string) string
		away   func(holder, witness *node, stores []*node) []*node
	}{
		"a holder":  {nil, func(holder, _ *node, _ []*node) []*node { return []*node{holder} }},
		"a witness": {nil, func(_, witness *node, _ []*node) []*node { return []*node{witness} }},
		"a whole domain": {inThreeDomains, func(holder, _ *node, stores []*node) []*node {
			return slices.DeleteFunc(slices.Clone(stores), func(n *node) bool { return inThreeDomains(n.Name) != inThreeDomains(holder.Name) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.Stores, s.domain = 7, c.domain
			onStage(t, s, func(st *stage) {
				st.put("a", "acknowledged")
				segments, err := st.registry.Segments(st.within(serviceLimit), ids.Log{Writer: st.rows(notes)[0].Owner.Incarnation})
				st.must(err)
				open := segments[len(segments)-1]
				witness := cmp.Or(st.named(open.Witnesses[0]), st.holdersOfOwner()[3]) // The first segment may be older than the other nodes.
				for _, n := range c.away(st.named(open.Holders[2].Name), witness, st.stores) {
					defer n.powerOff(nil)()
				}
				st.blackout(nil)()
				st.expect("a", "acknowledged")
			})
		})
	}
}

// With a fourth node no write goes without a witness. So one that is slow must do, though it takes longer than a writer waits with three.
func TestBugWritesWaitForeverForAWitnessThatIsSlow(t *testing.T) {
	for name, c := range map[string]struct{ etcd, fourth world.Fate }{
		"both are slow":      {world.Tardy, world.Tardy},
		"the fourth is slow": {world.Lose, world.Tardy},
	} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.Stores = 4
			onStage(t, s, func(st *stage) {
				st.stores = st.holdersOfOwner()
				st.put("a", "old")
				defer st.Intercept(func(s world.Step) world.Fate {
					switch {
					case s.Host != st.owner.Host:
					case s.What == "store.witness":
						return c.fourth
					case s.What == "get" && strings.Contains(s.On, "/counts/logs/"):
						return c.etcd
					case s.What == "get" && strings.Contains(s.On, "/heads/"): // The log stays on its volume, as if there were no better one.
						return world.Lose
					}
					return world.Proceed
				})()
				defer st.stores[1].freeze()()
				for range 3 {
					st.must(put(st.within(3*time.Second), st.admin, "a", "new"))
				}
			})
		})
	}
}

// As when a machine pauses that has a storage node and etcd's leader.
func TestWritesGoOnWhileACopyAndEtcdAreBothLate(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		defer st.always(world.Late, func(s world.Step) bool { return s.To == st.Etcd || s.Host == st.stores[1].Host && s.What == "sync" })()
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
			sent := time.Now()
			st.put("a", "new")
			if took := time.Since(sent); took > 500*time.Millisecond {
				t.Errorf("a write took %v", took)
			}
		}
	})
}

// No write can then have a third witness, and none may stall for that.
func TestWritesGoOnWhileACopyEtcdAndTheMastersAreAllLate(t *testing.T) {
	for name, fate := range map[string]world.Fate{"silent": world.Late, "slow": world.Tardy, "failing": world.Lose} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				defer st.always(world.Late, func(s world.Step) bool { return s.To == st.Etcd || s.Host == st.stores[1].Host && s.What == "sync" })()
				defer st.always(fate, func(s world.Step) bool { return s.What == "sync" && slices.Contains(hostsOf(st.masters...), s.Host) })()
				for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
					sent := time.Now()
					if st.put("a", "new"); time.Since(sent) > 500*time.Millisecond {
						t.Errorf("a write took %v", time.Since(sent))
					}
				}
			})
		})
	}
}

// No checksum tells several wrong bits from a lost sector, if the record has a sector of zeros of its own.
func TestBugTwoFlippedBitsBesideZerosAreTakenForAHole(t *testing.T) {
	value := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	clear(value[30_000:31_100])
	for name, flips := range map[string]map[int]byte{"in one byte": {100: 3}, "far apart": {100: 4, 50_000: 0xff}} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.loseLastWrite(string(value), func(data []byte, before int) []byte {
					for at, bits := range flips {
						if len(data) > before+len(value) {
							data[before+len(value)-at] ^= bits
						}
					}
					return data
				})
			})
		})
	}
}

// withZeros returns a value that does not compress, and so is logged with its sector of zeros.
func withZeros(seed byte) string {
	value := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(value)
	clear(value[30_000:31_100])
	return string(value)
}

// Each is the log's last record, and every other one ends a segment.
func TestLoneRecordsWithZerosAreAcknowledgedAcrossRollsAndKills(t *testing.T) {
	onStage(t, oldRecordsSetting(), func(st *stage) {
		for i := range 12 {
			victim := append(st.stores[:3:3], st.owner)[i%4]
			trap := st.lieInWait(i/4, step(st.stores[0].Host, "sync", nil), func(world.Step) (world.Fate, func()) {
				go func() { victim.kill()() }()
				return world.Proceed, func() {}
			})
			st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, fmt.Sprint("a", i), withZeros(byte(i))) })
			trap.end()
			time.Sleep(3 * time.Second)
		}
		st.blackout(nil)()
		for i := range 12 {
			st.expect(fmt.Sprint("a", i), withZeros(byte(i)))
		}
	})
}

// Until a later record shows it durable, such a write could still be lost to damage. So no reader may see it.
func TestBugAReadSeesARecordWithZerosBeforeItIsSafe(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		time.Sleep(5 * time.Second)
		var synced sync.Map
		defer st.always(world.Late, func(s world.Step) bool {
			if s.What != "sync" || !strings.HasSuffix(s.On, ".log0") {
				return false
			}
			_, again := synced.LoadOrStore(s.Host, true)
			return again
		})()
		var acknowledged atomic.Bool
		ctx := st.within(serviceLimit)
		go func() { acknowledged.Store(put(ctx, st.admin, "a", withZeros(0)) == nil) }()
		time.Sleep(200 * time.Millisecond)
		st.expect("a", "old")
		if acknowledged.Load() {
			t.Error("the write has been acknowledged after one sync")
		}
	})
}

// logTailDamages are things that happen to the log segments of one disk while its machine is off.
var logTailDamages = map[string]func(data []byte) []byte{
	"one bit flips in its last record": func(data []byte) []byte { data[len(data)-1] ^= 1; return data },
	"its file is cut short":            func(data []byte) []byte { return data[:0] },
}

func logTailDamage(n *node, damage func([]byte) []byte) {
	n.Disk().Damage(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log0") && len(data) > 0 {
			return damage(data)
		}
		return data
	})
}

// logTailRequire lets a node boot 40 s after the others. Meanwhile the row may wait, but must not
// be answered wrongly. Once that node is back, with a sound copy, the row must be there.
func logTailRequire(st *stage, boot func(), row, want string) {
	st.t.Helper()
	began := time.Now()
	if got, err := get(st.within(40*time.Second), st.admin, row); err == nil && got != want {
		st.t.Errorf("while one storage node boots late, row %q is %.40q, and was acknowledged as %.40q", row, got, want)
	}
	time.Sleep(40*time.Second - time.Since(began))
	boot()
	time.Sleep(10 * time.Second)
	got, err := get(st.within(serviceLimit), st.admin, row)
	if st.must(err); got != want {
		st.t.Errorf("the node with a sound copy is back, and row %q is %.40q, and was acknowledged as %.40q", row, got, want)
	}
}

// Only the first disk loses anything. The third has every write, and only boots late.
func TestBugLogTailIsLostWhileItsOtherCopyBootsLate(t *testing.T) {
	for name, damage := range logTailDamages {
		t.Run("the second node is a moment behind, and on the first "+name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second) // Time for each node to note that its copy is not empty.
				hasten := st.always(world.Late, step(st.stores[1].Host, "sync", nil))
				st.put("a", "acknowledged")
				boot := st.stores[2].powerOff(nil)
				restore := st.blackout(nil)
				hasten()
				logTailDamage(st.stores[0], damage)
				restore()
				logTailRequire(st, boot, "a", "acknowledged")
			})
		})
		t.Run("the second node was down for a while, and on the first "+name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				second := st.stores[1].powerOff(nil)
				time.Sleep(10 * time.Second)
				st.put("a", "acknowledged")
				time.Sleep(30 * time.Second) // A tablet that is idle for a minute is flushed.
				boot := st.stores[2].powerOff(nil)
				restore := st.blackout(nil)
				logTailDamage(st.stores[0], damage)
				all(second, restore)()
				logTailRequire(st, boot, "a", "acknowledged")
			})
		})
	}
}

// storage.md says that an old disk passes only if it is less than about a second old. This one is 30 s
// old, and its node acknowledged 30 writes in that time, while it could not tell etcd its count.
func TestBugAnOldDiskPassesIfItsNodeMissedEtcd(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		second := st.stores[1].powerOff(nil)
		time.Sleep(10 * time.Second)
		heal := st.sever(hostsOf(st.stores[0]), []*world.Host{st.Etcd})
		old := st.stores[0].Disk().Clone()
		for range 30 {
			st.put("a", "acknowledged")
			time.Sleep(time.Second)
		}
		boot := st.stores[2].powerOff(nil)
		restore := st.blackout(nil)
		st.stores[0].SwapDisk(old)
		time.Sleep(time.Second)
		all(second, restore)()
		heal()
		logTailRequire(st, boot, "a", "acknowledged")
	})
}

// The opposite case: writes in flight are torn, and one node boots too late for the recovery. Nobody has lost anything.
func TestAPowerCutAndALateNodeRaiseNoDoubt(t *testing.T) {
	for late := range 3 {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			onStage(t, cramped(), func(st *stage) {
				luck := rand.New(rand.NewPCG(st.seed, 8))
				st.underLoad(func() {
					var hasten []func()
					for _, n := range st.stores {
						hasten = append(hasten, n.SlowDisk(between(luck, 0, 200*time.Millisecond)))
					}
					time.Sleep(between(luck, 2*time.Second, 4*time.Second))
					boot := st.stores[late].powerOff(luck)
					restore := st.blackout(luck)
					all(append(hasten, restore)...)()
					st.must(st.traffic.AwaitService(st.within(serviceLimit)))
					boot()
					time.Sleep(10 * time.Second)
					st.awaitNeed("acknowledged", false)
				})
				for _, alarm := range []string{"may have been acknowledged", "old copy", "acknowledged=true"} {
					if st.diary.count(alarm) > 0 {
						st.t.Errorf("a node has logged %q", alarm)
					}
				}
			})
		})
	}
}
