package rpc

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc/access"
)

type tableRequest struct {
	Table ids.Table
	Waits bool
	Claim ids.Table `cbor:"-"` // For its head, unless it is zero.
}

func (r *tableRequest) Head() Head { return Head{Table: max(r.Table, r.Claim)} }

const ofTable = Method[tableRequest, None]("of-table")

// bearing is a listener whose callers all have one token.
type bearing struct {
	net.Listener
	token *access.Token
}

func (l bearing) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return bearer{c, l.token}, err
}

type bearer struct {
	net.Conn
	token *access.Token
}

func (bearer) OfNode() error           { return nil }
func (bearer) Admitted() bool          { return true }
func (b bearer) Caller() access.Caller { return access.Caller{Token: b.token} }

func (bearer) Authorize(ctx context.Context, _ string, _ any) (context.Context, error) {
	return ctx, nil
}

const tableRoom = 32

// serveTables returns a call of ofTable. One that Waits says so, and lasts until the test ends.
func serveTables(t *testing.T, gate *admit.Gate, token *access.Token, waiting chan<- bool) func(context.Context, tableRequest) error {
	var s Server
	ofTable.Handle(&s, func(ctx context.Context, r *tableRequest) (*None, error) {
		if admit.Of(ctx).Pause(); r.Waits {
			waiting <- true
			<-ctx.Done()
		}
		return nil, nil
	})
	s.Limit(tableRoom, "calls", string(ofTable))
	s.Admit(gate, admit.Read, string(ofTable))
	listener, err := TCP{}.Listen(testkit.Addr(t))
	testkit.Check(t, err)
	var running sync.WaitGroup
	running.Go(func() { s.Serve(t.Context(), bearing{listener, token}) })
	t.Cleanup(running.Wait)
	pool := NewPool(TCP{})
	t.Cleanup(pool.Close)
	return func(ctx context.Context, r tableRequest) error {
		_, err := ofTable.Call(ctx, pool, listener.Addr().String(), &r)
		return err
	}
}

func TestACallsFlowComesFromItsHeadAndItsToken(t *testing.T) {
	for _, c := range []struct{ token, ctx bool }{{false, false}, {true, false}, {false, true}} {
		gate, flows, ctx := admit.NewGate(1, nil), make(chan admit.Flow, 2), t.Context()
		gate.Burden = func(f admit.Flow, _ bool) { flows <- f }
		call := serveTables(t, gate, &access.Token{Name: "mine", Grants: access.Grants{Background: c.token}}, nil)
		if c.ctx {
			ctx = admit.Background(ctx)
		}
		testkit.Check(t, call(ctx, tableRequest{Table: 7}))
		if got := <-flows; got != (admit.Flow{Token: "mine", Table: 7, Background: c.token || c.ctx}) {
			t.Errorf("%+v: the flow is %+v", c, got)
		}
		if err := call(ctx, tableRequest{Table: 7, Claim: 8}); !errs.Is(err, errs.Invalid) {
			t.Errorf("a head that names another table gave %v", err)
		}
	}
}

func TestACrowdThatWaitsLeavesRoomForAnotherTable(t *testing.T) {
	waiting := make(chan bool, 2*tableRoom)
	call := serveTables(t, admit.NewGate(1, nil), nil, waiting)
	var refusal error
	for ended := make(chan error, 2*tableRoom); refusal == nil; {
		go func() { ended <- call(t.Context(), tableRequest{Table: 1, Waits: true}) }()
		select {
		case <-waiting:
		case refusal = <-ended:
		}
	}
	if e := errs.From(refusal); e.Kind != errs.Busy || e.Scope != errs.OfTable || e.RetryAfter <= 0 || e.RetryAfter > time.Second {
		t.Errorf("the crowd got %+v", e)
	}
	testkit.Check(t, call(t.Context(), tableRequest{Table: 2}))
}
