package tern

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/client/archive"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Backup is a table as it once was. It shares the table's files, so it guards
// against mistakes. Against the loss of the cluster, see [Client.CopyOut].
type Backup struct {
	Name   string `json:"name"`
	Table  string `json:"table"`             // That it was taken of.
	CopyOf string `json:"copy_of,omitempty"` // The backup that it was copied from, if any.

	// It holds every write acknowledged before Started and none sent after Ended. Of
	// those between, it holds each whole or not at all.
	Started time.Time `json:"started"`
	Ended   time.Time `json:"ended"`
	Expires time.Time `json:"expires,omitzero"` // When it will be deleted. The zero time is never.

	Bytes   int64 `json:"bytes"` // Of one copy, shared or not.
	Tablets int64 `json:"tablets"`

	// Instance is as in [Schema]. A backup that this package takes or copies belongs where its source does.
	Instance string `json:"instance,omitempty"`
}

func backupOf(b *schema.Backup) Backup {
	if b == nil {
		return Backup{}
	}
	out := Backup{
		Name: b.Name, Table: b.Table, CopyOf: b.CopyOf, Bytes: b.Bytes, Tablets: b.Tablets, Instance: string(b.Instance),
		Started: time.UnixMicro(b.Started).UTC(), Ended: time.UnixMicro(b.Ended).UTC(),
	}
	if b.Expires != 0 {
		out.Expires = time.UnixMicro(b.Expires).UTC()
	}
	return out
}

func expiry(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(t.UnixMicro(), 1)
}

// CreateBackup takes a backup of a table, which serves all the while. It copies no
// data. The backup is deleted when it expires, unless that is the zero time.
func (c *Client) CreateBackup(ctx context.Context, backup, table string, expires time.Time) (Backup, error) {
	b, err := c.inner.CreateBackup(ctx, &wire.CreateBackupRequest{Name: backup, Table: table, Expires: expiry(expires)})
	return backupOf(b), classifiedWrite(err)
}

// CopyBackup makes a backup that holds what another does, and expires by itself.
func (c *Client) CopyBackup(ctx context.Context, backup, source string, expires time.Time) (Backup, error) {
	b, err := c.inner.CreateBackup(ctx, &wire.CreateBackupRequest{Name: backup, CopyOf: source, Expires: expiry(expires)})
	return backupOf(b), classifiedWrite(err)
}

// DescribeBackup returns what is known of a backup.
func (c *Client) DescribeBackup(ctx context.Context, backup string) (Backup, error) {
	b, err := c.inner.Backup(ctx, backup)
	return backupOf(b), classified(err)
}

// ListBackups returns every backup, in order of name.
func (c *Client) ListBackups(ctx context.Context) ([]Backup, error) {
	all, err := c.inner.ListBackups(ctx)
	backups := make([]Backup, len(all))
	for i := range all {
		backups[i] = backupOf(&all[i])
	}
	return backups, classified(err)
}

// ExpireBackup changes when a backup will be deleted. The zero time is never.
func (c *Client) ExpireBackup(ctx context.Context, backup string, expires time.Time) error {
	_, err := c.inner.ExpireBackup(ctx, backup, expiry(expires))
	return classifiedWrite(err)
}

// DeleteBackup deletes a backup, and none of the tables that were restored from it.
func (c *Client) DeleteBackup(ctx context.Context, backup string) error {
	return classifiedWrite(c.inner.DeleteBackup(ctx, backup))
}

// RestoreOptions adjusts [Client.RestoreTable].
type RestoreOptions struct {
	// KeepRules gives the families the rules that they had, so cells that have grown
	// too old since the backup expire at once. Otherwise they have none.
	KeepRules bool
}

// RestoreTable makes a new table out of a backup. It copies no data.
func (c *Client) RestoreTable(ctx context.Context, table, backup string, o RestoreOptions) error {
	_, err := c.inner.RestoreTable(ctx, &wire.RestoreTableRequest{Name: table, Backup: backup, KeepRules: o.KeepRules})
	return classifiedWrite(err)
}

// Place is where a backup is copied to, such as a folder or a bucket. It has two methods:
//
//	// Get returns at most limit bytes, or an error that matches fs.ErrNotExist.
//	Get(ctx context.Context, name string, limit int) ([]byte, error)
//	// Put stores data durably, whole or not at all. A name may have slashes.
//	Put(ctx context.Context, name string, data []byte) error
//
// Two backups that are copied to one place at once may both be refused. One of them succeeds if it has a third:
//
//	// PutNew is Put, except that it leaves a file that exists as it is, and then returns fs.ErrExist.
//	PutNew(ctx context.Context, name string, data []byte) error
type Place = archive.Place

// Copy is a job on the copy of a backup in a Place, with so many Workers. Its counters
// Tablets, TabletsDone, Bytes and Cells may be read while it runs. It serves once.
// Its method Verify reads the whole copy through, and needs no cluster.
type Copy = archive.Job

// CopyOut copies a backup to a place that holds no other. If it is cut short, the same
// call goes on where it left off.
func (c *Client) CopyOut(ctx context.Context, backup string, to *Copy) error {
	return classified(to.Out(ctx, c.inner, backup))
}

// CopyIn makes a new table out of a copy, which may be from any cluster. The table
// appears only when it is whole. If it is cut short, the same call goes on where it left off.
// Afterwards, give from.Source and from.Started to [Client.DropsSince].
func (c *Client) CopyIn(ctx context.Context, table string, from *Copy, o RestoreOptions) error {
	return classified(from.In(ctx, c.inner, table, o.KeepRules))
}
