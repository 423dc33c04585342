package ingest

import (
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

func (m *mqttBroker) removeSession(name string) {
	conn, err := net.Dial("tcp", m.addr)
	testkit.Check(m, err)
	defer func() { _ = conn.Close() }()
	hello := &packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: name, CleanStart: true, Properties: new(packets.Properties)}
	_, err = hello.WriteTo(conn)
	testkit.Check(m, err)
	_, err = packets.ReadPacket(conn)
	testkit.Check(m, err)
}

// link is another address of a broker.
type link struct {
	addr  string
	mu    sync.Mutex
	to    *mqttBroker
	conns []net.Conn
}

func newLink(t *testing.T, to *mqttBroker) *link {
	l := &link{addr: testkit.Addr(t), to: to}
	listener, err := net.Listen("tcp", l.addr)
	testkit.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			l.carry(near)
		}
	}()
	return l
}

func (l *link) carry(near net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	far, err := net.Dial("tcp", l.to.addr)
	if err != nil {
		_ = near.Close()
		return
	}
	l.conns = append(l.conns, near)
	for from, to := range map[net.Conn]net.Conn{near: far, far: near} {
		go func() {
			_, _ = io.Copy(to, from)
			_ = to.Close()
		}()
	}
}

// reset ends all connections, and leads the next to a broker.
func (l *link) reset(to *mqttBroker) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		_ = conn.Close()
	}
	l.to, l.conns = to, nil
}

func (l *link) command(flags string) string {
	return "ingest mqtt readings --key {device}#{time} --broker tcp://" + l.addr + " " + flags
}

// B478.
func TestBugNoLaterSubscriptionPutsBackARetainedReading(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	// Each case has a topic and sessions of its own, and returns the command of its last bridge.
	for name, next := range map[string]func(name, flags string) string{
		"restart": func(name, flags string) string { // The bad message ends the first bridge before it acknowledges any.
			testkit.Check(t, mosquitto.publisherTo("bad/", true)(t.Context(), message{"a", []byte("bad")}))
			r.tern("%s --max-bad 1", mosquitto.commandFor("--topic bad/a "+flags)).exits(1, "in a row are bad")
			return mosquitto.commandFor(flags)
		},
		"address": func(_, flags string) string { return newLink(t, mosquitto).command(flags) },
		"wider": func(name, flags string) string {
			r.bridge("%s", mosquitto.commandFor("--topic other/+ --client-id "+name+"2")).stop()
			r.tern("delete readings.mqtt-sessions sessions session:%s", name).exits(0)
			return mosquitto.commandFor("--topic other/+ " + flags)
		},
		"removed": func(name, flags string) string {
			r.bridge("%s", mosquitto.commandFor(flags)).stop()
			mosquitto.removeSession(name + "2")
			return mosquitto.commandFor(flags)
		},
	} {
		flags := "--topic " + name + "/+ --client-id " + name
		r.send(mosquitto.publisherTo(name+"/", true), name, 2, name)
		b := r.bridge("%s", mosquitto.commandFor(flags))
		b.until("the first subscription writes them", func() bool { return b.written() == 2 })
		b.stop()
		r.tern("delete readings %s0%s", name, nineInKey).exits(0)
		b = r.bridge("%s", next(name, flags+"2"))
		for _, last := range []string{"end-" + name, "last-" + name} { // A round writes its retained messages last.
			r.send(mosquitto.publisherTo(name+"/", false), last, 1, last)
			b.until("it has caught up", func() bool { return r.having(last) == 1 })
		}
		b.stop()
		if n := r.having(name); n != 1 {
			t.Errorf("%s: there are %d readings, want 1", name, n)
		}
	}
}

// B479.
func TestBugNamesakesAtOneAddressDropNoRetainedMessage(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	shared := newLink(t, north)
	start := func(at *mqttBroker, more string) runningBridge {
		shared.reset(at)
		return r.bridge("%s", shared.command("--client-id tern --topic fleet/+ "+more))
	}
	start(north, "").stop()
	start(south, "").stop()
	r.send(south.publisherTo("vans/", true), "van", 10, "retained")
	start(north, "--topic vans/+").stop()
	start(south, "--topic vans/+ --topic buses/+").passes(south.publisher())
	testkit.Equal(t, "the retained readings", r.having("retained"), 10)
}

// B480.
func TestBugAStandbyFindsItsNotes(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"a retired peer", "a namesake's mapping", "a new address"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
			const flags = "--topic fleet/+ --client-id standby"
			command, namesake := north.commandFor(flags), south.commandFor(flags)
			r.bridge("%s", command).stop()
			if change == "a namesake's mapping" {
				namesake = strings.Replace(namesake, "{time}", "{time:s}", 1)
			}
			r.bridge("%s", namesake).stop()
			first := r.bridge("%s", north.commandFor("--topic fleet/+ --client-id first"))
			r.send(north.publisher(), "truck", 2, "x")
			first.until("all is written", func() bool { return first.written() == 2 })
			first.stop()
			r.tern("delete readings truck0" + nineInKey).exits(0)
			switch change {
			case "a retired peer":
				r.tern("delete readings.mqtt-sessions sessions session:first").exits(0)
			case "a new address":
				command = newLink(t, north).command(flags)
			}
			standby := r.bridge("%s", command)
			standby.until("the standby has caught up", func() bool { return standby.written() == 2 })
			testkit.Equal(t, "the readings", r.having("x"), 1)
			r.send(north.publisher(), "truck", 2, "x")
			standby.until("they have come anew", func() bool { return standby.written() == 4 })
			testkit.Equal(t, "the readings once the notes are used up", r.having("x"), 2)
		})
	}
}

// B481.
func TestBugABridgeOutlastsALinkThatKeepsFailing(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	flapping := newLink(t, mosquitto)
	b := r.bridge("%s", flapping.command("--topic fleet/+"))
	for i := range 8 {
		b.until("it connects", func() bool { return strings.Count(b.output(), "connected to the MQTT broker") > i })
		time.Sleep(100 * time.Millisecond)
		flapping.reset(mosquitto)
	}
	r.send(mosquitto.publisher(), "truck", 1, "x")
	b.until("it writes", func() bool { return r.having("x") == 1 })
}

// B487. The standby's sign of life is gone, as it is after 7 days.
func TestBugAStandbyThatWasCutOffForTooLongDoesNotWriteItsQueue(t *testing.T) {
	t.Parallel()
	mosquitto, dead, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	dead.stop()
	way := newLink(t, mosquitto)
	standby := r.bridge("%s", way.command("--topic fleet/+ --client-id standby"))
	r.bridge("%s", mosquitto.commandFor("--topic fleet/+ --client-id first"))
	way.reset(dead)
	eventually(t, "the standby ends", func() bool { // A sign may be on its way.
		r.tern("delete readings.mqtt-sessions sessions recent:standby").exits(0)
		return !standby.Running()
	})
	standby.exits(1, "has been away")
}

// B486. The broker loses the standby's second copy.
func TestBugAMessageThatIsNotedTwiceLeavesNoLetter(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	start := func(name string) runningBridge { return r.bridge("%s --client-id %s", mosquitto.command(), name) }
	start("standby").stop()
	first := start("first")
	r.send(mosquitto.publisher(), "truck", 1, "x")
	first.until("it is written", func() bool { return first.written() == 1 })
	first.stop()
	mosquitto.stop()
	mosquitto.restart()
	r.send(mosquitto.publisher(), "truck", 1, "x")
	first = start("first")
	first.until("it is written again", func() bool { return first.written() > 0 })
	first.stop()
	mosquitto.Kill()
	mosquitto.restart()
	standby := start("standby")
	standby.until("it is settled", func() bool { return standby.written() == 1 })
	testkit.Equal(t, "the letters", r.letterCount(), 0)
}

// B492.
func TestBugANewSessionAtANewAddressPutsBackRetainedReadings(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	const flags = "--topic fleet/+ --client-id tern"
	r.send(mosquitto.publisherTo("fleet/", true), "truck", 1, "x")
	b := r.bridge("%s", mosquitto.commandFor(flags))
	b.until("it is written", func() bool { return b.written() == 1 })
	b.stop()
	r.tern("delete readings truck0" + nineInKey).exits(0)
	mosquitto.removeSession("tern")
	b = r.bridge("%s", newLink(t, mosquitto).command(flags))
	b.until("it is settled", func() bool { return b.written() == 1 })
	testkit.Equal(t, "the readings", r.having("x"), 0)
	testkit.Equal(t, "the letters", r.letterCount(), 1)
}

func TestAFurtherBrokersRetainedMessagesAreWrittenWhileTheNamesakeRuns(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	r.send(south.publisherTo("fleet/", true), "truck", 1, "x")
	r.bridge("%s", north.command())
	r.bridge("%s", south.command()).until("it is written", func() bool { return r.having("x") == 1 })
}

// B492.
func TestBugAStandbyLosesItsNotesToANamesakeAtTheSameAddress(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	shared := newLink(t, north)
	start := func(at *mqttBroker, name string) runningBridge {
		shared.reset(at)
		return r.bridge("%s", shared.command("--topic fleet/+ --client-id "+name))
	}
	start(north, "standby").stop()
	first := start(north, "first")
	r.send(north.publisher(), "truck", 1, "x")
	first.until("it is written", func() bool { return first.written() == 1 })
	first.stop()
	r.tern("delete readings truck0" + nineInKey).exits(0)
	start(south, "standby").stop()
	standby := start(north, "standby")
	standby.until("it is settled", func() bool { return standby.written() == 1 })
	if r.having("x") > 0 {
		testkit.KnownBug(t, 492)("the deleted reading is back")
	}
}

// B478.
func TestBugNoRetainedReadingReturnsWithARespeltKeyOrALostFilter(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	settle := func(messages int, filter, device string) {
		b := r.bridge("ingest mqtt readings --broker %s --client-id tern --topic vans/+ --topic %s --key %s#{time}", mosquitto.addr, filter, device)
		b.until("all is settled", func() bool { return b.written() == messages })
		b.stop()
	}
	r.send(mosquitto.publisherTo("fleet/", true), "truck", 1, "x")
	r.bridge("%s", mosquitto.commandFor("--client-id tern --topic vans/+")).stop()
	mosquitto.stop()
	mosquitto.restart()
	r.send(mosquitto.publisherTo("vans/", false), "van", 1, "queued") // So the packet IDs differ after the kill.
	settle(2, "fleet/+", "{device}")
	testkit.Equal(t, "the readings at first", r.having("x"), 1)
	r.tern("delete readings truck0" + nineInKey).exits(0)
	mosquitto.Kill()
	mosquitto.restart()
	settle(1, "fleet/+", "{device}")
	testkit.Equal(t, "the readings once the broker has lost the filter", r.having("x"), 0)
	r.send(mosquitto.publisherTo("vans/", false), "van", 1, "later")
	settle(2, "fleet/#", "{device:text}")
	testkit.Equal(t, "the readings once the key is respelt", r.having("x"), 0)
}

// B478 and B507.
func TestBugBadRetainedMessagesThatComeAgainEndNoBridgeAndChangeNoLetter(t *testing.T) {
	t.Parallel()
	for _, mayRead := range []bool{true, false} {
		mosquitto := startMosquitto(t, "", "")
		r, token := newWriteOnlyRig(t)
		if mayRead {
			token = ""
		}
		const bad, local = `tern_ingest_set_aside_total{reason="bad"}`, "2027-01-08 09:00"
		b := r.bridge("%s", mosquitto.commandFor("--client-id tern --topic fleet/+"+token))
		testkit.Check(t, mosquitto.publisherTo("fleet/", true)(t.Context(), reading("a", local, `"draft"`), message{"m", []byte("broken")}))
		testkit.Check(t, mosquitto.publisher()(t.Context(), reading("a", local, `"final"`)))
		b.until("they are letters", func() bool { return b.metric(bad) == 3 })
		b.stop()
		for letter, err := range r.client.Table(deadLetters).Scan(t.Context(), tern.Prefix([]byte("fleet/m#"))) {
			testkit.Check(t, err)
			r.tern("put %s %s message:value=%s", deadLetters, letter.Key, reading("m", nine, `"mended"`).value).exits(0)
		}
		b = r.bridge("%s", mosquitto.commandFor("--client-id tern --topic fleet/# --max-bad 2"+token))
		b.until("they have come again", func() bool { return b.metric(bad) == 2 })
		r.tern("ingest replay readings --key {device}#{time} --time-zone UTC --overwrite").Wait(timeout)
		testkit.Equal(t, "the mended readings", r.having("mended"), 1)
		testkit.Equal(t, "the drafts", r.having("draft"), 0)
		if reasons, _ := r.letters(); mayRead {
			testkit.Equal(t, "the corrections", r.having("final"), 1)
		} else {
			contains(t, reasons[string(reading("a", local, `"final"`).value)], "their order is not known")
		}
	}
}

// B478.
func TestBugAWiderFilterDoesNotLetAReplayPutBackAReading(t *testing.T) {
	t.Parallel()
	const replay = "ingest replay readings --key {device}#{time} --time-zone UTC"
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	setAside := func(filter string) {
		b := r.bridge("%s", mosquitto.commandFor("--client-id fleet --topic "+filter))
		b.until("it is a letter", func() bool { return b.metric(`tern_ingest_set_aside_total{reason="bad"}`) > 0 })
		b.stop()
	}
	testkit.Check(t, mosquitto.publisherTo("fleet/", true)(t.Context(), reading("a", "2027-01-08 09:00", `"old"`)))
	setAside("fleet/+")
	r.tern(replay).exits(0)
	r.tern("delete readings a%s", nineInKey).exits(0)
	setAside("fleet/#")
	r.tern("ingest replay readings --key {device}#{time} --overwrite").exits(1) // B508.
	r.tern(replay).exits(1)
	testkit.Equal(t, "the readings after a replay", r.having("old"), 0)
	r.tern(replay + " --overwrite").exits(0)
	testkit.Equal(t, "the readings after --overwrite", r.having("old"), 1)
}

// B584. The bad message ends the first bridge before it has acknowledged any. The broker sends 8,192 at once, and the rest after it has answered the subscription.
func TestBugAFirstSubscriptionThatIsCutOffStillWritesItsRetainedReadings(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	const devices = 8500
	retain := mosquitto.publisherTo("fleet/", true)
	testkit.Check(t, retain(t.Context(), message{"first", []byte("bad")}))
	r.send(retain, "truck", devices, "x")
	r.tern("%s --max-bad 1", mosquitto.command()).exits(1, "in a row are bad")
	b := r.bridge("%s", mosquitto.command())
	b.until("all is settled", func() bool { return b.written() >= devices })
	testkit.Equal(t, "the readings", r.having("x"), devices)
	testkit.Equal(t, "the letters", r.letterCount(), 1)
}
