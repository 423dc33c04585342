package accidents

// In these accidents a copy of the whole cluster runs on the same network, as for a rehearsal.

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// copyCluster returns a stopped copy of a cluster that has one master. It has the same names, and other addresses. It is meant to serve.
func copyCluster(original *cluster) *cluster {
	c := newRig(original.t, original.binary)
	c.members = slices.Clone(original.members)
	c.useMasters("master1")
	c.flags["master1"] = []string{"--confirm-copy"}
	c.acked = maps.Clone(original.acked)
	for table, rows := range c.acked {
		c.acked[table] = slices.Clone(rows)
	}
	c.serial = original.serial
	disks := append([]string{"master1"}, threeStores...)
	original.snapshot(disks...)
	for _, node := range disks {
		c.copyDir(original.snapshotDir(node), c.dir(node))
	}
	return c
}

// The only server dies, and the copy's server gets its address. A client of the original goes on writing.
func TestCopyTakesAServersAddress(t *testing.T) {
	t.Parallel()
	copyTakesAServersAddress(t)
}

// The original's master has restarted too, so the client's timeline has ended in both clusters.
func TestCopyTakesAServersAddressAfterAMasterRestart(t *testing.T) {
	t.Parallel()
	copyTakesAServersAddress(t, "master1")
}

func copyTakesAServersAddress(t *testing.T, restarted ...string) {
	c := newCluster(t, setup{})
	c.fill("t")
	load := c.startLoad("load")
	copied := copyCluster(c)
	copied.addrs[[2]string{"server1", "--listen"}] = c.addr("server1", "--listen")
	copied.start("master1", "store1", "store2", "store3")
	c.wait(3 * time.Second)
	c.crash("server1")
	c.restart(restarted...)
	copied.mustServe()
	c.wait(10 * time.Second)

	copied.powerCut()
	c.mustServe()
	load.mustProgress()
	load.stop()
	c.mustSurvive()
}

// The copy has been through a recovery. Two of the original's stores start once with its --etcd.
func TestStoresJoinARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	c.fill("t")
	copied := copyCluster(c)
	c.fill("u")
	c.wait(2 * time.Second)
	c.powerCut()
	c.must("recovering the copy", copied.tern("recover-master", copied.dir("master1")))
	copied.mustServe()
	c.must("confirming that", copied.tern("confirm-recovery"))

	strays := []string{"store1", "store2"}
	copied.crash(strays...)
	for _, node := range strays {
		c.launch(node, "--etcd", copied.addr("master1", "--etcd-listen"))
	}
	c.wait(25 * time.Second)
	copied.powerCut()
	c.powerCut()
	c.mustSurvive()
}
