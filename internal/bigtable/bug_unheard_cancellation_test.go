package bigtable

import (
	"context"
	"errors"
	"net"
	"reflect"
	"sync"
	"testing"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/terntables/tern/internal/clustertest"
	"github.com/terntables/tern/internal/late"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/testkit"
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

// What is left of that. The write has passed its last ping, and waits for a server that is silent.
func TestBugAWriteThatWaitsForASilentServerOutlivesAnUnheardCancellation(t *testing.T) {
	if testkit.KnownBug(t, 40) {
		return
	}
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
