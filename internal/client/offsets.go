package client

import (
	"context"
	"encoding/json"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Offsets returns how far a table's Kafka bridges have read: the offsets that it began with, and over those all that have been committed.
func (c *Client) Offsets(ctx context.Context, table *schema.Table) (schema.Offsets, error) {
	cluster, err := c.ClusterID(ctx)
	if err != nil {
		return schema.Offsets{}, err
	}
	var committed offsetSink
	rows := keys.Prefix([]byte(wire.OffsetsOwner(cluster, table.ID)))
	if _, err := c.Table(table.Name+access.OffsetsSuffix).Read(ctx, Query{Ranges: keys.Set{rows}}, &committed); err != nil && !errs.Is(err, errs.NotFound) {
		return schema.Offsets{}, err
	}
	return table.Offsets.With(committed...), nil
}

// offsetSink need not take back a row that comes again, since the later of two offsets replaces the earlier.
type offsetSink []schema.Offset

func (s *offsetSink) Cells(span block.Span) error {
	var c cell.Cell
	for i := span.From; i < span.To; i++ {
		span.Block.Cell(i, &c)
		var offset schema.Offset
		if err := json.Unmarshal(c.Value, &offset); err != nil {
			return errs.New(errs.Corrupt, "the row %.300q is no offset: delete it: %w", c.Row, err)
		}
		*s = append(*s, offset)
	}
	return nil
}

func (*offsetSink) Whole(*keys.Range) error { return nil }
func (*offsetSink) Restart() error          { return nil }
