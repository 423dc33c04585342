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
	"github.com/terntables/tern/internal/observe/metrics"
)

const lagEvery = 5 * time.Second

// watchLag asks the brokers, since a bridge that waits for the cluster fetches nothing and so would not see its lag grow.
func (s *Source) watchLag(ctx context.Context) {
	for {
		asking, cancel := context.WithTimeout(ctx, lagEvery)
		err := s.measureLag(asking)
		cancel()
		if s.up.Store(err == nil); err != nil && ctx.Err() == nil {
			s.errorLog.Do(func() { s.Log.Warn("waiting for Kafka", "topics", s.Topics, "err", err) })
		}
		if backoff.Sleep(ctx, lagEvery) != nil {
			return
		}
	}
}

func (s *Source) measureLag(ctx context.Context) error {
	m := s.member.Load()
	if err := m.checkTopics(ctx, s.Topics); err != nil {
		return err
	}
	admin := kadm.NewClient(m.client)
	starts, startsErr := admin.ListStartOffsets(ctx, s.Topics...)
	committed, err := admin.FetchOffsets(ctx, s.Group)
	if errors.Is(err, kerr.GroupIDNotFound) {
		err = nil
	}
	ends, endsErr := admin.ListCommittedOffsets(ctx, s.Topics...)
	if err := cmp.Or(startsErr, err, endsErr, starts.Error(), ends.Error()); err != nil {
		return err
	}
	var lag int64
	ends.Each(func(end kadm.ListedOffset) {
		start, _ := starts.Lookup(end.Topic, end.Partition)
		next, begun := committed.Lookup(end.Topic, end.Partition)
		if m.isForeign(end.Topic, next.Metadata) {
			next.At = -1
		}
		if lag += max(0, end.Offset-max(start.Offset, next.At)); begun && next.At >= 0 && next.At < start.Offset {
			s.logGap(partition{end.Topic, end.Partition}, start.Offset-next.At)
		}
	})
	s.lag.Store(new(float64(lag)))
	return nil
}

func (s *Source) logGap(p partition, messages int64) {
	s.Log.Error("Kafka has deleted messages that the bridge had not committed: lengthen the topic's retention",
		"topic", p.topic, "partition", p.number, "messages", messages)
}

// Report gives the source's metrics to a scrape.
func (s *Source) Report(report metrics.Report) {
	report("tern_ingest_broker_up", "Whether the broker answers, and has the topics.", metrics.Flag(s.up.Load()))
	report("tern_ingest_lag_messages", "Messages in the topics beyond the offsets that the group has committed.", *cmp.Or(s.lag.Load(), new(math.NaN())))
}
