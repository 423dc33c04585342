// Package bootstrap is both sides of `tern init`, the only way in which a cluster is founded.
//
// A master with an empty folder cannot tell a new cluster from a disk that was not mounted, so it waits
// to be told. Init asks all the masters first, and orders a founding only if none of them has data. The
// storage nodes then have their say: see package timeline.
package bootstrap

import (
	"context"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// initMethod is answered by every master, from the moment that it starts. It may be repeated.
const initMethod = rpc.Method[request, reply]("master.init")

type request struct {
	Cluster     string // The ID of the cluster to found. If it is empty, the master only reports.
	NeedsStores bool
	Instances   wire.Instances
	Restoring   *registry.Restoring `cbor:",omitempty"`
}

type stage uint8

const (
	empty    stage = iota + 1 // The master waits for an order.
	founding                  // It has had one.
	taken                     // It has a cluster, or data, or is to join a cluster.
)

type reply struct {
	Name    string
	Masters int // How many it has in --peers: 1 without those, and 0 with an outside etcd.
	Stage   stage
	Running bool   // Its etcd has a quorum.
	Cluster string // If it has one, is founding one, or has had one refused.
	Refusal string // Why a storage node has refused the founding of Cluster.
	// NeedsStores says that the founding waits for storage nodes.
	NeedsStores bool
}

// Master is one master's side. The exported fields are set before Register.
type Master struct {
	Name    string
	Masters int
	Cluster string // What the folder's label says.
	HasData bool   // The folder has data of etcd, or the master is to join a running cluster.
	Began   string // The cluster whose founding that data is from, if the master was stopped before it had reached it.

	mu       sync.Mutex // Guards the fields below.
	ordered  string     // The cluster that the master was told to found before etcd ran.
	registry *registry.Registry
}

// Register has s answer Init.
func (m *Master) Register(s *rpc.Server) { initMethod.Handle(s, m.answer) }

// Ordered returns the ID of the cluster for which etcd is to be started with no data, or "".
func (m *Master) Ordered() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ordered
}

// Running says that etcd has a quorum, or is an outside one.
func (m *Master) Running(r *registry.Registry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.registry = r
}

func (m *Master) answer(ctx context.Context, order *request) (*reply, error) {
	r := &reply{Name: m.Name, Masters: m.Masters, Stage: taken, Cluster: m.Cluster}
	if m.Cluster != "" {
		return r, nil
	}
	m.mu.Lock()
	reg := m.registry
	if reg == nil && !m.HasData && m.ordered == "" {
		m.ordered = order.Cluster
	}
	ordered := m.ordered
	m.mu.Unlock()
	switch {
	case reg != nil:
		return r, found(ctx, reg, order, r)
	case ordered != "":
		r.Stage, r.Cluster = founding, ordered
	case m.Began != "":
		r.Stage, r.Cluster = founding, m.Began
	case !m.HasData:
		r.Stage = empty
	}
	return r, nil
}

// found founds a cluster, unless its ID is empty, and completes the reply.
func found(ctx context.Context, reg *registry.Registry, order *request, r *reply) error {
	if order.Cluster != "" {
		founding := registry.Founding{NeedsStores: order.NeedsStores, Instances: order.Instances, Restoring: order.Restoring}
		if err := reg.FoundAs(ctx, order.Cluster, founding); err != nil && !errs.Is(err, errs.Exists) {
			return err
		}
	}
	now, err := reg.Identity(ctx)
	r.Running, r.Cluster = true, now.Cluster
	switch {
	case errs.Is(err, errs.NotServing):
		r.Stage = empty
	case err != nil:
		return err
	case now.FoundingRefused():
		r.Stage, r.Refusal = empty, now.Objection
	case now.Cause == timeline.Founding && now.State == timeline.Proposed:
		r.Stage, r.NeedsStores = founding, now.NeedsStores
	}
	return nil
}
