package kafka

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
)

// topicID tells a topic from an earlier one of its name. It is zero if the broker does not say.
type topicID [16]byte

func (id topicID) String() string {
	if id == (topicID{}) {
		return ""
	}
	return hex.EncodeToString(id[:])
}

// The fields of an offset's metadata. Kafka keeps offsets by a topic's name, so the first says under which ID it was read.
const topicIDField, layoutField, lettersField = "topic-id", "layout", "letters"

// metadata needs m.mu.
func (m *member) metadata(topic string) string {
	return url.Values{topicIDField: {m.topicIDs[topic].String()}, layoutField: {m.Layout}, lettersField: {m.Letters}}.Encode()
}

// fieldOf returns a field of some metadata. Another program's has none.
func fieldOf(metadata, field string) string {
	fields, _ := url.ParseQuery(metadata)
	return fields.Get(field)
}

// differs reports whether a field of some metadata and a value are both known, and are not the same.
func differs(metadata, field, value string) bool {
	return value != "" && cmp.Or(fieldOf(metadata, field), value) != value
}

// isForeign reports whether an offset with this metadata is of another topic than the one that has the name now.
func (m *member) isForeign(topic, metadata string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return differs(metadata, topicIDField, cmp.Or(m.topicIDs[topic].String(), "deleted"))
}

// noteID retires the member if it has known the topic by another ID.
func (m *member) noteID(topic string, id topicID) {
	if id == (topicID{}) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if known, found := m.topicIDs[topic]; !found {
		m.topicIDs[topic] = id
	} else if known != id {
		m.retire(fmt.Errorf("topic %s has been deleted and made again", topic))
	}
}

// checkTopics asks a broker, and not the client's cache, for the IDs of some topics.
func (m *member) checkTopics(ctx context.Context, topics []string) error {
	if len(topics) == 0 {
		return nil
	}
	request := kmsg.NewPtrMetadataRequest()
	for _, topic := range topics {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	answer, err := request.RequestWith(ctx, m.client)
	if err != nil {
		return err
	}
	for _, topic := range answer.Topics {
		if topic.ErrorCode != 0 && (err == nil || errors.Is(err, kerr.UnknownTopicOrPartition)) { // The others say more.
			err = kerr.ErrorForCode(topic.ErrorCode)
		}
		if topic.ErrorCode == 0 && topic.TopicID == (topicID{}) && !m.TrustOffsets {
			m.retire(fmt.Errorf("the broker gives topics no IDs, as Kafka before 2.8 does not, so %w. "+
				"Give --trust-offsets, and a new --group whenever you make a topic again", errUnproven))
			return errUnproven
		}
		if topic.Topic != nil {
			m.noteID(*topic.Topic, topic.TopicID)
		}
	}
	return err
}

// takeOver begins the tenures of the partitions whose offsets have been fetched.
func (m *member) takeOver(ctx context.Context, _ *kgo.Client, fetched *kmsg.OffsetFetchResponse) error {
	var topics []string
	for _, topic := range fetched.Topics {
		topics = append(topics, topic.Topic)
	}
	if err := m.checkTopics(ctx, topics); err != nil && !errors.Is(err, kerr.UnknownTopicOrPartition) {
		return err
	}
	memberID, _ := m.client.GroupMetadata()
	taken, inherited := map[partition]*tenure{}, []partition(nil)
	for _, topic := range fetched.Topics {
		for _, p := range topic.Partitions {
			t := &tenure{memberID: memberID, next: kgo.EpochOffset{Epoch: p.LeaderEpoch, Offset: p.Offset}, committed: p.Offset}
			if metadata := *cmp.Or(p.Metadata, new("")); p.Offset < 0 || m.isForeign(topic.Topic, metadata) {
				t.next, t.committed = kgo.EpochOffset{Epoch: -1, Offset: -1}, -1
			} else if m.isRivals(metadata) {
				m.retire(errRival)
				return errRival
			} else if fieldOf(metadata, topicIDField) == "" {
				t.committed = -1 // So it is committed again, with the ID.
				// Kafka's tools commit no metadata, and an operator who moves a group means the topic that is there.
				if metadata != "" && !m.TrustOffsets {
					inherited = append(inherited, partition{topic.Topic, p.Partition})
				}
			}
			taken[partition{topic.Topic, p.Partition}] = t
		}
	}
	err := parallel.Try(ctx, comparedPartitions, inherited, func(ctx context.Context, p partition) error {
		return m.checkInherited(ctx, p, taken[p].next.Offset)
	})
	if errors.Is(err, errUnproven) {
		m.retire(err)
	}
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for p, t := range taken {
		m.end(p)
		m.tenures[p] = t
	}
	return nil
}

// startsOf has a partition read from its start, unless takeOver has accepted its offset.
func (m *member) startsOf(_ context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for topic, partitions := range offsets {
		for number := range partitions {
			if t := m.tenures[partition{topic, number}]; t == nil {
				return nil, fmt.Errorf("the group's offsets say nothing of partition %d of %s", number, topic)
			} else if t.next.Offset < 0 {
				partitions[number] = kgo.NewOffset().AtStart()
			}
		}
	}
	return offsets, nil
}

func (m *member) keepCommitting(ctx context.Context) {
	for backoff.Sleep(ctx, commitEvery) == nil {
		_ = m.commit(ctx, uncommitted) // The next makes up for it, and Confirm reports what lasts.
	}
}

func uncommitted(_ partition, t *tenure) bool { return t.next.Offset != t.committed }

// oneOfEachTopic chooses few partitions, of which some are likely to exist.
func oneOfEachTopic() func(partition, *tenure) bool {
	chosen := map[string]bool{}
	return func(p partition, _ *tenure) bool {
		first := !chosen[p.topic]
		chosen[p.topic] = true
		return first
	}
}

var errEvicted = errors.New("the group has been without this bridge for a time")

// commit commits the offsets of the partitions that are chosen. It succeeds if there are none, or if Kafka takes any.
func (m *member) commit(ctx context.Context, choose func(partition, *tenure) bool) error {
	if err := m.committing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.committing.Release(1)
	request, sent, err := m.commitRequest(choose)
	if err != nil || len(sent) == 0 {
		return err
	}
	answer, err := request.RequestWith(ctx, m.client)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	names := map[topicID]string{} // Later versions answer by ID alone.
	for name, id := range m.topicIDs {
		names[id] = name
	}
	taken, err := false, errors.New("the answer to a commit names no partition")
	for _, topic := range answer.Topics {
		for _, p := range topic.Partitions {
			if s, found := sent[partition{cmp.Or(topic.Topic, names[topic.TopicID]), p.Partition}]; p.ErrorCode != 0 {
				err = kerr.ErrorForCode(p.ErrorCode)
			} else if found {
				s.of.committed, taken = s.offset, true
			}
		}
	}
	if taken {
		return nil
	}
	return fmt.Errorf("committing offsets to Kafka: %w", err)
}

type sentOffset struct {
	of     *tenure
	offset int64
}

func (m *member) commitRequest(choose func(partition, *tenure) bool) (*kmsg.OffsetCommitRequest, map[partition]sentOffset, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group = m.Group
	request.MemberID, request.Generation = m.client.GroupMetadata()
	sent, byTopic := map[partition]sentOffset{}, map[string][]kmsg.OffsetCommitRequestTopicPartition{}
	for p, t := range m.tenures {
		if t.memberID != request.MemberID { // A client that is evicted while it joins tries again, and keeps its partitions.
			m.retire(errEvicted)
			return nil, nil, errEvicted
		}
		if t.next.Offset >= 0 && choose(p, t) {
			offset := kmsg.NewOffsetCommitRequestTopicPartition()
			offset.Partition, offset.Offset, offset.LeaderEpoch, offset.Metadata = p.number, t.next.Offset, t.next.Epoch, new(m.metadata(p.topic))
			sent[p], byTopic[p.topic] = sentOffset{t, t.next.Offset}, append(byTopic[p.topic], offset)
		}
	}
	for topic, partitions := range byTopic {
		request.Topics = append(request.Topics, kmsg.OffsetCommitRequestTopic{Topic: topic, TopicID: m.topicIDs[topic], Partitions: partitions})
	}
	return request, sent, nil
}
