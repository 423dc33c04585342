package replication

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
)

// recallFormer makes a node that has left a volume its former member again, if it has files that readers find nowhere else.
// A record has room for only one, so several members that leave in a row can take the only copies out of it.
// It reports whether the record has changed.
func (rm *Manager) recallFormer(ctx context.Context, v files.Volume, vl *volumeListing, subjects []*subject) bool {
	if len(vl.nodes) == len(v.Keepers()) || v.Former != nil && vl.listings[registry.Copies].err != nil && !rm.gone(v.Former) {
		return false
	}
	elsewhere := slices.DeleteFunc(slices.Clone(subjects), func(s *subject) bool { return s.open() || s.soundOn(v.Nodes[:]) > 0 || rm.isDoomed(s) })
	has := func(n *files.Node, s *subject) bool { return n != nil && s.faultOn(n) == "" }
	outdoes := func(a, b *files.Node) bool {
		return slices.ContainsFunc(elsewhere, func(s *subject) bool { return has(a, s) && !has(b, s) })
	}
	best := v.Former
	for _, n := range vl.nodes[len(v.Keepers()):] {
		if outdoes(n, best) && !outdoes(best, n) { // What can be read now stays readable.
			best = n
		}
	}
	if best == v.Former || !rm.mayChangeMembers(ctx) {
		return false
	}
	next := v.Record()
	next.Former = best.Name
	if rm.term.ChangeVolume(ctx, v.Record(), next) != nil {
		return false
	}
	rm.log.Info("reading a volume from a node that had left it", "event", "repair", "volume", v.ID, "store", best.Name, "why", "the members lack its files")
	rm.roundDue.Raise()
	return true
}
