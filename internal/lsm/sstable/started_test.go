package sstable

import (
	"context"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/keys"
)

// startingFile is a file that is also a Starter.
type startingFile struct {
	file
	t              *testing.T
	started, ended int
}

type startedRead struct {
	f   *startingFile
	off int64
	n   int
}

func (f *startingFile) StartRead(_ context.Context, _ ids.File, off int64, n int) StartedRead {
	f.started++
	return startedRead{f, off, n}
}

func (r startedRead) Abandon() { r.f.ended++ }

func (r startedRead) Finish(p []byte, verify func([]byte) error) error {
	r.f.ended++
	if len(p) != r.n {
		r.f.t.Errorf("a read of %d bytes was finished with %d", r.n, len(p))
	}
	return r.f.ReadAt(r.f.t.Context(), ids.File{}, r.off, p, verify)
}

// eagerCursor calls Ready twice before every Next.
type eagerCursor struct{ *cursor }

func (c eagerCursor) Next() (block.Span, error) {
	c.Ready()
	c.Ready()
	return c.cursor.Next()
}

func TestStartedReadsChangeNoAnswerAndAllEnd(t *testing.T) {
	f, cells := &startingFile{t: t}, blocktest.Shape(blocktest.Messy).Rows(10, 0, 600)
	s, _ := f.add(t, cells)
	damaged := slices.Clone(f.Bytes())
	for i := 0; i < len(damaged); i += 20_000 {
		damaged[i] ^= 1
	}
	for _, f.firstCopy = range [][]byte{nil, damaged} {
		for _, o := range []ScanOptions{{}, {Reverse: true}, {Once: true}} {
			c := NewCache(f, ampleBytes)
			// The last scan finds in the cache what the others left there.
			for _, r := range []keys.Range{keys.Single(cells[5000].Row), {Start: cells[9000].Row, End: cells[12000].Row}, {}, {}} {
				got, err := drain(eagerCursor{c.newCursor(t.Context(), s, r, o)})
				must(t, err)
				if !slices.EqualFunc(got, answer(cells, r, o.Reverse), blocktest.Equal) {
					t.Fatalf("the scan of %v (%+v) is wrong", r, o)
				}
			}
		}
	}
	if f.started == 0 || f.ended != f.started {
		t.Errorf("%d reads were started, and %d ended", f.started, f.ended)
	}
}

func TestReadyAsksForTheBlockAndCloseAbandonsIt(t *testing.T) {
	f, cells := &startingFile{t: t}, blocktest.Shape(blocktest.Fleet).Rows(40, 0, 600)
	c := NewCache(f, 64<<10)
	s := writeThrough(t, c, &f.file, ids.File{Seq: 1}, cells)
	cur := c.newCursor(t.Context(), s, keys.Prefix(cells[6000].Row[:8]), ScanOptions{})
	if !cur.Ready() || f.started != 1 || f.reads.Load() != 0 {
		t.Fatalf("Ready started %d reads, and waited for %d", f.started, f.reads.Load())
	}
	cur.Close()
	if f.ended != 1 {
		t.Error("the read was left under way")
	}
}
