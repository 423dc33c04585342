//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestAggregates(t *testing.T) {
	const name = "t"
	u, ctx := serveCluster(t), t.Context()
	families := map[string]google.Family{"f": {}}
	for family, how := range map[string]google.Aggregator{"sum": google.SumAggregator{}, "min": google.MinAggregator{}, "max": google.MaxAggregator{}} {
		families[family] = google.Family{ValueType: google.AggregateType{Input: google.Int64Type{}, Aggregator: how}}
	}
	testkit.Check(t, u.admin.CreateTableFromConf(ctx, &google.TableConf{TableID: name, ColumnFamilies: families}))
	table := u.data.Open(name)
	add := func(m *google.Mutation, at google.Timestamp, n int64) *google.Mutation {
		m.AddIntToCell("sum", "q", at, n)
		m.AddIntToCell("min", "q", at, n)
		m.MergeBytesToCell("max", "q", at, binary.BigEndian.AppendUint64(nil, uint64(n)))
		return m
	}
	want := func(what, key, want string) {
		t.Helper()
		var got []string
		row := must(table.ReadRow(ctx, key))(t)
		for _, family := range []string{"sum", "min", "max"} {
			for _, c := range row[family] {
				got = append(got, fmt.Sprintf("%s@%d=%d", family, c.Timestamp/1000, int64(binary.BigEndian.Uint64(c.Value))))
			}
		}
		testkit.Equal(t, what, strings.Join(got, " "), want)
	}

	testkit.Check(t, table.Apply(ctx, "a", add(add(google.NewMutation(), 1000, 5), 1000, -2)))
	testkit.Check(t, u.native.Flush(ctx, name))
	bulk := []*google.Mutation{add(google.NewMutation(), 1000, 9), add(google.NewMutation(), 2000, 1), add(google.NewMutation(), 1000, 1)}
	testkit.Equal(t, "failures", len(must(table.ApplyBulk(ctx, []string{"a", "a", "a"}, bulk))(t)), 0)
	want("two cells", "a", "sum@2=1 sum@1=13 min@2=1 min@1=-2 max@2=1 max@1=9")

	reset := google.NewMutation()
	reset.DeleteRow()
	testkit.Check(t, table.Apply(ctx, "a", google.NewCondMutation(google.PassAllFilter(), add(reset, 1000, math.MaxInt64), nil)))
	testkit.Check(t, table.Apply(ctx, "a", add(google.NewMutation(), 1000, 1)))
	const wrapped = "sum@1=-9223372036854775808 min@1=1 max@1=9223372036854775807"
	want("after a reset", "a", wrapped)

	method, null := request(t, "MutateRow", `table_name:T row_key:"a"
		mutations{merge_to_cell{family_name:"sum" column_qualifier{raw_value:"q"} timestamp{raw_timestamp_micros:1000}}}`)
	testkit.Check(t, u.conn.Invoke(ctx, method, null, new(pb.MutateRowResponse)))
	toPlain, increment := add(google.NewMutation(), 1000, 1), google.NewReadModifyWrite()
	toPlain.AddIntToCell("f", "q", 1000, 1)
	increment.Increment("sum", "q", 1)
	wantCode(t, "adding to a plain family", table.Apply(ctx, "a", toPlain), codes.InvalidArgument)
	wantCode(t, "setting a sum", table.Apply(ctx, "a", add(set("sum", "q", 1000, "12345678"), 1000, 1)), codes.InvalidArgument)
	wantCode(t, "incrementing a sum", errorOf(table.ApplyReadModifyWrite(ctx, "a", increment)), codes.InvalidArgument)
	want("after NULL and refusals", "a", wrapped)

	text := google.Family{ValueType: google.StringType{Encoding: google.StringUtf8BytesEncoding{}}}
	wantCode(t, "retyping a sum", u.admin.UpdateFamily(ctx, name, "sum", text), codes.InvalidArgument)
	wantCode(t, "making a sum of f", u.admin.UpdateFamily(ctx, name, "f", families["sum"]), codes.InvalidArgument)
	testkit.Check(t, u.admin.SetGCPolicy(ctx, name, "f", google.MaxVersionsPolicy(3)))
	testkit.Check(t, u.admin.UpdateFamily(ctx, name, "f", text))
	testkit.Check(t, u.admin.SetGCPolicy(ctx, name, "min", google.MaxVersionsPolicy(3)))
	families["f"] = text
	for _, f := range must(u.admin.TableInfo(ctx, name))(t).FamilyInfos {
		testkit.Equal(t, "type of "+f.Name, google.Equal(f.ValueType, families[f.Name].ValueType), true)
		testkit.Equal(t, "rule of "+f.Name, f.GCPolicy != "<never>", f.Name == "f" || f.Name == "min")
	}
}
