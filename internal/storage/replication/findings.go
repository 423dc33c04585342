package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// stuckAfter is how long the repair of one file must keep failing before a person is asked.
	stuckAfter = 2 * time.Minute
	// hopelessRest is the least time between two attempts to piece a sorted file together.
	hopelessRest = 30 * time.Second
)

var errNoCopy = errors.New("no node has a sound copy")

// finding is what the latest round learned of a volume. Only failures and catchingUp change, under Manager.mu.
type finding struct {
	members  [registry.Copies]*files.Node // The runs that it is true of.
	former   []*files.Node                // The same.
	heard    bool                         // Each node that may have its files has listed them, or is lost.
	filled   [registry.Copies]bool        // As from filledMembers.
	unsound  map[ids.File]bool            // Sorted files that were listed, but with no sound copy.
	homeless int                          // Files that lack a copy because a member is lost or full.
	// awaiting has the files that have a sound copy, and await their writers for another. overdue counts
	// those that did so in the round before too, unless they count as repairs.
	awaiting map[storefmt.Name]bool
	overdue  int
	failures map[storefmt.Name]failure
	// catchingUp says that the round's job made over half as many copies as one can.
	catchingUp bool
}

// findingOf returns nil unless a round has listed the volume with the keepers that it has now, in their present runs.
func (rm *Manager) findingOf(v files.Volume) *finding {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	found := rm.findings[v.ID]
	unlisted := func(n *files.Node) bool { return !slices.Contains(found.former, n) }
	if found != nil && found.members == v.Nodes && !slices.ContainsFunc(v.Former, unlisted) {
		return found
	}
	return nil
}

// fills reports whether a member has been found to be filled.
func (f *finding) fills(n *files.Node) bool {
	return f != nil && f.filled[slices.Index(f.members[:], n)]
}

// failure is that of every attempt to repair a file, from first to last.
type failure struct {
	err         error
	first, last time.Time
	retry       time.Time
}

func (f failure) again(err error) failure {
	return failure{err: err, first: cmp.Or(f.first, time.Now()), last: time.Now()}
}

// noteFindings replaces those of a volume. It keeps the failures of the repairs that are still due.
func (rm *Manager) noteFindings(v files.Volume, vl *volumeListing, subjects, repairs []*subject) {
	rm.mu.Lock()
	last := cmp.Or(rm.findings[v.ID], new(finding))
	rm.mu.Unlock()
	next := &finding{
		members: v.Nodes, former: v.Former, heard: true,
		unsound: map[ids.File]bool{}, awaiting: map[storefmt.Name]bool{}, failures: map[storefmt.Name]failure{},
	}
	for i, n := range vl.nodes {
		next.heard = next.heard && (vl.listings[i].err == nil || rm.gone(n))
	}
	next.filled = rm.filledMembers(vl, v, subjects, func(s *subject) bool { return last.awaiting[s.name] })
	var lostSegments []storefmt.Name
	for _, s := range subjects {
		if s.sound() > 0 && s.awaitsWriter() {
			if next.awaiting[s.name] = true; last.awaiting[s.name] && !slices.Contains(repairs, s) {
				next.overdue++
			}
		}
		if s.whole() || s.open() || s.unfinished() {
			continue
		}
		if s.sound() == 0 && !s.name.Segment {
			next.unsound[s.name.File] = true
		} else if next.heard && !s.mendable() {
			lostSegments = append(lostSegments, s.name)
		}
		if slices.ContainsFunc(vl.nodes[:registry.Copies], s.homelessOn) {
			next.homeless += 1 + s.others
		}
	}
	rm.mu.Lock()
	defer rm.mu.Unlock()
	for _, s := range repairs {
		if f, failed := last.failures[s.name]; failed {
			next.failures[s.name] = f
		}
	}
	for _, name := range lostSegments {
		next.failures[name] = last.failures[name].again(errNoCopy)
	}
	rm.findings[v.ID] = next
}

func (s *subject) homelessOn(n *files.Node) bool {
	return s.lackedBy(n) && (n.Lost() || n.Condition().Full)
}

// noteRepair is told how one has ended. A sorted file with no sound copy is then left alone for a while, since each attempt reads it many times.
func (rm *Manager) noteRepair(s *subject, began time.Time, err error) {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	failures := rm.findings[s.name.File.Volume].failures
	if err == nil {
		delete(failures, s.name)
		return
	}
	f := failures[s.name].again(err)
	if !s.name.Segment && s.sound() == 0 {
		f.retry = f.last.Add(max(hopelessRest, restPerWork*time.Since(began)))
	}
	failures[s.name] = f
}

func (rm *Manager) noteCatchingUp(volume ids.Volume) {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	rm.findings[volume].catchingUp = true
}

func (rm *Manager) catchingUp(v files.Volume) bool {
	found := rm.findingOf(v)
	rm.mu.Lock()
	defer rm.mu.Unlock()
	return found != nil && found.catchingUp
}

func (rm *Manager) resting(s *subject) bool {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	found := rm.findings[s.name.File.Volume]
	return found != nil && s.sound() == 0 && time.Now().Before(found.failures[s.name].retry)
}

// refused reports whether a member has put off a file's repair again and again, as one does that has too little room for it.
func (rm *Manager) refused(s *subject) bool {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	f := cmp.Or(rm.findings[s.name.File.Volume], new(finding)).failures[s.name]
	return errs.Is(f.err, errs.Busy) && f.last.Sub(f.first) >= shortestRest
}

// NoteVerified is told of each file in the bucket that a check has read through. Nothing else finds damage there.
func (rm *Manager) NoteVerified(f ids.File, damaged bool) {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	if delete(rm.damagedInBucket, f); damaged && len(rm.damagedInBucket) < MaxProblems {
		rm.damagedInBucket[f] = true
	}
}

// Unreadable reports whether a sorted file seems to have no sound copy, given whether List had it. Of a
// volume with a node that is only down it says no: the status asks for that node already.
func (rm *Manager) Unreadable(f ids.File, listed bool) bool {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	if f.Volume.InBucket() {
		return !listed || rm.damagedInBucket[f]
	}
	found := rm.findings[f.Volume]
	return found != nil && found.heard && (!listed || found.unsound[f])
}

// reportRepairs counts also the copies that cannot be rebuilt, so that the count does not fall while they are missing.
// A volume whose stand-in has yet to be listed counts as one.
func (rm *Manager) reportRepairs(to *wire.Status, view *files.View) {
	var owed, homeless, stuck int
	for _, v := range view.Volumes {
		if len(v.StandIns()) > 0 && rm.findingOf(v) == nil {
			owed++
		}
	}
	rm.mu.Lock()
	defer rm.mu.Unlock()
	var example string
	for volume, found := range rm.findings {
		owed, homeless = owed+max(rm.owed[volume], len(found.failures))+found.overdue, homeless+found.homeless
		for name, f := range found.failures {
			if f.last.Sub(f.first) >= stuckAfter {
				stuck, example = stuck+1, max(example, fmt.Sprintf("%v: %.300q", name, f.err))
			}
		}
	}
	to.BlockedRepairs = homeless + stuck
	if to.Repairs = owed + homeless; owed > 0 {
		to.Tell(fmt.Sprintf("copies are being rebuilt or moved: %d to go", owed))
	}
	if homeless > 0 {
		to.Tell(fmt.Sprintf("%d files lack a copy until a storage node has room for it", homeless))
	}
	if stuck > 0 {
		to.Need(fmt.Sprintf("%d files cannot get their copies back (%s): run tern check, and look at the storage nodes that it names", stuck, example))
	}
}
