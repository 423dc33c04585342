package ingest

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// version7 is a running cluster of that version's program, with the table "readings".
type version7 struct {
	*rig
	program, data string
	up            *process
}

func startVersion7(t *testing.T) *version7 {
	data := t.TempDir()
	v := &version7{
		rig:     &rig{TB: t, dir: t.TempDir(), env: []string{"TERN_CLUSTER=" + filepath.Join(data, "cluster.json")}},
		program: testkit.EarlierProgram(t, "043d5399"), data: data,
	}
	v.up = v.run("up --port 0 --servers 1 --dir " + data)
	t.Cleanup(func() { _ = v.up.Cmd.Process.Signal(syscall.SIGTERM); v.up.Wait(timeout) })
	v.up.until("the cluster serves", func() bool { return v.up.says("is serving") })
	v.run("table create readings r").exits(0)
	return v
}

func (v *version7) run(command string) *process {
	return start(v.TB, "", v.dir, v.env, append([]string{v.program}, strings.Fields(command)...)...)
}

func (v *version7) upgrade(t *testing.T) *rig {
	v.up.stop()
	return newRig(t, local.Options{Servers: 1, Dir: v.data})
}

func TestAKafkaBridgeGoesOnFromTheOffsetsOfVersion7AndOfItsBackups(t *testing.T) {
	t.Parallel()
	kafka, old := startKafka(t, kafkaOptions{partitions: 2}), startVersion7(t)
	command := kafka.command() + " --group g"
	b := old.run(command)
	old.send(kafka.publish, "erased", 30, "erased")
	b.until("all is committed", func() bool { return kafka.committed("g") == 30 })
	old.run("table drop-rows readings --prefix erased").exits(0)
	old.run("backup create readings old").exits(0)
	old.send(kafka.publish, "between", 10, "between")
	b.until("all is committed", func() bool { return kafka.committed("g") == 40 })
	b.stop()

	r := old.upgrade(t)
	r.send(kafka.publish, "later", 20, "later")
	r.writesJust(20, command)
	r.tern("table drop readings").exits(0)
	r.tern("backup restore old readings").exits(0)
	r.writesJust(30, command)
	testkit.Equal(t, "the rows that were erased, that came after the backup, and after the upgrade",
		[3]int{r.having("erased"), r.having("between"), r.having("later")}, [3]int{0, 10, 20})
}

func TestAnMQTTBridgeGoesOnInTheSessionOfVersion7(t *testing.T) {
	t.Parallel()
	mosquitto, old := startMosquitto(t, "", ""), startVersion7(t)
	send := func(device, value string) {
		testkit.Check(t, mosquitto.publisher()(t.Context(), reading(device, nine, `"`+value+`"`)))
	}
	b := old.run(mosquitto.command())
	b.until("the bridge runs", func() bool { return b.says("writing what arrives") })
	send("bus", "deleted")
	b.until("it is written", func() bool { return strings.Contains(old.run("scan readings").exits(0), "deleted") })
	b.stop()
	old.run("delete readings bus" + nineInKey).exits(0)
	send("meanwhile", "queued")

	r := old.upgrade(t)
	r.bridge("%s", mosquitto.command()).until("the queue is written", func() bool { return r.having("queued") == 1 })
	testkit.Equal(t, "the cells", r.cells(), "meanwhile"+nineInKey+" v=queued")
}
