package shipper

import (
	"context"
	"fmt"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	// uploadsAtOnce is for the urgent files, and again for the others. An upload holds up to 17 MiB.
	uploadsAtOnce = 2
	// burstBytes is more than storefmt.CopySorted writes at a time.
	burstBytes = 2 << 20
)

// fileState is what is known of a file that some row has named.
type fileState struct {
	copied, busy bool
	lost         bool  // An audit has found it missing or damaged, so an object of its name proves nothing.
	failure      error // Of the latest attempt.
}

// fileShipper copies sorted files. It asks the copy for each first, since the tablet's last owner may have sent it.
// It is safe for concurrent use.
type fileShipper struct {
	folder     offsite.Folder
	client     *files.Client
	auditor    *auditor
	scheduler  *workclass.Scheduler
	limiter    *rate.Limiter
	urgentDue  notify.Signal
	routineDue notify.Signal
	finished   notify.Broadcast // Raised after each attempt.

	whole map[*catalog.Row]bool // The rows whose files were all copied at the last look of copyRoutine, which alone uses it.
	doubt atomic.Bool           // Some files may have been forgotten since.

	mu     sync.Mutex // Guards the fields below.
	known  map[ids.File]fileState
	urgent []ids.File
}

func newFileShipper(folder offsite.Folder, client *files.Client, auditor *auditor, scheduler *workclass.Scheduler) *fileShipper {
	return &fileShipper{
		folder: folder, client: client, auditor: auditor, scheduler: scheduler, limiter: rate.NewLimiter(rate.Inf, burstBytes),
		urgentDue: notify.NewSignal(), routineDue: notify.NewSignal(), known: map[ids.File]fileState{},
	}
}

func (s *fileShipper) limit(bytesPerS int64) {
	if bytesPerS > 0 {
		s.limiter.SetLimit(rate.Limit(bytesPerS))
	} else {
		s.limiter.SetLimit(rate.Inf)
	}
}

// missing returns the rows' files that are not known to be in the copy.
func (s *fileShipper) missing(rows ...*catalog.Row) (found []ids.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen := map[ids.File]bool{}
	for _, row := range rows {
		for f := range row.Contents.Files() {
			if !s.stateLocked(f).copied && !seen[f] {
				found, seen[f] = append(found, f), true
			}
		}
	}
	return found
}

// failure returns why one of the files could not be copied, or nil.
func (s *fileShipper) failure(list []ids.File) error {
	for _, f := range list {
		if err := s.state(f).failure; err != nil {
			return fmt.Errorf("copying the sorted file %v: %w", f, err)
		}
	}
	return nil
}

func (s *fileShipper) state(f ids.File) fileState {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stateLocked(f)
}

// stateLocked counts a file of a source as copied until it is found lost: it stays where it is.
func (s *fileShipper) stateLocked(f ids.File) fileState {
	state, known := s.known[f]
	state.copied = state.copied || !known && f.Volume.Offsite()
	return state
}

// lose is told of a file that the bucket has lost.
func (s *fileShipper) lose(f ids.File, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.known[f] = fileState{busy: s.known[f].busy, lost: true, failure: why}
}

// keepOnly forgets the other files. No audit sees them, and a tablet may bring them back much later.
func (s *fileShipper) keepOnly(named map[ids.File]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.known, func(f ids.File, state fileState) bool { return !named[f] && !state.busy })
}

// hurry replaces the list of the files that a point waits for, and has the others looked for.
func (s *fileShipper) hurry(list []ids.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.urgent = list
	s.doubt.Store(true)
	s.urgentDue.Raise()
	s.routineDue.Raise()
}

// await returns once the files have been copied, or at a deadline.
func (s *fileShipper) await(ctx context.Context, list []ids.File, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for len(list) > 0 && ctx.Err() == nil {
		next := s.finished.Next()
		if s.state(list[0]).copied {
			list = list[1:]
			continue
		}
		select {
		case <-next:
			if state := s.state(list[0]); state.failure != nil && !state.busy { // It may have been compacted and deleted.
				list = list[1:]
			}
		case <-ctx.Done():
		}
	}
}

// copyUrgent works until ctx ends.
func (s *fileShipper) copyUrgent(ctx context.Context) {
	for s.urgentDue.Wait(ctx) == nil {
		s.mu.Lock()
		list := s.urgent
		s.mu.Unlock()
		s.copyAll(ctx, list)
	}
}

// copyRoutine copies the files of all the server's rows.
func (s *fileShipper) copyRoutine(ctx context.Context, rows []*catalog.Row) {
	if s.doubt.Swap(false) {
		s.whole = nil
	}
	whole := make(map[*catalog.Row]bool, len(rows))
	var changed []*catalog.Row
	for _, row := range rows {
		if s.whole[row] || len(s.missing(row)) == 0 {
			whole[row] = true
		} else {
			changed = append(changed, row)
		}
	}
	s.whole = whole
	s.copyAll(ctx, s.missing(changed...))
}

func (s *fileShipper) copyAll(ctx context.Context, list []ids.File) {
	uploads := semaphore.NewWeighted(uploadsAtOnce)
	parallel.Each(offsite.CallsAtOnce, list, func(_ int, f ids.File) {
		if ctx.Err() != nil || !s.claim(f) {
			return
		}
		err := s.copy(ctx, f, uploads)
		s.mu.Lock()
		s.known[f] = fileState{copied: err == nil, lost: err != nil && s.known[f].lost, failure: err}
		s.mu.Unlock()
		s.finished.Raise()
	})
}

func (s *fileShipper) claim(f ids.File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.known[f]
	if state.copied || state.busy {
		return false
	}
	state.busy = true
	s.known[f] = state
	return true
}

func (s *fileShipper) copy(ctx context.Context, f ids.File, uploads *semaphore.Weighted) error {
	if f.Volume.Offsite() { // It was lost, and only a person can put it back.
		return s.auditor.scrub(ctx, stored{file: f}, offsite.Fingerprint{})
	}
	if !s.state(f).lost {
		if has, err := s.folder.Has(ctx, files.OffsiteName(f)); has || err != nil {
			return err
		}
	}
	if err := uploads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer uploads.Release(1)
	copies, err := s.client.Copies(ctx, f)
	for _, from := range copies {
		if refusal := s.folder.Refusal(); refusal != nil {
			return refusal
		}
		if err = s.upload(ctx, f, from); err == nil {
			s.auditor.noteSent(f)
			break
		}
	}
	return err
}

// upload finishes the object only if the whole file has passed its checksum.
func (s *fileShipper) upload(ctx context.Context, f ids.File, from io.ReaderAt) error {
	w := s.folder.Create(ctx, files.OffsiteName(f))
	defer w.Close()
	if err := storefmt.CopySorted(pacedWriter{w, ctx, s}, from, f); err != nil {
		return err
	}
	return w.Finish()
}

// pacedWriter keeps to the copy's rate, and counts as bulk work.
type pacedWriter struct {
	io.Writer
	ctx     context.Context
	shipper *fileShipper
}

func (w pacedWriter) Write(p []byte) (int, error) {
	const costPerByte = 3 * time.Nanosecond // Mostly the MD5 that the store checks.
	if err := w.shipper.limiter.WaitN(w.ctx, min(len(p), burstBytes)); err != nil {
		return 0, err
	}
	w.shipper.scheduler.Charge(w.ctx, time.Duration(len(p))*costPerByte)
	return w.Writer.Write(p)
}
