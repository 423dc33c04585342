package node

import (
	"context"
	"fmt"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// certsCheckEvery is how soon the status tells of a bad renewal. Each check reads two small files.
	certsCheckEvery = 2 * time.Second
	// complaintTTL is how long the complaint of a node that has died outlasts it.
	complaintTTL = 15 * time.Second
)

// watchCerts has the status ask for a person while the node runs on a certificate that it would lack at its next start.
func (n *node) watchCerts(ctx context.Context, reg *registry.Registry) {
	for backoff.Sleep(ctx, certsCheckEvery) == nil {
		if why := n.certs.Trouble(); why != nil {
			n.complainOfCerts(ctx, reg, why)
		}
	}
}

// complainOfCerts returns when the trouble has changed, or the complaint must be made again.
func (n *node) complainOfCerts(ctx context.Context, reg *registry.Registry, why error) {
	lease, err := reg.NewLease(ctx, complaintTTL)
	if err != nil {
		return
	}
	defer lease.Release()
	err = reg.Complain(ctx, lease, fmt.Sprintf("%s goes on with its earlier certificate, and would fail at its next start: %v. "+
		"Run tern certs in the folder of this cluster's authority, with all of the machine's names, and install that", n.Name, why))
	for err == nil && fmt.Sprint(n.certs.Trouble()) == why.Error() {
		err = backoff.Sleep(lease.Context(), certsCheckEvery)
	}
}
