package bigtable

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bigtable/instances"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// The gets share calls and take the gateway's short cut, but for the rows that are large or not in memory.
func TestGetsAndMultiGetsGiveWhatAScanDoes(t *testing.T) {
	t.Parallel()
	const rows = 90
	u, random := serve(t, clustertest.Start(t, clustertest.Options{}).Seeds()), testkit.Rand(t)
	table := u.create(t, "t", "row-30", "row-60")
	key := func(i int) string { return fmt.Sprintf("row-%02d", i) }
	filters := []google.Filter{
		google.PassAllFilter(), google.LatestNFilter(1), google.CellsPerRowLimitFilter(2), google.ValueFilter("a.*"), google.LabelFilter("l"),
		google.ConditionFilter(google.FamilyFilter("g"), google.StripValueFilter(), google.CellsPerRowOffsetFilter(1)),
	}
	for phase := range 3 {
		var written []string
		var mutations []*google.Mutation
		for range 2 * rows {
			value := strings.Repeat("ab"[random.IntN(2):][:1], []int{1, 3, 10, 100, 100, 9000}[random.IntN(6)])
			m := set("fg"[random.IntN(2):][:1], fmt.Sprint(random.IntN(2)), google.Timestamp(1000*(1+random.IntN(3))), value)
			if random.IntN(10) == 0 {
				m.DeleteRow()
			}
			written, mutations = append(written, key(random.IntN(rows))), append(mutations, m)
		}
		if failures := must(table.ApplyBulk(t.Context(), written, mutations))(t); failures != nil {
			t.Fatal(failures)
		}
		if phase == 1 {
			testkit.Check(t, u.native.Flush(t.Context(), "t"))
		}
		read := func(set google.RowSet, filter google.Filter) (found []string) {
			if err := table.ReadRows(t.Context(), set, func(r google.Row) bool {
				found = append(found, fmt.Sprint(r))
				return true
			}, google.RowFilter(filter)); err != nil {
				t.Error(err)
			}
			return found
		}
		type answer struct {
			keys   google.RowList
			filter int
			rows   []string
		}
		answers, seed := make([][]answer, 16), random.Uint64()
		together(len(answers), func(caller int) {
			random := rand.New(rand.NewPCG(seed, uint64(caller)))
			for range 30 {
				a := answer{filter: random.IntN(len(filters))}
				for range []int{1, 1, 1, 12}[random.IntN(4)] {
					a.keys = append(a.keys, key(random.IntN(rows)))
				}
				a.rows = read(a.keys, filters[a.filter])
				answers[caller] = append(answers[caller], a)
			}
		})
		var scanned [][]string // Only now, since a scan fills the cache.
		for _, filter := range filters {
			scanned = append(scanned, read(google.InfiniteRange(""), filter))
		}
		for _, a := range slices.Concat(answers...) {
			want := slices.DeleteFunc(slices.Clone(scanned[a.filter]), func(row string) bool {
				return !slices.ContainsFunc(a.keys, func(key string) bool { return strings.Contains(row, key) })
			})
			if !slices.Equal(a.rows, want) {
				t.Fatalf("phase %d, rows %v by %v:\n%.300q, want\n%.300q", phase, a.keys, filters[a.filter], a.rows, want)
			}
		}
	}
}

// A message may have its set of rows in two pieces. The first get names one row twice, and must not be taken for the model of the second.
func TestAGetThatNamesMoreRowsLaterOnGetsThemAll(t *testing.T) {
	t.Parallel()
	u := serve(t, clustertest.Start(t, clustertest.Options{}).Seeds())
	fill(t, u.create(t, "t"), "a", "b")
	for _, first := range []string{"b", "b", "b", "a"} {
		request := &pb.ReadRowsRequest{TableName: fullName("t"), Rows: &pb.RowSet{RowKeys: [][]byte{[]byte(first)}}}
		request.ProtoReflect().SetUnknown(protowire.AppendBytes([]byte{2<<3 | 2}, []byte{1<<3 | 2, 1, 'b'}))
		got := ""
		for _, response := range must(drain(u.rawData.ReadRows(t.Context(), request)))(t) {
			for _, chunk := range response.Chunks {
				got += string(chunk.RowKey)
			}
		}
		testkit.Equal(t, "the rows", got, map[string]string{"a": "ab", "b": "b"}[first])
	}
}

// steadyHost never loses its lease.
type steadyHost struct{ *instances.Taken }

func (steadyHost) Since(time.Time) (none ids.Incarnation, _ error) { return none, nil }

func TestBugAGetIsRefusedAsSoonAsItsInstanceIsRemoved(t *testing.T) {
	t.Parallel()
	var removed atomic.Bool
	names := func() wire.Instances { return wire.Instances{Any: !removed.Load()} }
	taken := &instances.Taken{Own: "own", Lately: names, Read: func(context.Context) (wire.Instances, error) { return names(), nil }}
	u := serveOn(t, clustertest.Start(t, clustertest.Options{}).Seeds(), steadyHost{taken})
	fill(t, u.create(t, "t"), "a")
	get := func() error {
		_, err := drain(u.rawData.ReadRows(t.Context(), &pb.ReadRowsRequest{TableName: fullName("t"), Rows: &pb.RowSet{RowKeys: [][]byte{[]byte("a")}}}))
		return err
	}
	for range 3 {
		testkit.Check(t, get())
	}
	removed.Store(true)
	testkit.Equal(t, "the code", status.Code(get()), codes.FailedPrecondition)
}
