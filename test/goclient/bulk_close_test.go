package goclient

import (
	"errors"
	"testing"

	"github.com/terntables/tern"
)

// "ErrRefused means that the call changed nothing, and never will." A BatchError is that only if every write was refused.
func TestBugBulkCloseSaysRefusedOfAppliedWrites(t *testing.T) {
	ctx, _, client := start(t)
	table := client.Table("t")
	w := table.NewBulkWriter(ctx, tern.BulkOptions{})
	must(t, w.Add([]byte("good"), tern.Put("f", nil, 0, nil)))
	must(t, w.Add([]byte("bad"), tern.Put("no-such-family", nil, 0, nil)))
	failure := w.Close()
	row, err := table.Get(ctx, []byte("good"))
	if must(t, err); len(row.Cells) > 0 && errors.Is(failure, tern.ErrRefused) {
		t.Errorf("one write was applied, and Close gave an ErrRefused: %v", failure)
	}
}
