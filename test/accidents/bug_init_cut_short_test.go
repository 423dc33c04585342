package accidents

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// Power is cut during tern init, when one master of three has begun its log and the others have not. Nothing has been founded.
func TestBugInitThatWasCutShortCannotBeRepeated(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newRig(t, "")
	c.members = slices.Concat(threeMasters, threeStores, []string{"server1"})
	announceMasters(c)
	c.start(threeMasters...)
	for _, master := range threeMasters {
		mustLog(c, master, "is empty") // From now on each looks for an order about twice a second.
	}
	c.wait(2 * time.Second)
	c.spawn("init", slices.Concat(c.locator, []string{"init"})...)
	hasLog := func(master string) bool {
		_, err := os.Stat(filepath.Join(c.dir(master), "etcd", "member", "wal"))
		return err == nil
	}
	for !slices.ContainsFunc(threeMasters, hasLog) {
		c.wait(time.Millisecond)
	}
	c.signal(syscall.SIGSTOP, threeMasters...)
	c.powerCut()
	t.Logf("these have begun their logs: %v", slices.DeleteFunc(slices.Clone(threeMasters), func(m string) bool { return !hasLog(m) }))

	c.start(c.members...)
	c.must("founding the cluster again", c.within(30*time.Second, func() error { return c.tern("init") }))
	c.must("starting the cluster", c.within(timeout, c.check))
}
