package replication

import (
	"context"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
)

// A volume's record names the disk on which each member holds its files. A member that starts on another
// disk is a stand-in until it has been refilled, or a person has given the named disk up. With two stand-ins
// the volume is suspended: see files.Volume.Suspended.

// withDisks names the present disks of the members that a volume has gained.
func withDisks(view *files.View, before, after registry.Volume) registry.Volume {
	for i, name := range after.Stores {
		if name != before.Stores[i] {
			after.Disks[i] = view.Node(name).Disk
		}
	}
	return after
}

// suspendedBy counts, for each node, the suspended volumes in which it is a stand-in.
func suspendedBy(view *files.View) map[*files.Node]int {
	volumes := map[*files.Node]int{}
	for _, v := range view.Volumes {
		for _, n := range v.Nodes {
			if v.Suspended() && view.StandsIn(n) {
				volumes[n]++
			}
		}
	}
	return volumes
}

// awaitsDisks reports whether a volume is suspended, and no member runs from which it could be refilled. It then
// keeps its members, because a new one would pass for a sound one.
func awaitsDisks(v files.Volume) bool {
	standIns := v.StandIns()
	return v.Suspended() && !slices.ContainsFunc(v.Nodes[:], func(n *files.Node) bool { return n.Running() && !slices.Contains(standIns, n) })
}

// filledDisks returns the disks that hold a volume's files. A stand-in is among them once it lacks nothing that
// the other nodes could give it. One of those must be a sound member, and all that are not gone must have been listed.
func (k *Keeper) filledDisks(d *dossier, v files.Volume, subjects []*subject) [registry.Copies]string {
	standIns, soundMembers, unheard := v.StandIns(), 0, 0
	for i, n := range v.Keepers() {
		switch {
		case slices.Contains(standIns, n):
		case d.listings[i].err != nil && !k.gone(n):
			unheard++
		case d.listings[i].err == nil && i < registry.Copies:
			soundMembers++
		}
	}
	disks, doomed := v.Disks, *k.doomed.Load()
	for i, n := range v.Nodes {
		if slices.Contains(standIns, n) {
			lacks := func(s *subject) bool {
				return s.copies[i].fault != "" && s.sound() > 0 && !s.writing && !doomed[s.name.File]
			}
			filled := soundMembers > 0 && unheard == 0 && d.listings[i].err == nil && !slices.ContainsFunc(subjects, lacks)
			if !k.refilled(n, v.ID, filled) {
				continue
			}
		}
		disks[i] = n.Disk
	}
	return disks
}

// refill is the volumes in which one run of a stand-in has been found to lack nothing.
type refill struct {
	run     registry.Run
	volumes map[ids.Volume]bool
}

// refilled notes whether a stand-in has been filled in one volume, and reports whether it has been in all. Until
// then no record names it, so that the node can go back to its own disk and be a sound member at once.
func (k *Keeper) refilled(n *files.Node, volume ids.Volume, filled bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	r := k.refills[n.Name]
	if r.run != n.Run {
		r = refill{n.Run, map[ids.Volume]bool{}}
		k.refills[n.Name] = r
	}
	news := filled && !r.volumes[volume]
	r.volumes[volume] = r.volumes[volume] || filled
	view := k.files.View()
	all := view.Node(n.Name) == n && r.volumes[volume] &&
		!slices.ContainsFunc(view.Volumes, func(v files.Volume) bool { return !r.volumes[v.ID] && slices.Contains(v.StandIns(), n) })
	if all && news {
		k.roundDue.Raise() // For its other volumes.
	}
	return all
}

// ForgetDisk gives up the disks that a node had before, if a volume is suspended for them or it has left one that worked.
func (k *Keeper) ForgetDisk(ctx context.Context, name string) error {
	defer k.roundDue.Raise()
	view := k.files.View()
	n := view.Node(name)
	if n == nil {
		return errs.New(errs.NotFound, "there is no storage node %.128q: tern status --all lists them", name)
	}
	swapped, err := k.term.ConfirmSwap(ctx, name)
	if err != nil {
		return err
	}
	if swapped && (!n.Running() || suspendedBy(view)[n] == 0) {
		k.log.Warn("took a storage node's new folder to be meant", "event", "admin", "store", name, "why", "tern forget-disk")
		return nil
	}
	if !n.Running() {
		return errs.New(errs.Precondition, "storage node %q is not running: start it on the disk that it is to keep", name)
	}
	if suspendedBy(view)[n] == 0 {
		return errs.New(errs.Precondition, "no volume waits for an earlier disk of storage node %q", name)
	}
	for _, v := range view.Volumes {
		if !slices.Contains(v.StandIns(), n) {
			continue
		}
		next := v.Record()
		next.Disks[slices.Index(v.Nodes[:], n)] = n.Disk
		if err := k.term.ChangeVolume(ctx, v.Record(), next); err != nil {
			return err
		}
	}
	k.log.Warn("gave up a storage node's earlier disk", "event", "admin", "store", name, "why", "tern forget-disk")
	return nil
}

func reportStandIns(to *wire.Status, view *files.View) {
	volumes := suspendedBy(view)
	for _, n := range view.Nodes {
		if volumes[n] > 0 {
			to.Need(fmt.Sprintf("%s is not on the disk that held its files, nor is another node of %d of its volumes, which take no writes "+
				"until they are refilled from a third: start it on its own disk, or if that is gone for good, run tern forget-disk %[1]s", n.Name, volumes[n]))
		}
	}
}
