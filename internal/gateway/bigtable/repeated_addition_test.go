//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"encoding/binary"
	"testing"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/metadata"

	"github.com/terntables/tern/internal/base/testkit"
)

// Google's Java client sends an addition again if it gets no answer.
func TestBugARetriedAdditionCountsTwice(t *testing.T) {
	u, ctx := serveCluster(t), t.Context()
	sum := google.Family{ValueType: google.AggregateType{Input: google.Int64Type{}, Aggregator: google.SumAggregator{}}}
	testkit.Check(t, u.admin.CreateTableFromConf(ctx, &google.TableConf{TableID: "t", ColumnFamilies: map[string]google.Family{"sum": sum}}))
	method, addOne := request(t, "MutateRow", `table_name:T row_key:"a"
		mutations{add_to_cell{family_name:"sum" column_qualifier{raw_value:"q"} timestamp{raw_timestamp_micros:1000} input{int_value:1}}}`)
	for _, attempt := range []string{"0", "1"} {
		testkit.Check(t, u.conn.Invoke(metadata.AppendToOutgoingContext(ctx, "bigtable-attempt", attempt), method, addOne, new(pb.MutateRowResponse)))
	}
	row := must(u.data.Open("t").ReadRow(ctx, "a"))(t)
	if got := binary.BigEndian.Uint64(row["sum"][0].Value); got == 2 {
		testkit.KnownBug(t, 375)("two attempts to add 1 made a sum of %d", got)
	} else {
		testkit.Equal(t, "the sum", got, 1)
	}
}
