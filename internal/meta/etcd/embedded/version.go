package embedded

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/rpc/certs"
)

// A member of an earlier cluster version would go on serving the earlier nodes, so it must
// share no quorum with this one. To refuse its requests is not enough, since Raft also works over the connections that
// the others open to it. So everything that members say to each other is under a path that it neither calls nor serves.
const peerPrefix = "/tern/" + etcd.CallerVersion

// refuseEarlier answers a request, and returns true, if it is one that only such a member makes.
// The member would take 404 for consent, and 403 or 410 for its removal.
func refuseEarlier(w http.ResponseWriter, r *http.Request) bool {
	path := r.URL.Path
	if strings.HasPrefix(path, peerPrefix+"/") || !strings.HasPrefix(path, "/raft") && !strings.HasPrefix(path, "/tern/") {
		return false
	}
	http.Error(w, "this master runs a later version of Tern: stop every node, and start them all with the new program", http.StatusServiceUnavailable)
	return true
}

// EarlierPeers returns the addresses in c.Peers at which such a member runs, by name.
func (c MemberConfig) EarlierPeers(ctx context.Context) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // One that is frozen is refused when it wakes.
	defer cancel()
	refusals := []int{http.StatusNotFound, http.StatusServiceUnavailable} // Those of versions 1 and 2, and of refuseEarlier.
	names := slices.Collect(maps.Keys(c.Peers))
	earlier := parallel.Map(len(names), names, func(name string) bool {
		response, err := certs.Get(ctx, c.Certs.Node(), c.Peers[name], statusPath)
		return err == nil && response.Body.Close() == nil && slices.Contains(refusals, response.StatusCode)
	})
	found := map[string]string{}
	for i, name := range names {
		if earlier[i] {
			found[name] = c.Peers[name]
		}
	}
	return found
}

// StoredValues returns the values of the keys with some prefixes in a stopped member's database, which may lack the last
// changes in the log. It changes nothing. It returns none if the data is damaged, or if both the member's addresses have changed.
func (c MemberConfig) StoredValues(prefixes ...string) map[string][]byte {
	if !c.hasData() || c.damage() != nil {
		return nil
	}
	members, _ := offline.Members(c.Dir) // damage has read them.
	stayed := func(m peer) bool {
		return etcd.HostPort(m.PeerURLs[0]) == c.Peers[c.Name] || len(m.ClientURLs) > 0 && etcd.HostPort(m.ClientURLs[0]) == c.AdvertiseClient
	}
	if !slices.ContainsFunc(members, stayed) {
		return nil
	}
	values, _ := offline.Values(c.Dir, prefixes...) // And these.
	return values
}

// refuseEarlierLease keeps a server or a storage node of such a version from registering again when it wakes: version 1 reads
// the cluster's version only when it starts. Every other call stays open, for etcd's own tools.
func refuseEarlierLease(call *tap.Info) error {
	forLease := call.FullMethodName == etcdserverpb.Lease_LeaseGrant_FullMethodName || call.FullMethodName == etcdserverpb.Lease_LeaseKeepAlive_FullMethodName
	if forLease && !slices.Contains(call.Header.Get(etcd.CallerHeader), etcd.CallerVersion) {
		return status.Error(codes.FailedPrecondition, "the masters run a later version of Tern, and give this program no lease: upgrade this node")
	}
	return nil
}
