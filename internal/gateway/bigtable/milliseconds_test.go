package bigtable

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	google "cloud.google.com/go/bigtable"
	"google.golang.org/grpc/codes"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/test/clustertest"
)

// writeNatively writes a cell of the column q through Tern's own API, which takes any timestamp.
func writeNatively(t *testing.T, u *user, kind cell.Kind, row, family string, at int64, value string) {
	var cells block.Block
	cells.Add(&cell.Cell{Kind: kind, Row: []byte(row), Family: []byte(family), Qualifier: []byte("q"), Timestamp: at, Value: []byte(value)})
	testkit.Check(t, cmp.Or(u.native.Table("t").WritePatiently(t.Context(), &cells, nil)...))
}

// column has the values of one, by timestamp.
type column map[int64]string

func columnOf(t *testing.T, table *google.Table, row, family string) column {
	found := column{}
	for _, c := range must(table.ReadRow(t.Context(), row))(t)[family] {
		found[int64(c.Timestamp)] = string(c.Value)
	}
	return found
}

func (c column) within(millisecond int64) []int64 {
	return slices.DeleteFunc(slices.Collect(maps.Keys(c)), func(at int64) bool { return at/1000*1000 != millisecond })
}

// B651. Google's Go client cuts a timestamp to its millisecond, as Python's classic one does.
func TestBugACorrectionOfAMicrosecondCellVanishes(t *testing.T) {
	u, ctx := serveCluster(t), t.Context()
	createAggregates(t, u)
	testkit.Check(t, u.admin.SetGCPolicy(ctx, "t", "f", google.MaxVersionsPolicy(1))) //nolint:staticcheck // As most programs still do.
	table, one := u.data.Open("t"), string(binary.BigEndian.AppendUint64(nil, 1))
	writeNatively(t, u, cell.Put, "a", "f", 123_456, "610")
	writeNatively(t, u, cell.Add, "a", "sum", 123_456, one)
	correction := set("f", "q", 123_456, "61")
	correction.AddIntToCell("sum", "q", 123_456, 2)
	testkit.Check(t, table.Apply(ctx, "a", correction))
	testkit.Equal(t, "the column", fmt.Sprint(columnOf(t, table, "a", "f")), "map[123456:61]")
	testkit.Equal(t, "the sum", sumOf(t, u, "a"), 3)
}

// The times keep rising, so that each write is near the latest finer timestamp that its tablet must know of.
func TestWritesNameVersionsByTheirMillisecondsAsTheModelDoes(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Servers: 2})
	u, ctx, random := serve(t, cluster.Seeds()), t.Context(), testkit.Rand(t)
	table, rows := u.create(t, "t"), []string{"a", "b"}
	model := map[string]column{"a": {}, "b": {}}
	for step := range int64(600 / shrink) {
		row, value, millisecond := rows[random.IntN(len(rows))], fmt.Sprint(step), (step/6+random.Int64N(2))*1000
		versions := model[row]
		switch n := random.IntN(20); {
		case n < 7:
			at := millisecond + []int64{0, 1, 456, 999}[random.IntN(4)]
			writeNatively(t, u, cell.Put, row, "f", at, value)
			versions[at] = value
		case n < 17:
			m := google.NewMutation()
			if random.IntN(5) == 0 {
				m.DeleteTimestampRange("f", "q", google.Timestamp(millisecond), google.Timestamp(millisecond+1000))
				maps.DeleteFunc(versions, func(at int64, _ string) bool { return at/1000*1000 == millisecond })
			}
			m.Set("f", "q", google.Timestamp(millisecond), []byte(value))
			want, within := codes.FailedPrecondition, versions.within(millisecond)
			if len(within) <= 1 {
				want, versions[append(within, millisecond)[0]] = codes.OK, value
			}
			wantCode(t, fmt.Sprint("step ", step), applyAnyhow(t, table, random.IntN(3), row, m), want)
		case n == 17:
			testkit.Check(t, []func() error{func() error { return u.native.Flush(ctx, "t") }, func() error { return u.native.Compact(ctx, "t") }}[random.IntN(2)]())
		case n == 18:
			testkit.Check(t, u.native.Move(ctx, "t", []byte(row), cluster.Servers[random.IntN(2)].Name))
		default:
			_ = u.native.Split(ctx, "t", []byte("b")) // It may be split there already.
		}
		if got := columnOf(t, table, row, "f"); !maps.Equal(got, versions) {
			t.Fatalf("after step %d row %s has %v, and not %v", step, row, got, versions)
		}
	}
}

// applyAnyhow makes a write by MutateRow, MutateRows or CheckAndMutateRow.
func applyAnyhow(t *testing.T, table *google.Table, way int, row string, m *google.Mutation) error {
	switch way {
	case 0:
		return table.Apply(t.Context(), row, m)
	case 1:
		failures, err := table.ApplyBulk(t.Context(), []string{row}, []*google.Mutation{m})
		return cmp.Or(append(failures, err)...)
	}
	return table.Apply(t.Context(), row, google.NewCondMutation(google.BlockAllFilter(), nil, m))
}

// B761. Entries for one row reach their server together, even if they are different callers'.
func TestBugAnAmbiguousCorrectionFailsItsRowsOtherEntries(t *testing.T) {
	u := serveCluster(t)
	table := u.create(t, "t")
	writeNatively(t, u, cell.Put, "a", "f", 1100, "first")
	writeNatively(t, u, cell.Put, "a", "f", 1200, "second")
	ambiguous := set("f", "q", 3000, "refused")
	ambiguous.Set("f", "q", 1000, []byte("refused"))
	entries := []*google.Mutation{set("f", "q", 2000, "early"), ambiguous, set("f", "q", 2000, "late"), set("f", "q", 1000, "refused")}
	failures := must(table.ApplyBulk(t.Context(), slices.Repeat([]string{"a"}, len(entries)), entries))(t)
	for i, want := range []codes.Code{codes.OK, codes.FailedPrecondition, codes.OK, codes.FailedPrecondition} {
		wantCode(t, fmt.Sprint("entry ", i), failures[i], want)
	}
	testkit.Equal(t, "the column", fmt.Sprint(columnOf(t, table, "a", "f")), "map[1100:first 1200:second 2000:late]")
}
