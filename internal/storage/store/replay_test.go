package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/journal"
	"github.com/terntables/tern/internal/storage/storefmt"
)

type countedLists struct {
	kv.Store
	entries atomic.Int64
}

func (c *countedLists) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	entries, revision, err := c.Store.List(ctx, prefix)
	c.entries.Add(int64(len(entries)))
	return entries, revision, err
}

// B1331. After a power cut, every storage node has a journal.
func TestBugAStartReadsTheRecordsOfAllLogs(t *testing.T) {
	ctx, etcd := t.Context(), &countedLists{Store: memkv.New()}
	reg := registry.New(etcd)
	lease, err := reg.NewLease(ctx, time.Hour)
	testkit.Check(t, err)
	defer lease.Release()
	var names []storefmt.Name
	for range 100 {
		server, err := reg.Join(ctx, lease, "server", "nowhere")
		testkit.Check(t, err)
		segment := registry.Segment{File: ids.File{Volume: 1, Writer: server.Incarnation, Seq: 1}, Holders: [registry.Copies]registry.Holder{{Name: "store", Run: 1}}}
		roll, err := reg.PrepareRoll(ctx, ids.Log{Writer: server.Incarnation})
		testkit.Check(t, err)
		testkit.Check(t, roll.Commit(ctx, nil, segment))
		names = append(names, storefmt.Segment(segment.File, segment.Group))
	}
	movedAway, onlyMarked, deleted := names[0], names[1], names[2]
	deleted.File.Seq--

	folder := disk.NewMemory().Mount()
	w, err := journal.Create(folder)
	testkit.Check(t, err)
	testkit.Check(t, errors.Join(w.Mark(journal.Lengths{movedAway: 5, deleted: 5}), touch(folder, markName(onlyMarked), nil)))
	entries, err := folder.List()
	testkit.Check(t, err)
	s := &store{
		Config: Config{Name: "store", FS: folder, Registry: reg, Log: slog.Default()}, inventory: takeInventory(entries), replaying: new(sync.WaitGroup),
		marks: map[storefmt.Name]marked{}, unreplayed: map[journal.ID]*unreplayed{},
	}
	testkit.Check(t, errors.Join(s.learnMarks(ctx, entries), s.replayJournals(ctx, entries)))

	testkit.Equal(t, "the records that were read", etcd.entries.Load(), 3)
	if _, kept := s.marks[onlyMarked]; !kept || s.marks[movedAway].bytes != 5 || s.marks[deleted].bytes != 0 {
		t.Errorf("the marks are %+v", s.marks)
	}
}
