package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/rpc/certs"
)

// The flood is more than the master may have files. etcd by itself would take them
// all, and after that never accept a peer again.
func TestAttacksByFloodsAtEtcdLeaveAMasterItsFiles(t *testing.T) {
	const mayOpen, sent, holds = 1500, 2000, 1024 // The last is by docs/using/limits.md.
	for _, flag := range []string{"--etcd-listen", "--peer-listen"} {
		t.Run(flag, func(t *testing.T) {
			r := newRig(t, local.Options{Secure: true, Servers: 1})
			defer r.bystand()()
			master := r.node("master-1")
			addr := sockets(master)[flag]
			folder, err := certs.Open(filepath.Join(r.Dir, "certs", "localhost"), slog.Default())
			r.must(err)
			r.must(unix.Prlimit(master.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: mayOpen, Max: mayOpen}, nil))
			answers := func(when string) {
				ctx, cancel := context.WithTimeout(r.ctx, 8*time.Second) // Before any stranger has timed out.
				defer cancel()
				if response, err := certs.Get(ctx, folder.Node(), addr, "/version"); err != nil {
					t.Errorf("%s, a node got %v", when, err)
				} else {
					_ = response.Body.Close()
				}
			}

			end := r.flood(addr, sent)
			answers("in the flood")
			open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", master.PID))
			if r.must(err); len(open) > holds+200 {
				t.Errorf("the master has %d files open", len(open))
			}
			t.Logf("%d files open, and at most %d MiB resident", len(open), peakMemory(t, master.PID)>>20)
			end()
			answers("after the flood")

			end = r.shakeHands(addr, folder.Anonymous())
			time.Sleep(time.Second)
			answers("among handshakes")
			end()
		})
	}
}

// shakeHands has strangers make one whole handshake after another.
func (r *rig) shakeHands(addr string, config *tls.Config) (end func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var strangers sync.WaitGroup
	for range 64 {
		strangers.Go(func() {
			for ctx.Err() == nil {
				if conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr); err == nil {
					_, _ = conn.(*tls.Conn).NetConn().(*net.TCPConn).SetLinger(0), conn.Close()
				}
			}
		})
	}
	return func() { cancel(); strangers.Wait() }
}
