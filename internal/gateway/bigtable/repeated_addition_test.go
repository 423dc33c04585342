//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/test/clustertest"
)

func createAggregates(t *testing.T, u *user) {
	families := map[string]google.Family{"f": {}}
	for name, aggregator := range map[string]google.Aggregator{"sum": google.SumAggregator{}, "max": google.MaxAggregator{}} {
		families[name] = google.Family{ValueType: google.AggregateType{Input: google.Int64Type{}, Aggregator: aggregator}}
	}
	testkit.Check(t, u.admin.CreateTableFromConf(t.Context(), &google.TableConf{TableID: "t", ColumnFamilies: families}))
}

func addOne(row, family string) string {
	return fmt.Sprintf(`row_key:%q mutations{add_to_cell{family_name:%q
		column_qualifier{raw_value:"q"} timestamp{raw_timestamp_micros:1000} input{int_value:1}}}`, row, family)
}

func sumOf(t *testing.T, u *user, row string) uint64 {
	return binary.BigEndian.Uint64(must(u.data.Open("t").ReadRow(t.Context(), row))(t)["sum"][0].Value)
}

// attempt numbers a call as Google's Java and C++ clients do, and sends back the cookie of an earlier attempt.
func attempt(ctx context.Context, number int, trailer metadata.MD) context.Context {
	const cookie = "x-goog-cbt-cookie-refused"
	return metadata.NewOutgoingContext(ctx, metadata.MD{"bigtable-attempt": {fmt.Sprint(number)}, cookie: trailer[cookie]})
}

// codesOf makes a MutateRows.
func codesOf(ctx context.Context, t *testing.T, u *user, entries string) (string, metadata.MD) {
	_, req := request(t, "MutateRows", "table_name:T "+entries)
	stream := must(u.rawData.MutateRows(ctx, req.(*pb.MutateRowsRequest)))(t)
	var got []codes.Code
	for _, entry := range must(stream.Recv())(t).Entries {
		got = append(got, codes.Code(entry.Status.GetCode()))
	}
	testkit.Equal(t, "the end of the answer", errorOf(stream.Recv()), io.EOF)
	return fmt.Sprint(got), stream.Trailer()
}

// B375. Google's Java client sends an addition again if it gets no answer.
func TestBugARetriedAdditionCountsTwice(t *testing.T) {
	u, ctx := serveCluster(t), t.Context()
	createAggregates(t, u)
	method, req := request(t, "MutateRow", "table_name:T "+addOne("a", "sum"))
	for number, want := range []codes.Code{codes.OK, codes.Unknown} {
		testkit.Equal(t, "the code", status.Code(u.conn.Invoke(attempt(ctx, number, nil), method, req, new(pb.MutateRowResponse))), want)
	}
	got, _ := codesOf(attempt(ctx, 1, nil), t, u, fmt.Sprintf(`entries{row_key:"b" mutations{set_cell{family_name:"f"}}} entries{%s} entries{%s} entries{%s}`,
		addOne("a", "sum"), addOne("c", "absent"), addOne("d", "max")))
	testkit.Equal(t, "the codes of a repeated batch", got, "[OK Unknown NotFound OK]")
	testkit.Equal(t, "the rows", keysOf(t, u.data.Open("t"), google.InfiniteRange("")), "a b d")
	testkit.Equal(t, "the sum", sumOf(t, u, "a"), 1)
}

type switchedNetwork struct {
	rpc.TCP
	on atomic.Bool
}

func (n *switchedNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if !n.on.Load() {
		return nil, errors.New("the network is off")
	}
	return n.TCP.Dial(ctx, addr)
}

func TestAnAdditionThatWasOnlyRefusedIsRetried(t *testing.T) {
	seeds, network := clustertest.Start(t, clustertest.Options{}).Seeds(), new(switchedNetwork)
	createAggregates(t, serveOver(t, rpc.TCP{}, seeds))
	u := serveOver(t, network, seeds)
	method, req := request(t, "MutateRow", "table_name:T "+addOne("a", "sum"))
	var ofRow, ofRows metadata.MD
	both := func(number int, timeout time.Duration) (got string) {
		within := func(trailer metadata.MD) context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			t.Cleanup(cancel)
			return attempt(ctx, number, trailer)
		}
		got, ofRows = codesOf(within(ofRows), t, u, "entries{"+addOne("a", "sum")+"}")
		return got + status.Code(u.conn.Invoke(within(ofRow), method, req, new(pb.MutateRowResponse), grpc.Trailer(&ofRow))).String()
	}
	testkit.Equal(t, "the first attempts", both(0, 3*time.Second), "[Aborted]Aborted")
	network.on.Store(true)
	testkit.Equal(t, "after one that got no answer", status.Code(u.conn.Invoke(attempt(t.Context(), 2, ofRow), method, req, new(pb.MutateRowResponse))), codes.Unknown)
	testkit.Equal(t, "the second attempts", both(1, time.Minute), "[OK]OK")
	testkit.Equal(t, "the sum", sumOf(t, u, "a"), 2)
}

// Google's Go and Python clients send a put again, with nothing to mark it, if its answer is lost.
func TestBugARetriedPutUndoesAWriteThatCameBetweenItsAttempts(t *testing.T) {
	u := serveCluster(t)
	table := u.create(t, "t")
	for _, value := range []string{"retried", "between", "retried"} {
		method, req := request(t, "MutateRow", fmt.Sprintf(`table_name:T row_key:"a" mutations{set_cell{family_name:"f" timestamp_micros:1000 value:%q}}`, value))
		testkit.Check(t, u.conn.Invoke(t.Context(), method, req, new(pb.MutateRowResponse)))
	}
	if got := string(must(table.ReadRow(t.Context(), "a"))(t)["f"][0].Value); got != "between" {
		testkit.KnownBug(t, 403)("the cell has %q", got)
	}
}

// Before v1.59.0, Google's Go client sends an addition again, with nothing to mark it, if its answer is lost.
func TestBugAnAdditionThatIsRetriedWithNoMarkCountsTwice(t *testing.T) {
	u := serveCluster(t)
	createAggregates(t, u)
	method, req := request(t, "MutateRow", "table_name:T "+addOne("a", "sum"))
	for range 2 {
		testkit.Check(t, u.conn.Invoke(t.Context(), method, req, new(pb.MutateRowResponse)))
	}
	if sum := sumOf(t, u, "a"); sum != 1 {
		testkit.KnownBug(t, 475)("the sum is %d", sum)
	}
}
