package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// callTimeout lets a node list a volume, or delete deleteBatch files.
	callTimeout = 10 * time.Second
	// copyTimeout lets a slow node wait its turn and then read the largest file.
	copyTimeout = 30 * time.Minute
)

// Fault is what is wrong with a copy.
type Fault string

// The faults of a copy. A sound one has none.
const (
	OutOfReach Fault = "out of reach"
	Missing    Fault = "missing"
	Short      Fault = "cut short"
	Damaged    Fault = "damaged"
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
	ctx, cancel := rm.whileRunning(ctx, n, callTimeout)
	defer cancel()
	reply, err := storerpc.List.Call(ctx, rm.files.Pool(), n.Addr, &storerpc.ListRequest{To: n.To, Volume: volume, InParts: true})
	if err != nil {
		return listing{err: err}
	}
	entries := make(map[storefmt.Name]storerpc.Entry, len(reply.Entries))
	for _, part := range append(reply.More, reply.Entries) {
		for _, e := range part {
			entries[e.Name] = e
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

// subject is a file that each member of its volume should have.
type subject struct {
	*volumeListing
	name  storefmt.Name
	first ids.Position // Of a segment.
	bytes int64        // Of a segment.

	copies  []verdict // One for each node.
	writing bool      // Some copy is still arriving from the writer.
	// uneven says that a sorted file's copies differ in length. Nothing central knows
	// which is right.
	uneven  bool
	refusal error // Why a member has put off its repair.
}

type verdict struct {
	fault  Fault
	detail string
}

// subjects returns what the listings show of some sorted files and closed segments.
func (vl *volumeListing) subjects(sorted []ids.File, segments []registry.Segment) (subjects []*subject) {
	for _, seg := range segments {
		subjects = append(subjects, &subject{name: storefmt.Segment(seg.File, seg.Group), first: seg.First, bytes: seg.Bytes})
	}
	for _, f := range sorted {
		subjects = append(subjects, &subject{name: storefmt.Sorted(f)})
	}
	for _, s := range subjects {
		s.volumeListing, s.copies = vl, make([]verdict, len(vl.nodes))
		s.read()
	}
	return subjects
}

func (s *subject) read() {
	length := int64(-1)
	for i, l := range s.listings {
		switch e, found := l.entries[s.name]; {
		case l.err != nil:
			s.copies[i] = verdict{OutOfReach, l.err.Error()}
		case !found:
			s.copies[i].fault = Missing
		case e.Writing:
			s.writing = true
		case e.Bytes < s.bytes:
			s.copies[i] = verdict{Short, fmt.Sprintf("%d of %d bytes", e.Bytes, s.bytes)}
		case e.Damaged:
			s.copies[i].fault = Damaged
		case !s.name.Segment:
			s.uneven, length = s.uneven || length >= 0 && length != e.Bytes, e.Bytes
		}
	}
}

func (s *subject) request(n *files.Node) *storerpc.CopyRequest {
	return &storerpc.CopyRequest{To: n.To, Name: s.name, First: s.first, Limit: s.bytes}
}

// count returns how many copies, of members or not, have one of the faults.
func (s *subject) count(faults ...Fault) (count int) {
	for _, c := range s.copies {
		if slices.Contains(faults, c.fault) {
			count++
		}
	}
	return count
}

func (s *subject) sound() int { return s.count("") }

// whole reports whether no member's copy shows a fault.
func (s *subject) whole() bool {
	return !slices.ContainsFunc(s.copies[:registry.Copies], func(c verdict) bool { return c.fault != "" })
}

// verify has the nodes read their finished copies through. They remember what they find.
func (rm *Manager) verify(ctx context.Context, s *subject) {
	parallel.Each(maxCalls, s.nodes, func(i int, n *files.Node) {
		if fault := s.copies[i].fault; fault != "" && fault != Damaged || s.listings[i].entries[s.name].Writing {
			return
		}
		ctx, cancel := rm.whileRunning(ctx, n, copyTimeout)
		defer cancel()
		switch _, err := storerpc.Verify.Call(ctx, rm.files.Pool(), n.Addr, s.request(n)); {
		case err == nil:
			s.copies[i] = verdict{}
		case errs.Is(err, errs.NotFound):
			s.copies[i] = verdict{fault: Missing}
		case errs.Is(err, errs.Corrupt):
			s.copies[i] = verdict{Damaged, err.Error()}
		default:
			s.copies[i] = verdict{OutOfReach, err.Error()}
		}
	})
}

// closedSegments returns, by volume, the segments that have an end and are not empty.
func (rm *Manager) closedSegments(ctx context.Context) (map[ids.Volume][]registry.Segment, error) {
	all, err := rm.term.AllSegments(ctx)
	closed := map[ids.Volume][]registry.Segment{}
	for _, seg := range all {
		if seg.Closed && seg.Bytes > 0 {
			closed[seg.File.Volume] = append(closed[seg.File.Volume], seg)
		}
	}
	return closed, err
}
