package ingest

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// The bridges of cluster version 6 leave a record of two sessions for one topic, notes for the one that is behind, a trail, and a retained message in a queue.
func TestOfTheTwoSessionsOfAnEarlierVersionOneGoesOnAndLosesNothing(t *testing.T) {
	t.Parallel()
	earlier, dir, mosquitto := testkit.EarlierProgram(t, "5206ee07"), t.TempDir(), startMosquitto(t, "", "")
	old := func(command string) *process {
		return start(t, "", dir, []string{"TERN_CLUSTER=" + filepath.Join(dir, "data", "cluster.json")}, append([]string{earlier}, strings.Fields(command)...)...)
	}
	run := func(flags string) *process {
		b := old(mosquitto.command() + flags)
		b.until("the bridge runs", func() bool { return b.says("writing what arrives") })
		return b
	}
	up := old("up --dir data --port 0 --servers 1")
	up.until("the cluster serves", func() bool { return up.says("is serving") })
	t.Cleanup(func() { _ = up.Cmd.Process.Signal(syscall.SIGTERM); up.Wait(timeout) })
	old("table create readings r").exits(0)
	send := func(publish publisher, device, value string) {
		testkit.Check(t, publish(t.Context(), reading(device, nine, `"`+value+`"`)))
	}
	const first = " --client-id first --topic vans/+"
	run(" --client-id standby").stop()
	run(" --client-id first").stop()
	send(mosquitto.publisher(), "truck", "draft")
	send(mosquitto.publisher(), "bus", "deleted")
	testkit.Check(t, mosquitto.publisher()(t.Context(), message{"a", []byte("bad")}))
	send(mosquitto.publisherTo("vans/", true), "van", "retained")
	old(mosquitto.command()+first+" --max-bad 1").exits(1, "in a row are bad")
	mosquitto.stop()
	mosquitto.restart()
	b := run(first)
	send(mosquitto.publisher(), "truck", "final")
	b.until("all is written", func() bool {
		rows := old("scan readings").exits(0)
		return strings.Contains(rows, "final") && strings.Contains(rows, "retained")
	})
	b.stop()
	old("delete readings bus" + nineInKey).exits(0)
	old("delete readings van" + nineInKey).exits(0)
	up.stop()
	mosquitto.Kill()
	mosquitto.restart()
	send(mosquitto.publisher(), "meanwhile", "queued")

	r := newRig(t, local.Options{Servers: 1, Dir: filepath.Join(dir, "data")})
	r.tern("%s --client-id standby", mosquitto.command()).exits(1, "session first "+refusedAsRival, "ran last", "sessions session:standby") // B723.
	r.tern("%s", mosquitto.command()+first).exits(1, "tern delete readings.mqtt-sessions sessions session:standby")
	testkit.Equal(t, "whether the broker had the standby's session, which it now loses", mosquitto.hasSession("standby"), true)
	r.bridge("%s", mosquitto.command()+first).stop() // B1135: that version's manual asked for no more.
	testkit.Equal(t, "whether the bridge's question has left a session", mosquitto.hasSession("standby"), false)
	r.tern("delete readings.mqtt-sessions sessions session:standby").exits(0)
	r.bridge("%s --standby", mosquitto.command()+first).until("the queue is written", func() bool { return r.having("queued") == 1 })
	testkit.Equal(t, "the cells", r.cells(), "meanwhile"+nineInKey+" v=queued\ntruck"+nineInKey+" v=final")
	r.tern("%s --client-id standby", mosquitto.command()).exits(1, "add --client-id first")
}
