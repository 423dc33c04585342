package offsitemgr

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// maxRestorePause bounds the pause between two attempts at a founding's restore.
const maxRestorePause = 30 * time.Second

// finishFounding gives a cluster that was founded from a point all that it still lacks of it.
func (m *Manager) finishFounding() {
	var source registry.Source
	read := func() (err error) {
		if source, err = m.Registry.Source(m.Ctx, ids.FirstOffsite); errs.Is(err, errs.NotFound) {
			return nil
		}
		return err
	}
	defer m.locked(func() { m.restoring, m.restoreFailure = false, nil })
	for pause := retryAfter; backoff.Until(m.Ctx, read) == nil && source.Origin != nil && !source.Origin.Serving; pause = min(2*pause, maxRestorePause) {
		m.locked(func() { m.restoring = true })
		err := m.restoreCluster(m.Ctx, source)
		if err == nil {
			m.Log.Info("restored the tables of an off-site copy", "event", "admin", "from", source.URL, "point", offsite.Timestamp(source.Origin.Point.Began))
			return
		}
		if m.Ctx.Err() != nil {
			return
		}
		m.Log.Warn("the restore from an off-site copy is held up", "error", err)
		m.locked(func() { m.restoreFailure = err })
		_ = backoff.Sleep(m.Ctx, pause)
	}
	if m.Ctx.Err() == nil {
		m.setFounded()
	}
}

// AwaitFoundingTables fails with errs.Busy while the restore of a founding has yet to make its tables.
// A program that makes its table if that is missing would take the name, and find no rows. A table that was dropped
// would be made again, and a point would pass for a copy of the whole cluster.
func (m *Manager) AwaitFoundingTables(ctx context.Context) error {
	const timeout = 2 * time.Second
	select {
	case <-m.founded.Done():
		return nil
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return registry.ErrRestoring
}

func (m *Manager) restoreCluster(ctx context.Context, source registry.Source) error {
	if !source.Origin.Imported {
		if err := m.importCluster(ctx, source); err != nil {
			return err
		}
	}
	m.setFounded()
	m.locked(func() { m.restoreFailure = nil })
	if err := m.awaitServed(ctx, source.Volume); err != nil {
		return err
	}
	return m.AsLeader.ChangeSource(ctx, source.Volume, func(s *registry.Source) { s.Origin.Serving = true })
}

// importCluster makes the tables that are missing. None has been dropped: see AwaitFoundingTables.
func (m *Manager) importCluster(ctx context.Context, source registry.Source) error {
	if err := m.importing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.importing.Release(1)
	in, err := m.openImport(ctx, source)
	if err != nil {
		return err
	}
	if !source.Origin.Configured {
		if err := in.configure(ctx); err != nil {
			return err
		}
	}
	ready, err := m.Registry.TablesAt(ctx, registry.Ready)
	if err != nil {
		return err
	}
	isReady := map[ids.Table]bool{}
	for _, table := range ready {
		isReady[table.ID] = true
	}
	lacking := slices.DeleteFunc(slices.Clone(in.point.Tables), func(old schema.Table) bool { return isReady[source.Tables[old.ID]] })
	slices.SortFunc(lacking, func(a, b schema.Table) int { return cmp.Compare(a.ID, b.ID) }) // So source.Tables packs best.
	if err := in.makeTables(ctx, lacking, lacking); err != nil {
		return err
	}
	return m.AsLeader.ChangeSource(ctx, source.Volume, func(s *registry.Source) { s.Origin.Imported = true })
}

// newestTokens returns those of the copy's newest point, so that none comes back that was revoked. If that is damaged, it returns none.
func (in *importer) newestTokens(ctx context.Context) ([]registry.Token, error) {
	for name, err := range in.folder.Points(ctx) {
		if err != nil {
			return nil, err
		}
		if name.String() == in.source.Original {
			return in.point.Tokens, nil
		} else if name.String() > in.source.Original { // It is older.
			break
		}
		switch newest, err := in.folder.Point(ctx, name.String()); {
		case errs.Is(err, errs.Corrupt):
			in.Log.Warn("no token is restored, since only the newest point says which are revoked: create them again", "event", "admin", "error", err)
			return nil, nil
		case err != nil:
			return nil, err
		default:
			return newest.Tokens, nil
		}
	}
	return nil, errs.New(errs.Unreachable, "%s lists neither %s nor a later point, so the present tokens are not known", in.folder.URL, in.source.Original)
}

// configure gives the cluster the point's settings, and the newest tokens.
func (in *importer) configure(ctx context.Context) error {
	tokens, err := in.newestTokens(ctx)
	if err != nil {
		return err
	}
	for _, token := range tokens {
		if err := in.AsLeader.AddToken(ctx, token); err != nil && !errs.Is(err, errs.Exists) {
			return err
		}
	}
	if err := in.AsLeader.PutSettings(ctx, in.point.Settings); err != nil {
		return err
	}
	if err := in.ReadSettings(ctx); err != nil { // Before any tablet is split or merged by the defaults.
		return err
	}
	return in.AsLeader.ChangeSource(ctx, in.source.Volume, func(s *registry.Source) { s.Origin.Configured = true })
}

// awaitServed waits for the tables that were made of a source, but for those that have been dropped.
func (m *Manager) awaitServed(ctx context.Context, volume ids.Volume) error {
	source, err := m.Registry.Source(ctx, volume)
	if err != nil {
		return err
	}
	ready, err := m.Registry.TablesAt(ctx, registry.Ready)
	if err != nil {
		return err
	}
	restored := slices.Collect(maps.Values(source.Tables))
	for _, table := range ready {
		if !slices.Contains(restored, table.ID) {
			continue
		}
		_, err := m.Servers.OrderAll(ctx, table.ID, keys.Range{}, control.Order{Verb: control.Probe})
		if err != nil && !m.Catalog.Dropped(ctx, table, err) {
			return fmt.Errorf("table %s: %w", table.Name, err)
		}
	}
	parallel.Each(lead.CallsAtOnce, m.Servers.All(), func(_ int, server *servermgr.Member) {
		_ = m.Servers.Poll(server, 0) // So that the status counts what is left to fetch.
	})
	return nil
}

// RestoreTable answers wire.RestoreFromPoint.
func (m *Manager) RestoreTable(ctx context.Context, request *wire.RestoreFromPointRequest) (*wire.OffsitePoint, error) {
	if err := cmp.Or(schema.CheckTableName(request.Table), schema.CheckTableName(request.Name)); err != nil {
		return nil, err
	}
	if _, err := m.Registry.ReadyTable(ctx, request.Name); err == nil {
		return nil, errs.New(errs.Exists, "table %q already exists: drop it first, or choose another name", request.Name)
	}
	_, folder, err := m.ownFolder(ctx)
	if err != nil {
		return nil, err
	}
	name, err := folder.Newest(ctx, request.Before)
	if err != nil {
		return nil, err
	}
	point, err := folder.Point(ctx, name.String())
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(point.Tables, func(t schema.Table) bool { return t.Name == request.Table })
	if i < 0 {
		return nil, errs.New(errs.NotFound, "the last point before then ended at %s, and has no table %q", offsite.Timestamp(point.Ended), request.Table)
	}
	table := point.Tables[i]
	table.Name, table.Protected = request.Name, false
	if !request.KeepRules {
		table = table.WithoutRules()
	}
	source := registry.Source{URL: folder.URL, Original: name.String(), Pin: offsite.NewPin(point.Cluster, name.String())}
	volume, err := m.importTable(ctx, source, point.Tables[i], table)
	if err != nil {
		return nil, err
	}
	if err := m.awaitServed(ctx, volume); err != nil {
		return nil, lead.Halfway(err)
	}
	m.Log.Info("restored a table from the off-site copy", "event", "admin", "table", table.Name, "from", request.Table, "point", offsite.Timestamp(point.Began))
	return &point.OffsitePoint, nil
}

func (m *Manager) importTable(ctx context.Context, source registry.Source, old, table schema.Table) (ids.Volume, error) {
	if err := m.importing.Acquire(ctx, 1); err != nil {
		return 0, errs.New(errs.Busy, "another restore is under way: %w", err)
	}
	defer m.importing.Release(1)
	var err error
	if source.GivenUp, err = m.givenUpBefore(ctx, source); err != nil {
		return 0, err
	}
	if source, err = m.AsLeader.AddSource(ctx, source); err != nil {
		return 0, errs.New(errs.Busy, "%w", err)
	}
	in, err := m.openImport(ctx, source)
	if err != nil {
		return 0, err
	}
	return source.Volume, in.makeTables(ctx, []schema.Table{old}, []schema.Table{table})
}
