package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/keys"
)

// Dropped rows are seldom written again, so such doubts stay for as long as their client does.
func TestAWriteElsewhereIsNotComparedWithEveryDropInDoubt(t *testing.T) {
	const table, rows = ids.Catalog + 1, 10
	c := New(nil, nil)
	for i := range 500 {
		c.unresolvedDrops.add(table, 1, keys.Range{Start: fmt.Appendf(nil, "%03d/a", i), End: fmt.Appendf(nil, "%03d/b", i)})
	}
	looks := 0
	testkit.Check(t, c.Table("t").cancelDrops(t.Context(), locate.NewMap(c.directory, table), rows, func(i int) []byte {
		looks++
		return fmt.Appendf(nil, "%03d/b", 60*i)
	}))
	if looks > rows {
		t.Errorf("%d rows were looked at %d times", rows, looks)
	}
}

func TestDropsInDoubtAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const table, drops = ids.Catalog + 1, 1500
		var ds unresolvedDrops
		for i := range drops {
			ds.add(table, 1, keys.Single(fmt.Appendf(nil, "%04d", i)))
		}
		if n := len(ds.of(table).rows); n > 1024 {
			t.Errorf("it keeps %d ranges", n)
		}
		for i := range drops {
			if !ds.of(table).coversAny(1, func(int) []byte { return fmt.Appendf(nil, "%04d", i) }) {
				t.Fatalf("it has forgotten drop %d", i)
			}
		}
		time.Sleep(2 * time.Hour)
		if ds.add(table+1, 2, keys.Range{}); len(ds.of(table).rows) > 0 {
			t.Error("it keeps the doubts of every table for ever")
		}
	})
}
