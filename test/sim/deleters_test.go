package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// The caller gave up on a frozen master, dropped the rows through the next, and wrote new ones.
func TestADeposedMasterDoesNotDropRowsAgain(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(2 * serviceLimit)
		frozen := st.before(
			func(s world.Step) bool {
				return s.Host == st.master.Host && s.What == "get" && s.On == "/tern/tables/"+notes
			},
			func() func() { return all(st.master.Delude(), st.Cut([]*world.Host{st.Etcd}, hostsOf(st.master))) })
		masters, err := st.registry.Masters(ctx)
		st.must(err)
		stop := st.inBackground(func(ctx context.Context) { _ = st.admin.DropRows(ctx, notes, tern.Prefix([]byte("a"))) })
		st.await(frozen)
		for _, m := range masters {
			if m.Name == st.master.Name {
				st.must(st.Store().Revoke(ctx, m.Lease))
			}
		}
		time.Sleep(time.Second)
		newcomer, err := st.connect(ctx)
		st.must(err)
		st.must(newcomer.DropRows(ctx, notes, tern.Prefix([]byte("a"))))
		st.must(put(ctx, newcomer, "a", "kept"))

		defer st.master.Delude()()
		frozen.end()
		time.Sleep(longAbsence)
		stop()
		st.expect("a", "kept")
	})
}

// Every volume moves from three nodes to three others, and back. The orders to delete what
// the first move left behind arrive after the second.
func TestALateDeleteOfSpareCopiesSparesAVolumeThatHasComeBack(t *testing.T) {
	s := calm()
	s.Stores = 6
	onStage(t, s, func(st *stage) {
		home, away := st.stores[:3], st.stores[3:]
		empty := func(left *wire.Drainage) bool { return left.Empty }
		st.shift(away, home, empty)
		st.put("a", "kept")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))

		deletes := step(st.master.Host, "store.delete", nil)
		stopLosing := st.always(world.Lose, deletes)
		st.shift(home, away, func(left *wire.Drainage) bool { return left.Volumes == 0 })
		stopDelaying := st.always(world.Late, deletes)
		stopLosing()
		time.Sleep(world.Lateness / 2)
		deliver, restart := st.Cut(hostsOf(st.master), hostsOf(home...)), st.master.kill()
		stopDelaying()

		st.shift(away, home, empty)
		deliver()
		time.Sleep(time.Second)
		all(restart, st.owner.kill())() // Which empties its cache.
		st.expect("a", "kept")
	})
}

// shift drains some storage nodes into others, until each is as wanted.
func (st *stage) shift(from, to []*node, wanted func(*wire.Drainage) bool) {
	st.t.Helper()
	for _, n := range to {
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.CancelDrain(ctx, n.Name) })
	}
	for _, n := range from {
		st.eventually(repairLimit, func(ctx context.Context) error {
			left, err := st.admin.Drain(ctx, n.Name)
			if err == nil && !wanted(left) {
				err = fmt.Errorf("left on %v: %+v", n, *left)
			}
			return err
		})
	}
}

// Each call is held up on its way. Meanwhile what it was meant for is dropped, and made again.
func TestALateCallSparesTheNextTableOrBackupOfThatName(t *testing.T) {
	for call, send := range map[string]func(context.Context, *tern.Client) error{
		"drop-table":    func(ctx context.Context, c *tern.Client) error { return c.DropTable(ctx, notes) },
		"drop-rows":     func(ctx context.Context, c *tern.Client) error { return c.DropRows(ctx, notes, tern.All()) },
		"alter-table":   func(ctx context.Context, c *tern.Client) error { return c.AlterTable(ctx, notes, tern.DropFamily("f")) },
		"delete-backup": func(ctx context.Context, c *tern.Client) error { return c.DeleteBackup(ctx, "b") },
		"expire-backup": func(ctx context.Context, c *tern.Client) error {
			return c.ExpireBackup(ctx, "b", time.Now().Add(time.Hour))
		},
	} {
		t.Run(call, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				ctx := st.within(2 * serviceLimit)
				_, err := st.admin.CreateBackup(ctx, "b", notes, time.Time{})
				st.must(err)
				late := st.once(world.Late, step(nil, call, nil))
				connect := st.unstoppableClient
				if call == "drop-rows" {
					connect = st.olderClient
				}
				older := connect()
				defer older.Close()
				defer st.inBackground(func(ctx context.Context) { _ = send(ctx, older) })()
				st.await(late)
				st.must(st.admin.DeleteBackup(ctx, "b"))
				st.must(st.admin.DropTable(ctx, notes))
				st.must(st.admin.CreateTable(ctx, tern.Schema{Name: notes, Families: []tern.Family{{Name: "f"}}}))
				st.put("a", "kept")
				_, err = st.admin.CreateBackup(ctx, "b", notes, time.Time{})
				st.must(err)

				time.Sleep(2 * world.Lateness)
				st.expect("a", "kept")
				if backup, err := st.admin.DescribeBackup(ctx, "b"); err != nil || !backup.Expires.IsZero() {
					st.t.Errorf("the new backup is %+v, %v", backup, err)
				}
			})
		})
	}
}

// A change is held up on its way. Meanwhile it is made again, and undone. Its sender hears
// no answer, like one that has given up and whose hanging up is lost.
func TestALateChangeDoesNotUndoTheNext(t *testing.T) {
	type change func(context.Context, *tern.Client) error
	alter := func(step tern.Change) change {
		return func(ctx context.Context, c *tern.Client) error { return c.AlterTable(ctx, notes, step) }
	}
	expire := func(when func() time.Time) change {
		return func(ctx context.Context, c *tern.Client) error { return c.ExpireBackup(ctx, "b", when()) }
	}
	soon, never := func() time.Time { return time.Now().Add(time.Hour) }, func() time.Time { return time.Time{} }
	for name, c := range map[string]struct {
		call     string
		do, undo change
	}{
		"family": {"alter-table", alter(tern.DropFamily("f")), alter(tern.AddFamily("f", tern.Rule{}))},
		"rule":   {"alter-table", alter(tern.SetRule("f", tern.Rule{MaxAge: time.Second})), alter(tern.SetRule("f", tern.Rule{}))},
		"expiry": {"expire-backup", expire(soon), expire(never)},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				ctx := st.within(2 * serviceLimit)
				_, err := st.admin.CreateBackup(ctx, "b", notes, time.Time{})
				st.must(err)
				late := st.once(world.Late, step(nil, c.call, nil))
				older := st.unstoppableClient()
				defer older.Close()
				defer st.inBackground(func(ctx context.Context) { _ = c.do(ctx, older) })()
				st.await(late)
				st.must(c.do(ctx, st.admin))
				st.must(c.undo(ctx, st.admin))
				st.put("a", "kept")

				st.await(st.once(world.Lose, step(st.master.Host, c.call, nil)))
				time.Sleep(world.Lateness)
				st.expect("a", "kept")
				if backup, err := st.admin.DescribeBackup(ctx, "b"); err != nil || !backup.Expires.IsZero() {
					st.t.Errorf("the backup is %+v, %v", backup, err)
				}
			})
		})
	}
}

// Each is refused if another comes between its look and its call, and must then look again.
func TestChangesMadeAtOnceAreAllMade(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const changes = 20
		ctx := st.within(serviceLimit)
		st.must(parallel.Times(ctx, changes, changes, func(ctx context.Context, i int) error {
			return st.admin.AlterTable(ctx, notes, tern.AddFamily(fmt.Sprint("g", i), tern.Rule{}))
		}))
		if table, err := st.admin.DescribeTable(ctx, notes); err != nil || len(table.Families) != 1+changes {
			st.t.Errorf("the table is %+v, %v", table, err)
		}
	})
}
