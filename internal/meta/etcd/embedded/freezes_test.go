package embedded

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdlease "go.etcd.io/etcd/server/v3/lease"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
)

// B988. A lone member has nobody to hand over to. Its database is locked here, which holds up every answer as a hanging disk does.
func TestALeaseDoesNotRunWhileTheLeaderCannotAnswer(t *testing.T) {
	t.Parallel()
	const length = 3 * time.Second
	ctx, config := t.Context(), loneConfig(t)
	member, err := StartMember(ctx, config)
	must(t, err)
	defer member.Close()
	store, err := etcd.Dial([]string{config.ListenClient}, nil)
	must(t, err)
	defer store.Close()
	lease, err := store.Grant(ctx, length)
	must(t, err)

	server := member.etcd.Server
	database := server.Backend().BatchTx()
	database.LockOutsideApply()
	go func() { _, _ = server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("/key")}) }()
	for server.AppliedIndex() == server.CommittedIndex() {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(length + time.Second)
	database.Unlock()
	time.Sleep(2 * readEvery) // The leader looks at the lease before it is renewed.
	renewed := time.Now()
	if _, err := server.LeaseRenew(ctx, etcdlease.LeaseID(lease)); err != nil {
		t.Fatalf("the lease has not outlasted the hang: %v", err)
	}

	for ; time.Since(renewed) < time.Minute; time.Sleep(50 * time.Millisecond) {
		if all, err := server.LeaseLeases(ctx, nil); err == nil && len(all.Leases) == 0 {
			if lasted := time.Since(renewed); lasted < length {
				t.Errorf("a lease of %v has ended after %v", length, lasted)
			}
			return
		}
	}
	t.Fatal("the lease is never revoked")
}

func TestOnlyTimeInWhichTheLeaderAnsweredCountsAgainstALease(t *testing.T) {
	const length, s = 5 * time.Second, time.Second
	for name, c := range map[string]struct {
		length        time.Duration
		pause, pauses time.Duration // The first reads after the renewal are so far apart, for so long.
		want          time.Duration
	}{
		"calm":         {length, 0, 0, length - readEvery},
		"frozen":       {length, time.Hour, time.Hour, time.Hour + length - 2*readEvery},
		"starved":      {length, s, time.Hour, 19 * s},
		"a long lease": {time.Hour, 0, 0, time.Minute}, // etcd's own count says whether the hour is over.
	} {
		var answered reads
		renewed := time.Unix(1e9, 0)
		for i := range 2 * mostReads {
			answered = answered.with(renewed.Add(time.Duration(i-2*mostReads) * readEvery))
		}
		var age time.Duration
		for ; !answered.outlast(renewed, c.length); answered = answered.with(renewed.Add(age)) {
			if age < c.pauses {
				age += c.pause
			} else {
				age += readEvery
			}
		}
		if age != c.want || len(answered) != mostReads {
			t.Errorf("%s: it ends after %v, not %v, with %d reads kept", name, age, c.want, len(answered))
		}
	}
}

// startThree returns the members of a new etcd.
func startThree(t *testing.T) []*Member {
	configs, peers := make([]MemberConfig, 3), map[string]string{}
	for i := range configs {
		c := MemberConfig{Name: fmt.Sprint("m", i), Dir: t.TempDir() + "/etcd", ListenClient: testkit.Addr(t), ListenPeer: testkit.Addr(t), Peers: peers, Founding: now}
		c.AdvertiseClient, c.Log, c.Rejoining = c.ListenClient, slog.New(slog.DiscardHandler), func(context.Context, kv.Store) error { return nil }
		configs[i], peers[c.Name] = c, c.ListenPeer
	}
	members := make([]*Member, len(configs))
	t.Cleanup(func() {
		for _, m := range slices.DeleteFunc(members, func(m *Member) bool { return m == nil }) {
			m.etcd.Server.HardStop() // Or else the last would wait to hand over the leadership.
			m.Close()
		}
	})
	must(t, parallel.Times(t.Context(), len(configs), len(configs), func(ctx context.Context, i int) (err error) {
		members[i], err = StartMember(ctx, configs[i])
		return err
	}))
	return members
}

// B920. Its database cannot be written, while its Raft runs on. The renewals that the others pass on to it then wait.
func TestALeaderWhoseDiskHangsHandsOver(t *testing.T) {
	t.Parallel()
	members, leader := startThree(t), -1
	for ; leader < 0; time.Sleep(50 * time.Millisecond) {
		leader = slices.IndexFunc(members, func(m *Member) bool { return m.etcd.Server.Leader() == m.etcd.Server.MemberID() })
	}
	stuck, other := members[leader].etcd.Server, members[(leader+1)%len(members)].etcd.Server
	database := stuck.Backend().BatchTx()
	database.LockOutsideApply()
	defer database.Unlock()
	_, _ = other.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("/key")}) // It fails only if the leader has changed.
	for since := time.Now(); other.Leader() == stuck.MemberID(); time.Sleep(50 * time.Millisecond) {
		if time.Since(since) > time.Minute {
			t.Fatal("the leader has stayed")
		}
	}
}
