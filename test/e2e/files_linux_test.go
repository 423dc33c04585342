package e2e

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// B259. Each port of each role gets more silent connections than its process may have open files.
func TestBugSilentConnectionsUseUpANodesFiles(t *testing.T) {
	const mayOpen = 512
	etcd := sockets(newRig(t, local.Options{Servers: 1}).node("master-1"))["--etcd-listen"]
	for role, c := range map[string]struct{ ports, flags []string }{
		"master": {[]string{"--etcd-listen", "--peer-listen"}, []string{"--dir", t.TempDir()}},
		"store":  {nil, []string{"--dir", t.TempDir(), "--etcd", etcd}},
		"server": {[]string{"--bigtable"}, []string{"--etcd", etcd}},
	} {
		t.Run(role, func(t *testing.T) {
			argv := []string{"/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$@"`, mayOpen), "sh", binary(t), role, "--name", "flooded-" + role}
			var addrs []string
			for _, flag := range append([]string{"--listen", "--http"}, c.ports...) {
				addrs = append(addrs, testkit.Addr(t))
				argv = append(argv, flag, addrs[len(addrs)-1])
			}
			node := start(t, t.TempDir(), nil, append(argv, c.flags...)...)
			if role == "master" {
				tern(t, "init", "--masters", addrs[0], "--without-stores").succeeds()
			}
			eventually(t, "the node is ready", func() bool { return strings.Contains(node.Stderr.String(), "ready") })
			for _, addr := range addrs {
				for range mayOpen {
					conn, err := net.DialTimeout("tcp", addr, time.Second)
					if err != nil { // The kernel's queue is full.
						break
					}
					t.Cleanup(func() { _ = conn.Close() })
				}
			}
			time.Sleep(500 * time.Millisecond)
			open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.Cmd.Process.Pid))
			if err != nil || len(open) < mayOpen/2 || len(open) > mayOpen*15/16 {
				t.Errorf("the node has %d of its %d files open (%v)", len(open), mayOpen, err)
			}
		})
	}
}

// B371. Each connection begins as any gRPC client's does, and then makes no call.
func TestBugIdleConnectionsUseUpAMastersFiles(t *testing.T) {
	const mayOpen = 512
	const greeting = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	addr, etcd := testkit.Addr(t), testkit.Addr(t)
	node := start(t, t.TempDir(), nil, "/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$@"`, mayOpen), "sh", binary(t), "master", "--name", "flooded",
		"--dir", t.TempDir(), "--listen", addr, "--etcd-listen", etcd, "--http", testkit.Addr(t), "--peer-listen", testkit.Addr(t))
	tern(t, "init", "--masters", addr, "--without-stores").succeeds()
	eventually(t, "the master is ready", func() bool { return strings.Contains(node.Stderr.String(), "ready") })
	for range mayOpen {
		conn, err := net.DialTimeout("tcp", etcd, time.Minute)
		testkit.Check(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		_, _ = conn.Write([]byte(greeting))
		_, _ = conn.Read(make([]byte, 1)) // The master answers, or hangs up.
	}
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.Cmd.Process.Pid))
	if err != nil || len(open) < mayOpen/2 || len(open) > mayOpen*15/16 {
		t.Errorf("the master has %d of its %d files open (%v)", len(open), mayOpen, err)
	}
}
