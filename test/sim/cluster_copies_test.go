package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// sightings are the ways in which a client learns that row "a" has changed.
var sightings = map[string]func(context.Context, *stage, *tern.Table) error{
	"a write": func(ctx context.Context, _ *stage, table *tern.Table) error { return lateChanges["put"](ctx, table) },
	"a conditional write": func(ctx context.Context, _ *stage, table *tern.Table) error {
		_, err := table.CheckAndMutate(ctx, []byte("a"), tern.Value([]byte("old")), []tern.Mutation{note("new")}, nil)
		return err
	},
	"an increment": func(ctx context.Context, _ *stage, table *tern.Table) error {
		_, err := table.Increment(ctx, []byte("a"), "f", []byte("n"), 1)
		return err
	},
	"a read": func(ctx context.Context, st *stage, table *tern.Table) error {
		st.put("a", "new")
		_, err := table.Get(ctx, []byte("a"))
		return err
	},
}

// warmClient returns one that has read row "a", and has nothing to look up.
func (st *stage) warmClient() *tern.Client {
	client := st.through("other client", func(n rpc.Network) rpc.Network { return n })
	st.put("a", "old")
	_, err := get(st.within(serviceLimit), client, "a")
	st.must(err)
	return client
}

// The copy is a few milliseconds old when the original stops. It has every revision that the client has seen.
func TestAClientRefusesACopyThatLacksWhatItHasSeen(t *testing.T) {
	for name, see := range sightings {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				client := st.warmClient()
				defer client.Close()
				folder, swaps := st.CopyEtcd(), []func(){}
				for _, n := range st.nodes() {
					copied := n.Disk().Clone()
					swaps = append(swaps, func() { n.SwapDisk(copied) })
				}
				st.must(see(st.within(serviceLimit), st, client.Table(notes)))
				var boot []func()
				for _, n := range st.nodes() {
					boot = append(boot, n.powerOff(nil))
				}
				all(swaps...)()
				st.restartEtcd(folder)
				all(boot...)()
				if value, err := get(st.within(serviceLimit), client, "a"); !errors.Is(err, tern.ErrRefused) {
					st.must(fmt.Errorf("the copy has answered %q, %w", value, err))
				}
			})
		})
	}
}

func TestAClientFollowsItsOwnClusterThroughEveryRestart(t *testing.T) {
	for how, restart := range map[string]func(*stage){
		"a power cut": func(st *stage) { st.blackout(nil)() },
		"two power cuts": func(st *stage) {
			st.blackout(nil)()
			time.Sleep(5 * time.Second)
			st.blackout(nil)()
		},
		"a storage node stays off": func(st *stage) {
			st.stores[0].powerOff(nil)
			st.blackout(nil)()
		},
		"the log has rolled": func(st *stage) {
			st.stores[0].kill()()
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
			time.Sleep(20 * time.Second)
			st.blackout(nil)()
		},
		"the server was replaced before": func(st *stage) {
			defer st.owner.kill()()
			st.awaitWorkers()
			st.blackout(nil)()
		},
	} {
		for name, see := range sightings {
			t.Run(name+", and "+how, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					client := st.warmClient()
					defer client.Close()
					st.must(see(st.within(serviceLimit), st, client.Table(notes)))
					restart(st)
					_, err := get(st.within(serviceLimit), client, "a")
					st.must(err)
				})
			})
		}
	}
}

// The log ends before the client's write, but a person has accepted that.
func TestAClientFollowsItsOwnClusterAfterAnAcceptedLoss(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.warmClient()
		defer client.Close()
		st.must(put(st.within(serviceLimit), client, "a", "new"))
		was := st.rows(notes)[0].Owner
		restore := st.blackout(nil)
		segments := st.segmentsOf(was.Incarnation, ids.DataGroup)
		st.zeroEverywhere(segments[len(segments)-1].File, 0)
		restore()
		st.eventually(2*serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, was.Name) })
		_, err := get(st.within(serviceLimit), client, "a")
		st.must(err)
	})
}

// B588: that log had no recorded end. So a server that had joined since the time was last published passed for one that a copy has never heard of.
func TestBugAClientIsShutOutByTheAcceptedLossOfANewServersLog(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		publishAgain := st.always(world.Lose, func(s world.Step) bool { return s.What == "txn" && strings.HasSuffix(s.On, "/horizon") })
		st.receiver.terminate()()
		var was wire.Owner
		st.eventually(serviceLimit, func(ctx context.Context) error {
			err := st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name)
			was = st.rows(notes)[0].Owner
			return err
		})
		client := st.warmClient()
		defer client.Close()
		st.must(put(st.within(serviceLimit), client, "a", "new"))
		if tick, _, err := st.registry.Tick(st.ctx); err != nil || uint64(tick) > uint64(was.Incarnation) {
			st.must(fmt.Errorf("incarnation %d did not join after revision %d: %w", was.Incarnation, tick, err))
		}
		restore := st.blackout(nil)
		publishAgain()
		segments := st.segmentsOf(was.Incarnation, ids.DataGroup)
		st.zeroEverywhere(segments[len(segments)-1].File, 0)
		restore()
		st.eventually(2*serviceLimit, func(ctx context.Context) error { return st.admin.AcceptLoss(ctx, was.Name) })
		_, err := get(st.within(serviceLimit), client, "a")
		st.must(err)
	})
}

// withManyServers runs a scenario in which use reads and writes a row on each of 12 servers other than the owner of the notes.
func withManyServers(t *testing.T, scenario func(st *stage, client *tern.Client, use func(write bool))) {
	s := calm()
	s.Servers = 13
	onStage(t, s, func(st *stage) {
		ctx := st.within(serviceLimit)
		st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "idle", Families: []tern.Family{{Name: "f"}}}))
		var rows [][]byte
		for _, n := range st.servers {
			if n != st.owner {
				rows = append(rows, []byte(n.Name))
				st.must(st.admin.Split(ctx, "idle", []byte(n.Name)))
			}
		}
		for _, row := range rows {
			st.must(st.admin.Move(ctx, "idle", row, string(row)))
		}
		client := st.warmClient()
		defer client.Close()
		use := func(write bool) {
			ctx, table := st.within(serviceLimit), client.Table("idle")
			for _, row := range rows {
				_, err := table.Get(ctx, row) // First, since a write down a dead connection has an unknown outcome.
				st.must(err)
				if write {
					st.must(table.Apply(ctx, row, note("idle")))
				}
			}
		}
		use(true)
		owners := map[ids.Incarnation]bool{}
		for _, row := range st.rows("idle") {
			owners[row.Owner.Incarnation] = true
		}
		if len(owners) < len(rows) {
			st.must(fmt.Errorf("the rows are on %d servers", len(owners)))
		}
		scenario(st, client, use)
	})
}

// B33: the copy has all that the client went on to read from the other servers.
func TestAClientThatUsesManyServersRefusesACopy(t *testing.T) {
	withManyServers(t, func(st *stage, client *tern.Client, use func(write bool)) {
		folder, swaps := st.CopyEtcd(), []func(){}
		for _, n := range st.nodes() {
			copied := n.Disk().Clone()
			swaps = append(swaps, func() { n.SwapDisk(copied) })
		}
		st.must(sightings["a read"](st.within(serviceLimit), st, client.Table(notes)))
		use(false)
		var boot []func()
		for _, n := range st.nodes() {
			boot = append(boot, n.powerOff(nil))
		}
		all(swaps...)()
		st.restartEtcd(folder)
		all(boot...)()
		if value, err := get(st.within(serviceLimit), client, "a"); !errors.Is(err, tern.ErrRefused) {
			st.must(fmt.Errorf("the copy has answered %q, %w", value, err))
		}
	})
}

func TestAClientThatUsesManyServersFollowsItsOwnCluster(t *testing.T) {
	withManyServers(t, func(st *stage, _ *tern.Client, use func(write bool)) {
		for _, n := range st.servers[:3] { // So that it also has marks in logs that are long gone.
			n.kill()()
			use(true)
		}
		for range 2 {
			st.blackout(nil)()
			use(true)
		}
	})
}

// A lone master restarts 260 times, as it does in nine minutes if it fails just after each start. A client is idle meanwhile.
func TestBugIdleClientIsShutOutAfterManyRestarts(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		for range 260 {
			st.restartEtcd(nil)
			time.Sleep(2 * time.Second)
		}
		fresh, err := st.connect(st.within(serviceLimit))
		st.must(err)
		_, err = get(st.within(serviceLimit), fresh, "a")
		st.must(err)
		st.expect("a", "acknowledged")
	})
}

// A late master proposes a timeline while the cluster serves, and one server misses etcd for 2 s just then.
// A client that has moved to the new timeline must not wait for that server.
func TestBugALateMastersTimelineStallsAServingCluster(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "value")
		for _, proposes := range []bool{false, true} {
			time.AfterFunc(2*time.Second, st.sever(hostsOf(st.owner), []*world.Host{st.Etcd}))
			if proposes {
				st.must(registry.New(st.Store()).Propose(st.ctx, timeline.Restart))
			}
			time.Sleep(300 * time.Millisecond)
			reader, err := st.connect(st.within(serviceLimit))
			st.must(err)
			began := time.Now()
			_, err = get(st.within(serviceLimit), reader, "a")
			st.must(err)
			if took := time.Since(began); took > time.Second {
				st.t.Errorf("with a proposal: %v; a read waited %v", proposes, took)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

// The same for a client that was running. Whichever server is late, it neither holds the client in the old timeline nor refuses it in the new.
func TestBugALateServerHoldsARunningClientInTheOldTimeline(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "value")
		for _, late := range st.servers {
			client, err := st.connect(st.within(serviceLimit))
			st.must(err)
			_, err = get(st.within(serviceLimit), client, "a")
			st.must(err)
			time.AfterFunc(2*time.Second, st.sever(hostsOf(late), []*world.Host{st.Etcd}))
			st.must(registry.New(st.Store()).Propose(st.ctx, timeline.Restart))
			for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				began := time.Now()
				st.must(put(st.within(serviceLimit), client, "a", began.String()))
				got, err := get(st.within(serviceLimit), client, "a")
				if st.must(err); got != began.String() || time.Since(began) > time.Second {
					st.t.Errorf("with %s late, a write and a read took %v, and gave %q", late.Name, time.Since(began), got)
				}
			}
			time.Sleep(10 * time.Second)
		}
	})
}

// A copy of the cluster has a timeline that follows the original's too, but the original's storage nodes have never heard of it.
func TestAServerThatMissesEtcdAdmitsNoTimelineThatItsStorageNodesLack(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "value")
		directory, err := wire.GetDirectory.Call(st.ctx, st.pool, st.owner.Name, &rpc.None{})
		st.must(err)
		const ofACopy = 12345
		defer st.sever(hostsOf(st.owner), []*world.Host{st.Etcd})()
		offer := &wire.HistoryRequest{Seen: wire.Seen{Cluster: directory.Cluster, Timeline: directory.Timeline}, Offered: ofACopy}
		reply, err := wire.CheckHistory.Call(st.ctx, st.pool, st.owner.Name, offer)
		if st.must(err); reply.Overtaken {
			st.t.Error("the server sends its clients to the copy")
		}
		for _, id := range []uint64{ofACopy, directory.Timeline} {
			st.pool.SetTimeline(id)
			_, err = wire.Describe.Call(st.ctx, st.pool, st.owner.Name, &wire.TableName{Name: notes, Lately: true})
			if errs.Is(err, errs.NotServing) != (id == ofACopy) {
				st.t.Errorf("a caller in timeline %x is told: %v", id, err)
			}
		}
		st.pool.SetTimeline(0)
	})
}
