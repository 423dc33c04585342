package files_test

import (
	"bytes"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A node keeps the files open that it has read.
func TestReadsSeeThatACopyIsReplacedOrDeleted(t *testing.T) {
	f, data := start(t, 3), contents(1000)
	file := f.put(data)
	f.awaitHealed(file)
	name, view := storefmt.Sorted(file), f.client.View()
	node := view.Node(f.Nodes[0].Name)
	sound := func() (same bool, err error) {
		err = storerpc.Fetch(f.ctx, f.Pool, node.Node, name, 0, len(data), func(got []byte) { same = bytes.Equal(got, data) })
		return same, err
	}
	f.Nodes[0].Disk.Damage(func(other string, data []byte) []byte {
		if other == name.String() {
			data[0] ^= 1
		}
		return data
	})
	if same, err := sound(); same || err != nil {
		t.Fatalf("the damaged copy is sound: %v, %v", same, err)
	}
	_, err := storerpc.Mend.Call(f.ctx, f.Pool, node.Addr, &storerpc.CopyRequest{To: node.To, Name: name, Sources: files.Sources(view.Nodes, file, node)})
	f.must(err)
	if same, err := sound(); !same {
		t.Errorf("the mended copy is not sound: %v", err)
	}
	f.StopReplicationMgr()
	_, err = storerpc.Delete.Call(f.ctx, f.Pool, node.Addr, &storerpc.DeleteRequest{To: node.To, Names: []storefmt.Name{name}})
	f.must(err)
	if _, err := sound(); !errs.Is(err, errs.NotFound) {
		t.Errorf("a read of the deleted copy gave %v", err)
	}
}
