package offsitemgr

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

func needed(why string) error { return errs.New(errs.Precondition, "%w: %s", offsite.ErrNeeded, why) }

var errUnclaimed = needed("its pin is from Tern 0.1.0, which did not record which copies name a pin. " +
	"If every other copy that the pin's cluster has written is given up, add --force")

// ReleaseSources answers wire.ReleaseSources. That takes a person, since a clone of this cluster would share its pins.
func (m *Manager) ReleaseSources(ctx context.Context, request *wire.ReleaseRequest) (*rpc.None, error) {
	source, err := m.Registry.Source(ctx, ids.FirstOffsite)
	switch {
	case errs.Is(err, errs.NotFound):
		return nil, errs.New(errs.Precondition, "this cluster was not founded from an off-site copy")
	case err != nil:
		return nil, err
	case !source.Origin.Serving:
		return nil, needed("the restore has not ended")
	}
	if held, err := m.Registry.DeletesHeld(ctx); err != nil {
		return nil, err
	} else if held != "" {
		return nil, errs.New(errs.Precondition, "check the tables and run tern confirm-recovery first: %s", held)
	}
	if err := m.requireHome(ctx); err != nil {
		return nil, err
	}
	all, err := m.Registry.Sources(ctx)
	if err != nil {
		return nil, err
	}
	// A table that was restored from one of this cluster's points may have a pin there too.
	return nil, m.release(ctx, request.Force, func(s registry.Source) bool { return foundedFrom(all, s.URL) })
}

// releaseOwnSources deletes the pins that RestoreTable has made, once they are not needed.
func (m *Manager) releaseOwnSources(ctx context.Context) error {
	if err := m.release(ctx, false, func(s registry.Source) bool { return !ofFounding(s) }); !errors.Is(err, offsite.ErrNeeded) {
		return err
	}
	return nil
}

// release deletes the pins of the chosen sources that no row and no point needs. It fails with offsite.ErrNeeded if some are left.
func (m *Manager) release(ctx context.Context, force bool, chosen func(registry.Source) bool) error {
	// No import is under way while they are listed, so only the rows that exist by then can name them.
	if err := m.importing.Acquire(ctx, 1); err != nil {
		return err
	}
	all, err := m.Registry.Sources(ctx)
	m.importing.Release(1)
	sources := slices.DeleteFunc(slices.Clone(all), func(s registry.Source) bool { return s.Released || !chosen(s) })
	if err != nil || len(sources) == 0 {
		return err
	}
	needs, err := m.sourceNeeds(ctx)
	if err != nil {
		return err
	}
	var left error
	for _, source := range slices.Backward(sources) {
		err := needs[source.Volume]
		if err == nil && !force && offsite.PredatesClaims(source.Pin) && foundedFrom(all, source.URL) && m.lastRecord().LastUse[source.Volume] != 0 {
			err = errUnclaimed // Some point has named it, perhaps in a folder that the cluster has left.
		}
		if err == nil {
			err = m.unpin(ctx, source)
		}
		if err == nil {
			err = m.AsLeader.ChangeSource(ctx, source.Volume, func(s *registry.Source) { s.Released, s.Tables = true, nil })
		}
		if err != nil {
			left, needs[source.Parent] = err, err // The parent's Released speaks for them all.
			continue
		}
		m.Log.Info("released a point of an off-site copy", "event", "admin", "url", source.URL, "pin", source.Pin)
	}
	return left
}

// unpin deletes the pin of a source that no row and no later point will name, unless an earlier point does.
func (m *Manager) unpin(ctx context.Context, source registry.Source) error {
	defer lead.Busy(ctx)()
	record := m.lastRecord()
	if source.Parent == 0 && source.Origin == nil && source.URL != record.URL {
		return nil // It is in a folder that the cluster has left. Nothing is collected there, and its points may name the pin.
	}
	folder, err := offsite.Open(m.Files, source.URL)
	if err != nil {
		return err
	}
	if record.URL == "" {
		return folder.Unpin(ctx, m.Files, source.Pin)
	}
	return folder.Unpin(ctx, m.Files, source.Pin, record.URL)
}

// sourceNeeds says why sources are needed, by the cluster's own records. No later point will name another.
func (m *Manager) sourceNeeds(ctx context.Context) (map[ids.Volume]error, error) {
	needs, err := m.rowsNeeds(ctx)
	if err != nil {
		return nil, err
	}
	record, folder, err := m.ownFolder(ctx)
	if errors.Is(err, errNoCopy) {
		return needs, nil
	} else if err != nil {
		return nil, err
	}
	if record.Running() { // No later point names a source that neither this one nor the catalog does.
		_, err = m.freshPoint(ctx, false)
	} else { // The servers must forget the rows that they have published.
		_, err = m.changeRecord(ctx, func(o *registry.Offsite) error { o.Generation = rand.Uint64(); return nil })
	}
	if err != nil {
		return nil, err
	}
	points, err := pointsBefore(ctx, folder, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	for volume, last := range m.lastRecord().LastUse {
		if len(points) > 0 && points[0].Number <= last {
			needs[volume] = cmp.Or(needs[volume], needed("points of this cluster's own copy name its files, until they are older than the history"))
		}
	}
	pins, err := folder.Pins(ctx) // After the points, as in a sweep.
	for _, pin := range pins {
		point, err := folder.Point(ctx, pin)
		if err != nil {
			return nil, err
		}
		for _, source := range point.Sources {
			needs[source.Volume] = cmp.Or(needs[source.Volume], needed(pin+" in this cluster's own copy names its files"))
		}
	}
	return needs, err
}

func (m *Manager) rowsNeeds(ctx context.Context) (map[ids.Volume]error, error) {
	defer lead.Busy(ctx)()
	needs := map[ids.Volume]error{}
	// A restore that has failed may have a write under way that makes its table Ready.
	sources, err := m.Registry.Sources(ctx)
	if err != nil {
		return nil, err
	}
	creating, err := m.Registry.TablesAt(ctx, registry.Creating)
	if err != nil {
		return nil, err
	}
	for _, source := range sources {
		for _, id := range source.Tables {
			if slices.ContainsFunc(creating, func(t schema.Table) bool { return t.ID == id }) {
				return nil, needed("a table is being restored")
			}
		}
	}
	return needs, m.Collector.Needed(ctx, func(f ids.File) {
		if f.Volume.Offsite() {
			needs[f.Volume] = needed("a table has yet to fetch its files, or a backup that was taken before then names them")
		}
	}, func(log ids.Incarnation) {
		if volume, _ := log.ImportedFrom(); log.Imported() {
			needs[volume] = needed("a table has yet to replay its logs")
		}
	})
}

// foreignPins lists those in the cluster's folder that its records do not know.
func (m *Manager) foreignPins(ctx context.Context, folder offsite.Folder) ([]string, error) {
	pins, err := folder.Pins(ctx)
	if err != nil || len(pins) == 0 {
		return nil, err
	}
	sources, err := m.Registry.Sources(ctx) // After the pins, since a source is recorded before it is pinned.
	for i, name := range pins {
		pins[i] = offsite.PinOf(name)
	}
	return slices.DeleteFunc(slices.Compact(pins), func(pin string) bool {
		return slices.ContainsFunc(sources, func(s registry.Source) bool { return s.Pin == pin && !s.Released })
	}), err
}

// DeletePin answers wire.DeletePin.
func (m *Manager) DeletePin(ctx context.Context, request *wire.PinName) (*rpc.None, error) {
	_, folder, err := m.ownFolder(ctx)
	if err != nil {
		return nil, err
	}
	pins, err := m.foreignPins(ctx, folder)
	if err != nil {
		return nil, err
	}
	i := slices.Index(pins, request.Name)
	if i < 0 {
		return nil, errs.New(errs.NotFound, "no other cluster has a pin %.128q in this copy: tern offsite status lists them", request.Name)
	}
	if offsite.PredatesClaims(pins[i]) && !request.Force {
		return nil, errUnclaimed
	}
	defer lead.Busy(ctx)()
	if err := folder.Unpin(ctx, m.Files, pins[i]); errs.Is(err, errs.Precondition) {
		return nil, err
	} else if err != nil {
		return nil, lead.Halfway(err)
	}
	m.locked(func() { m.pins = slices.Delete(pins, i, i+1) })
	m.Log.Warn("deleted another cluster's pin in the off-site copy", "event", "admin", "pin", request.Name)
	return nil, nil
}
