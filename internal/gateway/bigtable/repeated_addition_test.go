//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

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
	testkit.Equal(t, "the first attempts", both(0, 3*time.Second), "[Unavailable]Unavailable")
	network.on.Store(true)
	testkit.Equal(t, "after one that got no answer", status.Code(u.conn.Invoke(attempt(t.Context(), 2, ofRow), method, req, new(pb.MutateRowResponse))), codes.Unknown)
	testkit.Equal(t, "the second attempts", both(1, time.Minute), "[OK]OK")
	testkit.Equal(t, "the sum", sumOf(t, u, "a"), 2)
}

// A retry of a put has the bytes of a second write, so it is one: see "Where they end" in docs/design/guarantees.md.
// With a timestamp for each value, it hides nothing that came between.
func TestARetriedPutIsANewWrite(t *testing.T) {
	u := serveCluster(t)
	table := u.create(t, "t")
	for between, want := range map[string]string{
		`set_cell{family_name:"f" timestamp_micros:1000 value:"between"}`: "f:@1=retried",
		`set_cell{family_name:"f" timestamp_micros:2000 value:"between"}`: "f:@2=between f:@1=retried",
		`delete_from_row{}`: "f:@1=retried",
	} {
		const retried = `set_cell{family_name:"f" timestamp_micros:1000 value:"retried"}`
		for _, mutation := range []string{`delete_from_row{}`, retried, between, retried} {
			method, req := request(t, "MutateRow", `table_name:T row_key:"a" mutations{`+mutation+`}`)
			testkit.Check(t, u.conn.Invoke(t.Context(), method, req, new(pb.MutateRowResponse)))
		}
		testkit.Equal(t, "the row after "+between, rowOf(t, table, "a"), want)
	}
}

// olderGoClient has the headers of Google's Go client before v1.59.0, which retries additions and numbers no attempt.
// From v1.41.0 on it sends back the cookies that it has been given.
func olderGoClient(t *testing.T, returnsCookies bool, given ...metadata.MD) context.Context {
	flags := must(proto.Marshal(&pb.FeatureFlags{RoutingCookie: returnsCookies}))(t)
	headers := metadata.Pairs("google-cloud-resource-prefix", fullName("t"), "bigtable-features", base64.URLEncoding.EncodeToString(flags))
	for _, md := range given {
		for name, values := range md {
			if strings.HasPrefix(name, "x-goog-cbt-cookie-") {
				headers[name] = values
			}
		}
	}
	return metadata.NewOutgoingContext(t.Context(), headers)
}

// B475. The cookie must be with the client before the write is sent, since the connection may break at any time after that.
func TestBugAnAdditionThatIsRetriedWithNoMarkCountsTwice(t *testing.T) {
	seeds, network := clustertest.Start(t, clustertest.Options{}).Seeds(), new(switchedNetwork)
	direct, u := serveOver(t, rpc.TCP{}, seeds), serveOver(t, network, seeds)
	createAggregates(t, direct)
	entries := "entries{" + addOne("a", "sum") + "} entries{" + addOne("b", "max") + "}"
	_, req := request(t, "MutateRows", "table_name:T "+entries)
	ctx, cancel := context.WithTimeout(olderGoClient(t, true), time.Minute)
	defer cancel()
	first := must(u.rawData.MutateRows(ctx, req.(*pb.MutateRowsRequest)))(t)
	header := must(first.Header())(t)
	network.on.Store(true)
	testkit.Check(t, errorOf(drain(first, nil)))

	got, _ := codesOf(olderGoClient(t, true, header), t, direct, entries)
	testkit.Equal(t, "the retry, at another gateway", got, "[Unknown OK]")
	got, _ = codesOf(olderGoClient(t, false), t, direct, entries)
	testkit.Equal(t, "a client that returns no cookie", got, "[FailedPrecondition OK]")
	testkit.Equal(t, "the sum", sumOf(t, direct, "a"), 1)
}

func TestAnAdditionThatWasOnlyRefusedIsRetriedWithoutANumber(t *testing.T) {
	seeds := clustertest.Start(t, clustertest.Options{}).Seeds()
	direct, cutOff := serveOver(t, rpc.TCP{}, seeds), serveOver(t, new(switchedNetwork), seeds)
	createAggregates(t, direct)
	method, req := request(t, "MutateRow", "table_name:T "+addOne("a", "sum"))
	var header, trailer metadata.MD
	try := func(u *user, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(olderGoClient(t, true, header, trailer), timeout)
		defer cancel()
		return u.conn.Invoke(ctx, method, req, new(pb.MutateRowResponse), grpc.Header(&header), grpc.Trailer(&trailer))
	}
	testkit.Equal(t, "the first attempt was refused", notApplied(try(cutOff, 3*time.Second)), true)
	refused := trailer
	testkit.Check(t, try(direct, time.Minute))
	trailer = refused // The second answer is lost.
	wantCode(t, "the third attempt", try(direct, time.Minute), codes.Unknown)
	testkit.Equal(t, "the sum", sumOf(t, direct, "a"), 1)
}

// B1113.
func TestBugAGeneratedClientAddsNothingThatItWouldRepeat(t *testing.T) {
	u := serveOver(t, rpc.TCP{}, clustertest.Start(t, clustertest.Options{}).Seeds())
	createAggregates(t, u)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "x-goog-api-client", "gl-python/3.11.7 grpc/1.76.0 gax/2.28.1 gapic/2.52.0")
	for family, want := range map[string]codes.Code{"sum": codes.FailedPrecondition, "max": codes.OK} {
		method, req := request(t, "MutateRow", "table_name:T "+addOne("a", family))
		wantCode(t, "an addition to a "+family, u.conn.Invoke(ctx, method, req, new(pb.MutateRowResponse)), want)
	}
	got, _ := codesOf(ctx, t, u, "entries{"+addOne("a", "sum")+"}")
	testkit.Equal(t, "the same in MutateRows", got, "[OK]")
	testkit.Equal(t, "the sum", sumOf(t, u, "a"), 1)
}

// B1112.
func TestBugAConditionalWriteThatItsClientWouldRepeatIsRefused(t *testing.T) {
	u := serveOver(t, rpc.TCP{}, clustertest.Start(t, clustertest.Options{}).Seeds())
	createAggregates(t, u)
	for i, c := range []struct {
		ctx       context.Context
		timestamp int
		want      codes.Code
	}{
		{olderGoClient(t, false), 1000, codes.FailedPrecondition},
		{olderGoClient(t, false), -1, codes.OK},
		{olderGoClient(t, true), 1000, codes.OK},
		{t.Context(), 1000, codes.OK},
	} {
		row := fmt.Sprint("case-", i)
		method, req := request(t, "CheckAndMutateRow", fmt.Sprintf(`table_name:T row_key:%q false_mutations{set_cell{family_name:"f" timestamp_micros:%d}}`, row, c.timestamp))
		wantCode(t, row, u.conn.Invoke(c.ctx, method, req, new(pb.CheckAndMutateRowResponse)), c.want)
		testkit.Equal(t, "whether "+row+" is written", len(must(u.data.Open("t").ReadRow(t.Context(), row))(t)) > 0, c.want == codes.OK)
	}
}

// Python's data client writes its name into a default that the generated one shares.
func TestBugAGeneratedClientBesideADataClientAddsTwice(t *testing.T) {
	u := serveOver(t, rpc.TCP{}, clustertest.Start(t, clustertest.Options{}).Seeds())
	createAggregates(t, u)
	conn := must(grpc.NewClient(u.conn.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-python/1.76.0")))(t)
	defer func() { _ = conn.Close() }()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "x-goog-api-client", "gl-python/3.11.7 gapic/2.52.0 gccl/2.52.0-data")
	method, req := request(t, "MutateRow", "table_name:T "+addOne("a", "sum"))
	testkit.Check(t, conn.Invoke(ctx, method, req, new(pb.MutateRowResponse)))
	_ = conn.Invoke(ctx, method, req, new(pb.MutateRowResponse)) // The retry, as if that answer had been lost.
	if sum := sumOf(t, u, "a"); sum != 1 {
		testkit.KnownBug(t, 1113)("the sum is %d", sum)
	}
}
