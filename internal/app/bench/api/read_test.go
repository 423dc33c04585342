package api

import (
	"reflect"
	"slices"
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestTheQuickParserOfChunksAgreesWithTheGeneralOne(t *testing.T) {
	random, quick := testkit.Rand(t), 0
	some := func() []byte {
		return slices.Repeat([]byte{byte('a' + random.IntN(26))}, random.IntN(1<<random.IntN(10)))
	}
	for range 20_000 {
		sent := &pb.ReadRowsResponse_CellChunk{RowKey: some(), TimestampMicros: int64(random.Uint64()) >> random.IntN(64), Value: some()}
		for _, change := range []func(){
			func() { sent.FamilyName = wrapperspb.String(string(some())) },
			func() { sent.Qualifier = wrapperspb.Bytes(some()) },
			func() { sent.Labels = []string{"label"} },
			func() { sent.ValueSize = random.Int32N(1000) },
			func() { sent.RowStatus = &pb.ReadRowsResponse_CellChunk_ResetRow{ResetRow: true} },
			func() { sent.RowStatus = &pb.ReadRowsResponse_CellChunk_CommitRow{CommitRow: random.IntN(4) > 0} },
		} {
			if random.IntN(3) == 0 {
				change()
			}
		}
		encoded, err := proto.Marshal(sent)
		testkit.Check(t, err)
		if len(encoded) > 0 && random.IntN(4) == 0 {
			encoded[random.IntN(len(encoded))] = byte(random.Uint32())
			encoded = encoded[:len(encoded)-random.IntN(2)]
		}
		var got, want chunk
		if got.parseUsual(encoded) {
			quick++
			testkit.Check(t, want.parse(encoded))
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("%x gives %+v, not %+v", encoded, got, want)
			}
		}
	}
	if quick < 2000 {
		t.Errorf("only %d chunks were taken the quick way", quick)
	}
}

func BenchmarkReadADay(b *testing.B) {
	devices := fleet.Fleet{Devices: 100, Seed: 1}
	shape, device, response := fleet.Messy{Fleet: devices}, devices.Device(0), new(pb.ReadRowsResponse)
	for n := range int64(fleet.DayRows) {
		row := fleet.NewRow(shape)
		shape.Fill(row, device, n)
		first := len(response.Chunks)
		for i, column := range shape.Columns() {
			response.Chunks = append(response.Chunks,
				&pb.ReadRowsResponse_CellChunk{Qualifier: wrapperspb.Bytes([]byte(column)), TimestampMicros: row.Micros, Value: row.Values[i]})
		}
		response.Chunks[first].RowKey, response.Chunks[first].FamilyName = row.Key, wrapperspb.String(fleet.Family)
		response.Chunks[len(response.Chunks)-1].RowStatus = &pb.ReadRowsResponse_CellChunk_CommitRow{CommitRow: true}
	}
	encoded, err := proto.Marshal(response)
	testkit.Check(b, err)
	check := fleet.NewCheck(shape)
	for b.Loop() {
		check.Begin(device, fleet.DayRows)
		testkit.Check(b, (&rowMerger{check: check}).takeResponse(new(message(encoded))))
	}
	testkit.Check(b, check.End(2*fleet.DayRows))
}
