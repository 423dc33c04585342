package tables

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/storage/wal"
)

// The caller of a drop can give up unheard at any moment, and then write to the table. So a table or a family is dropped in two phases.
//
//  1. A registry.Closing goes into etcd, and every server that can acknowledge a write reads it. They now refuse the writes that the drop would take.
//  2. The master waits for a renewal which shows that the caller was still waiting after that. Only then does it commit the drop.
//
// So a write that is made after the caller gave up is acknowledged only if the drop never lands.
// Servers learn the outcome from etcd, and no timer ends their refusals.

// commitDrop stores the record by which a table is dropped, or else the families that are named. was is its present record.
func (t *Manager) commitDrop(ctx context.Context, was, next registry.Table, families []string) (_ registry.Table, err error) {
	if !late.Renewed(ctx) {
		return next, errs.New(errs.Precondition,
			"nothing was dropped, since the request has no renewable deadline, and so could take later writes: use Tern's Go client or the tern command")
	}
	if err := t.closing.Take(ctx, was.Name); err != nil {
		return next, err
	}
	defer func() {
		t.closing.Release(was.Name)
		if err != nil {
			t.reopenDue.Raise()
		}
	}()
	waiting, cancel := late.UntilStopped(ctx)
	defer cancel()
	closed, err := t.AsLeader.CloseTable(ctx, was, families)
	if err == nil {
		err = t.tellOfClosing(waiting)
	}
	if err == nil {
		err = late.AwaitCaller(waiting)
	}
	if err != nil {
		return next, errs.New(errs.Busy,
			"nothing was dropped, since every server and then the caller must answer first (tern status says which servers do not): %w", err)
	}
	closed.Table, closed.Stage, closed.Altering, closed.History = next.Table, next.Stage, next.Altering, next.History
	closed.RuleChanges = next.RuleChanges
	next, err = t.AsLeader.PutTable(ctx, closed)
	return next, lead.Halfway(err)
}

// droppedFamilies returns the names of those that a change takes away, or replaces by new ones.
func droppedFamilies(before, after schema.Families) (names []string) {
	for _, f := range before {
		if kept := after.Find([]byte(f.Name)); kept == nil || kept.Born != f.Born {
			names = append(names, f.Name)
		}
	}
	return names
}

// tellOfClosing returns once every incarnation has read the Closings, has been fenced, or will read them before it takes a tablet.
func (t *Manager) tellOfClosing(ctx context.Context) error {
	membership, err := t.serverMgr.ReadMembership(ctx)
	if err != nil {
		return err
	}
	return backoff.Until(ctx, func() error {
		now, err := t.serverMgr.ReadMembership(ctx)
		if err != nil {
			return err
		}
		// A log that has been fenced may stay in doubt until this table is dropped.
		left := slices.DeleteFunc(now.Unsealed, func(id ids.Incarnation) bool {
			return !slices.Contains(membership.Unsealed, id) || wal.OnlyInDoubt(t.serverMgr.InDoubt(id))
		})
		if left, err = t.serverMgr.WithoutUnused(ctx, left); err != nil {
			return err
		}
		var told sync.Map
		err = parallel.Try(ctx, lead.CallsAtOnce, left, func(ctx context.Context, id ids.Incarnation) error {
			if _, err := servermgr.Ask(ctx, t.serverMgr, id, control.Close, rpc.None{}); err != nil {
				return fmt.Errorf("incarnation %d: %w", id, err)
			}
			told.Store(id, true)
			return nil
		})
		membership.Unsealed = slices.DeleteFunc(left, func(id ids.Incarnation) bool { _, done := told.Load(id); return done })
		return err
	})
}

// reopenTables gives up the Closings that nobody is at work on. Those of an earlier term have gone with its lease.
func (t *Manager) reopenTables(ctx context.Context) error {
	closings, failure := t.Registry.Closings(ctx)
	for _, c := range closings {
		if t.closing.Try(c.Name) {
			failure = errors.Join(failure, t.AsLeader.ReopenTable(ctx, c.Name))
			t.closing.Release(c.Name)
		}
	}
	return failure
}
