package ingest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

func (r *rig) rowCount() (rows int) {
	for _, err := range r.client.Table(table).Scan(r.Context(), tern.All()) {
		if rows++; err != nil {
			r.Fatal(err)
		}
	}
	return rows
}

// B1104 and B1105. One batch of the backlog takes the token 20 s.
func TestBugBridgesWithALimitedTokenStopAndShareBetweenRounds(t *testing.T) {
	t.Parallel()
	kafka := startKafka(t, kafkaOptions{partitions: 2})
	r, _ := newWriteOnlyRig(t)
	r.tern("token create slow --write readings,readings-dead-letters --rows-per-second 100 --out slow").exits(0)
	r.send(kafka.publish, "truck", 30_000, "x")
	command := kafka.command() + " --group g --token-file slow"
	first := r.bridge("%s", command)
	first.until("the first writes", func() bool { return r.rowCount() > 0 })
	second := r.bridge("%s", command)
	second.until("the second writes", func() bool { return second.written() > 0 })
	first.stop()
	second.stop()
	stored, err := r.client.KafkaOffsets(t.Context(), table)
	committed := 0
	for offset := range stored.All() {
		committed += int(offset.Next)
	}
	if rows := r.rowCount(); err != nil || rows != committed || rows == 30_000 {
		t.Errorf("%d rows are written, and %d messages committed: %v", rows, committed, err)
	}
}

// B1106.
func TestBugAnExitAtBadMessagesLeavesNothingToRepeat(t *testing.T) {
	withEachBroker(t, func(r *rig, command string, publish publisher) {
		r.bridge("%s", command).stop()
		var messages []message
		for i := range 100 {
			messages = append(messages, reading(fmt.Sprint("erased", i), nine, `"erased"`))
		}
		for i := range 20 {
			messages = append(messages, message{"bad", fmt.Append(nil, "bad ", i)})
		}
		if err := publish(r.Context(), append(messages, reading("last", nine, `"last"`))...); err != nil {
			r.Fatal(err)
		}
		r.tern("%s --max-bad 20", command).exits(1, "20 messages in a row are bad")
		before := r.cells()
		r.tern("table drop-rows readings --prefix erased").exits(0)
		r.bridge("%s --max-bad 0", command).until("the rest is taken", func() bool { return r.having("last") == 1 && r.letterCount() == 20 })
		if back := r.having("erased"); back > 0 || before == "" {
			r.Errorf("%d erased rows have come back, of:\n%.200s", back, before)
		}
	})
}

// B1132.
func TestBugABridgeExitsOnceTheMastersAreRecovered(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	b := r.bridge("%s", mosquitto.command())
	cluster, err := r.client.ClusterID(t.Context())
	testkit.Check(t, err)
	r.killCluster()
	master := r.cluster.WithRole(local.Master)[0]
	testkit.Check(t, os.RemoveAll(master.Dir))
	r.tern("recover-master --accept-loss --name %s --cluster-id %s %s", master.Name, cluster, master.Dir).exits(0)
	r.restartCluster()
	b.exits(1, "must be started again")
}

// B1197.
func TestBugATableWithTheLongestNameCanHaveBridges(t *testing.T) {
	withEachBroker(t, func(r *rig, command string, publish publisher) {
		name := strings.Repeat("t", 128)
		r.tern("table create %s r", name).exits(0)
		b := r.bridge("%s --dead-letters letters", strings.Replace(command, " readings ", " "+name+" ", 1))
		r.send(publish, "truck", 1, "x")
		b.until("it writes", func() bool { return b.written() == 1 })
		r.tern("backup create %s saved", name).exits(0)
	})
}
