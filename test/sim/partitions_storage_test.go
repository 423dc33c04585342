package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// unreachableStoreWallOff cuts a node off from all but etcd, as a firewall that drops incoming
// connections does, or a wrong --advertise. The node keeps its lease.
func unreachableStoreWallOff(st *stage, n *node) (heal func()) {
	others := slices.DeleteFunc(st.hosts(), func(h *world.Host) bool { return h == n.Host || h == st.Etcd })
	return st.sever(hostsOf(n), others)
}

// Had the node stayed off, the cluster would serve again after about 27 s.
func TestBugUnreachableStoreStopsRecoveryAfterAPowerCut(t *testing.T) {
	for name, cut := range map[string]func(*stage, *node) (heal func()){
		"from all but etcd": unreachableStoreWallOff,
		"from the other storage nodes": func(st *stage, n *node) func() {
			return st.sever(hostsOf(n), hostsOf(st.stores[1:]...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "acknowledged")
				restore := st.blackout(nil)
				defer cut(st, st.stores[0])()
				restore()
				began := time.Now()
				st.eventually(5*serviceLimit, func(ctx context.Context) error {
					ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
					defer cancel()
					if _, err := get(ctx, st.admin, "a"); err != nil {
						return fmt.Errorf("two of three storage nodes are sound and within reach, and nothing is served: %w", err)
					}
					return nil
				})
				if took := time.Since(began); took > serviceLimit {
					st.t.Errorf("the recovery took %v", took)
				}
				st.expect("a", "acknowledged")
			})
		})
	}
}

// tern status calls the node DOWN, and says that it is declared lost after --lost-after.
func TestBugUnreachableStoreIsNeverReplaced(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 4, 30*time.Second
	onStage(t, s, func(st *stage) {
		for i := range 6 {
			st.put(fmt.Sprint("a", i), "acknowledged")
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		st.awaitRepair()
		first := st.rows(notes)[0].Contents.Slices[0].Section.File
		bad := st.stores[0]
		for _, n := range st.stores {
			if unreachableStoreHas(n, storefmt.Sorted(first)) {
				bad = n
			}
		}
		defer unreachableStoreWallOff(st, bad)()
		st.eventually(10*s.LostAfter, func(ctx context.Context) error {
			time.Sleep(5 * time.Second)
			for file := range st.rows(notes)[0].Contents.Files() {
				for _, n := range st.stores {
					if n != bad && !unreachableStoreHas(n, storefmt.Sorted(file)) {
						status, err := st.admin.Status(st.within(serviceLimit))
						st.must(err)
						return fmt.Errorf("file %v still has two copies within reach, and the status says %q", file, status.Notes)
					}
				}
			}
			return nil
		})
	})
}

func unreachableStoreHas(n *node, name storefmt.Name) bool {
	return slices.Contains(namesOn(n), name.String())
}

// The fault is then the master's, and nothing would be gained by moving volumes.
func TestAMasterThatMissesMostStorageNodesReplacesNone(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 5, 10*time.Second
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		heal := st.sever(hostsOf(st.stores[:3]...), hostsOf(st.masters...))
		time.Sleep(6 * s.LostAfter)
		moves := st.diary.count("is being replaced")
		if heal(); moves > 0 {
			st.t.Errorf("%d volumes were moved", moves)
		}
		st.expect("a", "acknowledged")
	})
}

// The node has missed some files, and cannot fetch them.
func TestANodeThatOnlyItsPeersMissIsReplaced(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 4, 30*time.Second
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		st.awaitRepair()
		first := storefmt.Sorted(st.rows(notes)[0].Contents.Slices[0].Section.File)
		at := slices.IndexFunc(st.stores, func(n *node) bool { return unreachableStoreHas(n, first) })
		bad, restart := st.stores[at], st.stores[at].kill()
		st.must(bad.Disk().Mount().Remove(first.String()))
		heal := st.sever(hostsOf(bad), hostsOf(slices.Delete(slices.Clone(st.stores), at, at+1)...))
		restart()
		st.awaitNeed(bad.Name+" is down for the other storage nodes", true)
		time.Sleep(s.LostAfter)
		st.awaitRepair()
		heal()
		st.awaitNeed(bad.Name, false)
	})
}

// After a power cut one storage node comes up behind a firewall that lets it reach etcd. Had it
// stayed off, every tablet would serve after 27 s. The other two have every write.
func TestBugOneUnreachableStorageNodeStopsRecoveryAfterAPowerCut(t *testing.T) {
	for name, from := range map[string]func(*stage) []*world.Host{
		"no node reaches it":          func(st *stage) []*world.Host { return hostsOf(slices.Concat(st.masters, st.servers, st.stores[1:])...) },
		"the masters miss it":         func(st *stage) []*world.Host { return hostsOf(st.masters...) },
		"other storage nodes miss it": func(st *stage) []*world.Host { return hostsOf(st.stores[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "acknowledged")
				restore := st.blackout(nil)
				defer st.sever(hostsOf(st.stores[0]), from(st))()
				restore()
				began := time.Now()
				got, err := get(st.within(2*serviceLimit), st.admin, "a")
				if took := time.Since(began); err != nil || got != "acknowledged" || took > serviceLimit {
					st.t.Errorf("after %v, row a is %q: %v", took.Round(time.Second), got, err)
				}
			})
		})
	}
}
