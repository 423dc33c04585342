package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	// probesAtOnce may each hold a producer's batch.
	probesAtOnce = 4
	// Kafka takes these for timestamps that name a log's ends.
	latestOffset, earliestOffset = -1, -2
)

// prober asks partitions' leaders about their logs. Its client does not queue behind the consumer's fetches, so commits and measurements use that too.
type prober struct {
	client   *kgo.Client
	inflater *inflater
	// asksAll has each broker asked for the leaders, since one that is cut off from its controller still names the old ones.
	asksAll bool
}

// askLeaders calls ask for each partition that has a leader, and returns the failures.
func askLeaders[T any](ctx context.Context, p prober, questions map[partition]T,
	ask func(context.Context, partition, T, partitionLog) error,
) map[partition]error {
	if len(questions) == 0 {
		return nil
	}
	partitions := slices.Collect(maps.Keys(questions))
	leaders, err := p.leadersOf(ctx, partitions)
	results := parallel.Map(probesAtOnce, partitions, func(at partition) error {
		if err != nil {
			return err
		} else if leaders[at] == nil {
			return kerr.LeaderNotAvailable
		}
		return ask(ctx, at, questions[at], leaders[at])
	})
	failures := map[partition]error{}
	for i, err := range results {
		if err != nil {
			failures[partitions[i]] = err
		}
	}
	return failures
}

func (p prober) leadersOf(ctx context.Context, partitions []partition) (map[partition]*leader, error) {
	request, asked := kmsg.NewPtrMetadataRequest(), map[string]bool{}
	for _, at := range partitions {
		if !asked[at.topic] {
			asked[at.topic], request.Topics = true, append(request.Topics, kmsg.MetadataRequestTopic{Topic: &at.topic})
		}
	}
	answer, err := request.RequestWith(ctx, p.client)
	if err != nil {
		return nil, err
	}
	topics := answer.Topics
	if p.asksAll {
		ctx, cancel := context.WithTimeout(ctx, lagEvery)
		defer cancel()
		said := parallel.Map(max(1, len(answer.Brokers)), answer.Brokers, func(b kmsg.MetadataResponseBroker) []kmsg.MetadataResponseTopic {
			own := *request // A request keeps the version in which it is sent.
			if answer, err := own.RequestWith(ctx, p.client.Broker(int(b.NodeID))); err == nil {
				return answer.Topics
			}
			return nil
		})
		topics = append(topics, slices.Concat(said...)...)
	}
	return p.latestLeaders(topics), nil
}

// latestLeaders takes what some brokers have said. A partition whose latest epoch has no leader is left out.
func (p prober) latestLeaders(topics []kmsg.MetadataResponseTopic) map[partition]*leader {
	leaders, silent := map[partition]*leader{}, new(sync.Map)
	for _, topic := range topics {
		for _, part := range topic.Partitions {
			at := partition{*cmp.Or(topic.Topic, new("")), part.Partition}
			if known := leaders[at]; known == nil || part.LeaderEpoch > known.epoch {
				leaders[at] = &leader{prober: p, partition: at, topicID: topic.TopicID, broker: part.Leader, epoch: part.LeaderEpoch, silent: silent}
			}
		}
	}
	maps.DeleteFunc(leaders, func(_ partition, l *leader) bool { return l.broker < 0 })
	return leaders
}

// leader implements partitionLog.
type leader struct {
	prober
	partition
	topicID       topicID
	broker, epoch int32
	silent        *sync.Map // The errors of the brokers that have not answered, by their IDs. Each is waited for once, and not for each partition.
}

var errNoPartition = errors.New("the broker's answer names no partition")

func (l *leader) request(ctx context.Context, request kmsg.Request) (kmsg.Response, error) {
	if err, isSilent := l.silent.Load(l.broker); isSilent {
		return nil, err.(error)
	}
	answer, err := l.client.Broker(int(l.broker)).Request(ctx, request)
	if err != nil && !isTooLarge(err) {
		l.silent.Store(l.broker, err)
	}
	return answer, err
}

func (l *leader) bounds(ctx context.Context) (start, end int64, err error) {
	if start, err = l.offsetAt(ctx, earliestOffset); err == nil {
		end, err = l.offsetAt(ctx, latestOffset)
	}
	return start, end, err
}

func (l *leader) offsetAt(ctx context.Context, timestamp int64) (int64, error) {
	request, part := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition()
	part.Partition, part.Timestamp = l.number, timestamp
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: l.topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{part}}}
	answer, err := l.request(ctx, request)
	if err != nil {
		return -1, err
	}
	for _, topic := range answer.(*kmsg.ListOffsetsResponse).Topics {
		for _, part := range topic.Partitions {
			return part.Offset, kerr.ErrorForCode(part.ErrorCode)
		}
	}
	return -1, errNoPartition
}

// positionAt fetches one byte, for which a broker gives the whole batch that has the record.
func (l *leader) positionAt(ctx context.Context, next int64) (schema.Position, error) {
	lacking := schema.Position{Partition: l.number, Next: next, Epoch: -1}
	if next <= 0 {
		return lacking, nil
	}
	request, part := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	part.Partition, part.FetchOffset, part.PartitionMaxBytes = l.number, next-1, 1
	request.MinBytes, request.MaxWaitMillis, request.SessionEpoch = 1, int32(fetchWait.Milliseconds()), -1
	request.Topics = []kmsg.FetchRequestTopic{{Topic: l.topic, TopicID: l.topicID, Partitions: []kmsg.FetchRequestTopicPartition{part}}}
	answer, err := l.request(ctx, request)
	for err == nil && isThrottled(answer.(*kmsg.FetchResponse)) { // The client waits for as long as the broker says.
		answer, err = l.request(ctx, request)
	}
	if isTooLarge(err) { // An operator may have skipped that message.
		return lacking, nil
	} else if err != nil {
		return lacking, err
	}
	topics := answer.(*kmsg.FetchResponse).Topics
	if len(topics) == 0 || len(topics[0].Partitions) == 0 {
		return lacking, errNoPartition
	}
	fetched := &topics[0].Partitions[0]
	if err := kerr.ErrorForCode(fetched.ErrorCode); err != nil && !errors.Is(err, kerr.OffsetOutOfRange) && !errors.Is(err, kerr.CorruptMessage) {
		return lacking, err
	}
	// A batch that cannot be read counts as lacking. It may be the one that an operator has skipped.
	options := kgo.ProcessFetchPartitionOpts{KeepControlRecords: true, Offset: next - 1, Topic: l.topic, Partition: l.number}
	if read, _ := kgo.ProcessFetchPartition(options, fetched, l.inflater, nil); len(read.Records) > 0 && read.Records[0].Offset == next-1 {
		return positionAfter(read.Records[0]), nil
	}
	return lacking, nil
}

// isThrottled reports whether a quota has emptied an answer.
func isThrottled(answer *kmsg.FetchResponse) bool {
	return answer.ThrottleMillis > 0 && len(answer.Topics) == 0
}

func (l *leader) endOf(ctx context.Context, epoch int32) (end int64, isOver bool, _ error) {
	request, part := kmsg.NewPtrOffsetForLeaderEpochRequest(), kmsg.NewOffsetForLeaderEpochRequestTopicPartition()
	if offered, err := l.offers(ctx, request.Key(), 2); !offered { // Earlier versions do not say which epoch they answer for.
		return -1, false, err
	}
	part.Partition, part.LeaderEpoch = l.number, epoch
	request.ReplicaID = -1
	request.Topics = []kmsg.OffsetForLeaderEpochRequestTopic{{Topic: l.topic, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{part}}}
	answer, err := l.request(ctx, request)
	if err != nil {
		return -1, false, err
	}
	for _, topic := range answer.(*kmsg.OffsetForLeaderEpochResponse).Topics {
		for _, part := range topic.Partitions {
			return part.EndOffset, epoch < l.epoch, kerr.ErrorForCode(part.ErrorCode)
		}
	}
	return -1, false, errNoPartition
}

// offers reports whether the broker has a call, in a version or later. The protocol lets it lack any.
func (l *leader) offers(ctx context.Context, key, version int16) (bool, error) {
	request := kmsg.NewPtrApiVersionsRequest()
	request.ClientSoftwareName, request.ClientSoftwareVersion = "tern", "0"
	answer, err := l.request(ctx, request)
	if err != nil {
		return false, err
	}
	versions := answer.(*kmsg.ApiVersionsResponse)
	if err := kerr.ErrorForCode(versions.ErrorCode); err != nil {
		return false, fmt.Errorf("asking for the broker's calls: %w", err)
	}
	return slices.ContainsFunc(versions.ApiKeys, func(k kmsg.ApiVersionsResponseApiKey) bool { return k.ApiKey == key && k.MaxVersion >= version }), nil
}
