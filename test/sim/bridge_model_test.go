package sim

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/schema"
)

// correctedTopic has few keys in each partition, so that most messages correct an earlier one. A message's value is its offset.
type correctedTopic struct {
	bridge *bridge.Bridge
	luck   *rand.Rand
	rest   time.Duration // The most between two batches.
	// One batch in so many finds that its partition has been taken away and given back. Zero is never.
	rebalanceOneIn int

	log      [fedPartitions][]string // The key of each message. A bad one has none.
	next     fedOffsets
	tenures  [fedPartitions]*bridge.Tenure
	received atomic.Int64                // Messages.
	made     [fedPartitions]atomic.Int64 // The length of each log.
	ending   atomic.Bool                 // It makes no new messages.
}

func (c *correctedTopic) Confirm(context.Context) error { return nil }

func (c *correctedTopic) commit(p int) []bridge.Commit {
	at := schema.Offset{Feed: schema.Feed{Topic: "fleet"}, Position: schema.Position{Partition: int32(p), Next: c.next[p]}}
	return []bridge.Commit{{Offset: at, Tenure: c.tenures[p]}}
}

func (c *correctedTopic) Receive(ctx context.Context) (batch bridge.Batch, _ error) {
	if err := backoff.Sleep(ctx, between(c.luck, time.Millisecond, c.rest)); err != nil {
		return batch, err
	}
	p := c.luck.IntN(fedPartitions)
	if c.tenures[p] != nil && c.rebalanceOneIn > 0 && !c.ending.Load() && c.luck.IntN(c.rebalanceOneIn) == 0 {
		c.tenures[p].End()
		c.tenures[p] = nil
	}
	if c.tenures[p] == nil {
		stored, err := c.bridge.TakeOffsets(ctx, []schema.OffsetKey{c.commit(p)[0].Key()})
		if err != nil {
			return batch, err
		}
		c.tenures[p], c.next[p] = new(bridge.Tenure), fedOffsetsOf(stored)[p]
		batch.Starts = c.commit(p)
	}
	for range 1 + c.luck.IntN(8) {
		if c.next[p] == int64(len(c.log[p])) && c.ending.Load() {
			break
		} else if c.next[p] == int64(len(c.log[p])) {
			key := fmt.Sprintf("%d-%d-%d", c.luck.IntN(9), p, c.luck.IntN(3))
			c.log[p] = append(c.log[p], pick(c.luck, append(slices.Repeat([]string{key}, 19), "")))
		}
		value := []byte("bad")
		if key := c.log[p][c.next[p]]; key != "" {
			value = fmt.Appendf(nil, `{"id":%q,"time":"2020-01-01T00:00:00Z","v":"%d"}`, key, c.next[p])
		}
		batch.Messages = append(batch.Messages, bridge.Message{
			Topic: "fleet", Partition: int32(p), Offset: c.next[p], Time: time.Now(), Value: value, Tenure: c.tenures[p],
		})
		c.next[p]++
	}
	c.made[p].Store(int64(len(c.log[p])))
	c.received.Add(int64(len(batch.Messages)))
	batch.Ends, batch.Ack = c.commit(p), func() {}
	return batch, nil
}

func (tr *trial) startBridge(topic *correctedTopic) (stop func()) {
	ctx := tr.within(serviceLimit)
	tr.must(tr.admin.CreateTable(ctx, tern.Schema{Name: fedTable, Families: oneFamily}, []byte("3"), []byte("6")))
	c, err := tr.connect(ctx)
	tr.must(err)
	layout, err := mapping.New("{id}", "time", "", mapping.Times{})
	tr.must(err)
	layout.SetCase(mapping.KeepCase) // As in modelTopic.feed.
	topic.bridge, err = bridge.New(tr.ctx, bridge.Options{Client: c, Table: fedTable, Mapping: layout, DeadLetters: "letters", Log: slog.New(slog.DiscardHandler)})
	tr.must(err)
	tr.must(topic.bridge.PrepareDeadLetters(ctx))
	_, err = topic.bridge.PrepareOffsets(ctx)
	tr.must(err)
	return tr.inBackground(func(ctx context.Context) {
		if err := topic.bridge.Run(ctx, topic); err != nil {
			tr.t.Errorf("the bridge has ended: %v", err)
		}
	})
}

// bridged is what the cluster had: first the offsets, and then the rows and letters.
type bridged struct {
	offsets fedOffsets
	values  map[string]int64
	letters map[string]bool // By partition and offset.
}

func (tr *trial) readBridged(ctx context.Context) (b bridged, _ error) {
	stored, err := tr.admin.KafkaOffsets(ctx, fedTable)
	if err != nil {
		return b, err
	}
	b = bridged{fedOffsetsOf(stored), map[string]int64{}, map[string]bool{}}
	for row, err := range tr.admin.Table(fedTable).Scan(ctx, tern.All()) {
		if err != nil {
			return b, err
		}
		if b.values[string(row.Key)], err = strconv.ParseInt(string(row.Cells[0].Value), 10, 64); err != nil {
			return b, err
		}
	}
	for row, err := range tr.admin.Table("letters").Scan(ctx, tern.All()) {
		if err != nil {
			return b, err
		}
		where, _, _ := strings.Cut(string(row.Key), "#")
		b.letters[where] = true
	}
	return b, nil
}

// requireBelowOffsets requires that each message below its partition's offset has been written or corrected, or is a letter.
func (tr *trial) requireBelowOffsets(topic *correctedTopic, b bridged) {
	for p, next := range b.offsets {
		for offset, key := range topic.log[p][:next] {
			value, has := b.values[key]
			if key == "" && !b.letters[fmt.Sprintf("fleet/%d/%012d", p, offset)] || key != "" && (!has || value < int64(offset)) {
				tr.must(fmt.Errorf("partition %d is committed up to %d, and lacks message %d: its key %q has %d", p, next, offset, key, value))
			}
		}
	}
}

// finishBridge requires that the bridge comes to the end of the topic. Each key then has its last value.
func (tr *trial) finishBridge(topic *correctedTopic, stop func(), seen ...bridged) {
	topic.ending.Store(true)
	time.Sleep(time.Second)
	tr.eventually(repairLimit, func(ctx context.Context) error {
		b, err := tr.readBridged(ctx)
		for p := 0; p < fedPartitions && err == nil; p++ {
			if b.offsets[p] < topic.made[p].Load() {
				err = fmt.Errorf("partition %d is committed up to %d of %d", p, b.offsets[p], topic.made[p].Load())
			}
		}
		if err == nil {
			seen = append(seen, b)
		}
		return err
	})
	stop()
	for _, b := range seen {
		tr.requireBelowOffsets(topic, b)
	}
}

func TestABridgeKeepsEachRowInOrderAndCommitsOnlyWhatIsWritten(t *testing.T) {
	withSomeSeeds(t, 128, func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 1))
		simulate(t, someSetting(r, seed), func(tr *trial) {
			topic := &correctedTopic{luck: fork(r), rest: 60 * time.Millisecond, rebalanceOneIn: pick(r, []int{0, 30, 200})}
			stop := tr.startBridge(topic)
			var seen []bridged
			chores := fork(r)
			stopLooking := tr.inBackground(func(ctx context.Context) { tr.keepDoingChores(ctx, chores, happened) }, func(ctx context.Context) {
				for backoff.Sleep(ctx, 300*time.Millisecond) == nil {
					if b, err := tr.readBridged(ctx); err == nil {
						seen = append(seen, b)
					}
				}
			})
			for range 4 {
				time.Sleep(between(r, 0, time.Second))
				f := pick(r, append(faults[:commonFaults:commonFaults], fault{"flaky steps", flakySteps}))
				tr.inflict(f, between(r, time.Millisecond, 6*time.Second), fork(r), happened)()
			}
			stopLooking()
			tr.finishBridge(topic, stop, seen...)
			happened.add("messages", int(topic.received.Load()))
		})
	}, "messages")
}
