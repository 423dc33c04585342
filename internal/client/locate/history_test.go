package locate

import (
	"context"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// A client reads a new row, and at once reads from many idle servers. A copy that lacks only that row must not pass for the original.
func TestBugReadsOfIdleServersCrowdOutWhatAClientHasSeen(t *testing.T) {
	d := NewDirectory(nil, nil)
	fresh := wire.LogMark{Writer: 1, Position: 2}
	d.Read(fresh)
	for idle := range ids.Incarnation(1000) {
		d.Read(wire.LogMark{Writer: 2 + idle, Position: 1})
	}
	if !slices.Contains(d.marks.list(), fresh) {
		t.Errorf("it would ask a copy only for %v", d.marks.list())
	}
}

func TestAClientForgetsOnlyTheServersThatItHasNotHeardForLongest(t *testing.T) {
	var marks logMarks
	marks.add(wire.LogMark{Writer: 1, Position: 9})
	for restart := range ids.Incarnation(wire.MaxLogMarks + 10) {
		marks.add(wire.LogMark{Writer: 2 + restart, Position: 1})
		marks.add(wire.LogMark{Writer: 1, Position: 8}) // Answers can overtake one another.
	}
	list := marks.list()
	if len(list) != wire.MaxLogMarks || list[0] != (wire.LogMark{Writer: 1, Position: 9}) || list[1].Writer != 13 {
		t.Errorf("it has %d marks, which begin with %v", len(list), list[:2])
	}
}

// B33: a call that passed CheckWrites in the old timeline must not be sent in the new one until that is checked.
func TestNoRowIsSentInATimelineThatIsNotChecked(t *testing.T) {
	listener, err := rpc.TCP{}.Listen("127.0.0.1:0")
	testkit.Check(t, err)
	var node rpc.Server
	seen := wire.Seen{Timeline: 2, Revision: 1}
	wire.CheckHistory.Handle(&node, func(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error) {
		return &wire.HistoryReply{Seen: seen, Continues: true}, nil
	})
	wire.Modify.Handle(&node, func(context.Context, *wire.ModifyRequest) (*wire.ModifyReply, error) {
		return new(wire.ModifyReply), nil
	})
	go node.Serve(t.Context(), listener)
	addr, pool := listener.Addr().String(), rpc.NewPool(rpc.TCP{})
	defer pool.Close()
	d := NewDirectory(pool, []string{addr})
	d.enter(0, seen, new(wire.HistoryRequest))
	if _, err := wire.Modify.Call(t.Context(), pool, addr, new(wire.ModifyRequest)); err == nil {
		t.Error("it was sent before the check")
	}
	testkit.Check(t, d.CheckWrites(t.Context()))
	_, err = wire.Modify.Call(t.Context(), pool, addr, new(wire.ModifyRequest))
	testkit.Check(t, err)
}
