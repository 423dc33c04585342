package master

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
)

// A term ends only when etcd says that its lease has. So a leader that has lost etcd goes on, with a view that it can no longer renew.

// withoutEtcd fails while etcd has not answered this master for as long as a lease lasts.
func (m *master) withoutEtcd() error {
	if lease := m.lease.Load(); lease != nil && !lease.Unanswered() || lease == nil && time.Since(m.connected) < m.LeaseTTL {
		return nil
	}
	if m.Members == nil {
		return errs.New(errs.NotServing, "%s cannot reach a quorum of the outside etcd, so no tablet can be recovered: check that etcd, and the network", m.Name)
	}
	return errs.New(errs.NotServing, "%s cannot reach a quorum of the masters, so no tablet can be recovered: start or reconnect most of them", m.Name)
}

// explainWithoutEtcd is withoutEtcd for a person. It asks the other masters, and names those that do not answer.
func (m *master) explainWithoutEtcd(ctx context.Context) error {
	err := m.withoutEtcd()
	if err == nil || m.Members == nil {
		return err
	}
	names, running := m.Members.Names(), m.masters.All()
	silent := parallel.Map(max(len(names), 1), names, func(name string) string {
		i := slices.IndexFunc(running, func(other registry.Leader) bool { return other.Name == name })
		if name == m.Name || i >= 0 && answers(ctx, m.Pool, wire.ReadClock, running[i].Addr) {
			return ""
		}
		return name
	})
	if silent = slices.DeleteFunc(silent, func(name string) bool { return name == "" }); len(silent) == 0 {
		return errs.New(errs.NotServing, "%w. All answer, so check the links between their peer ports, and their disks", err)
	}
	return errs.New(errs.NotServing, "%w. These do not answer: %s", err, strings.Join(silent, ", "))
}
