package tabletgroup

import (
	"testing"

	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
	"github.com/terntables/tern/internal/tabletserver/pacing"
)

// B140: the tablet has reached the wall since the lane was last measured.
func TestBugAReportShowsATabletAtTheWallAndNoneThrottled(t *testing.T) {
	h := &held{data: new(tablet.Tablet)}
	h.row.Store(new(catalog.Row))
	h.merging.need.Store(&need{depth: backpressure.MaxDepth})
	h.merging.depth.Store(backpressure.MaxDepth)
	l := &Lane{Config: Config{Env: new(tablet.Env), Log: new(wal.Writer)}, pacer: pacing.New()}
	l.layout.Store(&layout{1: newRouter(tablets{h})})
	l.totals.Store(new(totals))
	for want, pushesBack := range []bool{false, true} {
		advice := new(Advice)
		advice.Pushback = pushesBack
		l.advice.Store(advice)
		if load := l.Load(); load.Throttled != want {
			t.Errorf("with pushback %v and a tablet %d files deep, %d are throttled", pushesBack, load.MostFiles, load.Throttled)
		}
	}
}
