package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// B191. The broker returns without the second bridge's session, so the first gets the only copy of each message.
// It cannot tell: its own session is there, since it has restarted meanwhile or the broker's old copy had it.
func TestAnMQTTBridgeLeavesNoMessageToAnother(t *testing.T) {
	t.Parallel()
	for name, oldCopy := range map[string]bool{"no sessions": false, "an old copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
			bridge := func(k int) runningBridge { return r.bridge("%s --share %d/2", mosquitto.command(), k) }
			saved := filepath.Join(mosquitto.Cmd.Dir, "mosquitto.db")
			bridge(1).stop()
			bridge(2).stop()
			mosquitto.stop()
			testkit.Check(t, os.Remove(saved))
			mosquitto.restart()
			bridge(1).stop()
			if oldCopy {
				mosquitto.stop()
				old, err := os.ReadFile(saved)
				testkit.Check(t, err)
				mosquitto.restart()
				bridge(2).stop()
				mosquitto.stop()
				testkit.Check(t, os.WriteFile(saved, old, 0o600))
				mosquitto.restart()
			}

			const messages = 40
			first, publish := bridge(1), mosquitto.publisher()
			for i := range messages {
				testkit.Check(t, publish(t.Context(), reading(fmt.Sprint("truck-", i), "1799398800s", i)))
			}
			first.passes(publish)
			bridge(2).passes(publish)
			testkit.Equal(t, "the rows", strings.Count(r.cells(), " v="), messages)
		})
	}
}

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
