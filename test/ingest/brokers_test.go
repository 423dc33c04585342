package ingest

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os/user"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern/internal/base/testkit"
)

// message is what a device sends.
type message struct {
	device string
	value  []byte
}

// publisher returns nil once the broker has confirmed all the messages.
type publisher func(context.Context, ...message) error

// broker is a real one, on loopback.
type broker struct {
	*process
	addr   string
	launch func() *process
}

// restart starts the broker on its old folder.
func (b *broker) restart() {
	b.process = b.launch()
	b.until("the broker listens", func() bool {
		conn, err := net.Dial("tcp", b.addr)
		return err == nil && conn.Close() == nil
	})
}

// kafkaOptions adjust startKafka.
type kafkaOptions struct {
	cores            string // With none, Java is tuned for a short life.
	partitions       int32
	secureAddr       string // Takes TLS, and the user tern with the password sesame.
	keystore         string
	addr, advertised string // The first is where it listens. Both are optional.
}

type kafkaBroker struct {
	broker
	client *kgo.Client
	data   string // Its folder.
}

// startKafka makes the topic fleet.
func startKafka(t testing.TB, o kafkaOptions) *kafkaBroker {
	java := []string{"java", "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", filepath.Join(installed(t, "kafka"), "*")}
	if o.cores == "" {
		java = append(java, "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xms64m")
	}
	dir, addr, controller := t.TempDir(), cmp.Or(o.addr, testkit.Addr(t)), testkit.Addr(t)
	listeners, security := "PLAINTEXT://"+addr+",CONTROLLER://"+controller, ""
	if o.secureAddr != "" {
		listeners, security = listeners+",SASL_SSL://"+o.secureAddr, `
ssl.keystore.type=PEM
ssl.keystore.location=`+o.keystore+`
sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-512
listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_tern="sesame";
listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;`
	}
	if o.advertised != "" {
		security += "\nadvertised.listeners=PLAINTEXT://" + o.advertised
	}
	config := writeFile(t, dir, "server.properties", `process.roles=broker,controller
node.id=1
controller.quorum.voters=1@`+controller+`
controller.listener.names=CONTROLLER
listeners=`+listeners+`
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL
log.dirs=`+filepath.Join(dir, "data")+`
log.cleaner.dedupe.buffer.size=4000000
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
group.initial.rebalance.delay.ms=0`+security)
	run := func(args ...string) *process { return start(t, o.cores, dir, nil, slices.Concat(java, args)...) }
	run("kafka.tools.StorageTool", "format", "-t", "dGVybi10ZXN0cy1rYWZrYQ", "-c", config, "--add-scram", "SCRAM-SHA-512=[name=tern,password=sesame]").exits(0)
	k := &kafkaBroker{data: filepath.Join(dir, "data"), broker: broker{addr: cmp.Or(o.advertised, addr), launch: func() *process { return run("kafka.Kafka", config) }}}
	k.restart()
	k.client = k.newClient()
	k.until("Kafka has a broker", func() bool {
		brokers, err := kadm.NewClient(k.client).ListBrokers(t.Context())
		return err == nil && len(brokers) > 0
	})
	_, err := kadm.NewClient(k.client).CreateTopic(t.Context(), max(o.partitions, 1), 1, nil, "fleet")
	testkit.Check(t, err)
	return k
}

func (k *kafkaBroker) newClient(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(k.addr), kgo.DefaultProduceTopic("fleet"), kgo.ProducerLinger(0),
		kgo.MetadataMinAge(100*time.Millisecond), kgo.UnknownTopicRetries(-1), kgo.MaxBufferedRecords(1<<20))...)
	testkit.Check(k, err)
	k.Cleanup(client.Close)
	return client
}

func (k *kafkaBroker) publish(ctx context.Context, messages ...message) error {
	records := make([]*kgo.Record, len(messages))
	for i, m := range messages {
		records[i] = &kgo.Record{Key: []byte(m.device), Value: m.value}
	}
	return k.client.ProduceSync(ctx, records...).FirstErr()
}

func (k *kafkaBroker) command() string {
	return "ingest kafka readings --topic fleet --key {device}#{time} --brokers " + k.addr
}

type mqttBroker struct{ broker }

// mosquittoSettings are those that docs/using/ingest.md advises.
const mosquittoSettings = "persistence true\nmax_queued_messages 0\nset_tcp_nodelay true\n"

func startMosquitto(t testing.TB, cores, moreSettings string) *mqttBroker {
	mosquitto := program(t, "mosquitto")
	me, err := user.Current()
	testkit.Check(t, err)
	dir, addr := t.TempDir(), testkit.Addr(t)
	config := writeFile(t, dir, "mosquitto.conf", fmt.Sprintf("%spersistence_location %s/\nuser %s\nallow_anonymous true\n%s%s",
		mosquittoSettings, dir, me.Username, listenerAt(addr), moreSettings))
	m := &mqttBroker{broker{addr: addr, launch: func() *process { return start(t, cores, dir, nil, mosquitto, "-c", config) }}}
	m.restart()
	return m
}

func listenerAt(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	return "listener " + port + " " + host + "\n"
}

func (m *mqttBroker) command() string {
	return "ingest mqtt readings --topic fleet/{device} --key {device}#{time} --broker tcp://" + m.addr
}

// publisher has a connection of its own, which it makes again after a failure. It publishes at QoS 1, to fleet/DEVICE.
func (m *mqttBroker) publisher() publisher { return m.publisherTo("fleet/", false) }

func (m *mqttBroker) publisherTo(prefix string, retain bool) publisher {
	var conn net.Conn
	var in *bufio.Reader
	hangUp := func() {
		if conn != nil {
			_, conn = conn.Close(), nil
		}
	}
	m.Cleanup(hangUp)
	return func(_ context.Context, messages ...message) (err error) {
		var out bytes.Buffer
		if conn == nil {
			if conn, err = net.Dial("tcp", m.addr); err != nil {
				return err
			}
			in = bufio.NewReader(conn)
			_, _ = (&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, CleanStart: true}).WriteTo(&out)
		}
		for i, m := range messages {
			_, _ = (&packets.Publish{Topic: prefix + m.device, Retain: retain, Payload: m.value, QoS: 1, PacketID: uint16(i + 1)}).WriteTo(&out)
		}
		_, err = conn.Write(out.Bytes())
		for left := len(messages); left > 0 && err == nil; {
			var packet *packets.ControlPacket
			if packet, err = packets.ReadPacket(in); err != nil {
				break
			}
			if ack, ok := packet.Content.(*packets.Puback); ok && ack.ReasonCode >= packets.PubackUnspecifiedError {
				err = fmt.Errorf("refused: %s", ack.Reason())
			} else if ok {
				left--
			}
		}
		if err != nil {
			hangUp()
		}
		return err
	}
}

// selfSigned returns a file with a certificate for loopback, which is its own authority, and with its key.
func selfSigned(t testing.TB) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testkit.Check(t, err)
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	template.Subject.CommonName = "broker"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	testkit.Check(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	testkit.Check(t, err)
	return writeFile(t, t.TempDir(), "broker.pem", string(slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))))
}
