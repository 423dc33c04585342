package scale

import (
	"encoding/json"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/report"
)

func TestPhasesAreParsed(t *testing.T) {
	for list, want := range map[string]int{
		"steady:1.5, rate:4e6:30,rate:8e6:30:5000": 3, "hot-range:9,hot-range:9:1e5,backlog:2,backlog:2:60": 4, "machine,machine,zone,revive,cold-start,audit": 6,
		"": 0, "steady": 0, "steady:0": 0, "steady:NaN": 0, "steady:4e6": 0, "steady:1:1": 0, "rate:4e6": 0, "zone:1": 0, "flood:1": 0,
	} {
		r := run{options: options{phaseList: list, writerClients: 1}}
		if err := r.parsePhases(); len(r.phases) != want || (err == nil) != (want > 0) {
			t.Errorf("%q: got %d phases, %v", list, len(r.phases), err)
		}
	}
}

func TestASpreadCountsWhatNeverHappened(t *testing.T) {
	got, err := json.Marshal(spreadOf([]report.Figure{9, 8, never, 7, 6, 5, 4, 3, 2, 1}))
	if want := `{"half":5,"ninety":9,"all":null}`; err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestARiseTellsWhenTabletsAndServersWereDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rise := newRise(time.Now())
		for _, served := range [][2]int{{0, 0}, {50, 0}, {50, 30}, {50, 45}, {50, 50}} {
			time.Sleep(time.Second)
			servers := []tern.ServerStatus{{Name: "a", Load: tern.Load{Tablets: served[0]}}, {Name: "b", Load: tern.Load{Tablets: served[1]}}}
			rise.note(&tern.Status{Tablets: 100, Unserved: 100 - served[0] - served[1], Servers: servers})
		}
		if tablets, servers := rise.ofTablets(), rise.ofServers(); tablets != (spread{2, 4, 5}) || servers != (spread{2, 5, 5}) {
			t.Errorf("tablets: %v; servers: %v", tablets, servers)
		}
	})
}

func TestTalliesAreAddedSecondBySecond(t *testing.T) {
	sum := tally{FailedScans: 1, FirstFailure: "first", Series: []second{{2, 10, 5, 1, 9}, {4, 1, 1, 1, 1}}}
	sum.add(tally{FailedBatches: 2, FirstFailure: "second", Series: []second{{1, 3, 3, 3, 3}, {2, 20, 7, 2, 8}}})
	if want := (tally{2, 1, "first", []second{{1, 3, 3, 3, 3}, {2, 30, 7, 3, 9}, {4, 1, 1, 1, 1}}}); !reflect.DeepEqual(sum, want) {
		t.Errorf("got %+v", sum)
	}
}
