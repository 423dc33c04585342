// Package streams is the master's part in the tables' change streams: it begins and ends them, runs the rounds that
// prove their watermark, and makes and drops their generations. docs/design/streams.md has the design.
package streams

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/master/tables"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Manager is safe for concurrent use.
type Manager struct {
	*lead.Term
	tables *tables.Manager
	rounds *rounds
	// changing has the names of the streamed tables whose records and hidden tables somebody is at work on.
	changing lead.Claims
	tendDue  notify.Signal
	reports  sync.Map // From a replicaKey to the last wire.ReplicaReport.
}

// Start looks after the streams for the rest of the term.
func Start(term *lead.Term, servers *servermgr.Manager, tableMgr *tables.Manager) *Manager {
	m := &Manager{Term: term, tables: tableMgr, rounds: newRounds(term, servers), tendDue: notify.NewSignal()}
	m.Go(func() {
		var streams *registry.Mirror[registry.Stream]
		var all *registry.Mirror[registry.Table]
		err := backoff.Steps(m.Ctx,
			func() (err error) { streams, err = m.Registry.MirrorStreams(m.Ctx); return err },
			func() (err error) { all, err = m.Registry.MirrorTables(m.Ctx); return err },
		)
		if err == nil {
			m.rounds.streams.Store(streams)
			m.Go(m.rounds.run)
			m.keepTending(streams, all)
		}
	})
	return m
}

// Enable answers wire.EnableStream.
func (m *Manager) Enable(ctx context.Context, request *wire.StreamChange) (*rpc.None, error) {
	if keep := request.Keep; keep != 0 && (keep < wire.MinKeep || keep > wire.MaxKeep) {
		return nil, errs.New(errs.Invalid, "changes cannot be kept for %v: give from a minute to 366 days", keep)
	}
	return nil, m.change(ctx, request, func(table registry.Table, s registry.Stream) (err error) {
		if table.MaxBytes > 0 { // Its own admin could store any amount by it.
			if err := access.CallerOf(ctx).Check(access.Admin, access.All); err != nil {
				return errs.New(errs.Denied, "table %q has a size limit, which does not count a stream: %w", table.Name, err)
			}
		}
		if !feeds(&table, &s) {
			if table, s, err = m.begin(ctx, table, s, cmp.Or(request.Keep, wire.DefaultKeep)); err != nil {
				return lead.Halfway(err)
			}
		}
		s.Keep = cmp.Or(request.Keep, s.Keep)
		if _, err := m.finishEnabling(late.WithoutStop(ctx), table, s); err != nil {
			return lead.Halfway(err)
		}
		m.Log.Info("enabled a change stream", "event", "admin", "table", table.Name, "stream", s.ID, "keep", s.Keep)
		return nil
	})
}

// Disable answers wire.DisableStream. Once the record has gone, the next round lets the servers trim their logs.
func (m *Manager) Disable(ctx context.Context, request *wire.StreamChange) (*rpc.None, error) {
	return nil, m.change(ctx, request, func(table registry.Table, s registry.Stream) error {
		if s.ID != 0 {
			if err := m.AsLeader.DeleteStream(ctx, s); err != nil {
				return lead.Halfway(err)
			}
			m.Log.Info("disabled a change stream", "event", "admin", "table", table.Name, "stream", s.ID)
		}
		_, err := m.tables.SetStream(ctx, &table.Table, 0)
		return lead.Halfway(err)
	})
}

// change gives a client's request the records that it is aimed at. Whatever that leaves half done is finished or undone afterwards.
func (m *Manager) change(ctx context.Context, request *wire.StreamChange, f func(registry.Table, registry.Stream) error) error {
	if err := m.changing.Take(ctx, request.Name); err != nil {
		return err
	}
	defer m.tendDue.Raise()
	defer m.changing.Release(request.Name)
	table, err := m.tables.Aimed(ctx, request.Name, request.ID, request.Version)
	if err != nil {
		return err
	}
	s, err := m.Registry.Stream(ctx, request.Name)
	if err != nil {
		return errs.New(errs.Busy, "%w", err)
	}
	return f(table, s)
}

// feeds reports whether a table's writes are, or are about to be, logged for a stream that is sound.
func feeds(table *registry.Table, s *registry.Stream) bool {
	return s.ID != 0 && s.Broken == "" && table.Stage == registry.Ready && table.ID == s.TableID && table.Stream == s.ID
}

// begin replaces what record there is by that of a new stream, and names it in the table's definition.
func (m *Manager) begin(ctx context.Context, table registry.Table, s registry.Stream, keep time.Duration) (registry.Table, registry.Stream, error) {
	// If there is no other stream, this spares the rounds from reading the logs that are sealed already.
	if _, err := m.rounds.complete(ctx); err != nil {
		return table, s, err
	}
	id, err := m.AsLeader.NewStreamID(ctx)
	if err != nil {
		return table, s, err
	}
	s.ID, s.Table, s.TableID, s.Keep = id, table.Name, table.ID, keep
	s.Enabled, s.Broken, s.Generations, s.Milestones, s.Replicas = false, "", nil, nil, nil
	cuts, err := m.plan(ctx, &s, nil)
	if err != nil {
		return table, s, err
	}
	if s, err = m.addGeneration(ctx, s, cuts); err != nil {
		return table, s, err
	}
	// After this, the stream's stamps are above every round that lacks it. Such a round may yet arrive, and would discard its records.
	if _, err := m.rounds.complete(ctx); err != nil {
		return table, s, err
	}
	table, err = m.tables.SetStream(ctx, &table.Table, s.ID)
	return table, s, err
}

// finishEnabling lets readers in once no tablet writes past the stream.
func (m *Manager) finishEnabling(ctx context.Context, table registry.Table, s registry.Stream) (registry.Stream, error) {
	if !s.Enabled {
		if err := m.tables.Settle(ctx, table); err != nil {
			return s, err
		}
	}
	s.Enabled = true
	return m.AsLeader.PutStream(ctx, s)
}

// keepTending tends every table that has any trace of a stream. Each is on its own, since one may wait long for a tablet.
func (m *Manager) keepTending(streams *registry.Mirror[registry.Stream], all *registry.Mirror[registry.Table]) {
	for m.Ctx.Err() == nil {
		hidden := map[string][]string{} // By the name of the streamed table.
		for _, s := range streams.All() {
			hidden[s.Table] = nil
		}
		for _, table := range all.All() {
			if streamed, isHidden := schema.StreamedBy(table.Name); isHidden && table.Stage == registry.Ready {
				hidden[streamed] = append(hidden[streamed], table.Name)
			} else if _, known := hidden[table.Name]; table.Stream != 0 && !known {
				hidden[table.Name] = nil
			}
		}
		for name, its := range hidden {
			if m.changing.Try(name) {
				m.Go(func() {
					defer m.changing.Release(name)
					_, err := lead.Patiently(m.Ctx, false, func(ctx context.Context) (*rpc.None, error) { return nil, m.tend(ctx, name, its) })
					m.Note("looking after a change stream", err)
				})
			}
		}
		select {
		case <-m.tendDue:
		case <-time.After(2 * roundEvery):
		case <-m.Ctx.Done():
		}
	}
}

// tend brings a table's definition, its stream's record and some of its hidden tables in line. The caller has claimed the name.
func (m *Manager) tend(ctx context.Context, name string, hidden []string) error {
	s, err := m.Registry.Stream(ctx, name)
	if err != nil {
		return err
	}
	table, err := m.Registry.Table(ctx, name)
	if err != nil && !errs.Is(err, errs.NotFound) {
		return err
	}
	if feeds(&table, &s) {
		if !s.Enabled {
			s, err = m.finishEnabling(ctx, table, s)
		}
		if err == nil {
			s, err = m.turnOver(ctx, s)
		}
		if err == nil {
			s, err = m.noteVersion(ctx, &table, s)
		}
	} else {
		s, err = m.clearAway(ctx, table, s)
	}
	if err != nil {
		return err
	}
	return m.dropUnnamed(ctx, s, hidden)
}

// clearAway undoes a stream that has ended, or never began. The record of a broken one stays with its table, so that people hear of it.
func (m *Manager) clearAway(ctx context.Context, table registry.Table, s registry.Stream) (_ registry.Stream, err error) {
	if s.ID != 0 && (s.Broken == "" || table.ID != s.TableID) {
		if err := m.AsLeader.DeleteStream(ctx, s); err != nil {
			return s, err
		}
		s = registry.Stream{}
	}
	if table.Stage == registry.Ready && table.Stream != 0 {
		_, err = m.tables.SetStream(ctx, &table.Table, 0)
	}
	return s, err
}

// dropUnnamed drops those of some hidden tables that are none of a stream's generations.
func (m *Manager) dropUnnamed(ctx context.Context, s registry.Stream, hidden []string) error {
	hidden = slices.DeleteFunc(hidden, func(name string) bool {
		return slices.ContainsFunc(s.Generations, func(g registry.Generation) bool { return g.Name == name })
	})
	if len(hidden) == 0 {
		return nil
	}
	if s.ID != 0 { // A write that named one of them may have timed out, and must not land now.
		if _, err := m.AsLeader.PutStream(ctx, s); err != nil {
			return err
		}
	}
	if err := m.Files.Anchor(ctx); err != nil { // Nor may the records go back to naming them.
		return err
	}
	for _, name := range hidden {
		if err := m.tables.DropHidden(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
