package store

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
)

// B279. Two nodes started together on one host, and both were recorded before either was refused.
func TestANodeThatWasRefusedItsHostIsRefusedAgain(t *testing.T) {
	reg := registry.New(memkv.New())
	lease, err := reg.NewLease(t.Context(), time.Minute)
	testkit.Check(t, err)
	moved := registry.Store{Name: "moved", Addr: "here:1", Domain: "there", DomainOfHost: true, Run: 1}
	added := registry.Store{Name: "added", Addr: "here:2", Domain: "here", DomainOfHost: true, Run: 2}
	testkit.Check(t, reg.PutStore(t.Context(), lease, moved))
	testkit.Check(t, reg.PutStore(t.Context(), lease, added))
	s := &store{Config: Config{Name: added.Name, Addr: added.Addr, Registry: reg}}
	if err := s.settleDomain(t.Context(), added); !errs.Is(err, errs.Precondition) {
		t.Errorf("its next start got %v", err)
	}
	moved.Addr = "elsewhere:1"
	testkit.Check(t, reg.PutStore(t.Context(), lease, moved))
	testkit.Check(t, s.settleDomain(t.Context(), added))
}
