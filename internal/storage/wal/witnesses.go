package wal

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
)

// This file decides which storage nodes bear witness to a segment, and whose notes are enough.

// outsideWitnesses is how many nodes outside the holders' domains a segment names. The sooner of them is enough.
const outsideWitnesses = 2

// elsewhere stands for a failure domain that has no holder.
const elsewhere = -1

// besideWhich returns the index of the holder in whose failure domain a node is, or elsewhere.
func besideWhich(holders []*files.Node, n *files.Node) int {
	return slices.IndexFunc(holders, func(h *files.Node) bool { return h.Domain == n.Domain })
}

// fitWitnesses returns the nodes that a segment may name.
func fitWitnesses(view *files.View) map[*files.Node]bool {
	return runningMembers(view, func(n *files.Node) bool { return !n.Behind() && !n.Condition().NotesDamaged })
}

// runningMembers returns the nodes that run, match and are in some volume. One that is in none is being drained, and will not be there for a seal.
func runningMembers(view *files.View, matches func(*files.Node) bool) map[*files.Node]bool {
	fit := make(map[*files.Node]bool, len(view.Nodes))
	for _, volume := range view.Volumes {
		for _, n := range volume.Nodes {
			fit[n] = n.Away() == 0 && matches(n)
		}
	}
	return fit
}

// chooseWitnesses picks at random the only nodes that a writer will ask, and that a seal may have to wait for:
// two outside the holders' domains, or else one beside each holder. Logs that share a seed share their witnesses, and so the syncs of their notes.
func chooseWitnesses(view *files.View, fit map[*files.Node]bool, holders []*files.Node, seed uint64) []*files.Node {
	var outside, beside []*files.Node
	for _, i := range rand.New(rand.NewPCG(cmp.Or(seed, rand.Uint64()), 0)).Perm(len(view.Nodes)) {
		switch n := view.Nodes[i]; {
		case !fit[n] || among(holders, n):
		case besideWhich(holders, n) == elsewhere:
			outside = append(outside, n)
		case besideWhich(beside, n) == elsewhere:
			beside = append(beside, n)
		}
	}
	if len(outside) > 0 {
		return outside[:min(len(outside), outsideWitnesses)]
	}
	return beside
}

// chooseWitnesses picks none beside a node that is left out, since its whole failure domain may be down.
// Such a segment's records go without a note in the end, so it also passes over the nodes that do not answer.
func (l *activeSegment) chooseWitnesses(view *files.View, seed uint64) []*files.Node {
	fit := fitWitnesses(view)
	if l.leftOut != nil {
		maps.DeleteFunc(fit, func(n *files.Node, _ bool) bool { return n.Domain == l.leftOut.Domain || !n.Answering() })
	}
	chosen := chooseWitnesses(view, fit, l.nodes(), seed)
	if !slices.ContainsFunc(chosen, (*files.Node).Unconfirmed) {
		return chosen
	}
	// An unconfirmed folder may be thrown away, so it is named only if the others are not enough, and never beside a holder on
	// such a folder. If both nodes went back to their own disks, a seal would lack that holder's copy and wait for the notes.
	maps.DeleteFunc(fit, func(n *files.Node, _ bool) bool { return n.Unconfirmed() })
	confirmed := chooseWitnesses(view, fit, l.nodes(), seed)
	suffice := len(confirmed) >= len(chosen) || len(confirmed) > 0 && (l.leftOut != nil || besideWhich(l.nodes(), confirmed[0]) == elsewhere)
	if suffice || slices.ContainsFunc(l.nodes(), (*files.Node).Unconfirmed) {
		return confirmed
	}
	return chosen
}

// covered returns up to where some witnesses answer for the records that one holder lacks. A note must be found though the whole
// domain of either other holder is away. So it takes one witness in another domain than theirs, or one in each.
func covered(witnesses []*witness, laggard int, noted func(*witness) int64) int64 {
	var alone int64
	var beside [registry.Copies]int64
	for _, wit := range witnesses {
		if wit.beside == elsewhere || wit.beside == laggard {
			alone = max(alone, noted(wit))
		} else {
			beside[wit.beside] = max(beside[wit.beside], noted(wit))
		}
	}
	beside[laggard] = math.MaxInt64
	return max(alone, slices.Min(beside[:]))
}

// enough reports whether those of the witnesses that match could answer for records that one holder lacks.
func enough(witnesses []*witness, laggard int, matches func(*witness) bool) bool {
	return covered(witnesses, laggard, func(wit *witness) int64 {
		if matches(wit) {
			return 1
		}
		return 0
	}) > 0
}

// mustHaveWitness reports whether the named nodes would be enough even without a holder's whole domain. If not, one ordinary
// fault can take that holder and every witness, etcd included, and writes must not stall for it.
func mustHaveWitness(witnesses []*witness, laggard int) bool {
	return enough(witnesses, laggard, func(wit *witness) bool { return wit.rank == namedNode && wit.beside != laggard })
}

// wantsOtherWitnesses reports whether a segment names a node that is unfit or has changed its disk, for which a seal might
// wait in vain, or fewer than it could.
func (l *activeSegment) wantsOtherWitnesses(view *files.View) bool {
	if l.namesFit.Load() == view {
		return false
	}
	fit, named := fitWitnesses(view), 0
	for _, wit := range l.witnesses {
		if wit.rank != namedNode {
			continue
		}
		if n := view.Node(wit.name); !fit[n] || n.Disk != wit.disk {
			return true
		}
		named++
	}
	if len(l.chooseWitnesses(view, 0)) > named {
		return true
	}
	l.namesFit.Store(view)
	return false
}
