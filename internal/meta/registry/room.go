package registry

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	// maxTableBytes bounds the records of all tables, and apart from those the records of all backups. They are
	// the only large ones that a token can have stored. It is enough for 100,000 tables with a few families each.
	maxTableBytes = 32 << 20
	// A change that adds no more than a flag may pass that by spareTableBytes, so that protection can be lifted for a drop.
	flagBytes, spareTableBytes = 32, 1 << 20
	// recountAfter is how long a count that shows no room is believed.
	recountAfter = time.Second
)

// ErrNoRoom refuses a table, a backup or a larger definition. Nothing has been changed.
var ErrNoRoom = errs.New(errs.Precondition,
	"the definitions of all tables, and those of all backups, may each take %d MiB: drop some, or use fewer families and shorter rules", maxTableBytes>>20)

// tableSizes spares a term from reading all the records of tables at each change. It counts a record before
// it is written, and hears of no failure or drop. So it can be too high, and is counted again before a refusal.
type tableSizes struct {
	mu        sync.Mutex // Guards the fields below.
	byName    map[string]int
	totals    map[bool]int // By whether they are backups.
	countedAt time.Time
}

func isBackupName(name string) bool { return strings.HasPrefix(name, schema.BackupTable("")) }

// take counts a record's new size, unless it grows and there is no room, or nothing has been counted yet.
func (s *tableSizes) take(name string, size int) (taken, recent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	growth := max(size-s.byName[name], 0)
	limit := maxTableBytes
	if growth <= flagBytes {
		limit += spareTableBytes
	}
	if s.byName == nil || growth > 0 && s.totals[isBackupName(name)]+growth > limit {
		return false, time.Since(s.countedAt) < recountAfter
	}
	s.byName[name] += growth
	s.totals[isBackupName(name)] += growth
	return true, false
}

// makeRoom fails if a record of some size must not be stored. A table can always be dropped.
func (t *Term) makeRoom(ctx context.Context, table Table, size int) error {
	if table.Stage == Dropping {
		return nil
	}
	taken, recent := t.sizes.take(table.Name, size)
	if !taken && !recent {
		if err := t.recountTables(ctx); err != nil {
			return err
		}
		taken, _ = t.sizes.take(table.Name, size)
	}
	if !taken {
		return ErrNoRoom
	}
	return nil
}

// recountTables misses the writes that are under way, so the limit can be passed by that much.
func (t *Term) recountTables(ctx context.Context) error {
	entries, _, err := t.kv.List(ctx, keyspace.TablesPrefix)
	if err != nil {
		return err
	}
	byName, totals := map[string]int{}, map[bool]int{}
	for _, e := range entries {
		name := strings.TrimPrefix(e.Key, keyspace.TablesPrefix)
		byName[name] = len(e.Value)
		totals[isBackupName(name)] += len(e.Value)
	}
	t.sizes.mu.Lock()
	defer t.sizes.mu.Unlock()
	t.sizes.byName, t.sizes.totals, t.sizes.countedAt = byName, totals, time.Now()
	return nil
}
