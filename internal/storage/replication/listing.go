package replication

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// pageFiles is about how many files a node lists in one call, which is 2 MB.
	pageFiles = 1 << 16
	// callTimeout lets a node list those, or delete deleteBatch files.
	callTimeout = 10 * time.Second
	// copyTimeout lets a slow node wait its turn and then read the largest file.
	copyTimeout = 30 * time.Minute
)

// volumeListing is what the nodes say that they have of one volume.
type volumeListing struct {
	nodes    []*files.Node // The members come first.
	listings []listing     // One for each node.
	// lacksOpen says of each member whether refillOpenSegments has failed for it.
	lacksOpen [registry.Copies]bool
}

// listing is what one node holds, unless err is set.
type listing struct {
	entries map[storefmt.Name]storerpc.Entry
	err     error
}

func (rm *Manager) list(ctx context.Context, n *files.Node, volume ids.Volume) listing {
	if !n.Running() {
		return listing{err: errDown}
	}
	count := rm.latest.Load().volumes[volume].files
	entries, pages := make(map[storefmt.Name]storerpc.Entry, count), uint64(count/pageFiles+1)
	for page := range pages {
		ctx, cancel := rm.whileRunning(ctx, n, callTimeout)
		reply, err := storerpc.List.Call(ctx, rm.files.Pool(), n.Addr, &storerpc.ListRequest{To: n.To, Volume: volume, InParts: true, Page: page, Pages: pages})
		if cancel(); err != nil {
			return listing{err: err}
		}
		for _, part := range append(reply.More, reply.Entries) {
			for _, e := range part {
				entries[e.Name] = e
			}
		}
	}
	return listing{entries: entries}
}

// compile does not wait again for a node that was silent when usage was collected.
func (rm *Manager) compile(ctx context.Context, s *usageReport, v files.Volume) *volumeListing {
	vl := &volumeListing{nodes: s.nodesOf(v)}
	vl.listings = make([]listing, len(vl.nodes))
	parallel.Each(maxCalls, vl.nodes, func(i int, n *files.Node) {
		if vl.listings[i].err = errDown; s.usage[n.Name] != nil {
			vl.listings[i] = rm.list(ctx, n, v.ID)
		}
	})
	return vl
}

// sorted returns the sorted files of which some node has a finished copy, and their sizes.
func (vl *volumeListing) sorted() map[ids.File]int64 {
	found := map[ids.File]int64{}
	for _, l := range vl.listings {
		for name, e := range l.entries {
			if !name.Segment && !e.Writing {
				found[name.File] = max(found[name.File], e.Bytes)
			}
		}
	}
	return found
}

// present returns the sorted files of which some node has a copy, finished or not.
func (vl *volumeListing) present() []ids.File {
	found := map[ids.File]bool{}
	for _, l := range vl.listings {
		for name := range l.entries {
			if !name.Segment {
				found[name.File] = true
			}
		}
	}
	return slices.Collect(maps.Keys(found))
}

// segments returns, by volume, those that may have records. They must be read before the volume is listed.
func (rm *Manager) segments(ctx context.Context) (map[ids.Volume][]registry.Segment, error) {
	all, err := rm.term.AllSegments(ctx)
	byVolume := map[ids.Volume][]registry.Segment{}
	for _, seg := range all {
		if mayHaveRecords(seg) {
			byVolume[seg.File.Volume] = append(byVolume[seg.File.Volume], seg)
		}
	}
	return byVolume, err
}

func mayHaveRecords(seg registry.Segment) bool { return !seg.Closed || seg.Bytes > 0 }
