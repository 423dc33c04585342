package accidents

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugAMasterWithASlowDiskHoldsUpRecovery(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3, servers: 12})
	c.createTable("t", "f")
	c.write("t", 1)
	tablets, err := connectClient(c).Tablets(c.ctx, "t")
	c.must("finding the tablet", err)
	mend := delaySyncs(c, leaderOfEtcd(c), "600ms", 20*time.Second)
	c.crash(tablets[0].Server)
	if err := c.scans("t"); err != nil {
		t.Errorf("a dead server's tablet is unserved after %v: %v", timeout, err)
	}
	mend()
	c.mustServe()
}

// B548. These syncs are too short for the others to call an election.
func TestBugAMasterWithASlowDiskGoesOnLeadingEtcd(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	slow := leaderOfEtcd(c)
	defer delaySyncs(c, slow, "300ms", time.Second)()
	c.must("having a master with a sound disk lead etcd", c.within(timeout, func() error {
		withEtcd(c, func(ctx context.Context, etcd *clientv3.Client) error {
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			for ctx.Err() == nil { // An idle disk is never slow.
				_, _ = etcd.Put(ctx, "/work", "") // The handover may drop it.
			}
			return nil
		})
		if leaderOfEtcd(c) == slow {
			return errors.New("the slow one leads")
		}
		return nil
	}))
}

func leaderOfEtcd(c *cluster) (leader string) {
	withEtcd(c, func(ctx context.Context, etcd *clientv3.Client) error {
		return backoff.Until(ctx, func() error {
			for _, leader = range threeMasters {
				if status, err := etcd.Status(ctx, c.addr(leader, "--etcd-listen")); err == nil && status.Leader == status.Header.MemberId {
					return nil
				}
			}
			return errors.New("no master leads etcd")
		})
	})
	return leader
}

// delaySyncs returns once a node's syncs have been delayed for a while.
func delaySyncs(c *cluster, node, delay string, while time.Duration) (mend func()) {
	if _, err := exec.LookPath("strace"); err != nil {
		c.t.Skip(err)
	}
	strace := testkit.Start(c.t, exec.Command("strace", "-fqq", "-o/dev/null", "-etrace=fsync,fdatasync",
		"-einject=fsync,fdatasync:delay_exit="+delay, fmt.Sprint("-p", c.processes[node].Cmd.Process.Pid)))
	if c.wait(while); !strace.Running() && c.running(node) {
		c.t.Skip("strace may not attach to a process")
	}
	return strace.Kill
}
