package registry

import (
	"context"
	"testing"

	"github.com/terntables/tern/internal/kv"
	"github.com/terntables/tern/internal/kv/memkv"
	"github.com/terntables/tern/internal/testkit"
)

// overtaken lets something happen while a transaction is on its way.
type overtaken struct {
	kv.Store
	meanwhile func()
}

func (o overtaken) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	o.meanwhile()
	return o.Store.Txn(ctx, conditions, ops...)
}

// B3. A node goes back to its own folder. Its request to end the swap arrives after its next start, on the wrong folder again.
func TestBugALateEndOfASwapLetsASecondNodeOntoAWrongFolder(t *testing.T) {
	if testkit.KnownBug(t, 3) {
		return
	}
	store := memkv.New()
	r := New(store)
	goWrong := func(name string) (waitFor string) {
		last := Store{Name: name, Run: 1, Disk: "own", Place: "/data"}
		waitFor, err := r.AdmitDisk(t.Context(), last, Store{Disk: "wrong", Place: "/wrong"}, true)
		testkit.Check(t, err)
		return waitFor
	}
	goWrong("first")
	late := New(overtaken{store, func() { goWrong("first") }})
	_, _ = late.AdmitDisk(t.Context(), Store{Name: "first"}, Store{Disk: "own"}, false) // Nobody is left to hear the answer.
	if goWrong("second") != "first" {
		t.Error("two nodes are on wrong folders")
	}
}
