package tablet

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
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

// slowFile takes an hour for each MiB, either in Write or in Pace.
type slowFile struct {
	*file
	inWrite bool
	owed    time.Duration
}

func (f *slowFile) Write(p []byte) (int, error) {
	if f.owed += time.Duration(len(p)) * (time.Hour >> 20); f.inWrite {
		_ = f.Pace()
	}
	return f.file.Write(p)
}

func (f *slowFile) Pace() error {
	time.Sleep(f.owed)
	f.owed = 0
	return nil
}

func TestBugAMergeKeepsItsRoomAfterItsHugeCell(t *testing.T) {
	const huge = 24
	for name, c := range map[string]struct {
		files   [][]int // The MiB of each cell.
		inWrite bool
		second  int           // The MiB of the second merge's cell, unless it is huge.
		begin   time.Duration // Of the second merge.
		wait    time.Duration // The most that it may.
	}{
		"after the cell":        {files: [][]int{{huge, 1, 1}}, inWrite: true, begin: (huge + 1) * time.Hour},
		"before a parked cell":  {files: [][]int{{1, 1}, {huge}}, inWrite: true, begin: time.Minute},
		"between cells":         {files: [][]int{{huge, huge}}, inWrite: true, begin: time.Minute, wait: huge * time.Hour},
		"while a cell is paced": {files: [][]int{{huge}}, begin: time.Minute},
		"beside a medium cell":  {files: [][]int{{40}}, inWrite: true, second: 9, begin: time.Minute},
		"many smaller cells":    {files: slices.Repeat([][]int{{3}}, 16), inWrite: true, begin: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 1<<20)
				long, short := r.openPlain(), r.openPlain()
				for i, sizes := range c.files {
					for j, size := range sizes {
						r.apply(long, hugeCell(fmt.Sprint(i, j), i+j, size<<20))
					}
					r.flush(long)
				}
				r.apply(short, hugeCell("row", 0, cmp.Or(c.second, huge)<<20))
				r.flush(short)
				merge := func(tab *Tablet, out Output) {
					v := tab.View(r.pos)
					defer v.Close()
					if _, err := v.Compact(t.Context(), Job{To: len(v.Contents().Slices)}, out); err != nil {
						t.Error(err)
					}
				}
				slow, prompt := &slowFile{file: r.create(), inWrite: c.inWrite}, r.create()
				var running sync.WaitGroup
				defer running.Wait()
				running.Go(func() { merge(long, slow) })
				time.Sleep(c.begin)
				began := time.Now()
				if merge(short, prompt); time.Since(began) > c.wait {
					t.Errorf("a merge of one cell waited %v for another", time.Since(began))
				}
			})
		})
	}
}

// Large cells pass through a merge unread, among small ones that it gathers.
func TestAMergeKeepsLargeAndSmallCellsInOrder(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, 1<<20)
		tab := r.openPlain()
		const inputs = 4
		for range inputs {
			for range 30 {
				c := hugeCell(fmt.Sprint(random.IntN(12)), random.Int(), []int{1, 10, 100, 300 << 10}[random.IntN(4)])
				switch c.Timestamp = random.Int64N(4); random.IntN(12) {
				case 0:
					c = cell.Cell{Row: c.Row, Kind: cell.DeleteRow}
				case 1, 2, 3:
					clear(c.Value)
				}
				r.apply(tab, c)
			}
			r.flush(tab)
		}
		before := tab.View(r.pos)
		done, err := before.Compact(t.Context(), Job{From: int(seed % 2), To: inputs, Cuts: []int64{1, 3}[:seed%3]}, r.create())
		r.check(err)
		contents, took := tab.Contents().WithCompacted(tab.r, done)
		tab.Install(contents, nil)
		after := tab.View(r.pos)
		if !took || !reflect.DeepEqual(r.scan(before, everything, false), r.scan(after, everything, false)) {
			t.Errorf("seed %d: the merge changed the cells, or was not taken", seed)
		}
		before.Close()
		after.Close()
	}
}
