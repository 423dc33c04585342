package tabletserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
)

// B1152. Here watchDepartures never gets its turn.
func TestBugAServerThatHasJustLeftIsNeitherListedNorUnlisted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := registry.New(memkv.New())
		lease, err := r.NewLease(t.Context(), time.Minute)
		testkit.Check(t, err)
		defer lease.Release()
		leaver, err := r.Join(t.Context(), lease, "leaver", "nowhere")
		testkit.Check(t, err)
		s := &server{}
		s.roster, err = r.MirrorServers(t.Context())
		testkit.Check(t, err)
		s.departures.Store(&departures{known: s.roster.All()})
		if roster, unlisted := s.listed(); len(roster) != 1 || unlisted {
			t.Fatalf("before it leaves, the roster is %v, and unlisted is %t", roster, unlisted)
		}
		testkit.Check(t, r.Evict(t.Context(), leaver))
		synctest.Wait()
		if roster, unlisted := s.listed(); len(roster) != 0 || !unlisted {
			t.Errorf("once it has left, the roster is %v, and unlisted is %t", roster, unlisted)
		}
	})
}
