package ingest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

func (r *rig) letterCount() int {
	_, letters := r.letters()
	return letters
}

// B411. The broker saves the drafts, and is killed before it saves their corrections.
func TestBugAStandbyWritesNoDraftWhoseCorrectionIsLateOrLost(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	start := func(name string) runningBridge { return r.bridge("%s --client-id %s", mosquitto.command(), name) }
	start("standby").stop()
	first := start("first")
	r.send(mosquitto.publisher(), "truck", 10, "draft")
	first.until("the drafts are written", func() bool { return first.written() == 10 })
	mosquitto.stop()
	mosquitto.restart()
	r.send(mosquitto.publisher(), "truck", 10, "final")
	first.until("the corrections are written", func() bool { return r.having("final") == 10 })
	first.stop()
	mosquitto.Kill()
	mosquitto.restart()

	standby := start("standby")
	standby.until("the drafts are settled", func() bool { return standby.written() == 10 })
	testkit.Equal(t, "the corrections", r.having("final"), 10)
	testkit.Equal(t, "the letters, since the drafts may be new", r.letterCount(), 10)
	r.tern("delete readings truck0" + nineInKey).exits(0)
	r.tern("ingest replay readings --key {device}#{time}").exits(1, "Wrote 0 messages")
	r.send(mosquitto.publisher(), "truck", 10, "final")
	standby.until("the corrections are settled", func() bool { return standby.written() == 20 })
	testkit.Equal(t, "the letters once the corrections have come", r.letterCount(), 0)
}

// B412.
func TestBugANamesakesFiltersHideNoRetainedMessage(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	const flags = "--client-id tern --topic fleet/+"
	r.bridge("%s", south.commandFor(flags)).stop()
	r.send(south.publisherTo("vans/", true), "van", 10, "retained")
	b := r.bridge("%s --topic vans/+", north.commandFor(flags))
	b.passes(north.publisher())
	r.bridge("%s --topic vans/+ --topic depots/+", south.commandFor(flags)).passes(south.publisher())
	testkit.Equal(t, "the retained readings", r.having("retained"), 10)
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

// B415.
func TestBugLettersFollowALongerAgeLimitThatComesWithOneOnVersions(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newRig(t, local.Options{Servers: 1})
	r.tern("table create readings r:age=1d").exits(0)
	b := r.bridge("%s --timeout 2m", mosquitto.command())
	start(t, "", r.dir, r.env, testkit.Program(t), "table", "alter", "readings", "--set", "r:age=30d or versions=10").exits(0)
	b.until("a letter lasts 29 days", func() bool {
		letters, err := r.client.DescribeTable(t.Context(), deadLetters)
		return err == nil && !letters.Families[0].Rule.Expired(0, 0, (29*24*time.Hour).Microseconds())
	})
}

// B415. The table of letters is as 0.1.0 made it.
func TestBugExpiredReadingsLeaveATableOfLettersThatHasNoAgeLimit(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newRig(t, local.Options{Servers: 1})
	r.tern("table create readings r:age=2s").exits(0)
	r.tern("table create readings-dead-letters message:versions=1").exits(0)
	b, publish := r.bridge("%s --timeout 2m", mosquitto.command()), mosquitto.publisher()
	testkit.Check(t, publish(t.Context(), reading("a", "2020-01-01T00:00:00Z", 1)))
	b.passes(publish)
	b.until("only the bad message is left", func() bool {
		reasons, letters := r.letters()
		return letters == 1 && reasons["bad"] != ""
	})
}

// B415.
func TestBugExpiredReadingsLeaveASharedTableOfLettersEachByItsOwnLimit(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newRig(t, local.Options{Servers: 1})
	r.tern("table create %s message", deadLetters).exits(0)
	old := func(name string) message { return reading(name, "2020-01-01T00:00:00Z", 1) }
	for _, age := range []string{"1d", "2s"} {
		name := "kept-" + age
		r.tern("table create %s r:age=%s", name, age).exits(0)
		b := r.bridge("ingest mqtt %s --topic %[1]s/+ --client-id %[1]s --key {device}#{time} --broker %s --dead-letters %s", name, mosquitto.addr, deadLetters)
		testkit.Check(t, mosquitto.publisherTo(name+"/", false)(t.Context(), old(name)))
		b.until("it is a letter", func() bool { return b.metric(`tern_ingest_set_aside_total{reason="expired"}`) == 1 })
	}
	eventually(t, "only the letter with the longer limit is left", func() bool {
		reasons, letters := r.letters()
		return letters == 1 && reasons[string(old("kept-1d").value)] != ""
	})
}

// B510. The table of letters has no age limit.
func TestBugABridgeThatMayNotReadLeavesExpiredReadingsInLetters(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	r.tern("table alter readings --set r:age=1s --force").exits(0)
	b := r.bridge("%s", mosquitto.command()+token)
	testkit.Check(t, mosquitto.publisher()(t.Context(), reading("a", "2020-01-01T00:00:00Z", 1)))
	b.until("it is a letter", func() bool { return b.metric(`tern_ingest_set_aside_total{reason="expired"}`) == 1 })
	if time.Sleep(5 * time.Second); r.letterCount() > 0 { // Two sweeps.
		testkit.KnownBug(t, 510)("the letter has outlived the age limit")
	}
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

// B417.
func TestBugARetainedMessageThatCannotBeComparedIsKept(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	r.tern("put readings truck0%s r:v=other --timestamp %s", nineInKey, nine).exits(0)
	r.send(mosquitto.publisherTo("fleet/", true), "truck", 2, "retained")
	r.bridge("%s", mosquitto.command()+token).passes(mosquitto.publisher())
	testkit.Equal(t, "the retained readings", r.having("retained"), 1)
	r.tern("ingest replay readings --key {device}#{time}").exits(1)
	reasons, letters := r.letters()
	testkit.Equal(t, "the letters, with the bad message's", letters, 2)
	contains(t, reasons[string(reading("truck0", nine, `"retained"`).value)], "it is retained", "--overwrite")
}

// B417.
func TestBugANewSessionPutsBackNoRetainedReadingThatWasDeleted(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	b := r.bridge("%s --client-id a", mosquitto.command())
	r.send(mosquitto.publisherTo("fleet/", true), "truck", 5, "retained")
	b.passes(mosquitto.publisher())
	b.stop()
	r.tern("delete readings truck0" + nineInKey).exits(0)
	r.bridge("%s --client-id b", mosquitto.command()).passes(mosquitto.publisher())
	r.tern("ingest replay readings --key {device}#{time}").exits(1)
	testkit.Equal(t, "the readings", r.having("retained"), 4)
	testkit.Equal(t, "the letters, with the bad message's", r.letterCount(), 2)
}

// B411. The standby's sign of life is gone, as it is after 7 days, when its first notes go too.
func TestBugAStandbyWhoseNotesHaveExpiredDoesNotWriteItsQueue(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	standby := mosquitto.command() + " --client-id standby"
	r.bridge("%s", standby).stop()
	first := r.bridge("%s --client-id first", mosquitto.command())
	r.tern("delete readings.mqtt-sessions sessions recent:standby").exits(0)
	r.tern("%s --timeout 2m", standby).exits(1, "has been away", "session:standby")
	first.stop()
	r.send(mosquitto.publisher(), "truck", 1, "x")
	r.tern("delete readings.mqtt-sessions sessions session:standby").exits(0)
	r.bridge("%s", standby).until("its queue is written on request", func() bool { return r.having("x") == 1 })
}

// B421.
func TestBugNotesForAnAbsentStandbyFillTheTableOfSessions(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newRig(t, local.Options{Servers: 1})
	r.tern("table create readings r:versions=1 --max-bytes 256KiB").exits(0)
	command := "ingest mqtt readings --topic fleet/+ --key {device} --time time --broker tcp://" + mosquitto.addr
	r.bridge("%s --client-id standby", command).stop()
	b, publish := r.bridge("%s --client-id first", command), mosquitto.publisher()
	for step := 0; step < 30 && b.Running(); step++ {
		var messages []message
		for i := range 4000 {
			messages = append(messages, reading("truck", fmt.Sprint(1799398800+step*4000+i, "s"), step))
		}
		testkit.Check(t, publish(t.Context(), messages...))
		eventually(t, "they are written", func() bool { return !b.Running() || b.says("size limit") || r.having(fmt.Sprint(step)) > 0 })
		r.tern("compact readings").exits(0)
		r.tern("flush readings.mqtt-sessions").exits(0)
		time.Sleep(time.Second / 2) // The limit goes by measured files.
	}
	if b.says("readings.mqtt-sessions is full") {
		testkit.KnownBug(t, 421)("the bridge has stopped, though its table has one reading: %s", b.output())
	}
}

// B426. The first bridge's backlog is from before the standby's session.
func TestBugAStandbyPassesOverANewMessageThatEqualsANotedOne(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	start, publish := func(name string) runningBridge { return r.bridge("%s --client-id %s", mosquitto.command(), name) }, mosquitto.publisher()
	start("first").stop()
	r.send(publish, "truck", 1, "on")
	standby, first := start("standby"), start("first")
	first.until("the backlog is written", func() bool { return first.written() == 1 })
	first.stop()
	r.tern("delete readings truck0" + nineInKey).exits(0)
	r.send(publish, "truck", 1, "on")
	standby.until("the message is settled", func() bool { return standby.written() == 1 })
	if r.having("on")+r.letterCount() == 0 {
		testkit.KnownBug(t, 426)("the message that was sent again has left neither a row nor a letter")
	}
	start("first").until("the other bridge writes it", func() bool { return r.having("on") == 1 })
}

// B427. The trail is gone, as it is after 40 minutes of work.
func TestBugAQueueThatIsOlderThanTheTrailUndoesCorrections(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	r.bridge("%s", mosquitto.command()).stop()
	r.send(mosquitto.publisher(), "truck", 1, "draft")
	mosquitto.stop()
	mosquitto.restart()
	b := r.bridge("%s", mosquitto.command())
	r.send(mosquitto.publisher(), "truck", 1, "final")
	b.until("both are written", func() bool { return b.written() == 2 })
	testkit.Check(t, r.client.DropRows(t.Context(), "readings.mqtt-sessions", tern.Prefix([]byte("trail/"))))
	mosquitto.Kill()
	mosquitto.restart()
	b.passes(mosquitto.publisher())
	if r.having("final") == 0 {
		testkit.KnownBug(t, 427)("the correction is undone: %s", r.cells())
	}
}

// B433.
func TestBugAStandbyKeepsItsPeerThoughItsNamesakeHasOtherTopics(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	r.bridge("%s --client-id standby", north.command()).stop()
	first := r.bridge("%s --client-id first", north.command())
	for _, name := range []string{"first", "standby"} {
		r.bridge("%s", south.commandFor("--topic vans/+ --client-id "+name))
	}
	r.send(north.publisher(), "truck", 2, "x")
	first.until("all is written", func() bool { return first.written() == 2 })
	r.tern("delete readings truck0" + nineInKey).exits(0)
	standby := r.bridge("%s --client-id standby", north.command())
	standby.until("the standby has caught up", func() bool { return standby.written() == 2 })
	testkit.Equal(t, "the readings", r.having("x"), 1)
}

// B441. The bad message ends the first bridge with the wider filter, before it has reached the retained ones.
func TestBugAWiderFilterPutsNothingBackAfterARestart(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	b, publish := r.bridge("%s", mosquitto.commandFor("--client-id a --topic fleet/+")), mosquitto.publisher()
	r.send(mosquitto.publisherTo("fleet/", true), "truck", 2, "x")
	r.send(mosquitto.publisherTo("fleet/far/", true), "van", 1, "new")
	b.passes(publish)
	b.stop()
	r.tern("delete readings truck0" + nineInKey).exits(0)
	testkit.Check(t, publish(t.Context(), message{"first", []byte("bad")}))
	wider := mosquitto.commandFor("--client-id a --topic fleet/#")
	r.tern("%s --max-bad 1", wider).exits(1, "in a row are bad")
	b = r.bridge("%s", wider)
	r.send(publish, "last", 1, "last")
	b.until("it has caught up", func() bool { return r.having("last")+r.having("new") == 2 })
	testkit.Equal(t, "the readings of the old filter", r.having("x"), 1)
}
