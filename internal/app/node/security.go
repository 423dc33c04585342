package node

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/terntables/tern/internal/app/node/authz"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/certs"
	"github.com/terntables/tern/internal/rpc/secure"
)

// openCerts makes all that the node opens from now on speak TLS, if it has a folder of them.
func (n *node) openCerts() (err error) {
	if n.Certs == "" {
		return nil
	}
	if n.certs, err = certs.Open(n.Certs, n.Log); err != nil {
		return err
	}
	n.metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tern_certificate_expiry_timestamp_seconds", Help: "When the node's certificate expires."},
		func() float64 { return float64(n.certs.Expires().Unix()) }))
	return nil
}

// checkExposure refuses to let other machines in by mistake. It is given what was
// bound, since a name may stand for any address.
func (n *node) checkExposure(flag string, bound net.Addr) error {
	if n.certs != nil || n.Insecure || bound.(*net.TCPAddr).IP.IsLoopback() {
		return nil
	}
	return fmt.Errorf("--%s %s would let anyone on the network read and change everything: "+
		"give --certs a folder from 'tern certs', or say --insecure", flag, bound)
}

// guardCalls puts TLS and the guard before the native protocol.
func (n *node) guardCalls() error {
	if n.certs == nil {
		return nil
	}
	if err := n.certs.Require(hostOf(n.addr)); err != nil {
		return fmt.Errorf("%w: name that host to 'tern certs', or give --advertise one that is in the certificate", err)
	}
	admit := n.keyring.Admit
	if n.onlyForNodes {
		admit = authz.AdmitNodes
	}
	n.listener = secure.Listen(n.listener, n.certs.Node(), admit)
	return nil
}

func (n *node) followTokens(reg *registry.Registry) {
	if n.certs == nil {
		return
	}
	n.background(func(ctx context.Context) { n.keyring.FollowTokens(ctx, reg) })
	n.background(func(ctx context.Context) { n.watchCerts(ctx, reg) })
	if !n.onlyForNodes {
		n.background(func(ctx context.Context) { n.keyring.FollowTables(ctx, reg) })
	}
}

// tokens returns nil for a node that checks none.
func (n *node) tokens() control.Keyring {
	if n.certs == nil {
		return nil
	}
	return &n.keyring
}

// judgingHost is an admission.Judge.
type judgingHost struct {
	gatewayHost
	keyring *authz.Keyring
}

func (h judgingHost) Identify(ctx context.Context, secret string) (access.Caller, error) {
	return h.keyring.Identify(ctx, nil, secret)
}

// deputies are the clients by which a gateway acts for its callers, one for each
// token in use. They have the token and no certificate, so the gateway has no
// authority to lend: each call is judged where it is carried out.
type deputies struct {
	node    *node
	byToken sync.Map // From secret to *deputy. Only tokens that were good get in.
}

type deputy struct {
	*client.Client
	pool *rpc.Pool
}

func (d *deputies) clientFor(ctx context.Context, secret string) (*client.Client, error) {
	n := d.node
	if _, err := n.keyring.Identify(ctx, nil, secret); err != nil {
		return nil, err
	}
	found, ok := d.byToken.Load(secret)
	if !ok {
		d.dismiss(func(secret string) bool { return !n.keyring.Holds(access.HashOf(secret)) })
		pool := rpc.NewGatewayPool(secure.Credentials{TLS: n.certs.Anonymous(), Token: secret}.Over(rpc.TCP{}))
		found, _ = d.byToken.LoadOrStore(secret, &deputy{client.New(pool, []string{n.addr}), pool})
	}
	return found.(*deputy).Client, nil
}

// vouchTimeout is how long a visitor waits for askLeader.
const vouchTimeout = 2 * time.Second

// askLeader fails unless the leading master takes a token for an admin's. The call reads etcd, so a leader that is cut off too cannot answer.
func (d *deputies) askLeader(ctx context.Context, secret string) error {
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	visitor, err := d.clientFor(ctx, secret)
	if err == nil {
		_, err = visitor.ListTokens(ctx)
	}
	return err
}

func (d *deputies) dismiss(gone func(secret string) bool) {
	for secret, found := range d.byToken.Range {
		if gone(secret.(string)) {
			d.byToken.Delete(secret)
			found.(*deputy).pool.Close()
		}
	}
}
