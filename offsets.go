package tern

import (
	"context"

	"github.com/terntables/tern/internal/model/schema"
)

// KafkaOffsets encodes as JSON. Its method All yields the Group, Topic, Partition and Next of each offset.
type KafkaOffsets = schema.Offsets

// KafkaOffsets returns how far a table's Kafka bridges have read. It needs the right to read the table, or to write to it.
func (c *Client) KafkaOffsets(ctx context.Context, table string) (KafkaOffsets, error) {
	t, err := c.inner.Describe(ctx, table)
	if err != nil {
		return KafkaOffsets{}, classified(err)
	}
	offsets, err := c.inner.Offsets(ctx, t)
	return offsets, classified(err)
}
