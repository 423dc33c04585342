package store

import (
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
