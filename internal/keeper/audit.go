package keeper

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/files"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/stored"
	"github.com/terntables/tern/internal/storerpc"
)

// Fault is what is wrong with a copy.
type Fault string

// The faults that an audit finds.
const (
	OutOfReach Fault = "out of reach"
	Missing    Fault = "missing"
	Short      Fault = "cut short"
	Damaged    Fault = "damaged"
)

// Problem is a copy that is not as it should be.
type Problem struct {
	File   stored.Name
	Store  string
	Fault  Fault
	Detail string
	Sound  int // How many copies of the file show no fault.
}

func (p Problem) String() string {
	s := fmt.Sprintf("the copy of %v on storage node %q is %s", p.File, p.Store, p.Fault)
	if p.Detail != "" {
		s += " (" + p.Detail + ")"
	}
	s += fmt.Sprintf("; %d of %d copies look sound", p.Sound, registry.Copies)
	if p.Fault == OutOfReach {
		return s + ": start that node again"
	}
	return s
}

// subject is a file that should have all its copies.
type subject struct {
	name  stored.Name
	nodes [registry.Copies]*files.Node
	first ids.Position // Of a segment.
	bytes int64        // Of a segment.

	problems [registry.Copies]Problem // Those without a Fault are none.
}

func (s *subject) request(n *files.Node) *storerpc.CopyRequest {
	return &storerpc.CopyRequest{To: n.To, Name: s.name, First: s.first, Limit: s.bytes}
}

// audit is one call of Audit.
type audit struct {
	deleted map[ids.File]bool // Since it began. Guarded by Keeper.mu.
}

// Audit checks that the needed sorted files and all closed segments have every copy,
// and if deep, that the copies pass their checksums. It queues repairs for the
// problems that it returns. A copy that is still being written is no problem, and
// neither is a file that was deleted while the audit ran.
func (k *Keeper) Audit(ctx context.Context, needed []ids.File, deep bool) ([]Problem, error) {
	a := &audit{deleted: map[ids.File]bool{}}
	k.mu.Lock()
	k.audits[a] = struct{}{}
	k.mu.Unlock()
	defer func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.audits, a)
	}()

	subjects, err := k.subjects(ctx, needed)
	if err != nil {
		return nil, err
	}
	nodes := map[*files.Node]bool{}
	for _, s := range subjects {
		for _, n := range s.nodes {
			nodes[n] = true
		}
	}
	listings := k.listAll(ctx, slices.Collect(maps.Keys(nodes)))
	inParallel(subjects, func(_ int, s *subject) { k.examine(ctx, s, listings, deep) })
	if subjects, err = k.stillWanted(ctx, a, subjects); err != nil {
		return nil, err
	}
	return k.report(subjects), nil
}

func (k *Keeper) noteDeleted(doomed []ids.File) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for a := range k.audits {
		for _, f := range doomed {
			a.deleted[f] = true
		}
	}
}

func (k *Keeper) subjects(ctx context.Context, needed []ids.File) (subjects []*subject, _ error) {
	segments, err := k.term.AllSegments(ctx)
	if err != nil {
		return nil, err
	}
	for _, seg := range segments {
		if !seg.Closed || seg.Bytes == 0 {
			continue
		}
		nodes, err := k.files.Holders(ctx, seg)
		if err != nil {
			return nil, err
		}
		subjects = append(subjects, &subject{name: stored.Segment(seg.File, seg.Lane), nodes: nodes, first: seg.First, bytes: seg.Bytes})
	}
	seen := map[ids.File]bool{}
	for _, f := range needed {
		volume, err := k.files.Volume(ctx, f.Volume)
		if err != nil {
			return nil, err
		}
		if !seen[f] {
			seen[f], subjects = true, append(subjects, &subject{name: stored.Sorted(f), nodes: volume.Nodes})
		}
	}
	return subjects, nil
}

func (k *Keeper) examine(ctx context.Context, s *subject, listings map[*files.Node]listing, deep bool) {
	// Nothing central knows a sorted file's length, so its copies are compared.
	deep = deep || !s.name.Segment && lengthsDiffer(s, listings)
	for i, n := range s.nodes {
		p := &s.problems[i]
		switch e, found := listings[n].entries[s.name]; {
		case listings[n].err != nil:
			p.Fault, p.Detail = OutOfReach, listings[n].err.Error()
		case !found:
			p.Fault = Missing
		case e.Writing:
		case e.Bytes < s.bytes:
			p.Fault, p.Detail = Short, fmt.Sprintf("%d of %d bytes", e.Bytes, s.bytes)
		case deep:
			p.Fault, p.Detail = k.verify(ctx, s, n)
		}
	}
}

func lengthsDiffer(s *subject, listings map[*files.Node]listing) bool {
	var lengths []int64
	for _, n := range s.nodes {
		if e, found := listings[n].entries[s.name]; found && !e.Writing {
			lengths = append(lengths, e.Bytes)
		}
	}
	return len(slices.Compact(lengths)) > 1
}

func (k *Keeper) verify(ctx context.Context, s *subject, n *files.Node) (Fault, string) {
	ctx, cancel := k.whileRunning(ctx, n)
	defer cancel()
	switch _, err := storerpc.Verify.Call(ctx, k.pool, n.Addr, s.request(n)); {
	case err == nil:
		return "", ""
	case errs.Is(err, errs.NotFound):
		return Missing, ""
	case errs.Is(err, errs.Corrupt):
		return Damaged, err.Error()
	default:
		return OutOfReach, err.Error()
	}
}

// stillWanted leaves out the files that have been trimmed or collected meanwhile.
func (k *Keeper) stillWanted(ctx context.Context, a *audit, subjects []*subject) ([]*subject, error) {
	segments, err := k.term.AllSegments(ctx)
	if err != nil {
		return nil, err
	}
	listed := map[ids.File]bool{}
	for _, seg := range segments {
		listed[seg.File] = true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.DeleteFunc(subjects, func(s *subject) bool {
		return s.name.Segment && !listed[s.name.File] || a.deleted[s.name.File]
	}), nil
}

// report returns the problems and queues their repairs, fewest sound copies first.
func (k *Keeper) report(subjects []*subject) (problems []Problem) {
	slices.SortStableFunc(subjects, func(a, b *subject) int { return cmp.Compare(a.sound(), b.sound()) })
	for _, s := range subjects {
		for i, p := range s.problems {
			if p.Fault == "" {
				continue
			}
			p.File, p.Store, p.Sound = s.name, s.nodes[i].Name, s.sound()
			if problems = append(problems, p); p.Fault != OutOfReach {
				k.enqueue(repair{s, s.nodes[i]})
			}
		}
	}
	return problems
}

func (s *subject) sound() (count int) {
	for _, p := range s.problems {
		if p.Fault == "" {
			count++
		}
	}
	return count
}
