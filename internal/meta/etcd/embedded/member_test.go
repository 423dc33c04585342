package embedded

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
)

// B126: a member that has been removed stops by itself, without Member.Close, and must not close its database under the calls that have passed its gate.
func TestBugAMemberThatStopsByItselfPanicsInACall(t *testing.T) {
	config := loneConfig(t)
	member, err := StartMember(t.Context(), config)
	must(t, err)
	defer member.Close()
	store, err := etcd.Dial([]string{config.ListenClient}, nil)
	must(t, err)
	defer store.Close()
	_, err = store.Raw().Put(t.Context(), "key", "value")
	must(t, err)
	member.etcd.Server.Backend().ForceCommit() // Or the key would be read from memory.
	store.Require(kv.Requirement{Key: "key", Revision: 1})

	// The call passes the gate with its headers, and then waits for its request.
	conn, request := store.Raw().ActiveConnection(), &etcdserverpb.RangeRequest{Key: []byte("key")}
	call, err := conn.NewStream(t.Context(), new(grpc.StreamDesc), etcdserverpb.KV_Range_FullMethodName)
	must(t, err)
	_, err = etcdserverpb.NewKVClient(conn).Range(t.Context(), request) // It follows those headers.
	must(t, err)

	member.etcd.Server.HardStop()
	_ = call.SendMsg(request)
	if call.RecvMsg(new(etcdserverpb.RangeResponse)) == nil {
		t.Error("a member that has stopped answered a read")
	}
}

// etcd's client puts watches on one stream if it can, and a member checks a stream only when it opens.
func TestAnUncheckedWatchLetsNoOtherPastARequirement(t *testing.T) {
	config := loneConfig(t)
	member, err := StartMember(t.Context(), config)
	must(t, err)
	defer member.Close()
	store, err := etcd.Dial([]string{config.ListenClient}, nil)
	must(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	written, err := member.inProcess().Txn(ctx, nil, kv.Op{Key: "key", Value: []byte("value")})
	must(t, err)
	store.Require(kv.Requirement{Key: "absent", Voter: "store"})

	for range store.Watch(kv.Unchecked(ctx), "key", written-1) {
		go func() {
			for range store.Watch(ctx, "key", written-1) {
				cancel()
			}
		}()
		for member.TurnedAway(time.Time{}) == "" && backoff.Sleep(ctx, time.Millisecond) == nil {
		}
		break
	}
	if member.TurnedAway(time.Time{}) == "" {
		t.Error("the member has not refused the second watch, or the first has had no answer")
	}
}
