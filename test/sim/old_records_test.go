package sim

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/continuity"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/test/sim/world"
)

func oldRecordsSetting() setting {
	s := calm()
	s.LogBytes = 1 << 20 // A log goes on in a new segment after an eighth of that.
	return s
}

// oldRecordsWrite writes a note into a log segment that begins during the call.
func oldRecordsWrite(st *stage) {
	before, err := st.registry.AllSegments(st.ctx)
	st.must(err)
	for noise := make([]byte, 48<<10); ; {
		_, _ = rand.Read(noise)
		st.put("filler", string(noise))
		now, err := st.registry.AllSegments(st.ctx)
		if st.must(err); len(now) > len(before) {
			break
		}
	}
	time.Sleep(20 * time.Millisecond)
	st.put("a", "acknowledged")
}

// oldRecordsBoot cuts all power, and starts the masters on a folder. They may refuse to serve, but must not deny the note.
func oldRecordsBoot(st *stage, folder *memkv.Store, meanwhile func()) {
	var boot []func()
	for _, n := range st.nodes() {
		boot = append(boot, n.powerOff(nil))
	}
	meanwhile()
	st.restartEtcd(folder)
	all(boot...)()
	time.Sleep(time.Minute)
	client, err := st.connect(st.within(time.Second))
	if err != nil {
		return
	}
	if got, err := get(st.within(5*time.Second), client, "a"); err == nil && got != "acknowledged" || errors.Is(err, tern.ErrNotFound) {
		st.must(errors.Join(fmt.Errorf("the acknowledged note is %q", got), err))
	}
}

// The masters' folder lacks only the last moment before a power cut, in which a log went on in a new segment.
func TestBugFolderThatLacksTheLastSecondPasses(t *testing.T) {
	onStage(t, oldRecordsSetting(), func(st *stage) {
		// A new table makes every storage node look at the records now, and next in a second.
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "marker", Families: []tern.Family{{Name: "f"}}}))
		time.Sleep(100 * time.Millisecond)
		old, began := st.CopyEtcd(), time.Now()
		oldRecordsWrite(st)
		t.Logf("the folder lacks the last %v", time.Since(began))
		oldRecordsBoot(st, old, func() {})
	})
}

// The same, but the storage nodes cannot reach etcd for the last three seconds. They go on acknowledging writes.
func TestBugFolderThatLacksSecondsPassesIfStoresMissedThem(t *testing.T) {
	onStage(t, oldRecordsSetting(), func(st *stage) {
		heal := st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd})
		time.Sleep(100 * time.Millisecond)
		old := st.CopyEtcd()
		oldRecordsWrite(st)
		time.Sleep(3 * time.Second)
		oldRecordsBoot(st, old, heal)
	})
}

// oldRecordsBump raises the revision, as 'etcdutl snapshot restore --bump-revision' does.
func oldRecordsBump(st *stage, folder *memkv.Store) func() {
	return func() {
		for range 1000 {
			_, err := folder.Txn(context.Background(), nil, kv.Op{Key: "/another-user", Value: []byte("x")})
			st.must(err)
		}
	}
}

// An outside etcd is restored with a higher revision. The snapshot lacks a new table, which every storage node has noted,
// but has the leader's last note of the time.
func TestBugOutsideEtcdRestoredWithinOneTick(t *testing.T) {
	onStage(t, oldRecordsSetting(), func(st *stage) {
		last, err := st.registry.Watermark(st.ctx)
		for st.must(err); ; time.Sleep(time.Millisecond) {
			if now, _ := st.registry.Watermark(st.ctx); now.Revision != last.Revision {
				break
			}
		}
		old, began := st.CopyEtcd(), time.Now()
		oldRecordsWrite(st)
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "later", Families: []tern.Family{{Name: "f"}}}))
		time.Sleep(50 * time.Millisecond)
		t.Logf("the snapshot lacks the last %v", time.Since(began))
		oldRecordsBoot(st, old, oldRecordsBump(st, old))
	})
}

// The masters are stopped for work on an outside etcd, which begins with a snapshot. Reads and writes go on, as they should, for
// half a minute. The snapshot is then restored with a higher revision. The storage nodes have long seen what it lacks.
func TestBugOutsideEtcdRestoredWhileNoMasterLeads(t *testing.T) {
	onStage(t, oldRecordsSetting(), func(st *stage) {
		var restart []func()
		for _, n := range st.masters {
			restart = append(restart, n.kill())
		}
		time.Sleep(10 * time.Second)
		old := st.CopyEtcd()
		oldRecordsWrite(st)
		time.Sleep(30 * time.Second)
		oldRecordsBoot(st, old, all(append(restart, oldRecordsBump(st, old))...))
	})
}

// The same, but the servers run through the restore, and one rolls its log before the storage nodes reach etcd again.
func TestBugOutsideEtcdRestoredUnderRunningServers(t *testing.T) {
	oldRecordsRestoreUnderServers(t, 30*time.Second, nil, 0)
}

// The same, but that server has yet to hear of anything that the snapshot lacks.
func TestBugOutsideEtcdRestoredAtOnceUnderRunningServers(t *testing.T) {
	oldRecordsRestoreUnderServers(t, 0, nil, 0)
}

// The same, but the restore raises the revision by less than it once rose between two stamps.
func TestBugOutsideEtcdRestoredAtOnceWithASmallBump(t *testing.T) {
	oldRecordsRestoreUnderServers(t, 0, oldRecordsLongQuiet, 0)
}

// The same, and 600 more servers open logs before a storage node reaches etcd.
func TestBugOutsideEtcdRestoredUnderManyServers(t *testing.T) {
	oldRecordsRestoreUnderServers(t, 0, oldRecordsLongQuiet, 600)
}

func oldRecordsLongQuiet(st *stage) {
	for range 2000 {
		_, err := st.Store().Txn(st.ctx, nil, kv.Op{Key: "/another-user", Value: []byte("x")})
		st.must(err)
	}
	st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "stamped", Families: []tern.Family{{Name: "f"}}}))
}

// oldRecordsStamps has so many new processes write a stamp each.
func oldRecordsStamps(st *stage, records kv.Store, processes int) {
	for range processes {
		ctx, cancel := context.WithTimeout(st.ctx, serviceLimit)
		f := continuity.NewFollower(records, continuity.FollowerConfig{Name: "another", Log: slog.New(slog.DiscardHandler), Entered: func(timeline.ID) {}})
		go func() { _ = f.Run(ctx) }()
		r, err := f.Await(ctx)
		if err == nil {
			_, err = r.Stamp(ctx)
		}
		cancel()
		st.must(err)
	}
}

// Each fault lasts until the records' list of writers has moved on, and the first until it has done so thrice. No node may object.
func TestManyWritersRaiseNoAlarm(t *testing.T) {
	onStage(t, oldRecordsSetting(), func(st *stage) {
		for i, fault := range []func() (end func()){
			func() func() { return st.stores[0].powerOff(nil) },
			st.stores[1].freeze,
			func() func() { return st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd}) },
			func() func() { return all(st.stores[2].kill(), func() { st.blackout(nil)() }) },
		} {
			end := fault()
			oldRecordsStamps(st, st.Store(), 600+1000*max(1-i, 0))
			time.Sleep(30 * time.Second)
			end()
			time.Sleep(30 * time.Second)
			st.expect("a", []string{"", "acknowledged"}[min(i, 1)])
			st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: fmt.Sprint("after-", i), Families: []tern.Family{{Name: "f"}}}))
			st.put("a", "acknowledged")
			now, err := st.registry.Identity(st.ctx)
			st.must(err)
			time.Sleep(5 * time.Second)
			held, err := st.registry.DeletesHeld(st.ctx)
			if st.must(err); held != "" || now.State != timeline.Confirmed {
				st.must(fmt.Errorf("after fault %d the timeline is %s: %s%s", i, now.State, now.Objection, held))
			}
			for _, n := range st.stores {
				if seen, _ := st.remembered.Load(n.Name); seen.(timeline.Position).Stamp < int64(now.Stamp) {
					st.must(fmt.Errorf("after fault %d, %v has not the stamp %d: %v", i, n, now.Stamp, seen))
				}
			}
		}
		st.expect("a", "acknowledged")
	})
}

// B21: two storage nodes miss etcd while 600 servers open logs. They then took no stamp, so no log could roll.
func TestBugStoresThatMissEtcdDuringManyWritersStopWrites(t *testing.T) {
	onStage(t, oldRecordsSetting(), func(st *stage) {
		defer st.sever(hostsOf(st.stores[:2]...), []*world.Host{st.Etcd})()
		oldRecordsStamps(st, st.Store(), 600)
		for range 60 {
			time.Sleep(time.Second / 2)
			st.must(put(st.within(5*time.Second), st.admin, "z", string(oldRecordsNoise())))
		}
	})
}

func oldRecordsRestoreUnderServers(t *testing.T, pause time.Duration, before func(*stage), moreServers int) {
	onStage(t, oldRecordsSetting(), func(st *stage) {
		if before != nil {
			before(st)
		}
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
		st.put("z", "elsewhere")
		var restart []func()
		for _, n := range st.masters {
			restart = append(restart, n.kill())
		}
		time.Sleep(10 * time.Second)
		old := st.CopyEtcd()
		oldRecordsWrite(st)
		time.Sleep(pause)
		restart = append(restart, st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd}))
		oldRecordsBump(st, old)()
		st.RestartEtcd(old, func(restored kv.Store) { old = restored.(*memkv.Store) })
		oldRecordsStamps(st, old, moreServers)
		for range 4 {
			_ = put(st.within(time.Second), st.admin, "z", string(oldRecordsNoise()))
		}
		time.Sleep(time.Second)
		oldRecordsBoot(st, old, all(restart...))
	})
}

func oldRecordsNoise() []byte {
	noise := make([]byte, 48<<10)
	_, _ = rand.Read(noise)
	return noise
}

// B138: storage nodes are added, and tablets are flushed to their volumes. The masters then start from a folder of just before those
// volumes, and no storage node has looked at the records meanwhile. Nobody objected, and the rows named files in volumes that were gone.
func TestBugAnOldFolderLosesNewVolumesAndTheirFiles(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const flushes = 10
		var old *memkv.Store
		var heal func()
		var more []*node
		started, copied := make(chan struct{}), &trap{sprung: make(chan struct{})}
		copyOnce := sync.OnceFunc(func() {
			<-started
			heal = st.sever(hostsOf(slices.Concat(st.stores, more)...), []*world.Host{st.Etcd})
			old = st.CopyEtcd()
			close(copied.sprung)
		})
		stop := st.Intercept(func(s world.Step) world.Fate {
			if s.To == st.Etcd && s.What == "txn" && strings.HasPrefix(s.On, "/tern/volumes/") {
				copyOnce()
			}
			return world.Proceed
		})
		more = st.addNodes("more", 6, st.stores[0].run)
		close(started)
		st.await(copied)
		stop()
		time.Sleep(200 * time.Millisecond)
		for i := range flushes {
			st.put(fmt.Sprint("a", i), "acknowledged")
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		used := map[ids.Volume]registry.Volume{}
		for _, slice := range st.rows(notes)[0].Contents.Slices {
			v, err := st.registry.Volume(st.within(serviceLimit), slice.Section.File.Volume)
			st.must(err)
			used[v.ID] = v
		}
		var boot []func()
		for _, n := range slices.Concat(st.nodes(), more[1:]) {
			boot = append(boot, n.powerOff(nil))
		}
		defer more[0].powerOff(nil)() // Or else the masters may by chance plan the same volumes again.
		heal()
		var served *registry.Registry
		st.RestartEtcd(old, func(records kv.Store) {
			served = registry.New(records)
			st.must(served.Propose(st.ctx, timeline.Restart))
		})
		time.Sleep(30 * time.Second) // The leases in it run out.
		all(boot...)()
		time.Sleep(time.Minute)
		client, err := st.connect(st.within(time.Second))
		if err == nil {
			_, err = client.DescribeTable(st.within(5*time.Second), notes)
		}
		if err != nil { // The masters are refused, and a person can bring back their newest folder.
			return
		}
		for id, was := range used { // A file is found again only if the new volume of that number happens to share a node.
			now, err := served.Volume(st.within(serviceLimit), id)
			if st.must(err); now.Stores != was.Stores {
				st.must(fmt.Errorf("the masters serve, and volume %d, which has files on %v, is now %v", id, was.Stores, now.Stores))
			}
		}
		for i := range flushes {
			if got, err := get(st.within(serviceLimit), client, fmt.Sprint("a", i)); got != "acknowledged" {
				st.must(errors.Join(fmt.Errorf("the masters serve, and note %d is %q", i, got), err))
			}
		}
	})
}

// B138: a change of a volume's members has no stamp. Here the records lose three such changes to every volume, and nothing else,
// so that nobody objects. The replication manager must find the files on the nodes that no record names.
func TestFilesAreFoundWhenTheRecordsLoseEveryChangeOfMembers(t *testing.T) {
	testkit.Slow(t)
	const emptied = "all are gone, and one is started on an empty folder"
	for name, gone := range map[string]int{"the old members run": 0, "two of them are gone": 2, "all are gone, and come back": 3, emptied: 3} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.Stores, s.LostAfter, s.rate = 6, 20*time.Second, 1
			onStage(t, s, func(st *stage) {
				home, away := st.stores[:3], st.stores[3:]
				empty := func(left *wire.Drainage) bool { return left.Empty }
				st.shift(away, home, empty)
				old, _, err := st.CopyEtcd().List(st.ctx, "/tern/volumes/")
				if st.must(err); len(old) == 0 {
					st.must(errors.New("there is no volume"))
				}
				st.shift(home, away, empty)
				for inOld := false; !inOld; { // The volumes that were added meanwhile keep their records.
					st.put("a", "acknowledged")
					st.must(st.admin.Flush(st.within(serviceLimit), notes))
					for _, slice := range st.rows(notes)[0].Contents.Slices {
						inOld = inOld || int(slice.Section.File.Volume) <= len(old)
					}
				}
				for _, n := range home {
					st.must(st.admin.CancelDrain(st.within(serviceLimit), n.Name))
				}
				var back []func()
				for _, n := range home[:gone] {
					back = append(back, sync.OnceFunc(n.powerOff(nil)))
				}
				defer all(back...)()
				var boot []func()
				for _, n := range slices.Concat(st.masters, st.servers, st.stores[gone:]) {
					boot = append(boot, n.powerOff(nil))
				}
				records := st.CopyEtcd()
				for _, e := range old {
					_, err := records.Txn(st.ctx, nil, kv.Op{Key: e.Key, Value: e.Value})
					st.must(err)
				}
				st.RestartEtcd(records, func(kv.Store) {})
				all(boot...)()
				if gone == len(home) { // The replication manager leaves such a volume as it is. Reads may wait, and nothing must be deleted.
					time.Sleep(time.Minute)
					if got, err := get(st.within(10*time.Second), st.admin, "a"); err == nil && got != "acknowledged" {
						st.t.Errorf("the row is %q", got)
					}
					st.awaitNeed(home[0].Name+" is lost", true)
					if name == emptied {
						home[0].SwapDisk(disk.NewMemory())
						back[0]()
					} else {
						all(back...)()
					}
				}
				st.expect("a", "acknowledged")
				st.put("b", "later")
				time.Sleep(30 * time.Second) // For repairs and deletions.
				restartServers(st)
				st.expect("a", "acknowledged")
				st.expect("b", "later")
			})
		})
	}
}

// B138: the next leader opens the volumes that a dead one has left unstamped.
func TestNewVolumesOpenAfterTheirMasterHasDied(t *testing.T) {
	for name, fate := range map[string]world.Step{"at the stamp": {What: "store.remember"}, "after the stamp": {What: "txn", On: "/tern/volumes/"}} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				var added atomic.Bool
				held := &trap{sprung: make(chan struct{})}
				var sprung atomic.Bool
				stop := st.Intercept(func(s world.Step) world.Fate {
					switch {
					case s.Host != st.master.Host:
					case added.Load() && s.What == fate.What && strings.HasPrefix(s.On, fate.On):
						if !sprung.Swap(true) {
							close(held.sprung)
						}
						return world.Lose
					case s.What == "txn" && strings.HasPrefix(s.On, "/tern/volumes/"):
						added.Store(true)
					}
					return world.Proceed
				})
				st.addNodes("more", 1, st.stores[0].run)
				st.await(held)
				restart := st.master.kill()
				stop()
				unstamped := func(ctx context.Context) error {
					volumes, err := st.registry.Volumes(ctx)
					if i := slices.IndexFunc(volumes, func(v registry.Volume) bool { return v.Unstamped }); i >= 0 {
						return fmt.Errorf("volume %d is unstamped", volumes[i].ID)
					}
					return err
				}
				if unstamped(st.within(serviceLimit)) == nil {
					st.must(errors.New("the master left no volume unstamped"))
				}
				restart()
				st.eventually(serviceLimit, unstamped)
				st.put("a", "acknowledged")
			})
		})
	}
}
