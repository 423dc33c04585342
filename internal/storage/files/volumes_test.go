package files_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/storefmt"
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

// B108. The replication manager repairs, collects and checks only what it can list.
func TestBugAVolumeOfAMillionFilesCannotBeListed(t *testing.T) {
	testkit.Slow(t)
	listsAVolumeOf(t, 1<<20+1)
}

// B431. A volume that takes several calls to list.
func TestThePagesOfAListingHaveEveryFile(t *testing.T) { listsAVolumeOf(t, 70_000) }

func listsAVolumeOf(t *testing.T, count int) {
	f := start(t, 3)
	n := f.Nodes[0]
	n.Kill()
	folder := n.Disk.Mount()
	for seq := range uint64(count) {
		_, err := folder.Edit(storefmt.Sorted(ids.File{Volume: 1, Writer: f.writer, Seq: seq + 1}).String())
		testkit.Check(t, err)
	}
	n.Start()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for {
		listed, err := f.replicationMgr.List(ctx, replication.Everything())
		if len(listed.Files) == count {
			return
		}
		if err != nil {
			t.Fatalf("%d of %d files are listed: %v", len(listed.Files), count, err)
		}
		time.Sleep(time.Second)
	}
}
