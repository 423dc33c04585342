package replication

import (
	"context"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// A volume's record names the disk on which each member holds its files. A member that starts on another
// disk is a stand-in until it has been refilled, or a person has given the named disk up. With two stand-ins
// the volume is suspended: see files.Volume.Suspended. To be refilled does not confirm a folder: see registry.Store.Left.

// withDisks names the present disks of the members that a volume has gained.
func withDisks(view *files.View, before, after registry.Volume) registry.Volume {
	for i, name := range after.Stores {
		if name != before.Stores[i] {
			after.Disks[i] = view.Node(name).Disk
		}
	}
	return after
}

// suspendedBy counts, for each node, the volumes that are suspended while it is a stand-in or on an unconfirmed folder.
func suspendedBy(view *files.View) map[*files.Node]int {
	volumes := map[*files.Node]int{}
	for _, v := range view.Volumes {
		for _, n := range v.Nodes {
			if v.Suspended() && (view.StandsIn(n) || n.Unconfirmed()) {
				volumes[n]++
			}
		}
	}
	return volumes
}

// newcomers returns a test of whether a node may join a volume. No volume is to gain a second unconfirmed member.
func newcomers(view *files.View) func(*files.Node) bool {
	suspended, unconfirmed := suspendedBy(view), 0
	for _, n := range view.Nodes {
		if n.Unconfirmed() && !n.Lost() {
			unconfirmed++
		}
	}
	return func(n *files.Node) bool {
		return suspended[n] == 0 && !n.Behind() && (!n.Unconfirmed() || unconfirmed == 1)
	}
}

// awaitsDisks reports whether a volume is suspended, and no member runs from which it could be refilled, or none is confirmed.
// It then keeps its members, because a new one would pass for a sound one.
func awaitsDisks(v files.Volume) bool {
	standIns := v.StandIns()
	sound := func(n *files.Node) bool { return n.Running() && !slices.Contains(standIns, n) }
	return v.AllUnconfirmed() || v.Suspended() && !slices.ContainsFunc(v.Nodes[:], sound)
}

// filledDisks returns the disks that hold a volume's files. A stand-in is among them once it lacks nothing that
// the other nodes could give it. One of those must be a sound member, and all that are not gone must have been listed.
// Members that are all back on their confirmed folders need no sound one: between them they have all that was acknowledged.
func (rm *Manager) filledDisks(vl *volumeListing, v files.Volume, subjects []*subject) [registry.Copies]string {
	standIns, soundMembers, unheard := v.StandIns(), 0, 0
	for i, n := range v.Keepers() {
		switch {
		case slices.Contains(standIns, n):
		case vl.listings[i].err != nil && !rm.gone(n):
			unheard++
		case vl.listings[i].err == nil && i < registry.Copies:
			soundMembers++
		}
	}
	allBack := !slices.ContainsFunc(v.Nodes[:], (*files.Node).Unconfirmed) &&
		!slices.ContainsFunc(vl.listings[:registry.Copies], func(l listing) bool { return l.err != nil })
	disks, doomed := v.Disks, *rm.doomed.Load()
	for i, n := range v.Nodes {
		if slices.Contains(standIns, n) {
			lacks := func(s *subject) bool {
				return s.copies[i].fault != "" && s.sound() > 0 && !s.writing && !doomed[s.name.File]
			}
			filled := (soundMembers > 0 || allBack) && unheard == 0 && vl.listings[i].err == nil && !vl.lacksOpen[i] && !slices.ContainsFunc(subjects, lacks)
			if !rm.refilled(n, v.ID, filled) {
				continue
			}
		}
		disks[i] = n.Disk
	}
	return disks
}

// strandedSegments returns the open segments that may stay open while the disks that have them are replaced. As a rule a writer closes a segment
// that has lost a copy, and a repair follows. But in a suspended volume it may have nowhere to go on, and a dead writer's seal may have to wait.
func (rm *Manager) strandedSegments(ctx context.Context, view *files.View) ([]registry.Segment, error) {
	if !slices.ContainsFunc(view.Nodes, view.StandsIn) {
		return nil, nil
	}
	open, err := rm.openSegments(ctx, Everything())
	if err != nil {
		return nil, err
	}
	incarnations, err := rm.term.Incarnations(ctx)
	alive := map[ids.Incarnation]bool{}
	for _, incarnation := range incarnations {
		alive[incarnation.ID] = incarnation.Fate == registry.Alive
	}
	return slices.DeleteFunc(open, func(seg registry.Segment) bool {
		v, _ := view.Volume(seg.File.Volume)
		return alive[seg.File.Writer] && !v.Suspended()
	}), err
}

// refillOpenSegments copies some open segments to their volume's stand-ins, and says for which members that has failed.
func (rm *Manager) refillOpenSegments(ctx context.Context, vl *volumeListing, v files.Volume, segments []registry.Segment) (failed [registry.Copies]bool) {
	for _, target := range v.StandIns() {
		i := slices.Index(v.Nodes[:], target)
		failed[i] = vl.listings[i].err != nil
		for _, seg := range segments {
			// A seal must find a holder's own disk as it is, with any sign of a loss.
			ownDisk := slices.ContainsFunc(seg.Holders[:], func(h registry.Holder) bool { return h.Disk == target.Disk })
			if failed[i] || seg.File.Volume != v.ID || ownDisk {
				continue
			}
			s := &subject{name: storefmt.Segment(seg.File, seg.Group), first: seg.First, bytes: storefmt.NoLimit}
			var holders []*files.Node
			for j, l := range vl.listings {
				if _, found := l.entries[s.name]; found && j != i {
					holders = append(holders, vl.nodes[j])
				}
			}
			if len(holders) > 0 {
				copying, cancel := context.WithTimeout(ctx, longestRest) // The round waits for it.
				_, err := rm.mend(copying, s, target, holders)
				cancel()
				failed[i] = err != nil && !errs.Is(err, errs.Corrupt) // What is damaged in all copies cannot be waited for.
			}
		}
	}
	return failed
}

// refill is the volumes in which one run of a stand-in has been found to lack nothing.
type refill struct {
	run     registry.Run
	volumes map[ids.Volume]bool
}

// refilled notes whether a stand-in has been filled in one volume, and reports whether it has been in all. Until
// then no record names it, so that the node can go back to its own disk and be a sound member at once.
func (rm *Manager) refilled(n *files.Node, volume ids.Volume, filled bool) bool {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	r := rm.refills[n.Name]
	if r.run != n.Run {
		r = refill{n.Run, map[ids.Volume]bool{}}
		rm.refills[n.Name] = r
	}
	news := filled && !r.volumes[volume]
	r.volumes[volume] = r.volumes[volume] || filled
	view := rm.files.View()
	all := view.Node(n.Name) == n && r.volumes[volume] &&
		!slices.ContainsFunc(view.Volumes, func(v files.Volume) bool { return !r.volumes[v.ID] && slices.Contains(v.StandIns(), n) })
	if all && news {
		rm.roundDue.Raise() // For its other volumes.
	}
	return all
}

// confirmReplaceable confirms the refilled folders of the nodes that ask for that. One that is Behind could give masters that have been
// replaced their say again. So it waits until every node that could know better has answered, or a person has given that up.
func (rm *Manager) confirmReplaceable(ctx context.Context, s *usageReport) {
	for _, n := range s.view.Nodes {
		if !n.Replaceable || !n.Unconfirmed() || !n.Running() || s.view.StandsIn(n) {
			continue
		}
		unheard := func(other *files.Node) bool { return s.usage[other.Name] == nil && !other.Forgotten() }
		if n.Behind() && slices.ContainsFunc(s.view.Volumes, func(v files.Volume) bool { return slices.ContainsFunc(v.Nodes[:], unheard) }) {
			continue
		}
		if rm.term.ConfirmFolder(ctx, n.Name, n.Disk) == nil {
			rm.log.Info("confirmed a storage node's new folder", "event", "repair", "store", n.Name, "why", "it is refilled, and the node has --replaceable-disks")
		}
	}
}

// ForgetDisk confirms the folder that a node runs on. If a volume is suspended for the node's earlier disks, it stops waiting for them.
func (rm *Manager) ForgetDisk(ctx context.Context, name string) error {
	defer rm.roundDue.Raise()
	view := rm.files.View()
	n := view.Node(name)
	if n == nil {
		return errs.New(errs.NotFound, "there is no storage node %.128q: tern status --all lists them", name)
	}
	if !n.Running() {
		return errs.New(errs.Precondition, "storage node %q is not running: start it on the disk that it is to keep", name)
	}
	suspends := suspendedBy(view)[n] > 0
	if !suspends && !n.Unconfirmed() {
		return errs.New(errs.Precondition, "the folder of storage node %q is confirmed, and no volume waits for an earlier one", name)
	}
	for _, v := range view.Volumes {
		if !suspends || !slices.Contains(v.StandIns(), n) {
			continue
		}
		next := v.Record()
		next.Disks[slices.Index(v.Nodes[:], n)] = n.Disk
		if err := rm.term.ChangeVolume(ctx, v.Record(), next); err != nil {
			return err
		}
	}
	for retry := new(backoff.Backoff); ; {
		err := rm.term.ConfirmFolder(ctx, name, n.Disk)
		if err == nil {
			rm.log.Warn("confirmed a storage node's folder, and gave up its earlier ones", "event", "admin", "store", name, "why", "tern forget-disk")
		}
		if !errs.Is(err, errs.Busy) || retry.Wait(ctx) != nil {
			return err
		}
	}
}

// reportFolder says what a node's folder waits for, if anything. It is given in how many volumes that stops writes.
func reportFolder(to *wire.Status, n *files.Node, suspends int) {
	advice := fmt.Sprintf("start it on its own disk, or if that is gone for good, run tern forget-disk %s", n.Name)
	switch {
	case suspends > 0:
		to.Need(fmt.Sprintf("%s is not on the disk that held its files, nor is another node of %d of its volumes, which take no writes meanwhile: %s",
			n.Name, suspends, advice))
	case n.Behind():
		to.Need(fmt.Sprintf("%s is on an unconfirmed folder, and takes no writes until the storage nodes that are down are back: start those. Or %s", n.Name, advice))
	case n.Unconfirmed() && n.Replaceable:
		to.Tell(n.Name + " is on a new folder, which is confirmed once it has been refilled")
	case n.Unconfirmed():
		to.Need(fmt.Sprintf("%s is on an unconfirmed folder, which was found empty or outdated, so that writes may stop at the next fault: %s", n.Name, advice))
	}
}
