package shipper

import (
	"context"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// Unless somebody waits, a server reads its share of the copy back at this rate, after a burst.
// Stores charge for every byte that leaves them.
const (
	scrubBytesPerS  = 256 << 10
	scrubBurstBytes = 256 << 20
)

// stored is something in a bucket that a part may need: a sorted file, or else another object.
type stored struct {
	file   ids.File
	object offsite.Object
}

func (s stored) isFile() bool { return s.object.Kind == offsite.Files }

// inventory has what is known of each. For a sorted file that is only a least size, since its trailer has its checksum.
type inventory map[stored]offsite.Fingerprint

// auditor finds out whether the bucket still has what it once took. An audit looks for the end of every object,
// and scrubs them: it reads them through, those first that have gone longest without. It is safe for concurrent use.
type auditor struct {
	folder            offsite.Folder
	client            *files.Client
	limiter           *rate.Limiter
	lookDue, scrubDue notify.Signal
	advanced          notify.Broadcast
	thorough          atomic.Bool // As in the latest control.ShipRequest.

	mu        sync.Mutex // Guards the fields below.
	inventory inventory  // It is replaced, and never changed.
	// The latest control.ShipRequest.Audit, and the round that brought it.
	asked, askedIn uint64
	seen, scrubbed map[stored]sighting // For each object apart, since a tablet may bring its files in the middle of an audit.
	reached        map[stored]sighting // The furthest that a scrub has read, so that one which keeps failing shows no progress.
	lost           map[stored]error
}

// sighting says which audit last looked for an object or scrubbed it, when, and how many bytes were then needed.
type sighting struct {
	audit uint64
	at    time.Time
	bytes int64
}

func newAuditor(folder offsite.Folder, client *files.Client) *auditor {
	return &auditor{
		folder: folder, client: client, limiter: rate.NewLimiter(scrubBytesPerS, scrubBurstBytes),
		lookDue: notify.NewSignal(), scrubDue: notify.NewSignal(),
		seen: map[stored]sighting{}, scrubbed: map[stored]sighting{}, reached: map[stored]sighting{}, lost: map[stored]error{},
	}
}

func (a *auditor) locked(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

// check has the round's audit look for the objects that it has not seen, and waits a while for it. Later rounds also look for a sample.
// It returns control.ShippedPart.AuditsBehind for the inventory, and the objects found missing or damaged since the last call.
func (a *auditor) check(ctx context.Context, r round, all inventory) (behind uint64, lost map[stored]error) {
	var isNew bool
	a.locked(func() {
		if r.audit != 0 && r.audit != a.asked {
			a.asked, a.askedIn = r.audit, r.id
		}
		isNew, a.inventory = a.askedIn == r.id, all
		for _, sightings := range []map[stored]sighting{a.seen, a.scrubbed, a.reached} {
			maps.DeleteFunc(sightings, func(s stored, _ sighting) bool { return all[s].Bytes == 0 })
		}
	})
	ctx, cancel := context.WithTimeout(ctx, neededFilesWait)
	defer cancel()
	a.lookDue.Raise()
	if a.thorough.Store(r.thorough); isNew || r.thorough {
		a.scrubDue.Raise()
	} else {
		a.look(ctx, all, shuffled(all)[:min(len(all), offsite.CallsAtOnce)])
	}
	a.await(ctx, func() bool {
		return len(a.dueLocked(a.seen)) == 0 && (!r.thorough || len(a.dueLocked(a.scrubbed)) == 0)
	})
	a.locked(func() {
		for s := range all {
			if behind = max(behind, r.audit-a.auditOfLocked(a.seen, s)); r.thorough {
				behind = max(behind, r.audit-a.auditOfLocked(a.scrubbed, s))
			}
		}
		lost, a.lost = a.lost, map[stored]error{}
	})
	return behind, lost
}

// auditOfLocked returns the latest audit that has sighted all that is needed of an object, or zero.
func (a *auditor) auditOfLocked(sightings map[stored]sighting, s stored) uint64 {
	if seen := sightings[s]; seen.bytes >= a.inventory[s].Bytes {
		return seen.audit
	}
	return 0
}

// dueLocked returns the objects that the latest audit has yet to sight.
func (a *auditor) dueLocked(sightings map[stored]sighting) (list []stored) {
	for s := range a.inventory {
		if a.auditOfLocked(sightings, s) != a.asked {
			list = append(list, s)
		}
	}
	return list
}

// unread returns control.ShippedPart.Unread.
func (a *auditor) unread() (bytes int64) {
	a.locked(func() {
		for _, s := range a.dueLocked(a.scrubbed) {
			bytes += max(a.inventory[s].Bytes-a.reached[s].bytes, 1)
		}
	})
	return bytes
}

func shuffled(all inventory) []stored {
	list := slices.Collect(maps.Keys(all))
	rand.Shuffle(len(list), func(i, k int) { list[i], list[k] = list[k], list[i] })
	return list
}

// await calls ended under a.mu.
func (a *auditor) await(ctx context.Context, ended func() bool) {
	for done := false; ; {
		next := a.advanced.Next()
		if a.locked(func() { done = ended() }); done {
			return
		}
		select {
		case <-next:
		case <-ctx.Done():
			return
		}
	}
}

func (a *auditor) latest() (audit uint64, all inventory) {
	a.locked(func() { audit, all = a.asked, a.inventory })
	return audit, all
}

func (a *auditor) noteScrubbed(s stored, audit uint64) {
	a.locked(func() {
		a.scrubbed[s] = sighting{audit, time.Now(), math.MaxInt64}
		delete(a.reached, s)
	})
	a.advanced.Raise()
}

// noteSent counts an upload, whose checksum the store has checked, as a scrub. Or a server that keeps compacting might never end one.
func (a *auditor) noteSent(f ids.File) {
	audit, _ := a.latest()
	a.noteScrubbed(stored{file: f}, audit)
}

// settle notes a loss, and reports whether the outcome of a read says anything of the object.
func (a *auditor) settle(s stored, err error) bool {
	if errs.Is(err, errs.Corrupt) {
		a.locked(func() { a.lost[s] = err })
		return true
	}
	return err == nil
}

// keepLooking works until ctx ends.
func (a *auditor) keepLooking(ctx context.Context) {
	for a.lookDue.Wait(ctx) == nil {
		var audit uint64
		var all inventory
		var unseen []stored
		a.locked(func() { audit, all, unseen = a.asked, a.inventory, a.dueLocked(a.seen) })
		settled := a.look(ctx, all, unseen)
		a.locked(func() {
			for i, s := range unseen {
				if settled[i] {
					a.seen[s] = sighting{audit, time.Now(), all[s].Bytes}
				}
			}
		})
		a.advanced.Raise()
		if slices.Contains(settled, false) && backoff.Sleep(ctx, lookEvery) == nil {
			a.lookDue.Raise()
		}
	}
}

// look reports for each object whether the bucket has said anything of it. For the files of a source, it is enough
// that the leader has read their pin: only a scrub confirms a point to a caller.
func (a *auditor) look(ctx context.Context, all inventory, list []stored) (settled []bool) {
	return parallel.Map(offsite.CallsAtOnce, list, func(s stored) bool {
		from, err := a.open(ctx, s)
		if err == nil {
			_, err = from.ReadAt(make([]byte, 1), all[s].Bytes-1)
		}
		return a.settle(s, err) || s.file.Volume.Offsite()
	})
}

func (a *auditor) open(ctx context.Context, s stored) (io.ReaderAt, error) {
	switch {
	case !s.isFile():
		return files.ObjectReader(ctx, a.folder, s.object.String()), nil
	case !s.file.Volume.Offsite():
		return files.ObjectReader(ctx, a.folder, files.OffsiteName(s.file)), nil
	}
	copies, err := a.client.Copies(ctx, s.file)
	if err != nil {
		return nil, err
	}
	return copies[0], nil
}

// keepScrubbing works until ctx ends.
func (a *auditor) keepScrubbing(ctx context.Context) {
	for a.scrubDue.Wait(ctx) == nil {
		var audit uint64
		var list []stored
		a.locked(func() {
			audit, list = a.asked, shuffled(a.inventory) // Or a server that restarts often would never get to the end.
			list = slices.DeleteFunc(list, func(s stored) bool { return a.scrubbed[s].audit == audit })
			slices.SortStableFunc(list, func(x, y stored) int { return a.scrubbed[x].at.Compare(a.scrubbed[y].at) })
		})
		parallel.Each(packsAtOnce, list, func(_ int, s stored) {
			if now, needed := a.latest(); now == audit && needed[s].Bytes > 0 && a.settle(s, a.scrub(ctx, s, needed[s])) {
				a.noteScrubbed(s, audit)
			}
		})
	}
}

// scrub fails with errs.Corrupt if the object is missing or damaged.
func (a *auditor) scrub(ctx context.Context, s stored, want offsite.Fingerprint) error {
	from, err := a.open(ctx, s)
	if err != nil {
		return err
	}
	from = pacedReader{from, ctx, a, s}
	if s.isFile() {
		return storefmt.CopySorted(io.Discard, from, s.file)
	}
	return want.Check(from)
}

// pacedReader keeps to the rate of a scrub, and notes how far it has come.
type pacedReader struct {
	io.ReaderAt
	ctx     context.Context
	auditor *auditor
	object  stored
}

func (r pacedReader) ReadAt(p []byte, off int64) (int, error) {
	a := r.auditor
	n, err := r.ReaderAt.ReadAt(p, off)
	a.locked(func() { a.reached[r.object] = sighting{bytes: max(a.reached[r.object].bytes, off+int64(n))} })
	for err == nil && !a.thorough.Load() && !a.limiter.AllowN(time.Now(), n) {
		err = backoff.Sleep(r.ctx, lookEvery)
	}
	return n, err
}
