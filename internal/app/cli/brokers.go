package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/gateway/bridge/kafka"
	"github.com/terntables/tern/internal/gateway/bridge/mqtt"
)

const brokerPasswordVariable = "TERN_BROKER_PASSWORD"

// brokerLogin is how a bridge and its broker know each other. No flag takes a password, since other users can read a command line.
type brokerLogin struct {
	ca, cert, key, username, passwordFile string
}

func addBrokerLogin(cmd *cobra.Command) *brokerLogin {
	l, flags := new(brokerLogin), cmd.Flags()
	flags.StringVar(&l.ca, "broker-ca", "", "trust the broker by the authority in this PEM `FILE` (default: the system's)")
	flags.StringVar(&l.cert, "broker-cert", "", "show the broker the certificate in this PEM `FILE`")
	flags.StringVar(&l.key, "broker-key", "", "the PEM `FILE` with that certificate's key")
	flags.StringVar(&l.username, "username", "", "the bridge's user `NAME` at the broker")
	flags.StringVar(&l.passwordFile, "password-file", "", "the `FILE` with that user's password (default: the password is $"+brokerPasswordVariable+")")
	cmd.MarkFlagsRequiredTogether("broker-cert", "broker-key")
	return l
}

func (l *brokerLogin) password() (string, error) {
	password := os.Getenv(brokerPasswordVariable)
	if l.passwordFile != "" {
		text, err := readText(l.passwordFile)
		if err != nil {
			return "", fmt.Errorf("--password-file: %w", err)
		}
		password = strings.TrimRight(string(text), "\r\n")
	}
	if password != "" && l.username == "" {
		return "", errors.New("there is a password for the broker, and no --username")
	}
	return password, nil
}

func (l *brokerLogin) needsTLS() bool { return l.ca != "" || l.cert != "" }

// tlsConfig returns nil unless TLS is wanted.
func (l *brokerLogin) tlsConfig(wanted bool) (*tls.Config, error) {
	if !wanted {
		return nil, nil
	}
	config := new(tls.Config)
	if l.ca != "" {
		text, err := os.ReadFile(l.ca)
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("--broker-ca: %w", cmp.Or(err, errors.New("the file has no certificate in PEM")))
		}
	}
	if l.cert != "" {
		pair, err := tls.LoadX509KeyPair(l.cert, l.key)
		if err != nil {
			return nil, fmt.Errorf("--broker-cert and --broker-key: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

func (a *app) kafkaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "kafka TABLE",
		Short: "Write the JSON messages of Kafka topics to a table",
		Long: `Write the JSON messages of Kafka topics to a table, until stopped.

An offset is committed only once the rows before it are durable. It is kept with the table, so
a bridge of a restored table goes on where the copy ends. A new group or table reads its topics
from their start. Bridges with the same flags share the partitions.
--key and --time may also name a message's @key, @time and @topic.`,
		Example: `  tern ingest kafka readings --brokers localhost:9092 --topic fleet --key '{device}#{time}'
  tern ingest kafka readings --brokers k1:9093,k2:9093 --topic fleet --key '{@key}#{@time}' --time @time \
    --tls --username tern --password-file kafka.password`,
	}
	var k kafka.Options
	cmd.Flags().StringSliceVar(&k.Brokers, "brokers", nil, "some of Kafka's brokers, at `host:port,...`")
	cmd.Flags().StringSliceVar(&k.Topics, "topic", nil, "the `TOPIC` to read; there may be several")
	cmd.Flags().StringVar(&k.Mechanism, "sasl", "plain", "the `MECHANISM` for --username: plain, scram-sha-256 or scram-sha-512")
	group := cmd.Flags().String("group", "", "the consumer `GROUP` (default: one for this cluster and table)")
	cmd.Flags().IntVar(&k.MaxBatchMiB, "max-batch-mib", kafka.DefaultBatchMiB, "stop at a producer's batch that takes over `N` MiB once it is decompressed")
	cmd.Flags().BoolVar(&k.TrustOffsets, "trust-offsets", false, "where the table has no offset, go on from Kafka's, though the table may lack earlier messages")
	secure := cmd.Flags().Bool("tls", false, "speak TLS to the brokers, as --broker-ca and --broker-cert also ask")
	f, login := addBridge(cmd), addBrokerLogin(cmd)
	return a.bridgeCommand(cmd, f, func(table string) (bridge.Options, subscribe, error) {
		o, err := f.parse(table, nil)
		if len(k.Brokers) == 0 || len(k.Topics) == 0 || slices.Contains(k.Topics, "") || strings.ContainsAny(strings.Join(k.Brokers, ""), "/@") {
			err = errors.Join(err, errors.New("give --brokers as host:port, and a --topic"))
		}
		var tlsErr, passwordErr error
		k.TLS, tlsErr = login.tlsConfig(*secure || login.needsTLS())
		k.Password, passwordErr = login.password()
		k.Username, k.Log = login.username, o.Log
		if k.Username != "" && k.Password == "" && passwordErr == nil {
			passwordErr = errors.New("--username needs --password-file, or $" + brokerPasswordVariable)
		}
		return o, func(ctx context.Context, b *bridge.Bridge, name string) (subscription, error) {
			if name == "" { // A dry run has no group.
				return kafka.Open(ctx, k)
			}
			k.Group, k.Layout, k.TakeOffsets = cmp.Or(*group, name), digest(b.Layout()), b.TakeOffsets
			if k.IsDefault = k.Group == name; *group == "" {
				k.Letters = digest(b.DeadLetters)
			}
			var err error
			if k.Owner, err = b.PrepareOffsets(ctx); err != nil {
				return nil, err
			}
			o.Log.Info("joining a consumer group", "group", k.Group)
			return kafka.Open(ctx, k)
		}, errors.Join(err, tlsErr, passwordErr)
	})
}

func (a *app) mqttCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mqtt TABLE",
		Short: "Write the JSON messages of an MQTT broker to a table",
		Long: `Write the JSON messages of an MQTT 5 broker to a table, until stopped.

A message is acknowledged only once its row is durable. The bridge has a persistent session, so
nothing is lost if devices publish at QoS 1 and the broker keeps a queue without limit on disk.
For mosquitto, set 'persistence true' and 'max_queued_messages 0'.
Retained messages are not read. Two sessions may not write the same topics to the same rows.
In a topic filter, {name} stands for + and makes that level a field. @topic is the whole topic.`,
		Example: `  tern ingest mqtt readings --broker tcp://localhost:1883 --topic 'fleet/{device}' --key '{device}#{time}'
  tern ingest mqtt readings --broker mqtts://mq1 --topic 'fleet/#' --key '{@topic}#{time}' \
    --client-id fleet --username tern --password-file mqtt.password`,
	}
	broker := cmd.Flags().String("broker", "", "the broker's `URL`: tcp://HOST:PORT, or mqtts://HOST:PORT for TLS")
	topics := cmd.Flags().StringArray("topic", nil, "the topic `FILTER` to subscribe to; there may be several")
	clientID := cmd.Flags().String("client-id", "", "the `NAME` of the session (default: one for this cluster, table and topics)")
	standby := cmd.Flags().Bool("standby", false, "wait while a bridge with the same flags has the session, and take over when it stops")
	f, login := addBridge(cmd), addBrokerLogin(cmd)
	return a.bridgeCommand(cmd, f, func(table string) (bridge.Options, subscribe, error) {
		o, err := f.parse(table, *topics)
		m, brokerErr := parseBroker(*broker, login)
		switch {
		case err != nil:
		case len(*topics) == 0:
			err = errors.New("give a --topic, such as 'fleet/#'")
		case slices.Contains(o.Mapping.Required(), "@time") || slices.Contains(o.Mapping.Required(), "@key"):
			err = errors.New("only Kafka's messages have @key and @time: name fields of the JSON, or levels of the topic")
		}
		return o, func(ctx context.Context, b *bridge.Bridge, name string) (subscription, error) {
			for _, topic := range o.Topics {
				m.Filters = append(m.Filters, topic.Filter)
			}
			if m.Log = o.Log; name == "" { // A dry run has no session.
				return mqtt.Open(ctx, m)
			}
			// Brokers hold unwritten messages under the default names, so those must not change.
			name += "-" + digest(append([]string{""}, m.Filters...)...)
			var err error
			m.Session, err = b.OpenSession(ctx, bridge.SessionOptions{
				Name: cmp.Or(*clientID, name), IsDefault: *clientID == "", Broker: m.Addr, Standby: *standby, Marks: m, IsRemoved: m.IsRemoved,
			})
			if err != nil {
				return nil, err
			}
			return mqtt.Open(ctx, m)
		}, errors.Join(err, brokerErr)
	})
}

// parseBroker repeats nothing of a bad URL, which may have a password in it.
func parseBroker(text string, login *brokerLogin) (m mqtt.Options, _ error) {
	if !strings.Contains(text, "://") {
		text = "tcp://" + text
	}
	broker, err := url.Parse(text)
	if strings.Contains(text, "@") {
		return m, errors.New("other users can read a command line: leave the user out of --broker, and give --username and --password-file")
	}
	ports := map[string]string{"tcp": "1883", "mqtt": "1883", "mqtts": "8883", "ssl": "8883", "tls": "8883"}
	if err != nil || ports[broker.Scheme] == "" || broker.Hostname() == "" || len(broker.Path) > 1 {
		return m, errors.New("give --broker as tcp://HOST:PORT or, for TLS, as mqtts://HOST:PORT")
	}
	secure := ports[broker.Scheme] == ports["mqtts"]
	if login.needsTLS() && !secure {
		return m, errors.New("--broker-ca and --broker-cert are for TLS: give --broker as mqtts://HOST:PORT")
	}
	m.Addr, m.Username = net.JoinHostPort(broker.Hostname(), cmp.Or(broker.Port(), ports[broker.Scheme])), login.username
	if m.TLS, err = login.tlsConfig(secure); err == nil {
		m.Password, err = login.password()
	}
	return m, err
}
