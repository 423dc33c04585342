package rowcodec

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

func marshal(t testing.TB, m proto.Message) []byte {
	encoded, err := proto.Marshal(m)
	testkit.Check(t, err)
	return encoded
}

func encodedRequests(t testing.TB) (all [][]byte) {
	long := string(bytes.Repeat([]byte("v"), 200))
	for _, text := range []string{
		`entries{row_key:"r" mutations{set_cell{family_name:"f" column_qualifier:"q" timestamp_micros:1000 value:"v"}}}`,
		`entries{row_key:"r" mutations{set_cell{timestamp_micros:-1}} mutations{set_cell{family_name:"é" value:"` + long + `"}}}`,
		`entries{row_key:"r" mutations{set_cell{timestamp_micros:1500} timestamp_origin:2}} app_profile_id:"p"`,
		`entries{row_key:"r" mutations{set_cell{}} mutations{delete_from_row{}}} entries{} entries{row_key:"s" mutations{set_cell{}}}`,
		`entries{row_key:"r" mutations{set_cell{}} idempotency{token:"t"}} entries{mutations{set_cell{}}} entries{row_key:"r"}`,
		strings.Repeat(`entries{row_key:"r" mutations{set_cell{family_name:"f" column_qualifier:"q" timestamp_micros:1800000000000000 value:"v"}}
			mutations{set_cell{family_name:"f" timestamp_micros:1800000000000000 value:"w"} timestamp_origin:2}}`, 3),
	} {
		req := new(pb.MutateRowsRequest)
		testkit.Check(t, prototext.Unmarshal([]byte(text), req))
		req.TableName = "projects/p/instances/i/tables/t"
		all = append(all, marshal(t, req))
	}
	// The entry's tag is two bytes long, and the origin comes last.
	return append(all, append(slices.Clone(all[0]), "\x92\x00\x0b\x0a\x01r\x12\x06\x0a\x02\x18\x01\x38\x02"...))
}

// compareDecoders checks that a request has the outcome that generated code gives it.
func compareDecoders(t *testing.T, encoded []byte) {
	var want pb.MutateRowsRequest
	got := &Request{Batch: new(Batch)}
	gotErr, wantErr := got.Decode(slices.Clone(encoded), func() bool { return true }), proto.Unmarshal(encoded, &want)
	if (gotErr == nil) != (wantErr == nil) {
		t.Fatalf("%q: got %v, want %v", encoded, gotErr, wantErr)
	}
	if wantErr != nil {
		return
	}
	var wantBatch Batch
	var written []error
	var gotResults, wantResults pb.MutateRowsResponse
	mutations := 0
	for i, entry := range want.Entries {
		err := wantBatch.Add(entry)
		if err == nil {
			err = []error{nil, errs.New(errs.Busy, "entry %d", i)}[i%2]
			written = append(written, err)
		}
		status := cmp.Or(translate.StatusOf(err).Proto(), new(statuspb.Status))
		wantResults.Entries = append(wantResults.Entries, &pb.MutateRowsResponse_Entry{Index: int64(i), Status: status})
		mutations += len(entry.Mutations)
	}
	testkit.Check(t, got.SendResults(written, func(m any) error {
		return proto.UnmarshalOptions{Merge: true}.Unmarshal(m.([]byte), &gotResults)
	}))
	want.Entries = nil
	if !proto.Equal(got, &want) || got.mutations != mutations || !proto.Equal(&gotResults, &wantResults) {
		t.Fatalf("%q:\n got %v %v\nwant %v %v", encoded, got, &gotResults, &want, &wantResults)
	}
	if !slices.Equal(got.Batch.entries, wantBatch.entries) ||
		!bytes.Equal(got.Batch.cells.Encode(nil, block.Raw), wantBatch.cells.Encode(nil, block.Raw)) {
		t.Fatalf("%q: the cells differ", encoded)
	}
}

func TestEntriesWithMostlyTheSameColumnsMeanWhatTheyDoToGeneratedCode(t *testing.T) {
	d := testkit.Rand(t)
	for range 1000 {
		width, oddOneIn, valueBytes := 1+d.IntN(5), 2<<d.IntN(8), 1<<d.IntN(10)
		odd := func(most int) int { return (1 - min(d.IntN(oddOneIn), 1)) * d.IntN(most+1) }
		times := []int64{1.8e15, 1.8e15 + 1, 1.8e15 + 1000, 0, -1, -2, 1000, 1 << 60}
		usualTime, usualOrigin := d.IntN(2)*d.IntN(len(times)), d.IntN(3)
		var encoded []byte
		for row := range 1 + d.IntN(20) {
			entry := protowire.AppendBytes([]byte{entryKeyTag}, fmt.Appendf(nil, "%*d", odd(cell.MaxRowKeyBytes*2), row-odd(1)))
			for i := range width + odd(1) {
				set := marshal(t, &pb.Mutation{Mutation: &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{
					FamilyName: "fg"[odd(2):], ColumnQualifier: []byte("abcde"[min(i+odd(2), 5):]), TimestampMicros: times[(usualTime+odd(7))%len(times)],
					Value: bytes.Repeat([]byte{byte(row)}, d.IntN(valueBytes)+odd(1)*16300),
				}}})
				origin := marshal(t, &pb.Mutation{TimestampOrigin: pb.Mutation_TimestampOrigin(usualOrigin + odd(2))})
				entry = protowire.AppendBytes(append(entry, entryMutationTag), [][]byte{slices.Concat(origin, set), slices.Concat(set, origin)}[d.IntN(2)])
			}
			encoded = protowire.AppendBytes(append(encoded, requestEntryTag), entry)
		}
		compareDecoders(t, encoded)
	}
}

func TestOnlyEntriesThatMaySwellAskForRoom(t *testing.T) {
	put := func(bytes int) *pb.Mutation {
		return &pb.Mutation{Mutation: &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{Value: make([]byte, bytes)}}}
	}
	for name, c := range map[string]struct {
		entries, keyBytes, mutations int
		mutation                     *pb.Mutation
		asks                         bool
	}{
		"readings":       {2000, 20, 5, put(20), false},
		"a large row":    {1, 20, 100, put(1 << 16), false},
		"tiny entries":   {50_000, 1, 1, put(0), true},
		"copied keys":    {10, 4000, 100, put(0), true},
		"many mutations": {1, 1, 50_000, put(20), true},
		"other entries":  {1, 1, 1, &pb.Mutation{Mutation: &pb.Mutation_DeleteFromRow_{}}, true},
	} {
		entry := &pb.MutateRowsRequest_Entry{RowKey: make([]byte, c.keyBytes), Mutations: slices.Repeat([]*pb.Mutation{c.mutation}, c.mutations)}
		encoded := marshal(t, &pb.MutateRowsRequest{Entries: slices.Repeat([]*pb.MutateRowsRequest_Entry{entry}, c.entries)})
		for _, granted := range []bool{false, true} {
			r, asked := &Request{Batch: new(Batch)}, 0
			err := r.Decode(encoded, func() bool { asked++; return granted })
			if whole := granted || !c.asks; asked > 1 || (asked == 1) != c.asks || (err == nil) != whole || (r.Batch.Len() == c.entries) != whole {
				t.Errorf("%s: asked %d times, and decoded %d entries (%v)", name, asked, r.Batch.Len(), err)
			}
		}
	}
}

func FuzzEntries(f *testing.F) {
	for _, encoded := range encodedRequests(f) {
		f.Add(encoded)
	}
	f.Fuzz(compareDecoders)
}

func TestEntriesWithAnyByteChangedMeanWhatTheyDoToGeneratedCode(t *testing.T) {
	for _, encoded := range encodedRequests(t) {
		for i, was := range encoded {
			compareDecoders(t, encoded[:i])
			for bit := range 8 {
				encoded[i] = was ^ 1<<bit
				compareDecoders(t, encoded)
			}
			encoded[i] = was
		}
	}
}

// sink is what the two writers of rows have in common.
type sink interface {
	Cells(block.Span) error
	Whole(*keys.Range) error
	Restart() error
}

// generatedWriter makes the chunks of a whole scan in the plainest way, for generated code to encode.
type generatedWriter struct {
	all                    pb.ReadRowsResponse
	returned               tally
	cells                  int64 // Of the open row.
	row, family, qualifier string
}

func (g *generatedWriter) Cells(s block.Span) error {
	for i := s.From; i < s.To; i++ {
		var c cell.Cell
		if s.Block.Cell(i, &c); string(c.Row) != g.row {
			_ = g.Whole(nil)
		}
		chunk := &pb.ReadRowsResponse_CellChunk{TimestampMicros: c.Timestamp}
		if g.cells == 0 {
			chunk.RowKey = c.Row
		}
		if g.cells == 0 || string(c.Family) != g.family {
			chunk.FamilyName = wrapperspb.String(string(c.Family))
		}
		if chunk.FamilyName != nil || string(c.Qualifier) != g.qualifier {
			chunk.Qualifier = wrapperspb.Bytes(c.Qualifier)
		}
		label, value := c.Label()
		if len(label) > 0 {
			chunk.Labels = []string{string(label)}
		}
		from := 0
		for to := chunkEnd(value, 0); to < len(value); from, to = to, chunkEnd(value, to) {
			chunk.Value, chunk.ValueSize = value[from:to], int32(len(value))
			g.all.Chunks, chunk = append(g.all.Chunks, chunk), new(pb.ReadRowsResponse_CellChunk)
		}
		chunk.Value = value[from:]
		g.all.Chunks, g.cells = append(g.all.Chunks, chunk), g.cells+1
		g.row, g.family, g.qualifier = string(c.Row), string(c.Family), string(c.Qualifier)
	}
	return nil
}

func (g *generatedWriter) Whole(*keys.Range) error {
	if g.cells > 0 {
		g.all.Chunks[len(g.all.Chunks)-1].RowStatus = &pb.ReadRowsResponse_CellChunk_CommitRow{CommitRow: true}
		g.returned, g.cells = tally{g.returned.rows + 1, g.returned.cells + g.cells}, 0
	}
	return nil
}

func (g *generatedWriter) Restart() error {
	if g.cells > 0 {
		reset := &pb.ReadRowsResponse_CellChunk{RowStatus: &pb.ReadRowsResponse_CellChunk_ResetRow{ResetRow: true}}
		g.all.Chunks, g.cells = append(g.all.Chunks, reset), 0
	}
	return nil
}

// playScan gives a sink a scan that depends only on the seed.
func playScan(t *testing.T, seed uint64, to sink) {
	d := rand.New(rand.NewPCG(seed, 0))
	some := func(lengths ...int) []byte {
		return bytes.Repeat([]byte{byte('a' + d.IntN(2))}, lengths[d.IntN(len(lengths))])
	}
	row := 0
	for range 12 {
		var b block.Block
		if seed%2 == 1 && d.IntN(2) == 0 {
			row = playGrid(t, d, to, row)
		}
		if d.IntN(3) == 0 {
			row = addSmallPuts(t, d, &b, row)
		}
		for range (1 + d.IntN(40)) * max(1-b.Len(), 0) {
			row += d.IntN(2)
			c := cell.Cell{
				Kind: cell.Put, Row: fmt.Appendf(nil, "%05d", row), Family: some(1, 1, 1, 64), Qualifier: some(0, 1, 1, 36+d.IntN(6), 124+d.IntN(6)),
				Value: some(0, 1, 90+d.IntN(50), 16200+d.IntN(200)), Timestamp: int64(d.Uint64() >> d.IntN(65)),
			}
			switch d.IntN(60) {
			case 0:
				c = c.WithLabel("label")
			case 1:
				c.Value = some(responseBytes-1, responseBytes, responseBytes+1, 3*responseBytes)
			}
			b.Add(&c)
		}
		testkit.Check(t, to.Cells(block.Span{Block: &b, From: d.IntN(min(2, b.Len())), To: b.Len()}))
		switch d.IntN(4) {
		case 0:
			testkit.Check(t, to.Restart())
			testkit.Check(t, to.Whole(&keys.Range{Start: fmt.Appendf(nil, "%05d", row)}))
		case 1:
			row += 1 + d.IntN(2)
			testkit.Check(t, to.Whole(&keys.Range{Start: fmt.Appendf(nil, "%05d", row)}))
		}
	}
	testkit.Check(t, to.Whole(nil))
}

// playGrid gives a sink some stretches of rows that have the same columns, as a grid if it can take one. It returns the last row.
func playGrid(t *testing.T, d *rand.Rand, to sink, row int) int {
	var b block.Block
	width, rows, padding, shift := 1+d.IntN(4), 64+d.IntN(300), []int{0, 9, 130}[d.IntN(3)], []int{0, 13, 40, 56, 64}[d.IntN(5)]
	for n := range rows {
		micros := int64(uint64(n) << shift)
		for i := range width {
			values := []string{fmt.Sprintf(`{"n":%d,"at":%d.5}%*s`, n*n, -n, padding*3/4, ""), "", []string{"", "on", "off"}[d.IntN(3)], string(rune(d.IntN(500)))}
			b.Add(&cell.Cell{
				Kind: cell.Put, Row: fmt.Appendf(nil, "%05d%*s", row+1+n, padding*(rows%2), ""), Family: fmt.Append(nil, i/2),
				Qualifier: bytes.Repeat([]byte("q"), i%2*(1+padding)), Timestamp: micros, Value: []byte(values[(i+rows)%4]),
			})
		}
	}
	var stored block.Block
	var g block.Grid
	if testkit.Check(t, stored.Open(b.EncodeUpTo(nil, block.Small, block.Newest))); !g.Set(&stored) && b.Size() < 256<<10 {
		t.Fatal("the rows make no grid")
	}
	for from := d.IntN(3); from < rows; {
		end := min(from+1+d.IntN(1<<d.IntN(9)), rows)
		if w, ok := to.(*Writer); ok && g.Rows() > 0 {
			testkit.Check(t, w.Rows(&g, from, end, g.AppendKey(nil, end-1)))
		} else {
			testkit.Check(t, to.Cells(block.Span{Block: &b, From: from * width, To: end * width}))
		}
		if from = end + d.IntN(2); end == rows {
			return row + rows
		} else if d.IntN(4) == 0 { // The row goes on.
			testkit.Check(t, to.Cells(block.Span{Block: &b, From: end*width - 1, To: end * width}))
		} else if d.IntN(8) == 0 {
			testkit.Check(t, to.Restart())
		}
	}
	return row + rows
}

// addSmallPuts fills a block with narrow or wide rows, in any of the shapes that its columns can have in memory. It returns the last row.
func addSmallPuts(t *testing.T, d *rand.Rand, b *block.Block, row int) int {
	width, names, families, keyPadding := 1+d.IntN(1<<d.IntN(13)), 1+d.IntN(6), 1+d.IntN(3), []int{0, 9, 130}[d.IntN(3)]
	least, extent, times := d.IntN(40), 1<<d.IntN(9), d.Int64N(3)
	for i := range 1 + d.IntN(4000) {
		if d.IntN(width) == 0 {
			row++
		}
		value := make([]byte, least+d.IntN(extent))
		for j := range value {
			value[j] = byte(i + j)
		}
		b.Add(&cell.Cell{
			Kind: cell.Put, Row: fmt.Appendf(nil, "%05d%*s", row, keyPadding, ""), Family: fmt.Append(nil, i/3%families),
			Qualifier: []byte([]string{"a-long-name", "b-long-name", "b-long-name", "", "c", "d"}[i%names]), Timestamp: int64(i/4) * times * 1e12, Value: value,
		})
	}
	if d.IntN(2) == 0 {
		testkit.Check(t, b.Decode(b.EncodeUpTo(nil, block.Fast, block.Newest)))
	}
	return row + d.IntN(2)
}

// compareEncoders checks that chunks made by hand are, byte for byte, those of generated code.
// With an odd seed there are grids, whose chunks need only mean the same.
func compareEncoders(t *testing.T, seed uint64) {
	var got []byte
	plain := new(generatedWriter)
	var w Writer
	w.start(func(m any) error {
		encoded, ok := m.([]byte)
		if !ok {
			encoded = marshal(t, m.(proto.Message))
		}
		var r pb.ReadRowsResponse
		testkit.Check(t, proto.Unmarshal(encoded, &r))
		oneRow := slices.IndexFunc(r.Chunks, func(c *pb.ReadRowsResponse_CellChunk) bool { return c.RowStatus != nil }) == len(r.Chunks)-1
		if n := len(r.Chunks); n > 0 && (r.Chunks[n-1].RowStatus == nil || r.LastScannedRowKey != nil) || len(encoded) > 3*responseBytes && !oneRow {
			t.Errorf("seed %d: a response of %d bytes is too long, or ends badly", seed, len(encoded))
		}
		if len(r.Chunks) > 0 {
			if seed%2 == 1 {
				encoded = marshal(t, &r)
			}
			got = append(got, encoded...)
		}
		return nil
	}, SplitRowBytes)
	w.ReportProgress(keys.Set{{}}, false)
	playScan(t, seed, plain)
	playScan(t, seed, &w)
	if want := marshal(t, &plain.all); !bytes.Equal(got, want) || w.returned != plain.returned {
		t.Fatalf("seed %d: got %d bytes and %v, want %d and %v", seed, len(got), w.returned, len(want), plain.returned)
	}
}

func FuzzChunks(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(seed)
	}
	f.Fuzz(compareEncoders)
}

func BenchmarkCoding(b *testing.B) {
	b.Run("one column", func(b *testing.B) { benchmarkCoding(b, []string{"reading"}, 64) })
	b.Run("five columns", func(b *testing.B) {
		benchmarkCoding(b, []string{"fuel", "json", "lat", "lon", "speed"}, 4, 110, 9, 10, 3)
	})
}

func benchmarkCoding(b *testing.B, columns []string, valueBytes ...int) {
	const rows, rowsInSpan = 4320, 40
	var day block.Block
	req := new(pb.MutateRowsRequest)
	for i := range rows {
		entry := &pb.MutateRowsRequest_Entry{RowKey: fmt.Appendf(nil, "device-0001#%012d", i)}
		for j, column := range columns {
			c := cell.Cell{
				Kind: cell.Put, Row: entry.RowKey, Family: []byte("f"), Qualifier: []byte(column), Timestamp: 1.8e15 + int64(i)*1e6, Value: make([]byte, valueBytes[j]),
			}
			day.Add(&c)
			set := &pb.Mutation_SetCell{FamilyName: "f", ColumnQualifier: c.Qualifier, TimestampMicros: c.Timestamp, Value: c.Value}
			entry.Mutations = append(entry.Mutations, &pb.Mutation{Mutation: &pb.Mutation_SetCell_{SetCell: set}})
		}
		req.Entries = append(req.Entries, entry)
	}
	encoded, discard := marshal(b, req), func(any) error { return nil }
	var w Writer
	var gathered Batch
	for name, work := range map[string]func() error{
		"chunks": func() (err error) {
			w.start(discard, SplitRowBytes)
			for from, n := 0, rowsInSpan*len(columns); from < day.Len() && err == nil; from += n {
				err = w.Cells(block.Span{Block: &day, From: from, To: from + n})
			}
			return cmp.Or(err, w.Whole(nil))
		},
		"entries": func() error {
			gathered.reset()
			r := &Request{Batch: &gathered}
			return cmp.Or(r.Decode(encoded, nil), r.SendResults(nil, discard))
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := work(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
		})
	}
}
