package registry

// A storage node that is told to stop while its disk works, and then starts on a new folder, has probably not lost its disk.
// Nor has one whose new folder is in another place than the last, however it stopped: a new disk is mounted where the old one was.
// Either may have been given the wrong folder, as all nodes will be in turn. One such folder in the cluster is a disk that
// may be lost, which costs nothing. So there is only one, until its node goes back or a person says that it is meant.

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
)

const (
	// A key here holds the last Run of a storage node that stopped in order, with its disk at work.
	stoppedPrefix = root + "stopped/"
	swapKey       = root + "swap"
)

// Swap names the storage node that has left a working disk for a new folder. It is zero if there is none.
type Swap struct {
	Node    string
	Left    string // The identity of that disk.
	Waiting string `json:",omitzero"` // Another node, which was about to do the same.
	// Run is the node's latest that was admitted on another disk than Left. No earlier one may end the swap. Earlier versions did not say.
	Run Run `json:",omitzero"`
}

// NoteStop records that a run of a storage node is stopping in order, and that its disk works.
func (r *Registry) NoteStop(ctx context.Context, name string, run Run) error {
	_, err := r.kv.Txn(ctx, nil, put(stoppedPrefix+name, run))
	return err
}

// Swap reads it.
func (r *Registry) Swap(ctx context.Context) (Swap, error) {
	swap, _, err := get[Swap](ctx, r, swapKey)
	return swap, err
}

// AdmitDisk is for a storage node that is about to start as self, and whose record is last.
// It returns the name of another node if this one has to wait until that one's swap is settled.
func (r *Registry) AdmitDisk(ctx context.Context, last, self Store, isNew bool) (waitFor string, _ error) {
	swap, revision, err := get[Swap](ctx, r, swapKey)
	if err != nil {
		return "", err
	}
	var stopped Run
	if isNew {
		if stopped, _, err = get[Run](ctx, r, stoppedPrefix+last.Name); err != nil {
			return "", err
		}
	}
	elsewhere := last.Place != "" && last.Place != self.Place && last.Condition.Failure == ""
	// A start that keeps the swap always writes, so that an earlier run's request to end it fails if it is still on its way.
	next, keeps := swap, swap.Node == last.Name && self.Disk != swap.Left
	switch {
	case keeps:
		next.Run = max(swap.Run, self.Run)
	case swap.Node == last.Name:
		if self.Run >= swap.Run {
			next = Swap{}
		}
	case !isNew || stopped < last.Run && !elsewhere:
		if swap.Waiting == last.Name {
			next.Waiting = ""
		}
	case swap.Node == "":
		next = Swap{Node: last.Name, Left: last.Disk, Run: self.Run}
	default:
		if waitFor = swap.Node; swap.Waiting == "" {
			next.Waiting = last.Name
		}
	}
	if next == swap && !keeps {
		return waitFor, nil
	}
	op := put(swapKey, next)
	if next.Node == "" {
		op = kv.Op{Key: swapKey}
	}
	done, err := r.kv.Txn(ctx, []kv.Unchanged{{Key: swapKey, Revision: revision}}, op)
	if err == nil && done == 0 {
		err = errs.New(errs.Busy, "another storage node is changing its folder")
	}
	return waitFor, err
}

// ConfirmSwap records a person's word that a node's new folder is meant. It reports whether that was in doubt.
func (t *Term) ConfirmSwap(ctx context.Context, name string) (bool, error) {
	swap, revision, err := get[Swap](ctx, t.Registry, swapKey)
	if err != nil || revision == 0 || swap.Node != name {
		return false, err
	}
	return true, t.commit(ctx, []kv.Unchanged{{Key: swapKey, Revision: revision}}, kv.Op{Key: swapKey})
}

// Advice is for the person who has to settle the swap.
func (s Swap) Advice() string {
	return s.Waiting + " waits, since it was stopped on a working disk, or had its folder elsewhere, and now has a new folder, and so does " + s.Node +
		": if their disks are only not mounted, or their --dir is wrong, start both on their own folders. " +
		"If the new folder of " + s.Node + " is meant, run tern forget-disk " + s.Node
}
