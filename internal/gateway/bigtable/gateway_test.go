//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"

	google "cloud.google.com/go/bigtable"
	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/api/option"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/admission"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
)

const instance = "projects/p/instances/i"

func fullName(table string) string { return instance + "/tables/" + table }

// user has Google's clients, and bare stubs for what they cannot say or hear.
// Unless it is dialled otherwise, it takes no response of over 4 MiB.
type user struct {
	conn     *grpc.ClientConn
	data     *google.Client
	admin    *google.AdminClient
	rawData  pb.BigtableClient
	rawAdmin adminpb.BigtableTableAdminClient
	native   *client.Client
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		testkit.Check(t, err)
		return v
	}
}

func errorOf[T any](_ T, err error) error { return err }

func wantCode(t *testing.T, what string, err error, want codes.Code) {
	t.Helper()
	if status.Code(err) != want {
		t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

// notApplied reports whether an error has the detail that marks a refusal.
func notApplied(err error) bool {
	return slices.ContainsFunc(status.Convert(err).Details(), func(detail any) bool {
		info, ok := detail.(*errdetails.ErrorInfo)
		return ok && info.Domain == "tern" && info.Reason == "NOT_APPLIED"
	})
}

func dial(t testing.TB, addr string, options ...grpc.DialOption) *user {
	conn := must(grpc.NewClient(addr, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...))(t)
	config := google.ClientConfig{MetricsProvider: google.NoopMetricsProvider{}}
	u := &user{
		conn:     conn,
		data:     must(google.NewClientWithConfig(t.Context(), "p", "i", config, option.WithGRPCConn(conn)))(t),
		admin:    must(google.NewAdminClient(t.Context(), "p", "i", option.WithGRPCConn(conn)))(t),
		rawData:  pb.NewBigtableClient(conn),
		rawAdmin: adminpb.NewBigtableTableAdminClient(conn),
	}
	t.Cleanup(func() { _ = u.data.Close() })
	return u
}

// serve starts a gateway to the cluster at seeds.
func serve(t testing.TB, seeds []string) *user { return serveOn(t, seeds, nil) }

// serveOn is serve for the gateway of a server.
func serveOn(t testing.TB, seeds []string, host admission.Host) *user {
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	pool := rpc.NewPool(rpc.TCP{})
	native := client.New(pool, seeds)
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() {
		ended <- ServeTLS(ctx, l, nil, Always(native), host, intake.New(nil), slog.New(slog.DiscardHandler), metrics.NewCalls(nil, "gateway"))
	}()
	t.Cleanup(func() {
		stop()
		testkit.Check(t, <-ended)
		pool.Close()
	})
	u := dial(t, l.Addr().String())
	u.native = native
	return u
}

// create makes a table with the families f and g.
func (u *user) create(t testing.TB, name string, splits ...string) *google.Table {
	testkit.Check(t, u.admin.CreateTableFromConf(t.Context(), &google.TableConf{
		TableID: name, SplitKeys: splits, ColumnFamilies: map[string]google.Family{"f": {}, "g": {}},
	}))
	return u.data.Open(name)
}

func set(family, qualifier string, at google.Timestamp, value string) *google.Mutation {
	m := google.NewMutation()
	m.Set(family, qualifier, at, []byte(value))
	return m
}

func rawSet(family string, at int64) *pb.Mutation {
	return &pb.Mutation{Mutation: &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: family, TimestampMicros: at}}}
}

// fill writes f:q = key to each row.
func fill(t testing.TB, table *google.Table, rows ...string) {
	mutations := make([]*google.Mutation, len(rows))
	for i, row := range rows {
		mutations[i] = set("f", "q", 1000, row)
	}
	testkit.Check(t, errors.Join(must(table.ApplyBulk(t.Context(), rows, mutations))(t)...))
}

func keysOf(t testing.TB, table *google.Table, rows google.RowSet, options ...google.ReadOption) string {
	t.Helper()
	var got []string
	testkit.Check(t, table.ReadRows(t.Context(), rows, func(r google.Row) bool {
		got = append(got, r.Key())
		return true
	}, options...))
	return strings.Join(got, " ")
}

func cellsOf(r google.Row) (cells []string) {
	for _, family := range []string{"f", "g"} {
		for _, c := range r[family] {
			cells = append(cells, fmt.Sprintf("%s@%d=%s%s", c.Column, c.Timestamp/1000, c.Value, strings.Join(c.Labels, "")))
		}
	}
	return cells
}

func rowOf(t testing.TB, table *google.Table, key string, options ...google.ReadOption) string {
	t.Helper()
	return strings.Join(cellsOf(must(table.ReadRow(t.Context(), key, options...))(t)), " ")
}

func drain[T any](stream grpc.ServerStreamingClient[T], err error) (all []*T, _ error) {
	for err == nil {
		var next *T
		if next, err = stream.Recv(); err == nil {
			all = append(all, next)
		}
	}
	if errors.Is(err, io.EOF) {
		return all, nil
	}
	return all, err
}
