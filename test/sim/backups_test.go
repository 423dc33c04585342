package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/test/sim/world"
)

// TestTheVaultThroughSchedules has sums, drops of rows, backups and restores go
// through the faults of TestSchedules.
func TestTheVaultThroughSchedules(t *testing.T) {
	withSeeds(t, budget()/4, func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 2))
		simulate(t, someSetting(r, seed), func(tr *trial) {
			v := tr.newVault(happened)
			stop := tr.inBackground(append(v.tasks(r), tr.traffic.Run)...)
			tr.strike(r, happened)
			defer tr.inBackground(tr.giveUpDisksOf(unluckyStore(tr, nil)))()
			tr.must(tr.traffic.AwaitService(tr.within(serviceLimit)))
			stop()
			v.settle()
		})
	})
}

// TestTheVaultAtEveryStep is TestEveryStep for what can be done to the vault.
func TestTheVaultAtEveryStep(t *testing.T) {
	const created, mending = "master > cataloger catalog.swap", "mend the catalog"
	for _, c := range []struct {
		name, commit string
		run          func(context.Context, *vault) error
	}{
		{"backup", created, func(ctx context.Context, v *vault) error { return v.backUp(ctx, "second", vaultTable) }},
		{"restore", created, func(ctx context.Context, v *vault) error { return v.restore(ctx, "restored", "first") }},
		{"delete", "master > cataloger control.do", func(ctx context.Context, v *vault) error { return v.deleteBackup(ctx, "first") }},
		{mending, "etcd txn /tern/catalog/", func(ctx context.Context, v *vault) error {
			if err := v.deleteBackup(ctx, "first"); err != nil {
				return err
			}
			return backoff.Until(ctx, func() error { return v.catalogMended(ctx) })
		}},
		{"drop rows", swap, func(ctx context.Context, v *vault) error { return v.drop(ctx, "b") }},
	} {
		perform := func(t *testing.T, play func(*stage, func(context.Context) error)) {
			simulateStage(t, stepSetting(), func(st *stage) {
				v := st.stockedVault()
				if c.name == mending { // The backup's rows are then cut as the vault's are.
					cut := control.Order{Verb: control.Split, Keys: [][]byte{st.rows(vaultTable)[1].Key()}}
					st.must(st.orderCatalog(st.within(serviceLimit), rand.New(rand.NewPCG(0, 0)), cut))
					time.Sleep(time.Second)
				}
				st.must(v.backUp(st.within(serviceLimit), "first", vaultTable))
				v.depositEverywhere()
				play(st, func(ctx context.Context) error { return c.run(ctx, v) })
				st.awaitRepair()
				v.depositEverywhere()
				v.settle()
			})
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var points []point
			perform(t, func(st *stage, run func(context.Context) error) { points = st.stepsOf(run) })
			if !slices.ContainsFunc(points, func(p point) bool { return strings.Contains(p.name, c.commit) }) {
				t.Fatalf("%q is not among the steps: %v", c.commit, points)
			}
			var happened tally
			t.Cleanup(func() { t.Logf("%d steps, %d blows:\n%v", len(points), len(blows), &happened) })
			for _, a := range (protocol{name: c.name}).choose(t, points) {
				inParallel(t, a.String(), func(t *testing.T) {
					perform(t, func(st *stage, run func(context.Context) error) {
						happened.add(fmt.Sprint("came to the step and struck: ", st.deal(a, run)), 1)
					})
				})
			}
		})
	}
}

// stockedVault returns a vault that the owner has all of.
func (st *stage) stockedVault() *vault {
	v := st.newVault(new(tally))
	for _, row := range st.rows(vaultTable) {
		st.must(st.admin.Move(st.within(serviceLimit), vaultTable, append(row.Range.Start, 0), st.owner.Name))
	}
	v.depositEverywhere()
	return v
}

// depositEverywhere goes on until each row has a deposit that was acknowledged.
func (v *vault) depositEverywhere() {
	for _, row := range vaultRows {
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.deposit(ctx, row) })
	}
}

// The collector has listed the tables. Before it comes to the vault's rows, their
// files pass to a backup, and are compacted away.
func TestABackupBehindTheCollectorsBackKeepsItsFiles(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		v, ctx := st.stockedVault(), st.within(serviceLimit)
		st.must(st.admin.Flush(ctx, vaultTable))
		st.await(st.once(world.Proceed, step(st.master.Host, "control.writing", nil)))
		st.await(st.once(world.Late, step(st.master.Host, "catalog.list", nil)))
		st.must(v.backUp(ctx, "backup", vaultTable))
		st.must(st.admin.Compact(ctx, vaultTable))
		v.settle()
	})
}

// The rows are so large that the catalog gives them in two pages. In between, the
// last tablet of the first is merged with the next.
func TestABackupOfTabletsThatMergeMeanwhileHoldsEachRowOnce(t *testing.T) {
	const tablets = 150
	onArchive(t, tern.Rule{}, 1, func(a archive) {
		st, long := &stage{trial: a.trial}, func(i int) []byte { return append(number(i), strings.Repeat("k", 4000)...) }
		for i := 1; i < tablets; i++ {
			a.must(a.admin.Split(a.ctx, "archive", long(i)))
		}
		a.each(tablets, true, func(b *tern.Batch, i int) { b.Add(long(i), putNoise(0, time.Now(), 10)) })
		var running sync.WaitGroup
		recorded := st.once(world.Proceed, func(s world.Step) bool { return s.What == "txn" && strings.HasSuffix(s.On, "backup/b") })
		running.Go(func() {
			if b, err := a.admin.CreateBackup(a.ctx, "b", "archive", time.Time{}); err != nil || b.Tablets < 2 || b.Tablets >= tablets {
				t.Errorf("the backup should have some of the old tablets and a part of the new: %+v, %v", b, err)
			}
		})
		st.await(recorded)
		lists := step(a.masters[0].Host, "catalog.list", nil)
		st.await(st.once(world.Proceed, lists))
		resume := st.always(world.Lose, lists)
		for rows := st.rows("archive"); len(rows) > 1; rows = st.rows("archive") {
			a.must(a.order(a.ctx, control.Order{Verb: control.Merge}, rows[0].Location, rows[1].Location))
		}
		resume()
		running.Wait()
		a.must(a.admin.DropTable(a.ctx, "archive"))
		a.must(a.admin.RestoreTable(a.ctx, "archive", "b", tern.RestoreOptions{}))
		if a.requireCover("archive"); first(a.count(tern.All())) != tablets {
			t.Error("the restored table does not have each row once")
		}
	})
}

func first[A, B any](a A, _ B) A { return a }

func TestABackupKeepsItsSpaceUntilItExpires(t *testing.T) {
	onArchive(t, tern.Rule{}, 2, func(a archive) {
		a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(0, time.Now(), 1000)) })
		before := a.onDisk()
		_, err := a.admin.CreateBackup(a.ctx, "b", "archive", time.Now().Add(time.Minute))
		a.must(errors.Join(err, a.admin.ExpireBackup(a.ctx, "b", time.Now().Add(spaceLimit))))
		a.must(a.admin.DropRows(a.ctx, "archive", tern.Range(nil, number(archiveRows*9/10))))
		if time.Sleep(spaceLimit - time.Second); a.onDisk() < before || a.onDisk() > before*21/20 {
			t.Errorf("%d bytes are stored, of %d: the backup should have kept them, and nothing been copied", a.onDisk(), before)
		}
		a.requireShrinks(before, archiveRows/10)
		if _, err := a.admin.DescribeBackup(a.ctx, "b"); !errors.Is(err, tern.ErrNotFound) {
			t.Errorf("the backup has not expired: %v", err)
		}
	})
}

func TestARestoredTableShowsWhatTheBackupHeldHoweverOld(t *testing.T) {
	onArchive(t, tern.Rule{MaxAge: time.Minute}, 2, func(a archive) {
		// Half expire before the backup, and half after.
		a.each(archiveRows, true, func(b *tern.Batch, i int) {
			b.Add(number(i), putNoise(0, time.Now().Add(time.Duration(i%2)*-50*time.Second), 10))
		})
		time.Sleep(20 * time.Second)
		_, err := a.admin.CreateBackup(a.ctx, "b", "archive", time.Time{})
		a.must(err)
		time.Sleep(2 * time.Minute)
		for keep, want := range map[bool]int{false: archiveRows / 2, true: 0} {
			a.must(a.admin.DropTable(a.ctx, "archive"))
			a.must(a.admin.RestoreTable(a.ctx, "archive", "b", tern.RestoreOptions{KeepRules: keep}))
			before := first(a.count(tern.All()))
			if a.must(a.admin.Compact(a.ctx, "archive")); before != want || first(a.count(tern.All())) != want {
				t.Errorf("with KeepRules %t there are %d rows, and %d once compacted; want %d", keep, before, first(a.count(tern.All())), want)
			}
		}
	})
}

// Neither rewrites a file, so their time cannot grow with what the files hold.
func TestBackupsAndDropsOfRowsWriteNoData(t *testing.T) {
	onArchive(t, tern.Rule{}, 4, func(a archive) {
		a.each(10*archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(0, time.Now(), 100)) })
		before := a.onDisk()
		_, err := a.admin.CreateBackup(a.ctx, "b", "archive", time.Time{})
		a.must(err)
		a.must(a.admin.RestoreTable(a.ctx, "restored", "b", tern.RestoreOptions{}))
		a.must(a.admin.DropRows(a.ctx, "archive", tern.Range(number(100), number(9*archiveRows))))
		if rows := first(a.count(tern.All())); rows != 100+archiveRows || a.onDisk() != before {
			t.Errorf("%d rows are left, and %d bytes are stored where there were %d", rows, a.onDisk(), before)
		}
	})
}

func TestManyDropsOfRowsDoNotShredATablet(t *testing.T) {
	const layers, drops = 8, 100
	onArchive(t, tern.Rule{}, 1, func(a archive) {
		a.tablets.CompactionBytesPerS = 1 << 20
		a.must(a.admin.SetSettings(a.ctx, &a.tablets))
		for layer := range layers {
			a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(layer, time.Now(), 50)) })
		}
		for i := range drops {
			a.must(a.admin.DropRows(a.ctx, "archive", tern.Keys(number(i*archiveRows/drops))))
			if n := len((&stage{trial: a.trial}).rows("archive")[0].Contents.Slices); n > 128 {
				a.must(fmt.Errorf("after %d drops there are %d slices", i+1, n))
			}
		}
		if rows := first(a.count(tern.All())); rows != archiveRows-drops {
			t.Errorf("%d rows are left", rows)
		}
	})
}

// Tenants are dropped from a tablet as fast as eight callers can ask. Each drop stops the
// tablet for a moment, adds a layer to it, and spoils the merge that is running.
func TestABurstOfDropsHoldsUpNoReadOrWrite(t *testing.T) {
	const droppers, stallLimit = 8, time.Second
	for name, doomed := range map[string]func(i int) tern.RowSet{
		"from the middle": func(i int) tern.RowSet { return tern.Keys(number(1 + i*7%(archiveRows/2))) },
		"from the start":  func(i int) tern.RowSet { return tern.Range(nil, number(1+i%(archiveRows/2))) },
	} {
		t.Run(name, func(t *testing.T) {
			onArchive(t, tern.Rule{}, 1, func(a archive) {
				a.tablets.CompactionBytesPerS = 256 << 10
				a.must(a.admin.SetSettings(a.ctx, &a.tablets))
				for layer := range 8 {
					a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(layer, time.Now(), 50)) })
				}
				var asked, dropped atomic.Int64
				stop := a.inBackground(slices.Repeat([]func(context.Context){func(ctx context.Context) {
					for a.admin.DropRows(ctx, "archive", doomed(int(asked.Add(1)))) == nil {
						dropped.Add(1)
					}
				}}, droppers)...)
				var longest time.Duration
				for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
					began, ctx := time.Now(), a.within(stallLimit)
					var b tern.Batch
					b.Add(number(archiveRows/2+1), putNoise(0, time.Unix(1, 0), 10))
					b.Add(number(archiveRows-1), putNoise(0, time.Unix(1, 0), 10))
					a.must(a.Write(ctx, &b))
					_, err := a.Get(ctx, number(archiveRows-1))
					a.must(err)
					longest = max(longest, time.Since(began))
				}
				stop()
				if t.Logf("%d drops; a write and a read took at most %v", dropped.Load(), longest); dropped.Load() < droppers {
					t.Error("the drops do not get on")
				}
			})
		})
	}
}

// A restore has found its backup, and waits for its name. Meanwhile the backup's deletion
// begins, and its files are collected while its rows are still there to be copied.
func TestARestoreFailsIfItsBackupIsDeletedMeanwhile(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(2 * serviceLimit)
		st.put("a", "kept")
		_, err := st.admin.CreateBackup(ctx, "b", notes, time.Time{})
		st.must(err)

		var running sync.WaitGroup
		discarding := st.once(world.Proceed, step(st.master.Host, "control.discard", nil))
		freeName := st.always(world.Lose, step(st.master.Host, "control.discard", st.receiver.Host))
		running.Go(func() { _ = st.admin.DropTable(ctx, notes) })
		st.await(discarding)
		restored := make(chan error, 1)
		running.Go(func() { restored <- st.admin.RestoreTable(ctx, notes, "b", tern.RestoreOptions{}) })
		time.Sleep(time.Second)

		deleted, eraseRows := st.deletions(), st.always(world.Lose, step(st.master.Host, "control.do", st.cataloger.Host))
		running.Go(func() { _ = st.admin.DeleteBackup(ctx, "b") })
		if time.Sleep(5 * time.Second); deleted.Load() == 0 {
			t.Error("no file was collected, so the test proves nothing")
		}
		freeName()
		if err := <-restored; !strings.Contains(fmt.Sprint(err), "deleted meanwhile") {
			t.Errorf("a table was restored from files that are gone: %v", err)
		}
		eraseRows()
		running.Wait()
		st.awaitRepair()
	})
}
