package sim

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// longAbsence is far more than it takes to replace a server.
const longAbsence = 30 * time.Second

// absence makes the masters take the owner for dead. After wake it can reach
// clients and storage nodes, and after end everything.
type absence struct {
	name  string
	begin func(*stage) (wake, end func())
}

var absences = []absence{
	{"paused", func(st *stage) (wake, end func()) { return st.owner.Pause(), func() {} }},
	{"paused with its clocks", func(st *stage) (wake, end func()) { return st.owner.Pause(), st.owner.Delude() }},
	{"cut off from the masters", func(st *stage) (wake, end func()) {
		return func() {}, st.sever(hostsOf(st.owner), append(hostsOf(st.masters...), st.Etcd))
	}},
	{"cut off with its clocks stopped", marooned},
	{"and a storage node never hears of the fence", func(st *stage) (wake, end func()) {
		deaf := st.stores[0]
		wake, end = marooned(st)
		return wake, all(end, st.always(world.Lose, step(nil, "store.fence", deaf.Host)), deaf.LagWatches(longAbsence+serviceLimit/4))
	}},
	{"and the storage nodes restart after the fence", func(st *stage) (wake, end func()) {
		_, end = marooned(st)
		return all(st.restartStores, st.owner.Pause()), end
	}},
}

func marooned(st *stage) (wake, end func()) { return func() {}, maroon(st.trial, nil, st.owner) }

func (st *stage) restartStores() {
	for _, n := range st.stores {
		n.powerOff(nil)()
	}
	time.Sleep(time.Second)
}

// A question is put by a client that has not heard of the new owner. Row "a" was
// "old" under the old owner, and is "new" by now. Each question has a trial to
// itself, because the first is apt to tell the server that it has been fenced.
var questions = []struct {
	method string
	ask    func(context.Context, *stage, *tern.Client)
}{
	{"read", func(ctx context.Context, st *stage, c *tern.Client) {
		if got, err := get(ctx, c, "a"); err != nil || got != "new" {
			st.t.Errorf("the read gave %q, %v", got, err)
		}
	}},
	{"read", func(ctx context.Context, st *stage, c *tern.Client) { // A range takes another path at the server than a single row.
		var got []string
		for row, err := range c.Table(notes).Scan(ctx, tern.Prefix([]byte("a"))) {
			st.must(err)
			value, _ := row.Value("f", nil)
			got = append(got, string(value))
		}
		if !slices.Equal(got, []string{"new"}) {
			st.t.Errorf("the scan gave %q", got)
		}
	}},
	{"check-and-mutate", func(ctx context.Context, st *stage, c *tern.Client) {
		// On the old value it writes nothing, so no append tells the server of the fence.
		then := []tern.Mutation{tern.DeleteColumn("f", []byte("x"))}
		matched, err := c.Table(notes).CheckAndMutate(ctx, []byte("a"), tern.Value([]byte("new")), then, nil)
		if err == nil && !matched || err != nil && !errors.Is(err, tern.ErrUnknown) {
			st.t.Errorf("the check gave %t, %v", matched, err)
		}
	}},
	{"write", func(ctx context.Context, st *stage, c *tern.Client) {
		// If the write is acknowledged, that must have been by the new owner.
		if put(ctx, c, "a", "newer") == nil {
			st.expect("a", "newer")
		} else {
			st.expect("a", "new")
		}
	}},
}

func TestAReplacedServerAcknowledgesNothingAndAnswersNothing(t *testing.T) {
	for _, a := range absences {
		for _, q := range questions {
			t.Run(a.name+"/"+q.method, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					stale, err := st.connect(st.ctx)
					st.must(err)
					st.must(put(st.ctx, stale, "a", "old"))
					before := st.rows(notes)[0].Owner

					wake, end := a.begin(st)
					time.Sleep(longAbsence)
					st.awaitWorkers()
					st.expect("a", "old")
					st.put("a", "new")
					asked := st.once(world.Proceed, step(nil, q.method, st.owner.Host))
					wake()
					q.ask(st.within(serviceLimit), st, stale)
					st.await(asked)

					end()
					st.awaitRejoin(before)
				})
			})
		}
	}
}

// awaitRejoin requires that the owner's process serves again, as a new incarnation.
func (st *stage) awaitRejoin(was wire.Owner) {
	st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.Move(ctx, notes, []byte("a"), was.Name) })
	if now := st.rows(notes)[0].Owner; now.Name != was.Name || now.Incarnation <= was.Incarnation {
		st.t.Errorf("the owner was %v, and is %v", was, now)
	}
	st.put("b", "back")
	st.expect("b", "back")
}

// The owner stops, clocks and all, with a catalog write on its way out.
func TestAReplacedServersLateCommitsChangeNothing(t *testing.T) {
	for name, order := range map[string]control.Order{
		"flush":      {Verb: control.Flush},
		"compaction": {Verb: control.Compact},
		"split":      {Verb: control.Split, Keys: [][]byte{[]byte("c")}},
		"merge":      {Verb: control.Merge},
		"release":    {Verb: control.Release},
		"drop rows":  {Verb: control.DropRows, Rows: keys.Set{{Start: []byte("e"), End: []byte("f")}}},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				for _, row := range []string{"a", "d"} {
					st.put(row, "old")
					if order.Verb == control.Compact || order.Verb == control.Merge {
						flushOnce(st, notes) // So that the first commit is the one of interest.
					}
				}
				tablets := locations(st.rows(notes))
				if order.Verb != control.Merge {
					tablets = tablets[:1]
				}
				defer st.owner.Delude()()
				asleep := st.before(step(st.owner.Host, "catalog.swap", nil), st.owner.Pause)
				st.inBackground(func(ctx context.Context) { _ = st.order(ctx, order, tablets...) })
				st.await(asleep)
				time.Sleep(longAbsence)
				st.awaitWorkers()
				st.expect("a", "old")
				st.put("a", "new")
				st.put("e", "new")
				before := st.rows(notes)

				judged := st.once(world.Proceed, step(nil, "catalog.swap", st.owner.Host))
				asleep.end()
				st.await(judged)
				time.Sleep(3 * st.CollectEvery)
				if after := st.rows(notes); !reflect.DeepEqual(before, after) {
					st.t.Errorf("the rows were\n%+v, and are\n%+v", before, after)
				}
				st.expect("a", "new")
				st.expect("d", "old")
				st.expect("e", "new")
				st.awaitRepair()
			})
		})
	}
}

func locations(rows []catalog.Row) (list []wire.Location) {
	for _, row := range rows {
		list = append(list, row.Location)
	}
	return list
}

// The storage nodes' fence does not stop a catalog write. This one lands after the
// master has planned the recovery of the parent.
func TestASplitThatLandsDuringRecoveryStrandsNothing(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "left")
		st.put("d", "right")
		parent := st.rows(notes)[0].Location
		defer st.owner.Delude()()
		asleep := st.before(step(st.owner.Host, "catalog.swap", nil), st.owner.Pause)
		st.inBackground(func(ctx context.Context) {
			_ = st.order(ctx, control.Order{Verb: control.Split, Keys: [][]byte{[]byte("c")}}, parent)
		})
		st.await(asleep)
		hasten := st.always(world.Late, step(nil, "control.open", nil))
		planned := st.once(world.Proceed, step(nil, "store.fence", nil))
		st.await(planned)
		time.Sleep(world.Lateness / 2)
		hasten()
		asleep.end()
		st.awaitWorkers()
		if rows := st.rows(notes); len(rows) != 3 {
			st.t.Errorf("the split did not land: %+v", rows)
		}
		st.expect("a", "left")
		st.expect("d", "right")
	})
}

// Its lease holds, and the masters hear from it as ever.
func TestAServerCutOffFromStorageGivesUpItsTablets(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		before := st.rows(notes)[0].Owner
		heal := st.sever(hostsOf(st.owner), hostsOf(st.stores...))
		st.expect("a", "old")
		st.put("a", "new")
		st.awaitWorkers()
		heal()
		st.awaitRejoin(before)
		st.expect("a", "new")
	})
}

func TestWithoutAFenceThereIsNoRecovery(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		_, end := marooned(st)
		heal := st.sever(hostsOf(st.masters...), hostsOf(st.stores[1:]...))
		for _, n := range st.stores[1:] { // The leader would otherwise have a server put up the fence.
			heal = all(heal, st.always(world.Lose, step(nil, "store.fence", n.Host)))
		}
		time.Sleep(20 * time.Minute)
		if owner := st.rows(notes)[0].Owner; owner.Name != st.owner.Name {
			st.t.Errorf("%v has the tablet of a server that one storage node has fenced", owner)
		}
		heal()
		st.awaitWorkers()
		st.expect("a", "old")
		end()
	})
}

// The record reaches the disks, and then the fence comes before their answers are heard.
func TestAWriteThatRecoveryKeepsIsNotCalledRefused(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		_, end := marooned(st)
		defer end()
		heal := st.Cut(hostsOf(st.stores...), hostsOf(st.owner))
		defer heal()
		time.AfterFunc(longAbsence, st.owner.ResetConnections)
		time.AfterFunc(longAbsence+time.Second, heal)
		// A plain write could be sent twice without it showing.
		_, err := st.admin.Table(notes).Append(st.within(serviceLimit), []byte("b"), "f", nil, []byte("once"))
		if !errors.Is(err, tern.ErrUnknown) {
			st.t.Errorf("the outcome is %v, and should be unknown", err)
		}
		st.expect("b", "once")
	})
}

// The drop lands, its answer is lost, and by the time that the server asks again its
// tablet has a new owner. Were it to say "not done", the master would drop the rows
// again, and with them all that has been written since.
func TestADropOfRowsThatMayHaveLandedIsNotCalledUndone(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		tablet := st.rows(notes)[0].Location
		defer st.owner.Delude()()
		asleep := st.before(step(nil, "catalog.swap", st.owner.Host), st.owner.Pause)
		var reply *control.OrderReply
		var err error
		answered := make(chan struct{})
		st.inBackground(func(ctx context.Context) {
			defer close(answered)
			reply, err = control.Do.Call(ctx, st.pool, tablet.Owner.Addr, &control.For[control.Order]{
				Incarnation: tablet.Owner.Incarnation, Request: control.Order{Verb: control.DropRows, Rows: keys.Set{{}}, Tablets: []wire.Location{tablet}},
			})
		})
		st.await(asleep)
		st.awaitWorkers()
		st.expect("a", "")
		time.Sleep(world.Lateness)
		asleep.end()
		<-answered
		if err == nil && len(reply.Done) == 0 && (reply.Error == nil || reply.Error.Kind != errs.Unknown) {
			st.t.Errorf("the rows are gone, and the server says %+v", reply)
		}
	})
}

// incarnations returns those that hold leases.
func (st *stage) incarnations() (list []string) {
	servers, err := st.registry.Servers(st.ctx)
	st.must(err)
	for _, s := range servers {
		list = append(list, fmt.Sprint(s.Name, "#", s.Incarnation))
	}
	return list
}

func TestAllLeasesExpiringAtOnceLosesNothing(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		before := st.incarnations()
		st.underLoad(func() {
			for range 3 {
				time.Sleep(2 * time.Second)
				st.ExpireLeases()
			}
			time.Sleep(2 * time.Second)
		})
		if after := st.incarnations(); slices.ContainsFunc(after, func(s string) bool { return slices.Contains(before, s) }) {
			st.t.Errorf("the servers were %v, and are %v", before, after)
		}
	})
}

func TestWithoutEtcdServersSuspendAndThenResume(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		before := st.incarnations()
		regain := st.LoseQuorum()
		time.Sleep(longAbsence)
		for _, row := range []string{"a", "b"} {
			if err := put(st.within(time.Second), st.admin, row, "never"); err == nil {
				st.t.Error("a server with no lease took a write")
			}
		}
		if got, err := get(st.within(time.Second), st.admin, "a"); err == nil {
			st.t.Errorf("a server with no lease answered a read with %q", got)
		}
		regain()
		st.expect("a", "old")
		st.put("a", "new")
		time.Sleep(longAbsence) // A write that was only held up would have landed by now.
		st.expect("a", "new")
		st.expect("b", "")
		if after := st.incarnations(); !slices.Equal(before, after) {
			st.t.Errorf("the servers were %v, and are %v", before, after)
		}
	})
}

func TestWithoutAMasterReadsAndWritesGoOn(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		restart := all(st.masters[0].kill(), st.masters[1].kill())
		time.Sleep(longAbsence)
		newcomer, err := st.connect(st.within(serviceLimit))
		st.must(err)
		st.must(put(st.within(serviceLimit), newcomer, "a", "new"))
		st.expect("a", "new")

		// And the next leader recovers a server that died while there was none.
		was := st.rows(notes)[0].Owner
		st.owner.kill()
		restart()
		st.expect("a", "new")
		if fate, err := st.registry.Fate(st.ctx, was.Incarnation); err != nil || fate == registry.Alive {
			st.t.Errorf("the dead server is %q: %v", fate, err)
		}
	})
}

// B605. The mark went into old data of an outside etcd, and the leader's term outlasts the return of the newest.
func TestBugAFenceIsStuckOnceItsMarkOfDeathIsLost(t *testing.T) {
	for name, held := range map[string]string{"before the seal": "get", "after the seal": "txn"} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "new")
				dead := st.rows(notes)[0].Owner.Incarnation
				var marked atomic.Bool
				stop := st.always(world.Lose, func(s world.Step) bool {
					if !slices.Contains(hostsOf(st.masters...), s.Host) || !strings.HasSuffix(s.On, fmt.Sprintf("incarnations/%020d", dead)) {
						return false
					}
					return (s.What != "txn" || !marked.CompareAndSwap(false, true)) && marked.Load() && s.What == held
				})
				st.owner.kill()
				time.Sleep(longAbsence)
				if fate, err := st.registry.Fate(st.ctx, dead); fate != registry.Dead {
					st.t.Fatalf("the server is %q: %v", fate, err)
				}
				st.must(st.registry.Advance(st.ctx, dead, registry.Dead, registry.Alive))
				stop()
				st.expect("a", "new")
			})
		})
	}
}

// B605. The mark is lost between the last step's read and its write.
func TestBugAFenceTakesARefusedWriteForItsEnd(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "new")
		dead := st.rows(notes)[0].Owner.Incarnation
		var writes atomic.Int32
		st.always(world.Lose, func(s world.Step) bool {
			if s.What == "txn" && s.To == st.Etcd && strings.HasSuffix(s.On, fmt.Sprintf("incarnations/%020d", dead)) && writes.Add(1) == 2 {
				if err := st.registry.Advance(st.ctx, dead, registry.Dead, registry.Alive); err != nil {
					st.t.Error(err)
				}
			}
			return false
		})
		st.owner.kill()
		st.expect("a", "new")
		if writes.Load() < 4 {
			st.t.Errorf("the fate was written %d times, so the fence did not begin again", writes.Load())
		}
	})
}
