package authz

import (
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
)

func TestBugNoTokenIsDeniedUntilAFoundingHasRestoredThem(t *testing.T) {
	play(t, func(s *scene) {
		from := &registry.Restoring{Source: registry.Source{Volume: ids.FirstOffsite, Origin: new(registry.Origin)}}
		s.must(registry.New(s.etcd.Store).FoundAs(s.Context(), "CLUSTER", registry.Founding{Restoring: from}))
		if _, err := s.Identify(s.Context(), nil, "secret"); !errs.Is(err, errs.Busy) {
			s.Errorf("during the restore an unknown token gets %v", err)
		}
		s.must(s.term.ChangeSource(s.Context(), ids.FirstOffsite, func(s *registry.Source) { s.Origin.Configured = true }))
		if _, err := s.Identify(s.Context(), nil, "secret"); !errs.Is(err, errs.Unauthenticated) {
			s.Errorf("after the restore an unknown token gets %v", err)
		}
	})
}
