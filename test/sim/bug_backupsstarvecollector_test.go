package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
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
