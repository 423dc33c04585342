package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/test/sim/world"
)

// They reach one of five, which reaches the others.
func TestBugMastersThatMissMostServersRecoverNobody(t *testing.T) {
	s := calm()
	s.Servers = 5
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		before := st.incarnations()
		missed := slices.DeleteFunc(slices.Clone(st.servers), func(n *node) bool { return n == st.receiver })
		defer st.sever(hostsOf(st.masters...), hostsOf(missed...))()
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
		if fenced := st.fenced(before); len(fenced) > 2 {
			st.t.Errorf("%v were fenced", fenced)
		}
	})
}

// The leader has a server seal logs. The other master reaches only etcd, and could do nothing.
func TestALeaderThatMissesStorageDoesNotTakeTurnsWithAMasterThatNobodyReaches(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		other := st.masters[1-slices.Index(st.masters, st.master)]
		defer st.sever(hostsOf(other), append(st.allBut(other), hostsOf(st.stores...)...))()
		defer st.sever(hostsOf(st.master), hostsOf(st.stores[:2]...))()
		time.Sleep(5 * serviceLimit)
		if resigned := st.diary.count("it has resigned"); resigned > 0 {
			st.t.Errorf("%d leaders resigned", resigned)
		}
	})
}

// The catalog's server misses all others. The leader hears only from it and one more, and misses the rest as it does.
func TestServersThatTheLeaderMissesKeepTheirVotes(t *testing.T) {
	s := calm()
	s.Servers = 4
	onStage(t, s, func(st *stage) {
		st.put("a", "acknowledged")
		before := st.incarnations()
		others := slices.DeleteFunc(slices.Clone(st.servers), func(n *node) bool { return n == st.cataloger })
		defer st.sever(hostsOf(st.cataloger), hostsOf(others...))()
		defer st.sever(hostsOf(st.master), hostsOf(others[1:]...))()
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.Flush(ctx, notes) })
		if fenced := st.fenced(before); !slices.Equal(fenced, []string{st.cataloger.Name}) {
			st.t.Errorf("%v were fenced, and %v is cut off", fenced, st.cataloger)
		}
	})
}

// One answer from etcd comes within the time that a renewal is given, and two do not.
func TestServersResumeThoughEtcdComesBackSlow(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		regain := st.LoseQuorum()
		time.Sleep(longAbsence)
		defer st.Intercept(func(s world.Step) world.Fate {
			if s.Host == st.Etcd && s.To == st.owner.Host {
				time.Sleep(600 * time.Millisecond)
			}
			return world.Proceed
		})()
		regain()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// The master has passed the server over, since etcd calls it unused. Then an old offer of a tablet arrives.
func TestALateOfferToAnUnusedServerOpensNothingThatIsGone(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){
		"nothing has changed":  nil,
		"the table is dropped": func(st *stage) { st.must(st.admin.DropTable(st.within(serviceLimit), notes)) },
		"the files are deleted": func(st *stage) {
			deleted := st.deletions()
			st.put("a", "new")
			st.must(st.admin.Compact(st.within(serviceLimit), notes))
			if time.Sleep(longAbsence); deleted.Load() == 0 {
				st.t.Error("no file was deleted, so the test shows nothing")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				st.must(st.admin.Flush(st.within(serviceLimit), notes))
				defer st.sever(hostsOf(st.receiver), hostsOf(st.masters...))()
				st.receiver.kill()()
				time.Sleep(longAbsence)
				servers, err := st.registry.Servers(st.ctx)
				st.must(err)
				to := servers[slices.IndexFunc(servers, func(s registry.Server) bool { return s.Use == registry.Unused })]
				table, err := st.registry.Table(st.ctx, notes)
				st.must(err)
				row := st.rows(notes)[0]
				row.Owner, row.Replay = wire.Owner{}, catalog.Row{}.Replay
				if meanwhile != nil {
					meanwhile(st)
				}
				offer := control.OpenRequest{Tables: []schema.Table{table.Table}, Rows: []catalog.Row{row}}
				_, refusal := control.Open.Call(st.within(serviceLimit), st.pool, to.Addr,
					&control.For[control.OpenRequest]{Incarnation: to.Incarnation, Request: offer})
				held, err := control.Held.Call(st.within(serviceLimit), st.pool, to.Addr,
					&control.For[[]keys.Range]{Incarnation: to.Incarnation, Request: []keys.Range{{}}})
				if st.must(err); (len(*held) > 0) != (meanwhile == nil) {
					st.t.Errorf("the server has %d tablets, and its answer to the offer was: %v", len(*held), refusal)
				}
			})
		})
	}
}

// The drop has been carried out, and its answer is on the way, when the leader turns to another relay.
func TestARelayedDropOfRowsIsNotRepeatedByAnotherWay(t *testing.T) {
	s := calm()
	s.Servers = 4
	onStage(t, s, func(st *stage) {
		st.put("a", "old")
		st.put("b", "old")
		defer st.sever(hostsOf(st.masters...), hostsOf(st.owner))()
		time.Sleep(longAbsence)
		answer := st.lieInWait(0, step(st.owner.Host, "control.do", nil), func(s world.Step) (world.Fate, func()) {
			return world.Proceed, st.Cut(hostsOf(st.owner), []*world.Host{s.To})
		})
		defer answer.end()
		dropped := make(chan error, 1)
		ctx := st.within(3 * serviceLimit)
		go func() { dropped <- st.admin.DropRows(ctx, notes, tern.Range(nil, []byte("c"))) }()
		st.await(answer)
		st.expect("a", "")
		st.put("a", "new")
		st.t.Log("the drop says:", <-dropped)
		time.Sleep(longAbsence)
		st.expect("a", "new")
		st.expect("b", "")
	})
}

// Clients reach the servers, and those reach one another.
func TestBugMastersThatMissEveryServerRecoverNobody(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.masters...), hostsOf(st.servers...))()
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// The servers reach every storage node.
func TestBugMastersThatMissTwoStorageNodesDoNoChores(t *testing.T) {
	for _, stores := range []int{3, 5} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			s := calm()
			s.Stores = stores
			onStage(t, s, func(st *stage) {
				defer st.sever(hostsOf(st.masters...), hostsOf(st.stores[:2]...))()
				time.Sleep(longAbsence)
				st.expectChores()
			})
		})
	}
}

// The same, for a node that was off during a flush.
func TestBugMastersThatMissTwoStorageNodesRepairNothing(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		restart := st.stores[2].kill()
		st.put("a", "acknowledged")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		time.Sleep(longAbsence)
		heal := st.sever(hostsOf(st.masters...), hostsOf(st.stores[:2]...))
		defer heal()
		restart()
		if time.Sleep(repairLimit); st.diary.count("rebuilt copies") == 0 {
			heal()
			time.Sleep(repairLimit)
			st.t.Errorf("nothing was repaired during the cut, and %d volumes after it", st.diary.count("rebuilt copies"))
		}
	})
}

// Its requests reach etcd, and it never hears that another leads.
func TestADeposedLeaderFencesNobody(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		before := st.incarnations()
		defer st.Cut(hostsOf(st.cataloger), hostsOf(st.master))()
		defer st.Cut([]*world.Host{st.Etcd}, hostsOf(st.master))()
		time.Sleep(2 * serviceLimit)
		if fenced := st.fenced(before); len(fenced) > 0 {
			st.t.Errorf("%v were fenced", fenced)
		}
	})
}

// Two nodes of the volume answer the leader, but only one of them can take a fence.
func TestAServerIsRecoveredThoughTheLeaderMissesOneStorageNodeAndAnotherFails(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.master), hostsOf(st.stores[0]))()
		st.stores[1].Disk().Fail(syscall.EIO)
		defer st.stores[1].Disk().Fail(nil)
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// The masters cannot ask each other either, so each first makes way for the other.
func TestMastersThatMissEveryServerAndEachOtherRecoverAServer(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.masters...), hostsOf(st.servers...))()
		defer st.sever(hostsOf(st.masters[0]), hostsOf(st.masters[1]))()
		time.Sleep(2 * serviceLimit)
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// A storage node whose port is closed must not pass for the server that the leader calls through it.
func TestTheDeathOfATunnelFencesNoServer(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		before := st.incarnations()
		defer st.sever(hostsOf(st.masters...), hostsOf(st.servers...))()
		time.Sleep(serviceLimit)
		for _, tunnel := range st.stores {
			restart := tunnel.kill()
			time.Sleep(10 * time.Second)
			restart()
			time.Sleep(10 * time.Second)
		}
		if fenced := st.fenced(before); len(fenced) > 0 {
			st.t.Errorf("%v were fenced", fenced)
		}
	})
}

func TestMastersThatReachOnlyOneStorageNodeDoTheirChores(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.sever(hostsOf(st.masters...), append(hostsOf(st.servers...), hostsOf(st.stores[:2]...)...))()
		time.Sleep(serviceLimit)
		st.expectChores()
	})
}

// These are two of the cuts that the cluster cures: the server is fenced, and others get its tablets. But it joins again
// with no tablets and the cut still there. All that asks every server something then waits for it, without end.
func TestBugACutOffServerWithNoTabletsBlocksAll(t *testing.T) {
	for name, cut := range map[string]func(*stage) (heal func()){
		"from the storage nodes": func(st *stage) func() { return st.sever(hostsOf(st.owner), hostsOf(st.stores...)) },
		"from masters and servers": func(st *stage) func() {
			return st.sever(hostsOf(st.owner), append(st.allBut(st.owner), st.clients...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				st.must(st.admin.Flush(st.within(serviceLimit), notes))
				defer cut(st)()
				st.expect("a", "old")
				st.awaitWorkers()
				time.Sleep(serviceLimit)

				deleted := st.deletions()
				st.put("a", "new")
				st.must(st.admin.Compact(st.within(serviceLimit), notes))
				if time.Sleep(serviceLimit); deleted.Load() == 0 {
					st.t.Error("no garbage is collected")
				}

				st.tablets.Automatic = true
				st.must(st.admin.SetSettings(st.within(serviceLimit), &st.tablets))
				var cuts [][]byte
				for i := range 20 {
					cuts = append(cuts, fmt.Appendf(nil, "%02d", i))
				}
				st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "uneven", Families: []tern.Family{{Name: "f"}}}, cuts...))
				for _, row := range st.rows("uneven") {
					st.must(st.admin.Move(st.within(serviceLimit), "uneven", append(row.Range.Start, 0), st.cataloger.Name))
				}
				time.Sleep(3 * serviceLimit) // A tablet stays for two minutes where a person has put it.
				moved := 0
				for _, row := range st.rows("uneven") {
					if row.Owner.Name != st.cataloger.Name {
						moved++
					}
				}
				if moved == 0 {
					st.t.Error("no tablet is balanced")
				}

				if err := st.admin.DropTable(st.within(serviceLimit), notes); errors.Is(err, context.DeadlineExceeded) {
					st.t.Errorf("a table cannot be dropped: %v", err)
				} else {
					st.must(err)
				}
			})
		})
	}
}

// partialCutRequire requires a note to be read and written within the limit on a recovery.
func partialCutRequire(st *stage, row, want string) {
	st.t.Helper()
	began := time.Now()
	got, err := get(st.within(2*serviceLimit), st.admin, row)
	if took := time.Since(began); err != nil || got != want || took > serviceLimit {
		st.t.Errorf("after %v, row %q is %q: %v", took.Round(time.Second), row, got, err)
	}
}

// The other master reaches everything, and could lead.
func TestBugALeaderThatMissesTheStorageNodesRecoversNobody(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.master), hostsOf(st.stores[:2]...))()
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// The masters reach etcd, all storage nodes and an idle server, which could take the catalog.
func TestBugACatalogThatOnlyTheMastersMissStopsEveryRecovery(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.masters...), hostsOf(st.cataloger))()
		st.owner.kill()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// The other two servers reach every storage node.
func TestBugAServerThatMissesItsFilesKeepsItsTablet(t *testing.T) {
	s := calm()
	s.Stores, s.CacheBytes = 6, 1
	onStage(t, s, func(st *stage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name))
		st.put("a", "acknowledged")
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.owner.Name))
		defer st.sever(hostsOf(st.owner), hostsOf(partialCutKeepers(st)...))()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// partialCutKeepers returns the storage nodes of the first file of the notes.
func partialCutKeepers(st *stage) (keepers []*node) {
	ctx, cancel := context.WithCancel(st.ctx)
	defer cancel()
	client, err := files.NewClient(ctx, st.registry, st.pool, st.diary.logger("test", nil))
	st.must(err)
	volume, _ := client.View().Volume(slices.Collect(st.rows(notes)[0].Contents.Files())[0].Volume)
	for _, n := range volume.Nodes {
		keepers = append(keepers, st.named(n.Name))
	}
	return keepers
}

// The client reaches the other two servers, and those reach the owner.
func TestBugAClientThatMissesOneServerNeverReachesItsRows(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		defer st.sever(hostsOf(st.owner), st.clients)()
		partialCutRequire(st, "a", "acknowledged")
	})
}

// The server has the catalog too, so the client knows of no other. Later it is the tunnels that it cannot reach.
func TestAClientGoesThroughAMasterAndReturnsToTheDirectWay(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(5 * serviceLimit)
		st.must(st.admin.Move(ctx, notes, []byte("a"), st.cataloger.Name))
		st.must(st.admin.Move(ctx, notes, []byte("z"), st.cataloger.Name))
		client := st.through("new client", func(n rpc.Network) rpc.Network { return n })
		defer client.Close()
		own := st.clients[len(st.clients)-1:]
		write := func(value string, limit time.Duration) {
			began := time.Now()
			st.must(client.Table(notes).Apply(ctx, []byte("a"), note(value)))
			if took := time.Since(began); took > limit {
				t.Errorf("writing %q took %v", value, took)
			}
			st.expect("a", value)
		}
		mend := st.sever(hostsOf(st.cataloger), own)
		write("tunnelled", 20*time.Second)
		for range 70 {
			time.Sleep(time.Second)
			write("still tunnelled", time.Second)
		}
		mend()
		for range 100 {
			time.Sleep(time.Second)
			write("mended", time.Second)
		}
		defer st.sever(hostsOf(st.masters...), own)()
		write("direct", time.Second)
	})
}
