package etcd

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
)

// A master that has lost its folder and its --peers is an etcd cluster of its own, at an address that every node
// was given. If it had its turn among the others, few series of calls would get through, and nodes would seldom start.

// noteCluster calls the roll if two reads in a row have reached different etcd clusters.
func (c *Client) noteCluster(reply *clientv3.GetResponse, err error) {
	differs := errors.Is(err, rpctypes.ErrFutureRev) // It lacks a revision that the last one has shown.
	if err == nil {
		id := reply.Header.GetClusterId()
		last := c.lastCluster.Swap(id)
		differs = last != 0 && last != id
	}
	if differs {
		c.slow.Raise()
	}
}

// withoutStrays leaves out the members of etcd clusters that have never had a log, if another has. It does not
// choose between two that have had one. clusters has the ID that each of the addresses has answered with.
func (c *Client) withoutStrays(ctx context.Context, addrs []string, clusters map[string]uint64) []string {
	if !slices.ContainsFunc(addrs, func(addr string) bool { return clusters[addr] != clusters[addrs[0]] }) {
		return addrs
	}
	var strays []string
	oneIsUsed := false
	for _, addr := range addrs {
		if stamp, err := c.stampAt(ctx, addr); err == nil && stamp == 0 {
			strays = append(strays, addr)
		} else if err == nil {
			oneIsUsed = true
		}
	}
	if !oneIsUsed {
		return addrs
	}
	return without(addrs, strays)
}

// stampAt needs a quorum of that member's cluster.
func (c *Client) stampAt(ctx context.Context, addr string) (kv.Revision, error) {
	connection, err := c.connect([]string{addr})
	if err != nil {
		return 0, err
	}
	defer func() { _ = connection.Close() }()
	stamp, err := Over(connection).Get(kv.Unchecked(ctx), keyspace.StampKey)
	return stamp.Revision, err
}
