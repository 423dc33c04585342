package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// Each of two bridges writes all that it gets, by its own mapping and filters.
func TestMQTTBridgesNeedNotAgree(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	commands := []string{mosquitto.command(), strings.Replace(mosquitto.command(), "{time}", "{time:s}", 1) + " --topic vans/+ --client-id second"}
	for _, command := range commands {
		r.bridge("%s", command).stop()
	}
	var want []string
	publish := mosquitto.publisher()
	for i := range 40 {
		device := fmt.Sprintf("truck-%02d", i)
		testkit.Check(t, publish(t.Context(), reading(device, "1799398800s", i)))
		want = append(want, fmt.Sprint(device, "#2027-01-08T09:00:00.000000Z v=", i), fmt.Sprint(device, "#2027-01-08T09:00:00Z v=", i))
	}
	for _, command := range commands {
		r.bridge("%s", command).passes(publish)
	}
	testkit.Equal(t, "the rows", r.cells(), strings.Join(want, "\n"))
}

// passes waits until the bridge has settled all the readings published so far. It must not have had a bad message before them.
func (b runningBridge) passes(publish publisher) {
	b.Helper()
	testkit.Check(b, publish(b.Context(), message{"last", []byte("bad")}))
	b.until("it is past the readings", func() bool { return b.metric(`tern_ingest_set_aside_total{reason="bad"}`) > 0 })
}

// B413.
func TestBugABridgeWhoseBrokerIsDownOutlastsANamesakeAtAnother(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	b := r.bridge("%s", north.command())
	north.stop()
	r.bridge("%s", south.command())
	north.restart()
	r.send(north.publisher(), "truck", 10, "x")
	b.until("the first goes on", func() bool { return r.having("x") == 10 })
}

// B414.
func TestBugOfTwoTablesBridgesWithOneSessionOneExits(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	r.tern("table create archive r").exits(0)
	const command = "ingest mqtt %s --client-id tern --topic fleet/+ --key {device}#{time} --broker tcp://%s --timeout 2m"
	ended, other := r.bridge(command, "readings", mosquitto.addr), r.bridge(command, "archive", mosquitto.addr)
	eventually(t, "one gives way", func() bool { return !ended.Running() || !other.Running() })
	if ended.Running() {
		ended = other
	}
	ended.exits(1, "a --client-id of its own")
}

// B416.
func TestBugWhollyOtherTopicsLeaveNoQueueBehind(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	r.bridge("%s", mosquitto.command()).stop()
	var refused []*process
	for _, command := range []string{
		mosquitto.commandFor("--topic vans/{device}"),
		strings.Replace(mosquitto.commandFor("--topic fleet/#"), "{time}", "{time:s}", 1),
		newLink(t, mosquitto).command("--topic buses/+"),
		mosquitto.command() + " --topic fleet/+", // B506: only the name differs, as in a cluster that is founded from a copy.
	} {
		refused = append(refused, r.tern("%s --timeout 2m", command))
	}
	for _, p := range refused {
		p.exits(1, "for fleet/+ at "+mosquitto.addr+", add --client-id")
	}
}
