package replication

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// An open segment has no recorded end, and stays on the nodes that it began on. Each
// of those knows how much it has synced, and can check and mend its copy that far.

// scrubOpenEvery is longer than a busy log keeps a segment open. An idle one may keep
// it for months, as the only home of its last writes.
const scrubOpenEvery = 30 * time.Second

// scrubOpen checks the segments that have stayed open since its last pass.
func (rm *Manager) scrubOpen(ctx context.Context) {
	for seen := map[ids.File]bool{}; backoff.Sleep(ctx, scrubOpenEvery) == nil; {
		segments, _ := rm.segments(ctx) // Or else the next pass but one does.
		before, usage := seen, rm.collectUsage(ctx)
		seen = map[ids.File]bool{}
		for _, v := range usage.view.Volumes {
			idle := slices.DeleteFunc(segments[v.ID], func(seg registry.Segment) bool {
				seen[seg.File] = true
				return seg.Closed || !before[seg.File]
			})
			if len(idle) == 0 {
				continue
			}
			for _, s := range rm.compile(ctx, usage, v, storerpc.ListRequest{}).subjects(nil, idle) {
				rm.verify(ctx, s)
				rm.mendOpen(ctx, s)
			}
		}
	}
}

// mendOpen tries to mend the damage that verify has found in an open segment.
// A copy that is missing comes about once the writer has rolled.
func (rm *Manager) mendOpen(ctx context.Context, s *subject) {
	for i, n := range s.nodes {
		if s.open() && s.copies[i].fault == Damaged {
			_, err := rm.mend(ctx, s, n, s.nodes)
			rm.log.Warn("a copy of an open log segment was damaged", "file", s.name, "store", n.Name, "mended", err == nil)
		}
	}
}
