package embedded

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
)

// This fails if a new version of etcd rewords the line, or renames the function, that leaseGuard looks for.
func TestAMemberInDoubtThatItLeadsRevokesNoLease(t *testing.T) {
	t.Parallel()
	ctx, client, peer := t.Context(), testkit.Addr(t), testkit.Addr(t)
	member, err := StartMember(ctx, MemberConfig{
		Name: "m", Dir: t.TempDir(), ListenClient: client, AdvertiseClient: client, ListenPeer: peer, Peers: map[string]string{"m": peer}, Founding: now,
	})
	must(t, err)
	defer member.Close()
	store, err := etcd.Dial([]string{client}, nil)
	must(t, err)
	defer store.Close()
	held := func() bool {
		entry, err := store.Get(ctx, "/key")
		must(t, err)
		return entry.Revision != 0
	}

	server := member.server.Swap(nil)
	// On a starved machine etcd may make its own check, and pass it.
	for attempt := 0; !held(); attempt++ {
		if attempt == 5 {
			t.Fatal("leases are revoked all the same")
		}
		lease, err := store.Grant(ctx, time.Second)
		must(t, err)
		if _, err = store.Txn(ctx, nil, kv.Op{Key: "/key", Value: []byte("v"), Lease: lease}); err == nil {
			time.Sleep(2500 * time.Millisecond)
		}
	}
	lease, err := store.Grant(ctx, time.Minute)
	must(t, err)
	must(t, store.Renew(ctx, lease))

	member.server.Store(server)
	for since := time.Now(); held(); time.Sleep(50 * time.Millisecond) {
		if time.Since(since) > time.Minute {
			t.Fatal("the lease is never revoked")
		}
	}
}

// A process cannot freeze part of itself, so here it is the members' pulses that stand still.
func TestALeaderThatHasStoodStillHandsOver(t *testing.T) {
	t.Parallel()
	configs, peers := make([]MemberConfig, 3), map[string]string{}
	for i := range configs {
		c := MemberConfig{Name: fmt.Sprint("m", i), Dir: t.TempDir() + "/etcd", ListenClient: testkit.Addr(t), ListenPeer: testkit.Addr(t), Peers: peers, Founding: now}
		c.AdvertiseClient, c.Log, c.Rejoining = c.ListenClient, slog.New(slog.DiscardHandler), func(context.Context, kv.Store) error { return nil }
		configs[i], peers[c.Name] = c, c.ListenPeer
	}
	members := make([]*Member, len(configs))
	defer func() {
		for _, m := range slices.DeleteFunc(members, func(m *Member) bool { return m == nil }) {
			m.etcd.Server.HardStop() // Or else the last would wait to hand over the leadership.
			m.Close()
		}
	}()
	must(t, parallel.Times(t.Context(), len(configs), len(configs), func(ctx context.Context, i int) (err error) {
		members[i], err = StartMember(ctx, configs[i])
		return err
	}))

	server := members[0].etcd.Server
	first := server.Term()
	for _, m := range members {
		go m.handOverAfterFreezes(frozenFor + pulseEvery)
	}
	for since := time.Now(); server.Term() == first; time.Sleep(50 * time.Millisecond) {
		if time.Since(since) > time.Minute {
			t.Fatal("the leader has stayed")
		}
	}
}
