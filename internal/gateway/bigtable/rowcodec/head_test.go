package rowcodec

import (
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestTheHeadOfARequestTellsItsTableAndWhetherItIsRepeated(t *testing.T) {
	set := func(micros int64) *pb.Mutation {
		return &pb.Mutation{Mutation: &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: "f", TimestampMicros: micros, Value: make([]byte, 300)}}}
	}
	const name = "projects/p/instances/i/tables/readings"
	for mutation, idempotent := range map[*pb.Mutation]bool{
		set(0): true, set(1000): true, set(-1): false,
		{Mutation: &pb.Mutation_DeleteFromRow_{DeleteFromRow: new(pb.Mutation_DeleteFromRow)}}:        true,
		{Mutation: &pb.Mutation_AddToCell_{AddToCell: &pb.Mutation_AddToCell{FamilyName: "f"}}}:       false,
		{Mutation: &pb.Mutation_MergeToCell_{MergeToCell: &pb.Mutation_MergeToCell{FamilyName: "f"}}}: false,
	} {
		entry := &pb.MutateRowsRequest_Entry{RowKey: []byte("row"), Mutations: []*pb.Mutation{mutation}}
		for entries, request := range []proto.Message{
			&pb.MutateRowRequest{TableName: name, AppProfileId: "default", RowKey: entry.RowKey, Mutations: entry.Mutations},
			&pb.MutateRowsRequest{TableName: name, Entries: []*pb.MutateRowsRequest_Entry{entry}},
			&pb.MutateRowsRequest{TableName: name, Entries: []*pb.MutateRowsRequest_Entry{entry, entry}},
		} {
			whole, err := proto.Marshal(request)
			testkit.Check(t, err)
			testkit.Equal(t, "several entries", entries > 0 && Head(whole).HasSeveralEntries(), entries > 1)
			for n := range len(whole) + 1 {
				table, repeated := string(Head(whole[:n]).TableID()), Head(whole[:n]).Idempotent(entries > 0)
				if n >= min(100, len(whole)) && (table != "readings" || repeated != idempotent) {
					t.Fatalf("%d bytes of %v: table %q, idempotent %v", n, request, table, repeated)
				}
			}
		}
	}
}
