package monitor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/rpc/wire"
)

// B1116.
func TestBugAnOldViewSaysThatAllIsWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New(Config{Events: new(event.Log)})
		w.sight.Store(&sight{at: time.Now(), status: new(wire.Status)})
		for _, needs := range []int{0, 1, 1} {
			overview, err := w.Overview(t.Context(), new(Query))
			testkit.Check(t, err)
			testkit.Equal(t, "the needs in the console", len(overview.Needs), needs)
			measured := map[string]float64{}
			w.Measure(func(name, _ string, value float64, _ ...string) { measured[name] = value })
			testkit.Equal(t, "the needs in the metrics", measured["tern_cluster_needs"], float64(needs))
			time.Sleep(time.Minute)
		}
	})
}

// B1282.
func TestBugATableIsFoundBeforeTheNextLook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, reg := t.Context(), registry.New(memkv.New())
		lease, err := reg.NewLease(ctx, time.Hour)
		testkit.Check(t, err)
		term, err := reg.Campaign(ctx, lease, "master", "")
		testkit.Check(t, err)
		w := New(Config{Term: term, Events: new(event.Log)})
		w.sight.Store(&sight{at: time.Now(), status: new(wire.Status)})
		_, err = term.PutTable(ctx, registry.Table{Stage: registry.Ready, Table: schema.Table{ID: 7, Name: "new"}})
		testkit.Check(t, err)
		if _, err := w.Heat(ctx, &Query{Table: "new"}); err != nil {
			t.Errorf("a new table gives %v", err)
		}
		if _, err := w.Heat(ctx, &Query{Table: "none"}); !errs.Is(err, errs.NotFound) {
			t.Errorf("a name of no table gives %v", err)
		}
	})
}
