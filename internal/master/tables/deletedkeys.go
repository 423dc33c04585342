package tables

import (
	"bytes"
	"context"
	"errors"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// moveCutsOffDeletedRows sees that every cut among some keys is a prefix of a row of the tablet that it begins, so that none tells of a deleted row.
// Only keys that have no rows change their tablet. It goes by the present state alone, so it also finishes what an earlier leader began.
func (t *Manager) moveCutsOffDeletedRows(table schema.Table, within keys.Set, advanced func()) (failure error) {
	if len(within) == 0 {
		return nil
	}
	var rows []catalog.Row
	err := inTurn(t.Ctx, t.cleanups.moving, func(ctx context.Context) (err error) {
		rows, err = t.Catalog.Rows(ctx, table.ID, keys.Range{}, catalog.Skip{Bodies: true})
		return err
	})
	if err != nil {
		return err
	}
	moved := false
	for i := 1; i < len(rows); i++ {
		if !within.Contains(rows[i].Range.Start) {
			continue
		}
		err := inTurn(t.Ctx, t.cleanups.moving, func(ctx context.Context) error {
			vacated, err := t.vacate(ctx, rows[i])
			if !vacated {
				return err
			}
			moved = true
			return t.mergeAtEnd(ctx, table, rows[i-1].Range)
		})
		if err == nil {
			advanced()
			continue
		}
		failure = err
		if errors.Is(err, context.DeadlineExceeded) || t.Ctx.Err() != nil {
			break
		}
	}
	if moved { // The servers log their tablets' rows.
		return errors.Join(failure, t.ExpireLogs(t.Ctx))
	}
	return failure
}

// vacate gives control.Vacate to the tablet that begins where a listed one did, and reports whether an empty tablet now begins there.
func (t *Manager) vacate(ctx context.Context, row catalog.Row) (bool, error) {
	for retry := new(backoff.Backoff); ; {
		staying, err := t.serverMgr.Order(ctx, []catalog.Row{row}, control.Order{Verb: control.Vacate})
		if err == nil || !errs.KindOf(err).Retryable() {
			return len(staying) == 0, err
		}
		if ended := retry.Wait(ctx); ended != nil {
			return false, errors.Join(ended, err)
		}
		now, err := t.Catalog.RowAt(ctx, row.Table, row.Range.Start)
		if err != nil || !bytes.Equal(now.Range.Start, row.Range.Start) {
			return false, err
		}
		row = now
	}
}

// mergeAtEnd joins the tablets that meet at the end of a range.
func (t *Manager) mergeAtEnd(ctx context.Context, table schema.Table, before keys.Range) error {
	for retry := new(backoff.Backoff); ; {
		rows, err := t.Catalog.Rows(ctx, table.ID, before, catalog.Skip{})
		if err != nil || len(rows) == 0 || !bytes.Equal(rows[len(rows)-1].Range.End, before.End) {
			return err
		}
		now, err := t.meant(ctx, table.Name, table.ID)
		if err != nil {
			return err
		}
		done, err := t.assigner.UncutCatalog(ctx, table.ID, before.End)
		if done {
			done, err = t.assigner.Join(ctx, now.Table, rows[len(rows)-1], "a tablet began at a key that has no row")
		}
		// The catalog may have been cut there again meanwhile, which is a failed precondition.
		if done || errs.KindOf(err).Final() && !errs.Is(err, errs.Precondition) {
			return err
		}
		if ended := retry.Wait(ctx); ended != nil {
			return errors.Join(ended, err)
		}
	}
}
