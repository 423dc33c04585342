package store

import (
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// B431.
func TestBugAVolumeIsListedInOneReply(t *testing.T) {
	const count, pages, stride = 8000, 8, 24
	held := takeInventory(nil)
	for i := range uint64(count) {
		held.put(storefmt.Sorted(ids.File{Volume: 1, Writer: 7, Seq: i * stride}), 1)
	}
	listed := map[storefmt.Name]bool{}
	for page := range uint64(pages) {
		entries := held.list(&storerpc.ListRequest{Volume: 1, Page: page, Pages: pages})
		if len(entries) > 2*count/pages {
			t.Errorf("page %d has %d of %d files", page, len(entries), count)
		}
		for _, e := range entries {
			listed[e.Name] = true
		}
	}
	if len(listed) != count {
		t.Errorf("%d of %d files are listed", len(listed), count)
	}
}
