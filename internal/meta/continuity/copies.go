package continuity

// This file has a Follower's part in the doubt about folders that are copies.

import (
	"context"
	"errors"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
)

// ErrMayBeACopy says why masters wait for a person, although all storage nodes have agreed.
var ErrMayBeACopy = errors.New("this cluster may be a copy, and lack what its original has taken since: half of the failure domains or more " +
	"have copies of folders, and a master is not on its own folder. " +
	"If the cluster has been moved or restored, or this copy is meant to serve, run 'tern confirm-recovery'")

// remarkOnCopies makes a master's remarks on a vote that has mostly copies, and returns the votes with them.
// A master that has served in this run is no copy, whatever it started from.
func (f *Follower) remarkOnCopies(
	ctx context.Context, s *followerState, masters registry.Identity, voters []timeline.Voter, votes []timeline.Vote,
) ([]timeline.Vote, error) {
	if !timeline.MostlyCopies(voters, votes) {
		return votes, nil
	}
	var remarks []timeline.Remark
	if !f.OwnFolder && s.followed.Current == 0 {
		remarks = append(remarks, timeline.MasterCopied)
	}
	if f.CopyMeant {
		remarks = append(remarks, timeline.CopyMeant)
	}
	for _, remark := range remarks {
		if v := (timeline.Vote{Timeline: masters.Current, Remark: remark}); !slices.Contains(votes, v) {
			if err := f.raw.PutVote(ctx, masters, v); err != nil {
				return nil, err
			}
			votes = append(votes, v)
		}
	}
	return votes, nil
}

// ConfirmCopy gives a person's word that the cluster is to serve. It fails with errs.NotServing unless the master waits with ErrMayBeACopy.
func (f *Follower) ConfirmCopy(ctx context.Context) error {
	s := f.last.Load()
	if !errors.Is(s.err, ErrMayBeACopy) {
		return errs.New(errs.NotServing, "%s does not wait for a copy to be confirmed", f.Name)
	}
	masters, err := f.raw.Identity(ctx)
	if err != nil {
		return err
	}
	if masters.Current != s.proposal || masters.State != timeline.Proposed {
		return errs.New(errs.NotServing, "the vote has ended meanwhile")
	}
	return f.raw.PutVote(ctx, masters, timeline.Vote{Timeline: masters.Current, Remark: timeline.CopyMeant})
}

func (g *guard) CopyInDoubt() error {
	if !g.follower.last.Load().copied {
		return nil
	}
	return g.follower.errCopied()
}

func (g *guard) CaughtUp(ctx context.Context) {
	if g.CopyInDoubt() != nil {
		g.follower.vouched.Store(true)
		_, _ = g.follower.checkNow(ctx) // Failing that, the next check sees to it.
	}
}

func (f *Follower) errCopied() error {
	return errs.New(errs.NotServing, "the folder of %s is a copy, or may be one, and counts only when storage nodes "+
		"in half of the failure domains vouch for the masters, or after %v once every domain runs or is given up with 'tern forget-store'", f.Name, copyDoubt)
}

func (g *guard) BeforeGoingBack(ctx context.Context, s registry.Store) error {
	old, err := g.records.Store(ctx, s.Name)
	if err != nil || old.Left != s.Disk {
		return err
	}
	voters, _, err := g.records.votes(ctx)
	if err != nil || !timeline.MostlyUnconfirmed(voters) {
		return err
	}
	if last := g.follower.last.Load(); last.proposal == last.followed.Current { // The node has taken part in the vote, from this folder.
		return nil
	}
	if err := g.records.Propose(ctx, timeline.Restart); err != nil {
		return err
	}
	return errs.New(errs.NotServing, "%s is back on its own folder, and the storage nodes must confirm the masters' records", s.Name)
}
