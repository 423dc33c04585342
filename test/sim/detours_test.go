package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/test/sim/world"
)

// expectChores requires that the master can flush and compact the notes, collect their garbage, and drop them.
func (st *stage) expectChores() {
	st.t.Helper()
	st.put("a", "old")
	st.must(st.admin.Flush(st.within(serviceLimit), notes))
	deleted := st.deletions()
	st.put("a", "new")
	st.must(st.admin.Compact(st.within(serviceLimit), notes))
	st.eventually(serviceLimit, func(context.Context) error {
		if deleted.Load() == 0 {
			return errors.New("no garbage is collected")
		}
		return nil
	})
	st.must(st.admin.DropTable(st.within(serviceLimit), notes))
	if err := put(st.within(time.Second), st.admin, "a", "too late"); err == nil {
		st.t.Error("a table that has been dropped took a write")
	}
}

// It is not fenced, since clients and servers reach it.
func TestAServerThatOnlyTheMastersMissHoldsUpNoChore(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		before := st.incarnations()
		defer st.sever(hostsOf(st.masters...), hostsOf(st.owner))()
		st.expectChores()
		if fenced := st.fenced(before); len(fenced) > 0 {
			st.t.Errorf("%v were fenced", fenced)
		}
	})
}

// The incarnation that joins after the first cut answers the master, and so might have been given tablets.
func TestAServerThatIsCutOffTwiceHoldsUpNoChore(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.sever(hostsOf(st.receiver), hostsOf(st.cataloger))()
		time.Sleep(longAbsence)
		defer st.sever(hostsOf(st.receiver), st.allBut(st.receiver))()
		st.expectChores()
	})
}

// The master drops a table without a word to a server that etcd calls unused.
func TestAServerTakesNoTabletWhileEtcdCallsItUnused(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		use := func() registry.Use {
			servers, err := st.registry.Servers(st.ctx)
			st.must(err)
			return servers[slices.IndexFunc(servers, func(s registry.Server) bool { return s.Name == st.receiver.Name })].Use
		}
		heal := st.sever(hostsOf(st.receiver), hostsOf(st.masters...))
		st.receiver.kill()()
		if time.Sleep(longAbsence); use() != registry.Unused {
			st.t.Errorf("a server that no master has polled is %q", use())
		}
		mend := st.always(world.Lose, step(st.receiver.Host, "txn", nil))
		heal()
		move := func(ctx context.Context) error { return st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name) }
		if time.Sleep(lapse); move(st.within(lapse)) == nil {
			st.t.Errorf("a server that is %q took a tablet", use())
		}
		mend()
		if st.eventually(serviceLimit, move); use() != registry.Used {
			st.t.Errorf("a server that has a tablet is %q", use())
		}
	})
}

func TestAServerIsRecoveredThoughEveryMasterMissesTheStorageNodes(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.masters...), hostsOf(st.stores[:2]...))()
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// Two masters that cannot do the work must not pass it to and fro.
func TestTheMasterThatReachesEverythingComesToLead(t *testing.T) {
	s := calm()
	s.Masters = 3
	for i := range 2 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			onStage(t, s, func(st *stage) {
				sound := slices.DeleteFunc(slices.Clone(st.masters), func(n *node) bool { return n == st.master })[i]
				blind := slices.DeleteFunc(slices.Clone(st.masters), func(n *node) bool { return n == sound })
				defer st.sever(hostsOf(blind...), hostsOf(st.stores[:2]...))()
				time.Sleep(3 * serviceLimit)
				status, err := st.admin.Status(st.within(serviceLimit))
				if st.must(err); status.Leader != sound.Name || st.diary.count("it has resigned") > len(blind) {
					st.t.Errorf("%s leads after %d resignations, and only %v reaches the storage nodes", status.Leader, st.diary.count("it has resigned"), sound)
				}
			})
		})
	}
}

// Nothing would be gained by a new leader, or by a new server.
func TestStorageNodesThatNobodyReachesCostNoLeaderAndNoReader(t *testing.T) {
	s := calm()
	s.Stores, s.CacheBytes = 6, 1
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name))
		before := st.incarnations()
		heal := st.sever(hostsOf(slices.Concat(st.masters, st.servers)...), hostsOf(partialCutKeepers(st)...))
		if _, err := get(st.within(2*serviceLimit), st.admin, "a"); err == nil {
			st.t.Error("the file was read, so the test shows nothing")
		}
		heal()
		st.expect("a", "acknowledged")
		if fenced, resigned := st.fenced(before), st.diary.count("it has resigned"); len(fenced) > 0 || resigned > 0 {
			st.t.Errorf("%v were fenced, and %d leaders resigned", fenced, resigned)
		}
	})
}

// Its renewals arrive, and their answers do not.
func TestBugANodeThatCannotHearEtcdKeepsItsLease(t *testing.T) {
	for name, deaf := range map[string]func(*stage) *node{
		"a server":   func(st *stage) *node { return st.owner },
		"the leader": func(st *stage) *node { return st.master },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "acknowledged")
				defer st.Cut([]*world.Host{st.Etcd}, hostsOf(deaf(st)))()
				if deaf(st) != st.owner {
					st.owner.kill()
				}
				time.Sleep(lapse)
				partialCutRequire(st, "a", "acknowledged")
			})
		})
	}
}

// The client knows no other server, and asks servers before masters.
func TestBugAServerWithoutEtcdMisdirectsClients(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		client, err := st.connect(st.within(serviceLimit))
		st.must(err)
		defer st.sever([]*world.Host{st.Etcd}, hostsOf(st.cataloger))()
		time.Sleep(longAbsence)
		_, err = get(st.within(serviceLimit), client, "a")
		st.must(err)
	})
}

// It can write its log, but a change to a tablet of the catalog needs nodes in half of the failure domains.
func TestBugAServerThatMissesMostStorageNodesKeepsTheCatalog(t *testing.T) {
	s := calm()
	s.Stores = 5
	onStage(t, s, func(st *stage) {
		st.must(st.orderCatalog(st.within(serviceLimit), rand.New(rand.NewPCG(st.seed, 0)), control.Order{Verb: control.Compact}))
		roots, err := st.registry.Roots(st.ctx)
		st.must(err)
		root, err := catalog.Decode[catalog.Row](roots[0].Stored)
		st.must(err)
		volume, err := st.registry.Volume(st.ctx, slices.Collect(root.Contents.Files())[0].Volume)
		st.must(err)
		missed := slices.DeleteFunc(slices.Clone(st.stores), func(n *node) bool { return slices.Contains(volume.Stores[:2], n.Name) })
		defer st.sever(hostsOf(st.cataloger), hostsOf(missed...))()
		time.Sleep(longAbsence)
		st.must(st.admin.DropTable(st.within(serviceLimit), notes))
	})
}

// The leader cannot ask the others directly whether they are better off.
func TestMastersThatMissEachOtherJudgeACatalogThatTheLeaderMisses(t *testing.T) {
	s := calm()
	s.Masters = 3
	for name, allMissIt := range map[string]bool{"all miss it": true, "the others reach it": false} {
		t.Run(name, func(t *testing.T) {
			onStage(t, s, func(st *stage) {
				st.put("a", "acknowledged")
				before, blind := st.incarnations(), []*node{st.master}
				if allMissIt {
					blind = st.masters
				}
				defer st.sever(hostsOf(st.masters...), hostsOf(st.masters...))()
				defer st.sever(hostsOf(blind...), hostsOf(st.cataloger))()
				st.owner.kill()
				partialCutRequire(st, "a", "acknowledged")
				if fenced := st.fenced(before); slices.Contains(fenced, st.cataloger.Name) != allMissIt {
					st.t.Errorf("%v were fenced, and %v had the catalog", fenced, st.cataloger)
				}
			})
		})
	}
}

// It reaches only etcd, and nothing would be recovered during its term.
func TestAMasterThatNobodyReachesIsNotGivenTheLead(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		other := st.masters[1-slices.Index(st.masters, st.master)]
		defer st.sever(hostsOf(other), append(st.allBut(other), hostsOf(st.stores...)...))()
		defer st.sever(hostsOf(st.master), hostsOf(st.cataloger))()
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
	})
}
