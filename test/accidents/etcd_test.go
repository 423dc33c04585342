package accidents

// These accidents are set up through etcd's own API.

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// withEtcd repeats a call to the etcd at master1's --etcd-listen until it succeeds.
func withEtcd(c *cluster, call func(context.Context, *clientv3.Client) error) {
	c.t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{c.addr("master1", "--etcd-listen")}, Logger: zap.NewNop()})
	c.must("dialling etcd", err)
	defer func() { _ = client.Close() }()
	c.must("a call to etcd", c.within(timeout, func() error { return call(c.ctx, client) }))
}

// startOutsideEtcd runs an etcd in this process, at the addresses that master1 would embed one at. Its folder is that of the node "etcd".
func startOutsideEtcd(c *cluster) (stop func()) {
	c.t.Helper()
	cfg := embed.NewConfig()
	cfg.Dir = c.dir("etcd")
	cfg.ListenClientUrls = []url.URL{{Scheme: "http", Host: c.addr("master1", "--etcd-listen")}}
	cfg.ListenPeerUrls = []url.URL{{Scheme: "http", Host: c.addr("master1", "--peer-listen")}}
	cfg.AdvertiseClientUrls = cfg.ListenClientUrls
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	server, err := embed.StartEtcd(cfg)
	c.must("starting etcd", err)
	stop = sync.OnceFunc(server.Close)
	c.t.Cleanup(stop)
	return stop
}

func clusterWithAnOutsideEtcd(t *testing.T) (*cluster, func()) {
	c := newRig(t, "")
	stopEtcd := startOutsideEtcd(c)
	c.members = slices.Concat([]string{"master1"}, threeStores, []string{"server1"})
	c.useMasters("master1")
	c.flags["master1"] = []string{"--etcd", c.addr("master1", "--etcd-listen")}
	c.start(c.members...)
	c.must("founding the cluster", c.within(timeout, func() error { return c.tern("init") }))
	c.must("starting the cluster", c.within(timeout, c.check))
	c.fill("t")
	return c, stopEtcd
}

// An outside etcd is restored from a snapshot, and its revision rises past the lost one before Tern
// starts. That is what `etcdutl snapshot restore --bump-revision` does, and so does any other user.
func TestOutsideEtcdRestoredWithAHigherRevision(t *testing.T) {
	t.Parallel()
	c, stopEtcd := clusterWithAnOutsideEtcd(t)
	stopEtcd()
	c.snapshot("etcd")

	stopEtcd = startOutsideEtcd(c) // The master has not restarted, so the snapshot has the timeline that goes on.
	c.restart("server1")
	c.mustServe()
	c.fill("u")
	c.wait(2 * time.Second)
	c.powerCut()
	stopEtcd()
	c.unmount("etcd")
	c.rollBack("etcd")

	stopEtcd = startOutsideEtcd(c)
	withEtcd(c, func(ctx context.Context, etcd *clientv3.Client) error {
		const farPastTheLostRevision = 1000
		for {
			put, err := etcd.Put(ctx, "/another-user", "")
			if err != nil || put.Header.Revision > farPastTheLostRevision {
				return err
			}
		}
	})
	c.supervise(26*time.Second, c.members...)
	c.mustNotAnswerWrongly()
	c.powerCut()
	stopEtcd()
	c.remount("etcd")
	startOutsideEtcd(c)
	c.mustSurvive()
}

// A fourth master dies after it has been added as a learner. Another master is then restarted, and must be a learner for a moment too.
func TestMasterDiesWhileItJoins(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	load := c.startLoad("load")
	withEtcd(c, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.MemberAddAsLearner(ctx, []string{"http://" + c.addr("master4", "--peer-listen")})
		return err
	})
	c.restart("master1")
	c.mustServeThroughEachMaster(threeMasters...)
	load.mustProgress()
	load.stop()
	c.mustSurvive()
}

func TestBugNoCommandSaysThatAnOutsideEtcdWasRefused(t *testing.T) {
	t.Parallel()
	c, stopEtcd := clusterWithAnOutsideEtcd(t)
	stopEtcd()
	c.snapshot("etcd")
	stopEtcd = startOutsideEtcd(c)
	c.restart("server1")
	c.mustServe()
	c.fill("u")
	c.wait(2 * time.Second)
	stopEtcd()
	c.unmount("etcd")
	c.rollBack("etcd")
	startOutsideEtcd(c)

	saysWhy := func() error {
		if said := fmt.Sprint(c.tern("status", "--timeout", "2s")); !strings.Contains(said, "refuses to serve from these records") {
			return errors.New(said)
		}
		return nil
	}
	c.must("asking the master that ran meanwhile", c.within(timeout, saysWhy))
	c.restart("master1")
	c.wait(3 * time.Second)
	c.must("asking one that has started since", c.within(timeout, saysWhy))
}
