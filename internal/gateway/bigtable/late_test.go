package bigtable

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// holdingNetwork keeps the first call of a method waiting until release is closed.
type holdingNetwork struct {
	rpc.TCP
	method        string
	thenMute      bool // Nothing that is sent after it arrives.
	struck        atomic.Bool
	held, release chan struct{}
}

func (n *holdingNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.TCP.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return holdingConn{c, n}, nil
}

type holdingConn struct {
	net.Conn
	network *holdingNetwork
}

func (c holdingConn) Write(p []byte) (int, error) {
	if n := c.network; bytes.Contains(p, []byte(n.method)) && !n.struck.Swap(true) {
		close(n.held)
		<-n.release
	} else if n.thenMute && n.struck.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// The gateway never hears that its caller has given up: there is no deadline, and no cancellation comes.
func TestBugADropHeldUpBehindAGatewayTakesWhatWasMadeAfterItsRepeat(t *testing.T) {
	const instance = "projects/p/instances/i"
	seeds := clustertest.Start(t, clustertest.Options{}).Seeds()
	prompt := serve(t, seeds)
	for _, method := range []string{"drop-ticket", "drop-rows", "drop-table", "get-backup-table", "delete-backup"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			ctx, name := t.Context(), "t-"+method[len(method)-4:]+method[:1] // Which must not hold the method's name.
			table, backup := instance+"/tables/"+name, instance+"/clusters/c/backups/"+name
			create := func() {
				fill(t, prompt.create(t, name), "a")
			}
			drop := func(u *user) error {
				return errorOf(u.rawAdmin.DropRowRange(ctx, &adminpb.DropRowRangeRequest{
					Name: table, Target: &adminpb.DropRowRangeRequest_RowKeyPrefix{RowKeyPrefix: []byte("a")},
				}))
			}
			remake := func() { fill(t, prompt.data.Open(name), "a") }
			create()
			switch method {
			case "drop-table":
				drop = func(u *user) error {
					return errorOf(u.rawAdmin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: table}))
				}
				remake = create
			case "get-backup-table", "delete-backup":
				drop = func(u *user) error {
					return errorOf(u.rawAdmin.DeleteBackup(ctx, &adminpb.DeleteBackupRequest{Name: backup}))
				}
				remake = func() {
					must(prompt.native.CreateBackup(ctx, &wire.CreateBackupRequest{Name: name, Table: name}))(t)
				}
				remake()
				defer func() { must(prompt.rawAdmin.GetBackup(ctx, &adminpb.GetBackupRequest{Name: backup}))(t) }()
			}

			network := &holdingNetwork{method: method, held: make(chan struct{}), release: make(chan struct{})}
			held, result := serveOver(t, network, seeds), make(chan error, 1)
			go func() { result <- drop(held) }()
			<-network.held
			testkit.Check(t, drop(prompt))
			remake()
			time.Sleep(1100 * time.Millisecond)
			close(network.release)
			wantCode(t, "the drop that was held up", <-result, codes.Aborted)
			if got := keysOf(t, prompt.data.Open(name), google.InfiniteRange("")); got != "a" {
				t.Errorf("the table has the rows %q", got)
			}
		})
	}
}

// givenUpAndThenDelivered has a call held up before the gateway, and given up. After remake, the request
// arrives, and nothing that was sent after it does.
func givenUpAndThenDelivered(t *testing.T, u *user, call func(context.Context, *user) error, remake func()) {
	network := &holdingNetwork{method: "truck-7", held: make(chan struct{}), release: make(chan struct{}), thenMute: true}
	held := dial(t, u.conn.Target(), grpc.WithContextDialer(network.Dial))
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-network.held; cancel() }()
	wantCode(t, "the call that was held up", call(ctx, held), codes.Canceled)
	testkit.Check(t, call(t.Context(), u))
	remake()
	close(network.release)
	time.Sleep(time.Second)
}

func TestBugADropThatWasGivenUpBeforeItReachedAGatewayTakesWhatWasMadeAfterItsRepeat(t *testing.T) {
	const name, path = "truck-7", "projects/p/instances/i/tables/truck-7"
	u := serveCluster(t)
	create := func() { fill(t, u.create(t, name), "a") }
	create()
	for what, c := range map[string]struct {
		drop   func(context.Context, *user) error
		remake func()
	}{
		"rows": {func(ctx context.Context, u *user) error {
			return errorOf(u.rawAdmin.DropRowRange(ctx, &adminpb.DropRowRangeRequest{
				Name: path, Target: &adminpb.DropRowRangeRequest_RowKeyPrefix{RowKeyPrefix: []byte("a")},
			}))
		}, func() { fill(t, u.data.Open(name), "a") }},
		"table": {func(ctx context.Context, u *user) error {
			return errorOf(u.rawAdmin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: path}))
		}, create},
	} {
		givenUpAndThenDelivered(t, u, c.drop, c.remake)
		if got := keysOf(t, u.data.Open(name), google.InfiniteRange("")); got != "a" {
			t.Fatalf("after the late drop of the %s, the table has the rows %q", what, got)
		}
	}
}

// The pings that drops wait for share a connection with large answers.
func TestDropsAndScansShareAConnection(t *testing.T) {
	u := serveCluster(t)
	table, put := u.create(t, "t"), google.NewMutation()
	u.create(t, "dropped")
	drop := &adminpb.DropRowRangeRequest{Name: "projects/p/instances/i/tables/dropped", Target: &adminpb.DropRowRangeRequest_RowKeyPrefix{RowKeyPrefix: []byte("a")}}
	put.Set("f", "q", 1000, bytes.Repeat([]byte("v"), 1<<20))
	testkit.Check(t, table.Apply(t.Context(), "a", put))
	testkit.Check(t, parallel.Times(t.Context(), 8, 8, func(ctx context.Context, i int) (err error) {
		for n := 0; n < 5 && err == nil && i%2 == 0; n++ {
			if _, err = u.rawAdmin.DropRowRange(ctx, drop); status.Code(err) == codes.Aborted { // On a starved machine.
				err = nil
				n--
			}
		}
		for n := 0; n < 20 && err == nil && i%2 == 1; n++ {
			_, err = table.ReadRow(ctx, "a")
		}
		return err
	}))
}

func TestBugAWriteThatWasGivenUpBeforeItReachedAGatewayUndoesALaterOne(t *testing.T) {
	u := serveCluster(t)
	table := u.create(t, "t")
	givenUpAndThenDelivered(t, u, func(ctx context.Context, u *user) error {
		return errorOf(u.rawData.MutateRow(ctx, &pb.MutateRowRequest{
			TableName: "projects/p/instances/i/tables/t", RowKey: []byte("truck-7"),
			Mutations: []*pb.Mutation{{Mutation: &pb.Mutation_DeleteFromRow_{DeleteFromRow: &pb.Mutation_DeleteFromRow{}}}},
		}))
	}, func() { fill(t, table, "truck-7") })
	if keysOf(t, table, google.InfiniteRange("")) == "" {
		t.Error("the first delete has taken the row")
	}
}

func TestNoKindOfWriteIsAppliedIfItWasGivenUpBeforeItReachedAGateway(t *testing.T) {
	const name = "projects/p/instances/i/tables/"
	u, key := serveCluster(t), []byte("truck-7")
	deleteRow := []*pb.Mutation{{Mutation: &pb.Mutation_DeleteFromRow_{DeleteFromRow: &pb.Mutation_DeleteFromRow{}}}}
	for kind, write := range map[string]func(context.Context, *user) error{
		"batch": func(ctx context.Context, u *user) error {
			stream, err := u.rawData.MutateRows(ctx, &pb.MutateRowsRequest{
				TableName: name + "batch", Entries: []*pb.MutateRowsRequest_Entry{{RowKey: key, Mutations: deleteRow}},
			})
			if err != nil {
				return err
			}
			return errorOf(stream.Recv())
		},
		"conditional": func(ctx context.Context, u *user) error {
			return errorOf(u.rawData.CheckAndMutateRow(ctx, &pb.CheckAndMutateRowRequest{TableName: name + "conditional", RowKey: key, TrueMutations: deleteRow}))
		},
		"append": func(ctx context.Context, u *user) error {
			return errorOf(u.rawData.ReadModifyWriteRow(ctx, &pb.ReadModifyWriteRowRequest{TableName: name + "append", RowKey: key, Rules: []*pb.ReadModifyWriteRule{
				{FamilyName: "f", Rule: &pb.ReadModifyWriteRule_AppendValue{AppendValue: []byte("x")}},
			}}))
		},
	} {
		table := u.create(t, kind)
		var want google.Row
		givenUpAndThenDelivered(t, u, write, func() {
			fill(t, table, string(key))
			want = must(table.ReadRow(t.Context(), string(key)))(t)
		})
		if got := must(table.ReadRow(t.Context(), string(key)))(t); !reflect.DeepEqual(got, want) {
			t.Errorf("the late %s has changed the row from %v to %v", kind, want, got)
		}
	}
}

// The documented limit of B40. The held call goes on answering pings, as an HTTP/2 proxy does that has not heard its own
// caller give up. The gateway gets just what a second caller would send, and so must apply it, once, when it arrives.
func TestAChangeThatAProxyHoldsIsAppliedWhenItArrives(t *testing.T) {
	const key = "truck-7"
	u := serveCluster(t)
	put := func(u *user, table, value string) error {
		return errorOf(u.rawData.MutateRow(t.Context(), &pb.MutateRowRequest{TableName: fullName(table), RowKey: []byte(key), Mutations: []*pb.Mutation{
			{Mutation: &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: "f", TimestampMicros: 1000, Value: []byte(value)}}},
		}}))
	}
	for name, c := range map[string]struct {
		change func(*user) error
		want   string
	}{
		"put": {func(u *user) error { return put(u, "put", "first") }, "first"},
		"drop": {func(u *user) error {
			return errorOf(u.rawAdmin.DropRowRange(t.Context(), &adminpb.DropRowRangeRequest{
				Name: fullName("drop"), Target: &adminpb.DropRowRangeRequest_RowKeyPrefix{RowKeyPrefix: []byte(key)},
			}))
		}, ""},
	} {
		table := u.create(t, name)
		value := func() (all string) {
			for _, cell := range must(table.ReadRow(t.Context(), key))(t)["f"] {
				all += string(cell.Value)
			}
			return all
		}
		network := &holdingNetwork{method: key, held: make(chan struct{}), release: make(chan struct{})}
		proxied, result := dial(t, u.conn.Target(), grpc.WithContextDialer(network.Dial)), make(chan error, 1)
		go func() { result <- c.change(proxied) }()
		<-network.held
		testkit.Check(t, c.change(u)) // The client's retry.
		testkit.Check(t, put(u, name, "second"))
		testkit.Equal(t, "the value while the "+name+" is held", value(), "second")
		close(network.release)
		testkit.Check(t, <-result)
		testkit.Equal(t, "the value after it", value(), c.want)
	}
}

func serveOver(t *testing.T, network rpc.Network, seeds []string) *user {
	l, pool := must(net.Listen("tcp", "127.0.0.1:0"))(t), rpc.NewPool(network)
	ended := make(chan error)
	go func() {
		ended <- Serve(t.Context(), l, client.New(pool, seeds), slog.New(slog.DiscardHandler), metrics.NewCalls(nil, "gateway"))
	}()
	t.Cleanup(func() {
		testkit.Check(t, <-ended)
		pool.Close()
	})
	return dial(t, l.Addr().String())
}
