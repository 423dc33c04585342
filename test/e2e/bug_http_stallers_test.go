package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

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
