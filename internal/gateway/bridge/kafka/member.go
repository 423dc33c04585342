package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/model/schema"
)

// member is one life of a bridge in its group. Its client follows each topic under one ID, so a topic that is made again takes a new member.
type member struct {
	*Source
	client   *kgo.Client
	inflater inflater
	prober   prober
	stop     context.CancelFunc
	// fit ends when the member has to be replaced, and says why.
	fit    context.Context
	retire context.CancelCauseFunc

	large *kgo.ErrDecompressTooLarge // The batch at which the bridge must exit. Only receive uses it.

	hasLooked       atomic.Bool         // For rivals.
	dials           atomic.Int64        // Of client, to the brokers in disconnected. One that is put back has lost its connections.
	disconnected    sync.Map            // Has brokers' IDs as keys.
	received, acked atomic.Int64        // Batches.
	committing      *semaphore.Weighted // Keeps the commits in order.

	mu            sync.Mutex         // Guards the fields below, and those of the tenures.
	awaited       map[partition]bool // Those that it has been given, and has no tenure of yet. Nil before the first assignment.
	topicIDs      map[string]topicID
	clusterID     string // Kafka's.
	tenures       map[partition]*tenure
	unannounced   []*tenure // No batch has had their starts yet.
	interruptPoll func()    // Ends receive's wait for messages.
}

type partition struct {
	topic  string
	number int32
}

func (p partition) String() string { return fmt.Sprintf("partition %d of %s", p.number, p.topic) }

// tenure lasts from when a partition's offset is fetched until the partition is taken away.
type tenure struct {
	bridge.Tenure
	memberID string // That the partition was given to.
	feed     schema.Feed
	// next is the first message that has not been acknowledged. Tern has stored it, unless the tenure has just begun.
	next      schema.Position
	toCommit  groupOffset // What Kafka should have.
	committed groupOffset // What it has.
	isMoved   bool        // It begins at Kafka's offset, and not at the table's.
	isBlocked bool        // By a batch that is too large.

	read       schema.Position // After the last record that has been fetched.
	checkedAt  int64           // The member's dials when the log last had that record.
	isUnproven bool            // The partition's leader did not answer at the start, so no record may be taken.
}

func (t *tenure) commitAt(p schema.Position) bridge.Commit {
	return bridge.Commit{Offset: schema.Offset{Feed: t.feed, Position: p}, Tenure: &t.Tenure}
}

// join gives the source a new member.
func (s *Source) join() error {
	options, err := s.clientOptions()
	if err != nil {
		return err
	}
	maxBytes := cmp.Or(s.MaxBatchMiB, DefaultBatchMiB) << 20
	bounded, err := boundedDecompressor(maxBytes)
	if err != nil {
		return fmt.Errorf("--max-batch-mib must be from 1 to 2047: %w", err)
	}
	life, stop := context.WithCancel(s.life)
	m := &member{Source: s, stop: stop, committing: semaphore.NewWeighted(1), topicIDs: map[string]topicID{}, tenures: map[partition]*tenure{}}
	m.interruptPoll = func() {}
	m.inflater.bounded, m.inflater.maxBytes = bounded, maxBytes
	m.fit, m.retire = context.WithCancelCause(life)
	m.prober.inflater = &inflater{bounded: bounded, maxBytes: maxBytes, credit: 1} // With no hooks, that is never spent.
	if m.prober.client, err = kgo.NewClient(options...); err != nil {
		stop()
		return err
	}
	context.AfterFunc(life, m.prober.client.Close)
	options = append(options, kgo.ConsumeTopics(s.Topics...), kgo.WithContext(life), kgo.WithDecompressor(&m.inflater),
		kgo.WithHooks(m, &m.inflater, new(fetchSizer)))
	if s.Group != "" {
		options = append(options, kgo.ConsumerGroup(s.Group), kgo.SessionTimeout(sessionTimeout), kgo.HeartbeatInterval(heartbeatEvery),
			kgo.BlockRebalanceOnPoll(), // So a record is given the tenure that it was fetched in.
			kgo.DisableAutoCommit(), kgo.OnOffsetsFetched(m.takeOver), kgo.AdjustFetchOffsetsFn(m.startsOf),
			kgo.OnPartitionsAssigned(m.noteShare), kgo.OnPartitionsRevoked(m.handOver), kgo.OnPartitionsLost(m.forget))
	}
	if _, err := kgo.NewClient(options...); err != nil {
		stop()
		return err
	}
	s.member.Store(m)
	go m.keepReporting(life)
	return nil
}

// OnNewClient implements [kgo.HookNewClient], which comes before any other call from the client.
func (m *member) OnNewClient(client *kgo.Client) { m.client = client }

// noteShare is told of each assignment, even an empty one. takeOver follows if it has new partitions.
func (m *member) noteShare(ctx context.Context, client *kgo.Client, added map[string][]int32) {
	m.mu.Lock()
	if m.awaited == nil {
		m.awaited = map[partition]bool{}
	}
	for topic, numbers := range added {
		for _, number := range numbers {
			m.awaited[partition{topic, number}] = true
		}
	}
	m.mu.Unlock()
	m.lookForRivals(ctx, client)
}

// refusal returns why the member has retired, if a new one would fare no better.
func (m *member) refusal() error {
	why := context.Cause(m.fit)
	if _, isTables := errors.AsType[tableError](why); isTables || errors.Is(why, errRival) || errors.Is(why, errShared) || errors.Is(why, errUnproven) {
		return why
	}
	return nil
}

// receive fails if the member is no longer fit.
func (m *member) receive(ctx context.Context) (bridge.Batch, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.fit, cancel)()
	defer m.client.AllowRebalance()
	for ; ; m.client.AllowRebalance() {
		if m.large != nil {
			return bridge.Batch{}, m.stopAt(ctx, m.large)
		}
		dials := m.dials.Load()
		fetches, interrupted := m.poll(ctx)
		if slices.ContainsFunc(fetches.Errors(), func(f kgo.FetchError) bool { return errors.As(f.Err, &m.large) }) {
			// The error comes with the first of the records that precede the batch.
			fetches = append(fetches, m.client.PollFetches(nil)...) //nolint:staticcheck // With no context it takes only what is buffered.
		}
		for _, fetch := range fetches {
			for _, topic := range fetch.Topics {
				m.noteID(topic.Topic, topic.TopicID)
			}
		}
		m.checkFetched(ctx, fetches, dials)
		if err := errors.Join(ctx.Err(), m.fit.Err()); err != nil {
			return bridge.Batch{}, err
		}
		for _, failure := range fetches.Errors() {
			if errors.Is(failure.Err, kgo.ErrMaxDecompress) && m.large != nil {
				continue
			} else if isLasting(failure.Err) {
				return bridge.Batch{}, fmt.Errorf("reading %s from Kafka: %w", strings.Join(m.Topics, ", "), failure.Err)
			} else if !errors.Is(failure.Err, errInflated) && !errors.Is(failure.Err, context.Canceled) {
				m.errorLog.Do(func() {
					m.Log.Warn("reading from Kafka", "topic", failure.Topic, "partition", failure.Partition, "err", failure.Err)
				})
			}
		}
		if fetches.NumRecords() > 0 || m.large != nil || interrupted {
			return m.batchOf(fetches), nil
		}
	}
}

// poll waits for messages, or for a new tenure: its start must be stored even if no message comes.
func (m *member) poll(ctx context.Context) (_ kgo.Fetches, interrupted bool) {
	ctx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	m.mu.Lock()
	if m.interruptPoll = interrupt; len(m.unannounced) > 0 {
		interrupt()
	}
	m.mu.Unlock()
	return m.client.PollRecords(ctx, bridge.BatchMessages), ctx.Err() != nil
}

// stopAt fails for a batch only once all before it is committed, so that to skip it skips nothing else.
func (m *member) stopAt(ctx context.Context, large *kgo.ErrDecompressTooLarge) error {
	p := partition{large.Topic, large.Partition}
	isCommitted := func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		if t := m.tenures[p]; t != nil && t.isBlocked {
			return m.acked.Load() == m.received.Load() && !uncommitted(p, t)
		}
		m.retire(errors.New("a partition has moved while the bridge was stopping at a large batch"))
		return false
	}
	for m.Group != "" && !isCommitted() {
		if err := backoff.Sleep(ctx, reportEvery); err != nil {
			return err
		}
	}
	return fmt.Errorf("the batch at offset %d of %s, partition %d, takes over %d MiB once it is decompressed. It stays with the broker: "+
		"raise --max-batch-mib or, to skip it, move the group to offset %d in that partition alone",
		large.Offset, large.Topic, large.Partition, m.inflater.maxBytes>>20, large.NextOffset)
}

func (m *member) batchOf(fetches kgo.Fetches) bridge.Batch {
	m.mu.Lock()
	defer m.mu.Unlock()
	batch, ends := bridge.Batch{Messages: make([]bridge.Message, 0, fetches.NumRecords())}, map[*tenure]schema.Position{}
	for _, t := range m.unannounced {
		start := t.commitAt(t.next)
		start.IsMoved = t.isMoved
		batch.Starts, ends[t] = append(batch.Starts, start), t.next
	}
	m.unannounced = nil
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		t := m.tenures[partition{p.Topic, p.Partition}]
		if m.Group == "" {
			t = new(tenure)
		}
		if t == nil {
			return
		}
		if t.isBlocked = errors.Is(p.Err, kgo.ErrMaxDecompress); len(p.Records) == 0 {
			return
		}
		for _, r := range p.Records {
			if !r.Attrs.IsControl() {
				batch.Messages = append(batch.Messages, messageOf(r, &t.Tenure))
			}
		}
		t.read = positionAfter(p.Records[len(p.Records)-1])
		batch.Ends, ends[t] = append(batch.Ends, t.commitAt(t.read)), t.read
	})
	m.received.Add(1)
	batch.Ack = func() {
		m.acknowledge(ends)
		m.acked.Add(1)
	}
	messages := batch.Messages
	batch.Through = func(n int) ([]bridge.Commit, func()) { return m.through(messages[:n], ends) }
	return batch
}

// through implements [bridge.Batch.Through], for some messages of a batch that has these tenures.
func (m *member) through(messages []bridge.Message, tenures map[*tenure]schema.Position) (commits []bridge.Commit, ack func()) {
	last, ends := map[*bridge.Tenure]*bridge.Message{}, map[*tenure]schema.Position{}
	for i := range messages {
		last[messages[i].Tenure] = &messages[i]
	}
	for t := range tenures {
		if l := last[&t.Tenure]; l != nil {
			ends[t] = schema.Position{Partition: l.Partition, Next: l.Offset + 1, Epoch: l.Epoch, Sum: sumOf(l.Time, l.Key, l.Value)}
			commits = append(commits, t.commitAt(ends[t]))
		}
	}
	return commits, func() { m.acknowledge(ends) }
}

func (m *member) acknowledge(ends map[*tenure]schema.Position) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for t, end := range ends {
		if t.HasEnded() { // Its messages have been left to the successor.
			continue
		}
		if t.next = end; !t.isUnproven {
			t.toCommit = m.groupOffsetAt(t.feed.Topic, end, m.Owner)
		}
	}
}

func messageOf(r *kgo.Record, in *bridge.Tenure) bridge.Message {
	return bridge.Message{
		Topic: r.Topic, Value: r.Value, Key: r.Key, Time: r.Timestamp, Partition: r.Partition, Offset: r.Offset, Epoch: r.LeaderEpoch, Tenure: in,
	}
}

// closeTenures lets the round in progress finish, so that the partitions' next owner repeats none of it. Later messages are left.
func (m *member) closeTenures(ctx context.Context, chosen func(partition) bool) {
	var closed []*tenure
	m.mu.Lock()
	for p, t := range m.tenures {
		if chosen(p) {
			t.Close()
			closed = append(closed, t)
		}
	}
	m.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, handOverGrace)
	defer cancel()
	for _, t := range closed {
		for !t.HasEnded() {
			if backoff.Sleep(ctx, 5*time.Millisecond) != nil {
				m.Log.Warn("partitions are given up amid a round, which their next owner writes again")
				return
			}
		}
	}
}

func (m *member) handOver(ctx context.Context, client *kgo.Client, revoked map[string][]int32) {
	if len(revoked) == 0 {
		return
	}
	m.closeTenures(ctx, func(p partition) bool { return slices.Contains(revoked[p.topic], p.number) })
	if err := m.commit(ctx, uncommitted); err != nil {
		m.Log.Warn("Kafka has not been told the last offsets, so it may show too much lag", "err", err)
	}
	m.forget(ctx, client, revoked)
}

func (m *member) forget(_ context.Context, _ *kgo.Client, lost map[string][]int32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for topic, numbers := range lost {
		for _, number := range numbers {
			m.end(partition{topic, number})
		}
	}
}

func (m *member) forgetAll() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for p := range m.tenures {
		m.end(p)
	}
}

// end needs m.mu.
func (m *member) end(p partition) {
	delete(m.awaited, p)
	if t := m.tenures[p]; t != nil {
		t.End()
		delete(m.tenures, p)
	}
}

// leave hands all the partitions over.
func (m *member) leave() {
	defer m.forgetAll()
	defer m.stop()
	defer time.AfterFunc(closeGrace, m.stop).Stop()
	m.client.CloseAllowingRebalance()
}
