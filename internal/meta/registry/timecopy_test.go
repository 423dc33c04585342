package registry

import (
	"testing"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestACopyOfTheTimeNeverTakesAwayNorSkipsAStep(t *testing.T) {
	record := func(term, run, heard int64, silences ...int64) TimeCopy {
		r := clock.Record{Term: term, Run: run, Heard: heard, StrictFrom: 1}
		for _, at := range silences {
			r.Steps = append(r.Steps, clock.Step{Kind: clock.Silence, Run: at})
		}
		return TimeCopy{Record: r}
	}
	own := record(2, 50, 40, 10)
	for name, c := range map[string]struct{ copied, want TimeCopy }{
		"a later one":                 {record(3, 70, 60, 10, 55), record(3, 70, 60, 10, 55)},
		"an earlier one":              {record(2, 45, 35, 10), own},
		"one that was slow":           {record(2, 49, 45, 10), record(2, 50, 45, 10)},
		"a slow one with a new step":  {record(2, 49, 45, 10, 49), own},
		"one that lacks a step":       {record(2, 70, 60), record(2, 50, 50, 10)},
		"one of an earlier leader":    {record(1, 70, 60, 10), own},
		"one with different silences": {record(2, 70, 60, 11, 55), own},
	} {
		got, want := own.with(c.copied).Record, c.want.Record
		testkit.Equal(t, name, [...]int64{got.Term, got.Run, got.Heard, got.Last(clock.Silence)}, [...]int64{want.Term, want.Run, want.Heard, want.Last(clock.Silence)})
	}
}

func TestADraftOfAStepHidesNoLaterCopyOfTheTime(t *testing.T) {
	record := func(run int64, steps ...clock.Step) TimeCopy {
		return TimeCopy{Record: clock.Record{Term: 1, Run: run, Heard: run - 1, StrictFrom: 1, History: clock.History{Steps: steps}}}
	}
	draft := record(60, clock.Step{Kind: clock.Known, Run: 60})
	published := record(80, clock.Step{Kind: clock.Known, Run: 70}, clock.Step{Kind: clock.Expire, Run: 80})
	lostTheRace := record(81, published.Record.Steps[0])
	got := record(50).withAll([]TimeCopy{lostTheRace, published, draft}).Record
	testkit.Equal(t, "the run count, and the end of the lag", [...]int64{got.Run, got.Last(clock.Expire)}, [...]int64{80, 80})
}

// A leader's draft races with a server's, which is published.
func TestNoCopyTakesAwayARollCall(t *testing.T) {
	published := clock.RollCall{Heard: 90, Run: 100}
	servers := TimeCopy{Record: clock.Record{Term: 1, Run: 100, Heard: 10, RollCall: published}}
	leaders := TimeCopy{Record: clock.Record{Term: 1, Run: 101, Heard: 20, RollCall: clock.RollCall{Heard: 80, Run: 90}}}
	first, _ := leaders.Over(servers)
	second, changed := servers.Over(leaders)
	testkit.Equal(t, "whether the copy is written", changed, true)
	for _, kept := range []TimeCopy{first, second, TimeCopy{Record: clock.Record{Term: 1}}.withAll([]TimeCopy{servers, leaders})} {
		testkit.Equal(t, "the roll call", kept.Record.RollCall, published)
		testkit.Equal(t, "what the leader has heard", kept.Record.Heard, 20)
	}
}
