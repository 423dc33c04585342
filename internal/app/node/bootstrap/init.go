package bootstrap

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/continuity"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// callTimeout outlasts one call to etcd, which a master may make before it answers.
const callTimeout = 5 * time.Second

// Options modify Init.
type Options struct {
	// WithoutStores founds the cluster even if no storage node runs. The caller must know that none has data.
	WithoutStores bool
	// Instances is as in registry.Founding.
	Instances wire.Instances
	// From, unless it is nil, is the point whose tables the cluster is to have. AwaitRestore waits for them.
	From *Origin
	// Allow, if not nil, can stop a founding before it begins.
	Allow func() error
}

// Init founds a cluster on the masters at some addresses, and returns its ID. It fails with errs.Exists if one
// of them has a cluster or data, and with errs.Precondition if a storage node belongs to a cluster. It waits
// until ctx ends for masters that do not answer, and for three storage nodes.
func Init(ctx context.Context, pool *rpc.Pool, addrs []string, o Options) (cluster string, _ error) {
	var masters []*reply
	err := backoff.Insist(ctx, func() (err error) {
		masters, err = askAll(ctx, pool, addrs, new(request))
		return err
	})
	if err != nil {
		return "", err
	}
	if cluster, err = choose(masters); err != nil {
		return "", err
	}
	begun := slices.ContainsFunc(masters, func(m *reply) bool { return m.Stage == founding })
	if o.Allow != nil && !begun {
		if err := o.Allow(); err != nil {
			return "", err
		}
	}
	// If an earlier attempt has left etcd running, the masters that have no data will join it.
	if i := slices.IndexFunc(masters, func(m *reply) bool { return m.Running }); i >= 0 {
		addrs = addrs[i : i+1]
	}
	order := &request{Cluster: cluster, NeedsStores: !o.WithoutStores, Instances: o.Instances}
	if err := o.From.addTo(order); err != nil {
		return "", err
	}
	return cluster, backoff.Insist(ctx, func() error {
		masters, err := askAll(ctx, pool, addrs, order)
		if err != nil {
			return err
		}
		return outcome(masters, cluster)
	})
}

func askAll(ctx context.Context, pool *rpc.Pool, addrs []string, order *request) (replies []*reply, _ error) {
	for _, addr := range addrs {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		r, err := initMethod.Call(ctx, pool, addr, order)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("asking the master at %s: %w", addr, err)
		}
		replies = append(replies, r)
	}
	return replies, nil
}

// choose returns the ID to found the cluster under, or says why there must be no founding.
func choose(masters []*reply) (cluster string, _ error) {
	cluster = rand.Text()
	names := map[string]bool{}
	for _, m := range masters {
		names[m.Name] = true
		switch {
		case m.Stage == taken && m.Cluster != "":
			return "", errs.New(errs.Exists, "%s already belongs to cluster %s, and nothing has been changed", m.Name, m.Cluster)
		case m.Stage == taken:
			return "", errs.New(errs.Exists, "%s already has data or was started with --join, and nothing has been changed", m.Name)
		case m.Stage == founding: // An earlier attempt was cut short.
			cluster = m.Cluster
		}
	}
	for _, m := range masters {
		if len(names) <= m.Masters/2 {
			return "", errs.New(errs.Invalid, "%s is one of %d masters: name them all in --masters", m.Name, m.Masters)
		}
		if m.Masters > 0 && len(names) > m.Masters {
			return "", errs.New(errs.Invalid, "%s would found a cluster without the others: give every master the same --peers", m.Name)
		}
	}
	return cluster, nil
}

// outcome returns nil once the cluster has been founded, and a final error if it never will be.
func outcome(masters []*reply, cluster string) error {
	for _, m := range masters {
		switch {
		case m.Cluster == cluster && m.Refusal != "":
			return errs.New(errs.Precondition, "no cluster has been founded, since %s", m.Refusal)
		case m.Cluster == cluster && m.Stage == taken:
			return nil
		case m.Cluster != cluster && m.Stage != empty:
			return errs.New(errs.Exists, "%s already belongs to cluster %s, which was founded meanwhile", m.Name, m.Cluster)
		}
	}
	if slices.ContainsFunc(masters, func(m *reply) bool { return m.NeedsStores }) {
		return continuity.ErrNeedsStores
	}
	return errors.New("the masters have not finished founding the cluster: check that they reach each other at the addresses in --peers")
}
