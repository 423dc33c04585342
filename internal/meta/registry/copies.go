package registry

// This file has a Follower's part in the doubt about folders that are copies.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/timeline"
)

// ErrMayBeACopy says why masters wait for a person, although all storage nodes have agreed.
var ErrMayBeACopy = errors.New("this cluster may be a copy, and lack what its original has taken since: half of the failure domains or more " +
	"have copies of folders, and a master is not on its own folder. " +
	"If the cluster has been moved or restored, or this copy is meant to serve, run 'tern confirm-recovery'")

// remarkOnCopies makes a master's remarks on a vote that has mostly copies, and returns the votes with them.
// A master that has served in this run is no copy, whatever it started from.
func (f *Follower) remarkOnCopies(
	ctx context.Context, s *standing, masters Identity, voters []timeline.Voter, votes []timeline.Vote,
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
			if err := f.raw.vote(ctx, masters, v); err != nil {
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
	return f.raw.vote(ctx, masters, timeline.Vote{Timeline: masters.Current, Remark: timeline.CopyMeant})
}

// CopyInDoubt fails with errs.NotServing while the node is on a copy of its folder, and has not caught up.
func (r *Registry) CopyInDoubt() error {
	if r.follower == nil || !r.follower.last.Load().copied {
		return nil
	}
	return r.follower.errCopied()
}

// CaughtUp ends that doubt. Call it when storage nodes in half of the failure domains have vouched for the node's timeline, in this run.
func (r *Registry) CaughtUp(ctx context.Context) {
	if r.CopyInDoubt() != nil {
		r.follower.vouched.Store(true)
		_, _ = r.follower.checkNow(ctx) // Failing that, the next check sees to it.
	}
}

func (f *Follower) errCopied() error {
	return errs.New(errs.NotServing, "the folder of %s is a copy, or may be one, and counts only when storage nodes "+
		"in half of the failure domains vouch for the masters, or after %v once every domain runs or is given up with 'tern forget-store'", f.Name, copyDoubt)
}

// errMissingVotes is given the result of timeline.History.Doubts.
func errMissingVotes(missing []string, doubts map[string]string) error {
	var why []string
	for _, name := range slices.Sorted(maps.Keys(doubts)) {
		why = append(why, fmt.Sprintf(". %s counts only if every domain agrees, since %s", name, doubts[name]))
	}
	return fmt.Errorf("storage nodes in most failure domains must confirm that the masters' records are up to date, and these have not: %.2000s. "+
		"Start them on their own disks, or run 'tern forget-store' on those that are gone for good%.600s", strings.Join(missing, ", "), strings.Join(why, ""))
}
