package continuity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/snapshot"
	"github.com/terntables/tern/internal/meta/timeline"
)

// maxBallotBytes is enough for over a thousand storage nodes, and keeps a confirmation within etcd's limit on requests.
const maxBallotBytes = 384 << 10

// errOthersVoting is what a node waits for once it has done its part in a vote.
var errOthersVoting = errors.New("the masters have restarted, and most storage nodes must confirm that their records are up to date")

// consider plays the node's part in the vote on a proposed timeline. It returns what the node is waiting for.
func (f *Follower) consider(ctx context.Context, s *followerState, masters registry.Identity) error {
	if s.proposal != masters.Current {
		s.proposal, s.proposedAt, s.voted = masters.Current, time.Now(), false
		f.sight(ctx)
	}
	foreign := s.cluster != "" && s.cluster != masters.Cluster
	var objection string
	switch {
	case foreign && f.Votes && masters.Cause == timeline.Founding:
		objection = fmt.Sprintf("the storage node %s already belongs to cluster %s: give the masters back their folders", f.Name, s.cluster)
	case foreign: // A node that was pointed at these masters by mistake has no say.
		return fmt.Errorf("the masters are starting another cluster (%s, and this node's is %s)", masters.Cluster, s.cluster)
	case f.Votes && masters.Recovers(s.seen) && !masters.HasLost(s.seen):
	case f.Remember != nil && masters.Cause != timeline.AcceptedLoss && !masters.Holds(s.seen) && !f.mayForget(*s, masters):
		objection = f.objection(*s, masters)
		// The masters have served without this node since, so to stop them now would save nothing. It casts no vote.
		if passed, err := f.raw.passedOver(ctx, f.Name, s.seen); err != nil || f.Votes && (passed || masters.WentOnWithout(s.seen) && !masters.HasLost(s.seen)) {
			return errors.Join(errors.New(objection), err)
		}
	case masters.Cause == timeline.Founding && f.TurnedAway != nil:
		// A storage node that other masters serve never reads this proposal. It only keeps trying this master's address.
		if store := f.TurnedAway(s.proposedAt); store != "" {
			objection = fmt.Sprintf("the storage node %.64s calls this master, and already belongs to a cluster that other masters serve: "+
				"start this one with their --peers", store)
		}
	}
	if objection != "" {
		return errors.Join(errors.New(objection), f.raw.ReplaceHistory(ctx, masters, masters.Refuse(objection)))
	}
	s.undecided = f.Votes || f.Tallies
	if f.Votes && !s.voted {
		vote := f.voteOn(s, masters)
		if (masters.Cause == timeline.AcceptedLoss || masters.Recovers(s.seen)) && f.Saved != nil && !vote.Empty {
			if err := f.offerAll(ctx, masters, &vote); err != nil {
				return err
			}
		}
		if err := f.raw.PutVote(ctx, masters, vote); err != nil {
			return err
		}
		s.voted = true
	}
	if f.Tallies {
		return f.tally(ctx, s, masters)
	}
	return errOthersVoting
}

func (f *Follower) voteOn(s *followerState, masters registry.Identity) timeline.Vote {
	vote := timeline.Vote{Node: f.Name, Timeline: masters.Current, Seen: s.seen, Empty: s.cluster == "", Disk: f.Disk, Time: string(*f.kept.stored.Load())}
	vote.Addr, vote.InTouch = f.Addr, s.inTouch(masters)
	vote.RanOn = s.served && !s.copied && masters.JustBefore(s.followed.Current)
	vote.Copied, vote.Unmarked = s.copied && f.Copied, s.copied && f.Unmarked
	return vote
}

// voteLate casts the vote of a storage node that is about to enter a confirmed timeline, if an open ballot lacks it.
// Each vote has a key of its own, since hundreds may come at once. Each node counts after it has voted, so the last counts them all.
func (f *Follower) voteLate(ctx context.Context, s *followerState, masters registry.Identity) error {
	if !f.Votes || s.seen.Timeline == masters.Current {
		return nil
	}
	ctx = kv.Unchecked(ctx)
	ballot, _, err := keyspace.Get[timeline.Ballot](ctx, f.raw.kv, keyspace.BallotKey)
	own := f.voteOn(s, masters)
	if errs.Is(err, errs.Corrupt) { // That must keep no storage node out.
		return nil
	} else if err != nil || !ballot.Lacks(own) {
		return err
	}
	put := keyspace.Put(keyspace.VotesPrefix+f.Name, own.ForBallot())
	if _, err := f.raw.kv.Txn(ctx, []kv.Unchanged{masters.Unchanged, {Key: put.Key}}, put); err != nil { // Only a node's first vote counts.
		return err
	}
	late, err := keyspace.List[timeline.Vote](ctx, f.raw.kv, keyspace.VotesPrefix)
	if errs.Is(err, errs.Corrupt) {
		return nil
	} else if err != nil {
		return err
	}
	if !slices.ContainsFunc(late, func(v timeline.Vote) bool { return v.Node == f.Name && v.Timeline == masters.Current }) {
		return errTimelineEnded
	}
	for _, vote := range late {
		ballot.Add(vote)
	}
	if !ballot.Settles() {
		return nil
	}
	written, err := f.raw.kv.Txn(ctx, []kv.Unchanged{masters.Unchanged}, kv.Op{Key: keyspace.BallotKey}, keyspace.Put(keyspace.SettledKey, ballot.Ended))
	if err == nil && written == 0 {
		err = errTimelineEnded
	}
	return err
}

var errTimelineEnded = errors.New("the timeline has ended during this node's vote")

// inTouch reports whether the node has run on, and followed the last timeline until less than a lease before its end.
// The run count shows how long that one went on after the node's last check, however long etcd has been away since.
func (s *followerState) inTouch(masters registry.Identity) bool {
	if s.followed.Current == 0 {
		return false
	}
	missed := time.Duration(masters.Run-s.followed.Run) * time.Microsecond
	return s.seen.Tick >= int64(masters.Tick) || time.Since(s.touched) < inTouchFor ||
		masters.JustBefore(s.followed.Current) && 0 < missed && missed < inTouchFor
}

func (f *Follower) tally(ctx context.Context, s *followerState, masters registry.Identity) error {
	voters, votes, err := f.raw.votes(ctx)
	if err != nil {
		return err
	}
	if votes, err = f.remarkOnCopies(ctx, s, masters, voters, votes); err != nil {
		return err
	}
	waited := time.Since(s.proposedAt)
	if masters.Overrules(votes) {
		// Only the nodes that vote are overruled, and only their copies are used. So wait while more are arriving.
		if len(votes) != s.votes {
			s.votes, s.lastVoteAt = len(votes), time.Now()
		}
		waited = min(waited, time.Since(s.lastVoteAt))
		votes = append(votes, timeline.Vote{Timeline: masters.Current, Seen: s.seen}) // It must cover what this master has seen too.
	}
	next, missing := masters.Tally(voters, votes, waited)
	if next.State == timeline.Confirmed {
		return errors.Join(errors.New("confirming the timeline"), f.confirm(ctx, masters, next, voters, votes))
	}
	if masters.NeedsStores {
		return ErrNeedsStores
	}
	if len(missing) == 0 && masters.AwaitsPerson(voters, votes) {
		return ErrMayBeACopy
	}
	if len(missing) == 0 && masters.Cause == timeline.AcceptedLoss && len(masters.Past) == 0 {
		return snapshot.ErrNoCopy
	}
	if len(missing) == 0 && masters.Cause != timeline.Founding && !timeline.MostlyCopies(voters, votes) {
		return errors.New("at least one storage node must run, to check the masters' records")
	}
	if len(missing) == 0 {
		return errors.New("storage nodes have a few seconds to object to the masters' records")
	}
	doubts, _ := masters.Doubts(voters, votes)
	return timeline.MissingVotesError(missing, doubts)
}

func (f *Follower) confirm(ctx context.Context, masters registry.Identity, next timeline.History, voters []timeline.Voter, votes []timeline.Vote) error {
	if masters.Cause == timeline.Recovery && len(masters.Past) == 0 { // The order to take a storage node's copy has lapsed.
		return errors.New("this master has no records of its own: stop it, and run 'tern recover-master --accept-loss' again")
	}
	var last []kv.Op
	if masters.Overrules(votes) {
		var err error
		if last, err = snapshot.Restore(ctx, f.raw.kv, masters, voters, votes); err != nil {
			return err
		}
	}
	orders, err := f.raw.ordersIn(ctx, votes)
	if err != nil {
		return err
	}
	if early := len(orders) - kv.MaxOps/2; early > 0 { // A whole failure domain's do not fit.
		if err := snapshot.ApplyDuringVote(ctx, f.raw.kv, masters, orders[:early]); err != nil {
			return err
		}
		orders = orders[early:]
	}
	regained, err := f.raw.RegainTime(ctx, masters, votes)
	if err != nil {
		return err
	}
	if ballot, open := next.OpenBallot(voters, votes); open {
		if put := keyspace.Put(keyspace.BallotKey, ballot); len(put.Value) <= maxBallotBytes {
			last = append(last, put)
		}
	}
	return f.raw.ReplaceHistory(ctx, masters, next, slices.Concat(last, regained, orders)...)
}

// Stalled reports whether this master or storage node has done its part in a vote, and waited some seconds for the others.
func (f *Follower) Stalled() bool {
	s := f.last.Load()
	return s.undecided && (time.Since(s.proposedAt) > timeline.ObjectionWait || errors.Is(s.err, ErrMayBeACopy))
}

// passOver records that a confirmed timeline has gone on without what a storage node has seen.
func (r records) passOver(ctx context.Context, in registry.Identity, node string, seen timeline.Position) error {
	if passed, err := r.passedOver(ctx, node, seen); passed || err != nil {
		return err
	}
	_, err := r.kv.Txn(kv.Unchecked(ctx), []kv.Unchanged{in.Unchanged}, keyspace.Put(keyspace.PassedOverPrefix+node, seen))
	return err
}

// passedOver reports whether the records come from a timeline that has served in spite of this very objection.
func (r records) passedOver(ctx context.Context, node string, seen timeline.Position) (bool, error) {
	recorded, revision, err := keyspace.Get[timeline.Position](kv.Unchecked(ctx), r.kv, keyspace.PassedOverPrefix+node)
	return revision != 0 && recorded.Timeline == seen.Timeline && recorded.Generation == seen.Generation, err
}

// holdDeletes holds back all deletes in a history, unless they are held already.
func (r records) holdDeletes(ctx context.Context, in registry.Identity, why string) error {
	_, err := r.kv.Txn(kv.Unchecked(ctx), []kv.Unchanged{in.Unchanged, {Key: keyspace.DeletesHeldKey}}, keyspace.Put(keyspace.DeletesHeldKey, why))
	return err
}

// votes returns the votes so far, and who should vote: the storage nodes that are in some volume.
func (r records) votes(ctx context.Context) (voters []timeline.Voter, votes []timeline.Vote, err error) {
	ctx = kv.Unchecked(ctx)
	stores, err := keyspace.List[registry.Store](ctx, r.kv, keyspace.StoresPrefix)
	if err != nil {
		return nil, nil, err
	}
	volumes, err := keyspace.List[registry.Volume](ctx, r.kv, keyspace.VolumesPrefix)
	if err != nil {
		return nil, nil, err
	}
	votes, err = keyspace.List[timeline.Vote](ctx, r.kv, keyspace.VotesPrefix)
	return registry.VotersOf(stores, volumes), votes, err
}

// everyDomainRuns reports whether each failure domain that a vote would wait for has a storage node whose lease holds. One that
// knows of later records renews none. One that is Behind does not count, since it would not know. It reports false if it cannot tell.
func (r records) everyDomainRuns(ctx context.Context) bool {
	voters, _, err := r.votes(ctx)
	if err != nil {
		return false
	}
	running, err := keyspace.List[registry.Store](ctx, r.kv, keyspace.RunningPrefix)
	if err != nil {
		return false
	}
	stores, err := keyspace.List[registry.Store](ctx, r.kv, keyspace.StoresPrefix)
	if err != nil {
		return false
	}
	heard := map[string]bool{}
	for _, v := range voters {
		behind := slices.ContainsFunc(stores, func(s registry.Store) bool { return s.Name == v.Name && s.Behind })
		if !behind && slices.ContainsFunc(running, func(s registry.Store) bool { return s.Name == v.Name }) {
			heard[v.Domain] = true
		}
	}
	return len(running) > 0 && !slices.ContainsFunc(voters, func(v timeline.Voter) bool { return v.Awaited(true) && !heard[v.Domain] })
}

// offerAll offers every snapshot that the node has, and says so in its vote.
func (f *Follower) offerAll(ctx context.Context, on registry.Identity, vote *timeline.Vote) error {
	copies := [][]byte{f.Saved()}
	if f.Earlier != nil {
		copies = append(copies, f.Earlier()...)
	}
	copies = slices.DeleteFunc(copies, func(saved []byte) bool { return len(saved) == 0 })
	for i, saved := range copies {
		if err := snapshot.Offer(ctx, f.raw.kv, on, f.Name, i, saved); err != nil {
			return err
		}
		vote.Offers, vote.Earlier = true, i
	}
	return nil
}
