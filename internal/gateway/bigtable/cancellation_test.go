package bigtable

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/fieldmaskpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// shutNetwork makes no connection until open is closed.
type shutNetwork struct {
	rpc.TCP
	tried func()
	open  chan struct{}
}

func (n shutNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	n.tried()
	select {
	case <-n.open:
		return n.TCP.Dial(ctx, addr)
	default:
		return nil, errors.New("no route to the cluster")
	}
}

// B40. The caller answers the first ping, and the write waits in the gateway for its tablet. The caller is then cut off, gives up, and writes the row elsewhere.
func TestBugAWriteThatWaitedInAGatewayOutlivesAnUnheardCancellation(t *testing.T) {
	const key = "truck-7"
	seeds := clustertest.Start(t, clustertest.Options{}).Seeds()
	prompt := serve(t, seeds)
	deleteRow := []*pb.Mutation{{Mutation: &pb.Mutation_DeleteFromRow_{DeleteFromRow: &pb.Mutation_DeleteFromRow{}}}}
	for kind, write := range map[string]func(ctx context.Context, u *user, table string) error{
		"plain": func(ctx context.Context, u *user, table string) error {
			return errorOf(u.rawData.MutateRow(ctx, &pb.MutateRowRequest{TableName: table, RowKey: []byte(key), Mutations: deleteRow}))
		},
		"conditional": func(ctx context.Context, u *user, table string) error {
			return errorOf(u.rawData.CheckAndMutateRow(ctx, &pb.CheckAndMutateRowRequest{TableName: table, RowKey: []byte(key), TrueMutations: deleteRow}))
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			table := prompt.create(t, kind)
			tried := make(chan struct{})
			inner := shutNetwork{tried: sync.OnceFunc(func() { close(tried) }), open: make(chan struct{})}
			patient := serveOver(t, inner, seeds)
			outer := &holdingNetwork{method: "no call has this", thenMute: true}
			cutOff := dial(t, patient.conn.Target(), grpc.WithContextDialer(outer.Dial))

			ctx, cancel := context.WithCancel(t.Context())
			go func() { <-tried; outer.struck.Store(true); cancel() }()
			wantCode(t, "the call that was given up", write(ctx, cutOff, fullName(kind)), codes.Canceled)
			fill(t, table, key)
			want := must(table.ReadRow(t.Context(), key))(t)

			// A write that has waited likewise, and whose caller is still there, must succeed.
			other, waited := prompt.create(t, kind+"-other"), make(chan error)
			fill(t, other, key)
			go func() { waited <- write(t.Context(), patient, fullName(kind+"-other")) }()
			time.Sleep(300 * time.Millisecond)
			close(inner.open)
			testkit.Check(t, <-waited)
			time.Sleep(time.Second)
			if got := must(table.ReadRow(t.Context(), key))(t); !reflect.DeepEqual(got, want) {
				t.Errorf("the write that was given up has changed the row from %v to %v", want, got)
			}
			if got := must(other.ReadRow(t.Context(), key))(t); len(got) > 0 {
				t.Errorf("the write whose caller waited has left %v", got)
			}
		})
	}
}

// The write has passed its last ping, and waits for a server that is silent.
func TestBugAWriteThatWaitsForASilentServerOutlivesAnUnheardCancellation(t *testing.T) {
	t.Parallel()
	const key = "truck-7"
	seeds := clustertest.Start(t, clustertest.Options{}).Seeds()
	table := serve(t, seeds).create(t, "t")
	fill(t, table, key)
	inner := &holdingNetwork{method: string(late.Ask), held: make(chan struct{}), release: make(chan struct{})}
	outer := &holdingNetwork{method: "no call has this", thenMute: true}
	cutOff := dial(t, serveOver(t, inner, seeds).conn.Target(), grpc.WithContextDialer(outer.Dial))

	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-inner.held; outer.struck.Store(true); cancel() }()
	wantCode(t, "the call that was given up", errorOf(cutOff.rawData.MutateRow(ctx, &pb.MutateRowRequest{
		TableName: fullName("t"), RowKey: []byte(key),
		Mutations: []*pb.Mutation{{Mutation: &pb.Mutation_DeleteFromRow_{DeleteFromRow: &pb.Mutation_DeleteFromRow{}}}},
	})), codes.Canceled)
	fill(t, table, key)
	close(inner.release)
	for range 100 {
		time.Sleep(50 * time.Millisecond)
		if len(must(table.ReadRow(t.Context(), key))(t)) == 0 {
			t.Fatal("the delete that was given up has taken the row")
		}
	}
}

// hookedNetwork calls before ahead of each write to a connection.
type hookedNetwork struct {
	rpc.TCP
	before func([]byte)
}

func (n hookedNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.TCP.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return hookedConn{c, n.before}, nil
}

type hookedConn struct {
	net.Conn
	before func([]byte)
}

func (c hookedConn) Write(p []byte) (int, error) {
	c.before(p)
	return c.Conn.Write(p)
}

// The writes have left the gateway, some in shared calls, and are held up for less than an attempt lasts.
func TestBugWritesOnTheirWayFromAGatewayOutliveAnUnheardCancellation(t *testing.T) {
	writesGivenUpOnTheirWay(t, clustertest.Start(t, clustertest.Options{}).Seeds())
}

func writesGivenUpOnTheirWay(t *testing.T, seeds []string) {
	const rows, mark = 24, "held-up"
	other := serve(t, seeds)
	deleteRow := []*pb.Mutation{
		{Mutation: &pb.Mutation_DeleteFromColumn_{DeleteFromColumn: &pb.Mutation_DeleteFromColumn{FamilyName: "f", ColumnQualifier: []byte(mark)}}},
		{Mutation: &pb.Mutation_DeleteFromRow_{DeleteFromRow: &pb.Mutation_DeleteFromRow{}}},
	}
	for _, name := range []string{"plain-same", "plain-other", "conditional-same", "conditional-other"} {
		t.Run(name, func(t *testing.T) {
			held, release := make(chan struct{}), make(chan struct{})
			hold, letGo := sync.OnceFunc(func() { close(held) }), sync.OnceFunc(func() { close(release) })
			gateway := serveOver(t, hookedNetwork{before: func(p []byte) {
				if bytes.Contains(p, []byte(mark)) {
					hold()
					<-release
				}
			}}, seeds)
			table := other.create(t, name)
			if fill(t, gateway.data.Open(name), "first"); strings.HasSuffix(name, "same") {
				table = gateway.data.Open(name)
			}
			outer := &holdingNetwork{method: "no call has this", thenMute: true}
			cutOff := dial(t, gateway.conn.Target(), grpc.WithContextDialer(outer.Dial))

			ctx, cancel := context.WithCancel(t.Context())
			var calls sync.WaitGroup
			var keys []string
			for i := range rows {
				keys = append(keys, fmt.Sprint("truck-", i))
				key := []byte(keys[i])
				calls.Go(func() {
					if strings.HasPrefix(name, "plain") {
						_, _ = cutOff.rawData.MutateRow(ctx, &pb.MutateRowRequest{TableName: fullName(name), RowKey: key, Mutations: deleteRow})
					} else {
						_, _ = cutOff.rawData.CheckAndMutateRow(ctx, &pb.CheckAndMutateRowRequest{TableName: fullName(name), RowKey: key, TrueMutations: deleteRow})
					}
				})
			}
			<-held
			time.Sleep(50 * time.Millisecond)
			outer.struck.Store(true)
			cancel()
			calls.Wait()
			time.AfterFunc(500*time.Millisecond, letGo) // The later writes may share a call with one that is held up.
			fill(t, table, keys...)
			letGo()
			time.Sleep(400 * time.Millisecond)
			for _, key := range keys {
				if len(must(table.ReadRow(t.Context(), key))(t)) == 0 {
					t.Errorf("a delete that was given up has taken %s", key)
				}
			}
		})
	}
}

// Each write to a busy row is refused and sent again. None may be applied twice, or be kept out by the others.
func TestABusyRowServesNearAndDistantCallersWhileOthersAreCutOff(t *testing.T) {
	u, key := serveCluster(t), []byte("busy")
	u.create(t, "t")
	var increments atomic.Int64
	increment := func(ctx context.Context, u *user, by int64) (int64, error) {
		reply, err := u.rawData.ReadModifyWriteRow(ctx, &pb.ReadModifyWriteRowRequest{TableName: fullName("t"), RowKey: key, Rules: []*pb.ReadModifyWriteRule{
			{FamilyName: "f", ColumnQualifier: []byte("n"), Rule: &pb.ReadModifyWriteRule_IncrementAmount{IncrementAmount: by}},
		}})
		if err != nil {
			return 0, err
		}
		increments.Add(by)
		return int64(binary.BigEndian.Uint64(reply.Row.Families[0].Columns[0].Cells[0].Value)), nil
	}
	write := func(ctx context.Context, u *user, plain bool) error {
		if !plain {
			return errorOf(increment(ctx, u, 1))
		}
		return errorOf(u.rawData.MutateRow(ctx, &pb.MutateRowRequest{TableName: fullName("t"), RowKey: key, Mutations: []*pb.Mutation{
			{Mutation: &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: "f", ColumnQualifier: []byte("q"), TimestampMicros: 1000}}},
		}}))
	}
	mustWrite := func(u *user, plain bool) {
		err := write(t.Context(), u, plain)
		if notApplied(err) && strings.Contains(err.Error(), "stood still") { // On a starved machine.
			return
		} else if err != nil {
			t.Error(err)
		}
	}

	busy, stop := context.WithCancel(t.Context())
	var near, distant sync.WaitGroup
	for i := range 16 {
		near.Go(func() {
			for busy.Err() == nil {
				mustWrite(u, i%4 != 0)
			}
		})
	}
	for i := range 2 {
		slow := dial(t, u.conn.Target(), grpc.WithContextDialer(hookedNetwork{before: func([]byte) { time.Sleep(150 * time.Millisecond) }}.Dial))
		distant.Go(func() { mustWrite(slow, i == 0) })
	}
	for range 5 {
		network := &holdingNetwork{method: "no call has this", thenMute: true}
		cutOff := dial(t, u.conn.Target(), grpc.WithContextDialer(network.Dial))
		for range 4 {
			near.Go(func() {
				for busy.Err() == nil {
					_ = write(busy, cutOff, true)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		network.struck.Store(true)
	}
	distant.Wait()
	stop()
	near.Wait()
	if got := must(increment(t.Context(), u, 0))(t); got != increments.Load() {
		t.Errorf("the counter is %d after %d increments", got, increments.Load())
	}
}

// Those that waited for places filled the server's room for updates, and kept out the owners of the places.
func TestBugManyCallersThatIncrementOneRowKeepEachOtherOut(t *testing.T) {
	const each = 2
	callers := 1500
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		callers = 150 // With the detector, a busy machine has no time for more before their deadline.
	}
	u := serveCluster(t)
	table, increment := u.create(t, "t"), google.NewReadModifyWrite()
	increment.Increment("f", "n", 1)
	var done atomic.Uint64
	testkit.Check(t, parallel.Times(t.Context(), callers, callers, func(ctx context.Context, _ int) error {
		for range each {
			_, err := table.ApplyReadModifyWrite(ctx, "busy", increment)
			if err == nil {
				done.Add(1)
			} else if !strings.Contains(err.Error(), "stood still") { // On a starved machine.
				return err
			}
		}
		return nil
	}))
	if got := binary.BigEndian.Uint64(must(table.ReadRow(t.Context(), "busy"))(t)["f"][0].Value); got != done.Load() {
		t.Errorf("the counter is %d after %d increments", got, done.Load())
	}
}

// B40. The backup would have been deleted four weeks early.
func TestBugAnExpiryThatWasGivenUpBeforeItReachedAGatewayUndoesALaterOne(t *testing.T) {
	u, now := serveCluster(t), time.Now()
	u.create(t, "t")
	const backup = "projects/p/instances/i/clusters/c/backups/truck-7"
	must(u.native.CreateBackup(t.Context(), &wire.CreateBackupRequest{Name: "truck-7", Table: "t"}))(t)
	keep := func(ctx context.Context, u *user, length time.Duration) error {
		return errorOf(u.rawAdmin.UpdateBackup(ctx, &adminpb.UpdateBackupRequest{
			Backup:     &adminpb.Backup{Name: backup, ExpireTime: timestamppb.New(now.Add(length))},
			UpdateMask: &fieldmaskpb.FieldMask{Paths: []string{"expire_time"}},
		}))
	}
	givenUpAndThenDelivered(t, u,
		func(ctx context.Context, u *user) error { return keep(ctx, u, 24*time.Hour) },
		func() { testkit.Check(t, keep(t.Context(), u, 700*time.Hour)) })
	got := must(u.rawAdmin.GetBackup(t.Context(), &adminpb.GetBackupRequest{Name: backup}))(t)
	if left := got.ExpireTime.AsTime().Sub(now); left < 699*time.Hour {
		t.Errorf("the backup expires in %v", left)
	}
}

// B40. The drop has passed its first ping, and waits for a master that is silent.
func TestBugADropOfATableOrAFamilyOutlivesAnUnheardCancellation(t *testing.T) {
	t.Parallel()
	dropsGivenUpUnheard(t, map[string]string{"table": string(late.Ask), "family": string(late.Ask)})
}

// B40. The drop has passed its last ping, and is held up for less than an attempt lasts.
func TestBugADropOfATableOrAFamilyOnItsWayTakesALaterWrite(t *testing.T) {
	t.Parallel()
	dropsGivenUpUnheard(t, map[string]string{"table": string(wire.DropTable), "family": string(wire.AlterTable)})
}

// dropsGivenUpUnheard holds up one of the gateway's calls for each kind of drop, while its caller gives up and writes a row.
func dropsGivenUpUnheard(t *testing.T, heldAt map[string]string) {
	seeds := clustertest.Start(t, clustertest.Options{}).Seeds()
	prompt := serve(t, seeds)
	for name, drop := range map[string]func(context.Context, *user) error{
		"table": func(ctx context.Context, u *user) error {
			return errorOf(u.rawAdmin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: fullName("table")}))
		},
		"family": func(ctx context.Context, u *user) error {
			return errorOf(u.rawAdmin.ModifyColumnFamilies(ctx, &adminpb.ModifyColumnFamiliesRequest{
				Name: fullName("family"), Modifications: []*adminpb.ModifyColumnFamiliesRequest_Modification{
					{Id: "f", Mod: &adminpb.ModifyColumnFamiliesRequest_Modification_Drop{Drop: true}},
				},
			}))
		},
	} {
		table := prompt.create(t, name)
		inner := &holdingNetwork{method: heldAt[name], held: make(chan struct{}), release: make(chan struct{})}
		outer := &holdingNetwork{method: "no call has this", thenMute: true}
		cutOff := dial(t, serveOver(t, inner, seeds).conn.Target(), grpc.WithContextDialer(outer.Dial))
		ctx, cancel := context.WithCancel(t.Context())
		go func() { <-inner.held; outer.struck.Store(true); cancel() }()
		wantCode(t, "the call that was given up", drop(ctx, cutOff), codes.Canceled)
		fill(t, table, "a")
		close(inner.release)
		time.Sleep(500 * time.Millisecond)
		if row, err := table.ReadRow(t.Context(), "a"); len(row["f"]) == 0 {
			t.Errorf("the drop of the %s has taken a later write (%v)", name, err)
		}
	}
}

// B125. Each distant caller keeps its place for a round trip, and a near one waits for them all.
func TestBugDistantCallersOfAGatewayHoldUpANearWriterOfTheirRow(t *testing.T) {
	t.Parallel()
	u := serveCluster(t)
	u.create(t, "t")
	put := &pb.MutateRowRequest{TableName: fullName("t"), RowKey: []byte("busy"), Mutations: []*pb.Mutation{rawSet("f", 1000)}}
	busy, stop := context.WithTimeout(t.Context(), 8*time.Second)
	defer stop()
	var distant sync.WaitGroup
	defer distant.Wait()
	slow := grpc.WithContextDialer(hookedNetwork{before: func([]byte) { time.Sleep(700 * time.Millisecond) }}.Dial)
	for i := range 16 {
		far := must(grpc.NewClient(u.conn.Target(), slow, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		distant.Go(func() {
			defer func() { _ = far.Close() }()
			for time.Sleep(time.Duration(i) * 90 * time.Millisecond); busy.Err() == nil; {
				_, _ = pb.NewBigtableClient(far).MutateRow(busy, put)
			}
		})
	}
	for busy.Err() == nil {
		began := time.Now()
		if _, err := u.rawData.MutateRow(t.Context(), put); err != nil {
			t.Fatalf("a near write failed: %v", err)
		}
		if took := time.Since(began); took > time.Second {
			testkit.KnownBug(t, 125)("a near write took %v", took)
			stop()
		}
	}
}

// B133. Calls are cancelled faster than the gateway reads unanswered ones, so all that follows on their connection waits ever longer.
func TestBugManyCancellationsStopTheirConnection(t *testing.T) {
	u := serveCluster(t)
	table, increment := u.create(t, "t"), google.NewReadModifyWrite()
	increment.Increment("f", "n", 1)
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer func() { stop(); callers.Wait() }()
	for range 400 / shrink {
		callers.Go(func() {
			for ctx.Err() == nil {
				call, cancel := context.WithCancel(ctx)
				time.AfterFunc(testkit.N(200*time.Millisecond), cancel)
				_, _ = table.ApplyReadModifyWrite(call, "busy", increment)
			}
		})
	}
	time.Sleep(time.Second)
	read, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := dial(t, u.conn.Target()).data.Open("t").ReadRow(read, "other"); err != nil {
		t.Errorf("a read on another connection: %v", err)
	}
	if _, err := table.ReadRow(read, "other"); err != nil {
		t.Errorf("a read on the same connection: %v", err)
	}
}
