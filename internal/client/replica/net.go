package replica

import (
	"iter"
	"slices"
	"sort"
	"unsafe"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
)

// effect is what some changes come to: first the drops, and then one atomic write for each row.
//
// To apply changes twice could destroy a live cell. With a limit of two versions and a cell at 1, "put 3, delete 3, put 4" leaves
// 4 and 1, and again leaves only 4. But a row's net effect is its deletes and then the puts that survive them, and can be repeated.
type effect struct {
	dropped keys.Set
	writes  []*batch
	later   bool // Some change was passed over, for it is of a later version.
	large   bool // Some row's effect is more than others may write at once.
	torn    bool // It is so in bytes, and is in several entries.
}

// versions picks changes by the version of the source's table, and has the families of all that it picks.
type versions struct {
	from, known uint64
	families    schema.Families
}

// link is one change of a row, among all those of a partition.
type link struct {
	cells block.Span
	next  int32 // The index of the row's next change, or zero.
	last  int32 // In the row's first change, the index of its last. In the others it is negative.
}

// effectOf takes one partition's changes.
func effectOf(changes iter.Seq[stream.Change], v versions) (e effect) {
	var links []link
	var drops []drop
	for c := range changes {
		switch {
		case c.Version > v.known:
			e.later = true
		case c.Version < v.from:
		case c.Dropped != nil:
			drops = append(drops, drop{*c.Dropped, len(links)})
		default:
			links = append(links, link{cells: c.Cells})
		}
	}
	links, e.dropped = afterDrops(links, drops)

	first := make(map[string]int32, len(links))
	for i := range links {
		row := links[i].cells.Block.Row(links[i].cells.From)
		key := unsafe.String(unsafe.SliceData(row), len(row)) // The block outlasts the map, and does not change.
		if at, found := first[key]; found {
			links[links[at].last].next, links[at].last, links[i].last = int32(i), int32(i), -1
		} else {
			first[key], links[i].last = int32(i), int32(i)
		}
	}

	out := batcher{families: v.families}
	var spans []block.Span
	for i := range links {
		if links[i].last < 0 {
			continue
		}
		spans = append(spans[:0], links[i].cells)
		for at := links[i].next; at != 0; at = links[at].next {
			spans = append(spans, links[at].cells)
		}
		out.addRow(spans)
	}
	e.writes, e.large, e.torn = out.batches, out.large || out.torn, out.torn
	return e
}

// drop comes just before the change with some index.
type drop struct {
	rows   keys.Range
	before int
}

// afterDrops leaves out the changes that a later drop takes. So all drops can come first, and no row is seen in a state that the source's never had.
func afterDrops(links []link, drops []drop) (_ []link, dropped keys.Set) {
	for len(drops) > 0 {
		end, more := drops[len(drops)-1].before, []keys.Range(dropped)
		for ; len(drops) > 0 && drops[len(drops)-1].before == end; drops = drops[:len(drops)-1] {
			more = append(more, drops[len(drops)-1].rows)
		}
		dropped = keys.NewSet(more...)
		start := 0
		if len(drops) > 0 {
			start = drops[len(drops)-1].before
		}
		for i := start; i < end; i++ {
			if s := links[i].cells; dropped.Contains(s.Block.Row(s.From)) {
				links[i] = link{}
			}
		}
	}
	if len(dropped) == 0 {
		return links, nil
	}
	return slices.DeleteFunc(links, func(l link) bool { return l.cells.Block == nil }), dropped
}

// net returns the mutations of one row as deletes, and then the puts that no later mutation undoes.
func net(spans []block.Span) []cell.Cell {
	var deletes, puts []cell.Cell
	var columns []*column
	byName, families := map[string]*column{}, map[string]bool{}
scan:
	for _, s := range slices.Backward(spans) {
		for i := s.To - 1; i >= s.From; i-- {
			var c cell.Cell
			if s.Block.Cell(i, &c); c.Kind == cell.DeleteRow {
				deletes, columns = []cell.Cell{c}, nil
				break scan
			} else if families[string(c.Family)] {
				continue
			} else if c.Kind == cell.DeleteFamily {
				deletes, families[string(c.Family)] = append(deletes, c), true
				continue
			}
			name := string(cell.ColumnKey(c.Family, c.Qualifier))
			if byName[name] == nil {
				byName[name] = &column{Cell: c, put: map[int64]bool{}}
				columns = append(columns, byName[name])
			}
			if col := byName[name]; c.Kind == cell.DeleteCells {
				col.delete(c.Deleted())
			} else if !col.put[c.Timestamp] && !col.isDeleted(c.Timestamp) {
				puts, col.put[c.Timestamp] = append(puts, c), true
			}
		}
	}
	for _, col := range columns {
		for _, d := range col.deleted {
			deletes = append(deletes, cell.Deletion(col.Row, col.Family, col.Qualifier, d.from, d.until))
		}
	}
	slices.Reverse(puts)
	return append(deletes, puts...)
}

// column has what the later mutations do to one.
type column struct {
	cell.Cell // Names it.
	put       map[int64]bool
	deleted   []interval // In order, and apart.
}

type interval struct{ from, until int64 }

func (c *column) isDeleted(timestamp int64) bool {
	i := sort.Search(len(c.deleted), func(i int) bool { return c.deleted[i].until > timestamp })
	return i < len(c.deleted) && c.deleted[i].from <= timestamp
}

func (c *column) delete(from, until int64) {
	i := sort.Search(len(c.deleted), func(i int) bool { return c.deleted[i].until >= from })
	j := sort.Search(len(c.deleted), func(j int) bool { return c.deleted[j].from > until })
	if i < j {
		from, until = min(from, c.deleted[i].from), max(until, c.deleted[j-1].until)
	}
	c.deleted = slices.Replace(c.deleted, i, j, interval{from, until})
}

// batchBytes is the size of the writes to a replica. They are large enough for each of many servers to get a good part.
const batchBytes = 1 << 20

// batch is one write of some rows.
type batch struct {
	cells   block.Block
	entries []int
}

// rows yields the entries.
func (b *batch) rows() iter.Seq[block.Span] {
	return func(yield func(block.Span) bool) {
		for i, from := 0, 0; i < len(b.entries) && yield(block.Span{Block: &b.cells, From: from, To: from + b.entries[i]}); i++ {
			from += b.entries[i]
		}
	}
}

// batcher cuts rows into batches.
type batcher struct {
	families    schema.Families
	batches     []*batch
	large, torn bool // As in effect.
}

// open returns the batch that takes the next row.
func (b *batcher) open() *batch {
	if n := len(b.batches); n == 0 || b.batches[n-1].cells.Size() >= batchBytes {
		b.batches = append(b.batches, new(batch))
	}
	return b.batches[len(b.batches)-1]
}

func (b *batcher) isAggregate(family []byte) bool {
	f := b.families.Find(family)
	return f != nil && f.Aggregate != schema.Plain
}

// addRow takes all the changes of one row.
func (b *batcher) addRow(spans []block.Span) {
	count, size := 0, 0
	var c cell.Cell
	for _, s := range spans {
		for i := s.From; i < s.To; i++ {
			if s.Block.Cell(i, &c); c.Kind != cell.Put || b.isAggregate(c.Family) || count == cell.MaxMutations || size+c.Size() > cell.MaxRowBytes {
				b.addCells(net(spans))
				return
			}
			count, size = count+1, size+c.Size()
		}
	}
	to := b.open()
	for _, s := range spans {
		to.cells.AddSpan(s)
	}
	to.entries = append(to.entries, count)
}

// addCells keeps a row in one batch, and in one entry if it can. An aggregate takes no put, so it is deleted and has its total added.
func (b *batcher) addCells(cells []cell.Cell) {
	to := b.open()
	count, size := 0, 0
	for _, c := range cells {
		steps := []cell.Cell{c}
		if c.Kind == cell.Put && b.isAggregate(c.Family) {
			c.Kind = cell.Add
			steps = []cell.Cell{cell.Deletion(c.Row, c.Family, c.Qualifier, c.Timestamp, c.Timestamp+1), c}
		}
		if most := len(steps) * c.Size(); count > 0 && size+most > cell.MaxRowBytes {
			to.entries, count, size, b.torn = append(to.entries, count), 0, 0, true
		}
		for i := range steps {
			to.cells.Add(&steps[i])
			count, size = count+1, size+steps[i].Size()
		}
	}
	if count > 0 {
		to.entries, b.large = append(to.entries, count), b.large || count > cell.MaxMutations
	}
}
