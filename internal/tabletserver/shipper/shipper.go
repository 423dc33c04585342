// Package shipper uploads one server's share of the off-site copy: its log, its tablets' sorted files and their catalog rows.
//
// It only reads what the server has already made durable, back from the storage nodes. So it holds back no write, flush,
// compaction or trim. What is deleted before it is uploaded is no longer needed: after an outage, it sends what there is then.
package shipper

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

const (
	// lookEvery is how often new files and new log are looked for.
	lookEvery = time.Second
	// idleTimeout is how long a round may be overdue before the background work pauses. It outlasts a failover.
	idleTimeout = 2 * time.Minute
)

// Shipper is safe for concurrent use. It does nothing until its first order.
type Shipper struct {
	ctx    context.Context // Ends with the incarnation.
	group  *tabletgroup.Group
	files  *files.Client
	hidden func(ids.Table) bool

	turn    *semaphore.Weighted // Of one, held for an order. It guards session.
	session *session
}

// New returns the shipper of a server's data. It leaves out the tables that are known to hold change streams, since no point has those.
func New(ctx context.Context, group *tabletgroup.Group, fc *files.Client, hidden func(ids.Table) bool) *Shipper {
	return &Shipper{ctx: ctx, group: group, files: fc, hidden: hidden, turn: semaphore.NewWeighted(1)}
}

// session is all that a server believes of one generation of a copy.
type session struct {
	ctx        context.Context
	end        context.CancelFunc
	idleFrom   atomic.Pointer[time.Time]
	generation uint64

	group   *tabletgroup.Group
	hidden  func(ids.Table) bool
	writer  ids.Incarnation
	folder  offsite.Folder
	files   *fileShipper
	log     *logShipper
	auditor *auditor

	published map[tabletID]published
	packs     map[offsite.Object]pack // Those that published names.
	round     round
}

// round is what has been shipped for the latest round.
type round struct {
	id      uint64
	parts   []control.ShippedPart
	covered map[tabletID]bool

	// As in control.ShipRequest and control.ShippedPart.
	barred              []ids.Volume
	audit, auditsBehind uint64
	thorough            bool
}

// Ship answers control.Ship.
func (s *Shipper) Ship(ctx context.Context, request *control.ShipRequest) (*control.ShipReply, error) {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.turn.Release(1)
	if old := s.session; old != nil && (old.folder.URL != request.URL || old.generation != request.Generation) {
		old.end()
		s.session = nil
	}
	if request.URL == "" {
		return new(control.ShipReply), nil
	}
	if s.session == nil {
		folder, err := offsite.Open(s.files, request.URL)
		if err != nil {
			return nil, err
		}
		s.session = s.begin(folder, request.Generation)
	}
	s.session.idleFrom.Store(new(time.Now().Add(request.Settings.Every + idleTimeout)))
	s.session.files.limit(request.Settings.BytesPerS)
	return s.session.ship(ctx, request), nil
}

func (s *Shipper) begin(folder offsite.Folder, generation uint64) *session {
	n := &session{generation: generation, group: s.group, hidden: s.hidden, writer: s.group.Owner.Incarnation, folder: folder, packs: map[offsite.Object]pack{}}
	n.ctx, n.end = context.WithCancel(s.ctx)
	n.idleFrom.Store(new(time.Now()))
	n.auditor = newAuditor(folder, s.files)
	n.files = newFileShipper(folder, s.files, n.auditor, s.group.Scheduler)
	n.log = newLogShipper(folder, n.writer, s.group.Log, s.group.Scheduler, s.hidden)
	go n.files.copyUrgent(n.ctx)
	go n.auditor.keepLooking(n.ctx)
	go n.auditor.keepScrubbing(n.ctx)
	go n.repeat(n.files.routineDue, func() {
		n.files.copyRoutine(n.ctx, slices.DeleteFunc(s.group.CommittedRows(), func(row *catalog.Row) bool { return s.hidden(row.Table) }))
	})
	go n.repeat(nil, func() { n.log.keepUp(n.ctx) })
	return n
}

// repeat does some work every lookEvery, and when a signal is raised, which may be nil.
func (s *session) repeat(due notify.Signal, work func()) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-due:
		case <-time.After(lookEvery):
		}
		if time.Now().Before(*s.idleFrom.Load()) && s.folder.Refusal() == nil { // Or it would read and compress in vain.
			work()
		}
	}
}
