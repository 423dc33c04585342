package etcd_test

import (
	"context"
	"net"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
)

// mockMember tells its status at once, as a real one does. A read needs its peers.
type mockMember struct {
	etcdserverpb.UnimplementedMaintenanceServer
	etcdserverpb.UnimplementedKVServer
	id       uint64
	slowLink bool
}

func (m *mockMember) Status(context.Context, *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	return &etcdserverpb.StatusResponse{Header: &etcdserverpb.ResponseHeader{ClusterId: 1, MemberId: m.id}}, nil
}

func (m *mockMember) Range(ctx context.Context, _ *etcdserverpb.RangeRequest) (_ *etcdserverpb.RangeResponse, err error) {
	if m.slowLink {
		err = backoff.Sleep(ctx, 4*etcd.SlowAfter)
	}
	return &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{ClusterId: 1, MemberId: m.id}}, err
}

func (m *mockMember) serve(t *testing.T) (addr string) {
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", testkit.Addr(t))
	testkit.Check(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterMaintenanceServer(server, m)
	etcdserverpb.RegisterKVServer(server, m)
	t.Cleanup(server.Stop)
	go func() { _ = server.Serve(l) }()
	return l.Addr().String()
}

func TestBugAMemberThatIsSlowTowardsItsPeersStaysInUse(t *testing.T) {
	t.Parallel()
	quick, slow := (&mockMember{id: 1}).serve(t), (&mockMember{id: 2, slowLink: true}).serve(t)
	both := []string{quick, slow}
	client, err := etcd.Dial(both, nil)
	testkit.Check(t, err)
	defer client.Close()
	if slices.Contains(client.RollCall(t.Context(), both, both), slow) {
		testkit.KnownBug(t, 568)("calls still go to a member whose reads take %v", 4*etcd.SlowAfter)
	}
}
