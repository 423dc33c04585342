package rowcodec

import (
	"bytes"
	"slices"
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/block"
)

func singles(t testing.TB, key []byte, mutations int) (row, rows []byte) {
	puts := slices.Repeat([]*pb.Mutation{{Mutation: &pb.Mutation_SetCell_{
		SetCell: &pb.Mutation_SetCell{FamilyName: "f", ColumnQualifier: []byte("q"), TimestampMicros: 7000, Value: []byte("v")},
	}}}, mutations)
	row, err := proto.Marshal(&pb.MutateRowRequest{TableName: "t", AppProfileId: "p", RowKey: key, Mutations: puts})
	testkit.Check(t, err)
	rows, err = proto.Marshal(&pb.MutateRowsRequest{TableName: "t", AppProfileId: "p", Entries: []*pb.MutateRowsRequest_Entry{{RowKey: key, Mutations: puts}}})
	testkit.Check(t, err)
	return row, rows
}

func TestOnlyARequestThatDoesNotSwellIsASingle(t *testing.T) {
	var s Single
	for keyBytes, want := range map[int]bool{10: true, 4000: false} {
		row, rows := singles(t, make([]byte, keyBytes), 5)
		testkit.Equal(t, "MutateRow", s.ReadMutateRow(row), want)
		testkit.Equal(t, "MutateRows", s.ReadMutateRows(rows), want)
	}
}

func TestADamagedSingleMeansWhatGeneratedCodeSays(t *testing.T) {
	row, rows := singles(t, []byte("key"), 2)
	for _, whole := range [][]byte{row, rows} {
		for at := range whole {
			checkSingle(t, whole[:at])
			checkSingle(t, slices.Concat(whole, whole[at:]))
			for b := range 256 {
				checkSingle(t, slices.Concat(whole[:at], []byte{byte(b)}, whole[at+1:]))
			}
		}
	}
}

func FuzzSingle(f *testing.F) {
	row, rows := singles(f, []byte("key"), 2)
	f.Add(row)
	f.Add(rows)
	f.Fuzz(checkSingle)
}

func checkSingle(t *testing.T, encoded []byte) {
	var s Single
	same := func(request proto.Message, table, view string, entry translate.Entry) {
		var got, want Batch
		got.AddSingle(&s)
		testkit.Check(t, translate.CheckKnownDeeply(request.ProtoReflect()))
		testkit.Check(t, want.Add(entry))
		if string(s.Table) != table || view != "" || !bytes.Equal(got.cells.Encode(nil, block.Fast), want.cells.Encode(nil, block.Fast)) {
			t.Fatalf("%x was misread", encoded)
		}
	}
	if r := new(pb.MutateRowRequest); s.ReadMutateRow(encoded) {
		testkit.Check(t, proto.Unmarshal(encoded, r))
		same(r, r.TableName, r.AuthorizedViewName, r)
	}
	if r := new(pb.MutateRowsRequest); s.ReadMutateRows(encoded) {
		testkit.Check(t, proto.Unmarshal(encoded, r))
		testkit.Equal(t, "entries", len(r.Entries), 1)
		same(r, r.TableName, r.AuthorizedViewName, r.Entries[0])
	}
}
