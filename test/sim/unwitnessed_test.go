package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

// B330. A log has left one of three nodes out, and no witness answers. One holder undoes its last write, and the other boots on another folder.
func TestBugALogOfTwoCopiesLosesAWriteThatNoWitnessNoted(t *testing.T) {
	for _, folder := range []string{"empty", "old"} {
		t.Run(folder, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				third, other := st.stores[2], disk.NewMemory()
				if folder == "old" {
					other = third.Disk().Clone()
				}
				boot := st.stores[1].powerOff(nil)
				time.Sleep(15 * time.Second)
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				undo := diskSnapshot(st.stores[0], false)
				mend := st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd || s.What == "store.witness" })
				st.put("a", "acknowledged")
				restore, own := st.blackout(nil), third.Disk()
				third.SwapDisk(other)
				all(undo, mend, boot, restore)()
				reader, err := st.connect(st.within(serviceLimit))
				st.must(err)
				st.admin = reader // The earlier one might notice the loss.
				st.requireWaitFor("a", third)
				restartOnDisk(third, own)
				st.expect("a", "acknowledged")
			})
		})
	}
}

// giveUpDisksOf plays a person who knows that a node's earlier disks are gone. That person runs tern forget-disk only if the
// status says that a recovery waits for the node, and one of those disks may have had one of only two copies of a record.
func (tr *trial) giveUpDisksOf(n *node) func(context.Context) {
	hadOneOfTwo := func(ctx context.Context) bool {
		records := registry.New(tr.Store())
		now, _ := records.Store(ctx, n.Name)
		segments, _ := records.AllSegments(ctx)
		return now.Unconfirmed() && slices.ContainsFunc(segments, func(seg registry.Segment) bool {
			return !seg.Closed && seg.MayLackWitness() &&
				slices.ContainsFunc(seg.Holders[:], func(h registry.Holder) bool { return h.Name == n.Name && h.Run != 0 && h.Disk != now.Disk })
		})
	}
	look := func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		person, err := tr.connect(ctx)
		if err != nil {
			return
		}
		defer person.Close()
		status, err := person.Status(ctx)
		if err == nil && slices.ContainsFunc(status.Needs, func(need string) bool {
			return strings.HasPrefix(need, "recovery waits for ") && strings.Contains(need, n.Name)
		}) {
			tr.diary.add("A PERSON GIVES UP THE EARLIER DISK OF %v: %v", n, person.ForgetDisk(ctx, n.Name))
		}
	}
	return func(ctx context.Context) {
		for backoff.Sleep(ctx, time.Second) == nil {
			if hadOneOfTwo(ctx) {
				look(ctx)
			}
		}
	}
}

// B391. With one zone frozen, a segment is begun that only two holders and etcd hear of, unless the writer tells others.
// etcd may be on those two disks, and go back with one of them.
func TestBugOnlyTwoStorageNodesKnowOfASegment(t *testing.T) {
	s := threeZones()
	s.Stores = 6
	for name, begin := range map[string]func(st *stage, deaf *atomic.Bool){
		"a server's first, while other nodes miss what they are told": func(st *stage, deaf *atomic.Bool) {
			toEach(slices.DeleteFunc(slices.Clone(st.servers), func(n *node) bool { return n == st.owner }), (*node).kill)
			time.Sleep(10 * time.Second)
			deaf.Store(true)
			time.AfterFunc(12*time.Second, func() { deaf.Store(false) })
			st.owner.kill()()
			st.expect("a", "old")
		},
		"one whose third holder is in that zone": func(st *stage, _ *atomic.Bool) {
			for first := st.openSegment(); st.openSegment().File == first.File; {
				st.put("a", "meanwhile")
			}
			time.Sleep(400 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, s, func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				var told sync.Map
				var deaf atomic.Bool
				defer st.always(world.Lose, func(s world.Step) bool {
					if deaf.Load() && (s.What == "store.remember" || s.What == "store.append") && slices.Contains(hostsOf(st.stores[3:]...), s.To) {
						return true
					}
					if s.What != "store.remember" {
						return false
					}
					segments, _ := registry.New(st.Store()).AllSegments(st.ctx)
					for _, seg := range segments {
						told.Store([2]any{s.To.Name, seg.File}, nil)
					}
					return false
				})()
				frozen := st.zoneOf(st.stores[1])
				defer toEach(frozen, (*node).freeze)()
				begin(st, &deaf)
				st.put("a", "acknowledged")
				open := st.openSegment()
				for _, n := range st.stores {
					if _, knows := told.Load([2]any{n.Name, open.File}); !knows && !slices.Contains(frozen, n) {
						t.Errorf("%v was not told of %+v", n, open)
					}
				}
			})
		})
	}
}

// B392. A zone dies while no server can reach a storage node of another.
func TestBugAWitnessThatTheServersMissEndsTheirLogs(t *testing.T) {
	s := threeZones()
	s.Stores = 6
	for name, alsoStores := range map[string]bool{"the other storage nodes reach it": false, "it reaches only etcd and the masters": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, s, func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				holders, writer, cut := st.holdersOfOwner(), st.openSegment().File.Writer, st.servers
				witness := st.witnessBeside(holders[0])
				if alsoStores {
					cut = slices.DeleteFunc(slices.Concat(cut, st.stores), func(n *node) bool { return n == witness })
				}
				defer all(toEach(st.zoneOf(holders[1]), switchOff), st.Cut(hostsOf(cut...), hostsOf(witness)))()
				var longest time.Duration
				for began := time.Now(); time.Since(began) < 40*time.Second; time.Sleep(100 * time.Millisecond) {
					sent := time.Now()
					_ = put(st.within(serviceLimit), st.admin, "a", "new")
					longest = max(longest, time.Since(sent))
				}
				if now := st.openSegment().File.Writer; now != writer || !alsoStores && longest > 7*time.Second {
					t.Errorf("a write waited for %v, and the tablet went from incarnation %d to %d", longest, writer, now)
				}
			})
		})
	}
}

// B393. At a power cut two disks undo a write, and the third stays away. They then hold the same bytes as without the write, so the
// cluster serves. The status must tell of the disk that was not heard from then on, and of what it has once it is back.
func TestBugALogIsEndedWithoutADiskInSilence(t *testing.T) {
	for _, end := range []string{"it returns with a write", "it returns with none", "it is forgotten"} {
		t.Run(end, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second)
				undo, third := all(diskSnapshot(st.stores[0], false), diskSnapshot(st.stores[1], false)), st.stores[2]
				mend := st.always(world.Lose, func(s world.Step) bool { return s.To == st.Etcd || s.What == "store.witness" })
				written := end == "it returns with a write"
				if written {
					st.put("a", "acknowledged")
					time.Sleep(100 * time.Millisecond)
				}
				boot := third.powerOff(nil)
				all(mend, undo, st.blackout(nil))()
				reader, err := st.connect(st.within(serviceLimit))
				st.must(err)
				st.admin = reader // The earlier one might notice the loss.
				st.expect("a", "old")
				awaitNotes := func(unheard, more bool) {
					st.eventually(3*time.Minute, func(ctx context.Context) error {
						status, err := reader.Status(ctx)
						if err != nil {
							return err
						}
						said := strings.Join(slices.Concat(status.Notes, status.Needs), "\n")
						if strings.Contains(said, "without the disk of "+third.Name) != unheard || strings.Contains(said, "more records of a log") != more {
							return fmt.Errorf("the status says %q", said)
						}
						return nil
					})
				}
				if awaitNotes(true, false); end == "it is forgotten" {
					st.must(reader.ForgetStore(st.within(serviceLimit), third.Name))
				} else {
					boot()
				}
				awaitNotes(false, written)
			})
		})
	}
}
