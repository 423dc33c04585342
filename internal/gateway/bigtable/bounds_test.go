package bigtable

import (
	"fmt"
	"strings"
	"testing"

	google "cloud.google.com/go/bigtable"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBoundsOnTimeAndColumnsLeaveBlocksUnread(t *testing.T) {
	const cells = 20_000
	u, ctx, value := serveCluster(t), t.Context(), strings.Repeat("v", 200)
	table := u.create(t, "t", "wide")
	rows, narrow, wide := make([]string, cells), make([]*google.Mutation, cells), google.NewMutation()
	for i := range cells {
		rows[i], narrow[i] = fmt.Sprintf("%05d", i), set("f", "q", google.Timestamp(i*1000), value)
		wide.Set("g", rows[i], 0, []byte(value))
	}
	testkit.Equal(t, "failures", len(must(table.ApplyBulk(ctx, rows, narrow))(t)), 0)
	testkit.Check(t, table.Apply(ctx, "wide", wide))
	testkit.Check(t, u.native.Flush(ctx, "t"))
	gone := google.NewMutation()
	gone.DeleteRow()
	testkit.Check(t, table.Apply(ctx, "15001", gone))
	testkit.Check(t, u.native.Flush(ctx, "t"))

	column := google.ColumnFilter
	for name, c := range map[string]struct {
		filter google.Filter
		want   int64
	}{
		"times":   {google.TimestampRangeFilterMicros(15_000_000, 15_010_000), 9},
		"columns": {google.ChainFilters(google.LatestNFilter(1), google.ColumnRangeFilter("g", "07000", "07005")), 5},
		"names":   {google.ChainFilters(google.FamilyFilter("g"), google.InterleaveFilters(column("12000"), column("12003"))), 2},
	} {
		for _, options := range [][]google.ReadOption{nil, {google.ReverseScan()}} {
			var stats google.ReadIterationStats
			keysOf(t, table, google.InfiniteRange(""), append(options, google.RowFilter(c.filter),
				google.WithFullReadStats(func(s *google.FullReadStats) { stats = s.ReadIterationStats }))...)
			if stats.CellsReturnedCount != c.want || stats.CellsSeenCount > cells/40 {
				t.Errorf("%s, with %d options: %+v; want %d cells, and few seen", name, len(options), stats, c.want)
			}
		}
	}
}
