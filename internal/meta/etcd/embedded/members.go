package embedded

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/terntables/tern/internal/meta/etcd"
)

// nameOf gives the address of a member that has been added, and has never started.
func nameOf(m *membership.Member) string { return cmp.Or(m.Name, m.PeerURLs[0]) }

// Names implements kv.Members.
func (m *Member) Names() (names []string) {
	for _, member := range m.etcd.Server.Cluster().Members() {
		names = append(names, nameOf(member))
	}
	slices.Sort(names)
	return names
}

// AddrsWithout implements kv.Members.
func (m *Member) AddrsWithout(name string) (addrs []string) {
	for _, member := range m.etcd.Server.Cluster().Members() {
		if nameOf(member) != name && !member.IsLearner && len(member.ClientURLs) > 0 {
			addrs = append(addrs, etcd.HostPort(member.ClientURLs[0]))
		}
	}
	return addrs
}

// Remove implements kv.Members.
func (m *Member) Remove(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, etcd.CallTimeout)
	defer cancel()
	for _, member := range m.etcd.Server.Cluster().Members() {
		if nameOf(member) == name {
			_, err := m.etcd.Server.RemoveMember(ctx, uint64(member.ID))
			return etcd.Failed(err)
		}
	}
	return nil
}

// readdress lets a lone member change its peer address, as it must before others can
// join one that began on loopback.
func (m *Member) readdress(ctx context.Context, peerURL string) error {
	members := m.etcd.Server.Cluster().Members()
	if len(members) > 1 || slices.Contains(members[0].PeerURLs, peerURL) {
		return nil
	}
	members[0].PeerURLs = []string{peerURL}
	_, err := m.etcd.Server.UpdateMember(ctx, *members[0])
	return etcd.Failed(err)
}
