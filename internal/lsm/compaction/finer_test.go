package compaction

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/cell"
)

// B760. One reading from a clock that was ahead made every live Bigtable write to an upgraded tablet read its row.
func TestBugAnEarlierVersionsFutureCellSlowsLiveWrites(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]int64{"with a cell from the future": 50 * week, "without one": 0} {
		f := newFleet(t, keptRule)
		f.live(20)
		f.wait(2 * week)
		old := f.data.Contents()
		old.Slices = slices.Clone(old.Slices)
		for i := range old.Slices {
			old.Slices[i].FinerUntil = 0
		}
		old.Slices[0].MaxTimestamp += ahead
		f.data.Install(old, nil)
		f.wait(day)

		live := cell.Cell{Kind: cell.Put, Timestamp: f.now - f.now%cell.Millisecond}
		testkit.Equal(t, name+": whether a live write reads", f.data.NeedsAlign(&live), false)
		rewritten := indexesWhere(f.data.Contents().Slices, func(s *tablet.Slice) bool { return s.FinerUntil != 0 })
		testkit.Equal(t, name+": the slices that were rewritten", int64(len(rewritten)), min(ahead, 1))
	}
}
