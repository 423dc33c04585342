package compaction

import (
	"testing"

	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/schema"
)

func TestSmallSlicesAreMergedEarlyAndOnce(t *testing.T) {
	const flushes = 20
	for _, c := range []struct {
		flushBytes int64
		mostDepth  int
	}{
		{leastSmallBytes / MaxDepth / 2, MaxDepth},
		{smallSliceBytes / 2, flushes/smallFanIn + smallFanIn - 2},
		{smallSliceBytes * 2, MaxDepth},
	} {
		contents := tablet.Contents{Families: schema.Families{{Name: "f"}}}
		var rewritten int64
		deepest := 0
		for range flushes {
			contents.Slices = append(contents.Slices, tablet.Slice{Bytes: c.flushBytes, Cells: 1, Rows: 1, Families: []string{"f"}})
			for plan, ok := Pick(contents, 0); ok; plan, ok = Pick(contents, 0) {
				merged := tablet.Slice{Bytes: plan.Bytes(contents.Slices), Cells: 1, Rows: 1, Families: []string{"f"}}
				rewritten += merged.Bytes
				contents.Slices = append(append(contents.Slices[:plan.From:plan.From], merged), contents.Slices[plan.To:]...)
			}
			deepest = max(deepest, Depth(contents))
		}
		if deepest != c.mostDepth || rewritten > flushes*c.flushBytes {
			t.Errorf("flushes of %d bytes: depth %d, want %d; %d bytes rewritten", c.flushBytes, deepest, c.mostDepth, rewritten)
		}
	}
}
