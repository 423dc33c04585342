package offsitemgr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// RoundTimeout outlasts the recovery of a server. A round that takes longer begins again, so that its point is not old at birth.
	RoundTimeout = 90 * time.Second
	// retryAfter is the pause after a round that has failed.
	retryAfter = time.Second
	// Within a round, the servers are asked again after a tenth of the time that it has taken, within these bounds.
	minAskPause, maxAskPause = 100 * time.Millisecond, 2 * time.Second
	// slowServerWait is how long a round waits for the last answers before it asks the other servers again.
	slowServerWait = time.Second
	// maxLate bounds the key ranges that the status names.
	maxLate = 10
)

// takenPoint is a point that this leader has written.
type takenPoint struct {
	wire.OffsitePoint
	name       offsite.PointName
	generation uint64
	began      time.Time
	beganWall  int64 // By this machine's clock.
	auditing
}

// auditing is what a round has asked in control.ShipRequest, and what its control.ShippedParts have said together.
type auditing struct {
	audit, auditsBehind uint64
	thorough            bool
	unread              int64
}

// outcome is how a round went.
type outcome struct {
	began   time.Time
	failure error
	late    []string
}

func (m *Manager) takePoints() {
	for shipping := false; m.Ctx.Err() == nil; {
		began := time.Now()
		record, err := m.readRecord(m.Ctx)
		switch {
		case err != nil:
		case record.Running():
			shipping, err = true, m.takePoint(record, began)
		case shipping:
			shipping = false
			m.dismissServers()
		}
		m.locked(func() {
			m.outcome.began, m.outcome.failure = began, err
			if err == nil {
				m.outcome.late = nil
			}
		})
		m.Note("taking an off-site point", err)
		m.roundEnd.Raise()
		pause := max(record.Settings.Every, minEvery) - time.Since(began)
		if err != nil {
			pause = retryAfter
		}
		select {
		case <-time.After(pause):
		case <-m.roundDue:
		case <-m.Ctx.Done():
		}
	}
}

// dismissServers ends their uploads. One that does not hear of it soon pauses by itself.
func (m *Manager) dismissServers() {
	ctx, cancel := context.WithTimeout(m.Ctx, 10*time.Second)
	defer cancel()
	parallel.Each(lead.CallsAtOnce, m.Servers.All(), func(_ int, server *servermgr.Member) {
		_, _ = servermgr.Ask(ctx, m.Servers, server.Incarnation, control.Ship, control.ShipRequest{})
	})
}

// TakePoint answers wire.TakePoint.
func (m *Manager) TakePoint(ctx context.Context, _ *rpc.None) (*wire.OffsitePoint, error) {
	m.locked(func() { m.syncs++ })
	defer m.locked(func() { m.syncs-- })
	point, err := m.freshPoint(ctx, true)
	return &point.OffsitePoint, err
}

var errUnshipped = errors.New("they are not served, or their server is slow")

var errAuditing error = errs.New(errs.Busy, "one was taken, but the servers have yet to read back all that it needs, with any files that a restored table "+
	"has not fetched: check their buckets, or allow more time")

// freshPoint returns a point that began after the call, and whose objects have all been seen in the bucket since.
// If thorough, they have been read through.
func (m *Manager) freshPoint(ctx context.Context, thorough bool) (point takenPoint, _ error) {
	if _, _, err := m.ownFolder(ctx); err != nil {
		return point, err
	}
	var audit uint64
	m.locked(func() { // The first is random, so that no server takes another leader's audit for this one.
		m.lastAudit = cmp.Or(m.lastAudit, rand.Uint64()>>1) + 1
		audit = m.lastAudit
	})
	asked := time.Now()
	if err := backoff.Sleep(ctx, time.Microsecond); err != nil { // So that the next round is seen to be later, by any clock.
		return point, err
	}
	m.roundDue.Raise()
	for unread := int64(math.MaxInt64); ; {
		next := m.roundEnd.Next()
		var last outcome
		m.locked(func() { point, last = m.newest, m.outcome })
		switch record := m.lastRecord(); {
		case point.began.After(asked) && point.auditsBehind <= point.audit-audit && (point.thorough || !thorough):
			return point, nil
		case !record.Running():
			return point, errNoCopy
		case last.began.After(asked) && errs.KindOf(last.failure).Final():
			return point, last.failure
		}
		var again <-chan time.Time
		if point.began.After(asked) {
			if again = time.After(maxAskPause); last.failure == nil || errors.Is(last.failure, errUnshipped) { // Servers are slow while they read.
				last.failure = errAuditing
			}
			if point.unread < unread {
				lead.Progress(ctx)
			}
			unread = point.unread // It rises when tablets move, or another audit begins.
		}
		select {
		case <-next:
		case <-again:
			m.roundDue.Raise()
		case <-ctx.Done():
			return point, fmt.Errorf("no point has been completed: %w", cmp.Or(last.failure, ctx.Err()))
		}
	}
}

// takePoint makes one round, and writes its point if every key of every table was shipped.
func (m *Manager) takePoint(record registry.Offsite, began time.Time) error {
	ctx, cancel := context.WithTimeout(m.Ctx, RoundTimeout)
	defer cancel()
	folder, err := offsite.Open(m.Files, record.URL)
	if err != nil {
		return err
	}
	if !record.Last.Outage && m.outageSinceLast() { // For the next leader.
		if _, err := m.changeUnlessRestarted(ctx, record, func(o *registry.Offsite) { o.Last.Outage = true }); err != nil {
			return errs.New(errs.Busy, "%w", err)
		}
	}
	if err := m.AwaitFoundingTables(ctx); err != nil {
		return err
	}
	last, beganWall := registry.LastPoint{BeganRun: m.run()}, m.Clock.Wall()
	last.Began = m.Time.Now().UnixMicro()
	watermark, err := m.Registry.Watermark(ctx)
	if err != nil {
		return err
	}
	previous, err := m.checkFolder(ctx, record, folder)
	if err != nil {
		return err
	}
	offsets, err := m.Tables.ReadOffsets(ctx, func(ids.Table) bool { return true })
	if err != nil {
		return err
	}
	r := &round{Manager: m, record: record, id: rand.Uint64(), answered: notify.NewSignal(), servers: map[ids.Incarnation]*answers{}}
	m.locked(func() { r.audit, r.thorough = m.lastAudit, m.syncs > 0 })
	point, err := r.run(ctx)
	if err != nil {
		return err
	}
	for i, table := range point.Tables {
		if earlier, found := offsets[table.ID]; found {
			earlier.Loss = table.Offsets.Loss // One may have been accepted meanwhile.
			point.Tables[i].Offsets = earlier
		}
	}
	point.FirstTime, point.Origins = watermark.Record, r.origins
	point.Began, point.Ended = last.Began, max(m.Time.Now().UnixMicro(), last.Began)

	name := offsite.PointName{Ended: point.Ended, Run: m.run(), Token: rand.Uint64()}
	record, err = m.changeUnlessRestarted(ctx, record, func(o *registry.Offsite) {
		reserve(o, name.Token, previous)
		name.Number = o.Number
		used := map[ids.Volume]uint64{}
		maps.Copy(used, o.LastUse)
		for _, source := range point.Sources {
			used[source.Volume] = o.Number
		}
		o.LastUse = used
	})
	if err != nil {
		return errs.New(errs.Busy, "%w", err)
	}
	if err := folder.Write(ctx, name.String(), offsite.Encode(point)); err != nil {
		return err
	}
	if err := requireNewest(ctx, record, folder, name); err != nil {
		return err
	}
	last.OffsitePoint, last.Number = point.OffsitePoint, name.Number
	if _, err := m.changeUnlessRestarted(ctx, record, func(o *registry.Offsite) { o.Last = last }); err != nil {
		return errs.New(errs.Busy, "%w", err)
	}
	m.locked(func() {
		m.newest = takenPoint{point.OffsitePoint, name, record.Generation, began, beganWall, r.auditing}
	})
	return nil
}

// run returns the run count, by which points age. No wall clock moves it.
func (m *Manager) run() int64 { return m.Time.Sample().Run }

// checkFolder sees that the folder is this cluster's alone, and as it was left. It returns the newest point.
func (m *Manager) checkFolder(ctx context.Context, record registry.Offsite, folder offsite.Folder) (newest offsite.PointName, err error) {
	if err = m.requireHome(ctx); err == nil {
		newest, err = m.newestOwn(ctx, folder)
	}
	switch {
	case err != nil:
		return newest, err
	case newest.Number < record.Last.Number:
		return newest, m.startAfresh(ctx, record, errs.New(errs.Corrupt, "the newest point has gone from %s", folder.URL))
	}
	pins, err := m.foreignPins(ctx, folder)
	if err == nil {
		m.locked(func() { m.pins = pins })
	}
	return newest, err
}

// startAfresh follows a loss in the folder. The copy counts as having no point, until the servers have sent again all that is missing.
func (m *Manager) startAfresh(ctx context.Context, record registry.Offsite, loss error) error {
	m.Log.Error("the off-site copy is being checked and sent again", "event", "master", "why", loss)
	_, err := m.changeUnlessRestarted(ctx, record, func(o *registry.Offsite) { o.Generation, o.Last = rand.Uint64(), registry.LastPoint{} })
	return errors.Join(loss, err)
}

// round asks every server to ship its tablets, again and again until the answers cover all keys. It reads no catalog.
type round struct {
	*Manager
	record   registry.Offsite
	id       uint64
	answered notify.Signal        // Raised when no call is left open.
	atStart  map[ids.Table]uint64 // The versions of the tables that were to be copied when the round began.
	origins  map[ids.Table]string

	auditing
	// Of the sources that parts have named, those that the point may name too, and the others.
	claimed map[ids.Volume]offsite.Source
	barred  []ids.Volume

	mu      sync.Mutex // Guards the fields below.
	servers map[ids.Incarnation]*answers
	open    int
}

// answers is what one server has said in a round.
type answers struct {
	asking  bool
	parts   []control.ShippedPart
	failure error
}

// run returns a point that lacks only its times.
func (r *round) run(ctx context.Context) (*offsite.Point, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.claimed = map[ids.Volume]offsite.Source{}
	atStart, err := r.copiedTables(ctx)
	if err != nil {
		return nil, err
	}
	var why error
	for began := time.Now(); ; {
		for _, server := range r.Servers.All() {
			r.ask(ctx, &calls, server)
		}
		r.awaitAnswers()
		parts, failure := r.heard()
		if err := r.claimSources(ctx, parts); err != nil {
			return nil, err
		}
		parts = slices.DeleteFunc(parts, r.namesBarred)
		tables, err := r.copiedTables(ctx) // After the parts, so that no row is ahead of its table.
		if err != nil {
			return nil, cmp.Or(why, err)
		}
		tables = withoutLatecomers(tables, atStart, parts)
		tablets, late := cover(tables, parts)
		if len(late) == 0 {
			return r.describe(ctx, tables, parts, tablets)
		}
		why = errs.New(errs.Busy, "some keys have not been shipped: %w", cmp.Or(failure, errUnshipped))
		r.locked(func() { r.outcome.late, r.outcome.failure = late, why })
		if now := r.lastRecord(); now.Generation != r.record.Generation || now.Settings != r.record.Settings || !now.Running() {
			return nil, errRestarted
		}
		if backoff.Sleep(ctx, min(max(time.Since(began)/10, minAskPause), maxAskPause)) != nil {
			return nil, why
		}
	}
}

// copiedTables returns the definitions that a point is to have. It has no change stream, and no replica that is half copied.
// It fails if a replica may have had half a row during the round.
func (r *round) copiedTables(ctx context.Context) (tables []schema.Table, _ error) {
	first := r.atStart == nil
	if first {
		r.atStart, r.origins = map[ids.Table]uint64{}, map[ids.Table]string{}
	}
	records, err := r.Registry.Tables(ctx)
	for _, t := range records {
		if t.Stage != registry.Ready || t.IsHidden() || t.Access().Seeding {
			continue
		}
		if t.Origin != "" {
			r.origins[t.ID] = t.Origin
		}
		if first {
			r.atStart[t.ID] = t.Version
		}
		if version, copied := r.atStart[t.ID]; copied || t.PartialAt == 0 { // Otherwise it has been seeded since, and is for the next point.
			tables, err = append(tables, t.ForCopy()), cmp.Or(err, t.CheckWholeSince(version))
		}
	}
	return tables, err
}

// awaitAnswers returns when no call is open, or after slowServerWait.
// The signal alone does not show that, since it may be from calls that ended after the last wait.
func (r *round) awaitAnswers() {
	for overdue := time.After(slowServerWait); r.anyOpen(); {
		select {
		case <-r.answered:
		case <-overdue:
			return
		}
	}
}

func (r *round) anyOpen() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.open > 0
}

// ask calls a server, unless it has yet to answer the last call.
func (r *round) ask(ctx context.Context, calls *sync.WaitGroup, server *servermgr.Member) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := cmp.Or(r.servers[server.Incarnation], new(answers))
	if a.asking {
		return
	}
	r.servers[server.Incarnation], a.asking = a, true
	r.open++
	request := control.ShipRequest{
		URL: r.record.URL, Generation: r.record.Generation, Settings: r.record.Settings, Round: r.id,
		Barred: r.barred, Audit: r.audit, Thorough: r.thorough,
	}
	for _, part := range a.parts {
		request.Heard = append(request.Heard, part.Object)
	}
	calls.Go(func() {
		reply, err := servermgr.Ask(ctx, r.Servers, server.Incarnation, control.Ship, request)
		r.mu.Lock()
		defer r.mu.Unlock()
		if err == nil {
			a.parts = append(a.parts, reply.Parts...)
			if reply.Error != nil {
				err = reply.Error
			}
		}
		a.asking, a.failure = false, nil
		if err != nil {
			a.failure = fmt.Errorf("%s: %w", server.Name, err)
		}
		if r.open--; r.open == 0 {
			r.answered.Raise()
		}
	})
}

// heard returns all parts so far, and the failure of one server that still runs.
func (r *round) heard() (parts []control.ShippedPart, failure error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.servers)) {
		if parts = append(parts, r.servers[id].parts...); r.Servers.Find(id) != nil {
			failure = cmp.Or(r.servers[id].failure, failure)
		}
	}
	return parts, failure
}

// withoutLatecomers leaves out the tables that are newer than the round, unless all are shipped, since a stream of those would put the point off for ever.
// If a table has gone meanwhile, it leaves out none: its rows may live on only in a backup, or in a table that was restored from it.
func withoutLatecomers(tables, atStart []schema.Table, parts []control.ShippedPart) []schema.Table {
	present, wanted := map[ids.Table]bool{}, map[ids.Table]bool{}
	for _, table := range tables {
		present[table.ID] = true
	}
	for _, table := range atStart {
		if wanted[table.ID] = true; !present[table.ID] {
			return tables
		}
	}
	if _, late := cover(tables, parts); len(late) == 0 {
		return tables
	}
	return slices.DeleteFunc(slices.Clone(tables), func(table schema.Table) bool { return !wanted[table.ID] })
}

// cover counts the tablets that the parts have of the tables, and describes the first ranges that they lack.
func cover(tables []schema.Table, parts []control.ShippedPart) (tablets int, late []string) {
	ranges := map[ids.Table][]keys.Range{}
	for _, part := range parts {
		for _, span := range part.Spans {
			ranges[span.Table] = append(ranges[span.Table], span.Range)
		}
	}
	for _, table := range tables {
		gaps := offsite.Cover(ranges[table.ID], func(r keys.Range) keys.Range { return r }, func(_, _ keys.Range) { tablets++ })
		for _, gap := range gaps[:min(len(gaps), maxLate-len(late))] {
			late = append(late, fmt.Sprintf("%s %.200s", table.Name, gap))
		}
	}
	return tablets, late
}

// describe adds the masters' other records.
func (r *round) describe(ctx context.Context, tables []schema.Table, parts []control.ShippedPart, tablets int) (*offsite.Point, error) {
	p := &offsite.Point{Tables: tables}
	p.Tablets = tablets
	var volumes []ids.Volume
	for _, part := range parts {
		p.Parts, volumes = append(p.Parts, part.Object), append(volumes, part.Sources...)
		r.auditsBehind, r.unread = max(r.auditsBehind, part.AuditsBehind), r.unread+part.Unread
	}
	slices.Sort(volumes)
	for _, volume := range slices.Compact(volumes) {
		p.Sources = append(p.Sources, r.claimed[volume])
	}
	var watermark registry.Watermark
	err := backoff.Steps(ctx,
		func() (err error) { p.Cluster, err = r.Registry.ClusterID(ctx); return err },
		func() (err error) { p.Tokens, err = r.Registry.Tokens(ctx); return err },
		func() (err error) { p.Settings, err = r.Registry.Settings(ctx); return err },
		func() (err error) { p.Instances, err = r.Registry.Instances(ctx); return err },
		func() (err error) { watermark, err = r.Registry.Watermark(ctx); return err },
		func() error { return r.Files.CheckRecords(ctx) }, // Masters that have been replaced may lack tables.
	)
	p.Time = watermark.Record
	return p, err
}
