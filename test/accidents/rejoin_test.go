package accidents

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/timeline"
)

// rejoinCutShort restarts master3 in a sound cluster, and cuts all power once that has put its data aside and has some path in its folder.
func rejoinCutShort(t *testing.T, path string) *cluster {
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	for _, node := range c.members[len(threeMasters):] { // They keep all three addresses.
		c.flags[node] = []string{"--etcd", c.addrList("--etcd-listen", threeMasters...)}
	}
	c.stop("master3")
	c.start("master3")
	for _, awaited := range []string{"etcd.old", path} {
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
			if _, err := os.Stat(filepath.Join(c.dir("master3"), awaited)); err == nil {
				break
			}
		}
	}
	c.crash("master3")
	c.powerCut()
	return c
}

// Another master's machine stays off. Two masters of three then run, each on its own, intact disk.
func TestBugRestartedMasterHasGivenUpItsVote(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := rejoinCutShort(t, "etcd.old")
	c.without("master1")
	c.useMasters("master2", "master3")
	c.mustServe()
}

// The other two masters' disks are destroyed. master3 has begun a new log, and still has its whole records beside that.
func TestBugRecoverMasterFailsOnAFolderThatWasCatchingUp(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := rejoinCutShort(t, "etcd/member/wal")
	c.wipe("master1", "master2")
	c.without("master1", "master2")
	c.useMasters("master3")
	c.must("recovering", c.tern("recover-master", "--accept-loss", c.dir("master3")))
	c.mustServe()
}

// A sound master keeps its member of etcd through kills and restarts. One whose folder lacks what it had acknowledged does not.
func TestOnlyAnOldMasterGivesUpItsVote(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	const aside = "data aside"
	healthy := func() error { return checkHealth(c, threeMasters...) }
	follower := ""
	for _, master := range threeMasters {
		c.must("catching up", c.within(timeout, healthy))
		c.crash(master)
		c.wait(3 * time.Second) // The others have a leader by then.
		c.start(master)
		c.must("catching up", c.within(timeout, healthy))
		if log := c.log(master); strings.Contains(log, aside) {
			t.Fatalf("%s has put its data aside", master)
		}
		follower = master
	}

	c.snapshot(follower)
	c.fill("u")
	c.crash(follower)
	c.rollBack(follower)
	c.start(follower)
	c.must("catching up from an old copy, without an exit", c.within(timeout, healthy))
	c.crash("master1")
	c.without("master1")
	c.useMasters("master2", "master3")
	c.mustSurvive()
}

// After a power cut, master3 boots alone and dies again. Its start was never confirmed, but its data is sound.
func TestAMasterThatStartedAloneKeepsItsVote(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.powerCut()
	c.start("master3")
	c.useMasters("master3")
	mustSay(c, "etcd has no quorum", "status", "--timeout", "1s")
	c.crash("master3")
	c.without("master3")
	c.useMasters("master1", "master2")
	c.mustServe()

	c.start("master3")
	c.must("catching up", c.within(timeout, func() error { return checkHealth(c, "master3") }))
	if strings.Contains(c.log("master3"), "data aside") {
		t.Error("master3 has put its data aside")
	}
}

// master1 is replaced by master4 while master3 is off. master3 rejoined, though its disk was sound, and power was cut meanwhile. master4 stays off.
func TestBugMasterThatMissedAChangeOfMembersGivesUpItsVote(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.crash("master3")
	c.flags["master4"] = []string{"--join", "--peers", c.peers("master2", "master3", "master4")}
	c.start("master4")
	c.must("joining", c.within(timeout, func() error { return checkHealth(c, "master4") }))
	c.useMasters("master2", "master4")
	c.must("removing master1", c.within(timeout, func() error { return c.tern("remove-master", "master1") }))
	c.without("master1")
	c.wait(3 * time.Second)
	c.start("master3")
	watchForARejoin(c, "master3")
	c.crash("master3")
	c.powerCut()
	c.useMasters("master2", "master3")
	c.mustServe()
}

// master3's folder is sound, but its machine has a new network card. So it rejoined, and power was cut meanwhile. master1 stays off.
func TestBugMasterInANewPlaceGivesUpItsVote(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.crash("master3")
	testkit.Check(t, os.WriteFile(filepath.Join(c.dir("master3"), "etcd", "place"), []byte("as it was"), 0o600))
	c.wait(3 * time.Second)
	c.start("master3")
	watchForARejoin(c, "master3")
	c.crash("master3")
	c.powerCut()
	c.without("master1")
	c.useMasters("master2", "master3")
	c.mustServe()
}

// A master that is stopped before its start has been confirmed forgets that start at its next. But Raft had committed those entries,
// together with a master that was running all along, and which has no checkpoint to go back to. No disk is old or lost in these tests.

// undoneStartPropose returns a cluster in which master3 is off, and master1 has restarted and proposed a timeline together with master2.
// The storage nodes are off, so the vote lasts. With only one of them off it lasts 3 s.
func undoneStartPropose(t *testing.T) *cluster {
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	c.must("having master1 lead, so that master2 has nothing to write", c.within(timeout, func() error {
		var status struct{ Leader string }
		out, err := c.run(probeLimit, nil, "status", "--json")
		if err = errors.Join(err, json.Unmarshal(out, &status), checkHealth(c, threeMasters...)); err != nil || status.Leader == "master1" {
			return err
		}
		c.restart(status.Leader)
		return errors.New(status.Leader + " leads")
	}))
	c.crash("master3", "store1", "store2", "store3", "server1")
	c.wait(8 * time.Second)
	c.crash("master1")
	c.start("master1")
	c.useMasters("master1")
	mustSay(c, "most failure domains must confirm", "status", "--timeout", "1s")
	return c
}

func undoneStartCreate(c *cluster, limit time.Duration) error {
	return c.within(limit, func() error {
		c.start(c.members...)
		c.serial++
		return c.tern("table", "create", rowKey(c.serial), "f", "--timeout", "5s")
	})
}

// Power is cut during the vote. master1 and master3 boot first. Then master3 dies, and master2 boots.
func TestBugUndoneStartLeavesTwoMastersWithoutAQuorum(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := undoneStartPropose(t)
	c.powerCut()
	c.without("master2")
	c.useMasters("master1", "master3")
	c.mustServe()

	c.crash("master3")
	c.without("master3")
	c.members = append(c.members, "master2")
	c.useMasters("master1", "master2")
	c.must("creating a table with two masters of three", undoneStartCreate(c, timeout))
}

// master1 is killed during the vote, and master2 is paused until the other two serve. Then all three run.
func TestBugUndoneStartLeavesARunningMasterBehind(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := undoneStartPropose(t)
	c.signal(syscall.SIGSTOP, "master2")
	c.crash("master1")
	c.useMasters("master1", "master3")
	c.mustServe()
	c.signal(syscall.SIGCONT, "master2")
	if err := c.within(30*time.Second, func() error { c.start(threeMasters...); return sameHistory(c, timeline.Confirmed) }); err != nil {
		t.Errorf("master2 does not catch up, and the error of its /healthz is %v", checkHealth(c, "master2"))
	}
}

// Power is cut during the vote, and all three masters boot. master2 is the slowest. A second after it has found the
// other two, the one of those that does not lead etcd is killed and restarted. All three masters then run on their own disks.
func TestBugUndoneStartWedgesAllThreeMastersForGood(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := undoneStartPropose(t)
	c.powerCut()
	c.start("master2")
	c.useMasters("master2")
	mustSay(c, "etcd has no quorum", "status", "--timeout", "1s")
	c.signal(syscall.SIGSTOP, "master2")
	c.useMasters("master1", "master3")
	c.mustServe()

	follower := "master1"
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{c.addr("master1", "--etcd-listen")}, Logger: zap.NewNop()})
	c.must("dialling etcd", err)
	defer func() { _ = etcd.Close() }()
	ctx, cancel := context.WithTimeout(c.ctx, probeLimit)
	defer cancel()
	status, err := etcd.Status(ctx, c.addr("master1", "--etcd-listen"))
	if c.must("asking who leads etcd", err); status.Leader == status.Header.MemberId {
		follower = "master3"
	}
	c.signal(syscall.SIGCONT, "master2")
	c.wait(time.Second)
	c.crash(follower)
	c.start(follower)

	c.useMasters(threeMasters...)
	if err := undoneStartCreate(c, 20*time.Second); err != nil {
		t.Errorf("after a restart of %s: %.200v", follower, err)
	}
	c.powerCut()
	c.must("creating a table after a restart of everything", undoneStartCreate(c, timeout))
}

// watchForARejoin returns once a master has put its data aside, or after 10 s.
func watchForARejoin(c *cluster, master string) {
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if _, err := os.Stat(filepath.Join(c.dir(master), "etcd.old")); err == nil {
			break
		}
	}
}
