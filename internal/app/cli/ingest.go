package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/net/netutil"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/node/logqueue"
	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/observe/metrics"
)

func (a *app) ingestCommand() *cobra.Command {
	return parentCommand(&cobra.Command{
		Use:   "ingest",
		Short: "Write the JSON messages of Kafka or MQTT to a table",
		Long: `Write the JSON messages of a broker to a table, until stopped.

A message is acknowledged only once its row is durable, and one that is delivered again
overwrites itself. A bad one is set aside, with its reason, in the table TABLE-dead-letters.
While the cluster or the broker is down, a bridge waits. Started again with the same flags,
it goes on where it was.`,
		Example: `  tern ingest kafka readings --brokers kafka-1:9092 --topic readings --key '{device}#{time}' --time time
  tern ingest mqtt readings --broker tcp://broker:1883 --topic 'fleet/#' --key '{device}#{time}' --time time`,
	}, a.kafkaCommand(), a.mqttCommand(), a.replayCommand())
}

// bridgeFlags say where messages go.
type bridgeFlags struct {
	*mappingFlags
	deadLetters string
}

func addBridge(cmd *cobra.Command) *bridgeFlags {
	f := &bridgeFlags{mappingFlags: addMapping(cmd)}
	cmd.Flags().StringVar(&f.deadLetters, "dead-letters", "", "the `TABLE` in which bad messages are set aside (default TABLE-dead-letters)")
	return f
}

// parse takes MQTT's topic filters. It leaves the client to be set.
func (f *bridgeFlags) parse(table string, filters []string) (bridge.Options, error) {
	m, _, err := f.mappingFlags.parse()
	o := bridge.Options{
		Table: table, Mapping: m, DeadLetters: cmp.Or(f.deadLetters, table+bridge.LettersSuffix), MaxBad: int(f.maxBad),
		Log: logqueue.Stderr.Logger(logqueue.Text),
	}
	switch {
	case err != nil:
	case m == nil:
		err = errors.New("give a template for the rows' keys, such as --key '{device}#{time}'")
	case m.TimeField() == "":
		err = errors.New("name the field that has a message's time with --time, so that a repeat overwrites itself. Kafka's own timestamp is --time @time")
	case o.DeadLetters == table:
		err = errors.New("--dead-letters must name another table than the one that gets the rows")
	}
	for _, filter := range filters {
		topic, topicErr := bridge.ParseTopic(filter)
		o.Topics, err = append(o.Topics, topic), errors.Join(err, topicErr)
	}
	return o, err
}

// subscription is the source of a bridge that stays.
type subscription interface {
	bridge.Subscription
	Report(metrics.Report)
	// IsInStep reports whether it knows where the bridge is, and delivers what the broker has beyond that.
	IsInStep() bool
	Close()
}

// subscribe opens a subscription. The name is its default one at the broker. If that is empty, it must leave no trace there.
type subscribe func(ctx context.Context, b *bridge.Bridge, name string) (subscription, error)

// bridgeCommand completes cmd as one that runs a bridge.
func (a *app) bridgeCommand(cmd *cobra.Command, f *bridgeFlags, parse func(table string) (bridge.Options, subscribe, error)) *cobra.Command {
	metricsAddr := cmd.Flags().String("http", "", "serve /metrics at this `host:port`")
	a.parsingCommand(cmd, func(args []string) (action, error) {
		o, open, err := parse(args[0])
		return func(ctx context.Context, c *tern.Client, out *output) error {
			o.Client = c
			b, err := bridge.New(ctx, o)
			if err != nil {
				return err
			}
			if !f.dryRun {
				return runBridge(ctx, b, open, *metricsAddr, out)
			}
			from, err := open(ctx, b, "")
			if err != nil {
				return err
			}
			defer from.Close()
			o.Log.Info("waiting for messages")
			return previewBridge(ctx, b, from, out)
		}, err
	})
	cmd.Flag("timeout").Usage = "stop after this long (default: never)"
	return cmd
}

func previewBridge(ctx context.Context, b *bridge.Bridge, from bridge.Source, out *output) error {
	if err := b.Preview(ctx, from, previewRecords, out.previewRow); err != nil {
		return err
	}
	return previewVerdict(int(b.Bad.Load()+b.Expired.Load()), 0)
}

func runBridge(ctx context.Context, b *bridge.Bridge, open subscribe, metricsAddr string, out *output) error {
	registry := prometheus.NewRegistry()
	if metricsAddr != "" {
		stop, err := serveMetrics(metricsAddr, registry)
		if err != nil {
			return fmt.Errorf("--http: %w", err)
		}
		defer stop()
	}
	if err := b.PrepareDeadLetters(ctx); err != nil {
		return err
	}
	// Two clusters that had one name at the broker would each get a part of the messages.
	cluster, err := b.Client.ClusterID(ctx)
	if err != nil {
		return err
	}
	from, err := open(ctx, b, "tern-"+b.Table+"-"+digest(cluster))
	if err != nil {
		return err
	}
	metrics.AtScrape(registry, func(report metrics.Report) { b.Report(report, from.IsInStep()) })
	metrics.AtScrape(registry, from.Report)
	b.Log.Info("writing what arrives", "table", b.Table, "dead_letters", b.DeadLetters)
	err = b.Run(ctx, from)
	from.Close()
	reportBridge(b, out)
	return err
}

// digest is short, and does not depend on the order of the words.
func digest(words ...string) string {
	return fmt.Sprintf("%.4x", sha256.Sum256(fmt.Appendf(nil, "%q", slices.Sorted(slices.Values(words)))))
}

func reportBridge(b *bridge.Bridge, out *output) {
	written, bad, expired := int(b.Written.Load()), int(b.Bad.Load()), int(b.Expired.Load())
	out.either(map[string]int{"written": written, "bad": bad, "expired": expired}, func() {
		if out.printf("Wrote %s.\n", count(written, "message")); bad+expired > 0 {
			out.printf("Set aside in table %s: %d bad and %d expired.\n", b.DeadLetters, bad, expired)
		}
	})
}

func serveMetrics(addr string, registry *prometheus.Registry) (stop func(), _ error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadTimeout: time.Minute, WriteTimeout: time.Minute}
	const maxScrapers = 512 // Half may be silent, so that those keep nobody out.
	listener = budget.LimitSilent(netutil.LimitListener(listener, int(budget.MaxConnections(maxScrapers))), maxScrapers/2)
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

func (a *app) replayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay TABLE",
		Short: "Write the messages that a bridge has set aside",
		Long: `Map the messages in TABLE-dead-letters again, by flags that may differ from the bridge's.

Each that is now good is written to TABLE, and then deleted from the dead letters. Of several with
one key and time, the last to arrive wins. None replaces another value that TABLE has there,
which may be newer. The others stay, with their new reasons, and the exit code is then 1.`,
		Example: `  tern ingest replay readings --key '{device}#{time}' --time-zone UTC`,
	}
	f := addBridge(cmd)
	cmd.Flag("max-bad").Hidden = true // It looks at every letter.
	overwrite := cmd.Flags().Bool("overwrite", false, "replace the values that TABLE has at a message's key and time")
	topics := cmd.Flags().StringArray("topic", nil, "the MQTT bridge's `FILTER`, if that names levels, as 'fleet/{device}' does")
	return a.parsingCommand(cmd, func(args []string) (action, error) {
		o, err := f.parse(args[0], *topics)
		return func(ctx context.Context, c *tern.Client, out *output) error {
			o.Client = c
			b, err := bridge.New(ctx, o)
			if err != nil {
				return err
			}
			if f.dryRun {
				return previewBridge(ctx, b, b.Letters(), out)
			}
			err = b.Replay(ctx, *overwrite)
			if reportBridge(b, out); err == nil && b.Bad.Load()+b.Expired.Load() > 0 {
				err = fmt.Errorf("some messages still cannot be written: 'tern scan %s' says why", b.DeadLetters)
			}
			return err
		}, err
	})
}
