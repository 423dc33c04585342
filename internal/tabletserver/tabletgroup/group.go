package tabletgroup

import (
	"iter"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// group is a lane as packages maintenance and recovery see it.
type group struct{ l *Lane }

func (g group) All() iter.Seq[*maintenance.Tablet] {
	return func(yield func(*maintenance.Tablet) bool) {
		for h := range g.l.all() {
			if !yield(&h.Tablet) {
				return
			}
		}
	}
}

func (g group) Overlapping(table ids.Table, r keys.Range) []*maintenance.Tablet {
	return stored(g.l.tablets(table).overlapping(r))
}

func (g group) Publish(revisions []maintenance.Revision) error { return g.l.publish(revisions) }
func (g group) FlushedThrough() ids.Position                   { return g.l.flushedThrough() }
func (g group) Report(task string, err error)                  { g.l.note(task, err) }
func (g group) Serve(batch []*maintenance.Tablet) {
	replayed := g.l.heldOfAll(batch)
	serving := make([]*held, len(replayed))
	for i, h := range replayed {
		serving[i] = g.l.serve(h.Row())
	}
	g.l.replace(replayed, serving)
}
