package tabletserver

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
)

const (
	// watermarkStale is how late the watermark may be before a server asks etcd for it, and advances it. A leading master does so twice a second.
	watermarkStale = 750 * time.Millisecond
	// One server is first to do that. The others wait up to so much longer, each for its own time, so that few ask etcd at once.
	watermarkStandBy = 3 * time.Second
	// refreshTimeout is how long a tablet that has been slow to arrive waits for etcd.
	refreshTimeout = 500 * time.Millisecond
	// electionWait is how long servers leave it to a leader to account for a long outage of etcd. Only a leader can hear from them all.
	electionWait = 10 * time.Second
)

func (s *server) readClock(context.Context, *rpc.None) (*wire.ClockReading, error) {
	reading := wire.ReadingOf(s.Clock)
	if in := s.current.Load(); in != nil {
		reading.Incarnation, reading.Server = in.owner.Incarnation, s.time.Standing()
	}
	return reading, nil
}

func (s *server) learn(w registry.Watermark) { s.time.Learn(w.Record, int64(w.Revision)) }

// newestWatermark returns the newest publication that the server has heard of.
func (s *server) newestWatermark() registry.Watermark {
	record, revision := s.time.Record()
	return registry.Watermark{Record: *record, Revision: kv.Revision(revision)}
}

func (s *server) followWatermark(ctx context.Context) {
	for ctx.Err() == nil {
		parts, changed := s.watermark.Get()
		s.learn(registry.WatermarkOf(parts))
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// refreshWatermark is tabletgroup.Config.RefreshTime. If it fails, reads still wait for a cell that is a second overdue.
func (s *server) refreshWatermark(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	if published, err := s.Registry.Watermark(ctx); err == nil {
		s.learn(published)
	}
}

// publisher is what a server keeps from one advance of the watermark to the next.
type publisher struct {
	yielding time.Time // Zero, or since when it has left a long outage to a leader.
	copier   files.TimeCopier
	roll     rollCaller
}

// keepWatermarkMoving fetches the watermark if its watch lags, and advances it by elapsed time while no master does,
// so that cells go on expiring. It does that in etcd, so whoever serves a tablet next brings no cell back.
func (s *server) keepWatermarkMoving(ctx context.Context, in *incarnation) {
	var mine kv.Revision // Of the last publication that this server made or had to fetch.
	var failed time.Time
	var p publisher
	standBy := watermarkStale/3 + rand.N(watermarkStandBy)
	for ctx.Err() == nil {
		newest, timeout := s.newestWatermark(), watermarkStale+standBy
		if roots := s.catalog.Roots(); len(roots) > 0 && roots[0].Owner == in.owner || s.time.Superseded() || s.time.Trails() {
			timeout = watermarkStale
		} else if newest.Revision == mine {
			timeout = watermarkStale + watermarkStale/10
		}
		wait := timeout/3 - time.Since(failed)
		if _, late := s.time.Late(); newest.Revision == 0 {
			wait = watermarkStale
		} else if !s.time.Stale() {
			wait = max(wait, timeout-late)
		}
		if wait > 0 {
			_ = backoff.Sleep(ctx, min(wait, watermarkStale/3)) // A poll or a record may shorten the wait, and hold up reads until it ends.
			continue
		}
		call, cancel := context.WithTimeout(ctx, watermarkStandBy)
		if mine = s.advanceWatermark(call, in, &p); mine == 0 {
			failed = time.Now()
		}
		cancel()
	}
}

// advanceWatermark returns the revision of a publication that is no longer late, or zero if it has made or found none that is new.
func (s *server) advanceWatermark(ctx context.Context, in *incarnation, p *publisher) kv.Revision {
	old, err := s.Registry.Watermark(ctx)
	known := s.newestWatermark().Revision
	// Its revision tells the storage nodes whether the records have gone back. So it is left alone if they have.
	if err != nil || old.Revision < known {
		return 0
	}
	s.learn(old)
	_, late := s.time.Late()
	if late < watermarkStale {
		if old.Revision == known {
			return 0
		}
		return old.Revision
	}
	if late < clock.MaxSilence/2 {
		p.yielding = time.Time{}
	} else if p.yielding.IsZero() {
		p.yielding = time.Now()
	}
	// It is also left alone if no master has vouched for the records by giving this server a tablet.
	if in.load().Tablets == 0 || !p.yielding.IsZero() && time.Since(p.yielding) < electionWait {
		return 0
	}

	next, asked := old.Record, time.Now()
	next.Run += late.Microseconds() - s.time.Standing().Surplus()
	called := p.roll.result(s.time.Elapsed())
	left, _, err := s.Registry.Time(ctx)
	next.Run += time.Since(asked).Microseconds() // Or a slow member of etcd would make every record late.
	if err == nil {
		if left.Left {
			if next.Heard = max(next.Heard, min(left.Heard, next.Run)); next.AddPause(left.Lapses, old.Record) {
				next.Fold()
			}
		}
		next.AddKnown(old.Record)
		next.TakeRollCall(called, old.Record)
		p.copier.Copy(s.files, old.Record, next, left)
		next.TakeRollCall(p.copier.RollCall(), old.Record)
	}
	made, _ := s.Registry.AdvanceWatermark(ctx, old, next)
	s.learn(registry.Watermark{Record: next, Revision: made})
	if made != 0 {
		p.roll.begin(s, in, next.Run)
	}
	return made
}
