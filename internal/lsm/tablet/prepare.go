package tablet

import (
	"context"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/base/clock"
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
	if err := v.readColumns(ctx, mutations[0].Row, columns, 0, cell.Forever, *pin); err != nil {
		return nil, err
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

// readColumns gives some columns of a row their versions with from <= timestamp < until.
func (v *View) readColumns(ctx context.Context, row []byte, cs columns, from, until int64, horizon clock.Horizon) error {
	const firstScans = 8 // Each may pass over all that the memtables have of the row.
	var wanted []cell.Bounds
	for _, family := range cs.byName {
		for _, col := range family {
			wanted = append(wanted, cell.Bounds{From: from, Until: until, Columns: keys.Single(col.key)})
		}
	}
	stored := block.Sparse(wanted, firstScans, func(run *cell.Bounds) block.Cursor {
		return v.scan(ctx, keys.Single(row), ScanOptions{Wanted: run}, horizon, nil)
	})
	defer stored.Close()
	for c, err := range block.Cells(stored) {
		if err != nil {
			return err
		}
		col := cs.find(c)
		cs.insert(col, len(col.versions), c)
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
