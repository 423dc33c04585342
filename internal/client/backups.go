package client

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// CreateBackup returns once the backup is complete.
func (c *Client) CreateBackup(ctx context.Context, r *wire.CreateBackupRequest) (*schema.Backup, error) {
	return toLeader(ctx, c, wire.CreateBackup, r, atMostOnce)
}

// Backup describes one backup.
func (c *Client) Backup(ctx context.Context, name string) (*schema.Backup, error) {
	b, err := toLeader(ctx, c, wire.GetBackup, &wire.BackupName{Name: name}, repeatable)
	if err != nil {
		return nil, err
	}
	return b, c.options.Instance.CheckBackup(b)
}

// ListBackups describes them all, in order of name.
func (c *Client) ListBackups(ctx context.Context) ([]schema.Backup, error) {
	backups, err := toLeader(ctx, c, wire.ListBackups, &rpc.None{}, repeatable)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(*backups, func(b schema.Backup) bool { return !c.options.Instance.Shows(b.Instance) }), nil
}

// ExpireBackup sets when a backup will be deleted, in microseconds. Zero is never.
func (c *Client) ExpireBackup(ctx context.Context, name string, expires int64) (*schema.Backup, error) {
	return onLatest(ctx, name, c.describeBackup, func(table *schema.Table) (*schema.Backup, error) {
		return toLeader(ctx, c, wire.ExpireBackup, &wire.ExpireBackupRequest{Name: name, ID: table.ID, Version: table.Version, Expires: expires}, atMostOnce)
	})
}

// DeleteBackup leaves alone the tables and the copies that were made from it.
func (c *Client) DeleteBackup(ctx context.Context, name string) error {
	table, err := c.describeBackup(ctx, name)
	if err != nil {
		return err
	}
	return onlyError(toLeader(ctx, c, wire.DeleteBackup, &wire.BackupName{Name: name, ID: table.ID}, atMostOnce))
}

// RestoreTable returns once the new table is served.
func (c *Client) RestoreTable(ctx context.Context, r *wire.RestoreTableRequest) (*schema.Table, error) {
	return toLeader(ctx, c, wire.RestoreTable, r, atMostOnce)
}

func (c *Client) describeBackup(ctx context.Context, name string) (*schema.Table, error) {
	table, err := toLeader(ctx, c, wire.GetBackupTable, &wire.BackupName{Name: name}, repeatable)
	if err != nil {
		return nil, err
	}
	return table, c.options.Instance.CheckTable(table)
}

// BackupTable returns the table that holds a backup, and that table's tablets.
func (c *Client) BackupTable(ctx context.Context, name string) (table *schema.Table, tablets []wire.Location, err error) {
	if table, err = c.describeBackup(ctx, name); err != nil {
		return nil, nil, err
	}
	err = c.retrying(ctx, func() error {
		tablets, err = locate.NewMap(c.directory, table.ID).List(ctx)
		return err
	})
	return table, tablets, err
}

// ReadBackup gets one whole answer from some server. It calls begin before each attempt,
// and gives the chunks to the function that it returns. An error from that function ends
// the read, and is returned as it is.
func (c *Client) ReadBackup(ctx context.Context, request *wire.ReadBackupRequest, begin func() func(*wire.BackupChunk) error) error {
	var fatal error
	err := c.retrying(ctx, func() error {
		addr, err := c.anyServer(ctx)
		if err != nil {
			return err
		}
		if fatal, err = c.readBackup(ctx, addr, request, begin()); err != nil && !errs.Is(err, errs.Busy) {
			c.servers.Store(nil)
		}
		return harmless(err)
	})
	return cmp.Or(fatal, err)
}

func (c *Client) anyServer(ctx context.Context) (addr string, _ error) {
	status := c.servers.Load()
	if status == nil {
		var err error
		if status, err = c.Status(ctx); err != nil {
			return "", err
		} else if len(status.Servers) == 0 {
			return "", errs.New(errs.Unreachable, "no table server is running: start one")
		}
		c.servers.Store(status)
	}
	return status.Servers[rand.N(len(status.Servers))].Addr, nil
}

func (c *Client) readBackup(ctx context.Context, addr string, request *wire.ReadBackupRequest, take func(*wire.BackupChunk) error) (fatal, _ error) {
	hopeless := func(context.Context, time.Duration) error {
		if c.answers(addr) {
			return nil
		}
		return errs.New(errs.Unknown, "no answer from %s", addr)
	}
	w := newWatch(ctx)
	defer w.close()
	w.start(hopeless)
	call, err := wire.ReadBackup.Open(w.ctx, c.pool, addr, request)
	if err = w.stop(err); err != nil {
		return nil, err
	}
	defer call.Close()
	for fatal == nil {
		var chunk wire.BackupChunk
		w.start(hopeless)
		if err := w.stop(call.RecvValue(&chunk)); err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		fatal = take(&chunk)
	}
	return fatal, nil
}
