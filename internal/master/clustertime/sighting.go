package clustertime

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

// Sighting is the record of the time that a master found before it stood for election.
// After a power cut of all, that is the only proof of the time for which it has waited to lead.
type Sighting struct {
	record clock.Record
	uptime time.Duration
}

// Sight takes a Sighting.
func Sight(ctx context.Context, reg *registry.Registry, machine clock.Machine) (Sighting, error) {
	last, err := reg.Watermark(ctx)
	return Sighting{last.Record, machine.Uptime().Elapsed}, err
}

// countCandidacy makes the run count include the time since the sighting, and returns that time.
// It is zero if a leader has published since, for servers may have vouched to that one by a lower count.
func (j *judge) countCandidacy(v votes) (stood int64) {
	seen := j.sighting.record
	if !j.vouching || seen.Term == 0 || seen.Term != j.published.Term || seen.Heard != j.published.Heard {
		return 0
	}
	stood = j.uptime - j.sighting.uptime.Microseconds()
	j.run += max(min(seen.Run+stood-j.run, v.latest-j.now()), 0)
	return stood
}
