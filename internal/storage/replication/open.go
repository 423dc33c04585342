package replication

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// An open segment has no recorded end, and stays on the nodes that it began on. Each
// of those knows how much it has synced, and can check and mend its copy that far.

// scrubOpenEvery is longer than a busy log keeps a segment open. An idle one may keep
// it for months, as the only home of its last writes.
const scrubOpenEvery = 30 * time.Second

func (rm *Manager) openSegments(ctx context.Context, span Span) ([]registry.Segment, error) {
	all, err := rm.term.AllSegments(ctx)
	return slices.DeleteFunc(all, func(seg registry.Segment) bool { return seg.Closed || !span.Contains(seg.File) }), err
}

// scrubOpen checks the segments that have stayed open since its last pass.
func (rm *Manager) scrubOpen(ctx context.Context) {
	for seen := map[ids.File]bool{}; backoff.Sleep(ctx, scrubOpenEvery) == nil; {
		open, _ := rm.openSegments(ctx, Everything()) // Or else the next pass but one does.
		before := seen
		seen = map[ids.File]bool{}
		for _, seg := range open {
			if seen[seg.File] = true; before[seg.File] {
				rm.checkOpen(ctx, rm.latest.Load(), seg)
			}
		}
	}
}

// checkOpen returns the problems of an open segment, having tried to mend the damage.
// A copy that is missing comes about once the writer has rolled.
func (rm *Manager) checkOpen(ctx context.Context, s *usageReport, seg registry.Segment) []Problem {
	holders, err := rm.files.Holders(ctx, seg)
	if err != nil {
		return []Problem{{File: storefmt.Segment(seg.File, seg.Group), Store: seg.Holders[0].Name, Fault: OutOfReach, Detail: err.Error()}}
	}
	subject := &subject{
		volumeListing: &volumeListing{nodes: holders[:], listings: make([]listing, len(holders))},
		name:          storefmt.Segment(seg.File, seg.Group), first: seg.First, bytes: storerpc.AsSynced,
		copies: make([]verdict, len(holders)),
	}
	for i, n := range holders {
		if s.usage[n.Name] == nil {
			subject.copies[i] = verdict{OutOfReach, errDown.Error()}
		}
	}
	rm.verify(ctx, subject)
	for i, n := range holders {
		if subject.copies[i].fault == Damaged {
			_, err := rm.mend(ctx, subject, n, holders[:])
			rm.log.Warn("a copy of an open log segment was damaged", "file", subject.name, "store", n.Name, "mended", err == nil)
		}
	}
	return subject.problems()
}
