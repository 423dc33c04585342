package tables

// After a compaction the catalog still has deleted keys: as cuts, and in old rows at the ends of old slices.
// No caller waits for those to go, since the catalog's tablets serve all tables. Each table has its own goroutine for that, and they take turns step by step.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	// cleanupPause comes before a cleanup, so that a series of compactions shares one.
	cleanupPause = 5 * time.Second
	// catalogTimeout is for each step of a cleanup.
	catalogTimeout = time.Minute
	// catalogCompactionsAtOnce is low since most tables share their tablet of the catalog, and each has all of it rewritten.
	catalogCompactionsAtOnce = 2
)

// cleanups has those that have not ended.
type cleanups struct {
	moving, compacting *semaphore.Weighted // The turns for each kind of step.
	resumed            atomic.Bool         // Those of earlier leaders are among them.

	mu      sync.Mutex // Guards byTable, and the fields of each cleanup.
	byTable map[ids.Table]*cleanup
}

// cleanup is one table's.
type cleanup struct {
	hurry    notify.Signal // A split waits.
	next     *Compaction   // What it has yet to begin on, or nil.
	cuts     keys.Set      // Where it is moving cuts now.
	advanced time.Time     // When it last finished with a cut.
}

func newCleanups() *cleanups {
	return &cleanups{
		moving: semaphore.NewWeighted(lead.CallsAtOnce), compacting: semaphore.NewWeighted(catalogCompactionsAtOnce), byTable: map[ids.Table]*cleanup{},
	}
}

func (all *cleanups) locked(f func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	f()
}

// add puts a Compaction with any other that waits. It returns the table's cleanup if that is new.
func (all *cleanups) add(c Compaction) (begun *cleanup) {
	all.mu.Lock()
	defer all.mu.Unlock()
	its := all.byTable[c.Table.ID]
	if its == nil {
		its = &cleanup{hurry: notify.NewSignal()}
		all.byTable[c.Table.ID], begun = its, its
	}
	if its.next != nil {
		c = its.next.With(c)
	}
	its.next = &c
	return begun
}

func (all *cleanups) take(its *cleanup) Compaction {
	all.mu.Lock()
	defer all.mu.Unlock()
	c := *its.next
	its.next, its.cuts = nil, c.cuts
	return c
}

// end reports whether a table's cleanup has nothing left to do, and then forgets it.
func (all *cleanups) end(table ids.Table) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byTable[table].next != nil {
		return false
	}
	delete(all.byTable, table)
	return true
}

// inTurn takes one step of a cleanup. Its time begins when its turn has come.
func inTurn(ctx context.Context, turns *semaphore.Weighted, step func(context.Context) error) error {
	if err := turns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turns.Release(1)
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return step(ctx)
}

// MayCut fails with errs.Busy while an earlier compaction could still take away a cut at a key.
func (t *Manager) MayCut(ctx context.Context, table ids.Table, key []byte) error {
	if !t.cleanups.resumed.Load() {
		return errs.New(errs.Busy, "the master has yet to read which compactions are unfinished")
	}
	t.cleanups.mu.Lock()
	defer t.cleanups.mu.Unlock()
	its := t.cleanups.byTable[table]
	if its == nil || !its.cuts.Contains(key) && (its.next == nil || !its.next.cuts.Contains(key)) {
		return nil
	}
	its.hurry.Raise()
	if time.Since(its.advanced) < cleanupPause {
		lead.Progress(ctx)
	}
	return errs.New(errs.Busy, "the table's last compaction is still merging its empty tablets, and would merge this one: split it when that has ended")
}

// Compacted yields each Compaction once the catalog has been rid of its keys. The receiver is to see to the logs and the shared files.
func (t *Manager) Compacted() <-chan Compaction { return t.cleaned }

// resumeCleanups takes up those of earlier leaders.
func (t *Manager) resumeCleanups() error {
	records, err := t.Registry.Erasures(t.Ctx)
	if err != nil {
		return err
	}
	byID := map[ids.Table]schema.Table{}
	if len(records) > 0 {
		tables, err := t.Registry.TablesAt(t.Ctx, registry.Ready)
		if err != nil {
			return err
		}
		for _, table := range tables {
			byID[table.ID] = table
		}
	}
	for _, record := range records {
		c := Compaction{Table: schema.Table{ID: record.Table}, Rows: keys.Set{{}}, Records: []registry.Erasure{record}}
		if table, found := byID[record.Table]; found {
			c.Table = table
			if !record.Partial && !record.CutsMoved { // The rows of a partial one are not known, and other cuts may be wanted.
				c.cuts = c.Rows
			}
		}
		t.cleanUpAfter(c)
	}
	t.cleanups.resumed.Store(true)
	return nil
}

func (t *Manager) cleanUpAfter(c Compaction) {
	its := t.cleanups.add(c)
	if its == nil {
		return
	}
	// It is none of the term's goroutines, since a call may begin it after those have been waited for.
	go func() {
		for ended := false; !ended; ended = t.cleanups.end(c.Table.ID) {
			select {
			case <-t.Ctx.Done():
				return
			case <-its.hurry:
			case <-time.After(cleanupPause):
			}
			t.cleanUp(its)
		}
	}()
}

// cleanUp tries once, and puts back what is left to do.
func (t *Manager) cleanUp(its *cleanup) {
	began := time.Now()
	c := t.cleanups.take(its)
	err := t.eraseFromCatalog(its, &c)
	switch {
	case t.Ctx.Err() != nil:
		return
	case err == nil || t.dropped(c.Table):
	case errs.KindOf(err).Final(): // Its records stay for the next leader.
		t.Log.Warn("the catalog may keep deleted keys: run tern compact again", "table", c.Table.ID, "error", err)
		c.Records = nil
	default:
		t.Log.Warn("the catalog may keep deleted keys, and will be tried again", "table", c.Table.ID, "error", err)
		t.cleanups.add(c)
		_ = backoff.Sleep(t.Ctx, catalogTimeout-time.Since(began))
		return
	}
	select {
	case t.cleaned <- c:
	case <-t.Ctx.Done():
	}
}

// eraseFromCatalog takes the steps of a cleanup. It clears c.cuts once no leader will move those again.
func (t *Manager) eraseFromCatalog(its *cleanup, c *Compaction) error {
	if c.Table.Name == "" {
		return nil
	}
	moving := t.moveCutsOffDeletedRows(c.Table, c.cuts, func() { t.cleanups.locked(func() { its.advanced = time.Now() }) })
	if moving == nil || errs.KindOf(moving).Final() {
		if err := t.noteCutsMoved(c); err != nil {
			return err
		}
		t.cleanups.locked(func() { its.cuts = nil })
	}
	return errors.Join(moving, t.CompactCatalog(t.Ctx, c.Table.ID))
}

// noteCutsMoved fails only once the term has ended.
func (t *Manager) noteCutsMoved(c *Compaction) error {
	c.cuts, c.Records = nil, slices.Clone(c.Records)
	for i, record := range c.Records {
		if record.Partial || record.CutsMoved {
			continue
		}
		err := backoff.Until(t.Ctx, func() (err error) {
			c.Records[i], err = t.AsLeader.NoteCutsMoved(t.Ctx, record)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
