package replication

import (
	"context"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A log may have been sealed without one of its disks: see registry.Tail. If that disk turns up with more records, they were
// most likely never acknowledged. But nothing else is left of them if they were, so the copy is kept, and a person is told.

func nameOf(t registry.Tail) storefmt.Name { return storefmt.Segment(t.File, t.Group) }

// spareTails takes out of some garbage the copies that have yet to be looked at. The tails
// must have been read after the segments' records by which it was found to be garbage.
func spareTails(garbage map[*files.Node][]storefmt.Name, tails []registry.Tail) {
	for n := range garbage {
		for _, t := range tails {
			if t.Node == n.Name {
				garbage[n] = slices.DeleteFunc(garbage[n], func(name storefmt.Name) bool { return name == nameOf(t) })
			}
		}
	}
}

// deleteStrays deletes the copies that a volume's members all have from other nodes.
func (rm *Manager) deleteStrays(ctx context.Context, strays map[*files.Node][]storefmt.Name, volume *registry.Volume) error {
	if len(strays) == 0 {
		return nil
	}
	tails, err := rm.term.Tails(ctx)
	if err != nil {
		return err
	}
	spareTails(strays, tails)
	return rm.deleteFrom(ctx, strays, volume)
}

// sweepTails has the nodes look at their copies of the segments that are no longer listed, and spares the others.
func (rm *Manager) sweepTails(ctx context.Context, s *usageReport, listed map[storefmt.Name]bool, garbage map[*files.Node][]storefmt.Name) error {
	tails, err := rm.term.Tails(ctx)
	if err != nil {
		return err
	}
	nothingMore := make([]bool, len(tails))
	parallel.Each(maxCalls, tails, func(i int, t registry.Tail) {
		n := s.view.Node(t.Node)
		if n != nil && s.usage[n.Name] != nil && !listed[nameOf(t)] && (n.Disk == t.Disk || slices.Contains(garbage[n], nameOf(t))) {
			nothingMore[i] = rm.examine(ctx, n, &tails[i])
		}
	})
	var left []registry.Tail
	for i, t := range tails {
		if !nothingMore[i] {
			left = append(left, t)
		}
	}
	spareTails(garbage, left)
	rm.tails.Store(&left)
	return nil
}

// examine reports whether a node's copy is known to have nothing beyond the end. Whatever fails is tried again in the next sweep.
func (rm *Manager) examine(ctx context.Context, n *files.Node, t *registry.Tail) (nothingMore bool) {
	ctx, cancel := rm.whileRunning(ctx, n, callTimeout)
	defer cancel()
	request := &storerpc.KeepTailRequest{To: n.To, Name: nameOf(*t), Last: t.Last, Bytes: t.Bytes, Known: t.Records > 0}
	reply, err := storerpc.KeepTail.Call(ctx, rm.files.Pool(), n.Addr, request)
	switch {
	case err != nil:
		return false
	case !reply.Kept:
		return n.Disk != t.Disk || rm.term.ForgetTail(ctx, *t) == nil // The disk that is meant may yet come back.
	case t.Records == 0:
		t.Disk, t.Records, t.Acknowledged = n.Disk, reply.Records, reply.Acknowledged
		if rm.term.PutTail(ctx, *t) == nil {
			rm.log.Warn("kept a copy of a log that goes on beyond where the log was ended", "event", "repair", "store", n.Name,
				"file", nameOf(*t).String()+storerpc.KeptSuffix, "records", t.Records, "acknowledged", t.Acknowledged, "why", "its disk was away at the recovery")
		}
	}
	return false
}

func (rm *Manager) reportTails(to *wire.Status) {
	view, told := rm.files.View(), map[string]bool{}
	for _, t := range *rm.tails.Load() {
		if t.Records == 0 {
			if n := view.Node(t.Node); n != nil && !told[t.Node] && !n.Forgotten() && (n.Disk == t.Disk || n.Unconfirmed()) {
				told[t.Node] = true
				to.Tell(fmt.Sprintf("logs were recovered without the disk of %s, which has yet to be read: "+
					"if the other disks have lost their last writes, only that one can show it", t.Node))
			}
			continue
		}
		found := fmt.Sprintf("%s came back with %d more records of a log than were recovered, and keeps them in data/%v%s until you remove that file",
			t.Node, t.Records, nameOf(t), storerpc.KeptSuffix)
		if t.Acknowledged {
			to.Need(found + ": some were acknowledged, so another disk has lost data, and those writes are not in their tables")
		} else {
			to.Tell(found + ": they were never acknowledged, unless another disk has lost them too")
		}
	}
}
