package replication

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
)

// Listings cannot show that a file is only on a node that is away. The catalog can, so the collector says what it needs.

// awaitedFormer returns the former members whose confirmed folders could not be listed, unless a person has given them up,
// or the members have a sound copy of every segment and of every file that the collector has found to be needed.
func (rm *Manager) awaitedFormer(ctx context.Context, usage *usageReport, vl *volumeListing, v files.Volume, segments []registry.Segment) []*files.Node {
	unlisted := slices.DeleteFunc(slices.Clone(v.Former), func(n *files.Node) bool {
		return vl.listings[slices.Index(vl.nodes, n)].err == nil && !n.Unconfirmed() || n.Forgotten()
	})
	rm.mu.Lock()
	needs := rm.needs[v.ID]
	rm.mu.Unlock()
	if len(unlisted) == 0 || needs == nil || needs.members != v.Record().Stores {
		return unlisted
	}
	if vl.alike > 0 { // That members agree does not show what they have.
		vl = rm.compileAll(ctx, usage, v)
	}
	lacked := maps.Clone(needs.files)
	for _, s := range vl.subjects(vl.present(), segments) {
		if s.soundOn(v.Nodes[:]) > 0 {
			delete(lacked, s.name.File)
		} else if s.name.Segment {
			return unlisted
		}
	}
	if len(lacked) > 0 {
		return unlisted
	}
	return nil
}

// volumeNeeds is the sorted files of a volume that tablets and backups needed while it had some members.
type volumeNeeds struct {
	members [registry.Copies]string
	files   map[ids.File]bool
}

// NoteNeeded is given all files in the unsifted volumes of a span that a survey of the catalog has found to be needed, and a view from before the survey.
// It remembers those of the volumes that have former members.
func (rm *Manager) NoteNeeded(before *files.View, span Span, needed iter.Seq[ids.File]) {
	found := map[ids.Volume]*volumeNeeds{}
	for _, v := range span.of(before) {
		if len(v.Former) > 0 && span.ListsAll(v.ID) {
			found[v.ID] = &volumeNeeds{members: v.Record().Stores, files: map[ids.File]bool{}}
		}
	}
	for f := range needed {
		if needs := found[f.Volume]; needs != nil {
			needs.files[f] = true
		}
	}
	rm.mu.Lock()
	defer rm.mu.Unlock()
	maps.DeleteFunc(rm.needs, func(id ids.Volume, _ *volumeNeeds) bool { return span.Contains(ids.File{Volume: id}) })
	maps.Copy(rm.needs, found)
}
