package etcd_test

import (
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// B1095.
func TestBugAStrayMasterHasItsTurnAmongTheOthers(t *testing.T) {
	t.Parallel()
	start := func(token string, used bool) (addr string) {
		addr, peer := testkit.Addr(t), testkit.Addr(t)
		member, err := embedded.StartMember(t.Context(), embedded.MemberConfig{
			Name: "m", Dir: t.TempDir(), ListenClient: addr, AdvertiseClient: addr, ListenPeer: peer,
			Peers: map[string]string{"m": peer}, Founding: func() string { return token },
		})
		testkit.Check(t, err)
		t.Cleanup(member.Close)
		direct, err := etcd.Dial([]string{addr}, nil)
		testkit.Check(t, err)
		defer direct.Close()
		if used {
			_, err = direct.Txn(t.Context(), nil, kv.Op{Key: keyspace.StampKey, Value: []byte("v")})
			testkit.Check(t, err)
		}
		return addr
	}
	ours, theirs, stray, otherStray := start("ours", true), start("theirs", true), start("stray", false), start("other", false)
	for _, c := range []struct{ given, want []string }{
		{[]string{stray, ours}, []string{ours}},
		{[]string{stray, ours, theirs}, []string{ours, theirs}},
		{[]string{stray, otherStray}, []string{stray, otherStray}},
	} {
		client, err := etcd.Dial(c.given, nil)
		testkit.Check(t, err)
		defer client.Close()
		// On a busy machine, a roll call may pass over any member for its slowness.
		called := func() bool { return slices.Equal(client.RollCall(t.Context(), c.given, c.given), c.want) }
		for began := time.Now(); !slices.Equal(client.Raw().Endpoints(), c.want) || !called(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("given %v, the client uses %v, want %v", c.given, client.Raw().Endpoints(), c.want)
			}
			_, _ = client.Get(t.Context(), "/key") // It fails if its two requests reach different clusters.
		}
	}
}
