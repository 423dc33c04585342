package accidents

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugAMasterWithASlowDiskHoldsUpRecovery(t *testing.T) {
	testkit.Slow(t)
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	c := newCluster(t, setup{masters: 3, servers: 12})
	c.createTable("t", "f")
	c.write("t", 1)
	tablets, err := connectClient(c).Tablets(c.ctx, "t")
	c.must("finding the tablet", err)
	leaderOfEtcd := func() (leader string) {
		withEtcd(c, func(ctx context.Context, etcd *clientv3.Client) error {
			for _, leader = range threeMasters {
				if status, err := etcd.Status(ctx, c.addr(leader, "--etcd-listen")); err == nil && status.Leader == status.Header.MemberId {
					return nil
				}
			}
			return errors.New("no master leads etcd")
		})
		return leader
	}
	slow := leaderOfEtcd()
	strace := testkit.Start(t, exec.Command("strace", "-fqq", "-o/dev/null", "-etrace=fsync,fdatasync",
		"-einject=fsync,fdatasync:delay_exit=600ms", fmt.Sprint("-p", c.processes[slow].Cmd.Process.Pid)))
	if c.wait(20 * time.Second); !strace.Running() && c.running(slow) {
		t.Skip("strace may not attach to a process")
	}
	c.crash(tablets[0].Server)
	if err := c.scans("t"); err != nil {
		t.Errorf("a dead server's tablet is unserved after %v: %v", timeout, err)
	}
	c.must("having a master with a sound disk lead etcd (B548)", c.within(timeout, func() error {
		withEtcd(c, func(ctx context.Context, etcd *clientv3.Client) error { // An idle disk is never slow.
			_, err := etcd.Put(ctx, "/work", "")
			return err
		})
		if leaderOfEtcd() == slow {
			return errors.New("the slow one leads")
		}
		return nil
	}))
	strace.Kill()
	c.mustServe()
}
