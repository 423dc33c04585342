// Package replicas is the master's part in the tables that follow those of another cluster: it fences their followers,
// keeps their progress, and promotes them. docs/design/replicas.md has the design.
package replicas

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/master/droplog"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/streams"
	"github.com/terntables/tern/internal/master/tables"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Manager is safe for concurrent use.
type Manager struct {
	*lead.Term
	tables  *tables.Manager
	streams *streams.Manager
	drops   *droplog.Log
	all     atomic.Pointer[registry.Mirror[registry.Replica]] // Nil at first.
	began   time.Time
	heard   sync.Map // From a table's ID to when its follower was last heard. That is the zero time if it has left.
}

// Start returns the manager for the rest of the term.
func Start(term *lead.Term, tableMgr *tables.Manager, streamMgr *streams.Manager, drops *droplog.Log) *Manager {
	m := &Manager{Term: term, tables: tableMgr, streams: streamMgr, drops: drops, began: time.Now()}
	m.Go(func() {
		_ = backoff.Until(m.Ctx, func() error {
			all, err := m.Registry.MirrorReplicas(m.Ctx)
			if err == nil {
				m.all.Store(all)
			}
			return err
		})
	})
	return m
}

// recordOf returns the record that goes with a table's, or else a new one.
func (m *Manager) recordOf(ctx context.Context, table *registry.Table) (registry.Replica, error) {
	record, err := m.Registry.Replica(ctx, table.Name)
	if err != nil {
		return record, errs.New(errs.Busy, "%w", err)
	}
	if record.ID == 0 && table.Replica != nil {
		record.Table, record.TableID, record.Source, record.Seeding = table.Name, table.ID, table.Replica.Source, true
		record.Advanced = m.Time.Now().UnixMicro()
	}
	return record, nil
}

func (m *Manager) stateOf(table *registry.Table, record *registry.Replica) *wire.ReplicaState {
	return &wire.ReplicaState{Table: table.Table, Progress: record.Progress, Status: m.statusOf(record), Promoted: record.Promoted}
}

// Get answers wire.GetReplica.
func (m *Manager) Get(ctx context.Context, request *wire.GetReplicaRequest) (*wire.ReplicaState, error) {
	table, err := m.tables.Aimed(ctx, request.Name, 0, 0)
	if err != nil {
		return nil, err
	}
	if r := table.Replica; r != nil && r.Follower == request.Follower && request.Leaving {
		m.heard.Store(table.ID, time.Time{})
	} else if r != nil && r.Follower == request.Follower {
		m.heard.Store(table.ID, time.Now())
	}
	record, err := m.recordOf(ctx, &table)
	if err != nil {
		return nil, err
	}
	return m.stateOf(&table, &record), nil
}

// change has f store the records of a table, which nobody else changes meanwhile. It returns once the table's tablets have followed.
func (m *Manager) change(ctx context.Context, name string, id ids.Table, f func(*registry.Table, *registry.Replica) error) (*wire.ReplicaState, error) {
	table, release, err := m.tables.Hold(ctx, name, id)
	if err != nil {
		return nil, err
	}
	record, err := m.recordOf(ctx, &table)
	if err == nil {
		err = f(&table, &record)
	}
	if release(); err != nil {
		return nil, err
	}
	return m.stateOf(&table, &record), lead.Halfway(m.tables.Settle(late.WithoutStop(ctx), table))
}

// store writes both records, and gives the table a new version that follows r.
func (m *Manager) store(ctx context.Context, table *registry.Table, record *registry.Replica, r schema.Replica, offsets *schema.Offsets) (err error) {
	before, wasPartial := table.Families, table.Replica != nil && table.Replica.IsPartial()
	if table.Table, err = table.Following(r); err != nil {
		return err
	}
	table.Altering, record.Seeding, record.Mending = true, r.Seeding, table.Access().Mending
	table.NoteFamilies(before)
	if wasPartial || r.IsPartial() {
		table.PartialAt = table.Version
	}
	*table, err = m.AsLeader.PutReplica(ctx, *record, offsets, *table, true)
	return lead.Halfway(err)
}

// Claim answers wire.ClaimReplica.
func (m *Manager) Claim(ctx context.Context, request *wire.ClaimReplicaRequest) (*wire.ReplicaState, error) {
	fresh := request.Replica
	if fresh.Seeding = true; fresh.Follower == 0 || fresh.Source.Stream == 0 {
		return nil, errs.New(errs.Invalid, "malformed claim: it needs a follower and a stream")
	}
	if request.ID == 0 {
		return m.create(ctx, request, fresh)
	}
	return m.change(ctx, request.Name, request.ID, func(table *registry.Table, record *registry.Replica) error {
		next := fresh
		switch had := table.Replica; {
		case record.Promoted != nil, had != nil && had.Source != fresh.Source, had == nil && (!table.ReadOnly || table.Version != request.Version):
			return errs.New(errs.Precondition, "table %s was changed meanwhile: look at it again", table.Name)
		case had == nil:
			table.Offsets = unknownOffsets
			record.Table, record.TableID, record.Source, record.Advanced = table.Name, table.ID, fresh.Source, m.Time.Now().UnixMicro()
		case m.followed(table.ID):
			return nil
		default:
			next = *had
			next.Follower = fresh.Follower
		}
		if err := m.store(ctx, table, record, next, nil); err != nil {
			return err
		}
		m.heard.Store(table.ID, time.Now())
		m.Log.Info("a table has a new follower", "event", "admin", "table", table.Name, "source", fresh.Source.Cluster)
		return nil
	})
}

// unknownOffsets are those in a replica's definition, and so in its backups.
var unknownOffsets = schema.Offsets{Coverage: schema.OffsetsUnknown}

func (m *Manager) create(ctx context.Context, request *wire.ClaimReplicaRequest, r schema.Replica) (*wire.ReplicaState, error) {
	table, err := schema.Table{Name: request.Name, Offsets: unknownOffsets}.Following(r)
	if err == nil {
		table, err = m.tables.Create(ctx, table, request.Cuts)
	}
	if err != nil {
		return nil, err
	}
	m.heard.Store(table.ID, time.Now())
	state, err := m.change(ctx, table.Name, table.ID, func(table *registry.Table, record *registry.Replica) error {
		_, err := m.AsLeader.PutReplica(ctx, *record, nil, *table, false)
		return err
	})
	return state, lead.Halfway(err)
}

// Advance answers wire.AdvanceReplica.
func (m *Manager) Advance(ctx context.Context, request *wire.AdvanceReplicaRequest) (*rpc.None, error) {
	_, err := m.change(ctx, request.Name, 0, func(table *registry.Table, record *registry.Replica) error {
		was, is := record.Progress, request.Progress
		switch {
		case table.Replica == nil || table.Replica.Follower != request.Follower || is.Number < was.Number:
			return errs.New(errs.Precondition, "table %s has another follower now, or has been promoted", table.Name)
		case record.Broken != "":
			return errs.New(errs.Precondition, "table %s may lack rows, since %s", table.Name, record.Broken)
		case is.Number == was.Number: // It is a repeat.
			return nil
		}
		if len(request.Drops) > 0 {
			if err := m.drops.Adopt(ctx, table.Name, record.Source.Cluster, request.Drops); err != nil {
				return err
			}
		}
		if record.Progress = is; record.Seeding || is.Complete() > was.Complete() {
			record.Advanced = m.Time.Now().UnixMicro()
		}
		if request.Replica == nil {
			_, err := m.AsLeader.PutReplica(ctx, *record, request.Offsets, *table, false)
			return lead.Halfway(err)
		}
		next := *request.Replica
		next.Source, next.Follower, next.Seeding = table.Replica.Source, request.Follower, next.Seeding && table.Replica.Seeding
		return m.store(ctx, table, record, next, request.Offsets)
	})
	return nil, err
}

// Promote answers wire.Promote.
func (m *Manager) Promote(ctx context.Context, request *wire.PromoteRequest) (*wire.Promotion, error) {
	state, err := m.change(ctx, request.Name, request.ID, func(table *registry.Table, record *registry.Replica) error {
		switch {
		case record.Promoted != nil:
			return nil
		case table.Replica == nil:
			return errs.New(errs.Precondition, "table %s follows no other, so there is nothing to promote: run this against the second site", table.Name)
		case table.Replica.Seeding:
			return errs.New(errs.Precondition, "table %s has only a part of its source's rows, since its first copy is unfinished: "+
				"let 'tern follow' finish, or drop the table", table.Name)
		case request.Closed != 0 && (record.Progress.Settled != request.Closed || record.Broken != "" || record.Mending):
			return errs.New(errs.Precondition, "table %s does not have all that its source had when it was closed", table.Name)
		}
		offsets, err := m.Registry.ReplicaOffsets(ctx, table.Name)
		if err != nil {
			return errs.New(errs.Busy, "%w", err)
		}
		if table.Offsets = cmp.Or(offsets, &unknownOffsets).Restored(); record.Broken != "" {
			table.Offsets = table.Offsets.AfterLoss()
		}
		lag := m.lagOf(record)
		record.Promoted = &wire.Promotion{
			Source: record.Source.Cluster, Lossless: request.Closed != 0, Broken: cmp.Or(record.Broken, table.Replica.Gaps.String()),
			CompleteUntil: time.UnixMicro(record.Progress.AsOf).UTC(), LagS: lag.Seconds(),
		}
		table.Version++
		table.Replica, table.Altering = nil, true
		if *table, err = m.AsLeader.PutReplica(ctx, *record, nil, *table, true); err != nil {
			return lead.Halfway(err)
		}
		m.Log.Info("promoted a table", "event", "admin", "table", table.Name, "lossless", request.Closed != 0, "lag", lag)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return state.Promoted, nil
}
