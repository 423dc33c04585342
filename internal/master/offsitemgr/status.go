package offsitemgr

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// overdueAfter is by how much a point may be late before the status asks for a person. It outlasts the recovery of a server.
const overdueAfter = 2 * time.Minute

// age returns the time since the newest complete point began, by whichever of four clocks says most. The run count misses outages,
// the cluster time shows a pause of all machines only later, the time of day can be set back, and this process's clock began with the term.
func (m *Manager) age() (_ time.Duration, known bool) {
	now, run, wall := m.Time.Now().UnixMicro(), m.run(), m.Clock.Wall()
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.record.Last
	elapsed, beganWall := time.Duration(0), last.Began
	if m.newest.name.Number != 0 {
		elapsed, beganWall = time.Since(m.newest.began), m.newest.beganWall
	}
	return max(elapsed, time.Duration(max(now-last.Began, run-last.BeganRun, wall-beganWall))*time.Microsecond), last.Number != 0
}

// outageSinceLast reports whether all four clocks may have missed some time since the newest point.
func (m *Manager) outageSinceLast() bool {
	outage := m.Time.AfterOutage()
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.record.Last.Outage || outage && m.record.Last.Number != 0 && m.newest.name.Number == 0
}

// copyStatus is Status without the restores.
func (m *Manager) copyStatus() *wire.OffsiteStatus {
	s := &wire.OffsiteStatus{MayBeOlder: m.outageSinceLast()}
	age, known := m.age()
	m.mu.Lock()
	defer m.mu.Unlock()
	s.URL, s.Running, s.OffsiteSettings = m.record.URL, m.record.Running(), m.record.Settings
	s.Late, s.Pins = slices.Clone(m.outcome.late), slices.Clone(m.pins)
	if known {
		s.AgeS, s.Point = new(age.Seconds()), new(m.record.Last.OffsitePoint)
	}
	if m.outcome.failure != nil {
		s.Problem = m.outcome.failure.Error()
	}
	return s
}

func (m *Manager) unfetchedBytes() (total int64) {
	for _, server := range m.Servers.All() {
		if report := server.Report(); report != nil {
			total += report.Load.UnfetchedBytes
		}
	}
	return total
}

// Status answers wire.GetOffsite.
func (m *Manager) Status(ctx context.Context, _ *rpc.None) (*wire.OffsiteStatus, error) {
	if _, err := m.readRecord(ctx); err != nil {
		return nil, err
	}
	sources, err := m.Registry.Sources(ctx)
	if err != nil {
		return nil, err
	}
	s := m.copyStatus()
	s.UnfetchedBytes = m.unfetchedBytes()
	var source registry.Source
	for _, each := range sources {
		if each.Volume == ids.FirstOffsite {
			source = each
		}
		if !each.Released && each.URL != s.URL && !slices.Contains(s.Needs, each.URL) {
			s.Needs = append(s.Needs, each.URL)
		}
	}
	if origin := source.Origin; origin != nil {
		s.Restore = &wire.RestoreStatus{From: source.URL, Point: origin.Point, Serving: origin.Serving, Released: source.Released, Instances: origin.Instances}
		m.locked(func() {
			if m.restoreFailure != nil {
				s.Restore.Problem, s.Restore.Damaged = m.restoreFailure.Error(), errs.Is(m.restoreFailure, errs.Corrupt)
			}
		})
	}
	return s, nil
}

// Holders returns the folders that may have the cluster's rows: that of its copy, those that it has left, and those that it has restored from.
func (m *Manager) Holders(ctx context.Context) (holders []wire.Holder, _ error) {
	record, err := m.readRecord(ctx)
	if err != nil {
		return nil, err
	}
	sources, err := m.Registry.Sources(ctx)
	if err != nil {
		return nil, err
	}
	add := func(url string, since int64) {
		if !slices.ContainsFunc(holders, func(h wire.Holder) bool { return h.Name == url }) {
			holders = append(holders, wire.Holder{Kind: wire.InOffsite, Name: url, Since: since})
		}
	}
	if record.URL != "" {
		add(record.URL, m.oldest(ctx, record))
	}
	for _, url := range record.Left {
		add(url, 0)
	}
	for _, source := range sources {
		add(source.URL, 0)
	}
	return holders, nil
}

// oldest returns a time before which the cluster's copy holds nothing of what the tables were.
// That is zero if the bucket does not say soon, or if a point is pinned.
func (m *Manager) oldest(ctx context.Context, record registry.Offsite) (micros int64) {
	const timeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if folder, err := offsite.Open(m.Files, record.URL); err == nil {
		pins, err1 := folder.Pins(ctx)
		points, err2 := pointsBefore(ctx, folder, math.MaxUint64)
		if err1 == nil && err2 == nil && len(pins) == 0 && len(points) > 0 {
			micros = points[0].Ended - collectEvery(record.Settings).Microseconds() // Objects may outlast their points by a pass.
		}
	}
	return micros
}

// AddTo adds notes to the cluster's status. They name no row key, since a monitor's token may read them.
func (m *Manager) AddTo(status *wire.Status) {
	m.locked(func() {
		if m.restoreFailure != nil {
			status.Need("the restore from the off-site copy is held up: tern offsite status says why")
		} else if m.restoring {
			status.Tell("the tables are being restored from the off-site copy")
		}
	})
	s := m.copyStatus()
	switch {
	case !s.Running:
	case s.AgeS == nil:
		status.Tell("the off-site copy has no complete point yet, and protects nothing: tern offsite status says what it waits for")
	case *s.AgeS > (s.Every + overdueAfter).Seconds():
		status.Need(fmt.Sprintf("the off-site copy is over %v old: tern offsite status says which keys are late, and why", s.Every+overdueAfter))
	case s.MayBeOlder:
		status.Tell("the off-site copy has no point from after the last outage, so its age is not certain")
	}
}

// Measure reports the metrics.
func (m *Manager) Measure(report metrics.Report) {
	s := m.copyStatus()
	if !s.Running {
		return
	}
	age := math.Inf(1)
	if s.AgeS != nil && !s.MayBeOlder {
		age = *s.AgeS
	}
	report("tern_offsite_age_seconds",
		"Since the newest complete point of the off-site copy began. It is infinite until there is one, and after an outage of all machines.", age)
	report("tern_offsite_interval_seconds", "The time between two points of the off-site copy.", s.Every.Seconds())
}
