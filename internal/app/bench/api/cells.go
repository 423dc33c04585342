package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"sync/atomic"

	btpb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// Cells is a table of any layout, with the one family fleet.Family, through one of the APIs. It is safe for concurrent use.
type Cells interface {
	// Write takes puts and deletes of rows, with those of each row together. A single row goes in a call for one.
	Write(ctx context.Context, cells []cell.Cell) error
	// Read shows visit each cell of the answer, without its family.
	Read(ctx context.Context, q *Query, visit func(*cell.Cell)) error
}

// Query is a read of some keys or, if there are none, of a range.
type Query struct {
	Keys    [][]byte
	Range   keys.Range
	Reverse bool
	Limit   int
	Filter  *Filter
}

// Filter is one filter as each API has it.
type Filter struct {
	native   tern.Filter
	bigtable btpb.RowFilter
}

// Newest is tern.Newest.
func Newest(n int) *Filter {
	return &Filter{tern.Newest(n), btpb.RowFilter{Filter: &btpb.RowFilter_CellsPerColumnLimitFilter{CellsPerColumnLimitFilter: int32(n)}}}
}

// FirstCells keeps so many cells of each row.
func FirstCells(n int) *Filter {
	return &Filter{tern.FirstCells(n), btpb.RowFilter{Filter: &btpb.RowFilter_CellsPerRowLimitFilter{CellsPerRowLimitFilter: int32(n)}}}
}

// RowsMatching keeps the rows whose keys match a pattern.
func RowsMatching(pattern string) *Filter {
	return &Filter{tern.KeyMatches(pattern), btpb.RowFilter{Filter: &btpb.RowFilter_RowKeyRegexFilter{RowKeyRegexFilter: []byte(pattern)}}}
}

// ColumnsMatching keeps the cells whose qualifiers match a pattern.
func ColumnsMatching(pattern string) *Filter {
	return &Filter{tern.QualifierMatches(pattern), btpb.RowFilter{Filter: &btpb.RowFilter_ColumnQualifierRegexFilter{ColumnQualifierRegexFilter: []byte(pattern)}}}
}

// ValuesMatching keeps the cells whose values match a pattern.
func ValuesMatching(pattern string) *Filter {
	return &Filter{tern.ValueMatches(pattern), btpb.RowFilter{Filter: &btpb.RowFilter_ValueRegexFilter{ValueRegexFilter: []byte(pattern)}}}
}

// Between keeps the cells with from <= timestamp < until.
func Between(from, until int64) *Filter {
	times := &btpb.TimestampRange{StartTimestampMicros: from, EndTimestampMicros: until}
	native := tern.Between(tern.Timestamp(from), tern.Timestamp(until))
	return &Filter{native, btpb.RowFilter{Filter: &btpb.RowFilter_TimestampRangeFilter{TimestampRangeFilter: times}}}
}

// Digest stands for a set of cells, whatever the order in which they are added.
type Digest struct{ cells, sum uint64 }

var digestSeed = maphash.MakeSeed()

// Add leaves the family out of account.
func (d *Digest) Add(c *cell.Cell) {
	parts := [...]uint64{maphash.Bytes(digestSeed, c.Row), maphash.Bytes(digestSeed, c.Qualifier), maphash.Bytes(digestSeed, c.Value), uint64(c.Timestamp)}
	d.cells, d.sum = d.cells+1, d.sum+maphash.Comparable(digestSeed, parts)
}

// Expect fails unless the answer to a query is just the wanted cells, in order.
func Expect(ctx context.Context, table Cells, q *Query, want Digest) error {
	var got Digest
	var last cell.Cell
	ordered := true
	err := table.Read(ctx, q, func(c *cell.Cell) {
		if order := bytes.Compare(last.Row, c.Row); got.cells > 0 && (order == 0 && cell.CompareInRow(&last, c) >= 0 || order != 0 && order > 0 != q.Reverse) {
			ordered = false
		}
		last = cell.Cell{Row: append(last.Row[:0], c.Row...), Qualifier: append(last.Qualifier[:0], c.Qualifier...), Timestamp: c.Timestamp, Kind: c.Kind}
		got.Add(c)
	})
	if err == nil && (got != want || !ordered) {
		return fmt.Errorf("%w: got %d cells, which are not the %d wanted, or not in order", fleet.ErrWrong, got.cells, want.cells)
	}
	return err
}

// NativeCells is Cells through the public client.
type NativeCells struct{ Table *tern.Table }

// Write implements Cells.
func (n NativeCells) Write(ctx context.Context, cells []cell.Cell) error {
	b := nativeBatch{store: &Native{table: n.Table}}
	for i := range cells {
		c := &cells[i]
		if c.Kind == cell.DeleteRow {
			b.puts = append(b.puts, tern.DeleteRow())
		} else {
			b.puts = append(b.puts, tern.Put(fleet.Family, c.Qualifier, tern.Timestamp(c.Timestamp), c.Value))
		}
		if i+1 == len(cells) || !bytes.Equal(cells[i+1].Row, c.Row) {
			b.batch.Add(c.Row, b.puts...)
			b.puts = b.puts[:0]
		}
	}
	return b.Send(ctx)
}

// Read implements Cells.
func (n NativeCells) Read(ctx context.Context, q *Query, visit func(*cell.Cell)) error {
	rows, options := tern.Range(q.Range.Start, q.Range.End), []tern.ReadOption{tern.Limit(q.Limit)}
	if len(q.Keys) > 0 {
		rows = tern.Keys(q.Keys...)
	}
	if q.Reverse {
		options = append(options, tern.Reverse())
	}
	if q.Filter != nil {
		options = append(options, tern.Where(q.Filter.native))
	}
	var out cell.Cell
	for row, err := range n.Table.Scan(ctx, rows, options...) {
		if err != nil {
			return err
		}
		for i := range row.Cells {
			c := &row.Cells[i]
			out = cell.Cell{Row: row.Key, Qualifier: c.Qualifier, Value: c.Value, Timestamp: int64(c.Timestamp), Kind: cell.Put}
			visit(&out)
		}
	}
	return nil
}

// BigtableCells is Cells through Google's generated code. It sends each call to the next server in turn.
type BigtableCells struct {
	table string
	conns []*grpc.ClientConn
	next  atomic.Uint64
}

// Cells returns the same table, on the same connections.
func (b *Bigtable) Cells() *BigtableCells { return &BigtableCells{table: b.table, conns: b.conns} }

func (b *BigtableCells) client() btpb.BigtableClient {
	return btpb.NewBigtableClient(b.conns[b.next.Add(1)%uint64(len(b.conns))])
}

// Write implements Cells.
func (b *BigtableCells) Write(ctx context.Context, cells []cell.Cell) error {
	if len(cells) == 0 { // The protocol has no empty write.
		return nil
	}
	var entries []*btpb.MutateRowsRequest_Entry
	for i, c := range cells {
		if i == 0 || !bytes.Equal(cells[i-1].Row, c.Row) {
			entries = append(entries, &btpb.MutateRowsRequest_Entry{RowKey: c.Row})
		}
		put := &btpb.Mutation_SetCell{FamilyName: fleet.Family, ColumnQualifier: c.Qualifier, TimestampMicros: c.Timestamp, Value: c.Value}
		m := &btpb.Mutation{Mutation: &btpb.Mutation_SetCell_{SetCell: put}}
		if c.Kind == cell.DeleteRow {
			m.Mutation = &btpb.Mutation_DeleteFromRow_{DeleteFromRow: new(btpb.Mutation_DeleteFromRow)}
		}
		last := entries[len(entries)-1]
		last.Mutations = append(last.Mutations, m)
	}
	if len(entries) == 1 {
		request := &btpb.MutateRowRequest{TableName: b.table, RowKey: entries[0].GetRowKey(), Mutations: entries[0].GetMutations()}
		_, err := b.client().MutateRow(ctx, request, generated)
		return err
	}
	stream, err := b.client().MutateRows(ctx, &btpb.MutateRowsRequest{TableName: b.table, Entries: entries}, generated)
	return eachMessage(stream, err, func(response *btpb.MutateRowsResponse) error {
		for _, e := range response.GetEntries() {
			if e.GetStatus().GetCode() != 0 {
				return fmt.Errorf("a row was refused: %v", e.GetStatus())
			}
		}
		return nil
	})
}

// Read implements Cells.
func (b *BigtableCells) Read(ctx context.Context, q *Query, visit func(*cell.Cell)) error {
	request := &btpb.ReadRowsRequest{TableName: b.table, Rows: &btpb.RowSet{RowKeys: q.Keys}, Reversed: q.Reverse, RowsLimit: int64(q.Limit)}
	if len(q.Keys) == 0 {
		request.Rows.RowRanges = []*btpb.RowRange{{
			StartKey: &btpb.RowRange_StartKeyClosed{StartKeyClosed: q.Range.Start}, EndKey: &btpb.RowRange_EndKeyOpen{EndKeyOpen: q.Range.End},
		}}
	}
	if q.Filter != nil {
		request.Filter = &q.Filter.bigtable
	}
	c := cell.Cell{Kind: cell.Put}
	stream, err := b.client().ReadRows(ctx, request, generated)
	return eachMessage(stream, err, func(response *btpb.ReadRowsResponse) error {
		for _, chunk := range response.GetChunks() {
			if len(chunk.GetRowKey()) > 0 {
				c.Row = chunk.GetRowKey()
			}
			if chunk.GetQualifier() != nil {
				c.Qualifier = chunk.GetQualifier().GetValue()
			}
			c.Timestamp, c.Value = chunk.GetTimestampMicros(), chunk.GetValue()
			visit(&c)
		}
		return nil
	})
}

func eachMessage[M any](stream interface{ Recv() (*M, error) }, err error, take func(*M) error) error {
	for err == nil {
		var m *M
		if m, err = stream.Recv(); err == nil {
			err = take(m)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// generated takes the place of the connections' rawCodec.
var generated = grpc.ForceCodecV2(protoCodec{})

type protoCodec struct{ rawCodec }

func (protoCodec) Marshal(v any) (mem.BufferSlice, error) {
	encoded, err := proto.Marshal(v.(proto.Message))
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func (protoCodec) Unmarshal(data mem.BufferSlice, v any) error {
	return proto.Unmarshal(data.Materialize(), v.(proto.Message))
}
