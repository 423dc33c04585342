package replication

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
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

const (
	// Between two rounds the keeper rests restPerWork times as long as it took to
	// list the volumes, within these bounds. A round that is asked for comes sooner.
	restPerWork  = 9
	shortestRest = 2 * time.Second
	longestRest  = time.Minute
	askedRest    = 50 * time.Millisecond
	// maxJobFiles bounds what is remembered for a volume. The next round finds the rest.
	maxJobFiles = 1024
)

// job is the work that one volume needs.
type job struct {
	volume  files.Volume
	repairs []*subject // Fewest sound copies first.
	strays  map[*files.Node][]storefmt.Name
	// settled says that the former member has nothing to give to the others.
	settled bool
	disks   [registry.Copies]string // What the volume's record should say of them.
}

func (k *Keeper) keepHealing(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	for backoff.Sleep(ctx, askedRest) == nil {
		s := k.takeStock(ctx)
		k.findCutOff(ctx, s)
		k.confirmReplaceable(ctx, s)
		k.rearrange(ctx, s)
		began := time.Now()
		k.startJobs(ctx, s, &jobs)
		select {
		case <-time.After(min(max(restPerWork*time.Since(began), shortestRest), longestRest)):
		case <-k.roundDue:
		case <-ctx.Done():
		}
	}
}

// startJobs works on all volumes at once. Each node paces what is copied to it.
func (k *Keeper) startJobs(ctx context.Context, s *stock, jobs *sync.WaitGroup) {
	stranded, err := k.strandedSegments(ctx, s.view) // First, or a segment that closes meanwhile would be in neither list.
	if err != nil {
		return
	}
	segments, err := k.closedSegments(ctx)
	if err != nil {
		return
	}
	parallel.Each(maxCalls, s.view.Volumes, func(_ int, v files.Volume) {
		if !k.begin(v.ID) {
			return
		}
		d := k.compile(ctx, s, v)
		d.lacksOpen = k.refillOpenSegments(ctx, d, v, stranded)
		j := k.plan(d, v, segments[v.ID])
		jobs.Go(func() {
			defer k.end(v.ID)
			k.work(ctx, j)
		})
	})
}

// plan looks at every file that is there, needed or not. Healing therefore goes on
// when the catalog cannot be read, and covers files that are yet to be committed.
func (k *Keeper) plan(d *dossier, v files.Volume, segments []registry.Segment) *job {
	j := &job{volume: v, strays: map[*files.Node][]storefmt.Name{}, settled: v.Former != nil && !v.AllUnconfirmed()}
	for i, n := range v.Keepers() {
		if d.listings[i].err != nil && (i < registry.Copies || !k.gone(n)) {
			j.settled = false
		}
	}
	subjects := d.subjects(slices.Collect(maps.Keys(d.sorted())), segments)
	j.disks = k.filledDisks(d, v, subjects)
	for _, s := range subjects {
		switch {
		case s.uneven || !s.whole() && s.mendable():
			j.settled = false
			if !s.writing && (s.uneven || slices.ContainsFunc(v.Nodes[:], s.wants)) {
				j.repairs = append(j.repairs, s)
			}
		case s.whole() && !s.writing && !v.AllUnconfirmed(): // Or else a stray may be the only copy on a confirmed folder.
			for i := registry.Copies; i < len(d.nodes); i++ {
				if _, found := d.listings[i].entries[s.name]; found {
					j.strays[d.nodes[i]] = append(j.strays[d.nodes[i]], s.name)
				}
			}
		}
	}
	slices.SortStableFunc(j.repairs, func(a, b *subject) int { return a.sound() - b.sound() })
	k.owe(v.ID, len(j.repairs))
	k.noteFindings(v.ID, d, subjects, j.repairs)
	j.repairs = slices.DeleteFunc(j.repairs, k.resting)
	j.repairs = slices.Clone(j.repairs[:min(len(j.repairs), maxJobFiles)])
	clear(d.listings)
	return j
}

// mendable reports whether there is anything to mend from. A file can be pieced
// together from copies that are all damaged.
func (s *subject) mendable() bool {
	return s.sound() > 0 || s.count(Short, Damaged) > 1
}

// wants reports whether a member lacks a sound copy, and can take one.
func (s *subject) wants(n *files.Node) bool {
	fault := s.copies[slices.Index(s.nodes, n)].fault
	return fault != "" && fault != OutOfReach && !n.Excused()
}

func (k *Keeper) work(ctx context.Context, j *job) {
	record := j.volume.Record()
	next := record
	if next.Disks = j.disks; j.settled {
		next.Former = ""
	}
	if next != record && k.term.ChangeVolume(ctx, record, next) == nil && j.settled {
		k.log.Info("a volume has all its files on its new members", "event", "repair", "volume", record.ID, "stores", record.Stores)
	}
	_ = k.deleteStrays(ctx, j.strays, &record) // What is left turns up in the next round.
	repaired := 0
	var failure error
	for _, s := range j.repairs {
		if now, _ := k.files.View().Volume(record.ID); ctx.Err() != nil || now.Nodes != j.volume.Nodes {
			break
		}
		began := time.Now()
		count, err := k.repair(ctx, s)
		k.noteRepair(s, began, cmp.Or(err, s.refusal))
		if repaired += count; err != nil {
			failure = err
		}
		k.owe(record.ID, -1)
	}
	if repaired > 0 {
		k.log.Info("rebuilt copies", "event", "repair", "volume", record.ID, "count", repaired,
			"why", "members of the volume lacked them, or had damaged ones")
	}
	if failure != nil && ctx.Err() == nil {
		k.log.Info("could not rebuild a copy, of a file that may just have been deleted", "error", failure)
	} else if len(j.repairs) == maxJobFiles || repaired > 0 && j.volume.Suspended() {
		k.roundDue.Raise()
	}
}

// repair returns how many of the members' copies it has made sound.
func (k *Keeper) repair(ctx context.Context, s *subject) (count int, failure error) {
	if (*k.doomed.Load())[s.name.File] {
		return 0, nil
	}
	if s.uneven {
		k.verify(ctx, s)
	}
	var holders []*files.Node
	for i, c := range s.copies {
		if c.fault == "" || (s.name.Segment || s.sound() == 0) && (c.fault == Short || c.fault == Damaged) {
			holders = append(holders, s.nodes[i])
		}
	}
	for _, target := range s.nodes[:registry.Copies] {
		if !s.wants(target) {
			continue
		}
		switch end, err := k.mend(ctx, s, target, holders); {
		case err == nil && end.Bytes == s.bytes:
			count++
		case err == nil:
			failure = fmt.Errorf("no copy of %v within reach is intact at offset %d", s.name, end.Bytes)
		case errs.Is(err, errs.Busy): // It is full, or has a copy coming.
			s.refusal = err
		default:
			failure = fmt.Errorf("%v on %q: %w", s.name, target.Name, err)
		}
	}
	if failure != nil {
		k.verify(ctx, s) // So that a source that has rotted is not tried for ever.
	}
	return count, failure
}

func (k *Keeper) mend(ctx context.Context, s *subject, target *files.Node, holders []*files.Node) (*storefmt.End, error) {
	// All the volume's repairs wait for this one, so it must not wait for a disk that hangs.
	ctx, cancel := k.while(ctx, func() bool { return target.Away() == 0 }, copyTimeout)
	defer cancel()
	request := s.request(target)
	request.Sources = files.Sources(holders, s.name.File, target)
	suspect := func() {
		for _, n := range append(slices.Clone(holders), target) {
			k.inFailedRepair.Store(n.Name, nil)
		}
	}
	defer time.AfterFunc(callTimeout, suspect).Stop() // A mend tries each source several times before it fails.
	end, err := storerpc.Mend.Call(ctx, k.files.Pool(), target.Addr, request)
	if errs.Is(err, errs.Unreachable) {
		suspect()
	}
	return end, err
}

// begin reports whether the volume was free to be worked on.
func (k *Keeper) begin(volume ids.Volume) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	_, busy := k.owed[volume]
	if !busy {
		k.owed[volume] = 0
	}
	return !busy
}

func (k *Keeper) owe(volume ids.Volume, repairs int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.owed[volume] += repairs
}

func (k *Keeper) end(volume ids.Volume) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.owed, volume)
}
