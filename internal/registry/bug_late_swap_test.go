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

// B3. The run that went back is paused before it reads the swap, or asks again, when a later one has been admitted on the wrong folder.
func TestBugAnEarlierRunEndsTheSwapOfALaterOne(t *testing.T) {
	type start struct {
		run    Run
		disk   string
		holder string // Afterwards.
	}
	for name, starts := range map[string][]start{
		"the later run kept it":           {{2, "wrong", "first"}, {4, "wrong", "first"}, {3, "own", "first"}, {5, "own", ""}},
		"the later run took it again":     {{2, "wrong", "first"}, {3, "own", ""}, {4, "wrong", "first"}, {3, "own", "first"}, {5, "own", ""}},
		"a still earlier run is late too": {{5, "wrong", "first"}, {2, "wrong", "first"}, {3, "own", "first"}, {6, "own", ""}},
	} {
		r, last := New(memkv.New()), Store{Name: "first", Run: 1, Disk: "own", Place: "/own"}
		for _, s := range starts {
			_, err := r.AdmitDisk(t.Context(), last, Store{Run: s.run, Disk: s.disk, Place: "/" + s.disk}, s.disk != "own")
			testkit.Check(t, err)
			swap, err := r.Swap(t.Context())
			testkit.Check(t, err)
			if swap.Node != s.holder {
				t.Errorf("%s: after run %d on its %s folder, %q holds the swap", name, s.run, s.disk, swap.Node)
			}
		}
	}
}
