// Package kafka is a bridge's source of messages from Apache Kafka, as a member of a consumer group.
package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/gateway/bridge"
)

const (
	// sessionTimeout is how long the partitions of a bridge that was killed go unread. Brokers allow no less than 6 s by default.
	sessionTimeout = 10 * time.Second
	heartbeatEvery = time.Second
	// commitEvery is the most work that a kill makes another bridge repeat.
	commitEvery = time.Second
	// fetchBytes, before decompression, are buffered for each broker.
	fetchBytes = 4 << 20
	// closeGrace is for the last commit, and for leaving the group.
	closeGrace = 3 * time.Second
)

// Options say what to read.
type Options struct {
	Brokers, Topics []string
	// Group has the offsets. With none, the topics are read from their start, and nothing is committed.
	Group string

	TLS                           *tls.Config
	Username, Password, Mechanism string
	Log                           *slog.Logger
}

// Source reads the partitions that its group gives it.
type Source struct {
	Options
	client *kgo.Client
	stop   context.CancelFunc

	received, acked atomic.Int64 // Batches.

	mu sync.Mutex
	// tenures counts how often each partition has been taken away. What was read in an earlier
	// tenure is not committed, since that could set the offset of its new owner back.
	tenures map[partition]int

	lag      atomic.Pointer[float64] // Nil until it is known.
	up       atomic.Bool
	errorLog rate.Sometimes
}

type partition struct {
	topic  string
	number int32
}

// Open returns once a broker has answered.
func Open(ctx context.Context, o Options) (*Source, error) {
	s := &Source{Options: o, tenures: map[partition]int{}, errorLog: rate.Sometimes{Interval: 10 * time.Second}}
	options, err := s.clientOptions()
	if err != nil {
		return nil, err
	}
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	s.stop = stop
	if s.client, err = kgo.NewClient(append(options, kgo.WithContext(life))...); err != nil {
		stop()
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, bridge.StartTimeout)
	defer cancel()
	var why error // An attempt that was cut short says less than the one before.
	if backoff.While(ctx, func(err error) bool { return !isLasting(err) }, func() error {
		if err := s.client.Ping(ctx); why == nil || ctx.Err() == nil {
			why = err
		}
		return why
	}) != nil {
		stop()
		s.client.Close()
		return nil, fmt.Errorf("cannot use Kafka at %s: %w", strings.Join(o.Brokers, ","), why)
	}
	if s.up.Store(true); o.Group != "" {
		go s.watchLag(life)
	}
	return s, nil
}

func (s *Source) clientOptions() ([]kgo.Opt, error) {
	options := []kgo.Opt{
		kgo.SeedBrokers(s.Brokers...), kgo.ClientID("tern"), kgo.DialTLSConfig(s.TLS),
		kgo.ConsumeTopics(s.Topics...), kgo.FetchMaxBytes(fetchBytes), kgo.MetadataMinAge(time.Second),
		kgo.FetchMaxWait(500 * time.Millisecond),          // A partition that is newly assigned waits for the fetch in progress.
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), // A repeat does no harm, and a gap would.
		// The marks that end transactions are kept so that the offsets pass them, and the lag reaches zero.
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(),
	}
	if s.Group != "" {
		options = append(options, kgo.ConsumerGroup(s.Group), kgo.SessionTimeout(sessionTimeout), kgo.HeartbeatInterval(heartbeatEvery),
			kgo.AutoCommitMarks(), kgo.AutoCommitInterval(commitEvery), kgo.OnPartitionsRevoked(s.handOver), kgo.OnPartitionsLost(s.forget))
	}
	if s.Username == "" {
		return options, nil
	}
	mechanism := map[string]sasl.Mechanism{
		"plain":         plain.Auth{User: s.Username, Pass: s.Password}.AsMechanism(),
		"scram-sha-256": scram.Auth{User: s.Username, Pass: s.Password}.AsSha256Mechanism(),
		"scram-sha-512": scram.Auth{User: s.Username, Pass: s.Password}.AsSha512Mechanism(),
	}[strings.ToLower(s.Mechanism)]
	if mechanism == nil {
		return nil, fmt.Errorf("--sasl must be plain, scram-sha-256 or scram-sha-512, and not %q", s.Mechanism)
	}
	return append(options, kgo.SASL(mechanism)), nil
}

// isLasting reports whether only a person can mend a failure.
func isLasting(err error) bool {
	for _, lasting := range []error{
		kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.IllegalSaslState, kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed,
		kerr.InvalidTopicException, kerr.InvalidGroupID, kerr.InvalidSessionTimeout, kerr.InconsistentGroupProtocol,
	} {
		if errors.Is(err, lasting) {
			return true
		}
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return untrusted
}

// Receive implements [bridge.Source].
func (s *Source) Receive(ctx context.Context) (bridge.Batch, error) {
	for {
		fetches := s.client.PollRecords(ctx, bridge.BatchMessages)
		if err := ctx.Err(); err != nil {
			return bridge.Batch{}, err
		}
		for _, failure := range fetches.Errors() {
			if isLasting(failure.Err) {
				return bridge.Batch{}, fmt.Errorf("reading %s from Kafka: %w", strings.Join(s.Topics, ", "), failure.Err)
			}
			s.errorLog.Do(func() {
				s.Log.Warn("reading from Kafka", "topic", failure.Topic, "partition", failure.Partition, "err", failure.Err)
			})
		}
		if fetches.NumRecords() > 0 {
			return s.batchOf(fetches), nil
		}
	}
}

// position is where a batch ends in a partition.
type position struct {
	partition
	tenure int
	next   kgo.EpochOffset
}

func (s *Source) batchOf(fetches kgo.Fetches) bridge.Batch {
	messages := make([]bridge.Message, 0, fetches.NumRecords())
	var ends []position
	s.received.Add(1)
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		if len(p.Records) == 0 {
			return
		}
		for _, r := range p.Records {
			if !r.Attrs.IsControl() {
				messages = append(messages, bridge.Message{Topic: r.Topic, Value: r.Value, Key: r.Key, Time: r.Timestamp, Partition: r.Partition, Offset: r.Offset})
			}
		}
		last, at := p.Records[len(p.Records)-1], partition{p.Topic, p.Partition}
		s.mu.Lock()
		defer s.mu.Unlock()
		ends = append(ends, position{at, s.tenures[at], kgo.EpochOffset{Epoch: last.LeaderEpoch, Offset: last.Offset + 1}})
	})
	return bridge.Batch{Messages: messages, Ack: func() { s.mark(ends) }}
}

// mark lets the next commit pass a batch.
func (s *Source) mark(ends []position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, end := range ends {
		if s.tenures[end.partition] == end.tenure {
			s.client.MarkCommitOffsets(map[string]map[int32]kgo.EpochOffset{end.topic: {end.number: end.next}})
		}
	}
	s.acked.Add(1)
}

// handOver first lets the batches under way finish, so that the next owner repeats none. If the cluster is down, it does not wait for it.
func (s *Source) handOver(ctx context.Context, client *kgo.Client, revoked map[string][]int32) {
	if len(revoked) == 0 {
		return
	}
	for received, began := s.received.Load(), time.Now(); s.acked.Load() < received && time.Since(began) < bridge.StopGrace && ctx.Err() == nil; {
		time.Sleep(5 * time.Millisecond)
	}
	s.forget(ctx, client, revoked)
	if err := client.CommitMarkedOffsets(ctx); err != nil {
		s.Log.Warn("the last offsets are not committed, so their messages will be written again", "err", err)
	}
}

func (s *Source) forget(_ context.Context, _ *kgo.Client, lost map[string][]int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for topic, numbers := range lost {
		for _, number := range numbers {
			s.tenures[partition{topic, number}]++
		}
	}
}

// Close commits what has been acknowledged, and leaves the group. Nothing more may be acknowledged.
func (s *Source) Close() {
	s.acked.Store(s.received.Load())
	defer s.stop()
	defer time.AfterFunc(closeGrace, s.stop).Stop()
	s.client.Close()
}
