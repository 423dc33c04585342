package client

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc/wire"
)

// DropMark is how far a table has come in the changes that can take cells from it. A job that is
// resumed compares it with the one from before its first write. Deletes of single rows do not change it.
type DropMark struct {
	Ticket  ids.Ticket `json:"ticket,omitzero"`  // The highest of any drop of rows.
	Born    uint64     `json:"born,omitzero"`    // Of the newest family that the table was not made with.
	Version uint64     `json:"version,omitzero"` // Of the table. Zero if it is not known.
}

// Spares reports whether no cell can have been dropped since an earlier mark. Two alterations may
// have tightened a rule and loosened it again. One is in force still, and so would expire the same cells again.
func (m DropMark) Spares(earlier DropMark) bool {
	return m.Ticket == earlier.Ticket && m.Born == earlier.Born && (earlier.Version == 0 || m.Version <= earlier.Version+1)
}

// DropMark returns a table's present one.
func (c *Client) DropMark(ctx context.Context, name string) (mark DropMark, _ error) {
	table, err := c.Describe(ctx, name)
	if err != nil {
		return mark, err
	}
	mark.Version = table.Version
	for _, f := range table.Families {
		if f.Born > 1 {
			mark.Born = max(mark.Born, f.Born)
		}
	}
	ticket, err := toLeader(ctx, c, wire.LastDrop, &wire.TableName{Name: name, ID: table.ID}, repeatable)
	if errs.Is(err, errs.Unimplemented) { // The leader has yet to be upgraded.
		return mark, nil
	} else if err != nil {
		return mark, err
	}
	mark.Ticket = *ticket
	return mark, nil
}
