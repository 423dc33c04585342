package registry

import (
	"bytes"
	"context"
	"errors"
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
	// Their Kafka offsets have room of their own, since a table's writers decide how many those are: see schema.RoomForOffsets.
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
	byName    map[string]tableSize
	totals    map[bool]tableSize // By whether they are backups.
	countedAt time.Time
}

// tableSize has the bytes of a record but for its offsets, and the weight of those.
type tableSize struct{ definition, offsets int }

func (s tableSize) plus(other tableSize) tableSize {
	return tableSize{s.definition + other.definition, s.offsets + other.offsets}
}

func sizeOf(table Table) tableSize {
	weight := table.Offsets.Weight()
	table.Offsets.Feeds = nil
	return tableSize{len(put("", table).Value), weight}
}

func isBackupName(name string) bool { return strings.HasPrefix(name, schema.BackupTable("")) }

// errNoRoomForOffsets refuses nobody: see makeRoom.
var errNoRoomForOffsets = errors.New("no room for offsets")

// take counts a record's new size, unless it grows and there is no room, or nothing has been counted yet.
func (s *tableSizes) take(name string, size tableSize, founding bool) (recent bool, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	recent = time.Since(s.countedAt) < recountAfter
	old, total := s.byName[name], s.totals[isBackupName(name)]
	growth := tableSize{max(size.definition-old.definition, 0), max(size.offsets-old.offsets, 0)}
	limit := maxTableBytes
	if growth.definition <= flagBytes {
		limit += spareTableBytes
	}
	switch {
	case s.byName == nil, growth.definition > 0 && total.definition+growth.definition > limit && !founding:
		return recent, ErrNoRoom
	case growth.offsets > 0 && !schema.RoomForOffsets(size.offsets, total.offsets-old.offsets):
		return recent, errNoRoomForOffsets
	}
	s.byName[name], s.totals[isBackupName(name)] = old.plus(growth), total.plus(growth)
	return recent, nil
}

// makeRoom fails if a record must not be stored. It takes out offsets for which there is no room, since the rows matter more.
// A table can always be dropped.
func (t *Term) makeRoom(ctx context.Context, table *Table) error {
	if table.Stage == Dropping {
		return nil
	}
	size := sizeOf(*table)
	recent, err := t.sizes.take(table.Name, size, table.Founding)
	if err != nil && !recent {
		if err := t.recountTables(ctx); err != nil {
			return err
		}
		_, err = t.sizes.take(table.Name, size, table.Founding)
	}
	if errors.Is(err, errNoRoomForOffsets) {
		table.Offsets = table.Offsets.Forgotten()
		_, err = t.sizes.take(table.Name, sizeOf(*table), table.Founding)
	}
	return err
}

// recountTables misses the writes that are under way, so the limit can be passed by that much.
func (t *Term) recountTables(ctx context.Context) error {
	entries, _, err := t.kv.List(ctx, keyspace.TablesPrefix)
	if err != nil {
		return err
	}
	byName, totals := map[string]tableSize{}, map[bool]tableSize{}
	for _, e := range entries {
		size := tableSize{definition: len(e.Value)}
		if bytes.Contains(e.Value, []byte(`"Feeds":`)) { // Few have any.
			table, err := keyspace.Decode[Table](e)
			if err != nil {
				return err
			}
			size = sizeOf(table)
		}
		name := strings.TrimPrefix(e.Key, keyspace.TablesPrefix)
		byName[name], totals[isBackupName(name)] = size, totals[isBackupName(name)].plus(size)
	}
	t.sizes.mu.Lock()
	defer t.sizes.mu.Unlock()
	t.sizes.byName, t.sizes.totals, t.sizes.countedAt = byName, totals, time.Now()
	return nil
}
