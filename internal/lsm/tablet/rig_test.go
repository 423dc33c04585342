package tablet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

var everything = keys.Set{{}}

// rig stands in for a server: files in memory, a horizon and a log position.
type rig struct {
	testing.TB
	env     *Env
	horizon atomic.Int64
	pos     ids.Position

	mu    sync.Mutex
	files []*file
}

func newRig(t testing.TB, cacheBytes int64) *rig {
	r := &rig{TB: t}
	r.env = NewEnv(sstable.NewCache(r, cacheBytes), r.horizon.Load)
	r.env.gapCells = 1
	return r
}

func (r *rig) check(err error) {
	if err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

type file struct {
	name   ids.File
	data   []byte
	broken bool
	reads  int
}

func (f *file) Name() ids.File { return f.name }
func (f *file) Size() int64    { return int64(len(f.data)) }
func (f *file) Write(p []byte) (int, error) {
	if f.broken {
		return 0, errors.New("broken file")
	}
	f.data = append(f.data, p...)
	return len(p), nil
}

func (r *rig) create() *file {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.files = append(r.files, &file{name: ids.File{Seq: uint64(len(r.files))}})
	return r.files[len(r.files)-1]
}

// ReadAt refuses a file that the collector would have been free to delete.
func (r *rig) ReadAt(_ context.Context, f ids.File, off int64, p []byte, verify func([]byte) error) error {
	if !slices.Contains(r.env.InUse(), f) {
		return fmt.Errorf("file %v is read, but not in use", f)
	}
	r.mu.Lock()
	data := r.files[f.Seq].data
	r.files[f.Seq].reads++
	r.mu.Unlock()
	copy(p, data[off:])
	return verify(p)
}

// apply writes one record, and reports whether Tidy is due.
func (r *rig) apply(t *Tablet, cells ...cell.Cell) bool {
	var b block.Block
	all := make([]int32, len(cells))
	for i := range cells {
		b.Add(&cells[i])
		all[i] = int32(i)
	}
	r.pos++
	return t.Apply(r.pos, r.durable(), &b, all).Tidy
}

// durable is what apply says is durable. In every other stretch of records it says nothing.
func (r *rig) durable() ids.Position {
	if r.pos/64%2 == 0 {
		return 0
	}
	return r.pos - 1
}

// pack packs a tablet's memtables, whether or not that is due.
func (r *rig) pack(t *Tablet, durable ids.Position) {
	for _, b := range t.settle(durable) {
		r.check(b.Pack(r.Context(), durable%2 == 0))
		r.check(b.MergeRuns(r.Context(), false))
	}
}

func (r *rig) flush(t *Tablet) { r.finishFlush(t, t.Freeze(), r.create()) }

func (r *rig) finishFlush(t *Tablet, f *Frozen, out Output) {
	if f == nil {
		return
	}
	s, ok, err := f.Write(r.Context(), out)
	r.check(err)
	c := t.Contents()
	if ok {
		c = c.WithFlushed(s)
	}
	t.Install(c, f)
}

func (r *rig) compact(t *Tablet, from, to int) {
	v := t.View(r.pos)
	defer v.Close()
	done, err := v.Compact(r.Context(), Job{From: from, To: to}, r.create())
	r.check(err)
	c, ok := t.Contents().WithCompacted(t.r, done)
	if !ok {
		r.Fatal("an undisturbed compaction was refused")
	}
	t.Install(c, nil)
}

func (r *rig) each(cursor block.Cursor, visit func(*cell.Cell)) {
	defer cursor.Close()
	var c cell.Cell
	for s, err := range block.Spans(cursor) {
		if r.check(err); s.From >= s.To {
			r.Fatal("empty span")
		}
		for i := s.From; i < s.To; i++ {
			s.Block.Cell(i, &c)
			visit(&c)
		}
	}
}

func (r *rig) scan(v *View, set keys.Set, reverse bool) (cells []cell.Cell) {
	r.each(v.Scan(r.Context(), set, ScanOptions{Reverse: reverse}), func(c *cell.Cell) { cells = append(cells, c.Clone()) })
	return cells
}

// scanByMarks is scan with no patience. At each mark it begins a new scan of the rest, as a client does.
func (r *rig) scanByMarks(v *View, set keys.Set, reverse bool) (cells []cell.Cell) {
	cursor := v.Scan(r.Context(), set, ScanOptions{Reverse: reverse, Patience: new(block.Patience)})
	defer cursor.Close()
	for s, err := range block.Spans(cursor) {
		if r.check(err); !s.Mark {
			cells = appendClones(cells, s)
			continue
		}
		rest := keys.Range{Start: s.Block.Row(s.From)}
		if reverse {
			rest = keys.Range{End: keys.After(rest.Start)}
		}
		if rest.Covers(set[0]) && rest.Covers(set[len(set)-1]) {
			r.Fatalf("a mark leaves all of %v to do", set)
		}
		return append(cells, r.scanByMarks(v, set.Intersect(rest), reverse)...)
	}
	return cells
}

func put(row, family, qualifier string, ts int64, value string) cell.Cell {
	return cell.Cell{
		Row: []byte(row), Family: []byte(family), Qualifier: []byte(qualifier),
		Timestamp: ts, Value: []byte(value), Kind: cell.Put,
	}
}
