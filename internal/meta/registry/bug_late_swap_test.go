package registry

import (
	"context"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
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

// B3. A person confirms a node's new folder just as the node restarts on it. Whichever request is overtaken fails, and its repeat frees the key for good.
func TestAConfirmationAndARestartOvertakeEachOther(t *testing.T) {
	for _, first := range []string{"confirmation", "restart"} {
		store := memkv.New()
		r := New(store)
		_, term := lead(t.Context(), r, "master")
		wrong := Store{Name: "first", Run: 2, Disk: "wrong", Place: "/wrong"}
		_, err := r.AdmitDisk(t.Context(), Store{Name: "first", Run: 1, Disk: "own", Place: "/data"}, wrong, true)
		testkit.Check(t, err)
		early := func(r *Registry) error {
			_, err := (&Term{Registry: r, lasts: term.lasts}).ConfirmSwap(t.Context(), "first")
			return err
		}
		late := func(r *Registry) error {
			_, err := r.AdmitDisk(t.Context(), wrong, Store{Run: 3, Disk: wrong.Disk, Place: wrong.Place}, false)
			if errs.KindOf(err).Final() {
				t.Errorf("the node gives up its start: %v", err)
			}
			return err
		}
		if first == "restart" {
			early, late = late, early
		}
		if late(New(overtaken{store, func() { testkit.Check(t, early(r)) }})) == nil {
			t.Errorf("a request that the %s has overtaken succeeds", first)
		}
		testkit.Check(t, late(r))
		if swap, err := r.Swap(t.Context()); err != nil || swap != (Swap{}) {
			t.Errorf("with the %s first, the swap is %+v: %v", first, swap, err)
		}
	}
}
