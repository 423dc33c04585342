package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/snapshot"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// The collector reads the rows of every table and backup, one page after another. With 1.2 million tablets that takes minutes
// for each backup that is kept. Here it takes half a minute in all, and a small table is backed up a little more often than that.
func TestBugBackupsStarveCollector(t *testing.T) {
	testkit.Slow(t)
	const kept, perPage, limit = 30, time.Second, 15 * time.Minute
	for name, every := range map[string]time.Duration{"control": 2 * limit, "backups": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			onArchive(t, tern.Rule{}, 2, func(a archive) {
				a.must(a.admin.CreateTable(a.ctx, tern.Schema{Name: "small", Families: []tern.Family{{Name: "f"}}}))
				for i := range kept {
					_, err := a.admin.CreateBackup(a.ctx, fmt.Sprint("b", i), "small", time.Time{})
					a.must(err)
				}
				a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(0, time.Now(), 1000)) })
				before := a.onDisk()
				pages := step(a.masters[0].Host, "catalog.list", nil)
				defer a.Intercept(func(s world.Step) world.Fate {
					if pages(s) {
						time.Sleep(perPage)
					}
					return world.Proceed
				})()
				taken := 0
				stop := a.inBackground(func(ctx context.Context) {
					for ; backoff.Sleep(ctx, every) == nil; taken++ {
						if _, err := a.admin.CreateBackup(ctx, fmt.Sprint("b", kept+taken), "small", time.Time{}); err != nil && ctx.Err() == nil {
							t.Error(err)
						}
						_ = a.admin.DeleteBackup(ctx, fmt.Sprint("b", taken))
					}
				})
				a.must(a.admin.DropTable(a.ctx, "archive"))
				began := time.Now()
				for time.Since(began) < limit && a.onDisk() > before/2 {
					time.Sleep(10 * time.Second)
				}
				stop()
				if left := a.onDisk(); left > before/2 {
					status, err := a.admin.Status(a.ctx)
					a.must(err)
					t.Errorf("%v and %d backups of another table after it was dropped, %d bytes are stored, of %d. The status has the notes %q",
						limit, taken, left, before, status.Notes)
				} else {
					t.Logf("the space came back in %v", time.Since(began))
				}
			})
		})
	}
}

// B53. Each backup begins as soon as the last has ended, so there is no moment without one that has not been surveyed.
func TestBugBackupsWithoutAPauseStarveCollector(t *testing.T) {
	onArchive(t, tern.Rule{}, 2, func(a archive) {
		a.must(a.admin.CreateTable(a.ctx, tern.Schema{Name: "small", Families: []tern.Family{{Name: "f"}}}))
		a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(0, time.Now(), 1000)) })
		before := a.onDisk()
		pages := step(a.masters[0].Host, "catalog.list", nil)
		defer a.Intercept(func(s world.Step) world.Fate {
			if pages(s) {
				time.Sleep(time.Second)
			}
			return world.Proceed
		})()
		for script := range 2 {
			defer a.inBackground(func(ctx context.Context) {
				time.Sleep(time.Duration(script) * time.Second)
				for i := 0; ctx.Err() == nil; i++ {
					_, _ = a.admin.CreateBackup(ctx, fmt.Sprint("b", script, "-", i), "small", time.Time{})
					_ = a.admin.DeleteBackup(ctx, fmt.Sprint("b", script, "-", i-1))
				}
			})()
		}
		time.Sleep(10 * time.Second)
		a.must(a.admin.DropTable(a.ctx, "archive"))
		for began := time.Now(); a.onDisk() > before/2; time.Sleep(5 * time.Second) {
			if time.Since(began) > 3*time.Minute {
				t.Fatalf("%d bytes are still stored, of %d", a.onDisk(), before)
			}
		}
	})
}

// loseSavers has so many of the nodes that save the records declared lost.
func (st *stage) loseSavers(count int) {
	volume, err := st.registry.Volume(st.ctx, snapshot.SavingVolume)
	st.must(err)
	for _, name := range volume.Stores[:count] {
		st.named(name).kill()
	}
	time.Sleep(10 * time.Second)
	for _, name := range volume.Stores[:count] {
		st.eventually(serviceLimit, func(ctx context.Context) error { return st.admin.ForgetStore(ctx, name) })
	}
	time.Sleep(20 * time.Second)
}

// B20. A volume with nothing to refill from keeps its members. The rest of the cluster must still get its room back.
func TestBugLostSaversStopAllDeletes(t *testing.T) {
	s := oldRecordsSetting()
	s.Stores, s.saveRecords = 7, func(string, []byte) error { return nil }
	onStage(t, s, func(st *stage) {
		st.loseSavers(3)
		segments, err := st.registry.AllSegments(st.ctx)
		st.must(err)
		var removed atomic.Bool
		st.lieInWait(0, func(step world.Step) bool {
			name, _ := storefmt.ParseName(step.On)
			if step.What == "remove" && slices.ContainsFunc(segments, func(s registry.Segment) bool { return s.File == name.File }) {
				removed.Store(true)
			}
			return false
		}, nil)
		for range 8 {
			st.put("a", string(oldRecordsNoise()))
		}
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
		time.Sleep(20 * time.Second)
		if !removed.Load() {
			t.Error("no trimmed segment has been deleted")
		}
	})
}

// B20. Full nodes take no lost one's place, so deletes must not wait for that.
func TestBugLostSaversKeepFullDisksFull(t *testing.T) {
	s := calm()
	s.Stores, s.capacity, s.saveRecords = 4, 12<<20, func(string, []byte) error { return nil }
	onStage(t, s, func(st *stage) {
		st.createBulk()
		for i, refused := 0, 0; refused < 5; i++ {
			if refused++; st.putBulk(st.within(2*time.Second), st.receiver, i, 128<<10) == nil {
				refused = 0
			}
			time.Sleep(time.Duration(refused) * time.Second) // A trim may make room again.
		}
		st.loseSavers(2)
		st.must(st.admin.DropTable(st.within(serviceLimit), bulk))
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "z", "after") })
	})
}

// One node's file system turns read-only, as ext4 does after an error, while flushes and compactions go on.
// The log of a server that dies after that must still be deleted from the other nodes.
func TestBugReadOnlyStoreStopsTheCollector(t *testing.T) {
	s := calm()
	s.CollectEvery = 10 * time.Second // The default.
	onStage(t, s, func(st *stage) {
		st.put("a", "1")
		bad := st.stores[0]
		defer st.always(world.Lose, func(s world.Step) bool {
			return s.Host == bad.Host && s.To == nil && slices.Contains([]string{"edit", "pwrite", "rename", "remove"}, s.What)
		})()
		defer st.inBackground(func(ctx context.Context) {
			for backoff.Sleep(ctx, 3*time.Second) == nil {
				_ = put(ctx, st.admin, "z", "garbage soon")
				_ = st.admin.Compact(ctx, notes)
			}
		})()
		time.Sleep(15 * time.Second)

		dead := st.rows(notes)[0].Owner.Incarnation
		st.owner.kill()()
		st.expect("a", "1")
		st.eventually(3*time.Minute, func(context.Context) error {
			time.Sleep(5 * time.Second)
			for _, n := range st.stores[1:] {
				entries, err := n.Disk().Mount().List()
				st.must(err)
				for _, e := range entries {
					if strings.Contains(e.Name, fmt.Sprintf("-%d-", dead)) && strings.Contains(e.Name, ".log") {
						return fmt.Errorf("%v, which is sound, still has %s of a server that was recovered long ago", n, e.Name)
					}
				}
			}
			return nil
		})
	})
}

// B53. Some copy of a backup is always under way, so there is no moment without one that has not been surveyed.
func TestBugCopiesOfBackupsWithoutAPauseStarveCollector(t *testing.T) {
	onArchive(t, tern.Rule{}, 2, func(a archive) {
		a.must(a.admin.CreateTable(a.ctx, tern.Schema{Name: "small", Families: []tern.Family{{Name: "f"}}}))
		_, err := a.admin.CreateBackup(a.ctx, "source", "small", time.Time{})
		a.must(err)
		a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(0, time.Now(), 1000)) })
		before := a.onDisk()
		pages := step(a.masters[0].Host, "catalog.list", nil)
		defer a.Intercept(func(s world.Step) world.Fate {
			if pages(s) {
				time.Sleep(time.Second)
			}
			return world.Proceed
		})()
		for script := range 4 {
			defer a.inBackground(func(ctx context.Context) {
				time.Sleep(time.Duration(script) * 1300 * time.Millisecond)
				for i := 0; ctx.Err() == nil; i++ {
					_, _ = a.admin.CopyBackup(ctx, fmt.Sprint("c", script, "-", i), "source", time.Time{})
					_ = a.admin.DeleteBackup(ctx, fmt.Sprint("c", script, "-", i-1))
				}
			})()
		}
		time.Sleep(30 * time.Second)
		a.must(a.admin.DropTable(a.ctx, "archive"))
		for began := time.Now(); a.onDisk() > before/2; time.Sleep(5 * time.Second) {
			if time.Since(began) > 2*time.Minute {
				t.Fatalf("%d bytes are still stored, of %d", a.onDisk(), before)
			}
		}
	})
}

// B53. The only holder of the files keeps changing, by copies, restores and backups, while each survey is slow.
func TestFilesThatPassFromCloneToCloneAreKept(t *testing.T) {
	for _, page := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(page), func(t *testing.T) {
			s := calm()
			s.rate = 1
			onStage(t, s, func(st *stage) {
				ctx := st.within(10 * time.Minute)
				st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "t0", Families: oneFamily}))
				st.must(st.admin.Table("t0").Put(ctx, []byte("a"), "f", nil, []byte("kept")))
				var pages atomic.Int64
				stop := st.Intercept(func(s world.Step) world.Fate {
					if step(st.master.Host, "catalog.list", nil)(s) && pages.Add(1)%3 == 0 {
						time.Sleep(page)
					}
					return world.Proceed
				})
				table := "t0"
				for i := range 15 {
					_, err := st.admin.CreateBackup(ctx, "b", table, time.Time{})
					st.must(err)
					st.must(st.admin.DropTable(ctx, table))
					_, err = st.admin.CopyBackup(ctx, "c", "b", time.Time{})
					st.must(err)
					st.must(st.admin.DeleteBackup(ctx, "b"))
					table = fmt.Sprint("t", i%2)
					st.must(st.admin.RestoreTable(ctx, table, "c", tern.RestoreOptions{}))
					st.must(st.admin.DeleteBackup(ctx, "c"))
				}
				stop()
				time.Sleep(5 * time.Second)
				for _, n := range st.servers { // So that no cache has the file.
					n.kill()()
				}
				if row, err := st.admin.Table(table).Get(st.within(serviceLimit), []byte("a")); err != nil || len(row.Cells) != 1 {
					st.t.Errorf("the row is %v: %v", row, err)
				}
			})
		})
	}
}
