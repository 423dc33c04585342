package registry

// A storage node that starts on an empty or outdated folder may have a new disk. Or it may have been given the wrong folder, as
// all nodes will be in turn, and go back to its own later. Nothing shows which. So the folder is unconfirmed until a person says
// that it is meant. It is refilled and used, but nothing is acknowledged by unconfirmed folders alone: see files.Weight.

import (
	"cmp"
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
)

// Cluster version 2 wrote these keys.
const (
	stoppedPrefix = root + "stopped/"
	swapKey       = root + "swap" // Names the one node that could be on an unconfirmed folder.
)

// ConfirmedDisk returns the identity of the folder that the node first ran on, or that was confirmed last.
func (s Store) ConfirmedDisk() string { return cmp.Or(s.Left, s.Disk) }

// Unconfirmed reports whether the node last started on another folder than that.
func (s Store) Unconfirmed() bool { return s.Left != "" }

// succeeding returns s as it is to replace the node's stored record. That record says which folder is confirmed, not the node.
func (s Store) succeeding(old Store) Store {
	if s.Left = old.ConfirmedDisk(); s.Left == s.Disk {
		s.Left = ""
	}
	s.Behind, s.Outlasted = s.Behind && s.Unconfirmed(), old.Outlasted
	return s
}

// BeforeGoingBack is called with the record that a starting node is about to put. If that takes the node back to its confirmed folder,
// and half of the failure domains have unconfirmed ones, it ends the timeline. Their nodes may have left these masters for others, which
// their confirmed folders would not know, and those could vouch by themselves. In the vote such a folder makes no majority.
func (r *Registry) BeforeGoingBack(ctx context.Context, s Store) error {
	old, err := r.Store(ctx, s.Name)
	if err != nil || old.Left != s.Disk || r.follower == nil {
		return err
	}
	voters, _, err := r.votes(ctx)
	if err != nil || !timeline.MostlyUnconfirmed(voters) {
		return err
	}
	if last := r.follower.last.Load(); last.proposal == last.followed.Current { // The node has taken part in the vote, from this folder.
		return nil
	}
	if err := r.Propose(ctx, timeline.Restart); err != nil {
		return err
	}
	return errs.New(errs.NotServing, "%s is back on its own folder, and the storage nodes must confirm the masters' records", s.Name)
}

// adoptSwap moves what cluster version 2 recorded of a node's folder into its record. It returns the deletions that complete that.
func (r *Registry) adoptSwap(ctx context.Context, s *Store) ([]kv.Op, error) {
	swap, _, err := get[struct{ Node, Left string }](ctx, r, swapKey)
	ops := []kv.Op{{Key: stoppedPrefix + s.Name}}
	if swap.Node != "" && swap.Node == s.Name {
		s.Left, ops = swap.Left, append(ops, kv.Op{Key: swapKey})
	}
	return ops, err
}

// ConfirmFolder makes the folder on which a node last started its confirmed one. It fails with
// errs.Precondition unless that folder has the given identity, and with errs.Busy if the node writes its record meanwhile.
func (t *Term) ConfirmFolder(ctx context.Context, name, disk string) error {
	key := storesPrefix + name
	s, revision, err := get[Store](ctx, t.Registry, key)
	if err != nil {
		return err
	}
	if s.Disk != disk {
		return errs.New(errs.Precondition, "storage node %q has just started on another folder: look at tern status again", name)
	}
	s.Left, s.Behind = "", false
	err = t.commit(ctx, []kv.Unchanged{{Key: key, Revision: revision}}, put(key, s))
	if errs.Is(err, errs.Precondition) {
		return errs.New(errs.Busy, "the record of storage node %q changed meanwhile", name)
	}
	return err
}
