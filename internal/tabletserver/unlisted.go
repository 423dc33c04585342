package tabletserver

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

// unlistedCheckEvery is how often a server looks whether one that has left the roster has been fenced.
const unlistedCheckEvery = 250 * time.Millisecond

// departures is what has been made of one state of the roster.
type departures struct {
	known []registry.Server
	// unlisted says that a server which is not among those may stamp puts, or has stamped some that may still be in the future.
	unlisted bool
}

// listed returns the roster, and whether a server that is not in it counts too. The roster may be ahead of watchDepartures.
func (s *server) listed() (_ []registry.Server, unlisted bool) {
	judged := s.departures.Load()
	roster := s.roster.All()
	return roster, judged.unlisted || anyLeft(judged.known, roster)
}

// watchDepartures keeps s.departures.
// It must be called before any call is answered, and returns the function that goes on until ctx ends.
func (s *server) watchDepartures(ctx context.Context) func() {
	known, changed := s.roster.Get()
	// Unless nothing has been served yet, one may have left just before this server began.
	unlisted := slices.ContainsFunc(s.catalog.Roots(), func(root wire.Location) bool { return root.Owner.Incarnation != 0 })
	s.departures.Store(&departures{known, unlisted})
	return func() {
		var leftAt int64       // The run count, once it is known.
		var fencedAt time.Time // Likewise.
		for {
			var again <-chan time.Time
			if unlisted {
				again = time.After(unlistedCheckEvery)
			}
			select {
			case <-ctx.Done():
				return
			case <-changed:
			case <-again:
			}
			before := known
			known, changed = s.roster.Get()
			record, _ := s.time.Record()
			switch standing := s.time.Standing(); {
			case anyLeft(before, known):
				unlisted = true
				leftAt, fencedAt = 0, time.Time{}
			case leftAt == 0:
				if standing.Polled {
					leftAt = standing.Run
				}
			case fencedAt.IsZero():
				if record.Heard > leftAt { // A leader holds that back for a server that it has neither heard nor fenced.
					fencedAt = time.Now()
				}
			case time.Since(fencedAt) > clock.MaxLead:
				unlisted = false
			}
			s.departures.Store(&departures{known, unlisted})
		}
	}
}

func anyLeft(before, after []registry.Server) bool {
	stayed := make(map[ids.Incarnation]bool, len(after))
	for _, server := range after {
		stayed[server.Incarnation] = true
	}
	return slices.ContainsFunc(before, func(server registry.Server) bool { return !stayed[server.Incarnation] })
}
