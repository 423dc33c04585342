package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// listsAtOnce bounds the calls of one search for later segments.
const listsAtOnce = 32

// AdoptLater is for the same incarnations as ForgetDeleted, and comes between that and Seal. It records the
// segments that the writer began after the last that the records have, and returns how many there were.
//
// A segment gets its first record only once its roll has been sent, and from then on has every record that is acknowledged:
// see switchTo. So each one with a record is the next of its log, whether or not that roll landed.
func AdoptLater(ctx context.Context, reg *registry.Registry, fc *files.Client, incarnation ids.Incarnation) (adopted int, _ error) {
	if err := requireDead(ctx, reg, incarnation); err != nil {
		return 0, err
	}
	found, err := findSegments(ctx, fc, incarnation)
	if err != nil {
		return 0, err
	}
	var failures [ids.TabletGroups]error // A person who gives up the end of one log must not lose the other's.
	for _, seg := range found {
		group := seg.name.Log().Group
		if int(group) >= len(failures) || failures[group] != nil {
			continue
		}
		done, err := adopt(ctx, reg, fc, seg)
		if err != nil {
			failures[group] = fmt.Errorf("adopting segment %v: %w", seg.name, err)
		}
		if done {
			adopted++
		}
	}
	return adopted, errors.Join(failures[:]...)
}

// foundSegment is a file, and the nodes that have bytes of it, if any.
type foundSegment struct {
	name  storefmt.Name
	nodes []*files.Node
}

// findSegments returns a writer's segments in order of Seq. Like a seal, it goes on without a node that stays
// away, but not without two of one volume, until they are declared lost: they may have the only copies of a segment.
func findSegments(ctx context.Context, fc *files.Client, writer ids.Incarnation) ([]foundSegment, error) {
	view := fc.View()
	nodes := view.Nodes
	entries, failures := make([][]storerpc.Entry, len(nodes)), make([]error, len(nodes))
	parallel.Each(listsAtOnce, nodes, func(i int, n *files.Node) {
		ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
		defer cancel()
		reply, err := storerpc.List.Call(ctx, fc.Pool(), n.Addr, &storerpc.ListRequest{To: n.To})
		if err == nil {
			entries[i] = reply.Entries
		} else {
			failures[i] = fmt.Errorf("looking for later segments on %q: %w", n.Name, err)
		}
	})
	if ctx.Err() == nil {
		files.NoteAnswers(nodes, func(n *files.Node) bool { return failures[slices.Index(nodes, n)] == nil })
	}
	needed := lackingAQuorum(view, failures)
	var found []foundSegment
	for i, n := range nodes {
		if n.Lost() || n.OutOfReach() >= absentAfter && !needed[n] {
			failures[i] = nil
		}
		for _, e := range entries[i] {
			if e.Name.File.Writer != writer {
				continue
			}
			at := slices.IndexFunc(found, func(f foundSegment) bool { return f.name == e.Name })
			if at < 0 {
				at, found = len(found), append(found, foundSegment{name: e.Name})
			}
			if e.Bytes > 0 {
				found[at].nodes = append(found[at].nodes, n)
			}
		}
	}
	slices.SortFunc(found, func(a, b foundSegment) int { return cmp.Compare(a.name.File.Seq, b.name.File.Seq) })
	return found, errors.Join(failures...)
}

// lackingAQuorum returns the members of each volume of which fewer than two have answered. failures is in the order of the view's nodes.
func lackingAQuorum(view *files.View, failures []error) map[*files.Node]bool {
	answered, members := map[*files.Node]bool{}, map[*files.Node]bool{}
	for i, n := range view.Nodes {
		answered[n] = failures[i] == nil
	}
	for _, volume := range view.Volumes {
		heard := 0
		for _, n := range volume.Nodes {
			if answered[n] {
				heard++
			}
		}
		for _, n := range volume.Nodes {
			members[n] = members[n] || heard < registry.Quorum
		}
	}
	return members
}

// adopt records a segment as the open one of its log, if it is later than the last.
func adopt(ctx context.Context, reg *registry.Registry, fc *files.Client, found foundSegment) (adopted bool, _ error) {
	log := found.name.Log()
	head, err := reg.Head(ctx, log)
	if err != nil || found.name.File.Seq <= head {
		return false, err
	}
	segments, err := Segments(ctx, reg, log)
	if err != nil {
		return false, err
	}
	volume, known := fc.View().Volume(found.name.File.Volume)
	switch {
	case !known: // Nothing could read it.
		return false, nil
	case len(segments) > 0 && segments[len(segments)-1].Closed: // A seal has ended the log.
		return false, nil
	case len(segments) == 0 && head != 0 && log.Group == ids.CatalogGroup: // After a gap, its rows would not fit the older ones.
		return false, nil
	}
	next := Segment{File: found.name.File, Group: log.Group}
	if next.First, err = found.first(ctx, fc); err != nil {
		return false, err
	}
	for i, n := range volume.Nodes {
		// No run has the writer's ID. So a node that has started since is no witness, and a disk that has gone back since counts as lost.
		next.Holders[i] = registry.Holder{Name: n.Name, Disk: n.Disk, Run: min(n.Run, registry.Run(log.Writer))}
	}
	if next.First == 0 {
		return adoptInDoubt(ctx, reg, fc, head, segments, next)
	}
	var closed *Segment
	if len(segments) > 0 {
		closed = &segments[len(segments)-1]
		fits, damaged, err := closeBefore(ctx, fc, closed, next.First)
		if err == nil && !fits && !damaged && next.First > closed.First && log.Group != ids.CatalogGroup {
			closed = nil
			fits, err = forgetIfTrimmed(ctx, reg, fc, segments)
		}
		if err != nil || !fits {
			return false, err
		}
	}
	err = reg.AdoptSegment(ctx, head, closed, next)
	return err == nil, err
}

// adoptInDoubt is adopt for a segment of which no copy has a sound first header. Usually it never had a record, and is passed over.
// If its first record may have been acknowledged, it is recorded as beginning where the log ends, so that Seal refuses to guess.
func adoptInDoubt(ctx context.Context, reg *registry.Registry, fc *files.Client, head uint64, segments []Segment, next Segment) (adopted bool, _ error) {
	next.First = 1
	own, err := examine(ctx, fc, next)
	if err != nil {
		return false, err
	}
	switch first, err := own.present.first(ctx, fc); {
	case err != nil:
		return false, err
	case first != 0:
		return false, errs.New(errs.Busy, "a sound copy has just turned up")
	case !own.lost:
		return false, nil
	case own.awaited != nil: // Its copy may be sound, and would not fit the position that is chosen here.
		return false, errs.New(errs.Unreachable, "its first record is damaged: bring back storage node %q, or run tern forget-store on it", own.awaited.Name)
	}
	var closed *Segment
	if len(segments) > 0 {
		closed = &segments[len(segments)-1]
		before, err := examine(ctx, fc, *closed)
		if err != nil || before.lost { // Then the log is in doubt from there on.
			return false, err
		}
		closed.Closed, closed.Last, closed.Bytes = true, before.Last, before.Bytes
		next.First = before.Last + 1
	}
	err = reg.AdoptSegment(ctx, head, closed, next)
	return err == nil, err
}

// replicaEnds is where the copies of an open segment stop.
type replicaEnds struct {
	storefmt.End
	present foundSegment
	lost    bool        // Some copy is harmed there, and two may have had the next record. Seal would refuse that end.
	awaited *files.Node // Nil, or a holder that is away and has not been declared lost.
}

// examine judges a segment as Seal does, but changes no copy of it.
func examine(ctx context.Context, fc *files.Client, seg Segment) (e replicaEnds, _ error) {
	s := sealer{files: fc, segment: seg, name: storefmt.Segment(seg.File, seg.Group)}
	heard, err := s.fenceAll(ctx)
	if err != nil {
		return e, err
	}
	e.present.name = s.name
	var sources []replicaReport
	for _, t := range heard {
		switch {
		case t.err == nil:
			sources = append(sources, t)
			if !t.missing {
				e.present.nodes = append(e.present.nodes, t.node)
			}
		case t.unused:
		case !t.absent:
			return e, t.err
		case !t.node.Lost():
			e.awaited = t.node
		}
	}
	if e.End, err = s.readCopies(ctx, sources); err != nil {
		return e, err
	}
	losses, harms := countLosses(heard[:registry.Copies], sources, registry.Progress{}, e.End)
	e.lost = losses >= registry.Quorum && harms != ""
	return e, nil
}

// forgetIfTrimmed removes the segments that come before a gap in their log, if a trim has made that. Trims go in order, so these are
// then leftovers. Two nodes had what is missing, so it was trimmed unless two of one volume may have lost data since the log began.
func forgetIfTrimmed(ctx context.Context, reg *registry.Registry, fc *files.Client, segments []Segment) (trimmed bool, _ error) {
	stores, err := reg.Stores(ctx)
	if err != nil {
		return false, err
	}
	intact := map[string]bool{}
	for _, s := range stores {
		intact[s.Name] = !s.Lost && s.IntactSince <= registry.Run(segments[0].File.Writer)
	}
	for _, volume := range fc.View().Volumes {
		sound := slices.DeleteFunc(volume.Nodes[:], func(n *files.Node) bool { return !intact[n.Name] || n.OutOfReach() >= absentAfter })
		if len(sound) < registry.Quorum {
			return false, nil
		}
	}
	for _, seg := range segments {
		if err := reg.ForgetDeletedSegment(ctx, seg); err != nil {
			return false, err
		}
	}
	return true, nil
}

// first returns the position of the segment's first record, or zero if no copy has a sound header.
func (f foundSegment) first(ctx context.Context, fc *files.Client) (position ids.Position, failures error) {
	for _, n := range f.nodes {
		sound := false
		err := storerpc.Fetch(ctx, fc.Pool(), n.Node, f.name, 0, storefmt.HeaderBytes, func(b []byte) {
			position, sound = storefmt.PositionOf(b, f.name.Log())
		})
		if sound {
			return position, nil
		}
		if !errs.Is(err, errs.NotFound) { // A node may list a file that it was deleting.
			failures = errors.Join(failures, err)
		}
	}
	return 0, failures
}

var errFarEnough = errors.New("the next segment has the rest")

// closeBefore ends an open segment just before a position. It reports false if its copies do not go so far,
// and then whether they stop at damage, which no trim explains.
func closeBefore(ctx context.Context, fc *files.Client, seg *Segment, next ids.Position) (fits, damaged bool, _ error) {
	open := *seg
	seg.Closed, seg.Last, seg.Bytes = true, seg.First-1, 0
	if next <= seg.First {
		return next == seg.First, false, nil
	}
	copies, err := fc.SegmentReaders(ctx, *seg)
	if err != nil {
		return false, false, err
	}
	log := ids.Log{Writer: seg.File.Writer, Group: seg.Group}
	// The first reader takes only whole ranges, and the length is not known.
	merge := storefmt.NewMerge(log, seg.First, storefmt.NoLimit, copies[1:]...)
	end, err := merge.Run(func(_ storefmt.Record, end storefmt.End, _ int) error {
		if end.Last+1 == next {
			return errFarEnough
		}
		return nil
	})
	switch {
	case errors.Is(err, errFarEnough):
		seg.Last, seg.Bytes = end.Last, end.Bytes
		return true, false, nil
	case err != nil:
		return false, false, err
	case merge.DamagedTails() != 0 || errs.Is(merge.CheckTail(), errs.Corrupt):
		return false, true, nil
	}
	e, err := examine(ctx, fc, open) // Only the high-water marks show that copies were cut short.
	return false, e.lost, err
}
