//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"fmt"
	"strings"
	"testing"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// Google's own suites skip these against an emulator, as they do large cells and backups.
func TestWhatEmulatorsAreSpared(t *testing.T) {
	t.Parallel()
	u := serveCluster(t)
	for name, test := range map[string]func(*testing.T, *user){
		"splits": testSplits, "sampling": testSampling, "labels and bitmasks": testLabelsAndBitmasks,
		"limits": testLimits, "validation": testValidation,
	} {
		t.Run(name, func(t *testing.T) { test(t, u) })
	}
}

func testSplits(t *testing.T, u *user) {
	table := u.create(t, "split", "m", "\xff", "c", "m")
	testkit.Check(t, u.native.Split(t.Context(), "split", []byte("d")))
	testkit.Equal(t, "samples", strings.Join(must(table.SampleRowKeys(t.Context()))(t), " "), "c d m \xff")
	fill(t, table, "b", "c", "l", "\xff")
	testkit.Equal(t, "rows", keysOf(t, table, google.InfiniteRange(""), google.ReverseScan()), "\xff l c b")
	wantCode(t, "samples of no table", errorOf(u.data.Open("absent").SampleRowKeys(t.Context())), codes.NotFound)
}

func testSampling(t *testing.T, u *user) {
	table, rows := u.create(t, "sampled", "5"), make([]string, 4000)
	for i := range rows {
		rows[i] = fmt.Sprint(i)
	}
	fill(t, table, rows...)
	kept := strings.Fields(keysOf(t, table, google.InfiniteRange(""), google.RowFilter(google.RowSampleFilter(0.25))))
	if len(kept) < 800 || len(kept) > 1200 { // Over seven standard deviations.
		t.Errorf("a quarter of %d rows came to %d", len(rows), len(kept))
	}
}

func bitmask(mask string) google.Filter {
	return google.InternalRawProtoFilter(&pb.RowFilter{Filter: &pb.RowFilter_ValueBitmaskFilter{ValueBitmaskFilter: &pb.ValueBitmask{Mask: []byte(mask)}}})
}

func testLabelsAndBitmasks(t *testing.T, u *user) {
	table := u.create(t, "marked")
	for q, value := range []string{"a", "c", "b", "ca"} {
		testkit.Check(t, table.Apply(t.Context(), "r", set("f", fmt.Sprint(q), 0, value)))
	}
	odd := google.ChainFilters(bitmask("\x01"), google.LabelFilter("-odd"))
	long := google.ChainFilters(bitmask("\x00\x00"), google.LabelFilter("-long"))
	testkit.Equal(t, "labelled", rowOf(t, table, "r", google.RowFilter(google.InterleaveFilters(odd, long, bitmask("\x03")))),
		"f:0@0=a-odd f:1@0=c-odd f:1@0=c f:3@0=ca-long")
}

// Each limit is met, and then passed by one.
func testLimits(t *testing.T, u *user) {
	ctx, table := t.Context(), u.create(t, "limited")
	for what, try := range map[string]func(over int) error{
		"row key": func(over int) error {
			return table.Apply(ctx, strings.Repeat("k", 4<<10+over), set("f", "q", 0, ""))
		},
		"qualifier": func(over int) error {
			return table.Apply(ctx, "r", set("f", strings.Repeat("q", 16<<10+over), 0, ""))
		},
		"mutations": func(over int) error {
			m := google.NewMutation()
			for range cell.MaxMutations + over {
				m.Set("f", "", 0, nil)
			}
			return table.Apply(ctx, "many", m)
		},
		"families": func(over int) error {
			conf := &google.TableConf{TableID: fmt.Sprint("families", over), ColumnFamilies: map[string]google.Family{}}
			for i := range schema.MaxFamilies + over {
				conf.ColumnFamilies[fmt.Sprint(i)] = google.Family{}
			}
			return u.admin.CreateTableFromConf(ctx, conf)
		},
		"family name": func(over int) error { return u.admin.CreateColumnFamily(ctx, "limited", strings.Repeat("f", 64+over)) },
		"depth of a filter": func(over int) error {
			f := google.PassAllFilter()
			for range 20 + over {
				f = google.ChainFilters(google.PassAllFilter(), f)
			}
			return errorOf(table.ReadRow(ctx, "r", google.RowFilter(f)))
		},
		"label": func(over int) error {
			return errorOf(table.ReadRow(ctx, "r", google.RowFilter(google.LabelFilter(strings.Repeat("l", 15+over)))))
		},
	} {
		wantCode(t, what+" at the limit", try(0), codes.OK)
		wantCode(t, what+" over it", try(1), codes.InvalidArgument)
	}
}

func testValidation(t *testing.T, u *user) {
	ctx, table := t.Context(), u.create(t, "validated")
	read := func(f google.Filter) error { return errorOf(table.ReadRow(ctx, "r", google.RowFilter(f))) }
	for what, err := range map[string]error{
		"reading the empty key": errorOf(table.ReadRow(ctx, "")),
		"writing the empty key": table.Apply(ctx, "", set("f", "q", 0, "")),
		"no mutations":          table.Apply(ctx, "r", google.NewMutation()),
		"no branches":           table.Apply(ctx, "r", google.NewCondMutation(google.PassAllFilter(), nil, nil)),
		"no rules":              errorOf(table.ApplyReadModifyWrite(ctx, "r", google.NewReadModifyWrite())),
		"an empty mask":         read(bitmask("")),
		"a bad pattern":         read(google.ValueFilter("(")),
		"a certain sample":      read(google.RowSampleFilter(1)),
		"two labels":            read(google.ChainFilters(google.LabelFilter("a"), google.LabelFilter("b"))),
	} {
		wantCode(t, what, err, codes.InvalidArgument)
	}
}
