// Package kafka is a bridge's source of messages from Apache Kafka, as a member of a consumer group.
// The offsets that count are kept in Tern. Those that it commits to Kafka follow them, for the tools that watch a group's lag.
package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	// sessionTimeout is how long the partitions of a bridge that was killed go unread. Brokers allow no less than 6 s by default.
	sessionTimeout = 10 * time.Second
	heartbeatEvery = time.Second
	// reportEvery is the least time between two reports to Kafka of the offsets that Tern has stored.
	reportEvery = 100 * time.Millisecond
	// fetchWait is how long a broker holds a fetch that finds nothing. A partition that is newly assigned waits for the fetch in progress.
	fetchWait = 500 * time.Millisecond
	// fetchBytes, before decompression, are buffered for each broker.
	fetchBytes = 4 << 20
	// maxAnswerBytes lets through a message that is too large for a cell, so that the bridge can say which it is.
	maxAnswerBytes = 128 << 20
	// DefaultBatchMiB does the same for a compressed one.
	DefaultBatchMiB = maxAnswerBytes >> 20
	// handOverGrace is how long a partition is kept for the round in progress. The client gives a rebalance 60 s.
	handOverGrace = 45 * time.Second
	// closeGrace is for the last commit, and for leaving the group.
	closeGrace = 3 * time.Second
)

// Options say what to read.
type Options struct {
	Brokers, Topics []string
	// Group shares out the partitions. With none, the topics are read from their start, and nothing is committed.
	Group string
	// IsDefault says that Group is the table's default one.
	IsDefault bool
	// Layout and Letters are digests of the bridge's mapping and of its dead letters' table. They keep apart bridges
	// that have one group by default, and would each get a part of the messages. Letters is empty if the group was chosen.
	Layout, Letters string
	// MaxBatchMiB bounds a producer's batch once it is decompressed. Zero means DefaultBatchMiB.
	MaxBatchMiB int
	// TrustOffsets has Kafka's offsets believed where the table has none, and its own after a loss, though it may lack the messages before them.
	TrustOffsets bool
	// Owner is what [bridge.Bridge.PrepareOffsets] returns, and TakeOffsets is [bridge.Bridge.TakeOffsets].
	Owner       string
	TakeOffsets func(context.Context, []schema.OffsetKey) (schema.Offsets, error)

	TLS                           *tls.Config
	Username, Password, Mechanism string
	Log                           *slog.Logger
}

// Source reads the partitions that its group gives it.
type Source struct {
	Options
	member atomic.Pointer[member] // Only Receive replaces it.
	life   context.Context
	stop   context.CancelFunc

	lag      atomic.Pointer[lag] // Nil unless it has been measured.
	up       atomic.Bool
	errorLog rate.Sometimes
}

// Open returns once a broker has answered, and the bridge has looked for rivals.
func Open(ctx context.Context, o Options) (*Source, error) {
	s := &Source{Options: o, errorLog: rate.Sometimes{Interval: 10 * time.Second}}
	s.life, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	if err := s.join(); err != nil {
		s.stop()
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, bridge.StartTimeout)
	defer cancel()
	if why := reachAny(ctx, s.member.Load().client.SeedBrokers()); why != nil {
		s.stop()
		s.Close()
		return nil, fmt.Errorf("cannot use Kafka at %s: %w", strings.Join(o.Brokers, ","), why)
	}
	if err := s.member.Load().awaitLook(ctx); err != nil {
		s.Close()
		return nil, err
	}
	if s.up.Store(true); o.Group != "" {
		go s.watchLag(s.life)
	}
	return s, nil
}

// reachAny asks the brokers side by side, so that one which is silent does not use up the others' time.
func reachAny(ctx context.Context, brokers []*kgo.Broker) (why error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(brokers))
	for _, broker := range brokers {
		go func() { answers <- reach(ctx, broker) }()
	}
	for range brokers {
		err := <-answers
		if err == nil {
			return nil
		} else if why == nil || isLasting(err) {
			why = err
		}
	}
	return why
}

func reach(ctx context.Context, broker *kgo.Broker) error {
	var why error // An attempt that was cut short says less than the one before.
	return backoff.While(ctx, func(err error) bool { return !isLasting(err) }, func() error {
		if _, err := broker.Request(ctx, &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{}}); why == nil || ctx.Err() == nil {
			why = err
		}
		return why
	})
}

func (s *Source) clientOptions() ([]kgo.Opt, error) {
	options := []kgo.Opt{
		kgo.SeedBrokers(s.Brokers...), kgo.ClientID(s.clientID()), kgo.Dialer(s.dial), kgo.BrokerMaxReadBytes(maxAnswerBytes),
		kgo.FetchMaxBytes(fetchBytes), kgo.MetadataMinAge(time.Second),
		kgo.MetadataMaxAge(lagEvery), // So soon is a new partition found.
		kgo.FetchMaxWait(fetchWait),
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), // That is right after retention. If it goes back instead, checkFetched sees that.
		// The marks that end transactions are kept so that the offsets pass them, and the lag reaches zero.
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(),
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
	return untrusted || errors.Is(err, kgo.ErrMaxDecompress) || isTooLarge(err)
}

// isTooLarge reports whether an answer had over maxAnswerBytes. The client has no type for that.
func isTooLarge(err error) bool {
	return err != nil && strings.Contains(err.Error(), "invalid large response size")
}

// Receive implements [bridge.Source].
func (s *Source) Receive(ctx context.Context) (bridge.Batch, error) {
	for {
		m := s.member.Load()
		batch, err := m.receive(ctx)
		if err == nil || ctx.Err() != nil || m.fit.Err() == nil {
			return batch, err
		}
		if why := m.refusal(); why != nil {
			return batch, why
		}
		s.Log.Warn("joining the group anew", "why", context.Cause(m.fit))
		if m.closeTenures(ctx, func(partition) bool { return true }); ctx.Err() != nil {
			return batch, ctx.Err()
		}
		m.leave()
		if err := s.join(); err != nil {
			return batch, err
		}
	}
}

// Confirm implements [bridge.Subscription]. Kafka takes a commit only from a member of the group's present generation.
// A heartbeat would not do: a coordinator that has been replaced may still answer one.
func (s *Source) Confirm(ctx context.Context) error {
	return backoff.While(ctx, func(err error) bool { return !isLasting(err) }, func() error {
		m := s.member.Load()
		err := m.commit(ctx, oneOfEachTopic())
		if err != nil && m.fit.Err() != nil {
			m.forgetAll()
		} else if err != nil && ctx.Err() == nil && !errors.Is(err, kerr.RebalanceInProgress) && !errors.Is(err, kerr.IllegalGeneration) {
			s.errorLog.Do(func() { s.Log.Warn("waiting for Kafka to confirm the bridge's partitions", "err", err) })
		}
		return err
	})
}

// Close commits what has been acknowledged, and leaves the group. Nothing more may be acknowledged.
func (s *Source) Close() {
	defer s.stop()
	s.member.Load().leave()
}
