package tablet

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

var seeds = flag.Int("seeds", 24, "how many random histories to compare with the model")

// model is a map from row to sorted cells, which expires cells at once.
type model map[string][]cell.Cell

func sameColumn(a, b *cell.Cell) bool {
	return bytes.Equal(a.Family, b.Family) && bytes.Equal(a.Qualifier, b.Qualifier)
}

func (m model) apply(c cell.Cell, fs schema.Families, horizon int64) {
	row := slices.DeleteFunc(slices.Clone(m[string(c.Row)]), func(old cell.Cell) bool {
		switch from, until := c.Deleted(); c.Kind {
		case cell.DeleteRow:
			return true
		case cell.DeleteFamily:
			return bytes.Equal(old.Family, c.Family)
		case cell.DeleteCells:
			return sameColumn(&old, &c) && from <= old.Timestamp && old.Timestamp < until
		default:
			return sameColumn(&old, &c) && old.Timestamp == c.Timestamp
		}
	})
	if c.Kind == cell.Put {
		i, _ := slices.BinarySearchFunc(row, c, func(a, b cell.Cell) int { return cell.Compare(&a, &b) })
		row = slices.Insert(row, i, c)
	}
	m[string(c.Row)] = unexpired(row, fs, horizon)
}

func (m model) expire(fs schema.Families, horizon int64) {
	for key, row := range m {
		m[key] = unexpired(row, fs, horizon)
	}
}

func unexpired(row []cell.Cell, fs schema.Families, horizon int64) (live []cell.Cell) {
	rank := 0
	for i, c := range row {
		if rank++; i == 0 || !sameColumn(&c, &row[i-1]) {
			rank = 0
		}
		if f := fs.Find(c.Family); f != nil && !f.Rule.Expired(rank, c.Timestamp, horizon) {
			live = append(live, c)
		}
	}
	return live
}

func (m model) scan(set keys.Set, reverse bool) (cells []cell.Cell) {
	rows := slices.Sorted(maps.Keys(m))
	if reverse {
		slices.Reverse(rows)
	}
	for _, row := range rows {
		if len(set.Intersect(keys.Single([]byte(row)))) > 0 {
			cells = append(cells, m[row]...)
		}
	}
	return cells
}

// history does random things to a table's tablets and to a model of the table.
type history struct {
	*rig
	*rand.Rand
	table   schema.Table
	tablets []*Tablet // In key order.
	model   model

	// What kind of history this is.
	rows, qualifiers, deletePercent, largePercent int
	prefix                                        string
	onlyAges                                      bool // Rules have no intersections, and most changes are of ages.
	// packing decides when memtables are packed. It is apart from Rand, so that a seed's
	// writes, flushes and compactions are the same with packing and without.
	packing *rand.Rand
	reads   uint64 // Seeds each compareSent, for the same reason.

	// Work that has begun, and is finished at some later step.
	flushes     map[*Tablet]*Frozen
	compactions []compaction
	snapshots   []snapshot
}

type compaction struct {
	view *View
	job  Job
}

type snapshot struct {
	view  *View
	model model
}

const tick = 1000 // Timestamps, ages and the horizon are small multiples of this.

func TestTabletsAgreeWithAMap(t *testing.T) {
	for seed := range uint64(*seeds) {
		for _, packed := range []bool{false, true} {
			t.Run(fmt.Sprint("seed=", seed, ",packed=", packed), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, seed)
				if packed {
					h.packing = rand.New(rand.NewPCG(seed, 1))
				}
				for range 400 {
					h.step()
					h.compareAll()
				}
				h.finish()
			})
		}
	}
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{rig: newRig(t, 256<<10), Rand: rand.New(rand.NewPCG(seed, 0)), model: model{}, flushes: map[*Tablet]*Frozen{}}
	h.reads = seed << 32
	h.rows, h.qualifiers = pick(h, 1, 3, 12, 150), pick(h, 1, 1, 3)
	h.deletePercent, h.largePercent = pick(h, 0, 3, 25), pick(h, 0, 0, 10)
	h.prefix = pick(h, "", "a prefix of more than sixteen bytes")
	h.onlyAges = h.IntN(3) == 0
	h.horizon.Store(20 * tick)
	var err error
	h.table, err = h.table.Alter([]schema.Change{{Op: schema.Create, Family: "a", Rule: h.rule(0)}})
	h.check(err)
	h.tablets = []*Tablet{Open(h.env, keys.Range{}, Contents{Families: h.table.Families})}
	return h
}

func pick[T any](h *history, from ...T) T { return from[h.IntN(len(from))] }

func (h *history) step() {
	i := h.IntN(len(h.tablets))
	t := h.tablets[i]
	switch n := h.IntN(100); {
	case n < 42:
		for range pick(h, 1, 1, 4, 40) {
			h.write()
		}
	case n < 50:
		h.model.expire(h.table.Families, h.horizon.Add(h.Int64N(4)*tick))
	case n < 66:
		h.advanceFlush(t)
	case n < 72:
		h.startCompaction(t)
	case n < 80:
		h.finishCompaction()
	case n < 83:
		c, _ := t.Contents().WithoutExpired(t.Horizon())
		t.Install(c, nil)
	case n < 88:
		h.takeSnapshot(t)
	case n < 91:
		t.Tidy(h.pos)
		if h.packing != nil {
			h.pack(t, h.pos)
		}
	case n < 93:
		h.split(i)
	case n < 95:
		h.join(i)
	case n < 97:
		h.alter()
	case n < 98:
		h.dropRange()
	default:
		h.tablets[i] = h.reopen(t.r, h.stop(t), t)
	}
}

func (h *history) rule(depth int) schema.Rule {
	versions, age := schema.Rule{MaxVersions: 1 + h.IntN(3)}, schema.Rule{MaxAge: time.Duration(1+h.IntN(20)) * tick * time.Microsecond}
	if h.onlyAges {
		return pick(h, age, age, age, schema.Rule{Union: []schema.Rule{{MaxVersions: 2}, age}})
	}
	if depth > 1 {
		return pick(h, versions, age)
	}
	parts := []schema.Rule{h.rule(depth + 1), h.rule(depth + 1)}
	both := schema.Rule{Intersection: []schema.Rule{versions, age}}
	return pick(h, schema.Rule{}, versions, age, both, both, schema.Rule{Union: parts}, schema.Rule{Intersection: parts})
}

func (h *history) row() []byte {
	n := h.IntN(h.rows)
	return fmt.Appendf(nil, "%s%d%s", h.prefix, n/3, []string{"", "\x00", strings.Repeat("\x00", 20)}[n%3])
}

func (h *history) keyRange() keys.Range {
	return pick(h, keys.Single(h.row()), keys.Range{Start: h.row(), End: h.row()}, keys.Range{Start: h.row()}, keys.Range{End: h.row()})
}

func (h *history) timestamp() int64 { return h.horizon.Load() + (h.Int64N(25)-20)*tick }

func (h *history) mutation(row []byte) cell.Cell {
	c := put(string(row), pick(h, h.table.Families...).Name, strings.Repeat("q", h.IntN(h.qualifiers)), h.timestamp(), fmt.Sprint(h.Uint32()))
	if h.IntN(100) < h.largePercent {
		c.Value = append(c.Value, make([]byte, 17<<10)...) // So that rows cross blocks.
	}
	if h.IntN(100) >= h.deletePercent {
		return c
	}
	some := cell.Deletion(row, c.Family, c.Qualifier, c.Timestamp, pick(h, cell.Forever, c.Timestamp+h.Int64N(8)*tick))
	return pick(h, some, some, some, some, some, some,
		cell.Cell{Row: row, Kind: cell.DeleteRow},
		cell.Cell{Row: row, Family: c.Family, Kind: cell.DeleteFamily},
		cell.Deletion(row, c.Family, c.Qualifier, 0, pick(h, cell.Forever, c.Timestamp)))
}

func (h *history) write() {
	if len(h.table.Families) == 0 {
		return
	}
	row := h.row()
	t := h.tablets[slices.IndexFunc(h.tablets, func(t *Tablet) bool { return t.r.Contains(row) })]
	mutations := make([]cell.Cell, pick(h, 1, 1, 2, 8))
	for i := range mutations {
		mutations[i] = h.mutation(row)
		h.model.apply(mutations[i], h.table.Families, h.horizon.Load())
	}
	v := t.View(Latest)
	defer v.Close()
	prepared, err := v.Prepare(h.Context(), mutations)
	h.check(err)
	if h.apply(t, prepared...) {
		t.Tidy(h.pos - 1)
	}
	if h.packing != nil && h.packing.IntN(3) == 0 {
		h.pack(t, h.pos-1)
	}
}

func (h *history) advanceFlush(t *Tablet) {
	f := h.flushes[t]
	delete(h.flushes, t)
	switch {
	case f == nil:
		h.flushes[t] = t.Freeze()
	case h.IntN(5) == 0:
		if _, ok, _ := f.Write(h.Context(), &file{name: ids.File{Volume: 1}, broken: true}); ok {
			h.Fatal("a flush to a broken file succeeded")
		}
	default:
		out := h.create()
		out.data = make([]byte, h.IntN(100)) // Another tablet's section.
		h.finishFlush(t, f, out)
	}
}

func (h *history) startCompaction(t *Tablet) {
	list := t.Contents().Slices
	if len(list) == 0 {
		return
	}
	from := h.IntN(len(list))
	to := from + 1 + h.IntN(len(list)-from)
	if list[from].RuleVersion != list[to-1].RuleVersion {
		from = 0
	}
	job := Job{From: from, To: to, Thorough: h.IntN(2) == 0}
	if list[from].RuleVersion == list[to-1].RuleVersion && h.IntN(2) == 0 {
		for i := from + 1; i < to-1; i++ {
			if h.IntN(3) > 0 {
				job.Skip = append(job.Skip, i)
			}
		}
		blockers := job.Blockers(list)
		job.Skip = slices.DeleteFunc(job.Skip, func(i int) bool { return slices.Contains(blockers, i) })
	}
	for range pick(h, 0, 0, 1, 4) {
		job.Cuts = append(job.Cuts, h.timestamp())
	}
	slices.Sort(job.Cuts)
	if h.pos%4 == 0 {
		job.Check = refuseCuts{}
	}
	h.compactions = append(h.compactions, compaction{t.View(h.pos), job})
}

type refuseCuts struct{}

func (refuseCuts) Accepts(_, _ Contents) bool { return false }

// finishCompaction offers the result to whichever tablets now hold the range.
func (h *history) finishCompaction() {
	if len(h.compactions) == 0 {
		return
	}
	c := h.compactions[0]
	h.compactions = h.compactions[1:]
	defer c.view.Close()
	done, err := c.view.Compact(h.Context(), c.job, h.create())
	h.check(err)
	for _, t := range h.tablets {
		if next, ok := t.Contents().WithCompacted(t.r, done); ok {
			t.Install(next, nil)
		}
	}
}

// takeSnapshot takes a view that must not see a record which is already applied.
func (h *history) takeSnapshot(t *Tablet) {
	durable, before := h.pos, maps.Clone(h.model)
	h.write()
	h.snapshots = append(h.snapshots, snapshot{t.View(durable), before})
	if len(h.snapshots) > 2 {
		s := h.snapshots[0]
		h.compare(s.view, s.model, everything, h.IntN(2) == 0)
		s.view.Close()
		h.snapshots = h.snapshots[1:]
	}
}

func (h *history) split(i int) {
	t, key := h.tablets[i], h.row()
	left, right := keys.Range{Start: t.r.Start, End: key}, keys.Range{Start: key, End: t.r.End}
	if t.r.Contains(key) && !left.Empty() {
		measured, err := h.env.Measure(h.Context(), t.Contents().Restrict(left))
		h.check(err)
		children := t.Split([]keys.Range{left, right}, []Contents{measured, t.Contents().Restrict(right)})
		h.tablets = slices.Replace(h.tablets, i, i+1, children...)
	}
}

func (h *history) stop(t *Tablet) Contents {
	delete(h.flushes, t)
	h.flush(t)
	return t.Contents()
}

func (h *history) reopen(r keys.Range, c Contents, old ...*Tablet) *Tablet {
	stored, err := cbor.Marshal(c)
	h.check(err)
	var loaded Contents
	h.check(cbor.Unmarshal(stored, &loaded))
	for _, t := range old {
		t.Close()
	}
	return Open(h.env, r, loaded)
}

func (h *history) join(i int) {
	if i == 0 {
		return
	}
	left, right := h.tablets[i-1], h.tablets[i]
	if c, ok := Join(h.stop(left), h.stop(right)); ok {
		h.tablets = slices.Replace(h.tablets, i-1, i+1, h.reopen(keys.Range{Start: left.r.Start, End: right.r.End}, c, left, right))
	}
}

func (h *history) alter() {
	family := pick(h, "a", "b")
	create, drop := schema.Change{Op: schema.Create, Family: family, Rule: h.rule(0)}, schema.Change{Op: schema.Drop, Family: family}
	update := schema.Change{Op: schema.Update, Family: family, Rule: h.rule(0)}
	changes := []schema.Change{create}
	if h.table.Families.Find([]byte(family)) != nil {
		changes = pick(h, [][]schema.Change{{update}, {update}, {update}, {drop}, {drop, create}}...)
	}
	next := h.table
	for _, change := range changes {
		var err error
		next, err = next.Alter([]schema.Change{change})
		h.check(err)
		h.model.expire(next.Families, h.horizon.Load())
	}
	h.table = next
	for _, t := range h.tablets {
		if t.Contents().NeedsRuleVersion(h.table.Families) {
			h.stop(t)
		}
		t.Install(t.Contents().WithFamilies(h.table.Families, t.Horizon()), nil)
	}
}

// cutOut drops a range as cluster version 1 did, whose catalog rows still open. Slices with keys on both sides of r become two.
func cutOut(c Contents, ranges ...keys.Range) Contents {
	return c.withSlices(cut(c.Slices, keys.Set{{}}.Without(ranges...)...))
}

func (h *history) dropRange() {
	ranges := []keys.Range{h.keyRange()}
	for range pick(h, 0, 0, 1, 3) {
		ranges = append(ranges, h.keyRange().Intersect(h.keyRange()))
	}
	maps.DeleteFunc(h.model, func(row string, _ []cell.Cell) bool { return keys.NewSet(ranges...).Contains([]byte(row)) })
	for _, t := range h.tablets {
		t.Install(pick(h, Contents.Without, Contents.Without, cutOut)(h.stop(t), ranges...), nil)
	}
}

func (h *history) compareAll() {
	set := everything
	if h.IntN(2) == 0 {
		set = nil
		for range pick(h, 1, 3, 20) {
			set = append(set, pick(h, h.keyRange(), keys.Single(h.row()), keys.Single(h.row())))
		}
		set = keys.NewSet(set...)
	}
	v := pick(h, h.tablets...).View(pick(h, h.pos, Latest))
	defer v.Close()
	h.compare(v, h.model, set, h.IntN(2) == 0)
}

func (h *history) compare(v *View, m model, set keys.Set, reverse bool) {
	want := m.scan(set.Intersect(v.t.r), reverse)
	h.agree(h.scan(v, set, reverse), want, set, reverse)

	column := func() []byte {
		return cell.ColumnKey([]byte(pick(h, "a", "b")), bytes.Repeat([]byte("q"), h.IntN(h.qualifiers)))
	}
	b := cell.Bounds{From: pick(h, 0, h.timestamp()), Until: pick(h, cell.Forever, h.timestamp())}
	b.Columns = pick(h, keys.Range{}, keys.Single(column()), keys.Range{Start: column()}, keys.Range{End: column()})
	outside := func(c cell.Cell) bool {
		return b.Misses(c.Timestamp, c.Timestamp) || !b.Columns.Contains(cell.ColumnKey(c.Family, c.Qualifier))
	}
	var got []cell.Cell
	h.each(v.Scan(h.Context(), set, ScanOptions{Reverse: reverse, Wanted: &b, Rows: len(set) % 3}), func(c *cell.Cell) { got = append(got, c.Clone()) })
	h.agree(slices.DeleteFunc(got, outside), slices.DeleteFunc(slices.Clone(want), outside), b, reverse)

	h.agree(h.scanByMarks(v, set, reverse), want, "resumed at each mark", reverse)

	h.reads++
	reads := *h
	reads.Rand = rand.New(rand.NewPCG(h.reads, 2))
	if reads.compareSent(v, m, set); h.reads%4 == 0 {
		reads.compareEnds(v, m, set.Intersect(v.t.r))
	}
}

// compareEnds checks what reductions ask of a view: late rows to scan back to, and cuts.
func (h *history) compareEnds(v *View, m model, set keys.Set) {
	if len(set) == 0 {
		return
	}
	for i, row := range v.LateBufferedRows(h.Context(), set) {
		if row == nil {
			row = v.LateStoredRow(h.Context(), set[i], ScanOptions{})
		}
		if end := (keys.Set{{Start: row, End: set[i].End}}); row != nil && set[i].Contains(row) {
			h.agree(h.scan(v, end, true), m.scan(end, true), end, true)
		} else if row != nil {
			h.Fatalf("the late row %q is not in %v", row, set[i])
		}
	}
	last := set[0].Start
	for _, cut := range v.ScanCuts(h.Context(), set[0], nil, 4, 1) {
		if bytes.Compare(cut, last) <= 0 || !set[0].Contains(cut) {
			h.Fatalf("%v is cut at %q, after %q", set[0], cut, last)
		}
		last = cut
	}
}

func (h *history) agree(got, want []cell.Cell, scanned any, reverse bool) {
	for i := range max(len(got), len(want)) {
		if i >= len(got) || i >= len(want) || cell.Compare(&got[i], &want[i]) != 0 || !bytes.Equal(got[i].Value, want[i].Value) {
			h.Fatalf("after record %d, scanning %v (reverse %v) under %+v, cell %d:\n got %s\nwant %s",
				h.pos, scanned, reverse, h.table.Families, i, describe(got[i:]), describe(want[i:]))
		}
	}
}

func describe(cells []cell.Cell) string {
	if len(cells) == 0 {
		return "the end"
	}
	c := cells[0]
	return fmt.Sprintf("%q %s:%s @%d kind %d = %.12q", c.Row, c.Family, c.Qualifier, c.Timestamp, c.Kind, c.Value)
}

// finish checks that a full compaction keeps only what can be read, and that
// closing everything lets go of everything.
func (h *history) finish() {
	for len(h.compactions) > 0 {
		h.finishCompaction()
	}
	for _, s := range h.snapshots {
		s.view.Close()
	}
	for _, t := range h.tablets {
		if n := len(h.stop(t).Slices); n > 0 {
			h.compact(t, 0, n)
		}
		c, stored := t.Contents(), 0
		for _, s := range c.Slices {
			stored += int(s.Cells)
		}
		if live := len(h.model.scan(keys.Set{t.r}, false)); stored != live || len(c.Retired) > 0 {
			h.Fatalf("a full compaction left %d cells for %d live ones, and %d eras", stored, live, len(c.Retired))
		}
		t.Close()
	}
	inUse := slices.ContainsFunc(h.files, func(f *file) bool { return slices.Contains(h.env.InUse(), f.name) })
	if inUse || h.env.Memtables.Size() != (memtable.Size{}) || h.tablets[0].View(Latest) != nil {
		h.Fatalf("after closing: files in use %v, memtables %v", inUse, h.env.Memtables.Size())
	}
}
