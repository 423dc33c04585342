package e2e

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// The server runs often enough to renew its lease.
func TestAServerThatKeepsStallingLosesItsTablets(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	c.run("table create readings f")
	c.run("put readings a f:v=kept")
	c.run("move readings a server-2")

	ctx, stop := context.WithCancel(t.Context())
	var stalling sync.WaitGroup
	defer stalling.Wait()
	defer stop()
	pid := c.node("server-2").PID
	stalling.Go(func() {
		for ctx.Err() == nil {
			_ = syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(2 * time.Second)
			_ = syscall.Kill(pid, syscall.SIGCONT)
			time.Sleep(100 * time.Millisecond)
		}
	})
	began := time.Now()
	eventually(t, "the status names it, and its tablet has moved", func() bool {
		time.Sleep(500 * time.Millisecond)
		return strings.Contains(c.run("status"), "server-2 keeps stalling") && !strings.Contains(c.run("tablets readings"), "server-2")
	})
	contains(t, "the row", c.run("get readings a"), "kept")
	t.Logf("it served elsewhere after %v", time.Since(began))
}
