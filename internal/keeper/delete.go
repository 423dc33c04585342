package keeper

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/files"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/stored"
	"github.com/terntables/tern/internal/storerpc"
)

const (
	// callTimeout lets a node list its files, or delete deleteBatch of them.
	callTimeout = 10 * time.Second
	deleteBatch = 16
)

// listing is what one node holds, unless err is set.
type listing struct {
	entries map[stored.Name]storerpc.Entry
	err     error
}

func (k *Keeper) listAll(ctx context.Context, nodes []*files.Node) map[*files.Node]listing {
	listings := make([]listing, len(nodes))
	inParallel(nodes, func(i int, n *files.Node) { listings[i].entries, listings[i].err = k.listOne(ctx, n) })
	byNode := map[*files.Node]listing{}
	for i, n := range nodes {
		byNode[n] = listings[i]
	}
	return byNode
}

func (k *Keeper) listOne(ctx context.Context, n *files.Node) (map[stored.Name]storerpc.Entry, error) {
	if !n.Running() {
		return nil, errs.New(errs.Unreachable, "it is not running")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := storerpc.List.Call(ctx, k.pool, n.Addr, &n.To)
	if err != nil {
		return nil, err
	}
	entries := make(map[stored.Name]storerpc.Entry, len(reply.Entries))
	for _, e := range reply.Entries {
		entries[e.Name] = e
	}
	return entries, nil
}

// List returns, in order, the sorted files of which a node within reach has a copy.
func (k *Keeper) List(ctx context.Context) ([]ids.File, error) {
	found := map[ids.File]bool{}
	for _, l := range k.listAll(ctx, k.files.View().Nodes) {
		for name, e := range l.entries {
			if !name.Segment && !e.Writing {
				found[name.File] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(found), func(a, b ids.File) int {
		return cmp.Or(cmp.Compare(a.Volume, b.Volume), cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Seq, b.Seq))
	}), ctx.Err()
}

// Delete removes sorted files from the nodes that are running. A copy that it misses
// turns up in a later List.
func (k *Keeper) Delete(ctx context.Context, doomed []ids.File) error {
	k.noteDeleted(doomed)
	view, names := k.files.View(), map[*files.Node][]stored.Name{}
	for _, f := range doomed {
		if volume, ok := view.Volume(f.Volume); ok {
			for _, n := range volume.Nodes {
				names[n] = append(names[n], stored.Sorted(f))
			}
		}
	}
	return k.deleteFrom(ctx, names)
}

func (k *Keeper) deleteFrom(ctx context.Context, names map[*files.Node][]stored.Name) error {
	failures := make([]error, len(names))
	inParallel(slices.Collect(maps.Keys(names)), func(i int, n *files.Node) {
		for batch := range slices.Chunk(names[n], deleteBatch) {
			if n.Running() && failures[i] == nil {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				_, failures[i] = storerpc.Delete.Call(ctx, k.pool, n.Addr, &storerpc.DeleteRequest{To: n.To, Names: batch})
				cancel()
			}
		}
	})
	return errors.Join(failures...)
}

// SweepSegments deletes the segment files that the registry does not list and never will.
//
// A file is created before it is registered, so being unlisted is not enough. But a
// writer that is no longer alive registers nothing, and a live one registers its
// segments in order of Seq. Both facts stay true, so a late delete does no harm.
func (k *Keeper) SweepSegments(ctx context.Context) error {
	// The order matters. A writer joined before its files were listed, and it
	// registered its last segment before it was seen to be dead.
	listings := k.listAll(ctx, k.files.View().Nodes)
	incarnations, err := k.term.Incarnations(ctx)
	if err != nil {
		return err
	}
	segments, err := k.term.AllSegments(ctx)
	if err != nil {
		return err
	}
	alive, listed, latest := map[ids.Incarnation]bool{}, map[stored.Name]bool{}, map[ids.Log]uint64{}
	for _, incarnation := range incarnations {
		alive[incarnation.ID] = incarnation.Fate == registry.Alive
	}
	for _, seg := range segments {
		name := stored.Segment(seg.File, seg.Lane)
		listed[name], latest[name.Log()] = true, max(latest[name.Log()], seg.File.Seq)
	}
	garbage := map[*files.Node][]stored.Name{}
	for n, l := range listings {
		for name := range l.entries {
			if name.Segment && !listed[name] && (!alive[name.File.Writer] || name.File.Seq < latest[name.Log()]) {
				garbage[n] = append(garbage[n], name)
			}
		}
	}
	return k.deleteFrom(ctx, garbage)
}
