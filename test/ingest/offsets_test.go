package ingest

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// setOffset commits one in the first partition. Kafka's tools give no metadata.
func (k *kafkaBroker) setOffset(group string, offset int64, metadata string) {
	offsets := kadm.Offsets{"fleet": {0: {Topic: "fleet", At: offset, LeaderEpoch: -1, Metadata: metadata}}}
	k.until("the offset is committed", func() bool { return kadm.NewClient(k.client).CommitAllOffsets(k.Context(), group, offsets) == nil })
}

// writesJust runs a bridge until it has written some messages, and requires that those are all.
func (r *rig) writesJust(messages int, command string) {
	r.Helper()
	b := r.bridge("%s", command)
	b.until("it has caught up", func() bool { return b.written() >= messages && b.metric("tern_ingest_lag_messages") == 0 })
	b.stop(fmt.Sprintf("Wrote %d message", messages))
}

// B630.
func TestBugABridgeOfARestoredTableGoesOnWhereTheCopyEnds(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{partitions: 3}), newSmallRig(t)
	byDefault, byName := kafka.command(), kafka.command()+" --group g"
	r.tern("backup create readings empty").exits(0)
	r.send(kafka.publish, "erased", 30, "erased")
	r.writesJust(30, byDefault)
	r.writesJust(30, byName)
	r.tern("table drop-rows readings --prefix erased").exits(0)
	r.tern("backup create readings saved").exits(0)
	r.tern("backup copy-out saved copy").exits(0)
	r.send(kafka.publish, "later", 20, "later")
	r.writesJust(20, byName)

	r.tern("table drop readings").exits(0)
	r.tern("backup restore saved readings").exits(0)
	r.writesJust(20, byName)
	testkit.Equal(t, "the erased rows", r.having("erased"), 0)
	testkit.Equal(t, "the later rows", r.having("later"), 20)

	into := func(name, command string) string { return strings.Replace(command, " readings ", " "+name+" ", 1) }
	r.tern("backup copy-in copy copied").exits(0)
	r.writesJust(20, into("copied", byDefault))
	r.tern("backup restore saved beside").exits(0)
	r.writesJust(20, into("beside", kafka.command()+" --group h"))
	r.tern("backup restore empty early").exits(0)
	r.writesJust(50, into("early", byName))

	t.Log("a table that is made again has none of the messages")
	r.tern("table drop readings").exits(0)
	r.tern("table create readings r").exits(0)
	r.writesJust(50, byDefault)

	t.Log("the backup is older than the topic's retention")
	ends, err := kadm.NewClient(kafka.client).ListEndOffsets(t.Context(), "fleet")
	testkit.Check(t, err)
	_, err = kadm.NewClient(kafka.client).DeleteRecords(t.Context(), ends.Offsets())
	testkit.Check(t, err)
	r.send(kafka.publish, "last", 10, "last")
	r.tern("backup restore saved late").exits(0)
	b := r.bridge("%s", into("late", byDefault))
	b.until("it has written the rest", func() bool { return b.written() == 10 })
	b.stop("Kafka has deleted messages")
}

// B631.
func TestBugAKilledBridgeRepeatsNoRoundThatItHasFinished(t *testing.T) {
	t.Parallel()
	kafka := startKafka(t, kafkaOptions{})
	r, token := newWriteOnlyRig(t)
	command := kafka.command() + " --group g" + token
	b := r.bridge("%s", command)
	r.send(kafka.publish, "truck", 1, "draft")
	b.until("it is written", func() bool { return b.written() == 1 })
	b.Kill()
	r.tern("delete readings truck0" + nineInKey).exits(0)
	r.send(kafka.publish, "last", 1, "last")
	b = r.bridge("%s", command)
	b.until("it has caught up", func() bool { return r.having("last") == 1 })
	testkit.Equal(t, "the deleted readings", r.having("draft"), 0)

	t.Log("the leader reads the offsets over TLS, and a token that may only write finds the restored ones")
	b.stop()
	r.tern("backup create readings saved").exits(0)
	r.tern("table drop readings").exits(0)
	r.tern("backup restore saved readings").exits(0)
	r.send(kafka.publish, "next", 1, "next")
	r.writesJust(1, command)
}

func TestAnOperatorMovesAGroupOnceAndIsAskedIfItsOffsetsAreLost(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	command := kafka.command() + " --group g"
	r.send(kafka.publish, "a", 10, "a")
	r.writesJust(10, command)
	kafka.setOffset("g", 6, "")
	r.writesJust(4, command)

	t.Log("Kafka forgets the group")
	_, err := kadm.NewClient(kafka.client).DeleteGroup(t.Context(), "g")
	testkit.Check(t, err)
	r.send(kafka.publish, "b", 2, "b")
	r.writesJust(2, command)

	r.tern("table drop readings.kafka-offsets").exits(0)
	r.tern("backup create readings without").exits(0)
	r.send(kafka.publish, "c", 3, "c")
	r.tern("%s --timeout 2m", command).exits(1, "has lost it", "--trust-offsets")
	r.writesJust(3, command+" --trust-offsets")

	t.Log("B743: the backup has rows, and no offsets")
	r.tern("table drop readings").exits(0)
	r.tern("backup restore without readings").exits(0)
	r.tern("%s --timeout 2m", command).exits(1, "a copy that has no offsets")
}

// B582. The deletion leaves nothing in the table that would bear the offsets out.
func TestBugAnUpgradeTakesOverTheOffsetsInKafkaOnce(t *testing.T) {
	t.Parallel()
	kafka, earlier, dir := startKafka(t, kafkaOptions{partitions: 2}), testkit.EarlierProgram(t, "5206ee07"), t.TempDir()
	old := &rig{TB: t, dir: t.TempDir(), env: []string{"TERN_CLUSTER=" + filepath.Join(dir, "cluster.json")}}
	run := func(command string) *process {
		return start(t, "", old.dir, old.env, append([]string{earlier}, strings.Fields(command)...)...)
	}
	up := run("up --port 0 --servers 1 --dir " + dir)
	up.until("the cluster serves", func() bool { return up.says("is serving") })
	run("table create readings r").exits(0)
	command := kafka.command() + " --group g"
	b := run(command)
	old.send(kafka.publish, "erased", 30, "erased")
	b.until("all is committed", func() bool { return kafka.committed("g") == 30 })
	b.stop()
	run("table drop-rows readings --prefix erased").exits(0)
	run("backup create readings old").exits(0)
	up.stop()

	r := newRig(t, local.Options{Servers: 1, Dir: dir})
	idle := r.bridge("%s", command)
	idle.until("the offsets are taken over, though no message comes", func() bool {
		stored, err := r.client.KafkaOffsets(t.Context(), table)
		return err == nil && len(slices.Collect(stored.All())) == 2
	})
	idle.stop()
	r.tern("backup create readings new").exits(0)
	r.send(kafka.publish, "later", 20, "later")
	r.writesJust(20, command)
	restore := func(backup string) {
		r.tern("table drop readings").exits(0)
		r.tern("backup restore %s readings", backup).exits(0)
	}
	restore("new")
	r.writesJust(20, command)
	restore("old")
	r.tern("%s --timeout 2m", command).exits(1, "a copy that has no offsets", "--reset-offsets")
}

// B740. The offsets are flushed, and every copy of the log that has the rows is then lost.
func TestBugABridgeSkipsNothingInSilenceAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	command := kafka.command() + " --group g"
	r.send(kafka.publish, "a", 30, "a")
	r.writesJust(30, command)
	r.tern("flush readings.kafka-offsets").exits(0)
	r.killCluster()
	for _, n := range r.cluster.WithRole(local.Store) {
		testkit.Check(t, filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
			if name, ok := storefmt.ParseName(entry.Name()); ok && name.Segment && name.Group == ids.DataGroup {
				return os.Remove(path)
			}
			return err
		}))
	}
	r.restartCluster()
	eventually(t, "the loss is accepted", func() bool { return r.client.AcceptLoss(t.Context(), r.cluster.WithRole(local.Server)[0].Name) == nil })
	testkit.Equal(t, "the rows that are left", r.having("a"), 0)

	r.tern("%s --timeout 2m", command).exits(1, "a loss has been accepted", "--reset-offsets")
	kafka.setOffset("g", 0, "")
	r.writesJust(30, command)
	r.send(kafka.publish, "b", 2, "b")
	r.writesJust(2, command)
}

// B742.
func TestBugBridgesOfTwoTablesShareNoTopicInOneGroup(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{partitions: 4}), newSmallRig(t)
	command := kafka.command() + " --group g"
	first := r.bridge("%s", command)
	r.send(kafka.publish, "a", 20, "a")
	first.until("all is written", func() bool { return first.written() == 20 })
	r.tern("backup create readings saved").exits(0)
	r.tern("backup restore saved beside").exits(0)
	r.tern("%s", strings.Replace(command, " readings ", " beside ", 1)).exits(1, "a bridge of another table", "--group")
	r.send(kafka.publish, "b", 20, "b")
	first.until("it has all partitions again", func() bool { return r.having("b") == 20 })

	t.Log("the bridge of a dropped table makes way, though no message comes")
	r.tern("table drop readings").exits(0)
	r.tern("backup restore saved readings").exits(0)
	first.exits(1, "readings")
	r.writesJust(20, command)
}

// replaceable runs bridges that only commit the start of one partition.
type replaceable struct{ *rig }

func (r replaceable) prepare() *bridge.Bridge {
	m, err := mapping.New("{device}#{time}", "", "", mapping.Times{})
	testkit.Check(r, err)
	b, err := bridge.New(r.Context(), bridge.Options{Client: r.client, Table: table, Mapping: m, Log: slog.New(slog.DiscardHandler)})
	testkit.Check(r, err)
	_, err = b.PrepareOffsets(r.Context())
	testkit.Check(r, err)
	return b
}

func (r replaceable) run(tenure *bridge.Tenure, start int64, confirm func() error) error {
	from := scripted{make(chan bridge.Batch, 1), confirm}
	from.batches <- bridge.Batch{Starts: []bridge.Commit{{Offset: schema.Offset{Position: schema.Position{Next: start}}, Tenure: tenure}}, Ack: func() {}}
	close(from.batches)
	return r.prepare().Run(r.Context(), from)
}

// offsetAfter has a bridge replaced between hearing that it has no successor, and moving the offset from 1 to 2.
func (r replaceable) offsetAfter(successor func() error) int64 {
	testkit.Check(r, r.run(nil, 1, func() error { return nil })) // So the client has nothing to ask before its next write.
	first, replaced := new(bridge.Tenure), false
	testkit.Check(r, r.run(first, 2, func() error {
		if replaced {
			first.End()
			return nil
		}
		replaced = true
		return successor()
	}))
	stored, err := r.client.KafkaOffsets(r.Context(), table)
	testkit.Check(r, err)
	return stored.Feeds[0].Positions[0].Next
}

func TestAReplacedBridgeMovesNoOffsetOfItsSuccessor(t *testing.T) {
	t.Parallel()
	r := replaceable{newSmallRig(t)}
	testkit.Equal(t, "the offset", r.offsetAfter(func() error { return r.run(nil, 3, func() error { return nil }) }), 3)
}

// B741. A copy would take the later offset, while the successor writes earlier messages over their corrections.
func TestBugAReplacedBridgeMovesNoOffsetThatItsSuccessorHasRead(t *testing.T) {
	t.Parallel()
	r := replaceable{newSmallRig(t)}
	testkit.Equal(t, "the offset", r.offsetAfter(func() error {
		_, err := r.prepare().TakeOffsets(t.Context(), []schema.OffsetKey{{}})
		return err
	}), 1)
}
