package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"

	"github.com/terntables/tern"
)

func newFilter(depth int) (*filter, tern.Filter) {
	f := &filter{Kind: pick("family", "column", "columns from", "between", "between", "newest", "first", "skip"),
		Family: pick("all", "few", "sum"), Column: pick("a", "b"), A: 1 + rand.Int64N(3)}
	f.B = f.A + 1 + rand.Int64N(2)
	parts := make([]tern.Filter, 3)
	if depth > 0 && rand.IntN(2) == 0 {
		f = &filter{Kind: pick("chain", "chain", "interleave", "if"), Parts: make([]*filter, 3)}
		for i := range parts {
			f.Parts[i], parts[i] = newFilter(depth - 1)
		}
	}
	return f, map[string]tern.Filter{
		"family": tern.InFamily(f.Family), "column": tern.Column(f.Family, []byte(f.Column)), "columns from": tern.Columns(f.Family, []byte(f.Column), nil),
		"between": tern.Between(tern.Timestamp(f.A*1000), tern.Timestamp(f.B*1000)), "newest": tern.Newest(int(f.A)), "first": tern.FirstCells(int(f.A)),
		"skip": tern.SkipCells(int(f.A)), "chain": tern.Chain(parts[:2]...), "interleave": tern.Interleave(parts[:2]...), "if": tern.If(parts[0], parts[1], parts[2]),
	}[f.Kind]
}

// someRows returns a union of sets that may overlap, and the group's rows that are in it.
func (g group) someRows() (set tern.RowSet, rows []string) {
	for range 1 + rand.IntN(4) {
		i := rand.IntN(len(g))
		row, pair := []byte(g[i]), g[i&^1:i&^1+2]
		switch rand.IntN(4) {
		case 0:
			set, rows = tern.Union(set, tern.Keys(row)), append(rows, g[i])
		case 1:
			set, rows = tern.Union(set, tern.Range([]byte(pair[0]), []byte(pair[1]))), append(rows, pair[0])
		case 2:
			set, rows = tern.Union(set, tern.Range(tern.After([]byte(pair[0])), tern.After([]byte(pair[1])))), append(rows, pair[1])
		case 3:
			set, rows = tern.Union(set, tern.Prefix(row[:len(row)-1])), append(rows, pair...)
		}
	}
	slices.Sort(rows)
	return set, slices.Compact(rows)
}

type foundRow struct {
	key   string
	cells []cell
}

func (g group) read() {
	via, table := pick("Get", "GetMany", "Scan", "Scan", "ScanCells", "ReadRows", "ScanBlocks", "Latest", "HTTP"), anyClient().Table(rowsTable)
	set, rows := g.someRows()
	var f *filter
	var options []tern.ReadOption
	if via != "ReadRows" && via != "HTTP" && rand.IntN(2) == 0 {
		var native tern.Filter
		f, native = newFilter(2)
		options = append(options, tern.Where(native))
	}
	limit := 0
	if strings.HasPrefix(via, "Scan") {
		limit = pick(0, 0, 1, 2, 3)
		if options = append(options, tern.Limit(limit)); rand.IntN(2) == 0 {
			options = append(options, tern.Reverse())
			slices.Reverse(rows)
		}
	} else if via == "Get" {
		rows = rows[:1]
	} else if via == "Latest" { // It is a scan of a pair in reverse, for one row.
		pair := slices.Index(g, rows[0]) &^ 1
		rows, limit = []string{g[pair+1], g[pair]}, 1
	}
	var keys [][]byte
	for _, row := range rows {
		keys = append(keys, []byte(row))
	}
	var found []foundRow
	began := now()
	err := call(via, someLimit(), func(ctx context.Context) (err error) {
		got := make([]tern.Row, 1)
		switch via {
		case "Scan":
			found, err = scan(ctx, table, set, options...)
			return err
		case "ScanCells":
			found, err = scanCells(ctx, table, set, options...)
			return err
		case "ScanBlocks":
			found, err = scanBlocks(ctx, table, set, options...)
			return err
		case "HTTP":
			found, err = getRows(ctx, rows)
			return err
		case "Latest":
			if got, err = table.Latest(ctx, [][]byte{keys[0][:len(keys[0])-1]}, options...); err == nil && len(got[0].Key) > 0 {
				found = []foundRow{{string(got[0].Key), cellsOf(got[0])}}
			}
			return err
		case "ReadRows":
			found, err = readRows(ctx, keys)
			return err
		case "Get":
			got[0], err = table.Get(ctx, keys[0], options...)
		case "GetMany":
			got, err = table.GetMany(ctx, keys, options...)
		}
		for i, row := range got {
			if err == nil && len(row.Cells) > 0 {
				found = append(found, foundRow{rows[i], cellsOf(row)})
			}
		}
		return err
	})
	blameless(via, err)
	if limit > 0 && len(found) > limit {
		broken(19, "%s with a limit of %d gave %d rows", via, limit, len(found))
	}
	if err == nil {
		count("reads by "+via, map[string][]int{"Scan": {5, 19}, "ScanCells": {25}}[via]...)
	}
	noteRead(op{Via: via, Began: began, Ended: now(), Filter: f}, rows, found, err == nil && (limit == 0 || len(found) < limit))
}

// noteRead records what a read says of each row that it passed: if it was whole, of all that it asked for.
func noteRead(o op, asked []string, found []foundRow, whole bool) {
	o.ID = serial.Add(1)
	seen, rest := map[string]string{}, asked
	for _, row := range found {
		i := slices.Index(rest, row.key)
		if i < 0 || len(row.cells) == 0 {
			broken(5, "%s from %s gave the row %q empty, twice, out of order or unasked", o.Via, clock(o.Began), row.key)
			return
		}
		seen[row.key], rest = render(row.cells), rest[i+1:]
	}
	if !whole {
		asked = asked[:len(asked)-len(rest)]
	}
	for _, row := range asked {
		each := o
		each.Row, each.Saw = row, seen[row]
		note(&each)
	}
}

func scan(ctx context.Context, table *tern.Table, set tern.RowSet, options ...tern.ReadOption) (found []foundRow, _ error) {
	for row, err := range table.Scan(ctx, set, options...) {
		if err != nil {
			return found, err
		}
		found = append(found, foundRow{string(row.Key), cellsOf(row)})
	}
	return found, nil
}

func scanBlocks(ctx context.Context, table *tern.Table, set tern.RowSet, options ...tern.ReadOption) (found []foundRow, _ error) {
	for b, err := range table.ScanBlocks(ctx, set, options...) {
		if err != nil {
			return found, err
		}
		for i := 0; i < b.Len(); {
			row := tern.Row{Key: b.Key(i)}
			for end := b.RowEnd(i); i < end; i++ {
				row.Cells = append(row.Cells, b.Cell(i))
			}
			found = append(found, foundRow{string(row.Key), cellsOf(row)})
		}
	}
	return found, nil
}

func scanCells(ctx context.Context, table *tern.Table, set tern.RowSet, options ...tern.ReadOption) (found []foundRow, _ error) {
	for c, err := range table.ScanCells(ctx, set, options...) {
		if err != nil {
			if found = found[:max(0, len(found)-1)]; errors.Is(err, tern.ErrRowRestarted) {
				continue
			}
			return found, err
		}
		if len(found) == 0 || found[len(found)-1].key != string(c.Key) {
			found = append(found, foundRow{key: string(c.Key)})
		}
		last := &found[len(found)-1]
		last.cells = append(last.cells, cellOf(c.Family, c.Qualifier, int64(c.Timestamp), c.Value))
	}
	return found, nil
}

func readRows(ctx context.Context, keys [][]byte) (found []foundRow, _ error) {
	var row foundRow
	var family string
	var column, value []byte
	var ts int64
	stream, err := pick(gateways...).ReadRows(ctx, &pb.ReadRowsRequest{TableName: rowsPath, Rows: &pb.RowSet{RowKeys: keys}})
	for err == nil {
		var reply *pb.ReadRowsResponse
		reply, err = stream.Recv()
		for _, chunk := range reply.GetChunks() {
			if chunk.GetResetRow() {
				row, value = foundRow{}, nil
				continue
			}
			row.key, family = cmp.Or(string(chunk.RowKey), row.key), cmp.Or(chunk.FamilyName.GetValue(), family)
			if chunk.Qualifier != nil {
				column = chunk.Qualifier.Value
			}
			if value == nil {
				ts = chunk.TimestampMicros
			}
			if value = append(value, chunk.Value...); chunk.ValueSize == 0 {
				row.cells, value = append(row.cells, cellOf(family, column, ts, value)), nil
			}
			if chunk.GetCommitRow() {
				found, row = append(found, row), foundRow{}
			}
		}
	}
	if err == io.EOF {
		return found, nil
	}
	return found, fromStatus(err)
}
