package client

import (
	"context"
	"encoding/json"
	"math"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Offsets returns how far a table's Kafka bridges have read: the offsets that it began with, and over those all that have been committed.
func (c *Client) Offsets(ctx context.Context, table *schema.Table) (schema.Offsets, error) {
	return c.readOffsets(ctx, table, nil, math.MaxInt)
}

// OffsetsToCopy is Offsets for a backup, a point or a replica. Any writer of the table can fill the rows that it reads, so
// it holds no more of them than a copy keeps. It fails with errs.Corrupt if there are more, or if a row is no offset.
func (c *Client) OffsetsToCopy(ctx context.Context, table *schema.Table) (schema.Offsets, error) {
	offsets, err := c.readOffsets(ctx, table, &withoutLongValues, schema.MaxOffsetsBytes)
	if err == nil && !offsets.Fit() {
		return schema.Offsets{}, errTooManyOffsets
	}
	return offsets, err
}

var errTooManyOffsets = errs.New(errs.Corrupt,
	"the offsets take over %d KiB: delete the rows of groups and topics that are gone", schema.MaxOffsetsBytes>>10)

// withoutLongValues gives the first cell of each row, and empties it if it has over 2,000 bytes. An offset has about 200.
var withoutLongValues = filter.Tree{Op: filter.Chain, Parts: []filter.Tree{
	{Op: filter.RowLimit, Count: 1},
	{Op: filter.Condition, Parts: []filter.Tree{
		{Op: filter.ValueRegex, Text: []byte(`\C{0,1000}|\C{1000}\C{0,1000}`)}, {Op: filter.PassAll}, {Op: filter.StripValue},
	}},
}}

func (c *Client) readOffsets(ctx context.Context, table *schema.Table, only *filter.Tree, maxBytes int) (schema.Offsets, error) {
	cluster, err := c.ClusterID(ctx)
	if err != nil {
		return schema.Offsets{}, err
	}
	committed := offsetSink{feeds: map[schema.Feed]schema.Feed{}, room: maxBytes}
	query := Query{Ranges: keys.Set{keys.Prefix([]byte(wire.OffsetsOwner(cluster, table.ID)))}, Filter: only}
	if _, err := c.Table(table.Name+access.OffsetsSuffix).Read(ctx, query, &committed); err != nil && !errs.Is(err, errs.NotFound) {
		return schema.Offsets{}, err
	}
	return table.Offsets.With(committed.offsets...), nil
}

// offsetSink need not take back a row that comes again, since the later of two offsets replaces the earlier.
type offsetSink struct {
	offsets []schema.Offset
	feeds   map[schema.Feed]schema.Feed // So that the offsets of a feed share its strings.
	room    int                         // Falls by no more than each offset takes as JSON.
}

func (s *offsetSink) Cells(span block.Span) error {
	var c cell.Cell
	for i := span.From; i < span.To; i++ {
		span.Block.Cell(i, &c)
		var offset schema.Offset
		if err := json.Unmarshal(c.Value, &offset); err != nil {
			return errs.New(errs.Corrupt, "the row %.300q is no offset: delete it: %w", c.Row, err)
		}
		s.add(offset)
		if s.room < 0 {
			return errTooManyOffsets
		}
	}
	return nil
}

func (s *offsetSink) add(offset schema.Offset) {
	feed, known := s.feeds[offset.Feed]
	if !known {
		feed = offset.Feed
		s.feeds[feed] = feed
		s.room -= len(feed.Group) + len(feed.Topic) + len(feed.TopicID) + len(feed.Layout) + len(feed.Letters)
	}
	offset.Feed = feed
	s.offsets = append(s.offsets, offset)
	s.room -= len(`{"Partition":0,"Next":0,"Epoch":0}`)
}

func (*offsetSink) Whole(*keys.Range) error { return nil }
func (*offsetSink) Restart() error          { return nil }
