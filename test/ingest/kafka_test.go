package ingest

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bridge/kafka"
)

// noise does not compress.
func noise(length int) string {
	raw := make([]byte, length)
	_, _ = rand.Read(raw)
	return base64.StdEncoding.EncodeToString(raw)[:length]
}

// committed sums a group's offsets.
func (k *kafkaBroker) committed(group string) (sum int) {
	offsets, _ := kadm.NewClient(k.client).FetchOffsets(k.Context(), group)
	offsets.Each(func(o kadm.OffsetResponse) { sum += max(int(o.At), 0) })
	return sum
}

// inherit commits an offset as 0.1.0 did, and returns the command of a bridge that finds it.
func (k *kafkaBroker) inherit(group string, offset int64) (command string) {
	old := kadm.Offsets{"fleet": {0: {Topic: "fleet", At: offset, LeaderEpoch: -1, Metadata: "tern-8d1f6c0e-52b7-4a39-9c11-07e5b2a4d6f3"}}}
	k.until("the offset is committed", func() bool { return kadm.NewClient(k.client).CommitAllOffsets(k.Context(), group, old) == nil })
	return k.command() + " --timeout 2m --group " + group
}

func (k *kafkaBroker) remakeTopic() {
	admin := kadm.NewClient(k.client)
	_, err := admin.DeleteTopic(k.Context(), "fleet")
	testkit.Check(k, err)
	k.until("the topic is made again", func() bool {
		_, err := admin.CreateTopic(k.Context(), 1, 1, nil, "fleet")
		return err == nil
	})
	k.until("the broker has the new topic", func() bool {
		k.client = k.newClient()
		ends, err := kadm.NewClient(k.client).ListEndOffsets(k.Context(), "fleet")
		end, found := ends.Lookup("fleet", 0)
		return err == nil && found && end.Err == nil && end.Offset == 0
	})
}

// B219 and B286.
func TestBugATopicThatIsMadeAgainOrGrowsIsReadWhole(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	command := kafka.command() + " --group g"
	b := r.bridge("%s", command)
	r.send(kafka.publish, "a", 100, "a")
	b.until("all is committed", func() bool { return kafka.committed("g") == 100 })
	b.stop()

	t.Log("the bridge's last commit reaches Kafka after the topic has been made again")
	late, err := kadm.NewClient(kafka.client).FetchOffsets(t.Context(), "g")
	testkit.Check(t, err)
	kafka.remakeTopic()
	r.send(kafka.publish, "b", 150, "b")
	testkit.Check(t, kadm.NewClient(kafka.client).CommitAllOffsets(t.Context(), "g", late.Offsets()))
	b = r.bridge("%s", command)
	b.until("all is committed", func() bool { return kafka.committed("g") == 150 })
	testkit.Equal(t, "the rows of the second topic", r.having("b"), 150)

	t.Log("the topic is made again under a running bridge")
	kafka.remakeTopic()
	r.send(kafka.publish, "c", 200, "c")
	b.until("the third topic is written", func() bool { return r.having("c") == 200 })

	t.Log("it gets another partition")
	_, err = kadm.NewClient(kafka.client).CreatePartitions(t.Context(), 1, "fleet")
	testkit.Check(t, err)
	kafka.until("the partition takes a message", func() bool {
		record := &kgo.Record{Partition: 1, Value: reading("d", nine, `"d"`).value}
		return kafka.newClient(kgo.RecordPartitioner(kgo.ManualPartitioner())).ProduceSync(t.Context(), record).FirstErr() == nil
	})
	b.until("that is written", func() bool { return r.having("d") == 1 })
}

// B267. The backlog has 400 MB, and fits one fetch.
func TestBugACompressedBacklogIsInflatedALittleAtATime(t *testing.T) {
	broker := startKafka(t, kafkaOptions{partitions: 4})
	broker.client = broker.newClient(kgo.ProducerBatchCompression(kgo.ZstdCompression()))
	const messages = 4000
	value, backlog := []byte(strings.Repeat("0", 100_000)), []message(nil)
	for i := range messages {
		backlog = append(backlog, message{fmt.Sprint(i), value})
	}
	testkit.Check(t, broker.publish(t.Context(), backlog...))
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // Pools take two.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc >> 20)
	}
	before := heap()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	from, err := kafka.Open(ctx, kafka.Options{Brokers: []string{broker.addr}, Topics: []string{"fleet"}, Group: "g", Log: slog.New(slog.DiscardHandler)})
	testkit.Check(t, err)
	defer from.Close()
	next := map[int32]int64{}
	for got := 0; got < messages; {
		batch, err := from.Receive(ctx)
		testkit.Check(t, err)
		if got == 0 && heap()-before > 80 {
			t.Errorf("the first fetch takes %d MiB", heap()-before)
		}
		for _, m := range batch.Messages {
			testkit.Equal(t, "the offset", m.Offset, next[m.Partition])
			next[m.Partition], got = m.Offset+1, got+1
		}
	}
}

// B326.
func TestBugBridgesWithOtherMappingsShareNoDefaultGroup(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{partitions: 2}), newSmallRig(t)
	first := r.bridge("%s", kafka.command())
	r.send(kafka.publish, "a", 20, "a")
	first.until("the first writes", func() bool { return first.written() == 20 })
	other := strings.Replace(kafka.command(), "{device}#{time}", "{time}#{device}", 1)
	r.tern("%s --timeout 1m", other).exits(1, "a --group of its own")
	r.send(kafka.publish, "b", 20, "b")
	first.until("the first goes on", func() bool { return r.having("b") == 20 })
	first.stop()
	r.tern("%s --dead-letters others --timeout 1m", other).exits(1, "a --group of its own")

	r.send(kafka.publish, "c", 20, "c")
	r.bridge("%s", other).until("a mended mapping takes the group over", func() bool { return r.having("c") == 20 })
}

// B335.
func TestBugABridgeStartsThoughItsFirstBrokerIsSilent(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	silent, err := net.Listen("tcp", testkit.Addr(t))
	testkit.Check(t, err)
	defer func() { _ = silent.Close() }()
	b := r.bridge("%s --group g", strings.Replace(kafka.command(), kafka.addr, silent.Addr().String()+","+kafka.addr, 1))
	r.send(kafka.publish, "a", 1, "a")
	b.until("it writes", func() bool { return b.written() == 1 })
}

// B419. Each batch is under Kafka's default limit of 1 MB.
func TestBugABatchThatWouldSwellPastTheBridgesMemoryIsRefusedAndStays(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	producer := kafka.newClient(kgo.ProducerBatchCompression(kgo.ZstdCompression()), kgo.ManualFlushing(),
		kgo.ProducerBatchMaxBytes(200<<20), kgo.BrokerMaxWriteBytes(256<<20))
	r.send(kafka.publish, "before", 1, "x")
	padded := append(reading("padded", nine, `"x"`).value, strings.Repeat(" ", 1<<20)...)
	for range 140 {
		producer.Produce(t.Context(), &kgo.Record{Value: padded}, nil)
	}
	testkit.Check(t, producer.Flush(t.Context()))
	r.tern("%s --timeout 2m", kafka.command()).exits(1, "offset 1", "--max-batch-mib")
	r.bridge("%s --max-batch-mib 150", kafka.command()).until("the batch is written", func() bool { return r.having("x") == 2 })
}

// B477.
func TestBugToSkipALargeBatchSkipsNothingElse(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	const before = 5000 // For several polls.
	r.send(kafka.publish, "before", before, "x")
	producer := kafka.newClient(kgo.ProducerBatchCompression(kgo.ZstdCompression()), kgo.ProducerBatchMaxBytes(8<<20))
	testkit.Check(t, producer.ProduceSync(t.Context(), &kgo.Record{Value: make([]byte, 5<<20)}).FirstErr())
	r.send(kafka.publish, "after", 1, "last")
	command := kafka.command() + " --group g --max-batch-mib 4 --timeout 2m"
	for range 2 { // The second has nothing before the batch.
		r.tern("%s", command).exits(1, fmt.Sprint("move the group to offset ", before+1))
		testkit.Equal(t, "the rows at the exit", r.having("x"), before)
		testkit.Equal(t, "the committed offset", kafka.committed("g"), before)
	}
	past := kadm.Offsets{"fleet": {0: {Topic: "fleet", At: before + 1, LeaderEpoch: -1}}}
	kafka.until("the group is moved", func() bool { return kadm.NewClient(kafka.client).CommitAllOffsets(t.Context(), "g", past) == nil })
	r.bridge("%s", command).until("it is past the batch", func() bool { return r.having("last") == 1 })
}

// B425. The offsets are as 0.1.0 commits them, with its member ID for metadata.
func TestBugAnOffsetThatNamesNoTopicCountsOnlyIfTheTableBearsItOut(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	inherit := kafka.inherit
	r.send(kafka.publish, "a", 3, "draft")
	r.send(kafka.publish, "a", 3, "a")
	r.tern("%s", inherit("earlier", 2)).exits(1, "it lacks the message", "--trust-offsets", "a new --group")
	r.tern("%s", inherit("longer", 7)).exits(1, "the partition ends at 6")
	b := r.bridge("%s", inherit("new", 0))
	b.until("all is written", func() bool { return r.having("a") == 3 })
	b.stop()

	r.send(kafka.publish, "b", 1, "b")
	goesOn := func(command string) {
		b := r.bridge("%s", command)
		b.until("it writes", func() bool { return b.written() > 0 })
		b.stop("Wrote 1 message.")
	}
	goesOn(inherit("upgraded", 6))
	r.tern("delete readings a0" + nineInKey).exits(0)
	command := inherit("deleted", 6)
	r.tern("%s", command).exits(1, "it lacks the message at fleet/0/000000000003")
	goesOn(command + " --trust-offsets")
	testkit.Equal(t, "the rows that were not deleted", r.having("a"), 2)
}

// B582. The table keeps each device's latest state. The puts stand for another partition's messages.
func TestBugAnOffsetCountsThoughItsMessagesAreSupersededOrBad(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newRig(t, local.Options{Servers: 1})
	r.tern("table create readings r:versions=1").exits(0)
	const later = "2027-01-08T10:00:00Z"
	inherit := func(offset int64) string {
		return strings.Replace(kafka.inherit(rand.Text(), offset), "#{time}", " --time time", 1)
	}
	messages := []message{{"a", []byte("ping")}, {"a", fmt.Appendf(nil, `{"device":"a","time":%q,"rare":1}`, nine)}}
	for i := range 150 {
		messages = append(messages, reading("a", nine, i))
	}
	testkit.Check(t, kafka.publish(t.Context(), append(messages, reading("new", nine, 1))...))
	refuses := func(offset int64, why string) { r.tern("%s", inherit(offset)).exits(1, why) }
	goesOn := func(offset int64) {
		b := r.bridge("%s", inherit(offset))
		b.until("it writes", func() bool { return b.written() > 0 })
		b.stop()
	}
	refuses(1, "fleet/0/000000000000 is bad, and has no dead letter")
	r.tern("put readings a r:v=newer --timestamp %s", later).exits(0)
	refuses(152, "it lacks the message at fleet/0/000000000001") // The last 100 are superseded, and prove nothing.
	r.tern("put readings a r:rare=newer --timestamp %s", later).exits(0)
	refuses(152, "has no dead letter")
	goesOn(0)
	goesOn(1)
	goesOn(152)
}

// B608, B609 and B582. The table lacks the first message, as it would that of a topic which was made again.
func TestBugOnlyStoredCellsProveAnOffset(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newRig(t, local.Options{Servers: 1})
	r.tern("table create readings r:(versions=1)or(age=175200h)").exits(0)
	r.tern("put readings a r:v=newer --timestamp 2027-01-08T10:00:00Z").exits(0)
	inherit := func(offset int) string {
		return strings.Replace(kafka.inherit(rand.Text(), int64(offset)), "#{time}", " --time time", 1)
	}
	messages := []message{reading("first", nine, 1)}
	add := func(times int, m message) (offset int) {
		messages = append(messages, slices.Repeat([]message{m}, times)...)
		return len(messages)
	}
	superseded := reading("a", nine, 1)
	afterExpired := add(100, reading("old", "2001-01-08T09:00:00Z", 1))
	add(99, superseded)
	afterLetter := add(1, message{"a", []byte("ping")})
	afterRepeat := add(1, reading("b", nine, 1))
	end := add(1000, superseded)
	testkit.Check(t, kafka.publish(t.Context(), messages...))
	writeFrom := func(offset int) {
		b := r.bridge("%s --trust-offsets", inherit(offset))
		b.until("all is written", func() bool { return b.written() >= end-offset-101 })
		b.stop()
	}
	writeFrom(1)
	r.tern("%s", inherit(afterExpired)).exits(1, "--trust-offsets")
	for _, offset := range []int{afterLetter, afterRepeat} {
		r.tern("%s", inherit(offset)).exits(1, "it lacks the message at fleet/0/000000000000")
	}
	r.tern("%s", inherit(end)).exits(1, "the last 100 messages prove nothing", "--trust-offsets")

	writeFrom(0)
	r.send(kafka.publish, "new", 1, "new")
	p := r.tern("%s", inherit(end))
	eventually(t, "it writes or refuses", func() bool { return p.says("prove nothing") || r.having("new") == 1 })
	if r.having("new") == 0 {
		testkit.KnownBug(t, 582)("the bridge refuses a sound offset: %s", p.output())
	}
}
