package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
)

// A gateway is paused, for too short a time to lose its lease, with puts, deletes and drops in its sockets. Their callers give
// up, and the rows, a table and a backup are made anew. Nothing that the gateway then finds may be applied.
func TestBugAPausedGatewayAppliesDropsAndWritesThatWereGivenUp(t *testing.T) {
	testkit.Slow(t)
	const instance = "projects/p/instances/i"
	r := newRig(t, local.Options{Servers: 2, ServerArgs: []string{"--lease", "30s"}})
	paused, table := r.node("server-2"), r.client.Table(rigTable)
	settings, err := r.client.Settings(r.ctx)
	r.must(err)
	settings.Automatic = false
	r.must(r.client.SetSettings(r.ctx, settings))
	for _, start := range []string{"0", "2", "4", "6", "8"} {
		r.await("the tablet is on the other server", func() error { return r.client.Move(r.ctx, rigTable, []byte(start), "server-1") })
	}
	name := instance + "/tables/" + rigTable
	mutate := func(row string, m *pb.Mutation) func(context.Context, *grpc.ClientConn) error {
		return func(ctx context.Context, c *grpc.ClientConn) error {
			_, err := pb.NewBigtableClient(c).MutateRow(ctx, &pb.MutateRowRequest{TableName: name, RowKey: []byte(row), Mutations: []*pb.Mutation{m}})
			return err
		}
	}
	set := &pb.Mutation{Mutation: &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: "f", TimestampMicros: 1000, Value: []byte("old")}}}
	var rows []string
	changes := []func(context.Context, *grpc.ClientConn) error{
		func(ctx context.Context, c *grpc.ClientConn) error {
			_, err := adminpb.NewBigtableTableAdminClient(c).DropRowRange(ctx, &adminpb.DropRowRangeRequest{
				Name: name, Target: &adminpb.DropRowRangeRequest_RowKeyPrefix{RowKeyPrefix: []byte("0-")},
			})
			return err
		},
		func(ctx context.Context, c *grpc.ClientConn) error {
			_, err := adminpb.NewBigtableTableAdminClient(c).DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: instance + "/tables/other"})
			return err
		},
		func(ctx context.Context, c *grpc.ClientConn) error {
			_, err := adminpb.NewBigtableTableAdminClient(c).DeleteBackup(ctx, &adminpb.DeleteBackupRequest{Name: instance + "/clusters/c/backups/b"})
			return err
		},
	}
	for i := range 20 {
		put, deleted := fmt.Sprint("0-put-", i), fmt.Sprint("4-deleted-", i)
		rows = append(rows, put, deleted)
		changes = append(changes, mutate(put, set), mutate(deleted, &pb.Mutation{Mutation: &pb.Mutation_DeleteFromRow_{DeleteFromRow: &pb.Mutation_DeleteFromRow{}}}))
	}
	// The paused server may have the catalog, so these cannot be made while it stands still. They stand for those made after a repeat.
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: "other", Families: []api.Family{{Name: "f"}}}))
	_, err = r.client.CreateBackup(r.ctx, "b", "other", time.Time{})
	r.must(err)
	writeAll := func() {
		var batch api.Batch
		for _, row := range rows {
			batch.Add([]byte(row), api.Put("f", nil, 1000, []byte("new")))
		}
		r.must(table.Write(r.ctx, &batch))
	}
	writeAll()

	for _, c := range []struct {
		name           string
		wait           time.Duration // For which the callers do.
		deadline, lost bool
	}{
		{"deadlines pass, and the cancellations are lost", 300 * time.Millisecond, true, true},
		{"there are no deadlines, and the cancellations lie behind the requests", 300 * time.Millisecond, false, false},
		{"there are no deadlines, and the cancellations are lost", 2 * time.Second, false, true},
	} {
		var mute atomic.Bool
		conn, err := grpc.NewClient(paused.Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				return mutedConn{c, &mute}, err
			}))
		r.must(err)
		defer func() { _ = conn.Close() }()
		r.await("the gateway takes writes", func() error { return mutate("8-warm", set)(r.ctx, conn) })

		r.signal(syscall.SIGSTOP, paused.Name)
		time.Sleep(100 * time.Millisecond)
		ctx, cancel := context.WithCancel(context.WithoutCancel(r.ctx))
		var calls sync.WaitGroup
		for _, change := range changes {
			calls.Go(func() {
				ctx := ctx
				if c.deadline {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, c.wait)
					defer cancel()
				}
				if change(ctx, conn) == nil {
					t.Error("a paused server has answered")
				}
			})
		}
		time.Sleep(c.wait / 2)
		mute.Store(c.lost)
		time.Sleep(c.wait / 2)
		cancel()
		calls.Wait()
		writeAll()
		r.signal(syscall.SIGCONT, paused.Name)
		time.Sleep(time.Second)

		var undone []string
		for _, key := range rows {
			row, err := table.Get(r.ctx, []byte(key))
			r.must(err)
			if value, _ := row.Value("f", nil); string(value) != "new" {
				undone = append(undone, key)
			}
		}
		if _, err := r.client.DescribeTable(r.ctx, "other"); err != nil {
			undone = append(undone, "the table")
		}
		if _, err := r.client.DescribeBackup(r.ctx, "b"); err != nil {
			undone = append(undone, "the backup")
		}
		if len(undone) > 0 {
			t.Errorf("when %s, the gateway undoes %s", c.name, strings.Join(undone, ", "))
		}
	}
}

// B402. Callers give up at every stage of their writes, while the gateway never runs for long enough to settle.
func TestAGatewayThatIsOftenPausedUndoesNoLaterWrite(t *testing.T) {
	r := newRig(t, local.Options{Servers: 2, ServerArgs: []string{"--lease", "30s"}})
	paused, table := r.node("server-2"), r.client.Table(rigTable)
	settings, err := r.client.Settings(r.ctx)
	r.must(err)
	settings.Automatic = false
	r.must(r.client.SetSettings(r.ctx, settings))
	r.await("the tablet is on the other server", func() error { return r.client.Move(r.ctx, rigTable, []byte("0"), "server-1") })
	const callers = 60
	key := func(i int) string { return fmt.Sprint("0-", i) }
	start := make(chan struct{})
	var calls sync.WaitGroup
	var givenUp atomic.Int32
	for i := range callers {
		var mute atomic.Bool
		conn, err := grpc.NewClient(paused.Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				return mutedConn{c, &mute}, err
			}))
		r.must(err)
		defer func() { _ = conn.Close() }()
		write := func(ctx context.Context) error {
			set := &pb.Mutation_SetCell{FamilyName: "f", ColumnQualifier: []byte("q"), TimestampMicros: 1000, Value: []byte("old")}
			_, err := pb.NewBigtableClient(conn).MutateRow(ctx, &pb.MutateRowRequest{
				TableName: "projects/p/instances/i/tables/" + rigTable, RowKey: []byte(key(i)),
				Mutations: []*pb.Mutation{{Mutation: &pb.Mutation_SetCell_{SetCell: set}}},
			})
			return err
		}
		r.await("the gateway takes writes", func() error { return write(r.ctx) })
		calls.Go(func() {
			<-start
			ctx, cancel := context.WithCancel(context.WithoutCancel(r.ctx))
			time.AfterFunc(time.Duration(i)*70*time.Millisecond, func() { mute.Store(i%2 == 0); cancel() }) // Every other cancellation is lost.
			for ctx.Err() == nil {
				if grpcstatus.Code(write(ctx)) == codes.Canceled {
					givenUp.Add(1)
				}
			}
			if err := table.Apply(r.ctx, []byte(key(i)), api.Put("f", []byte("q"), 1000, []byte("new"))); err != nil {
				t.Error(err)
			}
		})
	}
	close(start)
	for range 30 {
		r.signal(syscall.SIGSTOP, paused.Name)
		time.Sleep(150 * time.Millisecond)
		r.signal(syscall.SIGCONT, paused.Name)
		time.Sleep(35 * time.Millisecond)
	}
	calls.Wait()
	time.Sleep(time.Second)
	for i := range callers {
		equal(t, "row "+key(i), r.valueOf(key(i)), "new")
	}
	if givenUp.Load() < callers/2 {
		t.Errorf("only %d writes were given up", givenUp.Load())
	}
}

// mutedConn sends nothing more once it is mute.
type mutedConn struct {
	net.Conn
	mute *atomic.Bool
}

func (c mutedConn) Write(p []byte) (int, error) {
	if c.mute.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// A machine that is starved, or held to a quota of processor time, pauses its gateway again and again. The callers go on waiting.
func TestAGatewayThatIsOftenPausedLosesNoWrite(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, local.Options{Servers: 2, ServerArgs: []string{"--lease", "30s"}})
	paused := r.node("server-2")
	conn, err := grpc.NewClient(paused.Bigtable, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	defer func() { _ = conn.Close() }()
	// It repeats a write only for the code for which every stock client does.
	write := func() (err error) {
		ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
		defer cancel()
		for err = grpcstatus.Error(codes.Unavailable, ""); grpcstatus.Code(err) == codes.Unavailable; {
			_, err = pb.NewBigtableClient(conn).MutateRow(ctx, &pb.MutateRowRequest{
				TableName: "projects/p/instances/i/tables/" + rigTable, RowKey: []byte("0"),
				Mutations: []*pb.Mutation{{Mutation: &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: "f", TimestampMicros: 1000}}}},
			})
		}
		return err
	}
	r.await("the gateway takes writes", write)

	for _, c := range []struct{ stopped, running time.Duration }{{150 * time.Millisecond, 35 * time.Millisecond}, {1500 * time.Millisecond, 3 * time.Second}} {
		r.signal(syscall.SIGSTOP, paused.Name)
		result := make(chan error, 1)
		go func() { result <- errors.Join(write(), write()) }()
		for ; len(result) == 0; r.signal(syscall.SIGSTOP, paused.Name) {
			time.Sleep(c.stopped)
			r.signal(syscall.SIGCONT, paused.Name)
			time.Sleep(c.running)
		}
		r.signal(syscall.SIGCONT, paused.Name)
		if err := <-result; err != nil {
			t.Errorf("with pauses of %v: %v", c.stopped, err)
		}
	}
}

// A server freezes with Bigtable requests in its sockets. Their callers time out, hang up, repeat them at another
// server, and write newer values. The frozen server is fenced. When it wakes, its gateway passes the old requests on.
func TestBugAFencedServersGatewayAppliesWritesThatTimedOutLongAgo(t *testing.T) {
	testkit.Slow(t)
	t.Run("each request races with its cancellation", func(t *testing.T) { frozenGatewayPlay(t, false) })
	t.Run("the cancellations are lost", func(t *testing.T) { frozenGatewayPlay(t, true) })
}

// frozenGatewayConn sends nothing more once it is mute, like one through a balancer that has given up on its server.
type frozenGatewayConn struct {
	net.Conn
	mute *atomic.Bool
}

func (c frozenGatewayConn) Write(p []byte) (int, error) {
	if c.mute.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func frozenGatewayPlay(t *testing.T, loseCancellations bool) {
	const callers, each = 8, 25
	r := newRig(t, local.Options{Servers: 2})
	frozen, table := r.node("server-2"), r.client.Table(rigTable)
	key := func(caller, i int) []byte { return fmt.Appendf(nil, "%d-%d", caller, i) }
	set := func(ctx context.Context, gateway pb.BigtableClient, row []byte, value string) error {
		cell := &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: "f", TimestampMicros: 1000, Value: []byte(value)}}
		_, err := gateway.MutateRow(ctx, &pb.MutateRowRequest{
			TableName: "projects/p/instances/i/tables/" + rigTable, RowKey: row, Mutations: []*pb.Mutation{{Mutation: cell}},
		})
		return err
	}
	dial := func(addr string, mute *atomic.Bool) pb.BigtableClient {
		dialer := grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return frozenGatewayConn{c, mute}, err
		})
		conn, err := grpc.NewClient(addr, dialer, grpc.WithTransportCredentials(insecure.NewCredentials()))
		r.must(err)
		t.Cleanup(func() { _ = conn.Close() })
		return pb.NewBigtableClient(conn)
	}
	for _, start := range []string{"0", "2", "4", "6", "8"} {
		r.await("the tablet is on the other server", func() error { return r.client.Move(r.ctx, rigTable, []byte(start), "server-1") })
	}
	var mute atomic.Bool
	var gateways []pb.BigtableClient
	for caller := range callers {
		gateways = append(gateways, dial(frozen.Bigtable, &mute))
		r.must(set(r.ctx, gateways[caller], key(caller, 0), "warm"))
	}

	r.signal(syscall.SIGSTOP, frozen.Name)
	time.Sleep(200 * time.Millisecond)
	var calls sync.WaitGroup
	for caller, gateway := range gateways {
		for i := range each {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
				defer cancel()
				if set(ctx, gateway, key(caller, i), "old") == nil {
					t.Error("a frozen server has answered")
				}
			})
		}
	}
	time.Sleep(time.Second)
	mute.Store(loseCancellations)
	calls.Wait()
	r.awaitNote(frozen.Name + " died")
	other := dial(r.node("server-1").Bigtable, new(atomic.Bool))
	r.must(parallel.Times(r.ctx, callers, callers*each, func(ctx context.Context, n int) error {
		row := key(n/each, n%each)
		return errors.Join(set(ctx, other, row, "old"), set(ctx, other, row, "new"))
	}))

	r.signal(syscall.SIGCONT, frozen.Name)
	time.Sleep(5 * time.Second)
	undone := 0
	for row, err := range table.Scan(r.ctx, api.All()) {
		r.must(err)
		if value, _ := row.Value("f", nil); string(value) != "new" {
			undone++
		}
	}
	if undone > 0 {
		t.Errorf("%d of %d acknowledged writes were undone when the fenced server woke", undone, callers*each)
	}
}
