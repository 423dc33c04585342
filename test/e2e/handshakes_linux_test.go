package e2e

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	api "github.com/terntables/tern"
	benchapi "github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/certs"
	"github.com/terntables/tern/internal/rpc/secure"
)

// host dials from 127.0.0.N, which a node at 127.0.0.1 takes for another machine.
type host struct {
	rpc.TCP
	n byte
}

func (h host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, h.n)}}).DialContext(ctx, "tcp", addr)
}

func TestAttacksByHandshakesAreRationedForTheirHostAlone(t *testing.T) {
	const burst, perSecond = 200, 10 // By docs/using/limits.md.
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	defer r.bystand()()
	folder, err := certs.Open(filepath.Join(r.Dir, "certs", "localhost"), slog.Default())
	r.must(err)
	anonymous := folder.Anonymous()
	anonymous.ServerName = "localhost"
	// answered counts the handshakes that a host gets before one is refused.
	answered := func(h host, addr string) (count int) {
		for ; count < 2*burst; count++ {
			socket, err := h.Dial(r.ctx, addr)
			if err == nil {
				err = tls.Client(socket, anonymous).HandshakeContext(r.ctx)
				_ = socket.Close()
			}
			if err != nil {
				break
			}
		}
		return count
	}

	token := r.token("newcomer", api.Grants{Read: []string{rigTable}}).Token
	stranger, newcomer := host{n: 2}, host{n: 3}
	var ports sync.WaitGroup
	defer ports.Wait()
	for _, name := range []string{"master-1", "server-1", "store-1"} {
		for flag, addr := range sockets(r.node(name)) {
			ports.Go(func() {
				began := time.Now()
				count := answered(stranger, addr)
				if most := burst + 1 + int(time.Since(began).Seconds()*perSecond); count < burst || count > most {
					t.Errorf("%s %s answered a stranger %d times, not %d to %d", name, flag, count, burst, most)
				}
				if err := newcomer.enter(r.ctx, flag, addr, folder.Node(), token); err != nil {
					t.Errorf("%s %s turned away another host: %v", name, flag, err)
				} else if count := answered(newcomer, addr); count < 2*burst {
					t.Errorf("%s %s answered a host with credentials only %d times", name, flag, count)
				}
			})
		}
	}
}

// enter shows a node's certificate, or at the gateway a token, at the port of a flag, in that port's protocol.
func (h host) enter(ctx context.Context, flag, addr string, node *tls.Config, token string) error {
	switch flag {
	case "--listen":
		conn, err := secure.Credentials{TLS: node}.Over(h).Dial(ctx, addr)
		if err != nil {
			return err
		}
		return conn.Close()
	case "--bigtable":
		conn, err := benchapi.DialGateway(addr, api.Credentials{TLS: node, Token: token}, grpc.WithContextDialer(h.Dial))
		if err != nil {
			return err
		}
		defer func() { _ = conn.Close() }()
		_, err = grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+"/metrics", nil)
	if err != nil {
		return err
	}
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return h.Dial(ctx, addr) }
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: node, DialContext: dial}).RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
