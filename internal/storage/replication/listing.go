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
	// callFiles is about how many files a node lists in one call, which is 2 MB.
	callFiles = 1 << 16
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
	// alike counts the sorted files that were left out since all members that answered have them, sound, and no other node.
	alike int
	// deferred counts copies that members lack on pages that were left for a later round. Unless it is zero, no file is known to be whole.
	deferred int
}

// listing is what one node holds, unless err is set.
type listing struct {
	entries map[storefmt.Name]storerpc.Entry
	sums    []storerpc.PageSum
	err     error
}

// list fills in the request's addressee. It makes several calls if the answer may be long.
func (rm *Manager) list(ctx context.Context, n *files.Node, r storerpc.ListRequest) listing {
	if !n.Running() {
		return listing{err: errDown}
	}
	l := listing{entries: map[storefmt.Name]storerpc.Entry{}}
	perCall := max(storerpc.Pages*callFiles/(rm.latest.Load().volumes[r.Volume].files+1), 1)
	r.To, r.InParts = n.To, true
	for rest := r.Pages; ; {
		r.Pages, rest = rest[:min(perCall, len(rest))], rest[min(perCall, len(rest)):]
		ctx, cancel := rm.whileRunning(ctx, n, callTimeout)
		reply, err := storerpc.List.Call(ctx, rm.files.Pool(), n.Addr, &r)
		if cancel(); err != nil {
			return listing{err: err}
		}
		for _, part := range append(reply.More, reply.Entries) {
			for _, e := range part {
				l.entries[e.Name] = e
			}
		}
		if l.sums = reply.Sums; len(rest) == 0 {
			return l
		}
	}
}

// compile asks all nodes that may have a volume's files. It does not wait again for one that was silent when usage was collected.
func (rm *Manager) compile(ctx context.Context, s *usageReport, v files.Volume, r storerpc.ListRequest) *volumeListing {
	vl := &volumeListing{nodes: s.nodesOf(v)}
	vl.listings = make([]listing, len(vl.nodes))
	for i, n := range vl.nodes {
		if s.usage[n.Name] == nil {
			vl.listings[i].err = errDown
		}
	}
	r.Volume = v.ID
	rm.relist(ctx, vl, r)
	return vl
}

// relist replaces the listings that have not failed.
func (rm *Manager) relist(ctx context.Context, vl *volumeListing, r storerpc.ListRequest) {
	parallel.Each(maxCalls, vl.nodes, func(i int, n *files.Node) {
		if vl.listings[i].err == nil {
			vl.listings[i] = rm.list(ctx, n, r)
		}
	})
}

func (rm *Manager) compileAll(ctx context.Context, s *usageReport, v files.Volume) *volumeListing {
	return rm.compile(ctx, s, v, storerpc.ListRequest{Pages: storerpc.AllPages()})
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
