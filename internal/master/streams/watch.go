package streams

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc/wire"
)

// stalled is the age at which the status calls for a person. A recovery stops the streams, but not for so long.
const stalled = time.Minute

// Watch answers wire.WatchStream.
func (m *Manager) Watch(ctx context.Context, request *wire.WatchStreamRequest) (_ *wire.StreamView, err error) {
	view := new(wire.StreamView)
	if request.Now {
		if _, err := m.readable(ctx, request.Name); err != nil {
			return nil, err
		}
		waiting, cancel := context.WithTimeout(ctx, lead.ProgressTimeout/2) // So that the caller hears that it may try again.
		defer cancel()
		if view.Now, err = m.rounds.complete(waiting); err != nil {
			return nil, err
		}
		m.rounds.hurry.Raise() // The caller will wait for the next.
	} else if request.After != 0 {
		holding, cancel := context.WithTimeout(ctx, 2*roundEvery)
		defer cancel()
		_ = m.rounds.await(holding, func() bool { return m.rounds.progress.watermark.stamp > request.After }) // Or else it hears that nothing is new.
	}
	now := m.Time.Now()
	watermark, age := m.rounds.watermark() // First, so that the record has its generations, and tells of any loss below it.
	view.Watermark, view.AsOf = watermark, min(int64(watermark), now.Add(-age).UnixMicro())
	s, err := m.readable(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	table, err := m.tables.Aimed(ctx, request.Name, s.TableID, 0)
	if err != nil {
		return nil, err
	}
	if view.Layout, view.Table, view.Version = s.Layout(), table.ID, table.Version; request.Now {
		view.History, view.Milestones = table.History, s.Milestones
	}
	view.Cluster, err = m.Registry.ClusterID(ctx)
	return view, err
}

// readable returns a table's stream, or says why it has none that can be read.
func (m *Manager) readable(ctx context.Context, name string) (s registry.Stream, _ error) {
	table, err := m.tables.Aimed(ctx, name, 0, 0)
	if err != nil {
		return s, err
	}
	switch s, err = m.Registry.Stream(ctx, name); {
	case err != nil:
		return s, err
	case s.TableID == table.ID && s.Broken != "":
		return s, errs.New(errs.Precondition, "%s", broken(&s))
	case s.TableID != table.ID:
		return s, errs.New(errs.Precondition, "table %q has no change stream: 'tern stream enable %[1]s' begins one", name)
	case !s.Enabled:
		return s, errs.New(errs.Busy, "the change stream of table %q is still being enabled", name)
	}
	return s, nil
}

func broken(s *registry.Stream) string {
	return fmt.Sprintf("the change stream of table %s has ended, and may lack changes, since %s: "+
		"run 'tern stream enable %[1]s' and have its readers copy the table again, or run 'tern stream disable %[1]s'", s.Table, s.Broken)
}

func (m *Manager) statuses() (all []wire.StreamStatus) {
	streams := m.rounds.streams.Load()
	if streams == nil {
		return nil
	}
	_, age := m.rounds.watermark()
	for _, s := range streams.All() {
		status := wire.StreamStatus{Table: s.Table, KeepS: s.Keep.Seconds(), Broken: s.Broken}
		if s.Broken == "" {
			status.AgeS, status.Partitions = age.Seconds(), s.Generations[len(s.Generations)-1].Partitions()
		}
		all = append(all, status)
	}
	return all
}

// AddTo adds the streams to the status.
func (m *Manager) AddTo(status *wire.Status) {
	status.Streams = m.statuses()
	var age time.Duration
	for _, s := range status.Streams {
		if age = max(age, time.Duration(s.AgeS*float64(time.Second))); s.Broken != "" {
			status.Need(broken(&registry.Stream{Table: s.Table, Broken: s.Broken}))
		}
	}
	if age >= stalled {
		status.Need(fmt.Sprintf("the change streams have stood still for %v, since %s. Logs grow meanwhile, until writes to streamed tables are refused: "+
			"see to the other notes, or give the streams up with 'tern stream disable'", age.Round(time.Second), m.rounds.obstacle()))
	}
}

// Measure reports the streams' metrics. They name no table, since all share one watermark.
func (m *Manager) Measure(report metrics.Report) {
	var sound, ended, age float64
	for _, s := range m.statuses() {
		if age = max(age, s.AgeS); s.Broken == "" {
			sound++
		} else {
			ended++
		}
	}
	report("tern_streams", "Tables that have a change stream.", sound)
	report("tern_streams_broken", "Change streams that a loss has ended, and that nobody has enabled again or disabled.", ended)
	report("tern_stream_age_seconds", "How long ago a change may have been acknowledged that readers of streams cannot get yet.", age)
}
