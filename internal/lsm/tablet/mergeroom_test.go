package tablet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// watchedFile has something done before each large write.
type watchedFile struct {
	*file
	before func()
}

func (f watchedFile) Write(p []byte) (int, error) {
	if len(p) > 1<<20 {
		f.before()
	}
	return f.file.Write(p)
}

func hugeCell(row string, seed, size int) cell.Cell {
	c := put(row, "f", "q", 1, "")
	c.Value = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(c.Value)
	return c
}

func (r *rig) openPlain() *Tablet {
	return Open(r.env, keys.Range{}, Contents{Families: schema.Families{{Name: "f"}}})
}

func TestBugAMergeHoldsOneHugeCellAtATime(t *testing.T) {
	const inputs, size = 16, 5 << 20
	r := newRig(t, 1<<20)
	tab := r.openPlain()
	for i := range inputs {
		r.apply(tab, hugeCell(fmt.Sprint(i%2), i, size))
		r.flush(tab)
	}
	out := r.create()
	out.data = make([]byte, 0, 3*size)
	v := tab.View(r.pos)
	defer v.Close()
	before, peak := liveHeap(), int64(0)
	done, err := v.Compact(t.Context(), Job{To: inputs}, watchedFile{out, func() { peak = max(peak, liveHeap()-before) }})
	if r.check(err); peak < size || peak > 8*size {
		t.Errorf("a merge of cells of %d bytes held %d", size, peak)
	}
	contents, _ := tab.Contents().WithCompacted(tab.r, done)
	tab.Install(contents, nil)
	merged := tab.View(r.pos)
	defer merged.Close()
	cells := r.scan(merged, everything, false)
	if len(cells) != 2 || !bytes.Equal(cells[0].Value, hugeCell("", inputs-2, size).Value) || !bytes.Equal(cells[1].Value, hugeCell("", inputs-1, size).Value) {
		t.Errorf("the merge left %d cells, which are not the last two", len(cells))
	}
}

func TestBugMergesOfHugeCellsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1<<20)
		tab := r.openPlain()
		r.apply(tab, hugeCell("row", 0, 24<<20))
		r.flush(tab)
		var writing atomic.Int32
		r.check(parallel.Times(t.Context(), 3, 3, func(ctx context.Context, _ int) error {
			v := tab.View(r.pos)
			defer v.Close()
			_, err := v.Compact(ctx, Job{To: 1}, watchedFile{r.create(), func() {
				if writing.Add(1) > 1 {
					t.Error("two merges hold their cells at once")
				}
				time.Sleep(time.Second)
				writing.Add(-1)
			}})
			return err
		}))
	})
}

func TestBugAMergeOfAHugeCellStopsAllOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1<<20)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		add := func(ctx context.Context, bytes int64) error {
			account, release := r.env.mergeAccount(ctx)
			t.Cleanup(release)
			return account.Add(bytes)
		}
		r.check(add(ctx, 1<<30))
		r.check(add(ctx, 70<<20))
		if err := add(WithoutWaitingForRoom(ctx), 1<<30); !errors.Is(err, ErrNoMergeRoom) {
			t.Errorf("a second merge of huge cells got %v", err)
		}
	})
}

func TestBugAMergeKeepsItsRoomAfterItsHugeCell(t *testing.T) {
	r := newRig(t, 1<<20)
	first, release := r.env.mergeAccount(t.Context())
	defer release()
	r.check(first.Add(1 << 30))
	first.Drop(1 << 30)
	second, release := r.env.mergeAccount(WithoutWaitingForRoom(t.Context()))
	defer release()
	if err := second.Add(150 << 20); errors.Is(err, ErrNoMergeRoom) {
		testkit.KnownBug(t, 458)("a merge of large cells got: %v", err)
	}
}
