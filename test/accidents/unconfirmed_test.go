package accidents

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/terntables/tern/internal/meta/timeline"
)

// Two old masters elect each other while no storage node is up to refuse them, and lose power before they can undo that.
func TestOldMastersAreStoppedBeforeTheyAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.snapshot("master1")
	c.crash("master2")
	c.wait(8 * time.Second)
	c.fill("u")
	c.wait(10 * time.Second)
	c.powerCut()
	c.rollBack("master1")
	c.supervise(4*time.Second, "master1", "master2")
	c.powerCut()
	c.start("master3", "master1", "master2")
	c.mustSurvive()
}

// After a power cut the masters wait for the storage nodes. One hangs. The other two restart during the vote,
// and go on. The first then wakes. Earlier versions had forgotten entries of its log by then (B17).
func TestAMasterHangsWhileTheOthersUndoTheirStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	restartMastersTogether(c)
	c.wait(3 * time.Second)
	c.signal(syscall.SIGSTOP, "master3")
	c.crash("master1", "master2")
	c.without("master3")
	c.useMasters("master1", "master2")
	c.mustServe()
	c.fill("u")

	c.signal(syscall.SIGCONT, "master3")
	c.members = append(c.members, "master3")
	c.must("catching up", c.within(timeout, func() error {
		c.start(threeMasters...)
		return sameHistory(c, timeline.Confirmed)
	}))
	c.crash("master1")
	c.without("master1")
	c.useMasters("master2", "master3")
	c.mustSurvive()
}

// restartMastersTogether cuts the power, and brings the three masters to one proposed timeline. A master that joins
// seconds after the other two rightly stops its etcd, and waits for the storage nodes. That is another case, so it begins again.
func restartMastersTogether(c *cluster) {
	const attempts = 3
	leftOut := func() int {
		return strings.Count(c.log("master1")+c.log("master2")+c.log("master3"), "have not confirmed that the other masters' records")
	}
	for range attempts {
		c.powerCut()
		before := leftOut()
		startFromOwnData(c, threeMasters...)
		c.must("proposing a timeline", c.within(timeout, func() error {
			if leftOut() > before {
				return nil
			}
			return sameHistory(c, timeline.Proposed)
		}))
		if leftOut() == before {
			return
		}
	}
	c.t.Fatalf("a master was left out in each of %d attempts", attempts)
}

// startFromOwnData has every master start etcd before any two can form a quorum. One that
// found a quorum would leave its own data alone, and wait for the storage nodes to confirm the others'.
func startFromOwnData(c *cluster, masters ...string) {
	for _, master := range masters {
		c.start(master)
		c.useMasters(master)
		mustSay(c, "etcd has no quorum", "status", "--timeout", "1s")
		c.signal(syscall.SIGSTOP, master)
	}
	c.signal(syscall.SIGCONT, masters...)
	c.useMasters(masters...)
}

// sameHistory asks each member of etcd for its own copy of the record of timelines, of which the last must be in some state.
func sameHistory(c *cluster, state timeline.State) error {
	copies := map[string]bool{}
	for _, master := range threeMasters {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{c.addr(master, "--etcd-listen")}, Logger: zap.NewNop()})
		c.must("dialing etcd", err)
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		reply, err := client.Get(ctx, "/tern/cluster/history", clientv3.WithSerializable())
		cancel()
		_ = client.Close()
		if err != nil {
			return fmt.Errorf("asking %s: %w", master, err)
		}
		if len(reply.Kvs) == 0 || !strings.Contains(string(reply.Kvs[0].Value), fmt.Sprintf(`"State":%q`, state)) {
			return fmt.Errorf("%s has no %s timeline: %v", master, state, reply.Kvs)
		}
		copies[fmt.Sprint(reply.Kvs)] = true
	}
	if len(copies) > 1 {
		return fmt.Errorf("the members differ: %v", copies)
	}
	return nil
}
