package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	pauses "github.com/terntables/tern/internal/tabletserver/pause"
	"github.com/terntables/tern/test/sim/world"
)

// slowSpell is how long a slowdown lasts that a change of tablets should wait out. It is shorter than a lease.
const slowSpell = 3 * time.Second

// slowdowns each make one party to a handover slow, until the result is called.
var slowdowns = map[string]func(*stage) (end func()){
	"flushes": func(st *stage) func() { return st.slowSSTables(slowSpell / 2) },
	"catalog": func(st *stage) func() { return st.slowCatalog(slowSpell / 2) },
	"receiver": func(st *stage) func() {
		return st.slowMessages(st.receiver, slowSpell/2, "control.prepare", "control.open", "catalog.swap")
	},
	"receiver, once called": func(st *stage) func() {
		return st.before(step(st.owner.Host, "control.open", nil), st.receiver.Pause).end
	},
}

// slowSSTables delays the sync of every SSTable, as a queue of flushes does. Logs are as fast as ever.
func (st *stage) slowSSTables(by time.Duration) (end func()) {
	return st.Intercept(func(s world.Step) world.Fate {
		if s.What == "sync" && strings.HasSuffix(s.On, ".partial") {
			time.Sleep(by)
		}
		return world.Proceed
	})
}

func (st *stage) slowCatalog(by time.Duration) (end func()) {
	return st.slowMessages(st.cataloger, by, "catalog.swap", "catalog.list", string(wire.Locate))
}

// slowMessages delays all that a node sends for some methods. With the random delays of SlowNetwork,
// a rehearsal would now and then be quick by luck.
func (st *stage) slowMessages(from *node, by time.Duration, methods ...string) (end func()) {
	return st.Intercept(func(s world.Step) world.Fate {
		if s.Host == from.Host && slices.Contains(methods, s.What) {
			time.Sleep(by)
		}
		return world.Proceed
	})
}

// waits are the longest that one request took.
type waits struct{ write, read time.Duration }

// longestWaits writes and reads the first tablet of the notes while f runs, and checks the answers.
func (st *stage) longestWaits(f func()) (longest waits) {
	st.put("a", "0")
	reader, err := st.connect(st.within(serviceLimit))
	st.must(err)
	_, err = get(st.within(serviceLimit), reader, "a")
	st.must(err)
	var acknowledged atomic.Int64
	stop := st.inBackground(func(ctx context.Context) {
		for i := int64(1); ctx.Err() == nil; i++ {
			began := time.Now()
			count, err := st.admin.Table(notes).Increment(st.within(serviceLimit), []byte("a-count"), "f", nil, 1)
			longest.write = max(longest.write, time.Since(began))
			if err != nil || count != i {
				st.t.Errorf("increment %d gave %d: %v", i, count, err)
				return
			}
			acknowledged.Store(i)
		}
	}, func(ctx context.Context) {
		for ctx.Err() == nil {
			least := acknowledged.Load()
			began := time.Now()
			count, err := getCount(st.within(serviceLimit), reader, "a-count")
			longest.read = max(longest.read, time.Since(began))
			if err != nil || count < least {
				st.t.Errorf("a read gave %d after increment %d was acknowledged: %v", count, least, err)
				return
			}
		}
	})
	time.Sleep(warmUp)
	f()
	time.Sleep(warmUp)
	stop()
	return longest
}

func getCount(ctx context.Context, c *tern.Client, row string) (count int64, _ error) {
	value, err := get(ctx, c, row)
	for _, b := range []byte(value) {
		count = count<<8 | int64(b)
	}
	return count, err
}

// insist repeats a change until it is made. A server that is slow to answer the master is given no tablet meanwhile.
func (st *stage) insist(change func(context.Context, *stage) error) {
	st.eventually(serviceLimit, func(ctx context.Context) error { return change(ctx, st) })
}

func TestASlowSpellDelaysAChangeAndNotItsTablet(t *testing.T) {
	for name, change := range stoppers {
		for what, slow := range slowdowns {
			if name != "move" && strings.HasPrefix(what, "receiver") {
				continue
			}
			t.Run(name+" with slow "+what, func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					longest := st.longestWaits(func() {
						time.AfterFunc(slowSpell, slow(st))
						st.insist(change)
					})
					st.t.Logf("the longest write took %v, and the longest read %v", longest.write, longest.read)
					// By the end of the spell the limit has doubled, and a refused client backs off.
					const writeLimit = 3 * pauses.Shortest
					readLimit := pauses.Shortest / 2 // Reads wait for no flush, and for nothing that a rehearsal can find.
					if what == "receiver, once called" {
						readLimit = stallLimit
					}
					if longest.write > writeLimit || longest.read > readLimit {
						st.t.Errorf("a write waited %v, and a read %v", longest.write, longest.read)
					}
				})
			})
		}
	}
}

func TestASplitPausesNothingHoweverSlowItsCommit(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		longest := st.longestWaits(func() {
			frozen := st.before(step(st.owner.Host, "catalog.swap", nil), st.cataloger.Pause)
			time.AfterFunc(slowSpell, all(frozen.end, st.slowSSTables(slowSpell)))
			st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("a-")))
			st.await(frozen)
		})
		if max(longest.write, longest.read) > pauses.Shortest/2 {
			st.t.Errorf("a write waited %v, and a read %v", longest.write, longest.read)
		}
	})
}

func TestAServerHandsOverAllItsTabletsThoughEveryAttemptIsSlow(t *testing.T) {
	for what, slow := range map[string]func(*stage) func(){
		"flushes": func(st *stage) func() { return st.slowSSTables(2 * time.Second) },
		"catalog": func(st *stage) func() { return st.slowCatalog(time.Second) },
	} {
		t.Run(what, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				was := st.rows(notes)[0].Owner
				longest := st.longestWaits(func() {
					defer slow(st)()
					st.owner.terminate()
					st.eventually(serviceLimit, func(ctx context.Context) error {
						if fate, err := st.registry.Fate(ctx, was.Incarnation); err != nil || fate == registry.Alive {
							return fmt.Errorf("the server is %q: %w", fate, err)
						}
						return nil
					})
				})
				if st.diary.count("put off a change") == 0 || st.diary.count("nobody took over")+st.diary.count("recovering tablets") > 0 {
					st.t.Errorf("no attempt was abandoned, or tablets were left behind; the waits were %+v", longest)
				}
			})
		})
	}
}

// handOver orders a direct handover of the first tablet of the notes, once.
func (st *stage) handOver(ctx context.Context, to *node) error {
	table, err := st.registry.Table(ctx, notes)
	st.must(err)
	servers, err := st.registry.Servers(ctx)
	st.must(err)
	order := control.Order{Verb: control.Release, Table: table.Table, Direct: true}
	for _, s := range servers {
		if s.Name == to.Name {
			order.To = wire.Owner{Incarnation: s.Incarnation, Name: s.Name, Addr: s.Addr}
		}
	}
	return st.order(ctx, order, st.rows(notes)[0].Location)
}

func (st *stage) expectOwner(want *node) {
	st.t.Helper()
	if owner := st.rows(notes)[0].Owner; owner.Name != want.Name {
		st.must(fmt.Errorf("the tablet is with %v, and should be with %v", owner, want))
	}
}

func TestAClaimThatComesAfterTheOwnerHasGivenUpChangesNothing(t *testing.T) {
	for _, late := range []string{"control.open", "catalog.swap"} {
		t.Run(late, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "before")
				delayed := st.once(world.Late, func(s world.Step) bool {
					return s.What == late && (s.Host == st.receiver.Host || s.To == st.receiver.Host)
				})
				_ = st.handOver(st.within(serviceLimit), st.receiver)
				st.await(delayed)
				st.must(put(st.within(stallLimit), st.admin, "a", "after"))
				time.Sleep(2 * world.Lateness)
				st.expectOwner(st.owner)
				st.owner.kill()
				st.expect("a", "after")
			})
		})
	}
}

// The receiver has the tablet, and the owner hears so from nobody for a long time.
func TestAnOwnerThatHasOfferedATabletAnswersNothingUntilItKnows(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		stale := st.rows(notes)[0].Location
		defer st.always(world.Late, step(st.receiver.Host, "control.open", nil))()
		defer st.always(world.Late, step(nil, "catalog.swap", st.owner.Host))()
		st.inBackground(func(ctx context.Context) { _ = st.handOver(ctx, st.receiver) })
		time.Sleep(time.Second)
		st.expectOwner(st.receiver)
		newcomer, err := st.connect(st.within(serviceLimit))
		st.must(err)
		st.must(put(st.within(stallLimit), newcomer, "a", "new"))
		st.expect("a", "new") // This client still has the old address.
		request := &wire.ModifyRequest{Table: stale.Table, Row: []byte("b"), Steps: []wire.Step{{Family: []byte("f"), Increment: new(int64(1))}}}
		if _, err := wire.Modify.Call(st.within(stallLimit), st.pool, stale.Owner.Addr, request); err == nil {
			st.t.Error("the old owner took a write")
		}
	})
}

// The first owner has yet to learn that the tablet has left, so it passes over the offer to take it back.
func TestAnOfferThatIsPassedOverLeavesTheTabletWhereClientsFindIt(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		defer st.always(world.Late, step(nil, "catalog.swap", st.owner.Host))()
		st.inBackground(func(ctx context.Context) { _ = st.handOver(ctx, st.receiver) })
		time.Sleep(time.Second)
		longest := st.longestWaits(func() { _ = st.handOver(st.within(serviceLimit), st.owner) })
		st.expectOwner(st.receiver)
		if max(longest.write, longest.read) > stallLimit {
			st.t.Errorf("a write waited %v, and a read %v", longest.write, longest.read)
		}
	})
}

// The receiver dies with its claim on the way, and is sealed. The owner's own write comes later still.
func TestADeadReceiversLateClaimStrandsNothing(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "before")
		hasten := st.always(world.Lose, step(st.owner.Host, "catalog.swap", nil))
		claim := st.once(world.Late, step(st.receiver.Host, "catalog.swap", nil))
		st.inBackground(func(ctx context.Context) { _ = st.handOver(ctx, st.receiver) })
		st.await(claim)
		time.Sleep(st.latency)
		st.receiver.kill()
		time.Sleep(world.Lateness + time.Second)
		if owner := st.rows(notes)[0].Owner; owner.Name == st.owner.Name && st.diary.count("recovering tablets") == 0 {
			st.t.Fatal("the claim did not land, which proves nothing")
		}
		hasten()
		st.expect("a", "before")
		st.awaitRepair()
	})
}

// contestedMove holds the receiver's claim back until about when the owner gives up, so either may win.
var contestedMove = protocol{"contested move", swap, nil, func(ctx context.Context, st *stage, table string) error {
	claim := step(st.receiver.Host, "catalog.swap", nil)
	var held atomic.Bool
	defer st.Intercept(func(s world.Step) world.Fate {
		if claim(s) && !held.Swap(true) {
			time.Sleep(pauses.Shortest - rand.N(8*st.latency))
		}
		return world.Proceed
	})()
	return st.admin.Move(ctx, table, inside, st.receiver.Name)
}}

func TestEveryStepOfAContestedMove(t *testing.T) { contestedMove.attackSteps(t) }

// Nothing else would spread the catalog here, since automatic changes are off.
func TestTheCatalogOfALargeNewTableIsSpreadThoughAHandoverIsAbandoned(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		cuts := make([][]byte, 8192) // The catalog is cut once in so many rows.
		for i := range cuts {
			cuts[i] = fmt.Appendf(nil, "%04d", i)
		}
		offer := st.once(world.Late, step(st.cataloger.Host, "control.open", nil))
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "large", Families: []tern.Family{{Name: "f"}}}, cuts...))
		st.await(offer)
		roots, err := st.registry.Roots(st.ctx)
		if st.must(err); len(roots) != 2 || roots[0].Location.Owner == roots[1].Location.Owner {
			st.t.Errorf("the catalog has %d tablets, and they are not on a server each", len(roots))
		}
	})
}

// Every flush asks etcd, and here the owner gets its answers too late, though it keeps its lease. So no move can end.
// docs/operating/tablets.md lets each pause grow, but has the tablet serve for a second before the next.
func TestBugPausesThatFailFollowWithoutARest(t *testing.T) {
	const slow = 3 * time.Second
	onStage(t, calm(), func(st *stage) {
		longest := st.longestWaits(func() {
			defer st.Intercept(func(s world.Step) world.Fate {
				if s.Host == st.owner.Host && s.To == st.Etcd && s.What != "renew" {
					time.Sleep(slow)
				}
				return world.Proceed
			})()
			_ = st.admin.Move(st.within(40*time.Second), notes, []byte("a"), st.receiver.Name)
		})
		if longest.write > 2*slow {
			t.Errorf("a write waited %v, through pauses of %v each", longest.write, slow)
		}
	})
}

// B129: a move's receiver begins to stop after the rehearsal, and refuses the tablet at once.
func TestBugAStoppingReceiverKeepsATabletFromMovingForASecond(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "left")
		st.put("d", "right")
		offer, restart := step(st.owner.Host, "control.open", st.receiver.Host), make(chan func(), 1)
		stop := sync.OnceFunc(func() { go func() { restart <- st.receiver.terminate() }() })
		end := st.Intercept(func(s world.Step) world.Fate {
			if offer(s) {
				stop()
				time.Sleep(5 * time.Millisecond)
			}
			return world.Proceed
		})
		began := time.Now()
		if err := st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name); err == nil {
			st.t.Errorf("the receiver took the tablet")
		}
		end()
		third := st.servers[slices.IndexFunc(st.servers, func(n *node) bool { return n != st.owner && n != st.receiver })]
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), third.Name))
		if took := time.Since(began); took > 900*time.Millisecond {
			st.t.Errorf("a refused move and another took %v", took)
		}
		(<-restart)()
		st.expect("a", "left")
		st.expect("d", "right")
	})
}

// B59. A server that is stopping cannot reach its receiver, so the master passes a tablet on. Just then the masters lose that receiver too.
func TestBugAnUnreachableReceiverKeepsAStoppedServersTablet(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.sever(hostsOf(st.owner), hostsOf(st.receiver))()
		cut := st.before(step(st.master.Host, string(control.Open), st.receiver.Host), func() func() {
			return st.sever(hostsOf(st.masters...), hostsOf(st.receiver))
		})
		defer cut.end()
		st.owner.terminate()
		st.await(cut)
		st.eventually(serviceLimit, func(ctx context.Context) error {
			for _, table := range []string{notes, st.traffic.Contested, st.traffic.Ledger} {
				for _, err := range st.admin.Table(table).Scan(ctx, tern.All()) {
					if err != nil {
						return err
					}
				}
			}
			return nil
		})
	})
}
