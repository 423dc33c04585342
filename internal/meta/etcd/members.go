package etcd

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/terntables/tern/internal/base/backoff"
)

// A member that returns uses these calls to find out whether the others go on without it, and to join them again.

const (
	// ElectionWait is how long members have to choose a leader.
	ElectionWait = 3 * time.Second
	// NoKey never exists. To delete it adds an entry to the log, changes no revision, and works even in a full database.
	NoKey = "\x00"
)

// Members lists them, as a quorum has them.
func (c *Client) Members(ctx context.Context) ([]*etcdserverpb.Member, error) {
	ctx, cancel := c.begin(ctx)
	defer cancel()
	list, err := c.Raw().MemberList(ctx)
	if err != nil {
		return nil, err
	}
	c.clusterID.Store(list.Header.GetClusterId())
	return list.Members, nil
}

// Commits reports whether the members can commit a write. It first waits for a read, since etcd
// repeats that after an election, whereas a write that went to the last leader only times out.
func (c *Client) Commits(ctx context.Context) bool {
	electing, cancel := context.WithTimeout(ctx, ElectionWait)
	defer cancel()
	if backoff.Until(electing, func() error { _, err := c.Members(electing); return err }) != nil {
		return false
	}
	writing, cancel := context.WithTimeout(ctx, 2*CallTimeout) // A second attempt outlasts another election.
	defer cancel()
	return backoff.Until(writing, func() error {
		ctx, cancel := c.begin(writing)
		defer cancel()
		_, err := c.Raw().Delete(ctx, NoKey)
		return err
	}) == nil
}

// ReplaceWithLearner removes the member at a peer URL, if there is one, and adds a learner there. It returns all members.
func (c *Client) ReplaceWithLearner(ctx context.Context, peerURL string) ([]*etcdserverpb.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	members, err := c.Members(ctx)
	if i := slices.IndexFunc(members, func(m *etcdserverpb.Member) bool { return slices.Contains(m.PeerURLs, peerURL) }); i >= 0 {
		_, err = c.Raw().MemberRemove(ctx, members[i].ID)
	}
	if err != nil {
		return nil, Failed(err)
	}
	added, err := c.Raw().MemberAddAsLearner(ctx, []string{peerURL})
	if err != nil {
		return nil, Failed(err)
	}
	return added.Members, nil
}
