package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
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

const httpStallersAsset = "style.css"

// A visitor with any token asks for the console's style sheet again and again, and never reads. A connection on which
// a page is being written is never closed, not even once the token has been revoked.
func TestBugHTTPStallersShutOutHealthAndMetrics(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	master, reader := r.node("master-1"), r.token("dashboard", api.Grants{Read: []string{rigTable}})
	r.must(r.Healthy(r.ctx, master))
	if _, body := r.visit(master, reader, "GET /assets/"+httpStallersAsset+"#"); len(body) < 5<<10 {
		t.Fatalf("the sheet has only %d bytes: %.100q", len(body), body)
	}
	ask := fmt.Sprintf("GET /assets/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", httpStallersAsset, reader.Token)
	dialer := tls.Dialer{Config: reader.TLS, NetDialer: &net.Dialer{Timeout: 2 * time.Second, Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 200) // It keeps the node's own buffers small.
		})
	}}}
	held := 0
	for range 2000 {
		conn, err := dialer.DialContext(r.ctx, "tcp", master.HTTP)
		if err != nil {
			break
		}
		defer func() { _ = conn.Close() }()
		_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = conn.Write([]byte(strings.Repeat(ask, 100)))
		held++
	}
	r.must(r.client.RevokeToken(r.ctx, "dashboard"))
	time.Sleep(35 * time.Second) // Longer than any of the port's timeouts.
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	if err := r.Healthy(ctx, master); err != nil {
		t.Errorf("35 s after the token of %d stalled connections was revoked, /healthz does not answer: %v", held, err)
	}
}
