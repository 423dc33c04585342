package clustertime

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Hold is how Start asks a person whether to set back the watermark of cluster version 1. Either the clocks are slow,
// and that would revive expired cells, or they were once fast, and to keep it would delete live ones. The records
// are the same in both cases. The zero value is ready, and it is safe for concurrent use.
type Hold struct {
	current   atomic.Pointer[question]
	confirmed atomic.Int64 // The time of day that a person last gave.
}

type question struct {
	clocks int64
	err    error
}

// Refuse returns the answer to a request for the leader while Start waits, and otherwise nil.
// A request that confirms the clocks ends the wait, and is told to try again.
func (h *Hold) Refuse(request any) error {
	q := h.current.Load()
	if q == nil {
		return nil
	}
	if r, ok := request.(*wire.ConfirmTimeRequest); ok && !r.DryRun && abs(r.Micros-q.clocks) <= agreeWithin {
		h.confirmed.Store(r.Micros)
		return errs.New(errs.Busy, "the time is being set back")
	}
	return q.err
}

// holdBack reports whether to set the watermark back could revive cells, and nobody has confirmed the clocks.
func (s *Service) holdBack(h *Hold, watermark, clocks int64) (bool, error) {
	if given := h.confirmed.Load(); given != 0 && abs(given-clocks) <= 2*agreeWithin {
		return false, nil
	}
	tables, err := s.Registry.Tables(s.Ctx)
	if err != nil || !slices.ContainsFunc(tables, func(t registry.Table) bool { return len(t.Families.AppendAges(nil)) > 0 }) {
		return false, err
	}
	q := &question{clocks: clocks, err: errs.New(errs.Precondition,
		"the upgrade waits: the earlier version expired cells as if it were %s, but the clocks say %s. If they are slow, set them. "+
			"If they are right, run tern confirm-time with the time now: that brings back the cells which that version hid too early and has not deleted, "+
			"and it may bring back a value whose replacement it has deleted", utc(watermark), utc(clocks))}
	if h.current.Swap(q) == nil {
		s.Log.Warn("serving no table", "event", "master", "why", q.err)
	}
	return true, nil
}

// checkInherited sets back a watermark that cluster version 1, which believed any clock, has left in the future.
// No tablet has been opened under it yet, so the cells that it would have expired are kept.
//
// This is the only chance to, so it waits for NTP. If most clocks are not heard or do not agree, it goes by those that it has.
func (s *Service) checkInherited(last registry.Watermark, hold *Hold) error {
	defer hold.current.Store(nil)
	for end := time.Now().Add(time.Duration(votesWait) * time.Microsecond); ; {
		readings := s.readAll(s.Ctx)
		v := s.current().votesOf(readings)
		if v.heard[0] > last.Run-agreeWithin {
			return nil
		}
		if !v.agreed && (v.ntpLeft > 0 || time.Now().Before(end)) {
			if err := backoff.Sleep(s.Ctx, readEvery/hurry); err != nil {
				return err
			}
			continue
		}
		now := v.median
		if !v.agreed {
			now = median(v.heard, last.Run)
		}
		if last.Run-now <= agreeWithin {
			return nil
		}
		if held, err := s.holdBack(hold, last.Run, now); err != nil {
			return err
		} else if held {
			if err := backoff.Sleep(s.Ctx, readEvery); err != nil {
				return err
			}
			continue
		}
		s.Log.Warn("setting back the time by which cells expire", "event", "master", "from", utc(last.Run), "to", utc(now),
			"why", "an earlier version had believed a wrong clock")
		s.judge.run, s.judge.published = now, clock.Record{Run: now, Heard: now}
		_, err := s.AsLeader.PutTime(s.Ctx, last, s.judge.published, registry.Time{}, nil)
		return err
	}
}

// dateInheritedBackups counts a backup's life from now, if an earlier version set its expiry and it seems to begin in the future.
// Those versions stored no LivesFrom, so a move forward would end it early. The time must not have followed the clocks yet.
func (s *Service) dateInheritedBackups() error {
	backups, err := s.Registry.TablesAt(s.Ctx, registry.Kept)
	if err != nil {
		return err
	}
	now := s.judge.now()
	for _, listed := range backups {
		if b := listed.Backup; b.Expires == 0 || b.LivesFrom != 0 || b.Started <= now {
			continue
		}
		record, err := s.Registry.Table(s.Ctx, listed.Name) // A list has no revisions.
		if err != nil {
			return err
		}
		if err := s.AsLeader.DateBackup(s.Ctx, record, now); err != nil {
			return err
		}
	}
	return nil
}
