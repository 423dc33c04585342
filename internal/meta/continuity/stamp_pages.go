package continuity

// The stamp's value lists only the latest writers, and a storage node may be away for any time. So before the list forgets a stamp,
// a copy of it is filed as the next page. Each storage node pins the page that is being filled, and takes no stamp that is more
// than one page ahead of its pin. Those two pages are kept for it, and show whether the records have had its stamp. Others are deleted.

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

// stampPage is the list of stamps as it was at a revision.
type stampPage struct {
	Generation uint64 // Revisions of different ones cannot be compared.
	Revision   int64
	Stamps     timeline.Quiet
}

type pin struct {
	Generation uint64
	Page       uint64
}

// pinned is what a storage node knows to be in the records.
type pinned struct {
	in    timeline.ID
	page  uint64
	stamp int64 // The latest that the node has found on that page.
}

// allows reports whether the node may take a stamp of a timeline.
func (p pinned) allows(in timeline.ID, stamps timeline.Quiet) bool {
	return stamps.Page <= 1 || p.in == in && stamps.Page <= p.page+1
}

// pinOf returns zero for a node that has pinned nothing in the generation.
func (r records) pinOf(ctx context.Context, node string, generation uint64) (page uint64, _ kv.Revision, _ error) {
	p, revision, err := keyspace.Get[pin](kv.Unchecked(ctx), r.kv, keyspace.PinsPrefix+node)
	if p.Generation != generation {
		return 0, revision, err
	}
	return p.Page, revision, err
}

// pin moves a storage node's pin to the page that the masters are filling. The records must hold all that the node has seen.
// It fails only if the node may not take their stamp.
func (f *Follower) pin(ctx context.Context, s *followerState, masters registry.Identity) error {
	if s.pinned.in != masters.Current {
		s.pinned = pinned{in: masters.Current}
	}
	want := masters.Quiet.Page
	if !f.Votes || s.pinned.page == want {
		s.pinned.stamp = int64(masters.Stamp)
		return nil
	}
	key := keyspace.PinsPrefix + f.Name
	page, revision, err := f.raw.pinOf(ctx, f.Name, masters.Generation)
	if err == nil && page != want {
		s.pinned.page = min(page, want) // The write may land unanswered.
		err = f.raw.movePin(kv.Unchecked(ctx), masters, kv.Unchanged{Key: key, Revision: revision}, want)
	}
	if err == nil {
		s.pinned.page, s.pinned.stamp = want, int64(masters.Stamp)
	} else if !s.pinned.allows(masters.Current, masters.Quiet) {
		return err
	}
	return nil
}

func (g *guard) CheckFor(ctx context.Context, node string, seen, stamp timeline.Position) error {
	r, ctx := g.follower.raw, kv.Unchecked(ctx)
	masters, err := r.identityFor(ctx, node, seen, false)
	if err != nil {
		return err
	}
	page, revision, err := r.pinOf(ctx, node, masters.Generation)
	switch {
	case err != nil:
		return err
	case masters.State != timeline.Confirmed || masters.Current != stamp.Timeline || !masters.Holds(seen) || !masters.Holds(stamp):
		return errs.New(errs.NotServing, "the masters' records do not continue what %s has seen", node)
	case masters.Quiet.Page < max(page, stamp.Quiet.Page): // The node counts on its pin, so no other may move it back.
		return errs.New(errs.Busy, "the count of pages of stamps has gone back")
	case masters.Quiet.Forgets(stamp):
		return errs.New(errs.Busy, "the stamp is too old to be checked")
	case stamp.Quiet.Page <= page:
		return nil
	}
	// No further than the stamp, which the records hold. The node may have taken a lost one since it answered.
	return r.movePin(ctx, masters, kv.Unchanged{Key: keyspace.PinsPrefix + node, Revision: revision}, stamp.Quiet.Page)
}

// movePin pins the page that the masters were filling, or the one before. The write may land late, or in records that have been restored
// meanwhile. So it requires that the last page to be filed is still the same.
func (r records) movePin(ctx context.Context, masters registry.Identity, old kv.Unchanged, page uint64) error {
	want := masters.Quiet
	turned, err := r.kv.Get(ctx, keyspace.TurnedKey)
	if err != nil {
		return err
	}
	conditions := []kv.Unchanged{masters.Unchanged, old, {Key: keyspace.TurnedKey, Revision: turned.Revision}}
	stamp, err := r.kv.Get(ctx, keyspace.StampKey) // It shows whether that was read in time.
	if err != nil {
		return err
	}
	if now := registry.QuietOf(stamp); now.Page == want.Page && now.Filed == want.Filed {
		if revision, err := r.kv.Txn(ctx, conditions, keyspace.Put(old.Key, pin{masters.Generation, page})); err != nil || revision != 0 {
			return err
		}
	}
	return errs.New(errs.Busy, "the masters' records have just changed")
}

// identityFor is Identity, with which Holds can also judge what a storage node has seen long ago.
func (r records) identityFor(ctx context.Context, node string, seen timeline.Position, unpinned bool) (registry.Identity, error) {
	i, err := r.Identity(ctx)
	if err != nil || seen.Mark == 0 || seen.Generation != i.Generation {
		return i, err
	}
	lost := i.Quiet.Excludes(seen) // The history keeps the lists of only a few timelines.
	if !lost && i.Quiet.Forgets(seen) {
		lost, err = r.pagesExclude(kv.Unchecked(ctx), i, node, seen, unpinned)
	}
	if lost {
		i.Lost = seen
	}
	return i, err
}

// pagesExclude reports whether the pages that are kept for a storage node show that the records never had its stamp.
func (r records) pagesExclude(ctx context.Context, i registry.Identity, node string, seen timeline.Position, unpinned bool) (bool, error) {
	first, _, err := r.pinOf(ctx, node, i.Generation)
	if err != nil {
		return false, err
	}
	for n := first; n <= first+1; n++ {
		page, revision, err := keyspace.Get[stampPage](ctx, r.kv, keyspace.Numbered(keyspace.PagesPrefix, n))
		switch {
		case err != nil || n >= i.Quiet.Page: // A page that is there all the same is from before an earlier version lost count.
			return false, err
		case revision == 0 || page.Generation != i.Generation:
			if n > first {
				return false, nil
			}
		case seen.Stamp <= page.Revision:
			return page.Stamps.Excludes(seen), nil
		}
	}
	// The node took so late a stamp only after it had moved its pin, and the records lack that. They may lack the node itself.
	store, err := r.Store(ctx, node)
	return !unpinned && (store.Pins || store.Name == ""), err
}

// dropPages deletes the pages that no storage node needs, when so many have been filed as of a revision. What it leaves goes the next time.
func (r records) dropPages(ctx context.Context, in registry.Identity, filed uint64, at kv.Revision) error {
	pages, _, err := r.kv.List(ctx, keyspace.PagesPrefix)
	if err != nil {
		return err
	}
	pins, err := keyspace.List[pin](ctx, r.kv, keyspace.PinsPrefix)
	if err != nil {
		return err
	}
	kept := map[string]bool{}
	// A node may be about to pin one of the latest.
	for _, p := range append(pins, pin{in.Generation, 0}, pin{in.Generation, max(filed, 2) - 2}) {
		if p.Generation == in.Generation {
			kept[keyspace.Numbered(keyspace.PagesPrefix, p.Page)], kept[keyspace.Numbered(keyspace.PagesPrefix, p.Page+1)] = true, true
		}
	}
	// Others may have filed more since.
	pages = slices.DeleteFunc(pages, func(e kv.Entry) bool { return kept[e.Key] || e.Revision > at })
	conditions := []kv.Unchanged{in.Unchanged}
	var ops []kv.Op
	for _, e := range pages[:min(len(pages), kv.MaxOps-1)] {
		conditions, ops = append(conditions, kv.Unchanged{Key: e.Key, Revision: e.Revision}), append(ops, kv.Op{Key: e.Key})
	}
	if len(ops) > 0 {
		_, err = r.kv.Txn(ctx, conditions, ops...)
	}
	return err
}
