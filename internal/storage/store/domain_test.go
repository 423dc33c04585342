package store

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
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

// B432. An empty folder shows nothing of where the node's disk is.
func TestBugNodesThatSwapHostsRefuseEachOther(t *testing.T) {
	for _, ownFolders := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			reg := registry.New(memkv.New())
			lease, err := reg.NewLease(t.Context(), time.Minute)
			testkit.Check(t, err)
			time.AfterFunc(leaseTTL, lease.Release)
			var starting sync.WaitGroup
			for i, move := range [][2]string{{"one", "two"}, {"two", "one"}} {
				before, folder := registry.Store{Name: move[0], Addr: move[0] + ":1", Domain: move[0], DomainOfHost: true, Run: 1}, disk.NewMemory().Mount()
				before.Disk, err = claimFolder(folder, "cluster", before.Name)
				testkit.Check(t, err)
				testkit.Check(t, reg.PutStore(t.Context(), lease, before))
				if !ownFolders {
					folder = disk.NewMemory().Mount()
				}
				starting.Go(func() {
					time.Sleep(time.Duration(i+1) * time.Second)
					s := &store{Config: Config{Name: before.Name, Addr: move[1] + ":1", Registry: reg, FS: folder}}
					if err := s.settleDomain(t.Context(), before); (err == nil) != ownFolders || s.self.Domain != before.Domain {
						t.Errorf("on its own folder: %v; %s got domain %q and %v", ownFolders, s.Name, s.self.Domain, err)
					}
				})
			}
			starting.Wait()
			lease.Release()
		})
	}
}

// B521. The nodes of each case start in turn on one host.
func TestBugANodeWithoutADomainIgnoresOneThatHasOne(t *testing.T) {
	const refused = ""
	type start struct{ name, flag, want string }
	for name, c := range map[string]struct {
		known  []registry.Store
		starts []start
	}{
		"it comes second":                     {nil, []start{{"a", "rack", "rack"}, {"b", "", "rack"}, {"a", "rack", "rack"}, {"b", "", "rack"}}},
		"it comes first":                      {nil, []start{{"b", "", "here"}, {"a", "rack", "rack"}, {"b", "", "here"}}},
		"the host is several domains already": {nil, []start{{"a", "one", "one"}, {"c", "two", "two"}, {"b", "", "here"}}},
		"a node has moved in on a person's word": {
			[]registry.Store{{Name: "a", Addr: "there:1", Domain: "there", DomainOfHost: true, Run: 1}},
			[]start{{"b", "", "here"}, {"a", "there", "there"}, {"a", "there", "there"}, {"b", "", "here"}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			reg := registry.New(memkv.New())
			lease, err := reg.NewLease(t.Context(), time.Minute)
			testkit.Check(t, err)
			defer lease.Release()
			for _, record := range c.known {
				testkit.Check(t, reg.PutStore(t.Context(), lease, record))
			}
			for i, start := range c.starts {
				before, err := reg.Store(t.Context(), start.name)
				testkit.Check(t, err)
				s := &store{Config: Config{Name: start.name, Domain: start.flag, Addr: "here:1", Registry: reg, FS: disk.NewMemory().Mount()}}
				s.self = registry.Store{Name: s.Name, Addr: s.Addr, Run: before.Run + 1}
				got := refused
				if err := s.settleDomain(t.Context(), before); !errs.Is(err, errs.Precondition) {
					testkit.Check(t, errors.Join(err, reg.PutStore(t.Context(), lease, s.self), s.checkHost(t.Context())))
					got = s.self.Domain
				}
				if got != start.want {
					t.Fatalf("start %d, %+v, got domain %q", i, start, got)
				}
			}
		})
	}
}
