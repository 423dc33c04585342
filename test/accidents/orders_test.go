package accidents

import (
	"strings"
	"testing"
	"time"
)

// waitingOverNewDisks returns a cluster whose masters wait, since store1 is on an unconfirmed folder and store2 on an empty one.
func waitingOverNewDisks(t *testing.T) *cluster {
	c := newCluster(t, setup{})
	c.fill("t")
	c.crash("store1")
	c.wipe("store1")
	c.start("store1")
	mustSay(c, "store1 is on an unconfirmed folder", "status")
	c.must("refilling", c.within(timeout, c.check))
	c.powerCut()
	c.wipe("store2")
	c.start(c.members...)
	mustSay(c, "these have not: store2.", "status", "--timeout", "1s")
	return c
}

// B236 and B281.
func TestBugWaitingMastersActOnARefusedOrderAndRefuseTheRightOne(t *testing.T) {
	t.Parallel()
	c := waitingOverNewDisks(t)
	mustSay(c, "is running: stop it first", "forget-store", "store2")
	mustSay(c, "there is no storage node", "forget-store", "store9")
	mustSay(c, "is confirmed", "forget-disk", "store3")
	c.wait(2 * time.Second)
	if c.tern("status", "--timeout", "1s") == nil {
		t.Fatal("refused commands have ended the masters' wait")
	}

	c.must("confirming the empty folder", c.tern("forget-disk", "store2"))
	c.must("reading", c.within(timeout, func() error { return c.verifyTable("t", c.acked["t"]) }))
	mustSay(c, "store1 is", "status")
	status, err := c.run(timeout, nil, "status")
	if err != nil || strings.Contains(string(status), "store2 is on an unconfirmed folder") {
		t.Fatalf("after its folder was confirmed: %s %v", status, err)
	}
}

// B236. The first order does not end the wait. It has been taken all the same, so it must succeed, and be carried out.
func TestBugAnOrderThatLeavesTheMastersWaitingFailsButCounts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	c.powerCut()
	c.start("master1")
	c.must("giving a node up", c.tern("forget-store", "store3", "--timeout", "30s"))
	c.start("store1")
	mustSay(c, "store3 is lost", "status")
}
