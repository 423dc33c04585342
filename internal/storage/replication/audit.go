package replication

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// MaxProblems is the most that an audit returns. It keeps the worst.
const MaxProblems = 10_000

// Problem is a copy that is not as it should be.
type Problem struct {
	File   storefmt.Name
	Store  string
	Fault  Fault
	Detail string
	Sound  int // How many copies of the file show no fault.
}

func (p Problem) String() string {
	if p.File.File.Volume.InBucket() {
		return fmt.Sprintf("file %v in the bucket is damaged or missing, and has no other copy (%s)", p.File, p.Detail)
	}
	s := fmt.Sprintf("the copy of %v on storage node %q is %s", p.File, p.Store, p.Fault)
	if p.Detail != "" {
		s += " (" + p.Detail + ")"
	}
	return s + fmt.Sprintf("; %d of %d copies look sound", p.Sound, registry.Copies)
}

// Audit has every copy of the needed sorted files and of the log segments in a
// span read through. It returns the problems, fewest sound copies first, and hastens
// their repair. A sorted file that is collected meanwhile will seem to have some.
func (rm *Manager) Audit(ctx context.Context, span Span, needed []ids.File) (problems []Problem, _ error) {
	defer rm.roundDue.Raise()
	segments, err := rm.segments(ctx)
	if err != nil {
		return nil, err
	}
	sorted := map[ids.Volume][]ids.File{}
	for _, f := range needed {
		if _, err := rm.files.Volume(ctx, f.Volume); err != nil {
			return nil, err
		}
		sorted[f.Volume] = append(sorted[f.Volume], f)
	}
	s := rm.collectUsage(ctx)
	var mu sync.Mutex
	parallel.Each(maxCalls, span.of(s.view), func(_ int, v files.Volume) {
		var found []Problem
		for _, subject := range rm.awaitWriters(ctx, s, v, rm.compileAll(ctx, s, v).subjects(sorted[v.ID], segments[v.ID])) {
			rm.verify(ctx, subject)
			rm.mendOpen(ctx, subject)
			found = append(found, subject.problems()...)
		}
		mu.Lock()
		defer mu.Unlock()
		problems = worst(append(problems, found...))
	})
	if len(problems) == 0 || len(problems) == MaxProblems {
		return problems, ctx.Err()
	}
	all, err := rm.term.AllSegments(ctx)
	wanted := map[ids.File]bool{}
	for _, seg := range all {
		wanted[seg.File] = mayHaveRecords(seg)
	}
	return slices.DeleteFunc(problems, func(p Problem) bool { return p.File.Segment && !wanted[p.File.File] }), err // Less the trimmed.
}

func (s *subject) problems() (problems []Problem) {
	for i, c := range s.copies[:registry.Copies] {
		if c.fault != "" {
			problems = append(problems, Problem{s.name, s.nodes[i].Name, c.fault, c.detail, s.sound()})
		}
	}
	return problems
}

func worst(problems []Problem) []Problem {
	slices.SortStableFunc(problems, func(a, b Problem) int { return cmp.Compare(a.Sound, b.Sound) })
	return problems[:min(len(problems), MaxProblems)]
}

// DamagedNotes returns a sentence for each running witness that cannot read its notes.
func (rm *Manager) DamagedNotes(ctx context.Context) (found []string, _ error) {
	masters, err := rm.term.Masters(ctx)
	for _, m := range masters {
		if m.NotesDamaged {
			found = append(found, m.Name+damagedNotes)
		}
	}
	for _, n := range rm.files.View().Nodes {
		if n.Condition().NotesDamaged {
			found = append(found, n.Name+damagedNotes)
		}
	}
	return found, err
}

const damagedNotes = " has damaged notes as a witness of logs: they are removed once every log has moved on, and until then a recovery may wait"
