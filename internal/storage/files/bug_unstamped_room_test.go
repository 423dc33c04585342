package files_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
)

// B138: storage nodes were added to a full cluster. While their volumes waited for a stamp, writes were let in for
// the room that those had, but were logged in the reserves of the full nodes.
func TestBugTheRoomOfUnstampedVolumesLetsWritesIn(t *testing.T) {
	ctx, reg := t.Context(), registry.New(memkv.New())
	testkit.Check(t, reg.Found(ctx, "TEST"))
	lease, err := reg.NewLease(ctx, time.Minute)
	testkit.Check(t, err)
	defer lease.Release()
	term, err := reg.Campaign(ctx, lease, "keeper", "nowhere")
	testkit.Check(t, err)
	volumes := []registry.Volume{{ID: 1}, {ID: 2, Unstamped: true}}
	for i := range 2 * registry.Copies {
		s := registry.Store{Name: fmt.Sprint("store", i), Domain: fmt.Sprint(i), Run: registry.Run(i + 1)}
		if i < registry.Copies {
			s.Condition = registry.Condition{Fill: 99, Full: true, MaxWrite: 1000}
		}
		testkit.Check(t, reg.PutStore(ctx, lease, s))
		volumes[i/registry.Copies].Stores[i%registry.Copies] = s.Name
	}
	testkit.Check(t, term.AddVolumes(ctx, volumes))
	view := func() *files.View {
		client, err := files.NewClient(ctx, reg, nil, slog.New(slog.DiscardHandler))
		testkit.Check(t, err)
		return client.View()
	}
	if v := view(); !v.Full || v.Spare != 1000 {
		t.Errorf("only full nodes take files, and the view says Full %v, Spare %d", v.Full, v.Spare)
	}
	testkit.Check(t, term.OpenVolumes(ctx, volumes))
	if view().Full {
		t.Error("the new volume is open, and the view says Full")
	}
}
