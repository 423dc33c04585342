package ingest

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

const sessions = "readings.mqtt-sessions"

// dropTrail does what 40 minutes of work would.
func (r *rig) dropTrail() {
	testkit.Check(r, r.client.DropRows(r.Context(), sessions, tern.Prefix([]byte("trail/"))))
}

// saveDraftAndWriteFinal leaves a broker that would return with a draft, whose correction has been written.
func (r *rig) saveDraftAndWriteFinal(mosquitto *mqttBroker) {
	r.bridge("%s", mosquitto.command()).stop()
	r.send(mosquitto.publisher(), "truck", 1, "draft")
	mosquitto.stop()
	mosquitto.restart()
	b := r.bridge("%s", mosquitto.command())
	b.until("the draft is written", func() bool { return b.written() == 1 }) // The broker has then had the subscription.
	r.send(mosquitto.publisher(), "truck", 1, "final")
	b.until("the correction is written", func() bool { return b.written() == 2 })
	b.stop()
}

// B427. The message that is published before the bridge's return has all that the draft has, so it is set aside too.
func TestBugAQueueThatIsOlderThanTheTrailUndoesNoCorrection(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	r.saveDraftAndWriteFinal(mosquitto)
	r.dropTrail()
	mosquitto.Kill()
	mosquitto.restart()
	r.send(mosquitto.publisher(), "van", 1, "doubtful")
	b := r.bridge("%s", mosquitto.command())
	b.until("both are set aside", func() bool { return r.letterCount() == 2 || r.having("doubtful") > 0 })
	r.send(mosquitto.publisher(), "bus", 1, "new")
	b.until("a later message is written", func() bool { return r.having("new") == 1 })
	testkit.Equal(t, "the cells", r.cells(), "bus0"+nineInKey+" v=new\ntruck0"+nineInKey+" v=final")
	contains(t, b.output(), "older than the session's trail")
}

// B427. The trail is changed, as if the broker had numbered its queue anew.
func TestBugAnOldQueueWithOtherPacketIDsUndoesNoCorrection(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	r.saveDraftAndWriteFinal(mosquitto)
	for row, err := range r.client.Table(sessions).Scan(t.Context(), tern.Prefix([]byte("trail/"))) {
		testkit.Check(t, err)
		for _, c := range row.Clone().Cells {
			c.Value[6] ^= 1
			testkit.Check(t, r.client.Table(sessions).Apply(t.Context(), row.Key, tern.Put(c.Family, c.Qualifier, c.Timestamp, c.Value)))
		}
	}
	mosquitto.Kill()
	mosquitto.restart()
	r.send(mosquitto.publisher(), "van", 1, "new")
	r.bridge("%s", mosquitto.command()).until("the new message is written", func() bool { return r.having("new") == 1 })
	testkit.Equal(t, "the corrections", r.having("final"), 1)
}

// A limit. The draft and its correction have one stamp, and the trail does not have the draft, as at a broker that does not count its packet IDs up.
// A draft that is sent anew would be the same packet, and must be written.
func TestAnOldQueueThatNothingShowsToBeOldIsWrittenAgain(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	r.bridge("%s", mosquitto.command()).stop()
	r.send(mosquitto.publisher(), "truck", 1, "draft")
	mosquitto.stop()
	mosquitto.restart()
	r.send(mosquitto.publisher(), "truck", 1, "final")
	b := r.bridge("%s", mosquitto.command())
	b.until("both are written", func() bool { return b.written() == 2 })
	b.stop()
	r.dropTrail()
	mosquitto.Kill()
	mosquitto.restart()
	r.bridge("%s", mosquitto.command()).passes(mosquitto.publisher())
	testkit.Equal(t, "the cells", r.cells(), "truck0"+nineInKey+" v=draft")
}

// B426. After the restore the trail is ahead of the table, as it may be in an off-site copy.
func TestBugAMessageOnTheTrailThatTheTableLacksIsKept(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	b := r.bridge("%s", mosquitto.command())
	b.stop()
	r.send(mosquitto.publisher(), "truck", 2, "x")
	testkit.Check(t, mosquitto.publisher()(t.Context(), message{"a", []byte("broken")}, message{"b", []byte("mended")}))
	mosquitto.stop()
	mosquitto.restart()
	r.tern("put readings truck1%s r:v=x --timestamp %s", nineInKey, nine).exits(0)
	r.tern("backup create readings early").exits(0)
	settle := func(written, setAside int) {
		b := r.bridge("%s", mosquitto.command())
		b.until("all is settled", func() bool { return b.written()+int(b.metric(`tern_ingest_set_aside_total{reason="bad"}`)) == 4 })
		b.stop(fmt.Sprint("Wrote ", written), fmt.Sprint(setAside, " bad"))
	}
	settle(2, 2)
	testkit.Check(t, r.client.DropTable(t.Context(), table))
	r.tern("backup restore early readings").exits(0)
	for letter, err := range r.client.Table(deadLetters).Scan(t.Context(), tern.All()) {
		if testkit.Check(t, err); letter.Key[len("fleet/")] == 'a' {
			r.tern("delete %s %s", deadLetters, letter.Key).exits(0)
		} else {
			r.tern("put %s %s message:value=%s", deadLetters, letter.Key, reading("b", nine, `"x"`).value).exits(0)
		}
	}
	mosquitto.Kill()
	mosquitto.restart()
	settle(1, 3)
	reasons, letters := r.letters()
	testkit.Equal(t, "the letters", letters, 3)
	contains(t, reasons["broken"], "written before")
	r.tern("ingest replay readings --key {device}#{time} --overwrite").exits(1)
	testkit.Equal(t, "the readings, with the mended one", r.having("x"), 3)
}

// The restored record names the frozen bridge as the holder.
func TestARestoredTableOfSessionsBringsNoFormerHolderBack(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	first := r.bridge("%s", mosquitto.command())
	r.tern("backup create %s record", sessions).exits(0)
	first.signal(syscall.SIGSTOP)
	r.send(mosquitto.publisher(), "truck", 10, "draft")
	second := r.bridge("%s", mosquitto.command())
	r.send(mosquitto.publisher(), "truck", 10, "final")
	second.until("the corrections are written", func() bool { return second.written() == 20 })
	second.stop()
	testkit.Check(t, r.client.DropTable(t.Context(), sessions))
	r.tern("backup restore record %s --keep-rules", sessions).exits(0)
	first.signal(syscall.SIGCONT)
	first.exits(1, sessions)
	r.send(mosquitto.publisher(), "last", 1, "last")
	r.bridge("%s", mosquitto.command()).until("a bridge goes on", func() bool { return r.having("last") == 1 })
	testkit.Equal(t, "the corrections", r.having("final"), 10)
}

// B421.
func TestBugAFullTableOfSessionsStopsNoBridge(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	r.tern("table alter readings --max-bytes 1GiB").exits(0)
	command, publish := mosquitto.command()+token, mosquitto.publisher()
	b := r.bridge("%s", command)
	r.tern("table alter %s --max-bytes 64KiB", sessions).exits(0) // As for a table that keeps only the latest readings.
	sent := 0
	send := func() {
		r.send(publish, "truck", 4000, fmt.Sprint(sent))
		sent += 4000
	}
	b.until("the trail has been dropped", func() bool {
		send()
		b.until("they are written", func() bool { return b.written() == sent })
		time.Sleep(time.Second / 4) // The limit goes by measured files.
		return b.says("trails are dropped")
	})
	send()
	b.until("it goes on", func() bool { return b.written() == sent })
}

// B417, B478 and B507. The old queue has a bad draft, whose correction is bad too, and a good message.
func TestBugAnOldQueueChangesNoLetterAndIsKeptIfTheTokenMayNotRead(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	const bad, zoneless = `tern_ingest_set_aside_total{reason="bad"}`, "2027-01-08 09:00"
	command := mosquitto.command() + token
	r.bridge("%s", command).stop()
	testkit.Check(t, mosquitto.publisher()(t.Context(), reading("a", zoneless, `"draft"`), reading("b", nine, `"good"`)))
	mosquitto.stop()
	mosquitto.restart()
	testkit.Check(t, mosquitto.publisher()(t.Context(), reading("a", zoneless, `"final"`)))
	b := r.bridge("%s", command)
	b.until("all is settled", func() bool { return b.metric(bad) == 2 })
	b.stop()
	mosquitto.Kill()
	mosquitto.restart()
	b = r.bridge("%s --max-bad 1", command)
	b.until("the old queue is set aside", func() bool { return b.metric(bad) == 2 })
	testkit.Equal(t, "the letters", r.letterCount(), 4)
	r.tern("ingest replay readings --key {device}#{time} --time-zone UTC").exits(1)
	testkit.Equal(t, "the cells", r.cells(), "a"+nineInKey+" v=final\nb"+nineInKey+" v=good")
	testkit.Equal(t, "the letters that a replay leaves: the old draft's", r.letterCount(), 1)
}

// B722. The link breaks twice while the bridge holds messages, so the broker sends them three times.
func TestBugMessagesThatTheBridgeStillHoldsComeAgainAndLeaveNoLetters(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	way, publish := newLink(t, mosquitto), mosquitto.publisher()
	b := r.bridge("%s", way.command("--topic fleet/+"+token))
	r.signalServer(syscall.SIGSTOP)
	r.send(publish, "truck", 200, "draft")
	r.send(publish, "truck", 200, "final")
	for connections := 2; connections <= 3; connections++ {
		way.reset(mosquitto)
		b.until("it connects again", func() bool { return strings.Count(b.output(), "connected to the MQTT broker") == connections })
	}
	r.signalServer(syscall.SIGCONT)
	b.until("they are written", func() bool { return r.having("final") == 200 })
	r.send(publish, "last", 1, "last")
	b.until("a later message is written", func() bool { return r.having("last") == 1 })
	b.stop("Wrote 401")

	t.Log("the broker has had every acknowledgement")
	b = r.bridge("%s", way.command("--topic fleet/+"+token))
	r.send(publish, "last", 1, "again")
	b.until("a later message is written", func() bool { return r.having("again") == 1 })
	testkit.Equal(t, "the letters", r.letterCount(), 0)
	testkit.Equal(t, "the corrections", r.having("final"), 200)
}
