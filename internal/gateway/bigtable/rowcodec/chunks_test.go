package rowcodec

import (
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// writerTo returns one whose responses are decoded by generated code.
func writerTo(take func(*pb.ReadRowsResponse) error) *Writer {
	return new(Pool).Writer(func(m any) error {
		r, decoded := m.(*pb.ReadRowsResponse)
		if !decoded {
			r = new(pb.ReadRowsResponse)
			if err := proto.Unmarshal(m.([]byte), r); err != nil {
				return err
			}
		}
		return take(r)
	}, SplitRowBytes)
}

// transcript returns a writer, and a word for each chunk or report that it sends.
func transcript() (*Writer, *[]string) {
	words := new([]string)
	return writerTo(func(r *pb.ReadRowsResponse) error {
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
	}), words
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
	testkit.Check(t, w.Restart())
	testkit.Check(t, w.Cells(span(1, "afx", "afx", "afy", "agy", "bgy")))
	testkit.Check(t, w.Cells(span(responseBytes+1, "bgz")))
	testkit.Check(t, w.Restart())
	testkit.Check(t, w.Restart())
	testkit.Check(t, w.Cells(span(responseBytes, "bgy")))
	testkit.Check(t, w.Whole(nil))
	testkit.Check(t, w.Restart())
	testkit.Equal(t, "chunks", strings.Join(*words, " "), "a/f:x /: /:y /g:y! b/g:y /:z+ /: reset b/g:y!")
	testkit.Equal(t, "returned", w.returned, tally{rows: 2, cells: 5})
}

func TestResponsesEndWithRowsThatFitAndStayUnder4MiB(t *testing.T) {
	const fits, tooLarge = 3 << 20, 9 << 20
	var ends []string
	w := writerTo(func(r *pb.ReadRowsResponse) error {
		if size := proto.Size(r); size > 4<<20 {
			t.Errorf("a response has %d bytes", size)
		}
		ends = append(ends, fmt.Sprintf("%s:%v", r.Chunks[0].RowKey, r.Chunks[len(r.Chunks)-1].GetCommitRow()))
		return nil
	})
	testkit.Check(t, w.Cells(span(responseBytes*2/5, "afx", "bfx", "bfy", "cfx", "cfy")))
	testkit.Check(t, w.Cells(span(fits, "dfx", "efx")))
	testkit.Check(t, w.Cells(span(1, "ffx")))
	testkit.Check(t, w.Cells(span(tooLarge, "gfx")))
	testkit.Check(t, w.Whole(nil))
	testkit.Equal(t, "first rows, and whether the last was whole", strings.Join(ends, " "),
		"a:true c:true d:true e:true f:true g:false :false :true")
}

func TestProgressOnlyAdvances(t *testing.T) {
	w, words := transcript()
	w.ReportProgress(keys.Set{{Start: []byte("b1")}}, false)
	from := func(key string) { testkit.Check(t, w.Whole(&keys.Range{Start: []byte(key)})) }
	from("c")
	testkit.Check(t, w.Cells(span(1, "dfx")))
	from("d\x00")
	from("e\x00")
	from("e\x00")
	from("g5")
	testkit.Equal(t, "forward", strings.Join(*words, " "), "d/f:x! past-e past-g4")

	w, words = transcript()
	w.ReportProgress(keys.Set{{}}, true)
	testkit.Check(t, w.Cells(span(1, "dfx")))
	for _, end := range []string{"d", "c", "c"} {
		testkit.Check(t, w.Whole(&keys.Range{End: []byte(end)}))
	}
	testkit.Equal(t, "reverse", strings.Join(*words, " "), "d/f:x! past-c")
}

// B147. Node's client decodes each chunk by itself.
func TestALargeValueIsCutBetweenCharacters(t *testing.T) {
	for _, unit := range []string{"é", "漢", "🚚", "\x80"} {
		for shift := range utf8.UTFMax {
			value := []byte(strings.Repeat("a", shift) + strings.Repeat(unit, 3*responseBytes))
			var joined []byte
			w := writerTo(func(r *pb.ReadRowsResponse) error {
				for _, c := range r.Chunks {
					if utf8.Valid(value) && !utf8.Valid(c.Value) || len(c.Value) > responseBytes {
						t.Errorf("%q after %d bytes: the chunk at %d has %d bytes, or is no text", unit, shift, len(joined), len(c.Value))
					}
					joined = append(joined, c.Value...)
				}
				return nil
			})
			b := new(block.Block)
			b.Add(&cell.Cell{Kind: cell.Put, Row: []byte("a"), Family: []byte("f"), Value: value})
			testkit.Check(t, w.Cells(block.Span{Block: b, To: 1}))
			testkit.Check(t, w.Whole(nil))
			testkit.Equal(t, "the value arrives whole", string(joined) == string(value), true)
		}
	}
}

// B233.
func TestEachResponseOfACutRowCanBeginWithItsKey(t *testing.T) {
	var firsts string
	w := writerTo(func(r *pb.ReadRowsResponse) error {
		firsts += "<" + string(r.Chunks[0].RowKey) + ">"
		return nil
	})
	w.RepeatKey()
	testkit.Check(t, w.Cells(span(5<<20, "afx")))
	testkit.Check(t, w.Restart())
	testkit.Check(t, w.Cells(span(SplitRowBytes, "afx", "afy")))
	testkit.Check(t, w.Cells(span(1, "bfx")))
	testkit.Check(t, w.Whole(nil))
	testkit.Equal(t, "the responses' first keys", firsts, "<a><a><a><a><b>")
}
