package clustertime

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// knownWithin is how long ending the lag waits for every server to hear of a move.
	knownWithin = 20 * time.Second
	// expireCopyTimeout is how long it then waits for the storage nodes. This leader publishes nothing else meanwhile.
	expireCopyTimeout = 5 * time.Second
)

// Confirm takes a person's word that the machines' clocks are right. The request gives the time of day, so it can
// confirm no other than the one that the person has seen. It returns what ending the lag deletes, or would.
func (s *Service) Confirm(ctx context.Context, request *wire.ConfirmTimeRequest) (*wire.Overdue, error) {
	tables, err := s.Registry.Tables(ctx)
	if err != nil {
		return nil, errs.New(errs.Busy, "%w", err)
	}
	readings := s.readAll(ctx)

	s.mu.Lock()
	j := s.current()
	v, before, record := j.votesOf(readings), j.now(), j.published
	offset, ok := j.confirmed(v, request.Micros)
	if ok && !request.DryRun {
		j.offset, j.Gap, j.waitUntil, j.Differs, j.ignored = offset, false, 0, 0, 0
	}
	now := j.run + offset
	s.mu.Unlock()
	if !ok {
		return nil, errs.New(errs.Precondition, "no machine's clock is near %s, or under half are; they say %s: set them first, or give the right time",
			utc(request.Micros), utc(median(v.heard, before)))
	}

	kept := overdue(&record, record.Due()-record.Offset()+offset, tables)
	if request.DryRun {
		return kept, nil
	}
	s.Log.Warn("the cluster time has been confirmed", "event", "admin", "from", utc(before), "to", utc(now), "why", "tern confirm-time")
	if err := s.publish(ctx); err != nil || !request.Expire {
		return kept, lead.Halfway(err)
	}
	return kept, s.expire(ctx)
}

// expire ends the lag. It first waits until no server chooses timestamps by an earlier offset, since those cells would expire at once.
func (s *Service) expire(ctx context.Context) error {
	waiting, cancel := context.WithTimeout(ctx, knownWithin)
	defer cancel()
	for r := s.Record(); r.Last(clock.Move) > r.Last(clock.Known) || r.Run-r.Heard > maxSilence; r = s.Record() {
		if backoff.Sleep(waiting, publishEvery/hurry) != nil {
			return errs.New(errs.Precondition, "the time is confirmed, but nothing was deleted: "+
				"some server has neither heard of it nor been fenced, or most storage nodes cannot write; see tern status")
		}
	}
	return lead.Halfway(s.publishIf(ctx, func() bool {
		s.Log.Warn("ending the lag of expiry", "event", "admin", "why", "tern confirm-time --expire")
		s.mu.Lock()
		defer s.mu.Unlock()
		s.judge.expireAt = s.current().run + 1
		return true
	}))
}

// overdue returns what has expired by a time, and not by a record.
func overdue(r *clock.Record, now int64, tables []registry.Table) *wire.Overdue {
	found := &wire.Overdue{Cells: []wire.OverdueCells{}, Backups: []string{}}
	for _, table := range tables {
		if table.IsBackup() {
			if b := table.Backup; b.Expires != 0 && b.Expires <= now && !table.Spent(r) {
				found.Backups = append(found.Backups, b.Name)
			}
			continue
		}
		for _, f := range table.Families {
			for _, age := range (schema.Families{f}).AppendAges(nil) {
				if from, until := r.Cutoff(age), now-age.Microseconds(); from < until {
					found.Cells = append(found.Cells, wire.OverdueCells{
						Table: table.Name, Family: f.Name, MaxAge: age, From: time.UnixMicro(from).UTC(), Until: time.UnixMicro(until).UTC(),
					})
				}
			}
		}
	}
	return found
}
