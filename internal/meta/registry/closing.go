package registry

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/model/schema"
)

// Closing is a drop of a table or of families that has been prepared, and is neither committed nor given up. Servers
// refuse the writes that it would take. The commit deletes it, and cannot land once anything else has.
type Closing struct {
	Name     string
	ID       ids.Table
	Version  uint64   // The table's.
	Families []string `json:",omitempty"` // None stands for the whole table.
}

// CloseTable prepares the drop of a table, or else of some of its families. The PutTable of the record that it returns commits that.
func (t *Term) CloseTable(ctx context.Context, table Table, families []string) (_ Table, err error) {
	op := put(keyspace.ClosingPrefix+table.Name, Closing{Name: table.Name, ID: table.ID, Version: table.Version, Families: families})
	op.Lease = t.lease
	table.closing, err = t.commitAt(ctx, []kv.Unchanged{{Key: keyspace.TablesPrefix + table.Name, Revision: table.revision}}, op)
	return table, err
}

// ReopenTable gives up a table's Closing, if it has one.
func (t *Term) ReopenTable(ctx context.Context, name string) error {
	return t.commit(ctx, nil, kv.Op{Key: keyspace.ClosingPrefix + name})
}

// Closings returns them all.
func (r *Registry) Closings(ctx context.Context) ([]Closing, error) {
	return list[Closing](ctx, r, keyspace.ClosingPrefix)
}

// Closed is what may take no writes in one table, because a drop has been prepared, or has been committed and has not reached every tablet.
type Closed struct {
	name    string
	closing *Closing
	record  *Table
}

// Takes reports whether a write to a tablet's family would be dropped.
func (c *Closed) Takes(f *schema.Family) bool {
	if p := c.closing; p != nil && (len(p.Families) == 0 || f.Born <= p.Version && slices.Contains(p.Families, f.Name)) {
		return true
	}
	if c.record == nil {
		return false
	}
	kept := c.record.Families.Find([]byte(f.Name))
	return c.record.Stage == Dropping || f.Born <= c.record.Version && (kept == nil || kept.Born != f.Born)
}

// ClosedTables returns the tables that have a Closing, or whose change or drop is unfinished. Of the second
// kind it looks only for those in before, unless that is nil. So it must be nil, unless its reader has been told of every Closing since.
func (r *Registry) ClosedTables(ctx context.Context, before map[ids.Table]*Closed) (map[ids.Table]*Closed, error) {
	closings, err := r.Closings(ctx) // First: once a Closing has gone, its table's record shows what became of it.
	if err != nil {
		return nil, err
	}
	closed := map[ids.Table]*Closed{}
	for _, c := range closings {
		closed[c.ID] = &Closed{name: c.Name, closing: &c}
	}
	var records []Table
	if before == nil {
		if records, err = r.Tables(ctx); err != nil {
			return nil, err
		}
	}
	for _, c := range before {
		record, err := r.Table(ctx, c.name)
		if err == nil {
			records = append(records, record)
		} else if !errs.Is(err, errs.NotFound) {
			return nil, err
		}
	}
	for _, record := range records {
		if record.Stage != Dropping && !record.Altering {
			continue
		}
		if closed[record.ID] == nil {
			closed[record.ID] = &Closed{name: record.Name}
		}
		closed[record.ID].record = &record
	}
	return closed, nil
}
