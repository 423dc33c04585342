package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/continuity"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// askStoresEvery paces a node that misses etcd. In an outage of the masters, every node asks.
	askStoresEvery = 2 * time.Second
	// listStoresEvery is how old the node's list of storage nodes gets. A young node lists them more often, since its cluster may be new.
	listStoresEvery = 5 * time.Minute
	leastPause      = 100 * time.Millisecond
	storesAsked     = 5
	// plentyOfStores is a list that serves even a young node. In a cold start, a thousand nodes would each read hundreds of records eight times.
	plentyOfStores = 32
)

// findReplacedMasters asks storage nodes where etcd is, whenever the node cannot follow it. All the masters may have been
// replaced while the node was cut off. The follower judges the members that it finds like any others.
func (n *node) findReplacedMasters(ctx context.Context, reg *registry.Registry, follower *continuity.Follower) {
	var stores []string
	began := time.Now()
	for due := began; ctx.Err() == nil; _ = backoff.Sleep(ctx, min(max(time.Since(began)/4, leastPause), askStoresEvery)) {
		if follower.Waiting() != nil {
			n.etcdClient.Try(ctx, n.askForEtcd(ctx, stores))
		} else if !time.Now().Before(due) {
			if all, err := reg.Stores(ctx); err == nil {
				stores, due = otherStores(all, n.addr), time.Now().Add(listStoresEvery)
				if len(stores) < plentyOfStores {
					due = time.Now().Add(min(time.Since(began), listStoresEvery))
				}
			}
		}
	}
}

func otherStores(all []registry.Store, self string) (addrs []string) {
	for _, s := range all {
		if !s.Lost && s.Addr != self {
			addrs = append(addrs, s.Addr)
		}
	}
	return addrs
}

// askForEtcd returns the members that most of a few storage nodes name. One alone may be of a copy of the cluster that has taken its address.
func (n *node) askForEtcd(ctx context.Context, stores []string) (members []string) {
	ctx, cancel := context.WithTimeout(ctx, askStoresEvery)
	defer cancel()
	rand.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	asked := stores[:min(len(stores), storesAsked)]
	answers := parallel.Map(storesAsked, asked, func(addr string) []string {
		if answer, err := wire.EtcdMembers.Call(ctx, n.pool, addr, &rpc.None{}); err == nil {
			return *answer
		}
		return nil
	})
	named := map[string]int{}
	for _, member := range slices.Concat(answers...) {
		if named[member]++; named[member] == len(asked)/2+1 {
			members = append(members, member)
		}
	}
	return members
}
