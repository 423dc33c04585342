package continuity

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

// vanishing answers no Get from some moment on.
type vanishing struct {
	kv.Store
	at time.Time
}

func (v vanishing) Get(ctx context.Context, key string) (kv.Entry, error) {
	if time.Now().After(v.at) {
		return kv.Entry{}, errs.New(errs.Unreachable, "etcd is away")
	}
	return v.Store.Get(ctx, key)
}

// B569.
func TestBugARunningServerSaysNothingOfMastersThatDoNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		store := vanishing{memkv.New(), time.Now().Add(time.Second)}
		masters := registry.New(store)
		testkit.Check(t, masters.Found(ctx, "CLUSTER"))
		founding := must(masters.Identity(ctx))
		confirmed := founding.History
		confirmed.State = timeline.Confirmed
		testkit.Check(t, masters.ReplaceHistory(ctx, founding, confirmed))

		var log strings.Builder
		server := NewFollower(store, FollowerConfig{Name: "server", Log: slog.New(slog.NewTextHandler(&log, nil)), Entered: func(timeline.ID) {}})
		testkit.Check(t, server.Run(ctx))
		if !strings.Contains(log.String(), "etcd is away") {
			t.Errorf("the log has %q", log.String())
		}
	})
}
