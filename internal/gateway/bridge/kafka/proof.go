package kafka

// An offset means something only in the log that it was read from. Kafka's own check goes by leader epochs, but a broker that is put back
// from a copy keeps its topics' IDs and gives its epochs out again. So a position has a checksum of the record before it. The bridge
// looks for that record when it takes a partition, and again whenever the next records may come from another life of the broker.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern/internal/model/schema"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sumOf is never zero. It is stored: see docs/formats/sessions.md.
func sumOf(at time.Time, key, value []byte) uint32 {
	head := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(at.UnixMilli())), uint32(len(key)))
	return max(1, crc32.Update(crc32.Update(crc32.Checksum(head, castagnoli), castagnoli, key), castagnoli, value))
}

func positionAfter(r *kgo.Record) schema.Position {
	return schema.Position{Partition: r.Partition, Next: r.Offset + 1, Epoch: r.LeaderEpoch, Sum: sumOf(r.Timestamp, r.Key, r.Value)}
}

// partitionLog is what a partition's leader says.
type partitionLog interface {
	// bounds returns the first offset, and the one after the last.
	bounds(context.Context) (start, end int64, _ error)
	// positionAt returns the position at an offset, with no Sum if the log lacks the record before that.
	positionAt(_ context.Context, next int64) (schema.Position, error)
	// endOf returns where an epoch's records end, and whether a later epoch has begun. The offset is negative if the leader cannot say.
	endOf(_ context.Context, epoch int32) (end int64, isOver bool, _ error)
}

// claim is where a bridge means to begin in a partition.
type claim struct {
	topic    string
	at       schema.Position
	isKafkas bool // It is the group's offset, and not the table's.
	// inKafka is the group's offset in this topic, which goes back with Kafka's log. Its Next is negative if there is none.
	inKafka schema.Position
	isOwn   bool // A bridge of this table has committed inKafka.
}

// prove returns where to begin so as to pass over nothing that the bridge has not read, and the log's first offset if it has had to ask.
// It fails with errUnproven if the log is not the one that the bridge has read, and nothing shows where the two part.
func (c claim) prove(ctx context.Context, log partitionLog) (_ schema.Position, start int64, _ error) {
	at := c.at
	if at.Sum != 0 {
		if found, err := log.positionAt(ctx, at.Next); err != nil || found.Sum == at.Sum {
			return found, -1, err
		}
	}
	start, end, err := log.bounds(ctx)
	if at.Next < 0 {
		at.Next = start
	}
	if err != nil || at.Next <= start {
		return at, start, err
	}
	found, err := log.positionAt(ctx, at.Next)
	if err != nil || found.Sum != 0 && found.Sum == at.Sum {
		return found, start, err
	}
	epochEnd, isOver := int64(-1), false
	if at.Epoch >= 0 {
		if epochEnd, isOver, err = log.endOf(ctx, at.Epoch); err != nil {
			return at, start, err
		}
	}
	isCut := epochEnd >= 0 && epochEnd < at.Next
	switch {
	case isCut && isOver && c.isOwn && epochEnd <= c.inKafka.Next:
		// A new leader lacks the last records, and Kafka itself says that the bridge had passed the others.
		found, err = log.positionAt(ctx, epochEnd)
		return found, start, err
	case at.Next > end:
		return at, start, c.wentBack(fmt.Sprint("the log ends at ", end))
	case isCut || found.Sum != 0 && (at.Sum != 0 || at.Epoch >= 0 && found.Epoch != at.Epoch):
		return at, start, c.wentBack("the message before that is not the one that the bridge has read")
	case c.isOwn && c.inKafka.Next >= 0 && c.inKafka.Next < at.Next && c.inKafka.Epoch < at.Epoch:
		// A kill leaves the group's offset behind too, but in the same epoch.
		return at, start, c.wentBack(fmt.Sprintf("the group's offset in Kafka is %d, from an earlier leader, and no message can be compared", c.inKafka.Next))
	case found.Sum == 0:
		return at, start, nil
	}
	return found, start, nil
}

func (c claim) wentBack(sign string) error {
	return fmt.Errorf("%w in %s, partition %d: its offset is %d, but %s. Kafka may have lost messages, or have been put back from a copy, "+
		"so new messages may have old offsets\n"+
		"Move the group to before the first of those, with 'kafka-consumer-groups.sh --reset-offsets' and --to-datetime or --to-offset",
		errUnproven, c.topic, c.at.Partition, c.at.Next, sign)
}

// OnBrokerConnect implements [kgo.HookBrokerConnect]. The first connections to a broker do not count, so a start is not proven twice.
func (m *member) OnBrokerConnect(broker kgo.BrokerMetadata, _ time.Duration, _ net.Conn, err error) {
	if err != nil {
		m.OnBrokerDisconnect(broker, nil)
	}
	if _, isAgain := m.disconnected.Load(broker.NodeID); isAgain {
		m.dials.Add(1)
	}
}

// OnBrokerDisconnect implements [kgo.HookBrokerDisconnect].
func (m *member) OnBrokerDisconnect(broker kgo.BrokerMetadata, _ net.Conn) {
	m.disconnected.Store(broker.NodeID, nil)
}

// checkFetched retires the member unless what it has fetched follows what it has read. Its successor then proves where to begin.
// dials is the count from before the poll. A fetch that follows these records may have been sent since, so they are checked next time.
func (m *member) checkFetched(ctx context.Context, fetches kgo.Fetches, dials int64) {
	due := map[partition]schema.Position{}
	m.mu.Lock()
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		at := partition{p.Topic, p.Partition}
		t := m.tenures[at]
		_, isLoss := errors.AsType[*kgo.ErrDataLoss](p.Err)
		switch {
		case t == nil || len(p.Records) == 0 && !isLoss:
		case t.isUnproven:
			m.retire(fmt.Errorf("%v has a leader again", at))
		case isLoss || p.Records[0].Offset < t.read.Next:
			m.retire(fmt.Errorf("%v has gone back from offset %d", at, t.read.Next))
		case t.read.Sum != 0 && (t.checkedAt != m.dials.Load() || p.Records[0].LeaderEpoch != t.read.Epoch):
			due[at], t.checkedAt = t.read, dials
		default:
			t.checkedAt = dials
		}
	})
	m.mu.Unlock()
	failures := askLeaders(ctx, m.prober, due, func(ctx context.Context, _ partition, read schema.Position, log partitionLog) error {
		found, err := log.positionAt(ctx, read.Next)
		if err == nil && found.Sum != read.Sum && found.Sum != 0 { // Compaction or retention may have removed it.
			return fmt.Errorf("it has another message before offset %d", read.Next)
		}
		return err
	})
	for p, err := range failures {
		if ctx.Err() == nil {
			m.retire(fmt.Errorf("checking %v: %w", p, err))
		}
	}
}
