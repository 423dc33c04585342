package accidents

import (
	"encoding/json"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// B238. The dead master's lease outlasts both commands.
func TestBugADeadMasterCountsTowardsTheQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3, masterFlags: []string{"--lease=60s"}})
	var status tern.Status
	out, err := c.run(timeout, nil, "status", "--json")
	c.must("asking for the status", err)
	c.must("reading the status", json.Unmarshal(out, &status))
	others := slices.DeleteFunc(slices.Clone(threeMasters), func(name string) bool { return name == status.Leader })
	_, err = c.run(timeout, nil, "safe-to-stop", others[0], "--wait", "50s")
	c.must("waiting for all masters", err)
	c.crash(others[1])
	for _, command := range []string{"safe-to-stop", "remove-master"} {
		if out, err := c.run(timeout, nil, command, others[0]); err == nil {
			t.Errorf("%s is dead, and tern %s says %q", others[1], command, out)
		}
	}
	c.mustServe()
}

// Nodes that are paused have heard of no master that was added meanwhile, however long the removal waits.
func TestBugNoMasterIsRemovedWhileMostStorageNodesMayKnowNoOther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	status, err := connectClient(c).Status(c.ctx)
	c.must("asking who leads", err)
	leaving := slices.DeleteFunc(slices.Clone(threeMasters), func(name string) bool { return name == status.Leader })[0]
	_, err = c.run(timeout, nil, "safe-to-stop", leaving, "--wait", "50s")
	c.must("waiting for all masters", err)
	c.signal(syscall.SIGSTOP, "store1", "store2")
	if out, err := c.run(timeout, nil, "remove-master", leaving); err == nil {
		t.Fatalf("with two storage nodes paused, it says %q", out)
	}
	c.signal(syscall.SIGCONT, "store1", "store2")
	_, err = c.run(timeout, nil, "remove-master", leaving)
	c.must("removing the master", err)
}

func TestBugTheFolderOfARemovedMasterRecovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.fill("t")
	_, err := c.run(timeout, nil, "remove-master", "master3")
	c.must("removing the master", err)
	c.awaitExit("master3")
	c.write("t", 1)
	c.crash("master1", "master2")
	c.must("recovering", c.tern("recover-master", "--accept-loss", c.dir("master3")))
	c.start("master3")
	c.must("reading the table", c.within(timeout, func() error { return c.verifyTable("t", c.acked["t"]) }))
}

// B444. Each waits for the silent master, and meanwhile counts the one that the other removes.
func TestBugTwoRemovalsAtOnceEndTheQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	c.launch("master4", "--join", "--peers", c.peers(numbered("master", 4)...))
	mustSay(c, c.addr("master4", "--listen"), "status", "--json")
	admin := connectClient(c)
	status, err := admin.Status(c.ctx)
	c.must("asking who leads", err)
	others := slices.DeleteFunc(numbered("master", 4), func(name string) bool { return name == status.Leader })
	_, err = c.run(timeout, nil, "safe-to-stop", others[0], "--wait", "50s")
	c.must("waiting for all masters", err)
	outcomes := make(chan error, 2)
	for _, name := range others[1:] {
		go func() { outcomes <- admin.RemoveMaster(c.ctx, name) }()
		c.wait(400 * time.Millisecond)
	}
	c.wait(4 * time.Second) // A removal waits for 6 s before it acts.
	c.signal(syscall.SIGSTOP, others[0])
	if first, second := <-outcomes, <-outcomes; first == nil && second == nil {
		t.Fatal("of four masters one is paused, and two others were removed")
	}
	c.signal(syscall.SIGCONT, others[0])
}

// B459.
func TestBugOneLateAnswerRefusesTheRemovalOfAMaster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{masters: 3})
	admin := connectClient(c)
	status, err := admin.Status(c.ctx)
	c.must("asking who leads", err)
	others := slices.DeleteFunc(slices.Clone(threeMasters), func(name string) bool { return name == status.Leader })
	_, err = c.run(timeout, nil, "safe-to-stop", others[0], "--wait", "50s")
	c.must("waiting for all masters", err)
	c.signal(syscall.SIGSTOP, others[0])
	outcome := make(chan error, 1)
	go func() { outcome <- admin.RemoveMaster(c.ctx, others[1]) }()
	c.wait(2 * time.Second)
	c.signal(syscall.SIGCONT, others[0])
	c.must("removing a master", <-outcome)
}
