package bigtable

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"cloud.google.com/go/bigtable/bttest"
)

var seedFlag = flag.Uint64("seed", 0, "repeats a random test")

// dice makes requests, out of so few parts that they keep meeting.
type dice struct {
	*rand.Rand
	families []string
}

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) key() string            { return oneOf(d, "a", "a\x00", "ab", "b", "c", "c\n", "d", "\xff") }
func (d dice) word() string           { return oneOf(d, "", "\x00", "x", "xy", "y", "y\n", "\xfe") }
func (d dice) family() string         { return oneOf(d, d.families...) }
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
			m.Set(d.family(), d.word(), d.time(), []byte(d.word()))
		}
	}
	return m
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
	switch d.IntN(8) {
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
		check(t, table.ReadRows(t.Context(), rows, func(r google.Row) bool {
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

func TestSameAnswersAsGooglesEmulator(t *testing.T) {
	t.Parallel()
	const steps = 2000 / shrink
	seed := *seedFlag
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("repeat with -seed %d", seed)
	server := must(bttest.NewServer("127.0.0.1:0"))(t)
	t.Cleanup(server.Close)
	tern, emulator := serveCluster(t), dial(t, server.Addr)
	for _, families := range [][]string{{"f"}, {"f", "g"}} {
		name, d := strings.Join(families, ""), dice{rand.New(rand.NewPCG(seed, uint64(len(families)))), families}
		ours, theirs := tern.create(t, name, "b"), emulator.create(t, name)
		for i := range steps {
			switch {
			case i == steps/2:
				check(t, tern.native.Split(t.Context(), name, []byte("c\x00")))
			case i%(steps/8) == 1:
				check(t, tern.native.Flush(t.Context(), name))
			}
			what, do := d.step(t)
			if got, want := do(ours), do(theirs); got != want {
				t.Fatalf("table %s, step %d: %s\nTern:\n%s\nthe emulator:\n%s", name, i, what, got, want)
			}
		}
	}
}
