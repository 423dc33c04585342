package ingest

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bridge/kafka"
	"github.com/terntables/tern/internal/model/schema"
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
	from, err := kafka.Open(ctx, kafka.Options{
		Brokers: []string{broker.addr}, Topics: []string{"fleet"}, Group: "g", Log: slog.New(slog.DiscardHandler),
		TakeOffsets: func(context.Context, []schema.OffsetKey) (schema.Offsets, error) { return schema.Offsets{}, nil },
	})
	testkit.Check(t, err)
	defer from.Close()
	next := map[int32]int64{}
	for got := 0; got < messages; {
		batch, err := from.Receive(ctx)
		testkit.Check(t, err)
		if got == 0 && len(batch.Messages) > 0 && heap()-before > 80 {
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

// B1102.
func TestBugBridgesWithOtherMappingsShareNoNamedGroup(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{partitions: 2}), newSmallRig(t)
	command := kafka.command() + " --group g"
	first := r.bridge("%s", command)
	r.send(kafka.publish, "a", 20, "a")
	first.until("the first writes", func() bool { return first.written() == 20 })
	other := strings.Replace(command, "{device}#{time}", "{time}#{device}", 1)
	r.tern("%s --timeout 1m", other).exits(1, "a --group of its own")
	r.send(kafka.publish, "b", 20, "b")
	first.until("the first goes on", func() bool { return first.written() == 40 })
	first.stop()
	r.send(kafka.publish, "c", 20, "c")
	r.writesJust(20, other)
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

// BenchmarkKafkaQuota has a bridge restart with a backlog, under a quota that allows about 23,000 messages in the two minutes.
func BenchmarkKafkaQuota(b *testing.B) {
	for _, batchBytes := range []int32{16 << 10, 1_000_000} {
		b.Run(fmt.Sprint("batches of ", batchBytes), func(b *testing.B) {
			kafka, r := startKafka(b, kafkaOptions{partitions: 8}), newRig(b, local.Options{Servers: 1})
			r.tern("table create readings r").exits(0)
			kafka.client = kafka.newClient(kgo.ProducerBatchMaxBytes(batchBytes))
			publish := func(prefix string, count int) {
				messages := make([]message, count)
				for i := range messages {
					messages[i] = reading(fmt.Sprint(prefix, i), nine, `"`+noise(1000)+`"`)
				}
				testkit.Check(b, kafka.publish(b.Context(), messages...))
			}
			command := kafka.command() + " --group g"
			bridge := r.bridge("%s", command)
			publish("earlier", 8000)
			bridge.until("all is committed", func() bool { return kafka.committed("g") == 8000 })
			bridge.stop()
			publish("backlog", 40000)
			_, err := kadm.NewClient(kafka.client).AlterClientQuotas(b.Context(), []kadm.AlterClientQuotaEntry{
				{Entity: kadm.ClientQuotaEntity{{Type: "client-id"}}, Ops: []kadm.AlterClientQuotaOp{{Key: "consumer_byte_rate", Value: 200_000}}},
			})
			testkit.Check(b, err)
			time.Sleep(time.Second) // For the broker to hear of it.
			bridge = r.bridge("%s", command)
			time.Sleep(2 * time.Minute)
			b.ReportMetric(float64(bridge.written()), "messages")
			b.ReportMetric(float64(strings.Count(bridge.output(), "UNKNOWN_MEMBER_ID")), "evictions")
		})
	}
}
