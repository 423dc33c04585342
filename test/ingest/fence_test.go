package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// nine is the time of the readings that are corrected, as a message has it and as a key does.
const nine, nineInKey = "2027-01-08T09:00:00Z", "#2027-01-08T09:00:00.000000Z"

// send publishes one value for so many devices, whose names have a prefix.
func (r *rig) send(publish publisher, prefix string, devices int, value string) {
	r.Helper()
	messages := make([]message, devices)
	for i := range messages {
		messages[i] = reading(fmt.Sprint(prefix, i), nine, `"`+value+`"`)
	}
	testkit.Check(r, publish(r.Context(), messages...))
}

// having counts the rows with a value.
func (r *rig) having(value string) int { return strings.Count(r.cells()+"\n", " v="+value+"\n") }

func (r *rig) signalServer(signal syscall.Signal) {
	testkit.Check(r, r.cluster.Signal(r.cluster.WithRole(local.Server)[0].Name, signal))
}

func (p *process) signal(signal syscall.Signal) { testkit.Check(p, p.Cmd.Process.Signal(signal)) }

// holdDrafts freezes the server, and gives the bridge 200 drafts behind a write that hangs there.
func (r *rig) holdDrafts(b runningBridge, publish publisher) {
	r.send(publish, "first", 20, "first")
	b.until("the bridge writes", func() bool { return b.written() == 20 })
	r.signalServer(syscall.SIGSTOP)
	for _, value := range []string{"filler", "draft"} {
		r.send(publish, value, 200, value)
		time.Sleep(time.Second / 2) // If that is too short, the bridge only holds fewer.
	}
}

// B221.
func TestBugAWokenBridgeUndoesNoCorrection(t *testing.T) {
	withEachBroker(t, func(r *rig, command string, publish publisher) {
		first := r.bridge("%s", command)
		r.holdDrafts(first, publish)
		first.signal(syscall.SIGSTOP)
		r.signalServer(syscall.SIGCONT)
		second := r.bridge("%s", command)
		for i := range 6 { // Or the one fetch that a woken bridge may still make would have the corrections.
			r.send(publish, fmt.Sprint("other", i), 1, noise(900_000))
		}
		r.send(publish, "draft", 200, "final")
		second.until("the corrections are written", func() bool { return r.having("final") == 200 })

		first.signal(syscall.SIGCONT)
		if strings.Contains(command, "mqtt") {
			first.exits(1, "another bridge has taken over")
		} else {
			first.stop() // It first writes all that it can.
		}
		testkit.Equal(r, "the corrections that are left", r.having("final"), 200)
		r.send(publish, "last", 1, "last")
		second.until("the successor goes on", func() bool { return r.having("last") == 1 })
	})
}

// B220. The first bridge is frozen only so that it is sure to write last.
func TestBugAPartitionsFormerOwnerUndoesNoCorrection(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{partitions: 2}), newSmallRig(t)
	command := kafka.command() + " --group g"
	owners := func() (n int) {
		groups, _ := kadm.NewClient(kafka.client).DescribeGroups(t.Context(), "g")
		for _, member := range groups["g"].Members {
			if assigned, ok := member.Assigned.AsConsumer(); ok && len(assigned.Topics) > 0 {
				n++
			}
		}
		return n
	}
	second := r.bridge("%s", command) // It cannot start while the server hangs, so it waits outside the group.
	second.until("the second bridge has joined", func() bool { return owners() == 1 })
	second.signal(syscall.SIGSTOP)
	first := r.bridge("%s", command)
	r.holdDrafts(first, kafka.publish)
	second.signal(syscall.SIGCONT)
	first.until("a partition is handed over", func() bool { return owners() == 2 })
	first.signal(syscall.SIGSTOP)
	r.send(kafka.publish, "draft", 200, "final")
	r.signalServer(syscall.SIGCONT)
	second.until("the new owner has written corrections", func() bool { return r.having("final") > 0 })
	first.signal(syscall.SIGCONT)
	first.stop()
	second.until("all is committed", func() bool { return kafka.committed("g") == 620 })
	testkit.Equal(t, "the corrections", r.having("final"), 200)
}

// B224.
func TestBugOfTwoBridgesWithOneSessionTheEarlierExits(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	first, second := r.bridge("%s", mosquitto.command()), r.bridge("%s", mosquitto.command())
	eventually(t, "one gives way", func() bool { return !first.Running() || strings.Count(first.output(), "connected to") > 5 })
	if first.Running() {
		t.Fatal("the bridges take the session from each other")
	}
	first.exits(1, "a --client-id of its own")
	r.send(mosquitto.publisher(), "truck", 10, "x")
	second.until("the later goes on", func() bool { return r.having("x") == 10 })
}

// Their sessions have one name, and neither is the other's successor.
func TestBridgesOfTwoBrokersWithTheSameFlagsBothRun(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	bridges := map[*mqttBroker]runningBridge{north: r.bridge("%s", north.command()), south: r.bridge("%s", south.command())}
	for broker, b := range bridges {
		r.send(broker.publisher(), broker.addr+"-", 10, "x")
		b.until("the bridge writes", func() bool { return b.written() == 10 })
	}
	testkit.Equal(t, "the rows", r.having("x"), 20)
}

// scripted is a subscription that a test feeds.
type scripted struct {
	batches chan bridge.Batch
	confirm func() error
}

func (s scripted) Confirm(context.Context) error { return s.confirm() }

func (s scripted) Receive(context.Context) (bridge.Batch, error) {
	if batch, more := <-s.batches; more {
		return batch, nil
	}
	return bridge.Batch{}, io.EOF
}

// No check in a bridge covers this: it is replaced between hearing that it has no successor, and sending its write.
func TestBugAServerRefusesTheWriteOfABridgeThatHasJustBeenReplaced(t *testing.T) {
	t.Parallel()
	r := newSmallRig(t)
	m, err := mapping.New("{device}#{time}", "", "", mapping.Times{})
	testkit.Check(t, err)
	run := func(value int, confirm func() error) error {
		b, err := bridge.New(t.Context(), bridge.Options{Client: r.client, Table: table, Mapping: m, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			return err
		}
		from := scripted{make(chan bridge.Batch, 1), confirm}
		from.batches <- bridge.Batch{Messages: []bridge.Message{{Value: reading("a", nine, value).value}}, Ack: func() {}}
		close(from.batches)
		return b.Run(t.Context(), from)
	}
	holds := func() error { return nil }
	testkit.Check(t, run(0, holds)) // So the client has nothing to ask before its next write.
	var replaced atomic.Bool
	err = run(1, func() error {
		if replaced.Swap(true) {
			return bridge.ErrReplaced
		}
		return run(2, holds)
	})
	testkit.Equal(t, "the row", r.cells(), "a"+nineInKey+" v=2")
	testkit.Equal(t, "whether the bridge has found out", errors.Is(err, bridge.ErrReplaced), true)
}
