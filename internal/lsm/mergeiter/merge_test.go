package mergeiter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// stored yields blocks as a file does: with only their rows loaded, and all in
// one Block, so that a span kept for too long goes bad.
type stored struct {
	blocks [][]byte
	end    error
	b      block.Block
	closed int
}

func store(cells []cell.Cell, perBlock int) *stored {
	s := &stored{end: io.EOF}
	for part := range slices.Chunk(cells, perBlock) {
		var b block.Block
		for i := range part {
			b.Add(&part[i])
		}
		s.blocks = append(s.blocks, b.Encode(nil, block.Fast))
	}
	return s
}

func (s *stored) Close() { s.closed++ }
func (s *stored) Next() (block.Span, error) {
	if len(s.blocks) == 0 {
		return block.Span{}, s.end
	}
	err := errors.Join(s.b.Open(s.blocks[0]), s.b.LoadRows())
	s.blocks = s.blocks[1:]
	return block.Span{Block: &s.b, To: s.b.Len()}, err
}

func put(row, column int, ts int64) cell.Cell {
	return cell.Cell{Row: fmt.Appendf(nil, "%04d", row), Family: []byte("f"), Qualifier: []byte{byte(column)}, Timestamp: ts, Kind: cell.Put}
}

func drain(c block.Cursor) (cells []cell.Cell, passed int, err error) {
	defer c.Close()
	for {
		s, err := c.Next()
		if err == nil {
			err = s.Block.Load()
		}
		if err != nil {
			return cells, passed, err
		}
		if s.Block.Encoded() != nil {
			passed += s.To - s.From
		}
		for i := s.From; i < s.To; i++ {
			var c cell.Cell
			s.Block.Cell(i, &c)
			cells = append(cells, c.Clone())
		}
	}
}

// Most blocks here look clean, and a few rows have versions that straddle blocks
// or layers: the cases in which passing a span through would be wrong.
func TestPassingThroughChangesNoAnswer(t *testing.T) {
	rules := Rules{Families: schema.Families{{Name: "f", Rule: schema.Rule{MaxVersions: 1}}}}
	passed := 0
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		lists, reverse := make([][]cell.Cell, 3), seed%2 == 0
		var want []cell.Cell
		home := 0
		for i := range 200 {
			row := i
			if reverse {
				row = 200 - i
			}
			if rng.IntN(30) == 0 {
				home = rng.IntN(len(lists))
			}
			for column := range 1 + rng.IntN(2) {
				want = append(want, put(row, column, 2))
				lists[home] = append(lists[home], put(row, column, 2))
				if other := rng.IntN(60); other < len(lists) {
					lists[other] = append(lists[other], put(row, column, 1))
				}
			}
		}
		var layers []Layer
		for _, list := range lists {
			layers = append(layers, Layer{Cursor: store(list, 1+rng.IntN(40)), Versions: true})
		}
		got, n, err := drain(New(t.Context(), layers, Options{Rules: rules, Reverse: reverse}))
		if !errors.Is(err, io.EOF) || !slices.EqualFunc(got, want, func(a, b cell.Cell) bool { return cell.Compare(&a, &b) == 0 }) {
			t.Fatalf("seed %d: got %d cells and %v, want %d", seed, len(got), err, len(want))
		}
		passed += n
	}
	if passed == 0 {
		t.Fatal("nothing was passed through")
	}
}

func TestOnlyALayerOfLongSpansPassesItsShortOnes(t *testing.T) {
	const rows = 1000
	for name, c := range map[string]struct {
		newer  func(row int) bool
		passed int
	}{
		"two late rows, close together": {func(row int) bool { return row%100 == 50 || row%100 == 53 }, rows},
		"row about":                     {func(row int) bool { return row%2 == 1 }, 135}, // Until the credit is spent.
	} {
		var older, newer []cell.Cell
		for row := range rows {
			if c.newer(row) {
				newer = append(newer, put(row, 0, 1))
			} else {
				older = append(older, put(row, 0, 1))
			}
		}
		layers := []Layer{{Cursor: store(older, rows)}, {Cursor: store(newer, rows)}}
		if got, passed, _ := drain(New(t.Context(), layers, Options{})); len(got) != rows || passed != c.passed {
			t.Errorf("%s: %d of %d cells were passed on as stored, not %d of %d", name, passed, len(got), c.passed, rows)
		}
	}
}

func TestFailedLayerIsNotTakenForAnEndedOne(t *testing.T) {
	broken, sound := store([]cell.Cell{put(1, 0, 1)}, 1), store([]cell.Cell{put(2, 0, 1)}, 1)
	broken.end = fmt.Errorf("connection lost: %w", io.EOF)
	c := New(t.Context(), []Layer{{Cursor: sound}, {Cursor: broken}}, Options{})
	if got, _, err := drain(c); len(got) != 1 || !errors.Is(err, broken.end) {
		t.Fatalf("got %d cells and %v", len(got), err)
	}
	if c.Close(); broken.closed != 1 || sound.closed != 1 {
		t.Fatalf("the layers were closed %d and %d times", broken.closed, sound.closed)
	}
}

func TestCancelledMergeStops(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, _, err := drain(New(ctx, []Layer{{Cursor: store([]cell.Cell{put(1, 0, 1)}, 1)}}, Options{})); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
}

func TestCutoffAgreesWithExpired(t *testing.T) {
	parts := []schema.Rule{{}, {MaxVersions: 2}, {MaxAge: 3 * time.Microsecond}, {MaxAge: 6 * time.Microsecond}}
	for range 2 {
		simple := parts
		for _, a := range simple {
			for _, b := range simple {
				parts = append(parts, schema.Rule{Union: []schema.Rule{a, b}}, schema.Rule{Intersection: []schema.Rule{a, b}})
			}
		}
	}
	for _, rule := range parts {
		for rank := range 4 {
			for ts := range int64(10) {
				if cutoff := Cutoff(&rule, rank, 9); ts < cutoff != rule.Expired(rank, ts, 9) {
					t.Fatalf("%+v, rank %d: the cutoff %d is wrong about %d", rule, rank, cutoff, ts)
				}
			}
		}
	}
}

// Any writer can make such a column. If each put were compared with each delete, every
// read and merge of it would take many minutes, and this test would time out.
func TestAColumnWithAMillionOverlappingDeletes(t *testing.T) {
	const n = 1 << 20
	var s GarbageFilter
	s.Reset(Rules{})
	c := put(0, 0, 0)
	for from := int64(n); from > 0; from-- {
		age := Age(1)
		if from == n/2 {
			age = 3
		}
		s.Keep(new(cell.Deletion(c.Row, c.Family, c.Qualifier, from, n+from)), age)
	}
	for c.Timestamp = 2 * n; c.Timestamp >= 0; c.Timestamp-- {
		if want := c.Timestamp < n/2 || c.Timestamp >= n+n/2; s.Keep(&c, 2) != want {
			t.Fatalf("the put at %d should be kept: %t", c.Timestamp, want)
		}
	}
}

// cold is a layer whose first block comes only when all its peers have asked for theirs.
type cold struct {
	*stored
	asking *sync.WaitGroup
	asked  bool
}

func (c *cold) Ready() bool { return c.asked }

func (c *cold) Next() (block.Span, error) {
	if !c.asked {
		c.asked = true
		c.asking.Done()
		c.asking.Wait()
	}
	return c.stored.Next()
}

func TestLayersThatWaitForStorageAllWaitAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // It fails at once if the merge waits for ever.
		const count = 5
		var asking sync.WaitGroup
		asking.Add(count)
		var layers []Layer
		for i := range count {
			layers = append(layers, Layer{Cursor: &cold{stored: store([]cell.Cell{put(i, 0, 1)}, 1), asking: &asking}})
		}
		cells := New(t.Context(), layers, Options{})
		defer cells.Close()
		n := 0
		for _, err := range block.Cells(cells) {
			if err != nil {
				t.Fatal(err)
			}
			n++
		}
		if n != count {
			t.Fatalf("got %d cells", n)
		}
	})
}
