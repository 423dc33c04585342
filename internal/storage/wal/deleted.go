package wal

import (
	"context"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// ForgetDeleted is for a dead incarnation whose records may be out of date, because a person has accepted a loss of
// the masters' records. Those may list segments that the writer had trimmed since, which no seal or replay could
// read. It removes them from the start of each log, and returns how many there were. It must come before Seal.
func ForgetDeleted(ctx context.Context, reg *registry.Registry, fc *files.Client, incarnation ids.Incarnation) (forgotten int, _ error) {
	if err := requireDead(ctx, reg, incarnation); err != nil {
		return 0, err
	}
	for group := range ids.TabletGroup(ids.TabletGroups) {
		segments, err := Segments(ctx, reg, ids.Log{Writer: incarnation, Group: group})
		if err != nil {
			return forgotten, err
		}
		for _, seg := range segments {
			s := sealer{files: fc, segment: seg, name: storefmt.Segment(seg.File, seg.Group)}
			deleted, err := s.deleted(ctx)
			if err != nil {
				return forgotten, fmt.Errorf("looking for segment %v: %w", s.name, err)
			}
			if !deleted {
				break
			}
			if err := reg.ForgetDeletedSegment(ctx, seg); err != nil {
				return forgotten, err
			}
			forgotten++
		}
	}
	return forgotten, nil
}

// deleted reports whether the segment's file is on no node within reach, and has left two disks that are
// intact. Two of its three holders had it, so it was deleted from at least one of those.
func (s *sealer) deleted(ctx context.Context) (bool, error) {
	heard, err := s.fenceAll(ctx)
	if err != nil {
		return false, err
	}
	if count(heard, func(t replicaReport) bool { return t.err == nil && !t.missing }) > 0 {
		return false, nil
	}
	volume, err := s.files.Volume(ctx, s.segment.File.Volume)
	if err != nil {
		return false, err
	}
	place := func(t replicaReport) int {
		return slices.IndexFunc(volume.Nodes[:], func(n *files.Node) bool { return n.Name == t.node.Name })
	}
	member := func(t replicaReport) bool { return place(t) >= 0 }
	// If the volume has moved, the holders lack the file for that reason, and only its members can tell.
	// A member on a disk that has yet to be refilled cannot.
	membersHeard := count(heard, func(t replicaReport) bool {
		return member(t) && t.err == nil && !volume.Record().StandsIn(place(t), t.node.Disk)
	}) >= registry.Quorum
	for _, t := range heard {
		if t.err != nil && (!t.unused && !t.absent || member(t) && !membersHeard) {
			return false, t.err
		}
	}
	if count(heard, func(t replicaReport) bool { return t.missing && !t.unused && !t.wentBack }) < registry.Quorum {
		return false, nil
	}
	if !membersHeard {
		return false, errs.New(errs.Unreachable, "most members of its volume are not on the disks that held their files: tern status names them")
	}
	return true, nil
}

// fenceAll returns what each of the segment's keepers says, its holders first.
func (s *sealer) fenceAll(ctx context.Context) ([]replicaReport, error) {
	nodes, err := s.files.Keepers(ctx, s.segment)
	if err != nil {
		return nil, err
	}
	heard := make([]replicaReport, len(nodes))
	for i, node := range nodes {
		heard[i].node = node
		if i < registry.Copies {
			heard[i].holder = s.segment.Holders[i]
		}
		heard[i].unused = heard[i].holder.Run == 0
	}
	return parallel.Map(len(heard), heard, func(t replicaReport) replicaReport { return s.fence(ctx, t) }), nil
}
