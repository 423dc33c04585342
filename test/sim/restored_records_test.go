package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/test/sim/world"
)

// restoreBeforeStamp copies etcd just before the nth write to keys with a prefix. The next stamp waits for a pause, and until that
// copy has been restored with a higher revision. No storage node looks at etcd meanwhile, so none has seen what is lost.
func restoreBeforeStamp(st *stage, prefix string, nth int64, pause time.Duration) *trap {
	restored := &trap{sprung: make(chan struct{})}
	var writes atomic.Int64
	var restore atomic.Pointer[func()]
	var begun atomic.Bool
	st.Intercept(func(s world.Step) world.Fate {
		switch {
		case s.To != st.Etcd:
		case s.What == "txn" && strings.HasPrefix(s.On, prefix) && writes.Add(1) == nth:
			heal := st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd})
			old := st.CopyEtcd()
			restore.Store(new(func() {
				oldRecordsBump(st, old)()
				st.RestartEtcd(old, func(kv.Store) {})
				heal()
			}))
		case s.What == "list" && s.On == "/tern/cluster/stamp" && restore.Load() != nil:
			if !begun.Swap(true) {
				time.Sleep(pause)
				(*restore.Load())()
				close(restored.sprung)
			}
			<-restored.sprung
		}
		return world.Proceed
	})
	return restored
}

// restartServers has every log recovered from what the records say.
func restartServers(st *stage) {
	var restart []func()
	for _, n := range st.servers {
		restart = append(restart, n.kill())
	}
	all(restart...)()
}

// B21: the restore loses a log's roll, and the server then stamps the restored records.
func TestBugARestoreBetweenARollAndItsStamp(t *testing.T) {
	onStage(t, oldRecordsSetting(), func(st *stage) {
		restored := restoreBeforeStamp(st, "/tern/heads/", 1, 0)
		for i := 0; i < 100 && !restored.hasSprung(); i++ {
			_ = put(st.within(time.Second), st.admin, "filler", string(oldRecordsNoise()))
		}
		st.await(restored)
		time.Sleep(100 * time.Millisecond)
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "a", "acknowledged") })
		restartServers(st)
		st.expect("a", "acknowledged")
	})
}

// B21: the restore loses a commit to the catalog's own tablet, in the recovery of its server.
func TestBugARestoreBetweenACatalogCommitAndItsStamp(t *testing.T) {
	for nth, name := range []string{"the claim", "the end of the replay"} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				restored := restoreBeforeStamp(st, "/tern/catalog/", int64(nth+1), 0)
				st.cataloger.kill()()
				st.await(restored)
				st.put("a", "acknowledged")
				st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.Flush(ctx, notes) })
				table := ""
				st.eventually(serviceLimit, func(ctx context.Context) error {
					table += "t"
					return st.admin.CreateTable(ctx, tern.Schema{Name: table, Families: []tern.Family{{Name: "f"}}})
				})
				st.must(writeCell(st.within(serviceLimit), st.admin, table, "f"))
				restartServers(st)
				st.expect("a", "acknowledged")
				expectCell(st, table, "f")
			})
		})
	}
}

// B21: the restore loses the last step of a call to the master.
func TestBugARestoreBetweenAMastersChangeAndItsStamp(t *testing.T) {
	t.Run("a backup", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			restored := restoreBeforeStamp(st, "/tern/tables/", 2, 0)
			_, err := st.admin.CreateBackup(st.within(serviceLimit), "b", notes, time.Time{})
			if st.await(restored); err == nil {
				_, err = st.admin.DescribeBackup(st.within(serviceLimit), "b")
				st.must(err)
			}
		})
	})
	t.Run("a revocation", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			ctx := st.within(serviceLimit)
			_, err := st.admin.CreateToken(ctx, "revoked", tern.Grants{Monitor: true})
			st.must(err)
			restored := restoreBeforeStamp(st, "/tern/tokens/", 1, 0)
			err = st.admin.RevokeToken(ctx, "revoked")
			if st.await(restored); err == nil {
				tokens, err := st.admin.ListTokens(ctx)
				if st.must(err); len(tokens) > 0 {
					st.must(errors.New("the token is still there"))
				}
			}
		})
	})
}

// B21: another client writes to a new table or family before the master has stamped its record, which the restore then loses.
func TestBugARestoreLosesADefinitionThatWasWrittenBy(t *testing.T) {
	for name, c := range map[string]struct {
		table  string
		nth    int64
		define func(context.Context, *tern.Client) error
	}{
		"a table": {"new", 2, func(ctx context.Context, c *tern.Client) error {
			return c.CreateTable(ctx, tern.Schema{Name: "new", Families: []tern.Family{{Name: "g"}}})
		}},
		"a family": {notes, 1, func(ctx context.Context, c *tern.Client) error {
			return c.AlterTable(ctx, notes, tern.AddFamily("g", tern.Rule{}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				restored := restoreBeforeStamp(st, "/tern/tables/", c.nth, 2*time.Second)
				acknowledged := false
				stop := st.inBackground(func(ctx context.Context) {
					for ; !acknowledged && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
						acknowledged = writeCell(ctx, st.admin, c.table, "g") == nil
					}
				})
				err := c.define(st.within(10*time.Second), st.admin)
				st.await(restored)
				time.Sleep(10 * time.Second)
				if stop(); !acknowledged && err != nil {
					return
				}
				now, err := st.admin.DescribeTable(st.within(serviceLimit), c.table)
				if st.must(err); now.Families[len(now.Families)-1].Name != "g" {
					st.must(errors.New("the table lacks the family"))
				}
				expectCell(st, c.table, "g")
			})
		})
	}
}

// B21: a new master anchored each restored table in turn before it assigned any tablet. With two slow
// storage nodes that took half a second for each, so 150 such tables made a restart take over a minute.
func TestBugRestoredTablesHoldUpARestart(t *testing.T) {
	const tables, each = 20, 500 * time.Millisecond
	onStage(t, calm(), func(st *stage) {
		st.put("a", "acknowledged")
		_, err := st.admin.CreateBackup(st.within(serviceLimit), "b", notes, time.Time{})
		st.must(err)
		for i := range tables {
			st.must(st.admin.RestoreTable(st.within(serviceLimit), fmt.Sprint("t", i), "b", tern.RestoreOptions{}))
		}
		var restart []func()
		for _, n := range slices.Concat(st.servers, st.masters) {
			restart = append(restart, n.terminate())
			time.Sleep(5 * time.Second)
		}
		stop := st.always(world.Tardy, func(s world.Step) bool { return s.What == "store.await-saved" && s.To != st.stores[0].Host })
		defer stop()
		began := time.Now()
		all(restart...)()
		st.expect("a", "acknowledged")
		if took := time.Since(began); took > tables*each {
			st.must(fmt.Errorf("the restart took %v", took))
		}
	})
}

func writeCell(ctx context.Context, c *tern.Client, table, family string) error {
	return c.Table(table).Apply(ctx, []byte("row"), tern.Put(family, nil, 1000, []byte("acknowledged")))
}

func expectCell(st *stage, table, family string) {
	st.t.Helper()
	row, err := st.admin.Table(table).Get(st.within(serviceLimit), []byte("row"))
	st.must(err)
	if value, _ := row.Value(family, nil); string(value) != "acknowledged" {
		st.must(fmt.Errorf("the acknowledged cell is %q", value))
	}
}

// The restore loses a log's roll, and its server is recovered before any storage node has looked at the records.
func TestBugNoLogIsRecoveredByRestoredRecords(t *testing.T) {
	recoverByRestoredRecords(t, 3)
}

// The same, where the two segments may have no node in common.
func TestBugNoLogIsRecoveredByRestoredRecordsAmongManyNodes(t *testing.T) {
	recoverByRestoredRecords(t, 12)
}

func recoverByRestoredRecords(t *testing.T, stores int) {
	t.Run("the owner restarts", func(t *testing.T) { restartOnRestoredRecords(t, stores, func(st *stage) { st.owner.kill()() }) })
	t.Run("all servers restart", func(t *testing.T) { restartOnRestoredRecords(t, stores, restartServers) })
}

func restartOnRestoredRecords(t *testing.T, stores int, restart func(*stage)) {
	s := oldRecordsSetting()
	s.Stores = stores
	onStage(t, s, func(st *stage) {
		st.put("a", "earlier")
		heal := st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd})
		old := st.CopyEtcd()
		oldRecordsWrite(st)
		oldRecordsBump(st, old)()
		st.RestartEtcd(old, func(kv.Store) {})
		requireNoteOrWait := func() {
			got, err := get(st.within(10*time.Second), st.admin, "a")
			if !errors.Is(err, context.DeadlineExceeded) && (err != nil || got != "acknowledged") {
				t.Errorf("the acknowledged note is %q, and the read says: %v", got, err)
			}
		}
		restart(st)
		requireNoteOrWait()
		heal()
		requireNoteOrWait()
	})
}

// B451: the restore loses a table, and no storage node has looked at the records since.
func TestBugNoTableIsDeniedByRestoredRecords(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		heal := st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd})
		defer heal()
		old := st.CopyEtcd()
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "new", Families: []tern.Family{{Name: "f"}}}))
		oldRecordsBump(st, old)()
		st.RestartEtcd(old, func(kv.Store) {})
		for range 10 {
			if _, err := st.admin.DescribeTable(st.within(200*time.Millisecond), "new"); errors.Is(err, tern.ErrNotFound) {
				t.Errorf("the table was acknowledged, but: %v", err)
			}
			if tables, err := st.admin.ListTables(st.within(200 * time.Millisecond)); err == nil && !strings.Contains(fmt.Sprint(tables), "new") {
				t.Errorf("the list lacks the table: %v", tables)
			}
		}
	})
}

// B1286: the restore comes in the middle of a call, just before its read of the records.
func TestBugNoTableIsDeniedByRecordsThatAreRestoredDuringTheCall(t *testing.T) {
	for name, ask := range map[string]func(context.Context, *tern.Client) (denied bool){
		"describe": func(ctx context.Context, c *tern.Client) bool {
			_, err := c.DescribeTable(ctx, "new")
			return errors.Is(err, tern.ErrNotFound)
		},
		"flush": func(ctx context.Context, c *tern.Client) bool {
			return errors.Is(c.Flush(ctx, "new"), tern.ErrNotFound)
		},
		"list": func(ctx context.Context, c *tern.Client) bool {
			tables, err := c.ListTables(ctx)
			return err == nil && !strings.Contains(fmt.Sprint(tables), "new")
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				defer st.sever(hostsOf(st.stores...), []*world.Host{st.Etcd})()
				old := st.CopyEtcd()
				st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "new", Families: []tern.Family{{Name: "f"}}}))
				oldRecordsBump(st, old)()
				var called atomic.Bool // The leader's chores list the tables too.
				restored := st.before(func(s world.Step) bool {
					called.CompareAndSwap(false, slices.Contains([]string{"describe", "flush", "list-tables"}, s.What))
					return called.Load() && s.To == st.Etcd && strings.HasPrefix(s.On, "/tern/tables/")
				}, func() func() {
					st.RestartEtcd(old, func(kv.Store) {})
					return func() {}
				})
				if ask(st.within(time.Second), st.admin) {
					t.Error("the table was acknowledged, and is said not to exist")
				}
				st.await(restored)
			})
		})
	}
}
