package scale

import (
	"strconv"
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/report"
)

func TestEveryClientWritesAndEveryGatewayIsUsed(t *testing.T) {
	var gateways []string
	for i := range 60 {
		gateways = append(gateways, strconv.Itoa(i))
	}
	for _, n := range []int{1, 3, 16, 17, 256, 2000} {
		writers, used := map[int]int{}, map[string]bool{}
		for writer := range fleet.Writers {
			clients := clientsOf(writer, n)
			if len(clients) == 0 {
				t.Errorf("of %d clients, writer %d has none", n, writer)
			}
			for _, c := range clients {
				if writers[c]++; writers[c] > 1 && n >= fleet.Writers {
					t.Errorf("client %d of %d is shared", c, n)
				}
				for _, addr := range gatewaysOf(c, n, gateways) {
					used[addr] = true
				}
			}
		}
		if len(writers) != n || len(used) != len(gateways) {
			t.Errorf("%d clients of %d write, to %d gateways", len(writers), n, len(used))
		}
	}
}

func TestANodeThatDoesNotAnswerHasNoRate(t *testing.T) {
	start := time.Now()
	before := sample{start, map[string]report.Figure{cpuMetric: 5}}
	after := sample{start.Add(4 * time.Second), map[string]report.Figure{cpuMetric: 7}}
	if got := after.since(before, cpuMetric); got != 0.5 {
		t.Errorf("got %v cores", got)
	}
	if a, b := after.since(sample{at: start}, cpuMetric), (sample{at: after.at}).since(before, cpuMetric); a.Known() || b.Known() {
		t.Errorf("got %v and %v cores", a, b)
	}
}
