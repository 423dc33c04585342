package ingest

import (
	"fmt"
	"regexp"
	"strings"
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

// commandFor is command with other flags for the topics, and perhaps for the key.
func (m *mqttBroker) commandFor(flags string) string {
	if !strings.Contains(flags, "--key") {
		flags += " --key {device}#{time}"
	}
	return "ingest mqtt readings --broker tcp://" + m.addr + " " + flags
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
	r.tern("table drop-rows %s --prefix trail/%s", sessions, token).exits(0)
	r.tern("table drop-rows readings --prefix truck%s", token).exits(1, "is without")
}

// The message has the bytes and the packet ID of one on the trail.
func TestASessionThatBeginsAnewPassesOverNothing(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	a := r.bridge("%s --client-id b", mosquitto.command())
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

func (r *rig) letterCount() int {
	_, letters := r.letters()
	return letters
}

// B1291.
func TestBugABridgeSaysThatItsBrokerHasDroppedMessages(t *testing.T) {
	t.Parallel()
	const dropped = "it has probably dropped messages"
	mosquitto, r := startMosquitto(t, "", "max_queued_messages 1000\n"), newSmallRig(t) // Its default.
	r.bridge("%s", mosquitto.command()).stop()
	for i, c := range []struct {
		value string
		sent  int
	}{{"few", 900}, {"many", 20000}} {
		r.send(mosquitto.publisher(), c.value, c.sent, c.value)
		b := r.bridge("%s", mosquitto.command())
		b.until("the backlog is written", func() bool { return b.written() >= 900 })
		b.until("it has caught up", func() bool {
			r.send(mosquitto.publisher(), fmt.Sprint("last", i), 1, "last")
			return r.having("last") == i+1
		})
		b.stop()
		testkit.Equal(t, "whether messages are lost", r.having(c.value) < c.sent, c.value == "many")
		testkit.Equal(t, "whether the bridge says so", b.says(dropped), c.value == "many")
	}
}
