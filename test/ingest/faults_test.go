package ingest

import (
	"crypto/rand"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// ordeal puts bridges through every fault while a fleet publishes. Each step waits for its effect, and not for a time.
type ordeal struct {
	*rig
	publish       publisher
	first, second string // The bridges' commands. There may be no second.
	restartBroker func()
	beforeLoad    func()
	duringOutage  func(runningBridge)
}

func (o ordeal) run() (survivor runningBridge) {
	o.tern("table create readings r:age=365d --cut truck-2 --cut truck-4 --cut truck-6 --cut truck-8").exits(0)
	if o.beforeLoad != nil {
		o.beforeLoad()
	}
	a, f := o.bridge("%s", o.first), o.newFleet(500)
	load := o.startLoad(f, o.publish)
	morePublished := func() {
		before := load.confirmed.Load()
		eventually(o, "more is published", func() bool { return load.confirmed.Load() > before+1000 })
	}
	a.writesOn()

	o.Log("the bridge is killed")
	a.Kill()
	morePublished()
	a = o.bridge("%s", o.first)
	a.writesOn()

	b := a
	if o.second != "" {
		o.Log("a second bridge takes a share")
		b = o.bridge("%s", o.second)
		b.writesOn()
		a.writesOn()
	}

	tablets, err := o.client.Tablets(o.Context(), table)
	testkit.Check(o, err)
	o.Log(tablets[0].Server, "is killed")
	testkit.Check(o, o.cluster.Kill(tablets[0].Server))
	morePublished()
	a.writesOn()

	o.Log("the cluster is killed, and then a bridge that holds messages")
	outage := func() {
		o.killCluster()
		a.until("the lag shows", func() bool { return a.metric("tern_ingest_lag_seconds") > 3 && a.says("waiting for the cluster") })
		morePublished()
	}
	if outage(); o.duringOutage != nil {
		o.duringOutage(a)
	}
	a.Kill()
	o.restartCluster()
	a = o.bridge("%s", o.first)
	a.writesOn()
	if o.second == "" {
		o.Log("the cluster is killed again, and the bridge waits for it")
		b = a
		outage()
		o.restartCluster()
	}
	b.writesOn()

	o.Log("the broker restarts")
	o.restartBroker()
	morePublished()
	a.writesOn()
	b.writesOn()

	if o.second != "" {
		o.Log("a bridge is stopped in order, and returns")
		b.stop()
		morePublished()
		a.writesOn()
		o.bridge("%s", o.second).writesOn()
	}
	load.stop()
	o.awaitAll(f, int(load.confirmed.Load()))
	return a
}

func TestKafkaLosesNothingThroughFaults(t *testing.T) {
	t.Parallel()
	kafka := startKafka(t, kafkaOptions{partitions: 6})
	survivor := ordeal{
		rig: newRig(t, local.Options{}), publish: kafka.publish, first: kafka.command(), second: kafka.command(),
		restartBroker: func() {
			kafka.Kill()
			kafka.restart()
		},
		duringOutage: func(b runningBridge) {
			b.until("the lag is counted", func() bool { return b.metric("tern_ingest_lag_messages") > 3000 })
		},
	}.run()
	survivor.until("all offsets are committed", func() bool { return survivor.metric("tern_ingest_lag_messages") == 0 })
}

func mqttOrdeal(t *testing.T) ordeal {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	return ordeal{
		rig: newRig(t, local.Options{}), publish: mosquitto.publisher(), first: mosquitto.command(),
		restartBroker: func() {
			mosquitto.stop()
			mosquitto.restart()
		},
	}
}

func TestMQTTLosesNothingThroughFaults(t *testing.T) { mqttOrdeal(t).run() }

func TestABridgeWaitsWhileTheStorageNodesAreFull(t *testing.T) {
	t.Parallel()
	const small = "--capacity=20MiB"
	mosquitto, r := startMosquitto(t, "", ""), newRig(t, local.Options{Servers: 1, StoreArgs: []string{small}})
	r.tern("table create readings r").exits(0)
	b, publish, noise := r.bridge("%s", mosquitto.command()), mosquitto.publisher(), make([]byte, 1<<20)
	const messages = 40
	for i := range messages {
		_, _ = rand.Read(noise)
		testkit.Check(t, publish(t.Context(), reading(strconv.Itoa(i), "1799398800s", `"`+base64.StdEncoding.EncodeToString(noise)+`"`)))
	}
	b.until("the bridge says why it waits", func() bool { return b.says("waiting for the cluster") && b.says("storage nodes") })
	for _, n := range r.cluster.WithRole(local.Store) {
		n.Argv[slices.Index(n.Argv, small)] = "--capacity=2GiB"
		testkit.Check(t, r.cluster.Restart(t.Context(), n.Name))
	}
	b.until("all is written", func() bool { return b.written() == messages })
	testkit.Equal(t, "the rows", strings.Count(r.cells(), " v="), messages)
}
