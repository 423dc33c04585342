//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"cloud.google.com/go/bigtable/bttest"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

var stepsFlag = flag.Int("steps", 1000/shrink, "requests to each table in the comparison with the emulator")

// dice makes requests, out of so few parts that they keep meeting.
type dice struct {
	*rand.Rand
	families map[string]google.Family
	padding  int // The most that is added to a value. A few thousand bytes spread a row over several blocks.
}

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) key() string            { return oneOf(d, "a", "a\x00", "ab", "b", "c", "c\n", "d", "\xff") }
func (d dice) word() string           { return oneOf(d, "", "\x00", "x", "xy", "y", "y\n", "\xfe") }
func (d dice) family() string         { return oneOf(d, slices.Sorted(maps.Keys(d.families))...) }
func (d dice) time() google.Timestamp { return google.Timestamp(d.IntN(5)) * 1000 }
func (d dice) pattern() string {
	return oneOf(d, ".", ".*", ".+", "(?s).*", "x|a", "[a-x].?", "[^x]*", "y\n", "\xfe|\xff", "x", "c.", `\C`, `.\C*`)
}

func (d dice) mutation() *google.Mutation {
	m := google.NewMutation()
	for range 1 + d.IntN(6) {
		switch n := d.IntN(50); {
		case n == 0:
			m.DeleteRow()
		case n == 1:
			m.DeleteCellsInFamily(d.family())
		case n < 5:
			m.DeleteCellsInColumn(d.family(), d.word())
		case n < 12:
			from := d.time()
			m.DeleteTimestampRange(d.family(), d.word(), from, oneOf(d, 0, from+1000, from+2000))
		default:
			d.put(m)
		}
	}
	return m
}

func (d dice) put(m *google.Mutation) {
	family, qualifier, at, n := d.family(), d.word(), d.time(), oneOf[int64](d, 0, 1, -1, 'x', math.MaxInt64)
	switch {
	case d.families[family].ValueType == nil:
		m.Set(family, qualifier, at, []byte(d.word()+strings.Repeat("x", d.IntN(2)*d.IntN(d.padding+1))))
	case d.IntN(2) == 0:
		m.AddIntToCell(family, qualifier, at, n)
	default:
		m.MergeBytesToCell(family, qualifier, at, binary.BigEndian.AppendUint64(nil, uint64(n)))
	}
}

// modify appends and increments. Neither side uses its clock for a column that has a version in the future.
func (d dice) modify(t *testing.T, key string) func(*google.Table) string {
	const future = 4e15
	qualifier, other := d.word(), d.word()+"z"
	first, rules := set("f", qualifier, future, "\x7f\xff\xff\xff\xff\xff\xff\xfe"), google.NewReadModifyWrite()
	first.Set("f", other, future, []byte(d.word()))
	for range 1 + d.IntN(3) {
		if d.IntN(2) == 0 {
			rules.Increment("f", qualifier, d.Int64N(5)-2)
		} else {
			rules.AppendValue("f", other, []byte(d.word()))
		}
	}
	return func(table *google.Table) string {
		testkit.Check(t, table.Apply(t.Context(), key, first))
		return fmt.Sprintf("%q", cellsOf(must(table.ApplyReadModifyWrite(t.Context(), key, rules))(t)))
	}
}

// filter keeps to where the emulator follows the documentation and the answer is
// determined. Copies of a cell come in no given order, so they may be made to
// differ only if no filter comes after, which is what last says.
func (d dice) filter(depth int, last bool) google.Filter {
	if depth == 0 || d.IntN(4) == 0 {
		return d.leaf(last)
	}
	a, b := d.filter(depth-1, last), d.filter(depth-1, last)
	switch d.IntN(4) {
	case 0:
		return google.ChainFilters(d.filter(depth-1, false), a)
	case 1:
		return google.ConditionFilter(d.filter(depth-1, false), oneOf(d, a, a, nil), oneOf(d, b, b, nil))
	case 2:
		return google.ChainFilters(google.InterleaveFilters(d.filter(depth-1, false), d.leaf(false)), a)
	}
	return google.InterleaveFilters(a, b)
}

func (d dice) leaf(last bool) google.Filter {
	leaves := []google.Filter{
		google.PassAllFilter(), google.BlockAllFilter(), google.RowKeyFilter(d.pattern()), google.FamilyFilter(oneOf(d, "f", "g", ".")),
		google.ColumnFilter(d.pattern()), google.ValueFilter(d.pattern()), google.LatestNFilter(1 + d.IntN(3)),
		google.TimestampRangeFilterMicros(d.time(), d.time()), d.columnRange(), d.valueRange(),
	}
	if len(d.families) == 1 { // The emulator counts through families in random order.
		leaves = append(leaves, google.CellsPerRowLimitFilter(1+d.IntN(8)), google.CellsPerRowOffsetFilter(d.IntN(8)))
	}
	if last {
		leaves = append(leaves, google.StripValueFilter(), google.LabelFilter(oneOf(d, "l", "m")))
	}
	return oneOf(d, leaves...)
}

func (d dice) columnRange() google.Filter {
	r, start, end := &pb.ColumnRange{FamilyName: d.family()}, []byte(d.word()), []byte(d.word())
	switch d.IntN(3) {
	case 0:
		r.StartQualifier = &pb.ColumnRange_StartQualifierOpen{StartQualifierOpen: start}
	case 1:
		r.StartQualifier = &pb.ColumnRange_StartQualifierClosed{StartQualifierClosed: start}
	}
	switch d.IntN(3) {
	case 0:
		r.EndQualifier = &pb.ColumnRange_EndQualifierOpen{EndQualifierOpen: end}
	case 1:
		r.EndQualifier = &pb.ColumnRange_EndQualifierClosed{EndQualifierClosed: end}
	}
	return google.InternalRawProtoFilter(&pb.RowFilter{Filter: &pb.RowFilter_ColumnRangeFilter{ColumnRangeFilter: r}})
}

func (d dice) valueRange() google.Filter {
	r, start, end := new(pb.ValueRange), []byte(d.word()), []byte(d.word())
	switch d.IntN(3) {
	case 0:
		r.StartValue = &pb.ValueRange_StartValueOpen{StartValueOpen: start}
	case 1:
		r.StartValue = &pb.ValueRange_StartValueClosed{StartValueClosed: start}
	}
	switch d.IntN(3) {
	case 0:
		r.EndValue = &pb.ValueRange_EndValueOpen{EndValueOpen: end}
	case 1:
		r.EndValue = &pb.ValueRange_EndValueClosed{EndValueClosed: end}
	}
	return google.InternalRawProtoFilter(&pb.RowFilter{Filter: &pb.RowFilter_ValueRangeFilter{ValueRangeFilter: r}})
}

func (d dice) rows() google.RowSet {
	span := func() google.RowRange {
		a, b := d.key(), d.key()
		return oneOf(d, google.NewOpenRange, google.NewClosedRange, google.NewOpenClosedRange, google.NewClosedOpenRange)(min(a, b), max(a, b))
	}
	return oneOf[google.RowSet](d, google.InfiniteRange(""), google.RowList{d.key(), d.key(), d.key()}, google.RowRangeList{span(), span()})
}

// step returns a request, as a function from a table to its answer.
func (d dice) step(t *testing.T) (what string, do func(*google.Table) string) {
	key, m, other := d.key(), d.mutation(), d.mutation()
	switch d.IntN(17) / 2 {
	case 8:
		return "modify", d.modify(t, key)
	case 0:
		return "write", func(table *google.Table) string { return fmt.Sprint(table.Apply(t.Context(), key, m)) }
	case 1:
		rows := []string{key, key + "\x01"}
		return "batch", func(table *google.Table) string {
			return fmt.Sprint(table.ApplyBulk(t.Context(), rows, []*google.Mutation{m, other}))
		}
	case 2:
		predicate := d.filter(2, true)
		return fmt.Sprintf("if %q in %q", predicate, key), func(table *google.Table) string {
			var matched bool
			err := table.Apply(t.Context(), key, google.NewCondMutation(predicate, m, other), google.GetCondMutationResult(&matched))
			return fmt.Sprint(matched, err)
		}
	}
	rows, f, limit := d.rows(), d.filter(d.IntN(4), true), int64(oneOf(d, 1, 3, 100, 100))
	options := []google.ReadOption{google.RowFilter(f), google.LimitRows(limit), google.ReverseScan()}[:2+d.IntN(2)]
	return fmt.Sprintf("read %d of %q through %q", limit, rows, f), func(table *google.Table) string {
		var answer strings.Builder
		testkit.Check(t, table.ReadRows(t.Context(), rows, func(r google.Row) bool {
			fmt.Fprintf(&answer, "%q: %q\n", r.Key(), sortCopies(cellsOf(r)))
			return true
		}, options...))
		return answer.String()
	}
}

// sortCopies orders the cells that share a column and a timestamp, and no others.
func sortCopies(cells []string) []string {
	for rest := cells; len(rest) > 0; {
		place, _, _ := strings.Cut(rest[0], "=")
		n := 1
		for n < len(rest) && strings.HasPrefix(rest[n], place+"=") {
			n++
		}
		slices.Sort(rest[:n])
		rest = rest[n:]
	}
	return cells
}

// reshape makes a change that only Tern is given, since it must alter no answer.
func (d dice) reshape(t *testing.T, cluster *clustertest.Cluster, native *client.Client, table string) error {
	ctx, key := t.Context(), []byte(d.key())
	tablets := must(native.Table(table).Tablets(ctx))(t)
	switch n := d.IntN(8); {
	case n == 0:
		return native.Compact(ctx, table)
	case n == 1:
		return native.Move(ctx, table, key, oneOf(d, cluster.Servers...).Name)
	case n == 2 && len(tablets) > 1:
		return native.Merge(ctx, table, oneOf(d, tablets[:len(tablets)-1]...).Range.Start)
	case n == 3 && !slices.ContainsFunc(tablets, func(l wire.Location) bool { return bytes.Equal(l.Range.Start, key) }):
		return native.Split(ctx, table, key)
	}
	return native.Flush(ctx, table)
}

// alter drops rows, or drops a family and makes it again.
func (d dice) alter(t *testing.T, table string, users ...*user) {
	ctx, n, prefix, family := t.Context(), d.IntN(8), d.key(), d.family()
	for _, u := range users {
		switch {
		case n == 0:
			testkit.Check(t, u.admin.DropAllRows(ctx, table))
		case n < 3:
			testkit.Check(t, u.admin.DeleteColumnFamily(ctx, table, family))
			testkit.Check(t, u.admin.CreateColumnFamilyWithConfig(ctx, table, family, d.families[family]))
		default:
			testkit.Check(t, u.admin.DropRowRange(ctx, table, prefix))
		}
	}
}

func TestSameAnswersAsGooglesEmulator(t *testing.T) {
	t.Parallel()
	seed := testkit.Seed(t)
	server := must(bttest.NewServer("127.0.0.1:0"))(t)
	t.Cleanup(server.Close)
	cluster := clustertest.Start(t, clustertest.Options{})
	tern, emulator := serve(t, cluster.Seeds()), dial(t, server.Addr)
	settings := must(tern.native.Settings(t.Context()))(t)
	settings.Automatic = false // So that a seed repeats the tablets too.
	testkit.Check(t, tern.native.SetSettings(t.Context(), settings))

	sum := google.Family{ValueType: google.AggregateType{Input: google.Int64Type{}, Aggregator: google.SumAggregator{}}}
	for name, d := range map[string]dice{
		"one-family":   {families: map[string]google.Family{"f": {}}},
		"two-families": {families: map[string]google.Family{"f": {}, "g": {}}},
		"sums":         {families: map[string]google.Family{"f": {}, "g": sum}},
		"many-blocks":  {families: map[string]google.Family{"f": {}, "g": {}}, padding: 6000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d.Rand = rand.New(rand.NewPCG(seed, uint64(len(name))))
			for _, u := range []*user{tern, emulator} {
				testkit.Check(t, u.admin.CreateTableFromConf(t.Context(), &google.TableConf{TableID: name, ColumnFamilies: d.families}))
			}
			ours, theirs := tern.data.Open(name), emulator.data.Open(name)
			for i := range *stepsFlag {
				if d.IntN(30) == 0 {
					testkit.Check(t, d.reshape(t, cluster, tern.native, name))
				}
				if d.IntN(200) == 0 {
					d.alter(t, name, tern, emulator)
				}
				what, do := d.step(t)
				if got, want := do(ours), do(theirs); got != want {
					t.Fatalf("step %d: %s\nTern:\n%s\nthe emulator:\n%s", i, what, got, want)
				}
			}
		})
	}
}
