package node

import (
	"cmp"
	"context"
	"errors"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/continuity"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// answerCalls has a master answer `tern init` from now on. Other callers are told why it does not serve, until it does.
func (m *masterNode) answerCalls(ctx context.Context) {
	m.keyring.ExplainStart(m.waitSummary)
	withoutStores := m.callsWithoutStores()
	calls := &rpc.Server{Next: func() (*rpc.Server, error) {
		if m.stalled() { // Also if it has served: a storage node or another master may have proposed the timeline.
			return withoutStores, nil
		}
		if serving := m.serving.Load(); serving != nil && m.follower.Load().Refused() == nil {
			return serving, nil
		}
		return nil, m.notServing()
	}}
	m.init.Register(calls)
	m.background(func(untilClose context.Context) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(untilClose, cancel)()
		calls.Serve(ctx, m.listener)
	})
}

func (m *masterNode) notServing() error {
	why := errors.New("it is starting")
	if follower := m.follower.Load(); follower != nil {
		why = cmp.Or(follower.Waiting(), why)
	} else if waiting := m.waiting.Load(); waiting != nil {
		why = *waiting
	}
	return errs.New(errs.NotServing, "%s does not serve yet: %w", m.Name, why)
}

// waitSummary is notServing for callers whose tokens cannot be checked. It names no node, path or address.
func (m *masterNode) waitSummary() string {
	follower, waiting := m.follower.Load(), m.waiting.Load()
	switch {
	case follower != nil && follower.Refused() != nil:
		return "a storage node has refused this master's records"
	case follower != nil && errors.Is(follower.Waiting(), continuity.ErrMayBeACopy):
		return "this cluster may be a copy of another: if it is meant to serve, run 'tern confirm-recovery' with --certs"
	case follower != nil && follower.Stalled():
		return "storage nodes in most failure domains must confirm this master's records: start them, or run 'tern forget-store' with --certs"
	case follower == nil && waiting != nil:
		return "this master waits, since " + embedded.Summary(*waiting)
	}
	return "it is starting"
}

// callsWithoutStores lets a person end the wait for storage nodes with `tern forget-store` or `forget-disk`, and that of a copy with `tern confirm-recovery`.
// No master leads, so each names itself.
func (m *masterNode) callsWithoutStores() *rpc.Server {
	calls := &rpc.Server{Next: func() (*rpc.Server, error) { return nil, m.notServing() }}
	wire.GetDirectory.Handle(calls, func(context.Context, *rpc.None) (*wire.Directory, error) {
		return &wire.Directory{Leader: m.addr}, nil
	})
	wire.ForgetStore.Handle(calls, func(ctx context.Context, store *wire.NodeName) (*rpc.None, error) {
		return nil, m.follower.Load().ForgetStore(ctx, store.Name, func(addr string) bool { return listens(ctx, addr) })
	})
	wire.ForgetDisk.Handle(calls, func(ctx context.Context, store *wire.NodeName) (*rpc.None, error) {
		return nil, m.follower.Load().ForgetDisk(ctx, store.Name, func(addr string) bool { return listens(ctx, addr) })
	})
	wire.ConfirmRecovery.Handle(calls, func(ctx context.Context, _ *rpc.None) (*rpc.None, error) {
		err := m.follower.Load().ConfirmCopy(ctx)
		if errs.Is(err, errs.NotServing) {
			err = m.notServing()
		}
		return nil, err
	})
	return calls
}
