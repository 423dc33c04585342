package tables

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
)

const (
	// maxOffsetsPatience is how long a copy waits for offsets whose table is served, twice. It shrinks to
	// minOffsetsPatience as more tables use it up, so that no number of them keeps a point from being taken.
	maxOffsetsPatience, minOffsetsPatience = 5 * time.Second, 100 * time.Millisecond
)

// ReadOffsets returns the Kafka offsets of those ready tables that are wanted and have had a bridge.
//
// A backup or a point is no single instant, but it has every write that was acknowledged before it began. A bridge commits an offset
// only after the rows before it. So offsets that are read before the copy begins are no later than any of its tablets.
func (t *Manager) ReadOffsets(ctx context.Context, wanted func(ids.Table) bool) (map[ids.Table]schema.Offsets, error) {
	tables, err := t.Registry.TablesAt(ctx, registry.Ready)
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	byName := map[string]ids.Table{}
	for _, table := range tables {
		byName[table.Name] = table.ID
	}
	tables = slices.DeleteFunc(tables, func(table schema.Table) bool {
		return !wanted(table.ID) || byName[table.Name+access.OffsetsSuffix] == 0
	})
	if len(tables) == 0 {
		return nil, nil
	}
	pool := t.Pool.Sibling() // A client sets its pool's timeline.
	defer pool.Close()
	r := &offsetsReader{Manager: t, client: client.New(pool, []string{t.Addr}), byTable: map[ids.Table]schema.Offsets{}}
	err = parallel.Times(ctx, lead.CallsAtOnce, len(tables), func(ctx context.Context, i int) error {
		return r.read(ctx, &tables[i], byName[tables[i].Name+access.OffsetsSuffix])
	})
	return r.byTable, err
}

// offsetsReader is one call of ReadOffsets.
type offsetsReader struct {
	*Manager
	client *client.Client
	failed atomic.Int64 // Tables whose offsets were served, and did not come in time.

	mu      sync.Mutex // Guards the fields below.
	byTable map[ids.Table]schema.Offsets
	weight  int // Of all those.
}

var errNoRoomForOffsets = errors.New("those of other tables or backups leave no room: delete the rows of groups and topics that are gone, or old backups")

// read does without offsets that cannot be read or kept, since the rows matter more. A bridge of the restored table then asks where to begin.
func (r *offsetsReader) read(ctx context.Context, table *schema.Table, companion ids.Table) error {
	offsets, why := r.try(ctx, table)
	if why != nil && !errs.Is(why, errs.Corrupt) { // A recovery costs no offsets. A point has to wait for that in any case.
		if _, err := r.serverMgr.OrderAll(ctx, companion, keys.Range{}, control.Order{Verb: control.Probe}); err != nil && !errs.Is(err, errs.NotFound) {
			return errs.New(errs.Busy, "reading table %s: %w", table.Name+access.OffsetsSuffix, err)
		}
		if offsets, why = r.try(ctx, table); why != nil {
			r.failed.Add(1)
		}
	}
	if ctx.Err() != nil {
		return errs.New(errs.Busy, "reading table %s: %w", table.Name+access.OffsetsSuffix, cmp.Or(why, ctx.Err()))
	}
	weight := offsets.Weight()
	r.mu.Lock()
	if why == nil && !schema.RoomForOffsets(weight, r.weight) {
		why = errNoRoomForOffsets
	}
	if why != nil {
		offsets, weight = table.Offsets.Forgotten(), 0
	}
	r.byTable[table.ID] = offsets
	r.weight += weight
	r.mu.Unlock()
	if why != nil {
		r.logLostOffsets(table.Name, why)
	}
	return nil
}

func (r *offsetsReader) try(ctx context.Context, table *schema.Table) (schema.Offsets, error) {
	ctx, cancel := context.WithTimeout(ctx, max(maxOffsetsPatience>>(r.failed.Load()/lead.CallsAtOnce), minOffsetsPatience))
	defer cancel()
	return r.client.OffsetsToCopy(ctx, table)
}

// putWithOffsets is PutTable for a record that is given offsets.
func (t *Manager) putWithOffsets(ctx context.Context, record registry.Table) (registry.Table, error) {
	stored, err := t.AsLeader.PutTable(ctx, record)
	if err == nil && len(stored.Offsets.Feeds) < len(record.Offsets.Feeds) {
		t.logLostOffsets(record.Name, errNoRoomForOffsets)
	}
	return stored, err
}

func (t *Manager) logLostOffsets(table string, why error) {
	t.Log.Error("a copy is made without its Kafka offsets", "event", "admin", "table", table, "why", why)
}

// forgetOffsets is a step in dropping a table. If that has another's offsets, a copy of the other would
// otherwise seem never to have had a bridge, and would be filled from the topic's start.
func (t *Manager) forgetOffsets(ctx context.Context, dropped string) error {
	name, isOffsets := strings.CutSuffix(dropped, access.OffsetsSuffix)
	if !isOffsets {
		return nil
	}
	return t.AsLeader.ChangeOffsets(ctx, name, schema.Offsets.Forgotten)
}
