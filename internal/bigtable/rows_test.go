package bigtable

import (
	"fmt"
	"strings"
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/block"
	"github.com/terntables/tern/internal/cell"
	"github.com/terntables/tern/internal/keys"
)

// transcript returns a writer, and a word for each chunk or report that it sends.
func transcript() (*rowWriter, *[]string) {
	words := new([]string)
	return &rowWriter{maxRowBytes: splitRowBytes, response: new(response), send: func(r *pb.ReadRowsResponse) error {
		for _, c := range r.Chunks {
			word := fmt.Sprintf("%s/%s:%s", c.RowKey, c.FamilyName.GetValue(), c.Qualifier.GetValue())
			switch {
			case c.GetResetRow():
				word = "reset"
			case c.GetCommitRow():
				word += "!"
			case c.ValueSize > 0:
				word += "+"
			}
			*words = append(*words, word)
		}
		if len(r.LastScannedRowKey) > 0 {
			*words = append(*words, "past-"+string(r.LastScannedRowKey))
		}
		return nil
	}}, words
}

// span makes a cell of each three letters: row, family and qualifier.
func span(valueBytes int, cells ...string) block.Span {
	b := new(block.Block)
	for _, c := range cells {
		b.Add(&cell.Cell{Kind: cell.Put, Row: []byte(c[:1]), Family: []byte(c[1:2]), Qualifier: []byte(c[2:]), Value: make([]byte, valueBytes)})
	}
	return block.Span{Block: b, To: b.Len()}
}

func TestRestartResetsOnlyTheOpenRow(t *testing.T) {
	w, words := transcript()
	check(t, w.Restart())
	check(t, w.Cells(span(1, "afx", "afx", "afy", "agy", "bgy")))
	check(t, w.Cells(span(responseBytes+1, "bgz")))
	check(t, w.Restart())
	check(t, w.Restart())
	check(t, w.Cells(span(responseBytes, "bgy")))
	check(t, w.Whole(nil))
	check(t, w.Restart())
	wantEqual(t, "chunks", strings.Join(*words, " "), "a/f:x /: /:y /g:y! b/g:y /:z+ /: reset b/g:y!")
	wantEqual(t, "returned", w.returned, tally{rows: 2, cells: 5})
}

func TestResponsesEndWithRowsThatFitAndStayUnder4MiB(t *testing.T) {
	const fits, tooLarge = 3 << 20, 9 << 20
	var ends []string
	w := &rowWriter{maxRowBytes: splitRowBytes, response: new(response), send: func(r *pb.ReadRowsResponse) error {
		if size := proto.Size(r); size > 4<<20 {
			t.Errorf("a response has %d bytes", size)
		}
		ends = append(ends, fmt.Sprintf("%s:%v", r.Chunks[0].RowKey, r.Chunks[len(r.Chunks)-1].GetCommitRow()))
		return nil
	}}
	check(t, w.Cells(span(responseBytes*2/5, "afx", "bfx", "bfy", "cfx", "cfy")))
	check(t, w.Cells(span(fits, "dfx", "efx")))
	check(t, w.Cells(span(1, "ffx")))
	check(t, w.Cells(span(tooLarge, "gfx")))
	check(t, w.Whole(nil))
	wantEqual(t, "first rows, and whether the last was whole", strings.Join(ends, " "),
		"a:true c:true d:true e:true f:true g:false :false :true")
}

func TestProgressOnlyAdvances(t *testing.T) {
	w, words := transcript()
	w.reportProgress(keys.Set{{Start: []byte("b1")}}, false)
	from := func(key string) { check(t, w.Whole(&keys.Range{Start: []byte(key)})) }
	from("c")
	check(t, w.Cells(span(1, "dfx")))
	from("d\x00")
	from("e\x00")
	from("e\x00")
	from("g5")
	wantEqual(t, "forward", strings.Join(*words, " "), "d/f:x! past-e past-g4")

	w, words = transcript()
	w.reportProgress(keys.Set{{}}, true)
	check(t, w.Cells(span(1, "dfx")))
	for _, end := range []string{"d", "c", "c"} {
		check(t, w.Whole(&keys.Range{End: []byte(end)}))
	}
	wantEqual(t, "reverse", strings.Join(*words, " "), "d/f:x! past-c")
}

func BenchmarkRows(b *testing.B) {
	const rows = 4320
	var day block.Block
	for i := range rows {
		day.Add(&cell.Cell{
			Kind: cell.Put, Row: fmt.Appendf(nil, "device-0001#%012d", i), Family: []byte("f"), Qualifier: []byte("reading"),
			Timestamp: int64(i) * 1e6, Value: make([]byte, 64),
		})
	}
	for _, encode := range []bool{false, true} {
		b.Run(fmt.Sprint("encode=", encode), func(b *testing.B) {
			var encoded []byte
			w := &rowWriter{maxRowBytes: splitRowBytes, response: new(response), send: func(r *pb.ReadRowsResponse) (err error) {
				if encode {
					encoded, err = proto.MarshalOptions{}.MarshalAppend(encoded[:0], r)
				}
				return err
			}}
			b.ReportAllocs()
			for b.Loop() {
				check(b, w.Cells(block.Span{Block: &day, To: rows}))
				check(b, w.Whole(nil))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
		})
	}
}

func BenchmarkEntries(b *testing.B) {
	const rows = 1000
	req := new(pb.MutateRowsRequest)
	for i := range rows {
		m := rawSet("f", 1000)
		m.GetSetCell().ColumnQualifier, m.GetSetCell().Value = []byte("reading"), make([]byte, 64)
		req.Entries = append(req.Entries, &pb.MutateRowsRequest_Entry{RowKey: fmt.Appendf(nil, "device-%016d", i), Mutations: []*pb.Mutation{m}})
	}
	encoded := must(proto.Marshal(req))(b)
	var gathered batch
	for name, work := range map[string]func() error{
		"decode":  func() error { return proto.Unmarshal(encoded, new(pb.MutateRowsRequest)) },
		"reflect": func() error { return checkKnownDeeply(req.ProtoReflect()) },
		"translate": func() (err error) {
			gathered.reset()
			for i := 0; i < rows && err == nil; i++ {
				err = gathered.addEntry(req.Entries[i])
			}
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				check(b, work())
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
		})
	}
}
