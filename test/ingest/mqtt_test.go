package ingest

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// newWriteOnlyRig also returns the flags of a bridge whose token has the least rights that the manual names.
func newWriteOnlyRig(t *testing.T) (r *rig, flags string) {
	r = newRig(t, local.Options{Servers: 1, Secure: true})
	r.tern("table create readings r").exits(0)
	r.tern("table create readings-dead-letters message").exits(0)
	r.tern("token create bridge --write readings,readings-dead-letters --out token").exits(0)
	return r, " --token-file token"
}

// commandFor is command with other flags for the topics.
func (m *mqttBroker) commandFor(flags string) string {
	return "ingest mqtt readings --key {device}#{time} --broker tcp://" + m.addr + " " + flags
}

// B222 and B288.
func TestBugChangedTopicsLeaveNoQueueAndNoFilterBehind(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	fleet, vans := mosquitto.publisher(), mosquitto.publisherTo("vans/", false)
	one, both := mosquitto.command()+token, mosquitto.command()+token+" --topic vans/{device}"
	b := r.bridge("%s", one)
	b.stop()
	session := regexp.MustCompile(`client_id=(\S+)`).FindStringSubmatch(b.output())[1]
	r.send(fleet, "truck", 50, "queued")
	for range 2 { // The first refusal begins no session.
		r.tern("%s --timeout 1m", both).exits(1, "add --client-id "+session)
	}
	b = r.bridge("%s --client-id %s", both, session)
	r.send(vans, "van", 5, "wanted")
	b.until("both filters are written", func() bool { return r.having("queued") == 50 && r.having("wanted") == 5 })
	b.stop()

	r.send(vans, "van", 30, "late")
	b = r.bridge("%s --client-id %s --max-bad 10", one, session)
	b.until("what was queued under the former filter is set aside", func() bool { return b.metric(`tern_ingest_set_aside_total{reason="bad"}`) == 30 })
	b.stop() // So the broker has taken all that it sent.
	r.send(vans, "van", 30, "unwanted")
	r.send(fleet, "last", 1, "last")
	b = r.bridge("%s --client-id %s", one, session)
	b.until("the bridge has caught up", func() bool { return b.written() == 1 })
	_, letters := r.letters()
	testkit.Equal(t, "the dead letters", letters, 30)
	r.tern("ingest replay readings --key {device}#{time}").exits(1, "Wrote 0 messages")
	testkit.Equal(t, "the rows of the former filter", r.having("late")+r.having("unwanted"), 0)
}

// B223.
func TestBugARetainedMessageUndoesNothing(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	publish := mosquitto.publisher()
	b := r.bridge("%s", mosquitto.commandFor("--client-id a --topic fleet/+"+token))
	r.send(mosquitto.publisherTo("fleet/", true), "truck", 20, "draft")
	r.send(mosquitto.publisherTo("fleet/far/", true), "van", 5, "retained")
	r.send(publish, "truck", 20, "final")
	b.passes(publish)
	b.stop()
	r.tern("delete readings truck0" + nineInKey).exits(0)

	b = r.bridge("%s", mosquitto.commandFor("--client-id a --topic fleet/#"+token))
	b.until("the new topics' messages are written", func() bool { return r.having("retained") == 5 })
	b.passes(publish)
	testkit.Equal(t, "the drafts after a wider filter", r.having("draft"), 0)
	r.bridge("%s", mosquitto.commandFor("--client-id b --topic fleet/#"+token)).passes(publish)
	b = r.bridge("%s", mosquitto.commandFor("--client-id c --topic fleet/#"))
	b.until("a bridge that may read has settled all", func() bool { return b.written()+int(b.metric(`tern_ingest_set_aside_total{reason="bad"}`)) == 25 })
	testkit.Equal(t, "those that differ, and are set aside", b.metric(`tern_ingest_set_aside_total{reason="bad"}`), 19)
	testkit.Equal(t, "the corrections after a new session", r.having("final"), 19)
}

// B225.
func TestBugAStandbyThatIsBehindUndoesNothing(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	start := func(name string) runningBridge { return r.bridge("%s --client-id %s", mosquitto.command()+token, name) }
	first, standby, publish := start("first"), start("standby"), mosquitto.publisher()
	change := func(by runningBridge, prefix string) {
		before := by.written()
		r.send(publish, prefix, 10, "draft")
		r.send(publish, prefix, 10, "final")
		by.until("the bridge has written all", func() bool { return by.written() == before+20 })
		r.tern("delete readings %s0%s", prefix, nineInKey).exits(0)
		r.tern("put readings %s1%s r:v=mended --timestamp %s", prefix, nineInKey, nine).exits(0)
	}
	catchesUp := func(want string, b runningBridge, messages int) {
		b.until("the bridge has caught up", func() bool { return b.written() == messages })
		testkit.Equal(t, "the rows", r.cells(), want)
	}

	standby.stop()
	change(first, "stopped")
	want := r.cells()
	standby = start("standby")
	catchesUp(want, standby, 20)

	first.signal(syscall.SIGSTOP)
	change(standby, "frozen")
	want = r.cells()
	first.signal(syscall.SIGCONT)
	catchesUp(want, first, 40)
}

func TestAWriterGetsTheTableOfSessionsAndNoMore(t *testing.T) {
	t.Parallel()
	r, token := newWriteOnlyRig(t)
	r.tern("table create other r").exits(0)
	r.tern("table alter readings --max-bytes 1GiB").exits(0)
	r.tern("table create readings.mqtt-sessions own --max-bytes 1GiB%s", token).exits(0)
	made, err := r.client.DescribeTable(t.Context(), "readings.mqtt-sessions")
	testkit.Check(t, err)
	if len(made.Families) != 2 || made.MaxBytes != 1<<30 {
		t.Errorf("the writer has made %+v", made)
	}
	r.tern("table alter readings --max-bytes 2GiB").exits(0)
	made, err = r.client.DescribeTable(t.Context(), made.Name)
	testkit.Check(t, err)
	testkit.Equal(t, "the limit after its table's has changed", made.MaxBytes, 2<<30)
	r.tern("scan readings.mqtt-sessions%s", token).exits(0)
	for _, command := range []string{
		"scan readings", "table create other.mqtt-sessions r", "table create readings.mqtt-sessions.mqtt-sessions r", "table alter readings.mqtt-sessions --add more",
	} {
		r.tern("%s", command+token).exits(1, "is without")
	}
}

// The notes for a session are of messages in its queue, and must go with that.
func TestASessionThatBeginsAnewPassesOverNothing(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	r.bridge("%s --client-id b", mosquitto.command()).stop()
	a := r.bridge("%s --client-id a", mosquitto.command())
	r.send(mosquitto.publisher(), "truck", 1, "x")
	a.passes(mosquitto.publisher())
	a.stop()
	r.tern("delete readings truck0" + nineInKey).exits(0)
	mosquitto.Kill() // It has saved nothing.
	mosquitto.restart()
	b := r.bridge("%s --client-id b", mosquitto.command())
	r.send(mosquitto.publisher(), "truck", 1, "x")
	b.until("the message is settled", func() bool { return b.written() == 1 })
	testkit.Equal(t, "the rows", r.having("x"), 1)
}

// B325.
func TestBugAKilledBrokersOldQueueUndoesNothing(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	const devices = 5000 // For several rounds.
	r.bridge("%s", mosquitto.command()).stop()
	r.send(mosquitto.publisher(), "truck", devices, "draft")
	mosquitto.stop()
	mosquitto.restart()
	b := r.bridge("%s", mosquitto.command())
	r.send(mosquitto.publisher(), "truck", devices, "final")
	b.until("all is written", func() bool { return b.written() == 2*devices })
	r.bridge("%s", startMosquitto(t, "", "").command()) // A new session of the same name.
	b.stop()
	b = r.bridge("%s", mosquitto.command())
	mosquitto.Kill()
	mosquitto.restart()
	r.send(mosquitto.publisher(), "last", 1, "last")
	b.until("the bridge has caught up", func() bool { return r.having("last") == 1 })
	b.stop()
	testkit.Equal(t, "the corrections", r.having("final"), devices)
	r.tern("delete readings truck0" + nineInKey).exits(0)
	r.tern("ingest replay readings --key {device}#{time}").exits(1, "Wrote 0 messages")
}

// B327.
func TestBugABridgeWritesToNoLaterTableOfTheSameName(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	b := r.bridge("%s", mosquitto.command())
	testkit.Check(t, r.client.DropTable(t.Context(), table))
	r.tern("table create readings r").exits(0)
	r.send(mosquitto.publisher(), "truck", 1, "x")
	eventually(t, "the bridge has met the message", func() bool { return !b.Running() || r.cells() != "" })
	if r.cells() != "" {
		t.Fatal("it has written to the new table")
	}
	b.exits(1, "was dropped")
}

// The first bridge's backlog is from before the standby's session, so the standby has notes of messages that it never gets.
func TestANewStandbyWritesAValueThatReturns(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	start, publish := func(name string) runningBridge { return r.bridge("%s --client-id %s", mosquitto.command(), name) }, mosquitto.publisher()
	start("first").stop()
	r.send(publish, "truck", 10, "on")
	r.send(publish, "truck", 10, "off")
	standby, first := start("standby"), start("first")
	first.until("the backlog is written", func() bool { return first.written() == 20 })
	first.stop()
	r.send(publish, "truck", 10, "on")
	standby.until("the standby has settled all", func() bool { return standby.written() == 10 })
	testkit.Equal(t, "the rows with the last value", r.having("on"), 10)
}

// B427. The standby is the older session, so no backlog is from before it.
func TestBugANewStandbysFirstMessagesUndoNoCorrection(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	way := newLink(t, mosquitto)
	standby := r.bridge("%s", way.command("--topic fleet/+ --client-id standby"))
	way.reset(&mqttBroker{broker{addr: testkit.Addr(t)}})
	first := r.bridge("%s", mosquitto.commandFor("--topic fleet/+ --client-id first"))
	r.send(mosquitto.publisher(), "truck", 10, "draft")
	mosquitto.stop()
	mosquitto.restart()
	r.send(mosquitto.publisher(), "truck", 10, "final")
	first.until("the corrections are written", func() bool { return r.having("final") == 10 })
	first.stop()
	mosquitto.Kill()
	mosquitto.restart()
	way.reset(mosquitto)
	standby.until("the drafts are settled", func() bool { return standby.written() == 10 })
	testkit.Equal(t, "the corrections", r.having("final"), 10)
}

// B427.
func TestBugANewStandbyUndoesADeleteIfItsPeerHasReconnected(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	start := func(name string) runningBridge { return r.bridge("%s --client-id %s", mosquitto.command(), name) }
	start("first").stop()
	standby, first := start("standby"), start("first")
	standby.signal(syscall.SIGSTOP)
	r.send(mosquitto.publisher(), "truck", 1, "draft")
	r.send(mosquitto.publisher(), "van", 5, strings.Repeat("v", 900_000)) // So the correction comes in a later round.
	r.send(mosquitto.publisher(), "truck", 1, "x")
	first.until("all is written", func() bool { return first.written() == 7 })
	r.tern("delete readings truck0" + nineInKey).exits(0)
	standby.signal(syscall.SIGCONT)
	standby.until("all is settled", func() bool { return standby.written() >= 7 })
	if r.having("x") > 0 {
		testkit.KnownBug(t, 427)("the deleted reading is back")
	}
}

// B576. The backlog is from before the standby's session, and ends with the value that is then sent anew.
func TestBugANewStandbyKeepsAMessageThatEqualsTheEndOfABacklog(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	start, publish := func(name string) runningBridge { return r.bridge("%s --client-id %s", mosquitto.command(), name) }, mosquitto.publisher()
	start("first").stop()
	for _, value := range []string{"on", "off", "on"} {
		r.send(publish, "truck", 1, value)
		r.send(publish, "van", 1, value)
	}
	standby, first := start("standby"), start("first")
	first.until("the backlog is written", func() bool { return first.written() == 6 })
	first.stop()
	for i, device := range []string{"truck", "bus", "van"} { // With the bus, the standby is past its first messages.
		r.tern("delete readings %s0%s", device, nineInKey).exits(0)
		r.send(publish, device, 1, "on")
		standby.until("the message is settled", func() bool { return standby.written() == i+1 })
	}
	testkit.Equal(t, "the rows", r.having("on"), 2)
	testkit.Equal(t, "the van's letters", r.letterCount(), 1)
}
