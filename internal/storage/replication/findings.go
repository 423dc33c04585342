package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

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

// finding is what the latest round learned of a volume, and could not put right. Manager.mu guards it.
type finding struct {
	heard    bool              // Each node that may have its files has listed them, or is lost.
	unsound  map[ids.File]bool // Sorted files that were listed, but with no sound copy.
	homeless int               // Files that lack a copy because a member is lost or full.
	failures map[storefmt.Name]failure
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
func (rm *Manager) noteFindings(volume ids.Volume, vl *volumeListing, subjects, repairs []*subject) {
	next := &finding{heard: true, unsound: map[ids.File]bool{}, failures: map[storefmt.Name]failure{}}
	for i, n := range vl.nodes {
		next.heard = next.heard && (vl.listings[i].err == nil || rm.gone(n))
	}
	var lostSegments []storefmt.Name
	for _, s := range subjects {
		if s.whole() || s.writing {
			continue
		}
		if s.sound() == 0 && !s.name.Segment {
			next.unsound[s.name.File] = true
		} else if next.heard && !s.mendable() {
			lostSegments = append(lostSegments, s.name)
		}
		if slices.ContainsFunc(vl.nodes[:registry.Copies], s.homelessOn) {
			next.homeless++
		}
	}
	rm.mu.Lock()
	defer rm.mu.Unlock()
	last := cmp.Or(rm.findings[volume], new(finding))
	for _, s := range repairs {
		if f, failed := last.failures[s.name]; failed {
			next.failures[s.name] = f
		}
	}
	for _, name := range lostSegments {
		next.failures[name] = last.failures[name].again(errNoCopy)
	}
	rm.findings[volume] = next
}

func (s *subject) homelessOn(n *files.Node) bool {
	return s.copies[slices.Index(s.nodes, n)].fault != "" && (n.Lost() || n.Condition().Full)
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

func (rm *Manager) resting(s *subject) bool {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	return s.sound() == 0 && time.Now().Before(rm.findings[s.name.File.Volume].failures[s.name].retry)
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
func (rm *Manager) reportRepairs(to *wire.Status) {
	rm.mu.Lock()
	defer rm.mu.Unlock()
	var owed, homeless, stuck int
	var example string
	for volume, found := range rm.findings {
		owed, homeless = owed+max(rm.owed[volume], len(found.failures)), homeless+found.homeless
		for name, f := range found.failures {
			if f.last.Sub(f.first) >= stuckAfter {
				stuck, example = stuck+1, max(example, fmt.Sprintf("%v: %.300q", name, f.err))
			}
		}
	}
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
