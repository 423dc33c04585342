package ingest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// trial has bridges with one session, and a model of their table: each reading has the last value that was published or put, unless it was deleted since.
type trial struct {
	*rig
	dice      *rand.Rand
	mosquitto *mqttBroker
	way       *link
	standby   bool
	bridges   []runningBridge
	model     map[string]string
	values    int
}

func (t *trial) start() {
	filter := []string{"fleet/+", "fleet/#", "fleet/+ --topic vans/#"}[t.dice.IntN(3)]
	t.bridges = append(t.bridges, t.bridge("%s", t.way.command(fmt.Sprint("--client-id tern --standby=", t.standby, " --topic ", filter))))
}

func (t *trial) next(device string) string {
	t.values++
	t.model[device] = fmt.Sprint("v", t.values)
	return t.model[device]
}

func (t *trial) device() string { return fmt.Sprint("truck", t.dice.IntN(40)) }

func (t *trial) publish() {
	messages := make([]message, 1+t.dice.IntN(400))
	for i := range messages {
		device := t.device()
		messages[i] = reading(device, nine, `"`+t.next(device)+`"`)
	}
	testkit.Check(t, t.mosquitto.publisherTo("fleet/", t.dice.IntN(2) == 0)(t.Context(), messages...))
}

// check waits for two rounds, since a round's rows can be seen before it has ended.
func (t *trial) check() {
	for range 2 {
		value := t.next("last0")
		t.send(t.mosquitto.publisher(), "last", 1, value)
		eventually(t, "a bridge has caught up", func() bool {
			if t.bridges = slices.DeleteFunc(t.bridges, t.hasGivenWay); len(t.bridges) == 0 {
				t.start() // As a supervisor would.
			}
			return t.having(value) == 1
		})
	}
	var want []string
	for _, device := range slices.Sorted(maps.Keys(t.model)) {
		want = append(want, device+nineInKey+" v="+t.model[device])
	}
	if got := t.cells(); got != strings.Join(want, "\n") {
		t.Fatalf("the table has\n%s\nand the model\n%s", got, strings.Join(want, "\n"))
	}
}

func (t *trial) hasGivenWay(b runningBridge) bool {
	if b.Running() {
		return false
	}
	b.exits(1, "another bridge has taken over")
	return true
}

// changeByHand must follow a check.
func (t *trial) changeByHand() {
	device := t.device()
	t.tern("put readings %s%s r:v=%s --timestamp %s", device, nineInKey, t.next(device), nine).exits(0)
	device = t.device()
	t.tern("delete readings %s%s", device, nineInKey).exits(0)
	delete(t.model, device)
}

func (t *trial) saveBacklog() {
	t.Log("the broker restarts, and saves a backlog")
	t.way.reset(&mqttBroker{broker{addr: testkit.Addr(t)}})
	t.publish()
	t.mosquitto.stop()
	t.mosquitto.restart()
	t.way.reset(t.mosquitto)
}

func (t *trial) step() {
	t.publish()
	switch t.dice.IntN(7) {
	case 0:
		t.Log("the bridges are killed")
		for _, b := range t.bridges {
			b.Kill()
		}
		t.bridges = nil
		t.publish()
		t.start()
	case 1:
		t.Log("a further bridge starts while the others are frozen")
		frozen := slices.DeleteFunc(slices.Clone(t.bridges), func(b runningBridge) bool { return b.Cmd.Process.Signal(syscall.SIGSTOP) != nil })
		t.publish()
		t.start()
		t.check()
		t.changeByHand()
		for _, b := range frozen {
			b.signal(syscall.SIGCONT)
		}
	case 2:
		t.Log("a further bridge starts")
		t.start()
	case 3:
		t.Log("the link breaks")
		t.way.reset(t.mosquitto)
	case 4:
		t.saveBacklog()
	case 5:
		t.Log("the broker is killed, and returns with the queue that it last saved")
		t.check() // It would lose what it has yet to deliver.
		t.changeByHand()
		t.mosquitto.Kill()
		t.mosquitto.restart()
	case 6:
		t.Log("a second session is asked for")
		t.tern("%s", t.way.command("--client-id other --topic +/truck1")).exits(1, refusedAsRival)
	}
	if t.publish(); t.dice.IntN(2) == 0 {
		t.check()
		t.changeByHand()
	}
}

func TestMQTTBridgesAgreeWithAModelThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for standby, steps := range map[bool]int{false: 20, true: 8} { // A standby takes seconds to take over.
		t.Run(fmt.Sprint("standby=", standby), func(t *testing.T) {
			t.Parallel()
			tr := &trial{rig: newSmallRig(t), dice: testkit.Rand(t), mosquitto: startMosquitto(t, "", ""), standby: standby, model: map[string]string{}}
			tr.way = newLink(t, tr.mosquitto)
			tr.start()
			tr.check()
			tr.saveBacklog() // So a broker that is killed has the session.
			for range steps {
				tr.step()
			}
			tr.check()
		})
	}
}
