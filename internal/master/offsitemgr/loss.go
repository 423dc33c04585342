package offsitemgr

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
)

// AcceptLoss has the restores from the copy at a URL go on without the objects of log that are missing or damaged now.
func (m *Manager) AcceptLoss(ctx context.Context, url string) error {
	sources, err := m.Registry.Sources(ctx)
	if err != nil {
		return err
	}
	var outcome error = errs.New(errs.NotFound, "no restore from %.200s lacks an object of log: tern offsite status has the copy's URL", url)
	for _, source := range sources {
		if source.URL != strings.TrimRight(url, "/") || !source.Pinned {
			continue
		}
		lost, err := m.lostLog(ctx, source)
		if source.Released && errs.Is(err, errs.Corrupt) { // Its point has been collected since.
			continue
		} else if err != nil {
			return err
		} else if len(lost) == 0 {
			continue
		}
		restored := slices.Collect(maps.Values(source.Tables))
		if err := m.AsLeader.DoubtOffsets(ctx, func(id ids.Table) bool { return slices.Contains(restored, id) }); err != nil {
			return lead.Halfway(err)
		}
		if err := m.AsLeader.BreakStreams(ctx, "tern accept-loss gave up a part of an off-site copy"); err != nil {
			return lead.Halfway(err)
		}
		err = m.AsLeader.ChangeSource(ctx, source.Volume, func(s *registry.Source) {
			s.GivenUp = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.GivenUp, lost))))
		})
		if err != nil {
			return lead.Halfway(err)
		}
		m.Log.Warn("gave up objects of log in an off-site copy", "event", "admin", "url", source.URL, "objects", len(lost), "why", "tern accept-loss")
		outcome = nil
	}
	return outcome
}

// givenUpBefore returns the objects of log that a new source lacks, and that a person has given up for another restore from its copy.
// A table's restore that has failed is not resumed, but made again.
func (m *Manager) givenUpBefore(ctx context.Context, source registry.Source) ([]uint64, error) {
	earlier, err := m.Registry.Sources(ctx)
	var givenUp []uint64
	for _, s := range earlier {
		if s.URL == source.URL {
			givenUp = append(givenUp, s.GivenUp...)
		}
	}
	if err != nil || len(givenUp) == 0 {
		return nil, err
	}
	lost, err := m.lostLog(ctx, source) // One may have been put back.
	return slices.DeleteFunc(lost, func(seq uint64) bool { return !slices.Contains(givenUp, seq) }), err
}

func (m *Manager) lostLog(ctx context.Context, source registry.Source) (lost []uint64, _ error) {
	folder, err := offsite.Open(m.Files, source.URL)
	if err != nil {
		return nil, err
	}
	if !source.Pinned || source.Released {
		source.Pin = source.Original
	}
	point, err := folder.Pinned(ctx, source)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	err = parallel.Try(ctx, offsite.CallsAtOnce, point.Parts, func(ctx context.Context, object offsite.Object) error {
		part, err := folder.Part(ctx, object)
		if err != nil {
			return err
		}
		for _, chunk := range part.Log {
			if err := folder.CheckChunk(ctx, chunk); errs.Is(err, errs.Corrupt) {
				mu.Lock()
				lost = append(lost, chunk.Object.Seq)
				mu.Unlock()
			} else if err != nil {
				return err
			}
			lead.Progress(ctx)
		}
		return nil
	})
	return lost, err
}
