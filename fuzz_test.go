package tern_test

import (
	"context"
	"maps"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// pipes is a network with one node, which is at every address.
type pipes struct {
	net.Listener // Only for the methods that nobody calls.
	incoming     chan net.Conn
	ctx          context.Context
}

func (p pipes) Listen(string) (net.Listener, error) { return p, nil }
func (p pipes) Close() error                        { return nil }

func (p pipes) Dial(ctx context.Context, _ string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.incoming <- far:
		return near, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.incoming:
		return c, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

// FuzzAnswers has a node answer one kind of call with any bytes. The client must
// neither panic nor outlast its deadline.
func FuzzAnswers(f *testing.F) {
	key := []byte("k")
	put := cell.Cell{Row: key, Family: []byte("f"), Value: make([]byte, 8), Kind: cell.Put}
	where := wire.Location{Table: 2, Epoch: 1, Owner: wire.Owner{Addr: "node"}}
	left, right := where, where
	left.Range.End, right.Range.Start = []byte("m"), []byte("m")
	table := schema.Table{ID: 2, Name: "t"}
	cells := blocktest.Block([]cell.Cell{put, put, put}).Encode(nil, block.Raw)
	sound := map[string]any{
		string(wire.GetDirectory): wire.Directory{Catalog: []wire.Location{where}, Leader: "node"}, string(wire.Describe): table,
		string(wire.Locate): wire.LocateReply{Tablets: []wire.Location{left, right}}, string(wire.ListTables): []schema.Table{table},
		string(wire.Write):  wire.WriteReply{Failures: []wire.Failure{{Entries: []int{0}, Error: errs.New(errs.Invalid, "no")}}},
		string(wire.Modify): wire.ModifyReply{Cells: []cell.Cell{put}}, string(wire.CheckAndMutate): wire.CheckAndMutateReply{Matched: true},
		string(wire.Read): wire.Chunk{Parts: []wire.Part{{Block: cells, To: 1}, {From: 2, To: 3}}, Last: true, Rest: &keys.Range{Start: []byte("y"), End: []byte("z")}},
	}
	for _, method := range slices.Sorted(maps.Keys(sound)) {
		f.Add(method, codec.Marshal(sound[method]))
	}
	f.Fuzz(func(t *testing.T, fuzzed string, answer []byte) {
		synctest.Test(t, func(t *testing.T) {
			var node rpc.Server
			for method, reply := range sound {
				rpc.Stream[any](method).Handle(&node, func(_ context.Context, _ *any, peer *rpc.Peer) error {
					time.Sleep(10 * time.Millisecond) // Or a client that is sent round in circles would stop the clock.
					if peer.SendLast(codec.Marshal(reply)); method == fuzzed {
						peer.SendLast(answer)
					}
					return nil
				})
			}
			defer time.Sleep(time.Minute) // For look-ups that belong to no caller.
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			network := pipes{incoming: make(chan net.Conn), ctx: ctx}
			go node.Serve(ctx, network)
			c, err := tern.Connect(rpc.WithNetwork(ctx, network), "node")
			if err != nil {
				return
			}
			defer c.Close()
			_, _ = c.ListTables(ctx)
			_ = c.Table("t").Apply(ctx, key, tern.Put("f", nil, 0, nil))
			_, _ = c.Table("t").Increment(ctx, key, "f", nil, 1)
			_, _ = c.Table("t").CheckAndMutate(ctx, key, tern.Filter{}, []tern.Mutation{tern.DeleteFamily("f")}, nil)
			_, _ = c.Table("t").Get(ctx, key)
			for row, err := range c.Table("t").Scan(ctx, tern.All()) {
				if err == nil {
					row.Clone()
				}
			}
		})
	})
}
