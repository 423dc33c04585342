package replication

import (
	"testing"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// B200.
func TestTheDiskOfAHolderThatWasLeftOutIsNoLoss(t *testing.T) {
	view := new(files.View)
	for _, s := range []registry.Store{{Name: "a", Disk: "new"}, {Name: "b", Disk: "new"}, {Name: "c", Disk: "old"}} {
		view.Nodes = append(view.Nodes, &files.Node{Node: storerpc.NodeOf(s)})
	}
	seg := registry.Segment{Holders: [...]registry.Holder{{Name: "a", Disk: "old"}, {Name: "b", Disk: "old", Run: 1}, {Name: "c", Disk: "old", Run: 2}}}
	if lostOnlyOn(view, seg, view.Nodes[0]) || !lostOnlyOn(view, seg, view.Nodes[1]) {
		t.Error("the folder of b, and only that, should wait for the segment to be closed")
	}
}
