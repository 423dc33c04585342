package store

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// DefaultRepairRate is in bytes a second. It leaves most of a disk and of a network
	// link to the traffic. A lost node is rebuilt by many others, each at this rate.
	DefaultRepairRate = 64 << 20
	// maxScans limits the whole files being verified at once, and those being
	// repaired. A recovery's mending is exempt.
	maxScans = 4
	// The scrub reads every sorted file once in scrubPeriod, or sooner at
	// minScrubRate bytes a second, and rests between two passes.
	scrubPeriod  = 7 * 24 * time.Hour
	minScrubRate = 2 << 20
	scrubRest    = 10 * time.Second
	paceBytes    = 1 << 20
)

func (s *store) verify(ctx context.Context, r *storerpc.CopyRequest) (*rpc.None, error) {
	if s.hung.Load() {
		return nil, errHung // Or a check, or a volume's repairs, would wait as long as the largest file may take.
	}
	if err := s.verifying.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.verifying.Release(1)
	return nil, s.verifyCopy(ctx, r, nil)
}

// verifyCopy leaves its verdict in the inventory, where the replication manager will find it.
func (s *store) verifyCopy(ctx context.Context, r *storerpc.CopyRequest, pace *rate.Limiter) (err error) {
	news := s.inventory.judge(r.Name, func() (damaged, sure bool) {
		err = s.readThrough(ctx, r, pace)
		s.readFailed(err)
		s.openFiles.drop(r.Name) // Reads are to see the file that was judged.
		return err != nil, err == nil || errs.Is(err, errs.Corrupt) || errs.Is(err, errs.NotFound)
	})
	if news {
		s.damaged.Add(1)
		s.Log.Warn("a copy is damaged, and will be replaced from another node", "file", r.Name, "error", err)
	}
	return err
}

func (s *store) readThrough(ctx context.Context, r *storerpc.CopyRequest, pace *rate.Limiter) error {
	if r.Limit == storerpc.AsSynced && !s.hasWritten(r.Name) {
		return errs.New(errs.NotFound, "this run of storage node %q has not written %v", s.Name, r.Name)
	}
	f, err := s.open(r.Name)
	if errors.Is(err, syscall.EIO) && !r.Name.Segment { // It may be this file alone, so the probe may not find it.
		return errs.New(errs.Corrupt, "%w", err)
	} else if err != nil {
		if errs.Is(err, errs.NotFound) {
			s.endAppends(r.Name)
		}
		return err
	}
	defer func() { _ = f.Close() }()
	if r.Name.Segment {
		synced := s.limit(&storerpc.CopyRequest{Name: r.Name, Limit: storerpc.AsSynced})
		if size, err := f.Size(); err == nil && size < synced { // The name may have become another file's.
			s.endAppends(r.Name)
		}
		err = s.verifySegment(r, paced(ctx, f, pace))
	} else {
		err = storefmt.CopySorted(io.Discard, paced(ctx, f, pace), r.Name.File)
	}
	if err != nil && ctx.Err() == nil { // A sector that cannot be read is damage too.
		return errs.New(errs.Corrupt, "%w", err)
	}
	return ctx.Err()
}

func (s *store) mend(ctx context.Context, r *storerpc.CopyRequest) (*storefmt.End, error) {
	if r.Name.Segment && r.Priority == storerpc.SystemPriority {
		return s.mendSegment(ctx, r, nil)
	}
	if err := s.repairing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.repairing.Release(1)
	s.awaited.Add(1)
	defer s.awaited.Add(-1)
	if r.Name.Segment {
		return s.mendSegment(ctx, r, s.repairPace)
	}
	return nil, s.mendSorted(ctx, r)
}

// scrub finds the rot in files that nobody reads. Closed segments are flushed and
// deleted within minutes, and the replication manager sees to open ones. Each pass takes the volumes in a new order, so
// that a node which keeps restarting still gets to them all.
func (s *store) scrub(ctx context.Context) {
	for ok := true; ok; ok = backoff.Sleep(ctx, scrubRest) == nil {
		pace := newPace(max(s.space().used/int64(scrubPeriod/time.Second), minScrubRate))
		holdings := s.inventory.holdings()
		for _, i := range rand.Perm(len(holdings)) {
			for _, page := range rand.Perm(storerpc.Pages) {
				for _, e := range s.inventory.appendPage(nil, holdings[i].Volume, uint8(page)) {
					if ctx.Err() == nil {
						_ = s.verifyCopy(ctx, &storerpc.CopyRequest{Name: e.Name}, pace)
					}
				}
			}
		}
	}
}

func newPace(bytesPerSecond int64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), paceBytes)
}

// paced slows reading down to a pace, unless that is nil, and ends it with ctx.
func paced(ctx context.Context, r io.ReaderAt, pace *rate.Limiter) io.ReaderAt {
	return storerpc.ReaderFunc(func(p []byte, off int64) (int, error) {
		n, err := r.ReadAt(p, off)
		for owed := n; pace != nil && owed > 0; owed -= paceBytes {
			_ = backoff.Sleep(ctx, pace.ReserveN(time.Now(), min(owed, paceBytes)).Delay())
		}
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
		return n, err
	})
}
