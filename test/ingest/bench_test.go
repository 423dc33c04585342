package ingest

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bridge/mqtt"
)

// Each benchmark is one run, whatever b.N is, so give -benchtime 1x. A message has ten fields, and every row is checked at the end.
var (
	readings     = flag.Int("readings", 5_000_000, "how many a benchmark of throughput sends; a twentieth of that over MQTT")
	seconds      = flag.Int("seconds", 15, "how long a benchmark of latency publishes")
	clusterCores = flag.String("cluster-cpus", "0-11", "the cores of the cluster")
	commandCores = flag.String("command-cpus", "12-15", "the cores of the bridge or the import")
	brokerCores  = flag.String("broker-cpus", "16-21", "the cores of the broker")
)

const publishers, mqttFraction = 8, 20

func newBenchRig(b *testing.B) *rig {
	r := newRig(b, local.Options{CPUs: *clusterCores})
	r.cores = *commandCores
	var cuts [][]byte
	for i := 1; i < 24; i++ {
		cuts = append(cuts, fmt.Appendf(nil, "truck-%05d", i*100_000/24))
	}
	testkit.Check(b, r.client.CreateTable(b.Context(), tern.Schema{Name: table, Families: []tern.Family{{Name: "r", Rule: tern.Rule{MaxAge: 365 * 24 * time.Hour}}}}, cuts...))
	b.ReportMetric(0, "ns/op")
	return r
}

// flood publishes as fast as the broker confirms.
func (r *rig) flood(f fleet, messages int, newPublisher func() publisher) {
	const batch = 500
	var group errgroup.Group
	for i := range publishers {
		publish := newPublisher()
		group.Go(func() (err error) {
			for from := i * batch; from < messages && err == nil; from += publishers * batch {
				err = publish(r.Context(), f.messages(from, min(batch, messages-from))...)
			}
			return err
		})
	}
	testkit.Check(r, group.Wait())
}

func reportRate(b *testing.B, messages int, began time.Time) {
	b.ReportMetric(float64(messages)/time.Since(began).Seconds(), "readings/s")
}

func (r *rig) reportBridge(b *testing.B, bridge runningBridge, f fleet, messages int, began time.Time) {
	bridge.until("all is written", func() bool { return bridge.written() >= messages })
	reportRate(b, messages, began)
	usage := meter.Processes{bridge.Cmd.Process.Pid}.Usage()
	b.ReportMetric(usage.CPUSeconds*1e6/float64(messages), "cpu-µs/reading")
	b.ReportMetric(usage.PeakBytes/(1<<20), "peak-MiB")
	bridge.stop()
	testkit.Equal(b, "the rows", r.countRows(f, messages), messages)
}

// BenchmarkKafkaBacklog is timed from the start of the bridge.
func BenchmarkKafkaBacklog(b *testing.B) {
	for _, partitions := range []int32{12, 1} {
		b.Run(fmt.Sprint("partitions=", partitions), func(b *testing.B) {
			kafka, r := startKafka(b, kafkaOptions{cores: *brokerCores, partitions: partitions}), newBenchRig(b)
			f := r.newFleet(0)
			r.flood(f, *readings, func() publisher { return kafka.publish })
			began := time.Now()
			r.reportBridge(b, r.bridge("%s", kafka.command()), f, *readings, began)
		})
	}
}

// BenchmarkMQTTBacklog times a bridge that returns to a long queue, which has been through a restart of the broker.
func BenchmarkMQTTBacklog(b *testing.B) {
	mosquitto, r, messages := startMosquitto(b, *brokerCores, ""), newBenchRig(b), *readings/mqttFraction
	r.bridge("%s", mosquitto.command()).stop()
	f := r.newFleet(0)
	r.flood(f, messages, mosquitto.publisher)
	mosquitto.stop()
	mosquitto.restart()
	began := time.Now()
	r.reportBridge(b, r.bridge("%s", mosquitto.command()), f, messages, began)
}

// BenchmarkMQTTFlood compares the bridge with two subscribers that store nothing.
func BenchmarkMQTTFlood(b *testing.B) {
	messages := *readings / mqttFraction
	b.Run("bridge", func(b *testing.B) {
		mosquitto, r := startMosquitto(b, *brokerCores, ""), newBenchRig(b)
		bridge, f, began := r.bridge("%s", mosquitto.command()), r.newFleet(0), time.Now()
		r.flood(f, messages, mosquitto.publisher)
		r.reportBridge(b, bridge, f, messages, began)
	})
	b.Run("discard", func(b *testing.B) {
		mosquitto, r := startMosquitto(b, *brokerCores, ""), &rig{TB: b}
		source, err := mqtt.Open(b.Context(), mqtt.Options{Addr: mosquitto.addr, Filters: []string{"fleet/+"}, Log: slog.New(slog.DiscardHandler)})
		testkit.Check(b, err)
		defer source.Close()
		var subscriber errgroup.Group
		subscriber.Go(func() error {
			for left := messages; left > 0; {
				batch, err := source.Receive(b.Context())
				if err != nil {
					return err
				}
				batch.Ack()
				left -= len(batch.Messages)
			}
			return nil
		})
		began := time.Now()
		r.flood(r.newFleet(0), messages, mosquitto.publisher)
		testkit.Check(b, subscriber.Wait())
		reportRate(b, messages, began)
	})
	b.Run("mosquitto_sub", func(b *testing.B) {
		mosquitto, r := startMosquitto(b, *brokerCores, "log_type subscribe\n"), &rig{TB: b}
		subscriber := start(b, *commandCores, b.TempDir(), nil, "sh", "-c",
			fmt.Sprintf("exec mosquitto_sub -L mqtt://%s/fleet/+ -V 5 -q 1 -D connect receive-maximum 8192 -C %d >/dev/null", mosquitto.addr, messages))
		subscriber.until("it has subscribed", func() bool { return mosquitto.says("fleet/+") })
		began := time.Now()
		r.flood(r.newFleet(0), messages, mosquitto.publisher)
		subscriber.exits(0)
		reportRate(b, messages, began)
	})
}

// BenchmarkLatency publishes every 2 ms, and times one message of each turn from when it was due until a read finds its row.
func BenchmarkLatency(b *testing.B) {
	b.Run("kafka-50000", func(b *testing.B) {
		kafka := startKafka(b, kafkaOptions{cores: *brokerCores, partitions: 12})
		measureLatency(b, kafka.command(), 50_000, func() publisher { return kafka.publish })
	})
	b.Run("mqtt-10000", func(b *testing.B) {
		mosquitto := startMosquitto(b, *brokerCores, "")
		measureLatency(b, mosquitto.command(), 10_000, mosquitto.publisher)
	})
}

func measureLatency(b *testing.B, command string, perSecond int, newPublisher func() publisher) {
	const turnsPerSecond, warmUpTurns = 500, 1500 // The group forms, and Java compiles.
	r := newBenchRig(b)
	bridge, f, began := r.bridge("%s", command), r.newFleet(0), time.Now()
	turns, batch := warmUpTurns+*seconds*turnsPerSecond, perSecond/turnsPerSecond
	waits := make([]time.Duration, turns)
	ctx, cancel := context.WithTimeout(b.Context(), timeout)
	defer cancel()
	var group errgroup.Group
	for i := range publishers {
		publish := newPublisher()
		group.Go(func() (err error) {
			for turn := i; turn < turns && err == nil; turn += publishers {
				due := began.Add(time.Duration(turn) * time.Second / turnsPerSecond)
				time.Sleep(time.Until(due))
				err = publish(ctx, f.messages(turn*batch, batch)...)
				group.Go(func() error {
					for device, at, _ := f.reading(turn*batch + batch - 1); ; time.Sleep(time.Millisecond + time.Since(due)/20) {
						if row, err := r.client.Table(table).Get(ctx, keyOf(device, at)); err != nil || len(row.Cells) > 0 {
							waits[turn] = time.Since(due)
							return err
						}
					}
				})
			}
			return err
		})
	}
	testkit.Check(b, group.Wait())
	waits = slices.Sorted(slices.Values(waits[warmUpTurns:]))
	for unit, at := range map[string]int{"p50-ms": len(waits) / 2, "p99-ms": len(waits) * 99 / 100, "worst-ms": len(waits) - 1} {
		b.ReportMetric(waits[at].Seconds()*1000, unit)
	}
	bridge.until("all is written", func() bool { return bridge.written() >= turns*batch })
	testkit.Equal(b, "the rows", r.countRows(f, turns*batch), turns*batch)
}

// BenchmarkImport times the whole command.
func BenchmarkImport(b *testing.B) {
	b.Run("fields=5", func(b *testing.B) { measureImport(b, 2, 5) })
	b.Run("fields=10", func(b *testing.B) { measureImport(b, 0, len(columns)) })
}

func measureImport(b *testing.B, firstColumn, endColumn int) {
	files := &rig{TB: b, dir: b.TempDir()}
	f := files.newFleet(0)
	f.first, f.end = firstColumn, endColumn
	var writers sync.WaitGroup
	writers.Go(func() {
		files.writeLines("in.csv", "device,time,"+strings.Join(columns[f.first:f.end], ",")+"\n", func(seq int) string {
			device, at, values := f.reading(seq)
			return device + "," + at.Format(time.RFC3339Nano) + "," + strings.Join(values[f.first:f.end], ",")
		})
	})
	writers.Go(func() { files.writeLines("in.jsonl", "", func(seq int) string { return string(f.message(seq).value) }) })
	writers.Wait()
	for _, format := range []string{"csv", "jsonl", "csv.gz", "parquet"} {
		b.Run(format, func(b *testing.B) {
			switch format {
			case "csv.gz":
				start(b, "", files.dir, nil, "gzip", "-1kf", "in.csv").exits(0)
			case "parquet":
				(&rig{TB: b, dir: files.dir}).duckDB(`COPY (SELECT * REPLACE (time::TIMESTAMPTZ AS time, lat::DECIMAL(7, 5) AS lat,
					lon::DECIMAL(7, 5) AS lon, seq::BIGINT AS seq) FROM read_csv('in.csv', all_varchar = true)) TO 'in.parquet'`)
			}
			r, began := newBenchRig(b), time.Now()
			command := r.tern("import readings %s --key {device}#{time}", filepath.Join(files.dir, "in."+format))
			command.exits(0)
			reportRate(b, *readings, began)
			b.ReportMetric((command.Cmd.ProcessState.UserTime()+command.Cmd.ProcessState.SystemTime()).Seconds()*1e6/float64(*readings), "cpu-µs/reading")
			testkit.Equal(b, "the rows", r.countRows(f, *readings), *readings)
		})
	}
}

// BenchmarkExport times the whole command, on the cluster's cores. Its readings are in sorted files.
func BenchmarkExport(b *testing.B) {
	r := newBenchRig(b)
	f := r.newFleet(0)
	r.writeLines("in.jsonl", "", func(seq int) string { return string(f.message(seq).value) })
	r.tern("import readings in.jsonl --key {device}#{time}").exits(0)
	r.tern("compact readings").exits(0)
	r.cores = *clusterCores
	for _, file := range []string{"wide.parquet --wide", "wide.csv --wide", "wide.jsonl --wide", "cells.parquet"} {
		b.Run(strings.Fields(file)[0], func(b *testing.B) {
			began := time.Now()
			command := r.tern("export readings %s", file)
			command.exits(0, fmt.Sprint(*readings*len(columns), " cells"))
			reportRate(b, *readings, began)
			b.ReportMetric((command.Cmd.ProcessState.UserTime()+command.Cmd.ProcessState.SystemTime()).Seconds()*1e6/float64(*readings), "cpu-µs/reading")
		})
	}
}

func (r *rig) writeLines(name, header string, line func(seq int) string) {
	file, err := os.Create(filepath.Join(r.dir, name))
	testkit.Check(r, err)
	out := bufio.NewWriter(file)
	_, _ = out.WriteString(header) // Flush has the error.
	for seq := range *readings {
		_, _ = out.WriteString(line(seq) + "\n")
	}
	testkit.Check(r, out.Flush())
	testkit.Check(r, file.Sync())
	testkit.Check(r, file.Close())
}
