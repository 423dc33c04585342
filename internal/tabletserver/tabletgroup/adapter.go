package tabletgroup

import (
	"iter"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// groupAdapter is a group as packages maintenance and recovery see it.
type groupAdapter struct{ tg *Group }

func (g groupAdapter) All() iter.Seq[*maintenance.Tablet] {
	return func(yield func(*maintenance.Tablet) bool) {
		for tab := range g.tg.all() {
			if !yield(&tab.Tablet) {
				return
			}
		}
	}
}

func (g groupAdapter) Overlapping(table ids.Table, r keys.Range) []*maintenance.Tablet {
	return stored(g.tg.tablets(table).overlapping(r))
}

func (g groupAdapter) Publish(revisions []maintenance.Revision) error { return g.tg.publish(revisions) }
func (g groupAdapter) FlushedThrough() ids.Position                   { return g.tg.keeper.flushedThrough() }
func (g groupAdapter) Report(task string, err error)                  { g.tg.note(task, err) }
func (g groupAdapter) Serve(batch []*maintenance.Tablet) {
	if g.tg.logDrops(g.tg.statesOf(batch)) != nil {
		return
	}
	replayed := g.tg.statesOf(batch)
	serving := make([]*tabletState, len(replayed))
	for i, tab := range replayed {
		serving[i] = g.tg.serve(tab.Row())
	}
	g.tg.replace(replayed, serving)
}
