package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// publishTrucks sends one reading of each truck in a range.
func (r *rig) publishTrucks(publish publisher, from, to int) {
	for i := from; i < to; i++ {
		testkit.Check(r, publish(r.Context(), reading(fmt.Sprint("truck-", i), "1799398800s", i)))
	}
}

func (r *rig) hasRows(n int) func() bool {
	return func() bool { return strings.Count(r.cells(), " v=") == n }
}

func TestTheMessagesOfAnMQTTShareThatHasNeverRunWaitForIt(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	first, publish := r.bridge("%s --share 1/2", mosquitto.command()), mosquitto.publisher()
	r.publishTrucks(publish, 0, 40)
	testkit.Check(t, publish(t.Context(), message{"last", []byte("bad")}))
	first.until("it is past the readings", func() bool { return first.metric(`tern_ingest_set_aside_total{reason="bad"}`) > 0 })
	first.until("it misses the other", func() bool { return first.metric("tern_ingest_absent_shares") == 1 && first.says("shares=[2/2]") })
	mosquitto.stop()
	mosquitto.restart()

	r.bridge("%s --share 2/2", mosquitto.command()).until("all are written", r.hasRows(40))
	first.until("it misses none", func() bool { return first.metric("tern_ingest_absent_shares") == 0 })
}

func TestAnMQTTShareWithAnotherPlanIsRefused(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", ""), newSmallRig(t)
	command, publish := mosquitto.command(), mosquitto.publisher()
	together := func(flags string, shares int) (all []*process) {
		for k := range shares {
			all = append(all, r.tern("%s %s --share %d/%d", command, flags, k+1, shares))
		}
		for _, p := range all {
			p.until("the bridge runs", func() bool { return p.says("writing what arrives") })
		}
		return all
	}
	old := together("--client-id fleet", 2)
	r.tern("%s --client-id fleet --share 2/3", command).exits(1, "has 3 shares", "have 2 shares", "another --client-id")
	r.tern("%s --client-id fleet --share 2/2 --topic vans/+", command).exits(1, `["fleet/+" "vans/+"]`, `["fleet/+"]`)
	r.publishTrucks(publish, 0, 20)

	// The plan is changed as the manual says.
	renewed := together("", 3)
	r.tern("%s --share 1/2", command).exits(1, "has 2 shares", "have 3 shares")
	r.publishTrucks(publish, 20, 40)
	old[0].until("all are written", r.hasRows(40))
	for _, p := range old {
		p.stop()
	}
	r.publishTrucks(publish, 40, 60)
	renewed[0].until("all are written", r.hasRows(60))
	for _, p := range renewed {
		p.stop()
	}
}

// B191. The plan is recorded, but this broker lacks the sessions: it has lost them, or is another at the same address, as localhost is.
func TestAnMQTTShareSkipsNothingAtABrokerThatLackedItsSession(t *testing.T) {
	t.Parallel()
	mosquitto, r := startMosquitto(t, "", "persistence false\n"), newSmallRig(t)
	r.bridge("%s --share 1/2", mosquitto.command()).stop()
	mosquitto.stop()
	mosquitto.restart()

	first := r.bridge("%s --share 1/2", mosquitto.command())
	r.publishTrucks(mosquitto.publisher(), 0, 40)
	first.until("all are written", r.hasRows(40))
	first.stop("writes every share")
}
