package client

import (
	"fmt"
	"testing"

	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/locate"
	"github.com/terntables/tern/internal/testkit"
)

// Dropped rows are seldom written again, so such doubts stay for as long as their client does.
func TestAWriteElsewhereIsNotComparedWithEveryDropInDoubt(t *testing.T) {
	const table, rows = ids.Catalog + 1, 10
	c := New(nil, nil)
	for i := range 500 {
		c.doubts.add(table, keys.Range{Start: fmt.Appendf(nil, "%03d/a", i), End: fmt.Appendf(nil, "%03d/b", i)}, 1)
	}
	looks := 0
	testkit.Check(t, c.Table("t").callOffDrops(t.Context(), locate.NewMap(c.directory, table), rows, func(i int) []byte {
		looks++
		return fmt.Appendf(nil, "%03d/b", 60*i)
	}))
	if looks > rows {
		t.Errorf("%d rows were looked at %d times", rows, looks)
	}
}
