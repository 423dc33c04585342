package registry

// This file tells a cluster from a copy of its folders, which must not delete the files in the bucket that both name.
//
// A copy always begins a timeline of its own, and all its masters are in new places. So a timeline
// owns the bucket only if one of its masters is where it was before, or a person has said so.

import (
	"context"
	"maps"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
)

// home is the record of where the cluster that owns the bucket runs.
type home struct {
	Timeline timeline.ID       // The latest that is known to be no copy's.
	Places   map[string]string // By the name of a master: see datadir.Place.
	// Copy is the last timeline that the bucket's notice of a copy named, if that needs no more attention.
	Copy timeline.ID `json:",omitzero"`
}

// Home is what the records say of the cluster's right to its bucket.
type Home struct {
	Current timeline.ID
	Owns    bool // The current timeline is known to be no copy's.

	stored    home
	history   timeline.History
	unchanged []kv.Unchanged
}

// Home reads it.
func (r *Registry) Home(ctx context.Context) (Home, error) {
	now, err := r.Identity(ctx)
	if err != nil {
		return Home{}, err
	}
	stored, revision, err := get[home](ctx, r, keyspace.HomeKey)
	if err != nil {
		return Home{}, err
	}
	_, marked, err := get[Mark](ctx, r, keyspace.MarkKey)
	if err != nil {
		return Home{}, err
	}
	h := Home{Current: now.Current, stored: stored, history: now.History}
	h.unchanged = []kv.Unchanged{now.Unchanged, {Key: keyspace.HomeKey, Revision: revision}}
	// Without a mark, the cluster has yet to use a bucket. An earlier version that has marked
	// it in this timeline has taken it already. A recovery may only have restored the mark.
	taken := revision == 0 && int64(marked) > now.Began() && now.Cause != timeline.AcceptedLoss
	h.Owns = stored.Timeline == now.Current || marked == 0 || taken
	return h, nil
}

// Foreign reports whether the timeline that a notice in the bucket names is a copy's, of which no person has been told.
func (h Home) Foreign(copied timeline.ID) bool {
	return copied != 0 && copied != h.stored.Copy && !h.history.Includes(copied)
}

// NotePlace records where a master runs, and reports true, unless the cluster may be a copy.
func (r *Registry) NotePlace(ctx context.Context, master, place string) (noted bool, _ error) {
	h, err := r.Home(ctx)
	if err != nil {
		return false, err
	}
	before, known := h.stored.Places[master]
	stayed := known && before == place
	if !stayed && !h.Owns {
		return false, nil
	}
	if stayed && h.stored.Timeline == h.Current {
		return true, nil
	}
	next := home{Timeline: h.Current, Places: map[string]string{}, Copy: h.stored.Copy}
	maps.Copy(next.Places, h.stored.Places)
	next.Places[master] = place
	err = r.putHome(ctx, h, next)
	return err == nil, err
}

// ClaimBucket records that the cluster is no copy, and that a notice of one, unless that is zero, needs no more attention.
func (r *Registry) ClaimBucket(ctx context.Context, h Home, copied timeline.ID) error {
	next := h.stored
	if !h.Owns { // The masters note their new places themselves.
		next.Places = nil
	}
	next.Timeline = h.Current
	if copied != 0 {
		next.Copy = copied
	}
	return r.putHome(ctx, h, next)
}

func (r *Registry) putHome(ctx context.Context, old Home, next home) error {
	revision, err := r.kv.Txn(ctx, old.unchanged, put(keyspace.HomeKey, next))
	if err == nil && revision == 0 {
		err = errs.New(errs.Busy, "another master has just noted its place")
	}
	return err
}
