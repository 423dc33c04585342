package guide

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/kv/memkv"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/schema"
)

func TestClientsSeeOnlyTablesThatAreReady(t *testing.T) {
	ctx, reg := t.Context(), registry.New(memkv.New())
	lease, err := reg.NewLease(ctx, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	term, err := reg.Campaign(ctx, lease, "m", "m:1")
	if err != nil {
		t.Fatal(err)
	}
	for _, stage := range []registry.Stage{registry.Creating, registry.Ready, registry.Dropping} {
		if err := term.PutTable(ctx, registry.Table{Table: schema.Table{Name: string(stage)}, Stage: stage}); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadyTable(ctx, reg, string(stage)); errs.Is(err, errs.NotFound) == (stage == registry.Ready) {
			t.Errorf("a table that is %s gave %v", stage, err)
		}
	}
	failing, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := ReadyTable(failing, reg, "absent"); !errs.KindOf(err).Retryable() {
		t.Errorf("a failed look-up gave %v", err)
	}
}
