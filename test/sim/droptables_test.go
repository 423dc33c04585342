package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// Every drop of a table is a drop of rows from the catalog, whose tablet rests after each.
func TestNoDropOfATableIsOvertakenAgainAndAgain(t *testing.T) {
	const clients, tablesEach = 3, 8
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(2 * serviceLimit)
		for i := range clients * tablesEach {
			st.must(st.admin.CreateTable(ctx, tern.Schema{Name: fmt.Sprint("t", i)}))
		}
		var dropped atomic.Int64
		var dropping sync.WaitGroup
		for c := range clients {
			dropping.Go(func() {
				for i := range tablesEach {
					before := dropped.Load()
					err := st.admin.DropTable(ctx, fmt.Sprint("t", c*tablesEach+i))
					if others := dropped.Add(1) - 1 - before; err != nil || others > clients {
						st.t.Errorf("a drop waited for %d others, from %d clients: %v", others, clients, err)
					}
				}
			})
		}
		dropping.Wait()
	})
}

// wholeDrops are the calls that take all the notes.
var wholeDrops = map[string]func(context.Context, *tern.Client) error{
	"table":  func(ctx context.Context, c *tern.Client) error { return c.DropTable(ctx, notes) },
	"family": func(ctx context.Context, c *tern.Client) error { return c.AlterTable(ctx, notes, tern.DropFamily("f")) },
	"family made anew": func(ctx context.Context, c *tern.Client) error {
		return c.AlterTable(ctx, notes, tern.DropFamily("f"), tern.AddFamily("f", tern.Rule{}))
	},
}

// writeNotes makes a plain write and an update, and returns the rows of those that were acknowledged.
func (st *stage) writeNotes(timeout time.Duration) (acknowledged []string) {
	if put(st.within(timeout), st.admin, "a", "new") == nil {
		acknowledged = append(acknowledged, "a")
	}
	if _, err := st.admin.Table(notes).Append(st.within(timeout), []byte("z"), "f", nil, []byte("new")); err == nil {
		acknowledged = append(acknowledged, "z")
	}
	return acknowledged
}

// remakeNotes leaves the notes empty and writable.
func (st *stage) remakeNotes() {
	if err := st.admin.DropTable(st.within(serviceLimit), notes); !errors.Is(err, tern.ErrNotFound) {
		st.must(err)
	}
	st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: notes, Families: []tern.Family{{Name: "f"}}}, []byte("m")))
}

// B40. The caller's packets are lost from some moment on, and it does not wait to see what became of its drop.
func TestBugADropOfATableOrAFamilyWhoseSenderDiesTakesALaterWrite(t *testing.T) {
	for name, drop := range wholeDrops {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				defer st.slowMessages(st.master, 40*time.Millisecond, string(control.Close), string(control.Do), string(control.Discard))()
				outcomes := map[bool]int{}
				for after := 10 * time.Millisecond; after < 330*time.Millisecond; after += 40 * time.Millisecond {
					var killed atomic.Bool
					other := st.through(fmt.Sprint("client ", after), func(n rpc.Network) rpc.Network {
						return rewriting{n, func(frame []byte) []byte { return map[bool][]byte{false: frame}[killed.Load()] }}
					})
					st.put("b", "old")
					ended := make(chan struct{})
					go func() { _ = drop(st.within(2*time.Second), other); close(ended) }()
					time.Sleep(after)
					killed.Store(true)
					acknowledged := st.writeNotes(2 * time.Second)
					<-ended
					other.Close()
					for _, row := range acknowledged {
						st.expect(row, "new")
					}
					old, _ := get(st.within(serviceLimit), st.admin, "b")
					if outcomes[old == ""]++; old != "" && len(acknowledged) < 2 {
						t.Errorf("after %v, a drop that never landed let only %q be written", after, acknowledged)
					}
					st.remakeNotes()
				}
				if len(outcomes) < 2 {
					t.Errorf("the drops should have landed only if their senders died late: %v", outcomes)
				}
			})
		})
	}
}

// B40. The drop has been committed, and its call has returned as unknown. The tablets have not heard of it.
func TestBugAnUnfinishedDropOfATableOrAFamilyTakesALaterWrite(t *testing.T) {
	for name, drop := range wholeDrops {
		for _, way := range []string{"the caller hangs up", "the masters die"} {
			t.Run(name+" after "+way, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					st.put("b", "old")
					other := st.distantClient("dropper", 0)
					defer other.Close()
					heal := st.cutShort(string(control.Do), func(ctx context.Context) error { return drop(ctx, other) })
					restart := func() {}
					if way == "the masters die" {
						restart = st.killMasters()
					}
					acknowledged := st.writeNotes(2 * time.Second)
					heal()
					restart()
					st.eventually(serviceLimit, func(ctx context.Context) error {
						if old, _ := get(ctx, st.admin, "b"); old != "" {
							return errors.New("the drop is never finished")
						}
						_, err := st.admin.ListTables(ctx)
						return err
					})
					for _, row := range acknowledged {
						st.expect(row, "new")
					}
				})
			})
		}
	}
}

// unconfirmed begins a drop of the family, whose renewals keep it alive but do not show that its caller waits, until confirm is called.
func (st *stage) unconfirmed() (confirm func() error) {
	var confirmed atomic.Bool
	other := st.through("dropper", func(n rpc.Network) rpc.Network {
		return rewriting{n, func(frame []byte) []byte {
			if confirmed.Load() || methodOf(frame) != string(late.Renew) {
				return frame
			}
			return withoutWanted(frame)
		}}
	})
	ended := make(chan error)
	go func() { ended <- wholeDrops["family"](st.within(2*serviceLimit), other) }()
	time.Sleep(500 * time.Millisecond)
	return func() error { defer other.Close(); confirmed.Store(true); return <-ended }
}

// The tablets are recovered by an incarnation that the master has never told of the drop. Other families are written throughout.
func TestAFamilyStaysClosedOnAServerThatJoinsLater(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.must(st.admin.AlterTable(st.within(serviceLimit), notes, tern.AddFamily("g", tern.Rule{})))
		confirm := st.unconfirmed()
		st.receiver.kill()()
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name) })
		st.must(st.admin.Table(notes).Put(st.within(time.Second), []byte("a"), "g", nil, nil))
		if acknowledged := st.writeNotes(time.Second); len(acknowledged) > 0 {
			t.Errorf("%q were written while their drop was prepared", acknowledged)
		}
		st.must(confirm())
	})
}

// The master passes over a server that etcd calls unused. That server has read etcd before the drop began.
func TestAFamilyStaysClosedOnAServerThatWasUnused(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		heal := st.sever(hostsOf(st.receiver), hostsOf(st.masters...))
		st.receiver.kill()()
		time.Sleep(longAbsence)
		confirm := st.unconfirmed()
		heal()
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name) })
		if acknowledged := st.writeNotes(time.Second); len(acknowledged) > 0 {
			t.Errorf("%q were written while their drop was prepared", acknowledged)
		}
		st.must(confirm())
	})
}

// Once a drop is committed it needs no renewals, and its call must not fail for lack of them.
func TestACommittedDropOfATableOrAFamilyOutlastsItsRenewals(t *testing.T) {
	for _, name := range []string{"table", "family"} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				var committed atomic.Bool
				other := st.through("dropper", func(n rpc.Network) rpc.Network {
					return rewriting{n, func(frame []byte) []byte {
						if committed.Load() && methodOf(frame) == string(late.Renew) {
							time.Sleep(2 * time.Second)
						}
						return frame
					}}
				})
				defer other.Close()
				dies := map[bool]*node{true: st.cataloger, false: st.owner}[name == "table"]
				ordered := st.before(step(st.master.Host, string(control.Do), dies.Host), func() func() {
					committed.Store(true)
					return dies.freeze()
				})
				st.must(wholeDrops[name](st.within(serviceLimit), other))
				st.await(ordered)
			})
		})
	}
}

// B40. A client sends no terms, or renews none. If its drop were committed, the tablets would not hear of it in time.
func TestBugAnEarlierClientsDropOfAFamilyTakesALaterWrite(t *testing.T) {
	for version, change := range map[string]func(request map[any]any){
		"no terms": func(request map[any]any) { delete(request, termsKey) },
		"no stop":  func(request map[any]any) { delete(request[termsKey].(map[any]any), stopKey) },
	} {
		t.Run(version, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				older := st.through("older client", func(n rpc.Network) rpc.Network { return withRequests(n, change) })
				defer older.Close()
				for _, name := range []string{"family made anew", "family", "table"} {
					st.put("b", "old")
					heal := st.always(world.Lose, step(st.master.Host, string(control.Do), nil))
					refusal := wholeDrops[name](st.within(time.Second), older)
					acknowledged := st.writeNotes(2 * time.Second)
					heal()
					_, err := st.admin.ListTables(st.within(serviceLimit)) // It waits for the change.
					st.must(err)
					for _, row := range acknowledged {
						st.expect(row, "new")
					}
					if !errors.Is(refusal, tern.ErrPrecondition) || len(acknowledged) != 2 {
						t.Fatalf("the drop of the %s gave %v, and then %q were written", name, refusal, acknowledged)
					}
					st.expect("b", "old")
					st.remakeNotes()
				}
				st.must(older.AlterTable(st.within(serviceLimit), notes, tern.AddFamily("g", tern.Rule{})))
				st.must(older.DropRows(st.within(serviceLimit), notes, tern.All()))
			})
		})
	}
}

// A prepared drop keeps writes out only for as long as its master's term.
func TestATableIsOpenedWhenTheMasterThatClosedItDies(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		confirm := st.unconfirmed()
		defer st.master.kill()()
		st.put("a", "new")
		st.requireUnknown(confirm())
		st.expect("a", "new")
	})
}

// The frozen server wakes believing in its lease. It must have been fenced, or have heard, before the drop is committed.
func TestADropOfAFamilyWaitsForAFrozenServer(t *testing.T) {
	onStage(t, patient(), func(st *stage) {
		st.put("a", "old")
		thaw := st.owner.freeze()
		stop := st.always(world.Lose, step(nil, string(control.Do), nil))
		if err := wholeDrops["family"](st.within(2*time.Second), st.admin); err == nil {
			t.Error("the drop has succeeded")
		}
		thaw()
		st.put("a", "new")
		stop()
		time.Sleep(5 * time.Second)
		st.expect("a", "new")

		defer st.owner.freeze()()
		st.must(wholeDrops["family"](st.within(serviceLimit), st.admin))
	})
}

func TestADistantClientDropsATableOrAFamily(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				far := st.through("distant client", func(n rpc.Network) rpc.Network {
					return rewriting{n, func(frame []byte) []byte {
						if slices.Contains([]string{string(wire.DropTable), string(wire.AlterTable), string(late.Renew)}, methodOf(frame)) {
							time.Sleep(delay)
						}
						return frame
					}}
				})
				defer far.Close()
				for _, name := range []string{"family", "table"} {
					began := time.Now()
					st.must(wholeDrops[name](st.within(2*serviceLimit), far))
					t.Logf("the drop of the %s took %v", name, time.Since(began))
				}
			})
		})
	}
}

// The search for orphans lists the tables, and then reads the rows of one after another. If any of them is dropped in
// between, the whole search fails and begins again. So no tablet of any table is recovered while a script drops old tables.
func TestBugDropsOfTablesStarveRecovery(t *testing.T) {
	testkit.Slow(t)
	const tables = 300
	onStage(t, calm(), func(st *stage) {
		name := func(i int) string { return fmt.Sprintf("old-%03d", i) }
		for i := range tables {
			st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: name(i), Families: []tern.Family{{Name: "f"}}}))
		}
		st.put("a", "kept")
		st.inBackground(func(ctx context.Context) {
			for i := tables - 1; i >= 0 && backoff.Sleep(ctx, 300*time.Millisecond) == nil; i-- {
				_ = st.admin.DropTable(ctx, name(i))
			}
		})
		time.Sleep(time.Second)
		st.owner.kill()
		began := time.Now()
		got, err := get(st.within(5*serviceLimit), st.admin, "a")
		if took := time.Since(began); err != nil || got != "kept" || took > serviceLimit {
			t.Errorf("the dead server's tablet served after %v, and gave %q: %v", took, got, err)
		}
	})
}

// B1096. Google's own tests give a few such drops, and much else, 2 s.
func TestBugTablesThatAreDroppedTogetherWaitForOneRestEach(t *testing.T) {
	const tables = 32
	onStage(t, calm(), func(st *stage) {
		name := func(i int) string { return fmt.Sprintf("old-%02d", i) }
		for i := range tables {
			st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: name(i), Families: []tern.Family{{Name: "f"}}}))
		}
		var dropping sync.WaitGroup
		began := time.Now()
		for i := range tables {
			dropping.Go(func() {
				if err := st.admin.DropTable(st.within(serviceLimit), name(i)); err != nil {
					t.Errorf("dropping %s: %v", name(i), err)
				}
			})
		}
		dropping.Wait()
		if took := time.Since(began); took > 5*time.Second { // One at a time, they take 7.
			t.Errorf("%d drops took %v", tables, took)
		}
	})
}
