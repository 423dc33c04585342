package monitor

import (
	"context"
	"log/slog"
	"math"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/event"
)

func TestStoredEventsStayBoundedFromTermToTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check := func(_ string, err error) {
			if err != nil {
				t.Error(err)
			}
		}
		reg := registry.New(memkv.New())
		for term, name := range []string{"a", "b", "c"} {
			ctx, end := context.WithCancel(t.Context())
			lease, err := reg.NewLease(ctx, time.Hour)
			check("", err)
			w := New(Config{Events: new(event.Log)})
			w.Term, err = reg.Campaign(ctx, lease, name, name)
			check("", err)
			go w.keepEvents(ctx, check)

			log := w.Events.Tap(slog.New(slog.DiscardHandler), name)
			log.Info("fenced", "event", "fence")
			for range 7 {
				for range event.KeptOfEachKind / 10 {
					log.Info("moved", "event", "move")
				}
				time.Sleep(saveEvery)
			}
			time.Sleep(20*saveEvery + saveEvery/2)
			stored, err := reg.Events(ctx)
			check("", err)
			slices.SortFunc(stored, newestFirst)
			if kept := w.Events.Latest("", math.MaxInt64, 1e6); !reflect.DeepEqual(stored, kept) || len(kept) != term+1+min(700*(term+1), event.KeptOfEachKind) {
				t.Errorf("in term %d, %d events are stored and %d kept", term, len(stored), len(kept))
			}
			end()
			lease.Release()
		}
	})
}
