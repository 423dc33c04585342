package kafka

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/metrics"
)

const (
	lagEvery = 5 * time.Second
	// unknownLagEvery takes its place while the brokers answer, and the lag is not known.
	unknownLagEvery = 500 * time.Millisecond
)

// lag is one measurement of the whole group's.
type lag struct {
	by       *member
	isKnown  bool
	messages int64
	stalled  int64               // Of those, the ones in partitions that have waited at one offset since the measurement before.
	waiting  map[partition]int64 // The offsets of the partitions that have messages.
}

// watchLag asks the brokers, since a bridge that waits for the cluster fetches nothing and so would not see its lag grow.
func (s *Source) watchLag(ctx context.Context) {
	for {
		asking, cancel := context.WithTimeout(ctx, lagEvery)
		measured, err := s.member.Load().measureLag(asking, s.lag.Load())
		cancel()
		s.lag.Store(measured)
		if s.up.Store(err == nil); err != nil && ctx.Err() == nil {
			s.errorLog.Do(func() { s.Log.Warn("waiting for Kafka", "topics", s.Topics, "err", err) })
		}
		pause := lagEvery
		if err == nil && !measured.isKnown {
			pause = unknownLagEvery
		}
		if backoff.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// measureLag takes the last measurement, which may be nil.
func (m *member) measureLag(ctx context.Context, last *lag) (*lag, error) {
	if err := m.checkTopics(ctx, m.Topics); err != nil {
		return nil, err
	}
	admin := kadm.NewClient(m.prober.client)
	starts, startsErr := admin.ListStartOffsets(ctx, m.Topics...)
	committed, err := admin.FetchOffsets(ctx, m.Group)
	if errors.Is(err, kerr.GroupIDNotFound) {
		err = nil
	}
	ends, endsErr := admin.ListCommittedOffsets(ctx, m.Topics...)
	if err := cmp.Or(startsErr, err, endsErr, starts.Error(), ends.Error()); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	l := &lag{by: m, isKnown: m.awaited != nil && len(m.awaited) == 0, waiting: map[partition]int64{}}
	ends.Each(func(end kadm.ListedOffset) {
		p := partition{end.Topic, end.Partition}
		start, _ := starts.Lookup(end.Topic, end.Partition)
		inKafka, _ := committed.Lookup(end.Topic, end.Partition)
		next, isKnown := m.placeIn(p, inKafka)
		if next >= 0 && next < start.Offset {
			m.logGap(p, start.Offset-next)
		}
		if messages := end.Offset - max(start.Offset, next); messages > 0 {
			l.isKnown, l.messages, l.waiting[p] = l.isKnown && isKnown, l.messages+messages, next
			if before, waited := cmp.Or(last, new(lag)).waiting[p]; waited && before == next {
				l.stalled += messages
			}
		}
	})
	return l, nil
}

// placeIn returns the group's offset in a partition, or -1. Kafka's counts only if a bridge of this table has
// committed it: after a restore it stays ahead until one has taken the partition. It needs m.mu.
func (m *member) placeIn(p partition, inKafka kadm.OffsetResponse) (next int64, isKnown bool) {
	if t := m.tenures[p]; t != nil {
		return t.next.Next, true
	}
	offset := groupOffset{schema.Position{Next: inKafka.At}, inKafka.Metadata}
	if fieldOf(offset.metadata, ownerField) != m.Owner || differ(fieldOf(offset.metadata, topicIDField), m.topicIDs[p.topic].String()) || offset.isMoved() {
		return -1, false
	}
	return offset.Next, true
}

// knownLag returns nil unless the present member has measured it, and knows where the group is.
func (s *Source) knownLag() *lag {
	if l := s.lag.Load(); l != nil && l.isKnown && l.by == s.member.Load() {
		return l
	}
	return nil
}

// IsInStep reports whether the lag is known.
func (s *Source) IsInStep() bool { return s.knownLag() != nil }

func (s *Source) logGap(p partition, messages int64) {
	s.Log.Error("Kafka has deleted messages that the bridge had not committed: lengthen the topic's retention",
		"topic", p.topic, "partition", p.number, "messages", messages)
}

// Report gives the source's metrics to a scrape.
func (s *Source) Report(report metrics.Report) {
	report("tern_ingest_broker_up", "Whether the broker answers, and has the topics.", metrics.Flag(s.up.Load()))
	messages := math.NaN()
	if l := s.knownLag(); l != nil {
		messages = float64(l.messages)
	}
	report("tern_ingest_lag_messages", "Messages in the topics beyond the offsets that the group has committed.", messages)
	report("tern_ingest_stalled_messages", "Messages that wait in partitions whose offsets do not move.", float64(cmp.Or(s.lag.Load(), new(lag)).stalled))
}
