package streams

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
)

const (
	// generationsPerKeep is how many begin in one retention. Changes are dropped a generation at a time, and so are kept up to an eighth longer.
	generationsPerKeep = 8
	// maxGenerations keeps the record and the rounds small. With so many, an overloaded partition waits for the next that is due.
	maxGenerations = 32
)

// turnOver drops the generations that have been kept for long enough, and begins one if that is due.
func (m *Manager) turnOver(ctx context.Context, s registry.Stream) (_ registry.Stream, err error) {
	watermark, _ := m.rounds.watermark()
	run := m.Time.Record().Run
	if kept, changed := retained(s.Generations, watermark, run, s.Keep); changed {
		s.Generations = kept
		if s, err = m.AsLeader.PutStream(ctx, s); err != nil {
			return s, err
		}
	}
	last := s.Generations[len(s.Generations)-1]
	if last.From > watermark { // The stream stands still, and more generations would only pile up.
		return s, nil
	}
	rates, fresh := m.rounds.load.rates(last.Table)
	due := run-last.Began >= s.Keep.Microseconds()/generationsPerKeep
	if !due && (!fresh || len(s.Generations) >= maxGenerations || !slices.ContainsFunc(rates, overloaded)) {
		return s, nil
	}
	cuts, err := m.plan(ctx, &s, rates)
	if err != nil || !due && len(cuts) <= len(last.Cuts) {
		return s, err
	}
	return m.addGeneration(ctx, s, cuts)
}

// retained returns the generations that are to be kept at a run count. The retention of each counts from when
// the watermark had passed it, so no change goes before readers have had that long to get it.
func retained(all []registry.Generation, watermark stream.Stamp, run int64, keep time.Duration) (kept []registry.Generation, changed bool) {
	kept = slices.Clone(all)
	for i := range kept[1:] {
		if kept[i].Completed == 0 && watermark >= kept[i+1].From-1 {
			kept[i].Completed, changed = max(run, 1), true
		}
	}
	for kept[0].Completed != 0 && run-kept[0].Completed >= keep.Microseconds() {
		kept, changed = kept[1:], true
	}
	return kept, changed
}

// plan returns the cuts for a stream's next generation. The rates are those of the last one's partitions, if they are known.
func (m *Manager) plan(ctx context.Context, s *registry.Stream, rates []float64) ([][]byte, error) {
	var starts [][]byte
	for row, err := range m.Catalog.Scan(ctx, s.TableID, keys.Range{}, catalog.Skip{Bodies: true}) {
		if err != nil {
			return nil, err
		}
		starts = appendStart(starts, row.Range.Start)
		lead.Progress(ctx)
	}
	var last stream.Generation
	if n := len(s.Generations); n > 0 {
		last = s.Generations[n-1].Generation
	}
	// Each server writes a piece to each partition in each round, so partitions must grow more slowly than servers: 600 get 61.
	usual := int(2.5 * math.Sqrt(float64(max(len(m.rounds.servers.All()), 1))))
	return recut(&last, rates, starts, usual), nil
}

// addGeneration makes a hidden table, and stores the record with that as its last generation.
func (m *Manager) addGeneration(ctx context.Context, s registry.Stream, cuts [][]byte) (registry.Stream, error) {
	table, err := m.tables.CreateHidden(ctx, s.Table, len(cuts)+1)
	if err != nil {
		return s, err
	}
	if err := m.rounds.storing.Acquire(ctx, 1); err != nil {
		return s, err
	}
	defer m.rounds.storing.Release(1)
	g := registry.Generation{Generation: stream.Generation{Table: table.ID, Name: table.Name, Cuts: cuts}}
	g.Began, g.Added = m.Time.Record().Run, m.Time.Now().UnixMicro()
	return m.AsLeader.AddGeneration(ctx, s, g)
}
