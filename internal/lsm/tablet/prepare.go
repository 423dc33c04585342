package tablet

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// NeedsPrepare reports whether a write with this mutation must go through
// View.Prepare: whether it could lower the rank of a version that it spares.
// A delete that starts at timestamp 0 spares only newer ones, and cannot.
func NeedsPrepare(fs schema.Families, c *cell.Cell) bool {
	if c.Kind != cell.DeleteCells || c.Timestamp <= 0 {
		return false
	}
	f := fs.Find(c.Family)
	return f != nil && f.Rule.CountsVersions()
}

// Prepare returns the mutations of one row's write, with a delete of the expired
// versions before each delete that could otherwise bring one back.
//
// The puts must have their final timestamps. The view must be of Latest, and
// nothing else may be applied to the row until the result has been. The view
// holds the tablet's horizon back, and must stay open until the write is durable.
func (v *View) Prepare(ctx context.Context, mutations []cell.Cell) ([]cell.Cell, error) {
	if !slices.ContainsFunc(mutations, func(m cell.Cell) bool { return NeedsPrepare(v.edition.Families, &m) }) {
		return mutations, nil
	}
	pin := v.pinner.pin(v.t.env, v.edition)
	v.pins = append(v.pins, pin)
	fs, horizon := underOneHorizon(v.edition.Families, *pin)
	columns := newColumns()
	for i := range mutations {
		if m := &mutations[i]; NeedsPrepare(fs, m) {
			columns.add(m, &fs.Find(m.Family).Rule)
		}
	}
	for _, wanted := range columns.bounds() {
		if err := columns.read(v.scan(ctx, keys.Single(mutations[0].Row), ScanOptions{Wanted: &wanted}, *pin, nil), wanted.Columns); err != nil {
			return nil, err
		}
	}

	prepared := make([]cell.Cell, 0, len(mutations)+len(columns.byName))
	for _, m := range mutations {
		if err := ctx.Err(); err != nil { // Each may move all the versions of a long column.
			return nil, err
		}
		if NeedsPrepare(fs, &m) {
			if until := columns.find(&m).expire(horizon); until > 0 {
				prepared = append(prepared, cell.Deletion(m.Row, m.Family, m.Qualifier, 0, until))
			}
		}
		columns.apply(&m)
		prepared = append(prepared, m)
	}
	return prepared, nil
}

// columns follows some columns of one row through a write.
type columns struct {
	byName map[string]map[string]*column // By family and qualifier.
	// filled lists, by family, at least the columns that have versions. So a write's many
	// deletes of a family or of the row do not each visit all of its columns.
	filled map[string][]*column
}

func newColumns() columns {
	return columns{byName: map[string]map[string]*column{}, filled: map[string][]*column{}}
}

type column struct {
	key      []byte // Its cell.ColumnKey.
	rule     *schema.Rule
	versions []int64 // Newest first. It lacks those that had expired before the write.
}

func (cs columns) add(c *cell.Cell, rule *schema.Rule) {
	if cs.byName[string(c.Family)] == nil {
		cs.byName[string(c.Family)] = map[string]*column{}
	}
	cs.byName[string(c.Family)][string(c.Qualifier)] = &column{key: cell.ColumnKey(c.Family, c.Qualifier), rule: rule}
}

// bounds returns what to scan the row for: each column by itself, or else a few runs of them.
func (cs columns) bounds() (all []cell.Bounds) {
	const mostScans = 8 // Each may pass over all that the memtables have of the row.
	var names [][]byte
	for _, family := range cs.byName {
		for _, col := range family {
			names = append(names, col.key)
		}
	}
	slices.SortFunc(names, bytes.Compare)
	for run := range slices.Chunk(names, (len(names)+mostScans-1)/mostScans) {
		all = append(all, cell.Bounds{Until: cell.Forever, Columns: keys.Range{Start: run[0], End: keys.After(run[len(run)-1])}})
	}
	return all
}

// read takes the versions of the columns in a range from a scan, which may have parts of others too. It closes the scan.
func (cs columns) read(row block.Cursor, whole keys.Range) error {
	defer row.Close()
	for c, err := range block.Cells(row) {
		if err != nil {
			return err
		}
		if col := cs.find(c); col != nil && whole.Contains(col.key) {
			cs.insert(col, len(col.versions), c)
		}
	}
	return nil
}

func (cs columns) find(c *cell.Cell) *column { return cs.byName[string(c.Family)][string(c.Qualifier)] }

func (cs columns) apply(m *cell.Cell) {
	switch m.Kind {
	case cell.DeleteRow:
		for family := range cs.filled {
			cs.empty(family)
		}
	case cell.DeleteFamily:
		cs.empty(string(m.Family))
	case cell.DeleteCells:
		if col := cs.find(m); col != nil {
			from, until := m.Deleted()
			col.versions = slices.Delete(col.versions, col.below(until), col.below(from))
		}
	default:
		if col := cs.find(m); col != nil {
			if i := col.below(m.Timestamp); i == 0 || col.versions[i-1] != m.Timestamp {
				cs.insert(col, i, m)
			}
		}
	}
}

// insert gives a column the version that a put makes, at some rank.
func (cs columns) insert(col *column, rank int, put *cell.Cell) {
	if len(col.versions) == 0 {
		cs.filled[string(put.Family)] = append(cs.filled[string(put.Family)], col)
	}
	col.versions = slices.Insert(col.versions, rank, put.Timestamp)
}

func (cs columns) empty(family string) {
	for _, col := range cs.filled[family] {
		col.versions = nil
	}
	delete(cs.filled, family)
}

// below returns the rank of the newest version that is older than ts.
func (col *column) below(ts int64) int {
	return sort.Search(len(col.versions), func(i int) bool { return col.versions[i] < ts })
}

// expire forgets the expired versions, and returns the timestamp of the oldest
// live one. Rules are monotone, so everything before that may be deleted.
func (col *column) expire(horizon int64) (until int64) {
	live := sort.Search(len(col.versions), func(rank int) bool { return col.rule.Expired(rank, col.versions[rank], horizon) })
	if col.versions = col.versions[:live]; live == 0 {
		return cell.Forever
	}
	return col.versions[live-1]
}
