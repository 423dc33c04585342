package catalog

// A cluster may have 100,000 tables of one tablet each. So whoever needs something of all tables asks for many in one call.

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// MaxWhole bounds the tables in one call.
const MaxWhole = 1024

// TableVersion is what a search needs to know of a table.
type TableVersion struct {
	_       struct{} `cbor:",toarray"`
	ID      ids.Table
	Version uint64
}

// WholeTable has those rows of a table that were not skipped.
type WholeTable struct {
	_      struct{} `cbor:",toarray"`
	ID     ids.Table
	Stored [][]byte
}

// Together returns the groups of tables whose rows are in one tablet of the catalog. A table that would be alone is in none.
func (c *Client) Together(tables []schema.Table) (groups [][]TableVersion) {
	sorted := make([]TableVersion, len(tables))
	for i := range tables {
		sorted[i] = TableVersion{ID: tables[i].ID, Version: tables[i].Version}
	}
	slices.SortFunc(sorted, func(a, b TableVersion) int { return cmp.Compare(a.ID, b.ID) })
	var group []TableVersion
	var within keys.Range
	end := func() {
		if len(group) > 1 {
			groups = append(groups, group)
		}
		group = nil
	}
	for _, table := range sorted {
		rows := keys.Prefix(wire.CatalogKey(table.ID, nil))
		root, _ := c.lastHeard(rows.Start)
		if table.ID == ids.Catalog || !root.Range.Covers(rows) {
			continue
		}
		if len(group) == MaxWhole || !bytes.Equal(root.Range.Start, within.Start) {
			end()
		}
		group, within = append(group, table), root.Range
	}
	end()
	return groups
}

// ListWhole makes one call for a group of Together. It skips only rows that have their table's version.
// A table that is missing from the result is to be scanned by itself, which also tells what is wrong with it, if anything.
func (c *Client) ListWhole(ctx context.Context, group []TableVersion, skip Skip) map[ids.Table][]Outline {
	page, err := c.list(ctx, &ListRequest{Table: group[0].ID, Whole: group, Skip: skip})
	if err != nil {
		return nil
	}
	found := make(map[ids.Table][]Outline, len(page.Whole))
	for _, table := range page.Whole {
		var outlines []Outline
		for _, stored := range table.Stored {
			row, err := Decode[Row](stored)
			if err != nil {
				break
			}
			outlines = append(outlines, row.Outline())
		}
		if len(outlines) == len(table.Stored) {
			found[table.ID] = outlines
		}
	}
	return found
}

// Listing is the result of Outlines.
type Listing struct {
	Rows        []Outline
	Damage, Err error
}

// OutlinesOfAll is Outlines for each of some tables, with its version as skip.Schema.
// It makes many calls at once: an overloaded server takes a second to answer anything.
func (c *Client) OutlinesOfAll(ctx context.Context, tables []schema.Table, skip Skip) []Listing {
	found := map[ids.Table][]Outline{}
	for _, some := range parallel.Map(callsAtOnce, c.Together(tables), func(group []TableVersion) map[ids.Table][]Outline {
		return c.ListWhole(ctx, group, skip)
	}) {
		maps.Copy(found, some)
	}
	return parallel.Map(callsAtOnce, tables, func(table schema.Table) (l Listing) {
		if rows, whole := found[table.ID]; whole {
			return Listing{Rows: rows}
		}
		skip := skip
		skip.Schema = table.Version
		l.Rows, l.Damage, l.Err = c.Outlines(ctx, table.ID, skip)
		return l
	})
}
