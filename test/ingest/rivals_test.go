package ingest

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/terntables/tern/internal/base/testkit"
)

const refusedAsRival = "already writes some of these topics"

// hasSession asks the broker by resuming the session, and then ends that.
func (m *mqttBroker) hasSession(name string) bool {
	conn, err := net.Dial("tcp", m.addr)
	testkit.Check(m, err)
	defer func() { _ = conn.Close() }()
	_, err = (&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: name, Properties: new(packets.Properties)}).WriteTo(conn)
	testkit.Check(m, err)
	answer, err := packets.ReadPacket(conn)
	testkit.Check(m, err)
	_, _ = new(packets.Disconnect).WriteTo(conn)
	_, _ = io.Copy(io.Discard, conn)
	return answer.Content.(*packets.Connack).SessionPresent
}

// B225, B426 and B492. Each needed a second session, which was behind the first.
func TestBugASecondSessionForATopicIsRefused(t *testing.T) {
	t.Parallel()
	mosquitto, other, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	r.tern("table alter readings --add s").exits(0)
	r.bridge("%s --family r --client-id first", mosquitto.commandFor("--topic fleet/{device}/state")).stop()
	const flags = " --family r --client-id second --topic "
	for _, command := range []string{
		mosquitto.commandFor(flags + "fleet/{device}/state"),
		mosquitto.commandFor(flags + "#"),
		mosquitto.commandFor(flags + "+/truck/#"),
		mosquitto.commandFor(flags + "vans/+ --topic fleet/truck/state"),
		mosquitto.commandFor(flags + "fleet/+/state --standby"),
		mosquitto.commandFor(flags + "fleet/+/state --key {DEVICE:text}#{time:time}"),
		mosquitto.commandFor(flags + "fleet/{id}/state --key {id}#{time}"),
		mosquitto.commandFor(flags + "fleet/truck/state --key truck#{time}"),
		mosquitto.commandFor("--family r --topic fleet/#"),
		newLink(t, mosquitto).command(flags + "fleet/#"),
		other.commandFor(flags + "fleet/#"), // Nothing shows that it is another broker.
	} {
		r.tern("%s", command).exits(1, "session first "+refusedAsRival, "add --client-id first", "sessions session:first")
	}
	testkit.Equal(t, "whether a refused bridge has left a session", mosquitto.hasSession("second"), false)
	for i, flags := range []string{
		"--family r --topic fleet/+", "--family r --topic fleet/+/fuel/#", "--family s --topic fleet/#", "--family r --topic fleet/# --key by-site#{site}#{time}",
	} {
		r.bridge("%s --client-id further-%d", mosquitto.commandFor(flags), i).stop()
	}
}

func TestOfRivalSessionsThatBeginTogetherOneRuns(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	bridges := map[string]*process{}
	for i := range 6 {
		name := fmt.Sprint("session-", i)
		bridges[name] = r.tern("%s --client-id %s", mosquitto.command(), name)
	}
	var running []string
	for name, b := range bridges {
		if eventually(t, "it runs or ends", func() bool { return b.says("writing what arrives") || !b.Running() }); b.Running() {
			running = append(running, name)
			continue
		}
		b.exits(1, refusedAsRival)
		testkit.Equal(t, "whether a refused bridge has left a session", mosquitto.hasSession(name), false)
	}
	if len(running) != 1 {
		t.Fatalf("these run: %v", running)
	}
	r.send(mosquitto.publisher(), "truck", 10, "x")
	bridges[running[0]].until("it writes", func() bool { return r.having("x") == 10 })
}

// B433. A name's entry has only the filters of the bridge that connected last.
func TestBugANamesakesOtherTopicsLetInNoSecondSession(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	r.bridge("%s --client-id first", north.command()).stop()
	r.bridge("%s", south.commandFor("--topic vans/+ --client-id first")).stop()
	r.tern("%s --client-id second", north.command()).exits(1, refusedAsRival, "recent:first@"+north.addr)
}

// B492. With one address for both brokers the record has no trace of the first bridge's filters, until that returns.
func TestBugTwoBrokersAtOneAddressLetNoTwoSessionsWriteATopic(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	shared := newLink(t, north)
	at := func(broker *mqttBroker, flags string) string {
		shared.reset(broker)
		return shared.command(flags)
	}
	r.bridge("%s", at(north, "--topic fleet/+ --client-id first")).stop()
	r.bridge("%s", at(south, "--topic vans/+ --client-id first")).stop()
	second := r.bridge("%s", at(north, "--topic fleet/+ --client-id second"))
	r.send(north.publisher(), "truck", 1, "x")
	second.until("it is written", func() bool { return second.written() == 1 })
	r.tern("delete readings truck0" + nineInKey).exits(0)
	r.tern("%s", at(north, "--topic fleet/+ --client-id first")).exits(1, "session second "+refusedAsRival)
	testkit.Equal(t, "the readings", r.having("x"), 0)
}

func TestAFilterMovesToAnotherSessionOnceTheFirstHasGivenItUp(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	first, vans := mosquitto.command()+" --client-id first", mosquitto.commandFor("--topic vans/+ --client-id second")
	r.bridge("%s --topic vans/+", first).stop()
	r.tern("%s", vans).exits(1, refusedAsRival)
	r.send(mosquitto.publisherTo("vans/", false), "van", 5, "draft")
	a, b := r.bridge("%s", first), r.bridge("%s", vans)
	r.send(mosquitto.publisherTo("vans/", false), "van", 5, "final")
	b.until("the second session writes", func() bool { return r.having("final") == 5 })
	a.until("the first has set its old queue aside", func() bool { return r.letterCount() >= 5 })
	testkit.Equal(t, "the drafts", r.having("draft"), 0)
	a.stop()
	r.tern("%s --topic vans/+", first).exits(1, "session second "+refusedAsRival)
}

// B223, B478 and B611.
func TestBugNoSubscriptionBringsRetainedMessages(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	retain, step := mosquitto.publisherTo("fleet/", true), 0
	settle := func(flags string) {
		b := r.bridge("%s --client-id tern", mosquitto.commandFor(flags))
		if step++; step == 1 {
			r.send(retain, "truck", 3, "draft") // A subscriber gets these as any others.
			r.send(mosquitto.publisher(), "truck", 2, "final")
		}
		r.send(mosquitto.publisher(), fmt.Sprint("last", step), 1, "last")
		b.until("it has caught up", func() bool { return r.having("last") == step })
		b.stop()
	}
	r.send(retain, "van", 5, "earlier")
	settle("--topic fleet/+")
	testkit.Equal(t, "the drafts that have no correction", r.having("draft"), 1)
	r.tern("delete readings truck2" + nineInKey).exits(0)
	settle("--topic fleet/#")
	testkit.Equal(t, "whether the broker had the session, which it now loses", mosquitto.hasSession("tern"), true)
	settle("--topic fleet/#")
	settle("--topic fleet/+ --key {device:text}#{time}")
	testkit.Equal(t, "the corrections", r.having("final"), 2)
	testkit.Equal(t, "the retained readings", r.having("earlier")+r.having("draft")+r.letterCount(), 0)

	// The manual's way to import them.
	host, port, _ := strings.Cut(mosquitto.addr, ":")
	read := start(t, "", r.dir, nil, program(t, "mosquitto_sub"), "-h", host, "-p", port, "-t", "fleet/#", "--retained-only", "-C", "8")
	writeFile(t, r.dir, "retained.jsonl", read.exits(0))
	r.tern("import readings retained.jsonl --key {device}#{time}").exits(0)
	testkit.Equal(t, "the imported readings", r.having("earlier"), 5)
}
