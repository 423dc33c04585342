package tuning

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/notify"
)

func TestOneProcessorIsEnoughOnlyWhileNoWorkWaits(t *testing.T) {
	var judge loadJudge
	var now load
	for _, step := range []struct {
		what      string
		lasts     time.Duration
		cores     float64
		longWaits uint64
		urgent    bool
		light     bool
	}{
		{what: "a start", lasts: calmFor / 2, cores: 0.1},
		{what: "a calm second", lasts: calmFor, cores: 0.1, light: true},
		{what: "one long scan", lasts: lookAtLoadEvery, cores: 1, light: true},
		{what: "a load between the limits", lasts: 3 * calmFor, cores: 0.35, light: true},
		{what: "a burst", lasts: 2 * lookAtLoadEvery, cores: 1},
		{what: "that load again", lasts: 3 * calmFor, cores: 0.35},
		{what: "calm", lasts: 2 * calmFor, light: true},
		{what: "a heavy load", lasts: 2 * calmFor, cores: 0.5},
		{what: "calm", lasts: 2 * calmFor, light: true},
		{what: "a crowded machine", lasts: lookAtLoadEvery, cores: 0.1, longWaits: 1},
		{what: "calm", lasts: 2 * calmFor, light: true},
		{what: "a recovery", lasts: lookAtLoadEvery, urgent: true},
	} {
		for end := now.at + step.lasts; now.at < end; {
			now = load{now.at + lookAtLoadEvery, now.used + time.Duration(step.cores*float64(lookAtLoadEvery)), now.longWaits + step.longWaits}
			judge.add(now, step.urgent)
		}
		if judge.light != step.light {
			t.Fatalf("after %s, at %v, the load counts as light: %t", step.what, now.at, judge.light)
		}
	}
}

func TestOnlyAServerOfAWideClusterRunsOnOneProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle := &processors{used: func() time.Duration { return 0 }, longWaits: func() uint64 { return 0 }, began: time.Now(), changed: notify.NewSignal()}
		for _, servers := range []int{0, 6, wideCluster, wideCluster - 1, 600} {
			time.Sleep(calmFor)
			idle.setServers(servers)
			time.Sleep(calmFor)
			if idle.look(false); idle.light.Load() != (servers >= wideCluster) {
				t.Errorf("an idle server among %d has one processor: %t", servers, idle.light.Load())
			}
		}
	})
}
