package offsitemgr

// A point may name files in its own folder, and in the copies that the cluster was founded from, which a person keeps
// until ReleaseSources succeeds. It names none in a folder that the cluster has left, nor any whose pin has gone.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/registry"
)

func ofFounding(s registry.Source) bool {
	return s.Volume == ids.FirstOffsite || s.Parent == ids.FirstOffsite
}

// foundedFrom reports whether the founding of the cluster took files from the copy at a URL.
func foundedFrom(all []registry.Source, url string) bool {
	return slices.ContainsFunc(all, func(s registry.Source) bool { return ofFounding(s) && s.URL == url })
}

// claimSources claims or bars each source that the parts name.
func (r *round) claimSources(ctx context.Context, parts []control.ShippedPart) error {
	for _, part := range parts {
		for _, volume := range part.Sources {
			if _, claimed := r.claimed[volume]; claimed || slices.Contains(r.barred, volume) {
				continue
			}
			if err := r.claim(ctx, volume); err != nil {
				return fmt.Errorf("claiming the files that a restored table has yet to fetch: %w", err)
			}
		}
	}
	return nil
}

func (r *round) claim(ctx context.Context, volume ids.Volume) error {
	all, err := r.Registry.Sources(ctx)
	if err != nil {
		return err
	}
	for _, s := range all {
		if s.Volume != volume || s.URL != r.record.URL && !foundedFrom(all, s.URL) {
			continue
		}
		if err := r.claimFor(ctx, s, r.record.URL); !errs.Is(err, errs.Corrupt) {
			r.claimed[volume] = offsite.Source{Volume: volume, URL: s.URL, Pin: s.Pin}
			return err
		}
	}
	r.barred, r.id = append(r.barred, volume), rand.Uint64() // Under another ID the servers ship those tablets again.
	return nil
}

func (m *Manager) claimFor(ctx context.Context, source registry.Source, url string) error {
	folder, err := offsite.Open(m.Files, source.URL)
	if err != nil {
		return err
	}
	return folder.Claim(ctx, source.Pin, url)
}

func (r *round) namesBarred(part control.ShippedPart) bool {
	return slices.ContainsFunc(part.Sources, func(v ids.Volume) bool { return slices.Contains(r.barred, v) })
}

// claimBeforeLeaving makes up for the claims that points of cluster version 5 lack, before the record forgets their folder.
// A bucket that is away does not stop the move, since it may be the reason for it.
func (m *Manager) claimBeforeLeaving(ctx context.Context, next string) error {
	record := m.lastRecord()
	if record.URL == next || len(record.LastUse) == 0 {
		return nil
	}
	sources, err := m.Registry.Sources(ctx)
	for _, s := range sources {
		if s.Released || record.LastUse[s.Volume] == 0 || s.URL == record.URL {
			continue
		}
		if err := m.claimFor(ctx, s, record.URL); err != nil {
			m.Log.Warn("the off-site copy that is being left may need another, which cannot be reached", "event", "admin", "left", record.URL, "error", err)
		}
	}
	return err
}
