package store

import (
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
)

// B774.
func TestBugANodeForgetsTheDiskOnWhichAnOpenSegmentHasNotes(t *testing.T) {
	ctx, reg := t.Context(), registry.New(memkv.New())
	lease, err := reg.NewLease(ctx, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	defer lease.Release()
	server, err := reg.Join(ctx, lease, "writer", "nowhere")
	if err != nil {
		t.Fatal(err)
	}
	open := registry.Segment{File: ids.File{Volume: 1, Writer: server.Incarnation, Seq: 1}}
	open.Witnesses[0], open.WitnessFolders[0] = "witness", registry.WitnessFolder{Disk: "named", Run: 1}
	roll, err := reg.PrepareRoll(ctx, ids.Log{Writer: server.Incarnation})
	if err == nil {
		err = roll.Commit(ctx, nil, open)
	}
	if err != nil {
		t.Fatal(err)
	}
	s := &store{Config: Config{Registry: reg}}
	kept, err := s.worthRemembering(ctx, []registry.KnownDisk{{Disk: "named"}, {Disk: "other"}}, registry.Store{Disk: "own"})
	if err != nil || !slices.Equal(kept, []registry.KnownDisk{{Disk: "named"}}) {
		t.Errorf("the node remembers %v (%v)", kept, err)
	}
}
