package shipper

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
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

// A server reads its share of the copy back at this rate, after a burst. Stores charge for every byte that leaves them.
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

	mu        sync.Mutex // Guards the fields below.
	inventory inventory  // It is replaced, and never changed.
	// The latest control.ShipRequest.Audit, the latest that has looked for everything, and the latest whose scrub has ended or used up the burst.
	asked, looked, scrubbed uint64
	lost                    map[stored]error
}

func newAuditor(folder offsite.Folder, client *files.Client) *auditor {
	return &auditor{
		folder: folder, client: client, limiter: rate.NewLimiter(scrubBytesPerS, scrubBurstBytes),
		lookDue: notify.NewSignal(), scrubDue: notify.NewSignal(), lost: map[stored]error{},
	}
}

func (a *auditor) locked(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

// check begins an audit if its number is new, and waits a while for it. Otherwise it looks for a sample of the objects.
// It returns the latest audit that has looked for all, and the objects found missing or damaged since the last call.
func (a *auditor) check(ctx context.Context, audit uint64, all inventory) (looked uint64, lost map[stored]error) {
	var isNew bool
	a.locked(func() { isNew, a.asked, a.inventory = audit != 0 && audit != a.asked, cmp.Or(audit, a.asked), all })
	ctx, cancel := context.WithTimeout(ctx, neededFilesWait)
	defer cancel()
	if isNew {
		a.lookDue.Raise()
		a.scrubDue.Raise()
		a.await(ctx, audit)
	} else {
		a.look(ctx, all, shuffled(all)[:min(len(all), offsite.CallsAtOnce)])
	}
	a.locked(func() { looked, lost, a.lost = a.looked, a.lost, map[stored]error{} })
	return looked, lost
}

func shuffled(all inventory) []stored {
	list := slices.Collect(maps.Keys(all))
	rand.Shuffle(len(list), func(i, k int) { list[i], list[k] = list[k], list[i] })
	return list
}

func (a *auditor) await(ctx context.Context, audit uint64) {
	for done := false; ; {
		next := a.advanced.Next()
		if a.locked(func() { done = a.looked == audit && a.scrubbed == audit }); done {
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

func (a *auditor) advance(stage *uint64, audit uint64) {
	a.locked(func() { *stage = audit })
	a.advanced.Raise()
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
		audit, all := a.latest()
		for left := a.look(ctx, all, shuffled(all)); len(left) > 0; left = a.look(ctx, all, left) {
			if backoff.Sleep(ctx, lookEvery) != nil {
				return
			}
		}
		a.advance(&a.looked, audit)
	}
}

// look returns the objects of this copy that the bucket has said nothing of. For the files of a source, the leader has read their pin.
func (a *auditor) look(ctx context.Context, all inventory, list []stored) (doubtful []stored) {
	settled := parallel.Map(offsite.CallsAtOnce, list, func(s stored) bool {
		from, err := a.open(ctx, s)
		if err == nil {
			_, err = from.ReadAt(make([]byte, 1), all[s].Bytes-1)
		}
		return a.settle(s, err) || s.file.Volume.Offsite()
	})
	for i, s := range list {
		if !settled[i] {
			doubtful = append(doubtful, s)
		}
	}
	return doubtful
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
	last := map[stored]time.Time{}
	for a.scrubDue.Wait(ctx) == nil {
		audit, all := a.latest()
		maps.DeleteFunc(last, func(s stored, _ time.Time) bool { return all[s].Bytes == 0 })
		list := shuffled(all) // Or a server that restarts often would never get to the end.
		slices.SortStableFunc(list, func(x, y stored) int { return last[x].Compare(last[y]) })
		settled := parallel.Map(packsAtOnce, list, func(s stored) bool {
			now, needed := a.latest()
			return now == audit && needed[s].Bytes > 0 && a.settle(s, a.scrub(ctx, s, all[s]))
		})
		for i, s := range list {
			if settled[i] {
				last[s] = time.Now()
			}
		}
		a.advance(&a.scrubbed, audit)
	}
}

// scrub fails with errs.Corrupt if the object is missing or damaged.
func (a *auditor) scrub(ctx context.Context, s stored, want offsite.Fingerprint) error {
	from, err := a.open(ctx, s)
	if err != nil {
		return err
	}
	from = pacedReader{from, ctx, a}
	if s.isFile() {
		return storefmt.CopySorted(io.Discard, from, s.file)
	}
	return want.Check(from)
}

// pacedReader keeps to the rate of a scrub.
type pacedReader struct {
	io.ReaderAt
	ctx     context.Context
	auditor *auditor
}

func (r pacedReader) ReadAt(p []byte, off int64) (int, error) {
	a := r.auditor
	n, err := r.ReaderAt.ReadAt(p, off)
	if err == nil && !a.limiter.AllowN(time.Now(), n) {
		audit, _ := a.latest()
		a.advance(&a.scrubbed, audit)
		err = a.limiter.WaitN(r.ctx, n)
	}
	return n, err
}
