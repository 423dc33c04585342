package servermgr

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/storage/wal"
)

// unusedLogsEvery spaces out the searches of the catalog for the tablets of a log in doubt.
const unusedLogsEvery = 5 * time.Second

// closeUnusedLogs closes those logs of a dead incarnation whose ends are in doubt, but which
// no tablet or stream needs. Until it is sealed, no table can be dropped. This runs beside the usual
// attempts to seal, until ctx ends, because it may have to wait for the catalog.
func (sm *Manager) closeUnusedLogs(ctx context.Context, in registry.Incarnation) {
	unused := func(ctx context.Context, log ids.Log) bool {
		owns, err := sm.ownsTablets(ctx, log)
		if err != nil || owns {
			return false
		}
		if awaits, err := sm.Registry.AwaitsDrain(ctx, log.Writer); log.Group == ids.DataGroup && (err != nil || awaits) {
			return false // It may have changes of tablets that have moved away.
		}
		sm.Log.Info("the end of a log is in doubt, but no tablet needs it", "server", in.Name, "log", log)
		return true
	}
	for backoff.Sleep(ctx, unusedLogsEvery) == nil {
		if errs.Is(sm.InDoubt(in.ID), errs.Corrupt) {
			_ = wal.SealIfUnused(ctx, sm.Registry, sm.Files, in.ID, unused) // The usual attempts report what is left.
		}
	}
}

// ownsTablets reports whether the writer of a log owns a tablet of that log's tablet group. Until the
// writer is sealed, a tablet leaves it only when all its records have been flushed.
func (sm *Manager) ownsTablets(ctx context.Context, log ids.Log) (bool, error) {
	tables := []schema.Table{catalog.Table()}
	if log.Group == ids.DataGroup {
		var err error
		if tables, err = sm.Registry.TablesAt(ctx, registry.Ready); err != nil {
			return false, err
		}
	}
	membership, err := sm.ReadMembership(ctx)
	if err != nil {
		return false, err
	}
	others := slices.DeleteFunc(membership.Unsealed, func(id ids.Incarnation) bool { return id == log.Writer })
	for _, l := range sm.Catalog.OutlinesOfAll(ctx, tables, catalog.Skip{Owners: others, Bodies: true}) {
		if err := cmp.Or(l.Err, l.Damage); err != nil {
			return false, err
		}
		if slices.ContainsFunc(l.Rows, func(row catalog.Outline) bool {
			return row.Owner.Incarnation == log.Writer || row.Replay.Writer == log.Writer
		}) {
			return true, nil
		}
	}
	if log.Group == ids.DataGroup {
		err = sm.RowsStand(membership)
	}
	return false, err
}
