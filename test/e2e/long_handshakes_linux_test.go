package e2e

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

// withholding drops what is written after so many bytes.
type withholding struct {
	net.Conn
	left int
}

func (w *withholding) Write(b []byte) (int, error) {
	n, _ := w.Conn.Write(b[:min(len(b), w.left)])
	w.left -= n
	return len(b), nil
}

// TLS would hold 256 KiB of a certificate until the rest came, on each of thousands of connections.
func TestAStrangersLongCertificateIsNotWaitedFor(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"tern/1", "h2"}} //nolint:gosec // A stranger has no ca.crt.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		_, key, err := ed25519.GenerateKey(nil)
		return &tls.Certificate{Certificate: [][]byte{make([]byte, 250<<10)}, PrivateKey: key}, err
	}
	for _, name := range []string{"master-1", "server-1", "store-1"} {
		n := r.node(name)
		for _, addr := range r.listeningSockets(n.PID) {
			socket, err := new(net.Dialer).DialContext(r.ctx, "tcp", addr)
			r.must(err)
			ctx, cancel := context.WithTimeout(r.ctx, 9*time.Second) // The ports' own timeouts are 10 s or more.
			deadline, _ := ctx.Deadline()
			r.must(socket.SetDeadline(deadline))
			conn := tls.Client(&withholding{socket, 200 << 10}, config)
			r.must(conn.HandshakeContext(ctx))
			if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s still waits at %s", name, addr)
			}
			cancel()
			_ = socket.Close()
		}
	}
}

// What a stranger may send on one connection to the HTTP port is bounded, which must not fail a check of health.
func TestChecksOfHealthMayKeepTheirConnections(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	transport := &http.Transport{TLSClientConfig: r.token("any", api.Grants{Monitor: true}).TLS}
	defer transport.CloseIdleConnections()
	for range 100 {
		request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, "https://"+r.node("master-1").HTTP+"/healthz", nil)
		r.must(err)
		request.Header.Set("Cookie", strings.Repeat("c", 15<<10))
		request.Body = io.NopCloser(strings.NewReader("")) // So that it is never sent again.
		response, err := transport.RoundTrip(request)
		r.must(err)
		_, err = io.Copy(io.Discard, response.Body)
		r.must(errors.Join(err, response.Body.Close()))
	}
}
