package kafka

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"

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
		feed.TopicID = noTopicID + m.clusterID
	}
	return feed
}

// groupOffsetAt needs m.mu. Kafka keeps offsets by a topic's name and a group's, so the metadata says which topic and table they are for.
// It repeats the offset, which shows a tool that moves the group and keeps the metadata.
func (m *member) groupOffsetAt(topic string, at schema.Position, owner string) groupOffset {
	at.Sum = 0
	return groupOffset{at, url.Values{topicIDField: {m.topicIDs[topic].String()}, ownerField: {owner}, nextField: {fmt.Sprint(at.Next)}}.Encode()}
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
	answer, err := request.RequestWith(ctx, m.prober.client)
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
	taken, claims, err := m.claimAll(stored, fetched)
	if err == nil {
		err = m.proveAll(ctx, taken, claims)
	}
	if err != nil && ctx.Err() == nil {
		m.retire(err)
	}
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for p, t := range taken {
		// Kafka's offset must keep its meaning until Tern has stored it, and is evidence until the start is proven.
		if t.read, t.toCommit = t.next, t.committed; !t.isUnproven && !t.isMoved {
			t.toCommit = m.groupOffsetAt(p.topic, t.next, noOwner)
		}
		m.end(p)
		m.tenures[p], m.unannounced = t, append(m.unannounced, t)
	}
	m.interruptPoll()
	return nil
}

// claimAll decides where the tenures should begin, by the table's offsets and the group's.
func (m *member) claimAll(stored schema.Offsets, fetched *kmsg.OffsetFetchResponse) (map[partition]*tenure, map[partition]claim, error) {
	memberID, _ := m.client.GroupMetadata()
	starter, taken, claims := starter{stored, m.Owner, m.TrustOffsets}, map[partition]*tenure{}, map[partition]claim{}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, topic := range fetched.Topics {
		if _, known := m.topicIDs[topic.Topic]; !known { // If it gets an ID, noteID has the member replaced before it reads anything.
			m.topicIDs[topic.Topic] = topicID{}
		}
		for _, p := range topic.Partitions {
			t := &tenure{memberID: memberID, feed: m.feedOf(topic.Topic), checkedAt: m.dials.Load()}
			t.feed.Loss, t.feed.Trusting = stored.Loss, m.TrustOffsets
			t.committed = groupOffset{schema.Position{Partition: p.Partition, Next: p.Offset, Epoch: p.LeaderEpoch}, *cmp.Or(p.Metadata, new(""))}
			c, err := starter.claimOf(t.feed, t.committed)
			if err != nil {
				return nil, nil, err
			}
			at := partition{topic.Topic, p.Partition}
			t.next, t.isUnproven, t.isMoved = c.at, c.at.Next >= 0, c.isKafkas
			taken[at], claims[at] = t, c
		}
	}
	return taken, claims, nil
}

// proveAll holds the claims against Kafka's logs. A partition whose leader does not answer stays unproven, and holds up no other for long.
func (m *member) proveAll(ctx context.Context, taken map[partition]*tenure, claims map[partition]claim) error {
	left, prober := maps.Clone(claims), m.prober
	for pause, began := new(backoff.Backoff), time.Now(); ; {
		failures := askLeaders(ctx, prober, left, func(ctx context.Context, p partition, c claim, log partitionLog) error {
			at, start, err := c.prove(ctx, log)
			switch {
			case err != nil:
				return err
			case at.Next < c.at.Next:
				m.Log.Warn("Kafka has lost messages that the bridge had read, so it goes on where they began",
					"topic", p.topic, "partition", p.number, "messages", c.at.Next-at.Next)
			case at.Next < start:
				m.logGap(p, start-at.Next)
			}
			taken[p].next, taken[p].isUnproven = at, false
			return nil
		})
		maps.DeleteFunc(left, func(p partition, _ claim) bool { return failures[p] == nil })
		why := slices.Collect(maps.Values(failures))
		if doubt := slices.IndexFunc(why, func(err error) bool { return errors.Is(err, errUnproven) }); doubt >= 0 && prober.asksAll {
			return why[doubt]
		} else if doubt >= 0 {
			prober.asksAll = true
			continue
		}
		if len(left) == 0 || ctx.Err() != nil {
			return ctx.Err()
		} else if time.Since(began) > lagEvery || pause.Wait(ctx) != nil {
			m.Log.Warn("the offsets of some partitions cannot be checked yet, so those wait", "partitions", len(left), "err", why[0])
			return ctx.Err()
		}
	}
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
				partitions[number] = kgo.NewOffset().At(t.next.Next)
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

func uncommitted(_ partition, t *tenure) bool { return t.toCommit != t.committed }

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
	// A client sends to a broker in turn. So the consumer's would hold this up for as long as a quota holds its next fetch.
	answer, err := request.RequestWith(ctx, m.prober.client)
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
			offset.Partition, offset.Offset, offset.LeaderEpoch, offset.Metadata = p.number, t.toCommit.Next, t.toCommit.Epoch, new(t.toCommit.metadata)
			sent[p], byTopic[p.topic] = sentOffset{t, t.toCommit}, append(byTopic[p.topic], offset)
		}
	}
	for topic, partitions := range byTopic {
		request.Topics = append(request.Topics, kmsg.OffsetCommitRequestTopic{Topic: topic, TopicID: m.topicIDs[topic], Partitions: partitions})
	}
	return request, sent, nil
}
