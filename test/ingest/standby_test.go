package ingest

import (
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

const standingBy = "standing by"

func (p *process) standsBy() bool {
	output := p.output()
	return strings.LastIndex(output, standingBy) > strings.LastIndex(output, "connected to")
}

// B225 and B427.
func TestBugAStandbyTakesOverAndUndoesNothing(t *testing.T) {
	t.Parallel()
	mosquitto := startMosquitto(t, "", "")
	r, token := newWriteOnlyRig(t)
	command, publish := mosquitto.command()+token+" --standby", mosquitto.publisher()
	first := r.bridge("%s", command)
	second := r.bridge("%s", command)
	contains(t, second.output(), standingBy)
	testkit.Equal(t, "whether a standby's broker counts as up", second.metric("tern_ingest_broker_up"), 1)
	r.send(publish, "truck", 2, "x")
	eventually(t, "they are settled", func() bool { return first.written()+second.written() >= 2 })
	r.tern("delete readings truck0" + nineInKey).exits(0)
	r.tern("put readings truck1%s r:v=mended --timestamp %s", nineInKey, nine).exits(0)

	t.Log("the holder is frozen with drafts in hand")
	r.signalServer(syscall.SIGSTOP)
	r.send(publish, "van", 200, "draft")
	first.signal(syscall.SIGSTOP)
	r.signalServer(syscall.SIGCONT)
	r.send(publish, "van", 200, "final")
	second.until("the standby has written the corrections", func() bool { return r.having("final") == 200 })
	first.signal(syscall.SIGCONT)
	first.until("the woken bridge stands by", first.standsBy)
	testkit.Equal(t, "the corrections", r.having("final"), 200)

	t.Log("its successor is killed")
	second.Kill()
	r.send(publish, "last", 1, "last")
	first.until("the first has taken over again", func() bool { return r.having("last") == 1 })
	testkit.Equal(t, "the corrections", r.having("final")+r.having("mended"), 201)
	testkit.Equal(t, "the old values", r.having("x"), 0)
}

func TestOfStandbysThatStartTogetherOneKeepsTheSession(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	var bridges []*process
	for range 4 {
		bridges = append(bridges, r.tern("%s --standby", mosquitto.command()))
	}
	eventually(t, "all but one stand by", func() bool {
		waiting := 0
		for _, b := range bridges {
			if !b.Running() {
				t.Fatalf("a bridge has ended: %s", b.output())
			} else if b.standsBy() {
				waiting++
			}
		}
		return waiting == len(bridges)-1
	})
	eventually(t, "the session is subscribed", func() bool {
		r.send(mosquitto.publisher(), "truck", 10, "x")
		return r.having("x") == 10
	})
}

// Each takes the other for a namesake at another broker.
func TestOfStandbysWithTwoAddressesForOneBrokerOneExits(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	const flags = "--topic fleet/+ --standby"
	ended, other := r.bridge("%s", mosquitto.commandFor(flags)), r.bridge("%s", newLink(t, mosquitto).command(flags))
	r.send(mosquitto.publisher(), "truck", 10, "x")
	eventually(t, "one gives way", func() bool { return !ended.Running() || !other.Running() })
	if ended.Running() {
		ended, other = other, ended
	}
	ended.exits(1, "the same --broker")
	other.until("the other writes", func() bool { return r.having("x") == 10 })
}

func TestEachBrokerOfANameMayHaveAStandby(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	r.bridge("%s --standby", north.command())
	holder := r.bridge("%s --standby", south.command())
	standby := r.bridge("%s --standby", south.command())
	contains(t, standby.output(), standingBy)
	holder.Kill()
	r.send(north.publisher(), "truck", 10, "x")
	r.send(south.publisher(), "van", 10, "x")
	standby.until("both brokers' messages are written", func() bool { return r.having("x") == 20 })
}

// The steps of the ordeal that have two bridges, with a standby for the second.
func TestMQTTBridgesThatStandByLoseNothingThroughFaults(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newRig(t, local.Options{})
	r.tern("table create readings r:age=365d --cut truck-2 --cut truck-4 --cut truck-6 --cut truck-8").exits(0)
	start := func() runningBridge { return r.bridge("%s --standby", mosquitto.command()) }
	a, f := start(), r.newFleet(500)
	b, load := start(), r.startLoad(f, mosquitto.publisher())
	// writeOn leaves the holder in a. Any fault may change that.
	writeOn := func() {
		beforeA, beforeB := a.written(), b.written()
		eventually(t, "one writes", func() bool {
			if b.written() > beforeB+500 && !b.standsBy() {
				a, b = b, a
				return true
			}
			return a.written() > beforeA+500 && !a.standsBy()
		})
	}
	writeOn()

	t.Log("the holder is killed, and returns")
	a.Kill()
	b.writesOn()
	a, b = b, start()

	tablets, err := r.client.Tablets(t.Context(), table)
	testkit.Check(t, err)
	t.Log(tablets[0].Server, "is killed")
	testkit.Check(t, r.cluster.Kill(tablets[0].Server))
	writeOn()

	t.Log("the cluster is killed, and then a bridge that holds messages")
	r.killCluster()
	eventually(t, "the lag shows", func() bool { return max(a.metric("tern_ingest_lag_seconds"), b.metric("tern_ingest_lag_seconds")) > 3 })
	if b.metric("tern_ingest_lag_seconds") > a.metric("tern_ingest_lag_seconds") {
		a, b = b, a
	}
	a.Kill()
	r.restartCluster()
	b.writesOn()
	a, b = b, start()

	t.Log("the broker restarts")
	mosquitto.stop()
	mosquitto.restart()
	writeOn()

	t.Log("the holder is stopped in order, and returns")
	a.stop()
	b.writesOn()
	a = start()
	writeOn()
	load.stop()
	r.awaitAll(f, int(load.confirmed.Load()))
}

// B1110. Each site has its own broker at one address, as with localhost. The link leads each bridge's connections to its site's.
func TestBugAStandbyWaitsOnlyForABridgeAtItsOwnBroker(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	shared := newLink(t, north)
	shared.routeByUser(map[string]*mqttBroker{"north": north, "south": south})
	at := func(site string) runningBridge {
		return r.bridge("%s", shared.command("--topic fleet/+ --standby --username "+site))
	}
	northern, southern := at("north"), at("south")
	if southern.says(standingBy) {
		t.Fatal("a bridge stands by for one at another broker")
	}
	r.send(north.publisher(), "truck", 10, "x")
	r.send(south.publisher(), "van", 10, "x")
	southern.until("both brokers' messages are written", func() bool { return r.having("x") == 20 })

	t.Log("the southern bridge gets a standby and is killed, while the northern one goes on signing for their address")
	standby := at("south")
	contains(t, standby.output(), standingBy)
	southern.Kill()
	r.send(south.publisher(), "bus", 10, "x")
	standby.until("the standby has taken over", func() bool { return r.having("x") == 30 })
	testkit.Equal(t, "the northern bridge's connections", strings.Count(northern.output(), "connected to"), 1)
}

// Such a broker takes a standby's mark for the session itself.
func TestAStandbyLosesNothingAtABrokerThatIgnoresClientIDs(t *testing.T) {
	t.Parallel()
	open := testkit.Addr(t)
	mosquitto, r := startMosquitto(t, "", "use_username_as_clientid true\n"+listenerAt(open)), newSmallRig(t)
	command, publish := mosquitto.command()+" --standby --username tern", (&mqttBroker{broker{process: mosquitto.process, addr: open}}).publisher()
	holder := r.bridge("%s", command)
	standby := r.bridge("%s", command)
	contains(t, standby.output(), standingBy, "it ignores the client ID")
	holder.Kill()
	r.send(publish, "truck", 10, "x")
	standby.until("the standby has taken over", func() bool { return r.having("x") == 10 })
}

// B1296. To look for the other site's mark takes the holder's session from itself.
func TestBugAnotherSitesStandbyEndsNoBridgeAtABrokerThatIgnoresClientIDs(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", "use_username_as_clientid true\n"), startMosquitto(t, "", ""), newSmallRig(t)
	shared := newLink(t, north)
	shared.routeByUser(map[string]*mqttBroker{"north": north, "south": south})
	northern := r.bridge("%s", shared.command("--topic fleet/+ --username north"))
	southern := r.bridge("%s", shared.command("--topic fleet/+ --username south --standby"))
	r.send(south.publisher(), "van", 10, "x")
	southern.until("the southern messages are written", func() bool { return r.having("x") == 10 })
	if connections := strings.Count(northern.output(), "connected to"); connections > 2 || !northern.Running() {
		t.Errorf("the northern bridge has connected %d times", connections)
	}
}

// B1297.
func TestBugAStandbyThatItsBrokerHasOnceRefusedAsksAgain(t *testing.T) {
	t.Parallel()
	north, south, r := startMosquitto(t, "", ""), startMosquitto(t, "", ""), newSmallRig(t)
	refusing, shared := startMosquitto(t, "", "allow_anonymous false\n"), newLink(t, north)
	shared.routeByUser(map[string]*mqttBroker{"north": north, "south": refusing})
	r.bridge("%s", shared.command("--topic fleet/+ --username north"))
	southern := r.bridge("%s", shared.command("--topic fleet/+ --username south --standby"))
	contains(t, southern.output(), "it refuses the connection")
	shared.routeByUser(map[string]*mqttBroker{"north": north, "south": south})
	southern.until("it has subscribed", func() bool {
		r.send(south.publisher(), "van", 10, "x")
		return r.having("x") == 10
	})
}
