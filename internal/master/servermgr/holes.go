package servermgr

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/storage/wal"
)

// giveUpHoles lets the replays of a server's sealed logs pass the records of which every copy is damaged or missing.
func (sm *Manager) giveUpHoles(ctx context.Context, server string) error {
	incarnations, err := sm.Registry.Incarnations(ctx)
	if err != nil {
		return err
	}
	found := false
	for _, in := range incarnations {
		if in.Name != server || in.Fate != registry.Sealed {
			continue
		}
		for _, group := range []ids.TabletGroup{ids.CatalogGroup, ids.DataGroup} {
			holes, err := sm.giveUpHolesIn(ctx, ids.Log{Writer: in.ID, Group: group})
			if err != nil {
				return err
			}
			if holes > 0 {
				found = true
				sm.Log.Warn("gave up holes in a log", "event", "admin", "server", in.Name, "incarnation", in.ID, "holes", holes, "why", "tern accept-loss")
			}
		}
	}
	if !found {
		return errs.New(errs.NotFound, "no log of a server named %.128q is in doubt, or has a hole: tern check names those that are", server)
	}
	return nil
}

// giveUpHolesIn gives up the rest of each segment that has a hole. The catalog's rows would not fit
// together if some commits were left out and later ones were not, so its log ends at the first hole.
func (sm *Manager) giveUpHolesIn(ctx context.Context, log ids.Log) (holes int, _ error) {
	segments, err := wal.Segments(ctx, sm.Registry, log)
	if err != nil {
		return 0, err
	}
	if log.Group == ids.CatalogGroup {
		roots, err := sm.rootsNeeding(ctx, log)
		if err != nil {
			return 0, err
		}
		segments = slices.DeleteFunc(segments, func(s wal.Segment) bool {
			return !slices.ContainsFunc(roots, func(row catalog.Row) bool { return row.Replay.After < s.Last })
		})
	}
	for i, segment := range segments {
		hole, err := wal.FindHole(ctx, sm.Files, segment)
		if err != nil {
			return holes, err
		}
		lead.Progress(ctx)
		if hole == 0 {
			continue
		}
		if err := sm.doubtOffsets(ctx); err != nil {
			return holes, err
		}
		if log.Group == ids.CatalogGroup {
			return 1, sm.endCatalogLog(ctx, log, segments[i:], hole)
		}
		if err := sm.Registry.GiveUpRecords(ctx, segment, hole); err != nil {
			return holes, err
		}
		holes++
	}
	return holes, nil
}

// endCatalogLog gives up a hole in the first of some segments, and all the others.
// It goes backwards, so that what is left is always a beginning of the log.
func (sm *Manager) endCatalogLog(ctx context.Context, log ids.Log, segments []wal.Segment, hole ids.Position) error {
	if err := sm.prepareForLoss(ctx, log); err != nil {
		return err
	}
	for _, later := range slices.Backward(segments[1:]) {
		if err := sm.Registry.GiveUpRecords(ctx, later, later.First); err != nil {
			return err
		}
	}
	return sm.Registry.GiveUpRecords(ctx, segments[0], hole)
}

// rootsNeeding returns the rows of the catalog's tablets that have yet to replay a log.
func (sm *Manager) rootsNeeding(ctx context.Context, log ids.Log) ([]catalog.Row, error) {
	roots, err := sm.Catalog.Rows(ctx, ids.Catalog, keys.Range{}, catalog.Skip{})
	return slices.DeleteFunc(roots, func(row catalog.Row) bool { return row.Replay.Writer != log.Writer }), err
}
