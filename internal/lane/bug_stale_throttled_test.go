package lane

import (
	"testing"

	"github.com/terntables/tern/internal/catalog"
	"github.com/terntables/tern/internal/pace"
	"github.com/terntables/tern/internal/pushback"
	"github.com/terntables/tern/internal/tablet"
	"github.com/terntables/tern/internal/wal"
)

// B140: the tablet has reached the wall since the lane was last measured.
func TestBugAReportShowsATabletAtTheWallAndNoneThrottled(t *testing.T) {
	h := &held{data: new(tablet.Tablet)}
	h.row.Store(new(catalog.Row))
	h.merging.need.Store(&need{depth: pushback.MaxDepth})
	h.merging.depth.Store(pushback.MaxDepth)
	l := &Lane{Config: Config{Env: new(tablet.Env), Log: new(wal.Writer)}, pacer: pace.New()}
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
