package kafka

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/schema"
)

// topicID tells a topic from an earlier one of its name. It is zero if the broker does not say.
type topicID [16]byte

func (id topicID) String() string {
	if id == (topicID{}) {
		return ""
	}
	return hex.EncodeToString(id[:])
}

// feedOf needs m.mu.
func (m *member) feedOf(topic string) schema.Feed {
	feed := schema.Feed{Group: m.Group, Topic: topic, TopicID: m.topicIDs[topic].String(), Layout: m.Layout, Letters: m.Letters}
	if m.IsDefault {
		feed.Group = ""
	}
	if feed.TopicID == "" {
		feed.TopicID = "cluster-" + m.clusterID
	}
	return feed
}

// metadata needs m.mu. Kafka keeps offsets by a topic's name and a group's, so it says which topic and table they are for.
func (m *member) metadata(topic, owner string) string {
	return url.Values{topicIDField: {m.topicIDs[topic].String()}, ownerField: {owner}}.Encode()
}

// isForeign reports whether an offset with this metadata is of another topic than the one that has the name now.
func (m *member) isForeign(topic, metadata string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return differ(fieldOf(metadata, topicIDField), cmp.Or(m.topicIDs[topic].String(), "deleted"))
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
	m.mu.Lock()
	m.clusterID = *cmp.Or(answer.ClusterID, new(""))
	m.mu.Unlock()
	for _, topic := range answer.Topics {
		if topic.ErrorCode != 0 && (err == nil || errors.Is(err, kerr.UnknownTopicOrPartition)) { // The others say more.
			err = kerr.ErrorForCode(topic.ErrorCode)
		}
		if topic.ErrorCode == 0 && topic.TopicID == (topicID{}) && !m.TrustOffsets {
			m.retire(fmt.Errorf("%w after a topic is made again, since the broker gives topics no IDs, as Kafka before 2.8 does not. "+
				"Give --trust-offsets, and a new --group whenever you make a topic again", errUnproven))
			return errUnproven
		}
		if topic.Topic != nil {
			m.noteID(*topic.Topic, topic.TopicID)
		}
	}
	return err
}

// takeOver begins the tenures of the partitions that the group has assigned, and has receive announce them.
func (m *member) takeOver(ctx context.Context, _ *kgo.Client, fetched *kmsg.OffsetFetchResponse) error {
	var topics []string
	for _, topic := range fetched.Topics {
		topics = append(topics, topic.Topic)
	}
	if len(topics) == 0 {
		return nil
	}
	if err := m.checkTopics(ctx, topics); err != nil && !errors.Is(err, kerr.UnknownTopicOrPartition) {
		return err
	}
	stored, err := m.TakeOffsets(ctx, m.keysOf(fetched))
	if err != nil && ctx.Err() == nil {
		m.retire(tableError{err})
	}
	if err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, lagEvery)
	defer cancel()
	oldest, _ := kadm.NewClient(m.client).ListStartOffsets(asking, topics...) // Only for the log.
	memberID, _ := m.client.GroupMetadata()
	starter, taken := starter{stored, m.Owner, m.TrustOffsets}, map[partition]*tenure{}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, topic := range fetched.Topics {
		if _, known := m.topicIDs[topic.Topic]; !known { // If it gets an ID, noteID has the member replaced before it reads anything.
			m.topicIDs[topic.Topic] = topicID{}
		}
		for _, p := range topic.Partitions {
			t := &tenure{memberID: memberID, feed: m.feedOf(topic.Topic), metadata: m.metadata(topic.Topic, noOwner)}
			t.feed.Loss = stored.Loss
			t.committed = groupOffset{schema.Position{Partition: p.Partition, Next: p.Offset, Epoch: p.LeaderEpoch}, *cmp.Or(p.Metadata, new(""))}
			var isKafkas bool
			if t.next, isKafkas, err = starter.startOf(t.feed, t.committed); err != nil {
				m.retire(err)
				return err
			} else if isKafkas { // It must keep its meaning until Tern has stored it.
				t.metadata = t.committed.metadata
			}
			if start, found := oldest.Lookup(topic.Topic, p.Partition); found && t.next.Next >= 0 && t.next.Next < start.Offset {
				m.logGap(start, t.next.Next)
			}
			taken[partition{topic.Topic, p.Partition}] = t
		}
	}
	for p, t := range taken {
		m.end(p)
		m.tenures[p], m.unannounced = t, append(m.unannounced, t)
	}
	m.interruptPoll()
	return nil
}

func (m *member) keysOf(fetched *kmsg.OffsetFetchResponse) (keys []schema.OffsetKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, topic := range fetched.Topics {
		for _, p := range topic.Partitions {
			keys = append(keys, schema.Offset{Feed: m.feedOf(topic.Topic), Position: partitionStart(p.Partition)}.Key())
		}
	}
	return keys
}

// tableError is a failure to read the table's offsets that no wait has mended.
type tableError struct{ error }

// startsOf has each partition read from where takeOver has decided.
func (m *member) startsOf(_ context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for topic, partitions := range offsets {
		for number := range partitions {
			if t := m.tenures[partition{topic, number}]; t == nil {
				return nil, fmt.Errorf("the group's offsets say nothing of partition %d of %s", number, topic)
			} else if t.next.Next < 0 {
				partitions[number] = kgo.NewOffset().AtStart()
			} else {
				partitions[number] = kgo.NewOffset().At(t.next.Next).WithEpoch(t.next.Epoch)
			}
		}
	}
	return offsets, nil
}

// keepReporting commits to Kafka what Tern has stored.
func (m *member) keepReporting(ctx context.Context) {
	for backoff.Sleep(ctx, reportEvery) == nil {
		_ = m.commit(ctx, uncommitted) // The next makes up for it, and Confirm reports what lasts.
	}
}

func uncommitted(_ partition, t *tenure) bool { return t.groupOffset() != t.committed }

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

// commit commits to Kafka the offsets of the partitions that are chosen. It succeeds if there are none, or if Kafka takes any.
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
	offset groupOffset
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
		if choose(p, t) {
			offset := kmsg.NewOffsetCommitRequestTopicPartition()
			offset.Partition, offset.Offset, offset.LeaderEpoch, offset.Metadata = p.number, t.next.Next, t.next.Epoch, new(t.metadata)
			sent[p], byTopic[p.topic] = sentOffset{t, t.groupOffset()}, append(byTopic[p.topic], offset)
		}
	}
	for topic, partitions := range byTopic {
		request.Topics = append(request.Topics, kmsg.OffsetCommitRequestTopic{Topic: topic, TopicID: m.topicIDs[topic], Partitions: partitions})
	}
	return request, sent, nil
}
