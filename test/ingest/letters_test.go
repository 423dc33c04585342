package ingest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// B226.
func TestBugAReplayLetsNoOlderValueWin(t *testing.T) {
	withEachBroker(t, func(r *rig, command string, publish publisher) {
		const zoneless, replay = "2027-01-08 09:00", "ingest replay readings --key {device}#{time} --time-zone UTC"
		b, messages := r.bridge("%s", command), []message(nil)
		for i := range 40 {
			both, one := fmt.Sprint("both", i), fmt.Sprint("one", i)
			messages = append(messages, reading(both, zoneless, `"draft"`), reading(both, zoneless, `"final"`),
				reading(one, zoneless, `"letter"`), reading(one, nine, `"final"`))
		}
		testkit.Check(r, publish(r.Context(), messages...))
		b.until("all are settled", func() bool { return b.written() == 40 })
		b.stop()
		r.tern(replay).exits(1, "Wrote 80 messages")
		testkit.Equal(r, "the corrections", r.having("final"), 80)
		reasons, letters := r.letters()
		testkit.Equal(r, "the letters that stay", letters, 40)
		contains(r, reasons[string(messages[2].value)], "another value", "--overwrite")
		r.tern(replay+" --overwrite").exits(0, "Wrote 40 messages")
		testkit.Equal(r, "the rows that are overwritten", r.having("letter"), 40)
	})
}

// B285 and B270.
func TestBugExpiredMessagesStopNoBridgeAndDoNotStay(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newRig(t, local.Options{Servers: 1})
	r.tern("table create readings r:age=2s").exits(0)
	b, publish := r.bridge("%s --max-bad 10", mosquitto.command()), mosquitto.publisher()
	for i := range 30 { // An empty one clears a retained message.
		testkit.Check(t, publish(t.Context(), reading(fmt.Sprint(i), time.Now().Add(-time.Hour).Format(time.RFC3339), i), message{fmt.Sprint(i), nil}))
	}
	b.until("all are set aside", func() bool { return b.metric(`tern_ingest_set_aside_total{reason="expired"}`) == 30 })
	b.until("the letters have expired", func() bool {
		_, letters := r.letters()
		return letters == 0
	})
}

func TestLettersStayOnceTheReadingsHaveNoAgeLimit(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newRig(t, local.Options{Servers: 1})
	r.tern("table create readings r:age=1d").exits(0)
	b := r.bridge("%s", mosquitto.command())
	r.tern("table alter readings --set r:never").exits(0)
	b.until("the letters have none either", func() bool {
		letters, err := r.client.DescribeTable(t.Context(), deadLetters)
		return err == nil && !letters.Families[0].Rule.CountsAge()
	})
}

// B399.
func TestBugABridgeMakesNoColumnBesideAnImportsInAnotherCase(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	b, publish := r.bridge("%s", mosquitto.command()), mosquitto.publisher()
	writeFile(t, r.dir, "in.csv", "device,time,speed,Fuel\na,"+nine+",1,2\n")
	r.tern("import readings in.csv --key {device}#{time} --keep-case").exits(0)
	speed, fuel := `{"device":"b","time":"`+nine+`","Speed":3}`, `{"device":"c","time":"`+nine+`","fuel":4}`
	testkit.Check(t, publish(t.Context(), message{"b", []byte(speed)}, message{"c", []byte(fuel)}))
	b.until("both are settled", func() bool { return b.written()+int(b.metric(`tern_ingest_set_aside_total{reason="bad"}`)) == 2 })
	reasons, _ := r.letters()
	contains(t, reasons[speed], `"Speed" beside the table's "speed"`, "--lower-case")
	contains(t, reasons[fuel], `"fuel" beside the table's "Fuel"`)
	r.tern("ingest replay readings --key {device}#{time} --lower-case").exits(0)
	contains(t, r.cells(), "speed=1", "speed=3")
}

// B484.
func TestBugAnOutageAtTheFirstMessageDoesNotEndTheCheckOfCase(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	r.tern("put readings a r:speed=1").exits(0)
	b, speed := r.bridge("%s", mosquitto.command()), `{"device":"b","time":"`+nine+`","Speed":3}`
	r.killCluster()
	testkit.Check(t, mosquitto.publisher()(t.Context(), message{"b", []byte(speed)}))
	time.Sleep(6 * time.Second) // Longer than one read of the table's columns may take.
	r.restartCluster()
	b.until("it is settled", func() bool { return b.written()+int(b.metric(`tern_ingest_set_aside_total{reason="bad"}`)) == 1 })
	testkit.Equal(t, "the messages that are written", b.written(), 0)
}

// B484.
func TestBugABridgeWritesIfItsTableIsSlowToRead(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, _ := newWriteOnlyRig(t)
	lines := []string{"key,r:old"}
	for i := range 60 {
		lines = append(lines, fmt.Sprintf("k%d,x", i))
	}
	r.tern("import readings %s", writeFile(t, t.TempDir(), "old.csv", strings.Join(lines, "\n")+"\n")).exits(0)
	r.tern("token create slow --read readings --write readings,readings-dead-letters --rows-per-second 7 --out slow").exits(0)
	b := r.bridge("%s --token-file slow", mosquitto.command())
	r.send(mosquitto.publisher(), "a", 1, "new")
	b.until("it is written", func() bool { return b.written() == 1 })
}

func TestAMessageBeyondTheFutureLimitIsSetAsideUntilTheLimitIsLifted(t *testing.T) {
	withEachBroker(t, func(r *rig, command string, publish publisher) {
		r.tern("table alter readings --max-future 1h").exits(0)
		b, ahead := r.bridge("%s --max-bad 1", command), reading("b", time.Now().AddDate(1, 0, 0).Format(time.RFC3339), `"ahead"`)
		past := time.Now().Add(-time.Minute).Format(time.RFC3339)
		testkit.Check(r, publish(r.Context(), reading("a", past, `"right"`), ahead, reading("c", past, `"right"`)))
		b.until("all are settled", func() bool { return b.written()+int(b.metric(`tern_ingest_set_aside_total{reason="bad"}`)) == 3 })
		b.stop()
		testkit.Equal(r, "the rows", [2]int{r.having("right"), r.having("ahead")}, [2]int{2, 0})
		reasons, _ := r.letters()
		contains(r, reasons[string(ahead.value)], "max-future")
		r.tern("ingest replay readings --key {device}#{time}").exits(1)
		r.tern("table alter readings --max-future off").exits(0)
		r.tern("ingest replay readings --key {device}#{time}").exits(0)
		testkit.Equal(r, "the rows from the future", r.having("ahead"), 1)
	})
}
