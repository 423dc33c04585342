package kafka

import (
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern/internal/gateway/bridge"
)

// The table must bear out comparedOffsets before an inherited one. So many partitions are looked at side by side.
const comparedOffsets, comparedPartitions = 100, 4

var errUnproven = errors.New("the bridge would skip messages if the topic were deleted and made again")

// checkInherited takes an offset that a consumer has committed with no topic's ID. It fails with errUnproven unless the table has the messages before it.
func (m *member) checkInherited(ctx context.Context, p partition, offset int64) error {
	messages, err := m.preceding(ctx, p, offset)
	if err == nil {
		err = m.CheckStored(ctx, messages)
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("the offset %d of group %s in %s, partition %d, names no topic ID, so %w. The table does not bear it out: %w\n"+
		"To go on from there, start once with --trust-offsets. To read the topic from its start, give a new --group",
		offset, m.Group, p.topic, p.number, errUnproven, err)
}

// preceding returns the last messages before an offset, as far as Kafka still has them.
func (m *member) preceding(ctx context.Context, p partition, offset int64) (messages []bridge.Message, _ error) {
	starts, startErr := kadm.NewClient(m.client).ListStartOffsets(ctx, p.topic)
	ends, endErr := kadm.NewClient(m.client).ListCommittedOffsets(ctx, p.topic)
	start, end := starts[p.topic][p.number], ends[p.topic][p.number]
	if err := errors.Join(startErr, endErr, start.Err, end.Err); err != nil || offset <= start.Offset {
		return nil, err
	} else if offset > end.Offset {
		return nil, fmt.Errorf("the partition ends at %d", end.Offset)
	}
	options, err := m.clientOptions()
	if err != nil {
		return nil, err
	}
	next := max(start.Offset, offset-comparedOffsets)
	client, err := kgo.NewClient(append(options, kgo.WithDecompressor(m.inflater.bounded),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{p.topic: {p.number: kgo.NewOffset().At(next)}}))...)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	for next < offset {
		fetches := client.PollRecords(ctx, comparedOffsets)
		if err := fetches.Err(); err != nil {
			return nil, err
		}
		for r := range fetches.RecordsAll() {
			if next = r.Offset + 1; r.Offset < offset && !r.Attrs.IsControl() {
				messages = append(messages, messageOf(r, nil))
			}
		}
	}
	return messages, nil
}
