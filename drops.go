package tern

import (
	"context"
	"iter"
	"time"

	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// CompactRows is [Client.Compact] for only the files that have some rows. The bytes of what has been dropped or deleted
// among them then leave the disks soon, and not within a week: [Client.Drops] says when they have.
func (c *Client) CompactRows(ctx context.Context, table string, rows RowSet) error {
	ranges, err := rows.set()
	if err != nil || len(ranges) == 0 {
		return err
	}
	return classified(c.inner.Compact(ctx, table, ranges...))
}

// Drop is the record of a [Client.DropRows]. A set with over 448 KiB of keys has several. See docs/operating/erasure.md.
type Drop struct {
	ID uint64
	// Token is the name of the caller's, if it had one. Host is the caller's address, or that of the server which took a call of the Bigtable API.
	Token, Host string
	When        time.Time
	Rows        RowSet
	// Forgotten, unless it is zero, says that this stands for so many drops up to When, whose records have made room for others. Their Rows are not known.
	Forgotten int
	// EarlierTable says that it was in a table of this name that has been dropped since. The rest of the record is about that table.
	EarlierTable bool

	// Complete is false while the drop is under way, and if it failed: some of its rows may then be left.
	Complete bool
	// Erased is when the rows' bytes had left the table's files, the logs and the caches. It is zero until then, and unless the drop is Complete.
	Erased time.Time
	// WaitsFor says why an erasure that has begun has not ended.
	WaitsFor string

	// These name what may still hold the rows. RestoredTables were made from such backups, and OffsiteCopies are URLs.
	Backups, RestoredTables, OffsiteCopies, Streams, DeadLetters []string
}

// Ranges yields the start and the end of each range in the set, as for [Range].
func (s RowSet) Ranges() iter.Seq2[[]byte, []byte] {
	return func(yield func(start, end []byte) bool) {
		for _, r := range keys.NewSet(s.ranges...) {
			if !yield(r.Start, r.End) {
				return
			}
		}
	}
}

// Drops returns the record of a table's drops of rows, oldest first.
func (c *Client) Drops(ctx context.Context, table string) ([]Drop, error) {
	return c.drops(ctx, &wire.ListDropsRequest{Name: table})
}

// DropsSince returns the drops that may have come after a time, in any table that has had the name. Given the Table of a [Backup]
// and when it Started, they are those which a restore undoes. To repeat one, give its Rows to [Client.DropRows].
func (c *Client) DropsSince(ctx context.Context, table string, since time.Time) ([]Drop, error) {
	return c.drops(ctx, &wire.ListDropsRequest{Name: table, Since: max(since.UnixMicro(), 1)})
}

func (c *Client) drops(ctx context.Context, request *wire.ListDropsRequest) ([]Drop, error) {
	reply, err := c.inner.ListDrops(ctx, request)
	if err != nil {
		return nil, classified(err)
	}
	drops := make([]Drop, len(reply.Drops))
	for i := range reply.Drops {
		if drops[i], err = dropOf(&reply.Drops[i], reply); err != nil {
			return nil, classified(err)
		}
	}
	return drops, nil
}

func dropOf(record *wire.Drop, reply *wire.ListDropsReply) (d Drop, err error) {
	d = Drop{
		ID: uint64(record.ID), Token: record.Token, Host: record.Host, When: time.UnixMicro(record.Began).UTC(),
		Forgotten: record.Forgotten, EarlierTable: record.Table != reply.Table, Complete: record.Complete,
	}
	if record.Erased == 0 && !d.EarlierTable {
		d.WaitsFor = reply.WaitsFor
	} else if record.Erased != 0 && record.Complete {
		d.Erased = time.UnixMicro(record.Erased).UTC()
	}
	lists := map[wire.HolderKind]*[]string{
		wire.InBackup: &d.Backups, wire.InTable: &d.RestoredTables, wire.InOffsite: &d.OffsiteCopies, wire.InStream: &d.Streams, wire.InDeadLetters: &d.DeadLetters,
	}
	for _, h := range reply.Holders {
		itself := h.Kind == wire.InTable && h.Table == record.Table
		if list := lists[h.Kind]; list != nil && !itself && h.MayHold(record) {
			*list = append(*list, h.Name)
		}
	}
	if record.Forgotten > 0 {
		d.When = time.UnixMicro(record.Ended).UTC()
		return d, nil
	}
	d.Rows.ranges, err = record.Rows.Unpack()
	return d, err
}
