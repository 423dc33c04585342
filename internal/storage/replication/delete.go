package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const deleteBatch = 16

// ErrLeftOver says that some nodes have failed to delete their copies. The others have deleted theirs.
var ErrLeftOver = errors.New("some copies are left over")

// Listing is the sorted files in a span that pass its sieve, and of which a node within reach has a copy.
type Listing struct {
	Files []ids.File // In order, unless they are in the bucket.
	Sizes map[ids.File]int64

	// These count one copy of each file, whether it has passed or not.
	Count int
	Bytes int64

	// Partial, unless it is nil, says which node may have more.
	Partial error
}

// List asks the nodes, or the bucket.
func (rm *Manager) List(ctx context.Context, span Span) (l Listing, err error) {
	if bucket, _ := rm.files.Bucket(); span.InBucket() {
		rm.mu.Lock()
		damaged := maps.Clone(rm.damagedInBucket)
		rm.mu.Unlock()
		l.Sizes, err = bucket.List(ctx, span.First, span.Last, func(f ids.File, bytes int64) bool {
			l.Count, l.Bytes = l.Count+1, l.Bytes+bytes
			return damaged[f] || !span.Sieve.of(f.Volume).filter.Has(storerpc.Hash(f, bytes))
		})
		l.Files = slices.Collect(maps.Keys(l.Sizes))
		return l, err
	}
	s := rm.collectUsage(ctx)
	volumes := span.of(s.view)
	found := make([]map[ids.File]int64, len(volumes))
	failures := make([]error, len(volumes))
	parallel.Each(maxCalls, volumes, func(i int, v files.Volume) {
		all := rm.compile(ctx, s, v, storerpc.ListRequest{Pages: storerpc.AllPages(), Except: span.Sieve.of(v.ID).filter})
		found[i], failures[i] = all.sorted(), firstSilent(all.nodes, func(n int) error { return all.listings[n].err })
	})
	l.Sizes, l.Partial = map[ids.File]int64{}, cmp.Or(s.silent(), cmp.Or(failures...))
	for i, inVolume := range found {
		maps.Copy(l.Sizes, inVolume)
		l.Files = append(l.Files, slices.SortedFunc(maps.Keys(inVolume), func(a, b ids.File) int {
			return cmp.Or(cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Seq, b.Seq))
		})...)
		if id := volumes[i].ID; !span.ListsAll(id) {
			l.Count, l.Bytes = l.Count+s.volumes[id].files, l.Bytes+s.volumes[id].bytes
			continue
		}
		for _, size := range inVolume {
			l.Count, l.Bytes = l.Count+1, l.Bytes+size
		}
	}
	return l, ctx.Err()
}

// firstSilent names a node that has not listed its files. Only a person can say that it has none which matter.
func firstSilent(nodes []*files.Node, failure func(i int) error) error {
	for i, n := range nodes {
		if err := failure(i); err != nil && !n.Forgotten() {
			return errs.New(errs.Unreachable, "the storage node %s has not listed its files (%w): start it, or destroy its disk and run tern forget-store", n.Name, err)
		}
	}
	return nil
}

func (s *usageReport) silent() error {
	return firstSilent(s.view.Nodes, func(i int) error {
		if s.usage[s.view.Nodes[i].Name] == nil {
			return errDown
		}
		return nil
	})
}

// LacksSegments succeeds if no storage node has a segment that passes a test.
func (rm *Manager) LacksSegments(ctx context.Context, unwanted func(storefmt.Name) bool) error {
	nodes := rm.files.View().Nodes
	listings := parallel.Map(maxCalls, nodes, func(n *files.Node) listing { return rm.list(ctx, n, storerpc.ListRequest{}) })
	for _, l := range listings {
		for name := range l.entries {
			if name.Segment && unwanted(name) {
				return errs.New(errs.Busy, "the log of incarnation %d still has records from before it", name.File.Writer)
			}
		}
	}
	return firstSilent(nodes, func(i int) error { return listings[i].err })
}

// Delete removes sorted files from the nodes that answer. A copy that it misses turns
// up in a later List. The files must be of one span.
func (rm *Manager) Delete(ctx context.Context, doomed []ids.File) error {
	if bucket, _ := rm.files.Bucket(); len(doomed) > 0 && doomed[0].Volume.InBucket() {
		if err := rm.files.BeforeDelete(ctx); err != nil {
			return err
		}
		return bucket.Delete(ctx, doomed)
	}
	s, view := rm.latest.Load(), rm.files.View()
	set, names := map[ids.File]bool{}, map[*files.Node][]storefmt.Name{}
	for _, f := range doomed {
		set[f] = true
		if volume, ok := view.Volume(f.Volume); ok {
			for _, n := range s.nodesOf(volume) {
				names[n] = append(names[n], storefmt.Sorted(f))
			}
		}
	}
	rm.doomed.Store(&set)
	return rm.deleteFrom(ctx, names, nil)
}

// deleteFrom takes a nil spareIn for files that nothing will ever need again.
func (rm *Manager) deleteFrom(ctx context.Context, names map[*files.Node][]storefmt.Name, spareIn *registry.Volume) error {
	if len(names) == 0 {
		return nil
	}
	if held, err := rm.term.DeletesHeld(ctx); held != "" || err != nil {
		return err
	}
	if err := rm.files.BeforeDelete(ctx); err != nil {
		return err
	}
	s, failures := rm.latest.Load(), make([]error, len(names))
	parallel.Each(maxCalls, slices.Collect(maps.Keys(names)), func(i int, n *files.Node) {
		for batch := range slices.Chunk(names[n], deleteBatch) {
			if n.Running() && s.usage[n.Name] != nil {
				ctx, cancel := rm.whileRunning(ctx, n, callTimeout)
				_, err := storerpc.Delete.Call(ctx, rm.files.Pool(), n.Addr, &storerpc.DeleteRequest{To: n.To, Names: batch, SpareIn: spareIn})
				silent := ctx.Err() != nil || errs.Is(err, errs.Unreachable)
				cancel()
				failures[i] = cmp.Or(err, failures[i])
				if silent {
					return
				}
			}
		}
	})
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("%w: %w", ErrLeftOver, err)
	}
	return nil
}

// SweepSegments deletes the segment files that the registry does not list and never will.
//
// A file is created before it is registered, so being unlisted is not enough. But a
// writer that is no longer alive registers nothing, and a live one registers its
// segments in order of Seq. Both facts stay true, so a late delete does no harm.
func (rm *Manager) SweepSegments(ctx context.Context) error {
	// The order matters. A writer joined before its files were listed, and it
	// registered its last segment before it was seen to be dead.
	s := rm.collectUsage(ctx)
	listings := make([]listing, len(s.view.Nodes))
	parallel.Each(maxCalls, s.view.Nodes, func(i int, n *files.Node) {
		if s.usage[n.Name] != nil {
			listings[i] = rm.list(ctx, n, storerpc.ListRequest{})
		}
	})
	incarnations, err := rm.term.Incarnations(ctx)
	if err != nil {
		return err
	}
	segments, err := rm.term.AllSegments(ctx)
	if err != nil {
		return err
	}
	alive, listed, latest := map[ids.Incarnation]bool{}, map[storefmt.Name]bool{}, map[ids.Log]uint64{}
	for _, incarnation := range incarnations {
		alive[incarnation.ID] = incarnation.Fate == registry.Alive
	}
	for _, seg := range segments {
		name := storefmt.Segment(seg.File, seg.Group)
		listed[name], latest[name.Log()] = true, max(latest[name.Log()], seg.File.Seq)
	}
	garbage := map[*files.Node][]storefmt.Name{}
	for i, n := range s.view.Nodes {
		for name := range listings[i].entries {
			if name.Segment && !listed[name] && (!alive[name.File.Writer] || name.File.Seq < latest[name.Log()]) {
				garbage[n] = append(garbage[n], name)
			}
		}
	}
	if err := rm.sweepTails(ctx, s, listed, garbage); err != nil {
		return err
	}
	return rm.deleteFrom(ctx, garbage, nil)
}
