package instances

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestARefusalRestsOnAFreshReadingAndStrayCallersCauseFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stored wire.Instances
		var failure error
		reads := 0
		s := &Taken{
			Own:    "own",
			Lately: func() wire.Instances { return wire.Instances{} }, // Its watch hangs.
			Read:   func(context.Context) (wire.Instances, error) { reads++; return stored, failure },
		}
		refuses := func(instance schema.Instance) bool { return errs.Is(s.CheckInstance(instance), errs.Precondition) }
		var strays sync.WaitGroup
		for end := time.Now().Add(10 * rereadEvery); time.Now().Before(end); time.Sleep(time.Millisecond) {
			strays.Go(func() {
				if !refuses("projects/p/instances/fleet") {
					t.Error("a stray call was taken")
				}
			})
		}
		if strays.Wait(); reads > 11 {
			t.Errorf("a second of stray calls caused %d reads", reads)
		}
		time.Sleep(time.Millisecond)
		if stored.Names = []string{"fleet"}; refuses("projects/p/instances/fleet") {
			t.Error("a name was refused just after it had been added")
		}
		time.Sleep(time.Millisecond)
		failure = errors.New("etcd is down")
		if err := s.CheckInstance("projects/p/instances/own"); err != nil {
			t.Errorf("without etcd, a name that the gateway knows gives %v", err)
		}
		for _, name := range []schema.Instance{"projects/p/instances/other", "projects/p/instances/fleet"} { // B1282: it cannot tell these apart.
			if err := s.CheckInstance(name); !errs.KindOf(err).Retryable() {
				t.Errorf("without etcd, %s gives %v, and should be refused for the moment", name, err)
			}
		}
		if _, _, err := s.Names(); err == nil {
			t.Error("without etcd, the names are listed")
		}
	})
}

func TestTheInstanceIsFoundInEveryFormOfName(t *testing.T) {
	for name, want := range map[string]schema.Instance{
		"projects/p/instances/i":                      "projects/p/instances/i",
		"projects/p/instances/i/tables/t":             "projects/p/instances/i",
		"projects/p/instances/i/clusters/c/backups/b": "projects/p/instances/i",
		"projects/instances/instances/i/tables/t":     "projects/instances/instances/i",
		"projects//instances//tables/t":               "projects//instances/",
		"tables/t":                                    "",
		"":                                            "",
	} {
		if got := instanceIn(name); got != want {
			t.Errorf("%q is in %q, want %q", name, got, want)
		}
	}
}
