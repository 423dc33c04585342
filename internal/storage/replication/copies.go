package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// This file alone decides whether a file has its copies. Repairs, refills, the status, tern check and tern safe-to-stop all go by it.
// A copy is sound only if its node has listed it as whole and durable. That it is expected to become so is a fault like any other.

// Fault is what is wrong with a copy.
type Fault string

// The faults of a copy. A sound one has none.
const (
	OutOfReach Fault = "out of reach"
	Missing    Fault = "missing"
	Arriving   Fault = "still arriving from its writer"
	Short      Fault = "cut short"
	Damaged    Fault = "damaged"
)

// subject is a file that each member of its volume should have.
type subject struct {
	*volumeListing
	name    storefmt.Name
	segment registry.Segment // Zero for a sorted file.
	// bytes is how much of a segment a sound copy has. Of an open one, it is what two nodes had at the first look.
	bytes int64

	copies []verdict // One for each node.
	// uneven says that a sorted file's copies differ in length. Nothing central knows
	// which is right.
	uneven  bool
	others  int   // How many more files it stands for: see volumeListing.representative.
	refusal error // Why a member has put off its repair.
}

type verdict struct {
	fault  Fault
	detail string
}

// subjects returns what the listings show of some segments and sorted files, in that order.
func (vl *volumeListing) subjects(sorted []ids.File, segments []registry.Segment) (subjects []*subject) {
	for _, seg := range segments {
		s := &subject{name: storefmt.Segment(seg.File, seg.Group), segment: seg, bytes: seg.Bytes}
		if s.open() {
			s.bytes = vl.onQuorum(s.name)
		}
		subjects = append(subjects, s)
	}
	for _, f := range sorted {
		subjects = append(subjects, &subject{name: storefmt.Sorted(f)})
	}
	for _, s := range subjects {
		s.read(vl)
	}
	return subjects
}

// onQuorum returns how many bytes of a segment two nodes have.
func (vl *volumeListing) onQuorum(name storefmt.Name) int64 {
	lengths := make([]int64, len(vl.listings))
	for i, l := range vl.listings {
		lengths[i] = l.entries[name].Bytes
	}
	slices.Sort(lengths)
	return lengths[len(lengths)-registry.Quorum]
}

func (s *subject) read(vl *volumeListing) {
	s.volumeListing, s.copies, s.uneven = vl, make([]verdict, len(vl.nodes)), false
	length := int64(-1)
	for i, l := range s.listings {
		switch e, found := l.entries[s.name]; {
		case l.err != nil:
			s.copies[i] = verdict{OutOfReach, l.err.Error()}
		case !found:
			s.copies[i].fault = Missing
		case e.Writing && (!s.name.Segment || e.Bytes < s.bytes):
			s.copies[i].fault = Arriving
		case e.Bytes < s.bytes:
			s.copies[i] = verdict{Short, fmt.Sprintf("%d of %d bytes", e.Bytes, s.bytes)}
		case s.open() && !s.appendsTo(s.nodes[i]):
			s.copies[i] = verdict{Short, "the segment is still open, and is not written to this node"}
		case e.Damaged:
			s.copies[i].fault = Damaged
		case !s.name.Segment:
			s.uneven, length = s.uneven || length >= 0 && length != e.Bytes, e.Bytes
		}
	}
}

func (s *subject) open() bool { return s.name.Segment && !s.segment.Closed }

func (s *subject) appendsTo(n *files.Node) bool {
	return slices.ContainsFunc(s.segment.Holders[:], func(h registry.Holder) bool { return h.Run == n.Run })
}

func (s *subject) request(n *files.Node) *storerpc.CopyRequest {
	request := &storerpc.CopyRequest{To: n.To, Name: s.name, First: s.segment.First, Limit: s.bytes}
	if s.open() && s.appendsTo(n) {
		request.Limit = storerpc.AsSynced
	} else if s.open() {
		request.Limit = storefmt.NoLimit
	}
	return request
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

func (s *subject) faultOn(n *files.Node) Fault { return s.copies[slices.Index(s.nodes, n)].fault }

// soundOn returns how many of some nodes have a sound copy.
func (s *subject) soundOn(nodes []*files.Node) (count int) {
	for _, n := range nodes {
		if s.faultOn(n) == "" {
			count++
		}
	}
	return count
}

// whole reports whether every member has a sound copy.
func (s *subject) whole() bool { return s.soundOn(s.nodes[:registry.Copies]) == registry.Copies }

// unfinished reports whether the first sound copy has yet to arrive.
func (s *subject) unfinished() bool { return s.sound() == 0 && s.count(Arriving) > 0 }

// awaitsWriter reports whether a member lacks a copy that no repair can make: it is on its way, or its segment must be closed first.
func (s *subject) awaitsWriter() bool {
	return slices.ContainsFunc(s.nodes[:registry.Copies], func(n *files.Node) bool { return s.faultOn(n) == Arriving || s.open() && s.wants(n) })
}

// awaitWriters looks again at the subjects that await their writers, for as long as a log may take to leave a node. Under load some
// always do for a moment. It leaves out the segments that are trimmed meanwhile.
func (rm *Manager) awaitWriters(ctx context.Context, usage *usageReport, v files.Volume, subjects []*subject) []*subject {
	for began, retry := time.Now(), new(backoff.Backoff); slices.ContainsFunc(subjects, (*subject).awaitsWriter); {
		if time.Since(began) > shortestRest || retry.Wait(ctx) != nil {
			break
		}
		awaiting := slices.DeleteFunc(slices.Clone(subjects), func(s *subject) bool { return !s.awaitsWriter() })
		subjects = slices.DeleteFunc(subjects, func(s *subject) bool { return s.awaitsWriter() && !rm.stillWanted(ctx, s) })
		rm.lookAgain(ctx, usage, v, awaiting)
	}
	return subjects
}

func (rm *Manager) lookAgain(ctx context.Context, usage *usageReport, v files.Volume, subjects []*subject) {
	if len(subjects) == 0 {
		return
	}
	var pages []uint8
	for _, s := range subjects {
		if page := storerpc.PageOf(s.name.File); !s.name.Segment && !slices.Contains(pages, page) {
			pages = append(pages, page)
		}
	}
	vl := rm.compile(ctx, usage, v, storerpc.ListRequest{Pages: pages})
	for _, s := range subjects {
		s.read(vl)
	}
}

// stillWanted reports false if a file is known to be garbage by now. It also learns the end of a segment that has been closed.
func (rm *Manager) stillWanted(ctx context.Context, s *subject) bool {
	if !s.name.Segment {
		return !rm.isDoomed(s)
	}
	log, err := rm.term.Segments(ctx, s.name.Log())
	i := slices.IndexFunc(log, func(seg registry.Segment) bool { return seg.File == s.name.File && mayHaveRecords(seg) })
	if i >= 0 && log[i].Closed {
		s.segment, s.bytes = log[i], log[i].Bytes
	}
	return i >= 0 || err != nil
}

func (rm *Manager) isDoomed(s *subject) bool { return (*rm.doomed.Load())[s.name.File] }

// verify has the nodes read their finished copies through. They remember what they find.
func (rm *Manager) verify(ctx context.Context, s *subject) {
	parallel.Each(maxCalls, s.nodes, func(i int, n *files.Node) {
		if fault := s.copies[i].fault; fault != "" && fault != Damaged {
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
