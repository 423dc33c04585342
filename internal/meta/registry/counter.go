package registry

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/meta/timeline"
)

// VoteCounter lets a master that has yet to catch up count the votes on the others' timeline. They may be of a
// version that counts none. The zero value is ready, and it is not safe for concurrent use.
type VoteCounter struct {
	proposal timeline.ID
	since    time.Time
}

// Count confirms a proposed restart if enough storage nodes have consented. It is to be called until the vote has ended.
func (c *VoteCounter) Count(ctx context.Context, r *Registry, masters Identity) error {
	if masters.State != timeline.Proposed || masters.Cause != timeline.Restart {
		return nil
	}
	if c.proposal != masters.Current {
		c.proposal, c.since = masters.Current, time.Now()
	}
	voters, votes, err := r.votes(ctx)
	if err != nil {
		return err
	}
	next, _ := masters.Tally(voters, votes, time.Since(c.since))
	if next.State != timeline.Confirmed {
		return nil
	}
	return r.replaceHistory(ctx, masters, next)
}
