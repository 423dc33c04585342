package registry

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/model/schema"
)

// Stage says how far a table's catalog rows can be trusted.
type Stage string

const (
	// Creating has only some of its rows. If its creator dies, it is dropped.
	Creating Stage = "creating"
	// Ready has rows that cover every key. Clients see no other stage.
	Ready Stage = "ready"
	// Kept is Ready for a table that holds a backup. Its rows never change.
	Kept Stage = "kept"
	// Dropping is losing its rows. Servers may still serve it, so no client is told that it is gone.
	Dropping Stage = "dropping"
)

// Table is the record of a table.
type Table struct {
	schema.Table
	Stage Stage
	// Altering says that some tablets may still have an earlier definition. No client
	// is told of this one until they have all been seen to have it.
	Altering bool `json:",omitzero"`
	// History is empty unless the table has a stream.
	History schema.History `json:",omitzero"`
	// PartialAt is the latest version at which it was a partial replica, or ceased to be one. A copy that began before it may have half a row.
	PartialAt uint64 `json:",omitzero"`
	// RuleChanges counts those since a master last saw that no tablet has too many rule versions.
	RuleChanges int `json:",omitzero"`
	// BeganEmpty says that it was made by cluster version 8 or later, and from no copy. So each of its drops of rows has had a Drop.
	BeganEmpty bool `json:",omitzero"`
	// Origin is the name of the table that its rows first came from, by any number of backups and restores. It is empty if they came from none.
	Origin string `json:",omitzero"`
	// OfRestored is the ID of the table whose backup this is or was restored from, if that had an Origin. It may have any rows of the earlier tables of its name.
	OfRestored ids.Table `json:",omitzero"`
	// Founding says that the table comes with the point that founds the cluster. It is never refused room: the old cluster had it.
	Founding bool `json:"-"`

	revision kv.Revision // At which it was read or put; zero for a new table.
	closing  kv.Revision // Of the Closing that its next PutTable commits, if any.
}

// Lifetime returns the age limit of a backup that expires. Like that of a cell, it counts while the cluster runs.
func Lifetime(b *schema.Backup) time.Duration {
	return max(time.UnixMicro(b.Expires).Sub(time.UnixMicro(cmp.Or(b.LivesFrom, b.Started))), 0)
}

// Spent reports whether the record is only in the way, unless somebody is at work
// on it: it is half made, half dropped, or a backup that had expired by a record of the time.
func (t *Table) Spent(r *clock.Record) bool {
	if t.Stage == Kept {
		return t.Backup.Expires != 0 && t.Backup.Expires-Lifetime(t.Backup).Microseconds() <= r.Cutoff(Lifetime(t.Backup))
	}
	return t.Stage != Ready
}

// Table returns the table of that name, in any stage, or else errs.NotFound.
func (r *Registry) Table(ctx context.Context, name string) (Table, error) {
	t, revision, err := get[Table](ctx, r, keyspace.TablesPrefix+name)
	if err == nil && revision == 0 {
		err = NoTable(name)
	}
	t.revision = revision
	return t, err
}

// ReadyTable returns a table that clients may use. It fails with errs.Busy while the table is being dropped.
func (r *Registry) ReadyTable(ctx context.Context, name string) (Table, error) {
	table, err := r.ReadyOrDropping(ctx, name)
	if err == nil && table.Stage == Dropping {
		err = StillDropping(name)
	}
	return table, err
}

// ReadyOrDropping returns a table that servers may be serving. It fails with ErrRestoring if a founding may yet make it.
func (r *Registry) ReadyOrDropping(ctx context.Context, name string) (Table, error) {
	if err := schema.CheckServedName(name); err != nil {
		return Table{}, err
	}
	table, err := r.served(ctx, name)
	if errs.Is(err, errs.NotFound) {
		switch founding, look := r.Source(ctx, ids.FirstOffsite); {
		case errs.Is(look, errs.NotFound):
		case look != nil:
			err = look
		case !founding.Origin.Imported:
			err = ErrRestoring
		default: // The restore may have made it just now.
			table, err = r.served(ctx, name)
		}
	}
	if errs.Is(err, errs.Unknown) {
		err = errs.New(errs.NotServing, "the masters cannot be asked about table %q: %w", name, err)
	}
	return table, err
}

func (r *Registry) served(ctx context.Context, name string) (Table, error) {
	table, err := r.Table(ctx, name)
	if err == nil && table.Stage != Ready && table.Stage != Dropping {
		err = NoTable(name)
	}
	return table, err
}

// NoTable is the error for a table that does not exist.
func NoTable(name string) error {
	return errs.New(errs.NotFound, "there is no table %.128q: create it, or list the tables to check the name", name)
}

// StillDropping is the error for a table that is neither whole nor gone.
func StillDropping(name string) error {
	return errs.New(errs.Busy, "table %q is being dropped, and some servers may still have it: if that lasts, tern status says why", name)
}

// StillAltering is the error for a table whose definition is not yet in force.
func StillAltering(name string, why error) error {
	return errs.New(errs.Busy, "a change to table %q has not reached all its tablets: if that lasts, tern status says why: %w", name, why)
}

// Tables returns the tables in every stage, in order of name.
func (r *Registry) Tables(ctx context.Context) ([]Table, error) {
	return list[Table](ctx, r, keyspace.TablesPrefix)
}

// TablesAt returns the definitions of the tables that are at some stages, in order of name.
func (r *Registry) TablesAt(ctx context.Context, stages ...Stage) (tables []schema.Table, _ error) {
	records, err := r.Tables(ctx)
	for _, record := range records {
		if slices.Contains(stages, record.Stage) {
			tables = append(tables, record.Table)
		}
	}
	return tables, err
}

// NewTableID returns an ID that no table has had.
func (t *Term) NewTableID(ctx context.Context) (ids.Table, error) {
	id, err := t.nextID(ctx)
	return ids.Table(id), err
}

// NewTicket returns a ticket higher than all before it.
func (r *Registry) NewTicket(ctx context.Context) (ids.Ticket, error) {
	id, err := r.nextID(ctx)
	return ids.Ticket(id), err
}

// TicketLimit returns a ticket that is no lower than any so far, and lower than any to come.
func (r *Registry) TicketLimit(ctx context.Context) (ids.Ticket, error) {
	entry, err := r.kv.Get(ctx, keyspace.SequenceKey)
	return ids.Ticket(r.idAt(entry.Revision)), err
}

// PutTable records a new table, or one that is unchanged since it was read or put, and
// returns the record for the next change. Whoever read it by name instead might get
// that of a later table. It fails with ErrNoRoom if the records of all tables would be too large.
// If only its offsets have no room, it is stored and returned without them.
func (t *Term) PutTable(ctx context.Context, table Table) (Table, error) {
	return t.putTableWith(ctx, table, nil, nil)
}

func (t *Term) putTableWith(ctx context.Context, table Table, conditions []kv.Unchanged, ops []kv.Op) (_ Table, err error) {
	key := keyspace.TablesPrefix + table.Name
	if err := t.makeRoom(ctx, &table); err != nil {
		return table, err
	}
	conditions, ops = append(conditions, kv.Unchanged{Key: key, Revision: table.revision}), append(ops, put(key, table))
	if table.closing != 0 {
		conditions = append(conditions, kv.Unchanged{Key: keyspace.ClosingPrefix + table.Name, Revision: table.closing})
		ops, table.closing = append(ops, kv.Op{Key: keyspace.ClosingPrefix + table.Name}), 0
	}
	table.revision, err = t.commitAt(ctx, conditions, ops...)
	return table, err
}

// DateBackup counts the life of a backup, whose record is unchanged since it was read, from a time.
// It needs no room: it adds a few bytes once, and the backup could expire early without them.
func (t *Term) DateBackup(ctx context.Context, table Table, micros int64) error {
	key := keyspace.TablesPrefix + table.Name
	table.Backup.SetExpiry(table.Backup.Expires, micros)
	return t.commit(ctx, []kv.Unchanged{{Key: key, Revision: table.revision}}, put(key, table))
}

// DeleteTable removes a record that is unchanged since it was read or put.
func (t *Term) DeleteTable(ctx context.Context, table Table) error {
	key := keyspace.TablesPrefix + table.Name
	return t.commit(ctx, []kv.Unchanged{{Key: key, Revision: table.revision}},
		kv.Op{Key: key}, kv.Op{Key: keyspace.ReplicasPrefix + table.Name}, kv.Op{Key: keyspace.ReplicaOffsetsPrefix + table.Name})
}

// MirrorTables follows Tables.
func (r *Registry) MirrorTables(ctx context.Context) (*Mirror[Table], error) {
	return mirror[Table](ctx, r, keyspace.TablesPrefix)
}

// CheckWholeSince fails if a row may have been half written at any time since the table had a version.
func (t *Table) CheckWholeSince(version uint64) error {
	if t.PartialAt > version || t.Replica != nil && t.Replica.IsPartial() {
		return errs.New(errs.Busy, "the replica %s was writing a row in parts, so a copy could have half of it: "+
			"try again once 'tern follow' has finished that", t.Name)
	}
	return nil
}
