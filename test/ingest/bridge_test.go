package ingest

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// withEachBroker runs a test twice. Its table is empty.
func withEachBroker(t *testing.T, test func(r *rig, command string, publish publisher)) {
	t.Parallel()
	t.Run("kafka", func(t *testing.T) {
		t.Parallel()
		kafka := startKafka(t, kafkaOptions{})
		test(newSmallRig(t), kafka.command(), kafka.publish)
	})
	t.Run("mqtt", func(t *testing.T) {
		t.Parallel()
		mosquitto := startMosquitto(t, "", "")
		test(newSmallRig(t), mosquitto.command(), mosquitto.publisher())
	})
}

func newSmallRig(t testing.TB) *rig {
	r := newRig(t, local.Options{Servers: 1})
	r.tern("table create readings r").exits(0)
	return r
}

func (r *rig) cells() string {
	var all []string
	for c, err := range r.client.Table(table).ScanCells(r.Context(), tern.All()) {
		testkit.Check(r, err)
		all = append(all, fmt.Sprintf("%s %s=%s", c.Key, c.Qualifier, c.Value))
	}
	return strings.Join(all, "\n")
}

func reading(device, time string, value any) message {
	return message{device, fmt.Appendf(nil, `{"device":%q,"time":%q,"v":%v}`, device, time, value)}
}

func TestAWrongMappingStopsTheBridgeAndLosesNothing(t *testing.T) {
	withEachBroker(t, func(r *rig, command string, publish publisher) {
		b, sent := r.bridge("%s --max-bad 20", command), 0
		send := func(count int, time string) {
			for range count {
				sent++
				testkit.Check(r, publish(r.Context(), reading(fmt.Sprint("truck-", sent), time, sent)))
			}
		}
		for range 2 { // A good message ends a run.
			send(19, "2027-01-08 09:00")
			send(1, "2027-01-08 09:00Z")
		}
		b.until("short runs are set aside", func() bool { return b.written() == 2 && b.metric(`tern_ingest_set_aside_total{reason="bad"}`) == 38 })
		send(60, "2027-01-08 09:00")
		b.exits(1, "20 messages in a row are bad", "--time-zone")
		if _, letters := r.letters(); letters < 38 || letters >= 38+20 {
			r.Errorf("there are %d dead letters", letters)
		}

		const replay = "ingest replay readings --key {device}#{time}"
		r.tern(replay).exits(1, "Wrote 0 messages", "still cannot be written")
		r.tern(replay+" --time-zone UTC --dry-run").exits(0, "#2027-01-08T09:00:00.000000Z")
		testkit.Equal(r, "the rows", strings.Count(r.cells(), "v="), 2)
		r.tern(replay + " --time-zone UTC").exits(0)
		b = r.bridge("%s --time-zone UTC", command)
		b.until("all are written", func() bool { return strings.Count(r.cells(), "v=") == sent })
		b.stop()
		_, letters := r.letters()
		testkit.Equal(r, "the dead letters", letters, 0)

		// After a stop in order, nothing is delivered again. And of the messages for one cell, the last wins.
		b = r.bridge("%s", command)
		const corrections = 300
		for i := range corrections {
			testkit.Check(r, publish(r.Context(), reading("a", "1799398800s", 2*i), reading("a", "1799398800s", 2*i+1)))
		}
		b.until("all are written", func() bool { return b.written() >= 2*corrections })
		b.stop("Wrote 600 messages")
		contains(r, r.cells(), "a#2027-01-08T09:00:00.000000Z v=599\n")
	})
}

func TestKafkaWithTLSPasswordsTransactionsAndTwoClusters(t *testing.T) {
	t.Parallel()
	pem, addr := selfSigned(t), testkit.Addr(t)
	kafka, r := startKafka(t, kafkaOptions{secureAddr: addr, keystore: pem}), newSmallRig(t)
	producer := kafka.newClient(kgo.TransactionalID("p"))
	for _, end := range []kgo.TransactionEndTry{kgo.TryAbort, kgo.TryCommit} {
		record := &kgo.Record{Key: fmt.Append(nil, "committed-", end), Value: []byte(`{"v":1}`), Timestamp: time.Unix(1500000000, 0)}
		testkit.Check(t, producer.BeginTransaction())
		testkit.Check(t, producer.ProduceSync(t.Context(), record).FirstErr())
		testkit.Check(t, producer.EndTransaction(t.Context(), end))
	}
	const row = "fleet/committed-true/2017-07-14T02:40:00Z"
	command := "ingest kafka readings --topic fleet --key {@topic}/{@key}/{@time:s} --username tern --brokers " + addr
	right, wrong := writeFile(t, r.dir, "right", "sesame\n"), writeFile(t, r.dir, "wrong", "barley\n")
	r.tern("%s --tls --password-file %s", command, right).exits(1, "unknown authority")
	r.tern("%s --broker-ca %s --password-file %s", command, pem, wrong).exits(1, "SASL_AUTHENTICATION_FAILED")
	r.tern("%s --broker-ca %s --password-file %s --dry-run", command, pem, right).exits(0, row)
	testkit.Equal(t, "the rows after a dry run", r.cells(), "")

	// Each cluster has a group of its own, though the tables have one name.
	for _, r := range []*rig{r, newSmallRig(t)} {
		r.env = append(r.env, "TERN_BROKER_PASSWORD=sesame")
		b := r.bridge("%s --broker-ca %s --sasl scram-sha-512", command, pem)
		b.until("all is committed", func() bool { return b.written() == 1 && b.metric("tern_ingest_lag_messages") == 0 })
		testkit.Equal(t, "the rows", r.cells(), row+" v=1")
		for _, file := range []string{"../../deploy/alerts.yml", "../../docs/using/ingest.md"} {
			text, err := os.ReadFile(file)
			testkit.Check(t, err)
			contains(t, b.metrics(), regexp.MustCompile(`tern_ingest_\w+`).FindAllString(string(text), -1)...)
		}
		b.stop()
	}
}

func TestMQTTWithTLSPasswordsAndATokenThatMayOnlyWrite(t *testing.T) {
	t.Parallel()
	pem, addr, dir := selfSigned(t), testkit.Addr(t), t.TempDir()
	users := writeFile(t, dir, "users", "tern:sesame\n")
	start(t, "", dir, nil, program(t, "mosquitto_passwd"), "-U", users).exits(0)
	mosquitto := startMosquitto(t, "", fmt.Sprintf("password_file %s\n%scertfile %s\nkeyfile %[3]s\ncafile %[3]s\nrequire_certificate true\n", users, listenerAt(addr), pem))
	r := newRig(t, local.Options{Servers: 1, Secure: true})
	r.tern("table create readings r").exits(0)
	r.tern("token create bridge --write readings,readings-dead-letters --out token").exits(0)
	writeFile(t, r.dir, "right", "sesame\r\n")
	writeFile(t, r.dir, "wrong", "barley")
	untrusting := fmt.Sprintf("ingest mqtt readings --topic {kind}/{device}/# --key {device}#{at:s} --token-file token "+
		"--broker mqtts://%s --broker-cert %s --broker-key %[2]s --username tern", addr, pem)
	command := untrusting + " --broker-ca " + pem
	r.tern("%s --password-file right", command).exits(1, "tern table create readings-dead-letters message")
	r.tern("table create readings-dead-letters message").exits(0)
	r.tern("%s --password-file right", untrusting).exits(1, "unknown authority", "--broker-ca")
	r.tern("%s --password-file wrong", command).exits(1, "refuses the connection")

	// A dry run does not take over the session.
	command += " --password-file right"
	b, dry := r.bridge("%s", command), r.tern("%s --dry-run", command)
	dry.until("the dry run listens", func() bool { return dry.says("waiting for messages") })
	value := []byte(`{"at":"1799398800s","gps":{"lat":52.5}}`)
	testkit.Check(t, mosquitto.publisher()(t.Context(), message{"a", value}, message{"b/more", value}))
	dry.exits(0, "a#2027-01-08T09:00:00Z", "r:gps.lat")
	b.until("both are written", func() bool { return b.written() == 2 })
	testkit.Equal(t, "the bridge's connections", strings.Count(b.output(), "connected to"), 1)
	testkit.Equal(t, "the rows", strings.ReplaceAll(r.cells(), "#2027-01-08T09:00:00Z", ""), "a gps.lat=52.5\na kind=fleet\nb gps.lat=52.5\nb kind=fleet")
}

func TestABridgeRefusesWhatCannotWork(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	mqtt := "ingest mqtt readings --broker tcp://" + mosquitto.addr
	for command, cause := range map[string]string{
		mqtt + " --topic a":                              "--key",
		mqtt + " --topic a --key {device}":               "--time",
		mqtt + " --key {time}":                           "--topic",
		mqtt + " --topic a/#/b --key {time}":             "whole last one",
		mqtt + " --topic $share/g/a --key {time}":        "a --client-id of its own",
		mqtt + " --topic a --key {@key}#{time}":          "only Kafka",
		mosquitto.command() + " --family none":           "families of readings: r",
		mosquitto.command() + " --broker-ca x":           "mqtts://",
		mosquitto.command() + " --dead-letters readings": "another table",
		"ingest mqtt readings --topic a --key {time} --broker tcp://tern:sesame@" + mosquitto.addr: "--password-file",
		"ingest kafka readings --topic a --key {time}":                                             "--brokers",
	} {
		if output := r.tern("%s", command).exits(1, cause); strings.Contains(output, "sesame") {
			t.Errorf("a password is shown: %s", output)
		}
	}

	// A bridge whose table is dropped stops, and its message stays with the broker.
	b := r.bridge("%s", mosquitto.command())
	testkit.Check(t, r.client.DropTable(t.Context(), table))
	testkit.Check(t, mosquitto.publisher()(t.Context(), reading("a", "1799398800s", 1)))
	b.exits(1, "writing to table readings")
	r.tern("table create readings r").exits(0)
	b = r.bridge("%s", mosquitto.command())
	b.until("the message is written", func() bool { return b.written() == 1 })
}

// A device may send the fields of one moment in several messages.
func TestALaterMessageReplacesOnlyTheCellsThatItHas(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	b := r.bridge("%s", mosquitto.command())
	testkit.Check(t, mosquitto.publisher()(t.Context(), reading("a", nine, `1,"fuel":40`), reading("a", nine, 2)))
	b.until("both are written", func() bool { return b.written() == 2 })
	testkit.Equal(t, "the cells", r.cells(), "a"+nineInKey+" fuel=40\na"+nineInKey+" v=2")
}
