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

// comparedInFull is the most offsets that are compared, if the last prove nothing. All the member's partitions wait meanwhile.
const comparedInFull = 1000

var errUnproven = errors.New("the bridge would skip messages if the topic were deleted and made again")

// objection speaks against an offset. Any other failure to check one is Kafka's, and may pass.
type objection struct{ error }

// checkInherited takes an offset that a consumer has committed with no topic's ID. It fails with errUnproven unless the table has the messages before it.
func (m *member) checkInherited(ctx context.Context, p partition, offset int64) error {
	err := m.comparePreceding(ctx, p, offset)
	if _, objects := errors.AsType[objection](err); !objects && !isLasting(err) || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("the offset %d of group %s in %s, partition %d, names no topic ID, so %w. The table does not bear it out: %w\n"+
		"To go on from there, start once with --trust-offsets. To read the topic from its start, give a new --group",
		offset, m.Group, p.topic, p.number, errUnproven, err)
}

// comparePreceding compares the last messages before an offset with the table, as far as Kafka still has them.
// If those prove nothing, it compares all the earlier ones too, if they are few: to skip them then loses nothing, whichever topic the offset is of.
func (m *member) comparePreceding(ctx context.Context, p partition, offset int64) error {
	start, startErr := offsetOf(ctx, p, kadm.NewClient(m.client).ListStartOffsets)
	end, endErr := offsetOf(ctx, p, kadm.NewClient(m.client).ListCommittedOffsets)
	if err := errors.Join(startErr, endErr); err != nil || offset <= start {
		return err
	} else if offset > end {
		return objection{fmt.Errorf("the partition ends at %d", end)}
	}
	last := max(start, offset-comparedOffsets)
	proven, err := m.compare(ctx, p, last, offset)
	if err != nil || proven || start == last {
		return err
	} else if offset-start > comparedInFull {
		return objection{fmt.Errorf("the last %d messages prove nothing, as they are bad or expired, or some are superseded", comparedOffsets)}
	}
	_, err = m.compare(ctx, p, start, offset)
	return err
}

func offsetOf(ctx context.Context, p partition, list func(context.Context, ...string) (kadm.ListedOffsets, error)) (int64, error) {
	offsets, err := list(ctx, p.topic)
	listed, found := offsets.Lookup(p.topic, p.number)
	if err == nil && !found {
		err = fmt.Errorf("the broker lists no offset for %s, partition %d", p.topic, p.number)
	}
	return listed.Offset, errors.Join(err, listed.Err)
}

// compare gives CheckStored the messages from one offset until another, in batches, and returns what that says of the last.
func (m *member) compare(ctx context.Context, p partition, next, until int64) (proven bool, _ error) {
	options, err := m.clientOptions()
	if err != nil {
		return false, err
	}
	client, err := kgo.NewClient(append(options, kgo.WithDecompressor(m.inflater.bounded),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{p.topic: {p.number: kgo.NewOffset().At(next)}}))...)
	if err != nil {
		return false, err
	}
	defer client.Close()
	var messages []bridge.Message
	for size := 0; next < until; {
		fetches := client.PollRecords(ctx, comparedOffsets)
		if err := fetches.Err(); err != nil {
			return false, err
		}
		for r := range fetches.RecordsAll() {
			if next = r.Offset + 1; r.Offset < until && !r.Attrs.IsControl() {
				messages, size = append(messages, messageOf(r, nil)), size+len(r.Value)
			}
		}
		// The last comparedOffsets are one batch, so that a correction among them is known as one.
		if next < until && (len(messages) < comparedOffsets || len(messages) < bridge.BatchMessages && size < bridge.BatchBytes) {
			continue
		}
		if proven, err = m.CheckStored(ctx, messages); err != nil {
			return false, objection{err}
		}
		messages, size = nil, 0
	}
	return proven, nil
}
