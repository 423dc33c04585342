package ingest

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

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
