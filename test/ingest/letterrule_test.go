package ingest

import (
	"regexp"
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

// B510 and B415. The token may only write, and the table of letters begins with no age limit.
func TestBugABridgeExitsIfItsLettersWouldOutlastTheReadings(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	command := mosquitto.command() + token + " --timeout 2m"
	mend := func(p *process) {
		t.Helper()
		advice := regexp.MustCompile(`'tern (table alter .*?)'`).FindStringSubmatch(p.exits(1, "would outlast the readings"))
		r.tern("%s", advice[1]).exits(0)
	}
	r.tern("table alter readings --set r:age=30d --force").exits(0)
	mend(r.tern("%s", command))
	for _, change := range []string{"readings-dead-letters --set message:never", "readings --set r:age=2s --force"} {
		b := r.bridge("%s", command)
		r.tern("table alter %s", change).exits(0)
		mend(b.process)
	}
	b := r.bridge("%s", command)
	testkit.Check(t, mosquitto.publisher()(t.Context(), reading("a", "2020-01-01T00:00:00Z", 1)))
	b.until("it is a letter", func() bool { return b.metric(`tern_ingest_set_aside_total{reason="expired"}`) == 1 })
	b.until("the letter has expired", func() bool { return r.letterCount() == 0 })
}
