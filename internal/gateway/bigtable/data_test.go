package bigtable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/test/clustertest"
)

func serveCluster(t *testing.T) *user {
	return serve(t, clustertest.Start(t, clustertest.Options{}).Seeds())
}

func TestData(t *testing.T) {
	t.Parallel()
	u := serveCluster(t)
	for name, test := range map[string]func(*testing.T, *user, *google.Table){
		"row-sets": testRowSets, "timestamps": testTimestamps, "entries": testEntries, "many-failures": testManyFailures,
		"conditional": testConditional, "modify": testModify, "filters": testFilters, "statistics": testStatistics,
		"progress": testProgress, "samples": testSamples, "long-scan": testLongScan, "regular-rows": testRegularRows,
	} {
		t.Run(name, func(t *testing.T) { test(t, u, u.create(t, name, "c", "e")) })
	}
}

func testRowSets(t *testing.T, u *user, table *google.Table) {
	fill(t, table, "a", "b", "c", "c\x00", "d", "e", "f")
	for _, c := range []struct {
		rows              google.RowSet
		forward, backward string // The second with a limit of two.
	}{
		{google.InfiniteRange(""), "a b c c\x00 d e f", "f e"},
		{google.NewOpenRange("c", "e"), "c\x00 d", "d c\x00"},
		{google.NewClosedRange("b", "c"), "b c", "c b"},
		{google.NewOpenClosedRange("d", "e"), "e", "e"},
		{google.PrefixRange("c"), "c c\x00", "c\x00 c"},
		{google.RowList{"f", "a", "x", "a", "d"}, "a d f", "f d"},
		{google.RowRangeList{google.NewRange("d", "f"), google.NewRange("a", "b"), google.NewRange("c\x00", "e")}, "a c\x00 d e", "e d"},
	} {
		testkit.Equal(t, fmt.Sprint(c.rows), keysOf(t, table, c.rows), c.forward)
		testkit.Equal(t, fmt.Sprint(c.rows, " reversed"), keysOf(t, table, c.rows, google.ReverseScan(), google.LimitRows(2)), c.backward)
	}
	testkit.Equal(t, "limit", keysOf(t, table, google.InfiniteRange("b"), google.LimitRows(3)), "b c c\x00")

	_, req := request(t, "ReadRows", `rows{row_ranges{start_key_closed:"b" end_key_open:"b"}}`)
	req.(*pb.ReadRowsRequest).TableName = "projects/other/instances/other/tables/row-sets"
	testkit.Equal(t, "responses for an empty range", len(must(drain(u.rawData.ReadRows(t.Context(), req.(*pb.ReadRowsRequest))))(t)), 0)
	wantCode(t, "no table", errorOf(u.data.Open("absent").ReadRow(t.Context(), "a")), codes.NotFound)
}

// Rows of many cells and all sizes, over many responses.
func testLongScan(t *testing.T, _ *user, table *google.Table) {
	const rows, cells = 60, 20
	for i := range rows {
		m := google.NewMutation()
		for q := range cells {
			m.Set("f", strconv.Itoa(q), 0, make([]byte, []int{10, 3000, 7000, 100, 9000, 190_000}[i%6]))
		}
		testkit.Check(t, table.Apply(t.Context(), fmt.Sprint("c", i), m))
	}
	got := 0
	testkit.Check(t, table.ReadRows(t.Context(), google.InfiniteRange(""), func(r google.Row) bool {
		got += len(r["f"])
		return true
	}))
	testkit.Equal(t, "cells", got, rows*cells)
}

// testRegularRows reads stored blocks whose rows have the same columns, with late rows, changes and deletes in other layers.
func testRegularRows(t *testing.T, u *user, table *google.Table) {
	const rows = 1500
	r, model := testkit.Rand(t), map[string]map[string]string{}
	key := func(n int) string { return fmt.Sprint("d#", 10_000+n) }
	for layer, oneIn := range []int{1, 3, 40, 40} {
		var written []string
		var mutations []*google.Mutation
		for n := range rows {
			if r.IntN(oneIn) > 0 || layer < 2 && (n%7 == 0) != (layer == 1) {
				continue
			}
			m, columns := google.NewMutation(), []string{"f:b", "f:d", "g:b"}
			if layer >= 2 {
				columns = []string{"f:a", "f:c", "f:d", "g:b", "g:c", ""}[r.IntN(6):][:1]
			}
			for _, column := range columns {
				if column == "" {
					m.DeleteRow()
					delete(model, key(n))
					continue
				} else if model[key(n)] == nil {
					model[key(n)] = map[string]string{}
				}
				value := fmt.Sprintf(`{"n":%d,"at":%.2f}`, n, r.NormFloat64()*100)
				m.Set(column[:1], column[2:], google.Timestamp(n*1000), []byte(value))
				model[key(n)][column] = fmt.Sprintf("%s@%d=%s", column, n, value)
			}
			written, mutations = append(written, key(n)), append(mutations, m)
		}
		testkit.Check(t, errors.Join(must(table.ApplyBulk(t.Context(), written, mutations))(t)...))
		testkit.Check(t, u.native.Flush(t.Context(), "regular-rows"))
		for range 8 {
			from, limit := r.IntN(rows/2), 1+r.IntN(rows*2)
			to := from + 1 + r.IntN(rows)
			var got, want []string
			for n := from; n < to && len(want) < limit; n++ {
				if cells := model[key(n)]; cells != nil {
					want = append(want, fmt.Sprint(key(n), slices.Sorted(maps.Values(cells))))
				}
			}
			testkit.Check(t, table.ReadRows(t.Context(), google.NewRange(key(from), key(to)), func(row google.Row) bool {
				got = append(got, fmt.Sprint(row.Key(), cellsOf(row)))
				return true
			}, google.LimitRows(int64(limit))))
			if !slices.Equal(got, want) {
				t.Fatalf("with %d layers, rows %d to %d with a limit of %d differ: got %d, want %d", layer+1, from, to, limit, len(got), len(want))
			}
		}
	}
}

func testTimestamps(t *testing.T, u *user, table *google.Table) {
	generated := rawSet("f", 7999)
	generated.TimestampOrigin = pb.Mutation_CLIENT_AUTO_GENERATED
	must(u.rawData.MutateRow(t.Context(), &pb.MutateRowRequest{
		TableName: fullName("timestamps"), RowKey: []byte("a"), Mutations: []*pb.Mutation{generated, rawSet("g", -1), rawSet("g", -1)},
	}))(t)
	row := must(table.ReadRow(t.Context(), "a"))(t)
	testkit.Equal(t, "generated by the client", row["f"][0].Timestamp, 7000)
	if g := row["g"]; len(g) != 1 || g[0].Timestamp <= 0 || g[0].Timestamp%1000 != 0 {
		t.Errorf("chosen by the server: %v", g)
	}
}

func testEntries(t *testing.T, u *user, table *google.Table) {
	entry := func(row string, mutations ...*pb.Mutation) *pb.MutateRowsRequest_Entry {
		return &pb.MutateRowsRequest_Entry{RowKey: []byte(row), Mutations: mutations}
	}
	req := &pb.MutateRowsRequest{TableName: fullName("entries"), Entries: []*pb.MutateRowsRequest_Entry{
		entry("a", rawSet("f", 0), rawSet("f", 1)),
		entry("b", rawSet("f", 0), rawSet("g", 0)),
		entry("c"),
		entry("d", rawSet("f", 0), rawSet("absent", 0)),
		entry("e", rawSet("f", 0)),
		entry("", rawSet("f", 0)),
	}}
	var got []string
	for _, e := range must(drain(u.rawData.MutateRows(t.Context(), req)))(t)[0].Entries {
		got = append(got, fmt.Sprint(e.Index, codes.Code(e.Status.Code)))
	}
	testkit.Equal(t, "codes", strings.Join(got, ", "), "0 InvalidArgument, 1 OK, 2 InvalidArgument, 3 NotFound, 4 OK, 5 InvalidArgument")
	testkit.Equal(t, "rows", keysOf(t, table, google.InfiniteRange("")), "b e")

	req.TableName = fullName("absent")
	wantCode(t, "no table", errorOf(drain(u.rawData.MutateRows(t.Context(), req))), codes.NotFound)
	wantCode(t, "no family", table.Apply(t.Context(), "a", set("absent", "q", 0, "")), codes.NotFound)
	wantCode(t, "long qualifier", table.Apply(t.Context(), "a", set("f", strings.Repeat("q", 16<<10+1), 0, "")), codes.InvalidArgument)
}

// The messages of this many failures come to well over 4 MiB.
func testManyFailures(t *testing.T, u *user, _ *google.Table) {
	req := &pb.MutateRowsRequest{TableName: fullName("many-failures")}
	for range cell.MaxMutations {
		req.Entries = append(req.Entries, &pb.MutateRowsRequest_Entry{RowKey: []byte("a"), Mutations: []*pb.Mutation{rawSet("absent", 0)}})
	}
	failed := 0
	for _, response := range must(drain(u.rawData.MutateRows(t.Context(), req)))(t) {
		for _, e := range response.Entries {
			if e.Index == int64(failed) && codes.Code(e.Status.Code) == codes.NotFound {
				failed++
			}
		}
	}
	testkit.Equal(t, "failures", failed, cell.MaxMutations)
}

func testConditional(t *testing.T, _ *user, table *google.Table) {
	for i, c := range []struct {
		predicate google.Filter
		matches   bool
	}{{nil, false}, {nil, true}, {google.ValueFilter("yes"), true}, {google.FamilyFilter("g"), false}} {
		var matched bool
		q := strconv.Itoa(i)
		m := google.NewCondMutation(c.predicate, set("f", q, 0, "yes"), set("f", q, 0, "no"))
		testkit.Check(t, table.Apply(t.Context(), "d", m, google.GetCondMutationResult(&matched)))
		testkit.Equal(t, "predicate "+q, matched, c.matches)
	}
	testkit.Equal(t, "row", rowOf(t, table, "d"), "f:0@0=no f:1@0=yes f:2@0=yes f:3@0=no")
}

func testModify(t *testing.T, _ *user, table *google.Table) {
	testkit.Check(t, table.Apply(t.Context(), "a", set("g", "text", 0, "x")))
	m := google.NewReadModifyWrite()
	m.AppendValue("g", "text", []byte("y"))
	m.Increment("f", "n", 5)
	m.Increment("f", "m", 0)
	m.Increment("f", "n", -7)
	row := must(table.ApplyReadModifyWrite(t.Context(), "a", m))(t)
	testkit.Equal(t, "key", row.Key(), "a")
	testkit.Equal(t, "text", string(row["g"][0].Value), "xy")
	testkit.Equal(t, "zero", string(row["f"][0].Value), string(make([]byte, 8)))
	testkit.Equal(t, "sum", int64(binary.BigEndian.Uint64(row["f"][1].Value)), -2)
	testkit.Equal(t, "stored", rowOf(t, table, "a", google.RowFilter(google.LatestNFilter(1))), strings.Join(cellsOf(row), " "))

	m = google.NewReadModifyWrite()
	m.Increment("g", "text", 1)
	if err := errorOf(table.ApplyReadModifyWrite(t.Context(), "a", m)); !isRefusal(err) {
		t.Errorf("incrementing text: %v", err)
	}
}

func isRefusal(err error) bool {
	code := translate.StatusOf(err).Code()
	return code == codes.InvalidArgument || code == codes.FailedPrecondition
}

// These are the filters that the emulator lacks, or gets wrong.
func testFilters(t *testing.T, _ *user, table *google.Table) {
	m := set("g", "y", 1000, "\x06")
	m.Set("f", "x", 2000, []byte("\n"))
	testkit.Check(t, table.Apply(t.Context(), "a", m))
	raw := func(text string) google.Filter {
		_, req := request(t, "ReadRows", "filter{"+text+"}")
		return google.InternalRawProtoFilter(req.(*pb.ReadRowsRequest).Filter)
	}
	for _, c := range []struct {
		filter google.Filter
		want   string
	}{
		{raw(`value_bitmask_filter{mask:"\x04"}`), "g:y@1=\x06"},
		{google.ChainFilters(google.FamilyFilter("g"), raw(`sink:true`), google.BlockAllFilter()), "g:y@1=\x06"},
		{google.CellsPerRowLimitFilter(1), "f:x@2=\n"},
		{google.ChainFilters(google.LabelFilter("l"), google.StripValueFilter()), "f:x@2=l g:y@1=l"},
		{google.RowSampleFilter(1e-18), ""},
	} {
		testkit.Equal(t, c.filter.String(), rowOf(t, table, "a", google.RowFilter(c.filter)), c.want)
	}
}

func testStatistics(t *testing.T, _ *user, table *google.Table) {
	fill(t, table, "a", "d", "f")
	testkit.Check(t, table.Apply(t.Context(), "d", set("g", "q", 0, "")))
	for pattern, want := range map[string]google.ReadIterationStats{
		"d": {RowsSeenCount: 3, CellsSeenCount: 4, RowsReturnedCount: 1, CellsReturnedCount: 2},
		"x": {RowsSeenCount: 3, CellsSeenCount: 4},
	} {
		var got google.ReadIterationStats
		keysOf(t, table, google.InfiniteRange(""), google.RowFilter(google.RowKeyFilter(pattern)),
			google.WithFullReadStats(func(s *google.FullReadStats) { got = s.ReadIterationStats }))
		testkit.Equal(t, pattern, got, want)
	}
}

func testProgress(t *testing.T, u *user, table *google.Table) {
	fill(t, table, "a", "d", "f")
	req := &pb.ReadRowsRequest{TableName: fullName("progress"), Filter: &pb.RowFilter{Filter: &pb.RowFilter_BlockAllFilter{BlockAllFilter: true}}}
	testkit.Equal(t, "responses to a client that has not asked", len(must(drain(u.rawData.ReadRows(t.Context(), req)))(t)), 0)
	asking := metadata.AppendToOutgoingContext(t.Context(), "bigtable-features", "IAE=")
	for reverse, want := range map[bool]string{false: "bd", true: "ec"} {
		req.Reversed = reverse
		got := ""
		for _, response := range must(drain(u.rawData.ReadRows(asking, req)))(t) {
			got += string(response.LastScannedRowKey)
		}
		testkit.Equal(t, "keys reported", got, want)
	}
}

func testSamples(t *testing.T, u *user, table *google.Table) {
	fill(t, table, "a", "d", "f")
	testkit.Check(t, u.native.Flush(t.Context(), "samples"))
	for within, want := range map[string]string{
		``: "c,e,,", `start_key_closed:"c"`: "e,,", `end_key_open:"e"`: "c,e,", `end_key_closed:"c"`: "c,",
		`start_key_open:"a" end_key_closed:"d"`: "c,d,",
	} {
		_, req := request(t, "SampleRowKeys", "row_range{"+within+"}")
		req.(*pb.SampleRowKeysRequest).TableName = fullName("samples")
		got, offset := "", int64(0)
		for _, s := range must(drain(u.rawData.SampleRowKeys(t.Context(), req.(*pb.SampleRowKeysRequest))))(t) {
			if s.OffsetBytes <= offset {
				t.Errorf("within %s: offset %d follows %d", within, s.OffsetBytes, offset)
			}
			got, offset = got+string(s.RowKey)+",", s.OffsetBytes
		}
		testkit.Equal(t, "within "+within, got, want)
	}
}

// B108. A job that cuts up a new table by these offsets would take it for empty.
func TestBugSamplesLeaveOutUnflushedRows(t *testing.T) {
	t.Parallel()
	u := serveCluster(t)
	fill(t, u.create(t, "t", "c", "e"), "a", "d", "f")
	samples := must(drain(u.rawData.SampleRowKeys(t.Context(), &pb.SampleRowKeysRequest{TableName: fullName("t")})))(t)
	testkit.Equal(t, "samples", len(samples), 3)
	offset := int64(0)
	for _, s := range samples {
		if s.OffsetBytes <= offset {
			t.Errorf("offset %d follows %d", s.OffsetBytes, offset)
		}
		offset = s.OffsetBytes
	}
}

func TestLargestCell(t *testing.T) {
	t.Parallel()
	u := serveCluster(t)
	table := u.create(t, "t")
	value := make([]byte, cell.MaxValueBytes+1)
	must(rand.NewChaCha8([32]byte{}).Read(value[:8<<20]))(t)
	if shrink == 1 {
		wantCode(t, "one byte too many", table.Apply(t.Context(), "a", set("f", "q", 0, string(value))), codes.InvalidArgument)
	}
	const size = cell.MaxValueBytes / shrink
	value = value[:size+1]
	m := set("g", "q", 0, "after")
	m.Set("f", "q", 0, value[1:])
	testkit.Check(t, table.Apply(t.Context(), "a", m))

	var pieces []byte
	for _, response := range must(drain(u.rawData.ReadRows(t.Context(), &pb.ReadRowsRequest{TableName: fullName("t")})))(t) {
		for _, c := range response.Chunks {
			pieces = append(pieces, c.Value...)
			if more := len(pieces) < size; more != (c.ValueSize == size) {
				t.Fatalf("value_size is %d after %d bytes", c.ValueSize, len(pieces))
			}
		}
	}
	if pieces, ok := bytes.CutSuffix(pieces, []byte("after")); !ok || !bytes.Equal(pieces, value[1:]) {
		t.Error("the row came back changed in pieces")
	}

	roomy := dial(t, u.conn.Target(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(cell.MaxRowBytes)))
	row := must(roomy.data.Open("t").ReadRow(t.Context(), "a"))(t)
	if !bytes.Equal(row["f"][0].Value, value[1:]) || string(row["g"][0].Value) != "after" {
		t.Error("the row came back changed through Google's client")
	}
}

// The server is killed while the gateway is held up by a reader in mid-row.
func TestWideRowIsStreamedAndStartedAgainAfterAFailure(t *testing.T) {
	t.Parallel()
	const writes, each = 10, 100_000 / shrink
	cluster := clustertest.Start(t, clustertest.Options{})
	u := serve(t, cluster.Seeds())
	table := u.create(t, "t")
	noise := rand.NewChaCha8([32]byte{})
	for w := range writes {
		m := google.NewMutation()
		for i := range each {
			value := make([]byte, 32*shrink)
			must(noise.Read(value))(t)
			m.Set("f", fmt.Sprintf("%07d", w*each+i), 0, value)
		}
		testkit.Check(t, table.Apply(t.Context(), "wide", m))
	}
	owner := must(u.native.Table("t").Tablets(t.Context()))(t)[0].Owner.Name
	slow := dial(t, u.conn.Target(), grpc.WithStaticStreamWindowSize(64<<10))
	stream := must(slow.rawData.ReadRows(t.Context(), &pb.ReadRowsRequest{TableName: fullName("t")}))(t)
	cells, resets := 0, 0
	for committed := false; !committed; {
		for _, c := range must(stream.Recv())(t).Chunks {
			if c.GetResetRow() {
				cells, resets = 0, resets+1
				continue
			}
			if n, _ := strconv.Atoi(string(c.Qualifier.GetValue())); n != cells {
				t.Fatalf("cell %d has qualifier %d", cells, n)
			}
			if cells, committed = cells+1, c.GetCommitRow(); cells == 1 && resets == 0 {
				cluster.KillServer(slices.IndexFunc(cluster.Servers, func(n *clustertest.Node) bool { return n.Name == owner }))
			}
		}
	}
	testkit.Equal(t, "cells", cells, writes*each)
	if resets == 0 {
		t.Error("the row was never reset: all of it had left the server before its first cell arrived")
	}
}
