package droplog

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Adopt records drops that a replica's source has made, in another cluster. Here they belong to an earlier table of the name,
// which has no bytes to erase. They count as landing now, since that table may never have got them, however late it was backed up.
// It is safe to repeat, but not at the same time for one name.
func (l *Log) Adopt(ctx context.Context, name, cluster string, drops []wire.Drop) error {
	if err := l.awaitLoaded(ctx); err != nil {
		return err
	}
	table, err := l.AsLeader.NewTableID(ctx)
	if err != nil {
		return errs.New(errs.Busy, "recording the source's drops: %w", err)
	}
	var records []registry.Drop
	size, now := 0, l.now()
	for i, d := range l.unknown(name, drops) {
		if _, err := d.Rows.Unpack(); err != nil {
			return errs.New(errs.Invalid, "malformed drop: %w", err)
		}
		records = append(records, registry.Drop{Name: name, Drop: wire.Drop{
			Table: table, ID: ids.Ticket(table) + ids.Ticket(i), Forgotten: d.Forgotten, Host: "cluster " + cluster, Rows: d.Rows,
			Began: d.Began, Ended: now, Complete: d.Complete, Erased: now,
		}})
		size += records[i].Size()
	}
	if err = l.makeRoom(ctx, size); err == nil {
		err = l.takeTurn(ctx, func(existing) error {
			l.mu.Lock()
			for _, record := range records {
				l.add(record).unsaved = true
			}
			l.mu.Unlock()
			return l.store(ctx, nil) // Also those of an attempt that failed here.
		})
	}
	if err != nil {
		return errs.New(errs.Busy, "recording the source's drops: %w", err)
	}
	return nil
}

// unknown returns the drops that are not on record under a name. A drop keeps its time and its rows from site to site.
func (l *Log) unknown(name string, drops []wire.Drop) (unknown []wire.Drop) {
	type identity struct {
		began int64
		rows  string
	}
	known := make(map[identity]bool, len(drops))
	for _, d := range drops {
		known[identity{d.Began, string(d.Rows)}] = false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.entries {
		if _, asked := known[identity{e.Began, string(e.Rows)}]; asked && e.Name == name {
			known[identity{e.Began, string(e.Rows)}] = true
		}
	}
	for _, d := range drops {
		if !known[identity{d.Began, string(d.Rows)}] {
			unknown = append(unknown, d)
		}
	}
	return unknown
}
