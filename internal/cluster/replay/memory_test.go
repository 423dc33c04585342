package replay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/observe/steps"
	"github.com/terntables/tern/internal/storage/wal"
)

// gauge counts the steps of one kind, each of which takes a second.
type gauge struct {
	mu                 sync.Mutex
	running, most, all int
}

func (g *gauge) step() {
	g.mu.Lock()
	g.running, g.all = g.running+1, g.all+1
	g.most = max(g.most, g.running)
	g.mu.Unlock()
	time.Sleep(time.Second)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.running--
}

// B603. The segments only claim their sizes, and nobody takes their pieces until the cutting has come to rest.
func TestBugLargeSegmentsAreCutOnEveryCore(t *testing.T) {
	for _, c := range []struct{ mib, atOnce, waiting int }{{0, 8, 16}, {40, 8, 16}, {100, 2, 5}, {1024, 1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			var reads gauge
			w := NewWorker(t.Context(), Config{
				Read: func(context.Context, wal.Segment, func(ids.Position, []byte) error) error { reads.step(); return nil },
				Now:  func() int64 { return now }, Log: slog.New(slog.DiscardHandler), EditBytes: 1 << 20, Cores: 8,
			})
			plan := &Plan{Workers: []string{"self"}, Segments: make([]wal.Segment, 20)}
			for i := range plan.Segments {
				plan.Segments[i].Bytes = int64(c.mib) << 20
			}
			task := w.Join(plan, 0, new(steps.Times))
			defer task.Leave()
			time.Sleep(maxWorkerStall / 2)
			reads.mu.Lock()
			atOnce, waiting := reads.most, reads.all
			reads.mu.Unlock()
			if atOnce != c.atOnce || waiting != c.waiting {
				t.Errorf("of segments of %d MiB, %d were cut at once and %d wait, not %d and %d", c.mib, atOnce, waiting, c.atOnce, c.waiting)
			}
			if err := task.Replay(t.Context(), func(error) {}, func([]EditSet, bool) error { return nil }); err != nil {
				t.Error(err)
			}
			testkit.Equal(t, "the reads", reads.all, len(plan.Segments))
		})
	}
}

// zeros returns a block of one cell that compresses well.
func zeros(mib int) []byte {
	return blocktest.Block([]cell.Cell{{Row: []byte("a"), Family: []byte("f"), Kind: cell.Put, Value: make([]byte, mib<<20)}}).Encode(nil, block.Fast)
}

// B603. The test holds the turns, as other large records would.
func TestBugLargeRecordsOfSmallSegmentsAreDecodedOnEveryCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorker(t.Context(), Config{Cores: 2})
		ls := newSplitter(&Plan{Workers: []string{"self"}, Assignments: []Assignment{{Table: 5}}}, everyWorker)
		ls.task = w.Scheduler.BeginAwaited(t.Context())
		feed := func(ctx context.Context, pos ids.Position, cells []byte) error {
			return w.feed(ctx, ls, pos, append((&Record{Table: 5}).AppendHeader(nil), cells...))
		}
		small, large := zeros(1), zeros(48)
		w.decoding.TryAcquire(1)
		briefly, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		testkit.Equal(t, "a small record", feed(briefly, 1, small), nil)
		testkit.Equal(t, "a large one waits", errors.Is(feed(briefly, 2, large), context.DeadlineExceeded), true)
		w.decoding.Release(1)
		testkit.Equal(t, "in its turn", feed(t.Context(), 2, large), nil)
		testkit.Equal(t, "the bytes that stay decoded", ls.held+int64(ls.in.Size()+ls.out.Size()), 0)
		testkit.Equal(t, "the turns are free", w.decoding.TryAcquire(2), true)
		testkit.Equal(t, "a later record", feed(t.Context(), 3, small), nil)
		ls.sort()
		var sizes []int
		for _, r := range ls.pieces[0] {
			sizes = append(sizes, block.SizeOf(r.Blocks[0])>>20)
		}
		testkit.Equal(t, "the runs, in MiB", fmt.Sprint(sizes), "[1 48 1]")
	})
}

// B603.
func TestBugLargeCellsAreSavedOnEveryCore(t *testing.T) {
	for mib, atOnce := range map[int]int{1: 8, 48: 4} {
		encoded := zeros(mib)
		synctest.Test(t, func(t *testing.T) {
			var saves gauge
			s := &recoveredEdits{
				worker: NewWorker(t.Context(), Config{Cores: 8}), save: func([]EditSet, bool) error { saves.step(); return nil },
				editSets: map[int]*EditSet{}, saved: map[int]chan struct{}{}, freed: notify.NewSignal(),
			}
			s.group, s.ctx = errgroup.WithContext(t.Context())
			for i := range 20 {
				s.editSets[i] = &EditSet{Assignment: i}
				s.add(piece{{Assignment: i, Blocks: [][]byte{encoded}}}, 1)
			}
			for _, p := range s.editSets {
				s.saveSome([]*EditSet{p}, saveBytes, true)
			}
			if err := s.group.Wait(); err != nil {
				t.Error(err)
			}
			testkit.Equal(t, "the saves at once", saves.most, atOnce)
		})
	}
}
