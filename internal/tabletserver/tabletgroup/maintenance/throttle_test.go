package maintenance

import (
	"iter"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/backpressure"
)

// B140: the tablet has reached the wall since the group was last measured.
func TestBugAReportShowsATabletAtTheWallAndNoneThrottled(t *testing.T) {
	deep := &Tablet{Data: new(tablet.Tablet)}
	deep.row.Store(new(catalog.Row))
	deep.merging.need.Store(&need{depth: backpressure.MaxDepth})
	deep.depth.Store(backpressure.MaxDepth)
	m := New(t.Context(), Config{}, fixedGroup{tablets: []*Tablet{deep}})
	for want, pushesBack := range []bool{false, true} {
		m.Configure(wire.Settings{Pushback: pushesBack})
		var load wire.Load
		m.AddTablets(&load)
		if load.Throttled != want {
			t.Errorf("with pushback %v and a tablet %d files deep, %d are throttled", pushesBack, load.MostFiles, load.Throttled)
		}
	}
}

type fixedGroup struct {
	Group
	tablets []*Tablet
}

func (g fixedGroup) All() iter.Seq[*Tablet] { return slices.Values(g.tablets) }
