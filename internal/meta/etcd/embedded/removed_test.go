package embedded

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
)

func TestAMemberThatHasBeenRemovedRefusesToSayHowItIs(t *testing.T) {
	t.Parallel()
	client, peer := testkit.Addr(t), testkit.Addr(t)
	member, err := StartMember(t.Context(), MemberConfig{
		Name: "m", Dir: t.TempDir(), ListenClient: client, AdvertiseClient: client, ListenPeer: peer, Peers: map[string]string{"m": peer}, Founding: now,
	})
	must(t, err)
	defer member.Close()
	store, err := etcd.Dial([]string{client}, nil)
	must(t, err)
	defer store.Close()

	server := member.etcd.Server
	server.Cluster().(*membership.RaftCluster).RemoveMember(server.MemberID(), membership.ApplyBoth)
	_, err = etcdserverpb.NewMaintenanceClient(store.Raw().ActiveConnection()).Status(t.Context(), new(etcdserverpb.StatusRequest))
	if err == nil || !strings.Contains(err.Error(), "has been removed") {
		t.Errorf("got %v", err)
	}
}

// B141: the first member has rejoined since the copies were made. The third hung through the restore, and has that one's old ID down as removed.
func TestBugAMemberThatHungStopsARestoredOne(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, cut := trioWithALooseCable(t, 0)
	c.stop(0, 1, 2)
	for _, config := range c.configs[:2] {
		must(t, offline.CopyFolder(config.Dir, config.Dir+".copy"))
	}
	c.start(1, 2)
	must(t, c.members[2].Confirm())
	must(t, os.RemoveAll(c.configs[0].Dir))
	c.configs[0].Founding = nil
	c.start(0)
	c.write(2, 1)
	cut(true)
	c.stop(0, 1)
	for _, config := range c.configs[:2] {
		must(t, errors.Join(os.RemoveAll(config.Dir), os.Rename(config.Dir+".copy", config.Dir)))
	}
	c.start(0, 1)
	c.write(0, 50)
	cut(false)
	select {
	case <-c.members[0].Stopped():
		t.Fatal("the third member has stopped the first, which the second needs for a quorum")
	case <-time.After(5 * time.Second):
	}
	c.write(0, 1)
}
