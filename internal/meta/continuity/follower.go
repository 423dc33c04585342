// Package continuity keeps a node from acting on metadata that has gone back, as after a restore of the masters' disks (rule 9).
//
// A Follower remembers how far its node has seen the records go (follower.go), and votes on them when the masters restart (vote.go).
// A node that changes the records writes a checkpoint, called a stamp, for storage nodes to remember (stamp.go).
// Package timeline has the decisions, and docs/design/metadata.md the design.
package continuity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/snapshot"
	"github.com/terntables/tern/internal/meta/timeline"
)

const (
	// checkEvery is how far the Position of a node with a disk may lag behind the records. New tables
	// and servers are noted at once.
	checkEvery = time.Second
	// promptChecks is how many changes of servers in a row are. In a cold start, each storage node would otherwise check for each server.
	// No write rests on those checks: a log has its own nodes remember its first segment.
	promptChecks = 16
	// checkEveryWithoutDisk only finds out that an outside etcd has gone back.
	checkEveryWithoutDisk = 5 * time.Second
	// checkPause bounds the checks that callers can cause.
	checkPause = 5 * time.Millisecond
	// ProposeAgainAfter leaves the masters that caused a refusal time to roll back.
	ProposeAgainAfter = 10 * time.Second
	// giveUpAfter is how long a node with no disk keeps to its history while every master that answers has gone on without it.
	giveUpAfter = 10 * time.Second
	// strayTimeout is how long a storage node that starts asks its masters in turn, before it dials them all again.
	strayTimeout = 4 * time.Second
	// copyDoubt is how long a node on a copy of its folder must follow a timeline that it did not see confirmed, before it asks who else does.
	// A master that was restored with it gives etcd a quorum a moment before it ends that timeline, and leases that were restored have yet to run out.
	copyDoubt = 15 * time.Second
	// inTouchFor is as long as a storage node's lease. A node gives that up when etcd has been away, and may be caught before it has the next.
	inTouchFor = 5 * time.Second
	// complainEvery is how often a node repeats why it waits. It says nothing for the first second.
	complainEvery = 5 * time.Second
	// unansweredFor is how long it says nothing of masters that merely do not answer.
	unansweredFor = 4 * complainEvery
)

var (
	// ErrStartAgain tells a node to forget all that it has in memory, and to join the cluster again.
	ErrStartAgain = errors.New("the masters' records have been replaced")
	// ErrRefused tells a master that a storage node has objected to the timeline that it started in.
	ErrRefused = errors.New("a master refuses to serve from these records")
	// ErrLeftBehind ends a server whose masters are a restore or a copy that lacks what it has seen. Only a person can tell which.
	ErrLeftBehind    = errors.New("this server has seen more than its masters have, and stops so as not to take its clients to a copy of the cluster")
	errCopiedFolders = errors.New("a master and many storage nodes have started on copies of their folders: " +
		"if they have only been moved or restored, restart this node")
	// ErrNeedsStores says why a founding waits.
	ErrNeedsStores = errors.New("a cluster is founded only when three storage nodes with empty folders have reached its masters: start them. " +
		"If they have data, give the masters back their folders and their --peers. See 'tern init --help'")
)

// FollowerConfig describes a node to its Follower.
type FollowerConfig struct {
	Name string
	Addr string // Tells the node from a copy of it, in its objections.
	Log  *slog.Logger

	// Cluster and Seen are what the node's disk remembers, if anything.
	Cluster string
	Seen    timeline.Position
	// Unpinned says that an earlier version wrote Seen, and so pinned no page of stamps for it.
	Unpinned bool
	// Copied says that the node's folder is not the one in which it wrote Seen, but a copy, which may be old.
	Copied bool
	// Unmarked says that an earlier version wrote Seen, and left no sign by which to tell a copy. The folder is doubted like one.
	Unmarked bool
	// CaughtUp must be set if one of those is. It is called when that doubt ends, and only then may Remember erase the sign of it. It ends when
	// the node sees a timeline confirmed, by Registry.CaughtUp, or if after copyDoubt every failure domain runs.
	CaughtUp func()
	// Disk is the identity of a storage node's folder, if it has one.
	Disk string
	// Remember writes Cluster and Seen to that disk. It is nil for a node that has none. It may fail or hang.
	Remember func(cluster string, seen timeline.Position) error
	// KeptTime is what KeepTime last wrote to a storage node's disk, durably. KeepTime may fail or hang, and is called by one goroutine at a time.
	KeptTime []byte
	KeepTime func([]byte) error
	// Saved, if not nil, returns the last copy that the node has from Registry.SaveRecords, or nil.
	Saved func() []byte
	// Earlier, if not nil, returns the copies of earlier generations that the node keeps until a recovery is confirmed.
	Earlier func() [][]byte
	// Unused, if not nil, reports that the node has never served, and so may move to another cluster.
	Unused func() bool

	// GivesUp lets a node with no disk end with ErrLeftBehind. Otherwise it waits for its own masters.
	GivesUp bool

	// Several says that the node was given more than one address of etcd, so one may be a stray master's.
	Several bool

	Votes   bool // As a storage node does.
	Tallies bool // As a master does.
	// OwnFolder says that a master's folder is the very one in which it wrote Seen.
	OwnFolder bool
	// CopyMeant has a master say for a person that a copy of the whole cluster is to serve.
	CopyMeant bool
	// TurnedAway, if not nil, names a storage node of another cluster that has called this master's etcd since a moment, or returns "".
	TurnedAway func(since time.Time) string

	// Entered is told of each timeline that the node follows, before any call to etcd is made in it.
	Entered func(timeline.ID)
}

// Follower keeps one node to the cluster and the history that it has seen (rule 9).
//
// Invariant: the node's Position only moves to a confirmed timeline whose History holds the last Position.
// While the masters have no such timeline, the Registry from Await makes no call to etcd.
type Follower struct {
	FollowerConfig
	raw      records
	required requirement
	created  time.Time

	vouched atomic.Bool // Registry.CaughtUp has been called.
	recheck notify.Signal
	checked notify.Broadcast // Raised after each check, and when told or written changes.
	begun   atomic.Int64     // Counts the checks.
	last    atomic.Pointer[followerState]
	entries sync.Map // From each timeline.ID that the node has followed in this run to the kv.Revision at which it began to.

	told    atomic.Pointer[timeline.Position] // Nil, or the latest that Registry.Remember was given.
	written atomic.Pointer[timeline.Position] // Nil, or the latest that has been written to the node's disk.
	sighted atomic.Pointer[registry.Sighting] // Nil, or as in registry.Continuity.
	kept    keptTime
	saver   snapshot.Saver
	writers writers // Of stamps.
}

// followerState is what a check leaves a node knowing.
type followerState struct {
	check    int64             // Its number,
	began    time.Time         // and when it began.
	followed registry.Identity // Zero until the node has followed a timeline in this run.
	entered  time.Time         // When it began to follow that one.
	steady   time.Time         // Since when every check has found that one to go on.
	touched  time.Time         // When one last did.
	served   bool              // It has seen the time published in that one, which no copy does before it begins another.
	cluster  string
	seen     timeline.Position
	pinned   pinned
	copied   bool // As FollowerConfig.Copied or Unmarked, until the node has caught up.

	err error // Why the check did not find the node's timeline confirmed.
	// barred says that the masters have answered, and have no timeline for the node. It outlasts checks that get no answer.
	barred  bool
	refused *registry.Identity // Set if they have a timeline that has been refused.

	replacedSince time.Time // Of the first of the latest checks that all found another history confirmed.

	undecided bool // Set if they have one that is proposed, and the node takes part in the vote and has no objection.

	asked      kv.Revision // At which it last read the masters' history.
	proposal   timeline.ID // The latest that the node has seen,
	proposedAt time.Time   // when it first did,
	voted      bool        // and whether it has voted on it.

	votes      int       // How many a master last counted on a loss that is to be accepted,
	lastVoteAt time.Time // and when that number changed.
}

// NewFollower returns a Follower that does nothing until Run.
func NewFollower(store kv.Store, c FollowerConfig) *Follower {
	f := &Follower{FollowerConfig: c, raw: recordsIn(store), required: requirement{store: store}, created: time.Now(), recheck: notify.NewSignal()}
	if c.Votes {
		f.required.voter = c.Name
	}
	f.kept.writing = make(chan struct{}, 1)
	f.kept.stored.Store(&c.KeptTime)
	f.last.Store(&followerState{cluster: c.Cluster, seen: c.Seen, copied: c.Copied || c.Unmarked,
		barred: true, err: errors.New("the masters have not answered yet")})
	return f
}

// Run follows the masters until ctx ends, or it returns ErrStartAgain or ErrLeftBehind.
func (f *Follower) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	untilTimeSeen, timeSeen := context.WithCancel(ctx)
	defer timeSeen()
	// Only a new cluster has published no time. A node needs to have seen one, to show in a vote that it was in touch.
	awaitFirstTime := sync.OnceFunc(func() {
		running.Go(func() { f.recheckOnChanges(untilTimeSeen, keyspace.HorizonKey, rate.Inf) })
	})
	pause := checkEveryWithoutDisk
	running.Go(func() { f.recheckOnChanges(ctx, keyspace.ConfirmedPrefix, rate.Inf) })
	if f.Remember != nil {
		pause = checkEvery
		running.Go(func() { f.recheckOnChanges(ctx, keyspace.TablesPrefix, rate.Inf) })
		running.Go(func() { f.recheckOnChanges(ctx, keyspace.IncarnationsPrefix, rate.Every(checkEvery)) })
		running.Go(func() { f.remember(ctx) })
	}
	var retry backoff.Backoff
	var nextComplaint time.Time
	for ctx.Err() == nil {
		before := *f.last.Load()
		now := f.check(ctx, before)
		if errors.Is(now.err, ErrStartAgain) || errors.Is(now.err, ErrLeftBehind) {
			return now.err
		}
		f.last.Store(&now)
		f.checked.Raise()
		f.logProgress(&before, &now)
		if now.err == nil {
			retry, nextComplaint = backoff.Backoff{}, time.Time{}
			if now.followed.Run != 0 {
				timeSeen()
			} else if f.Votes {
				awaitFirstTime()
			}
			f.rest(ctx, pause)
			continue
		}
		if nextComplaint.IsZero() {
			nextComplaint = time.Now().Add(time.Second)
		} else if (now.barred || time.Since(now.touched) > unansweredFor) && time.Now().After(nextComplaint) && ctx.Err() == nil {
			f.Log.Warn("waiting for the masters", "why", now.err)
			nextComplaint = time.Now().Add(complainEvery)
		}
		if now.proposal != before.proposal {
			retry = backoff.Backoff{} // The masters are back, and the vote takes milliseconds.
		}
		if errors.Is(now.err, errOthersVoting) && f.giveWay(ctx, &now) {
			retry = backoff.Backoff{}
		}
		_ = retry.Wait(ctx)
	}
	return nil
}

// logProgress tells when the stages of a start ended.
func (f *Follower) logProgress(before, now *followerState) {
	if now.proposal != before.proposal {
		f.Log.Info("the masters have started, and their records are being voted on")
	}
	if now.followed.Current != before.followed.Current {
		f.Log.Info("following the masters' records", "revision", now.followed.Revision)
	}
}

// giveWay rests after a slow check, and reports whether the vote has ended meanwhile. A thousand nodes that ask again and again are what makes a vote slow.
func (f *Follower) giveWay(ctx context.Context, s *followerState) (ended bool) {
	const slowCheck = 20 * time.Millisecond
	if time.Since(s.began) <= slowCheck {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, checkEvery)
	defer cancel()
	changed := make(chan struct{})
	go func() {
		for range f.raw.kv.Watch(kv.Unchecked(ctx), keyspace.HistoryKey, s.asked) { // It only ends the rest, so any member may say so.
			close(changed)
			return
		}
	}()
	select {
	case <-changed:
		return true
	case <-f.recheck:
	case <-ctx.Done():
	}
	return false
}

func (f *Follower) rest(ctx context.Context, pause time.Duration) {
	_ = backoff.Sleep(ctx, checkPause)
	timer := time.NewTimer(pause)
	defer timer.Stop()
	select {
	case <-f.recheck:
	case <-timer.C:
	case <-ctx.Done():
	}
}

// check asks the masters once, and does what their answer asks of this node.
func (f *Follower) check(ctx context.Context, s followerState) followerState {
	s.check, s.began = f.begun.Add(1), time.Now()
	s.seen = f.withTold(s.seen) // Before the masters are asked, so that they must have it.
	if !s.barred {
		latest, holds, err := f.glance(ctx, s)
		if err != nil {
			s.err = err
			return s
		}
		if holds {
			return f.follow(ctx, s, latest)
		}
	}
	masters, err := f.identity(ctx, s.seen)
	replacedSince := cmp.Or(s.replacedSince, time.Now())
	s.barred, s.refused, s.undecided, s.replacedSince, s.asked = true, nil, false, time.Time{}, masters.Revision
	switch {
	case err != nil && errs.KindOf(err) == errs.Unknown:
		s.err = fmt.Errorf("check that they run, that 'tern init' has been run, and that --etcd has their --etcd-listen addresses: %w", err)
	case err != nil:
		s.err = err
	case !f.Tallies && s.followed.Current == 0 && masters.Joinable() != nil:
		s.err = masters.Joinable()
	case f.stuckWithAStray(s, masters):
		s.err = fmt.Errorf("%w, or a stray master answers, on which 'tern init' has not succeeded. %s", ErrStartAgain, masters.Objection)
	case masters.FoundingRefused():
		s.err = fmt.Errorf("the masters have no cluster, and 'tern init' was refused, since %s", masters.Objection)
	case f.Tallies && masters.Joinable() != nil: // No master serves under an earlier version, and a proposal raises it.
		s.err = cmp.Or(f.raw.ProposeAfter(ctx, masters, timeline.Restart), errOthersVoting)
	case masters.State == timeline.Refused:
		s.refused, s.err = &masters, fmt.Errorf("%w: %s", ErrRefused, masters.Objection)
		if f.Tallies && s.followed.Current != 0 && time.Since(s.proposedAt) > ProposeAgainAfter {
			// A master that is starting gives up. One that was running asks again: a person may have removed the objector.
			s.proposedAt = time.Now()
			_ = f.raw.ProposeAfter(ctx, masters, timeline.Restart)
		}
	case masters.State == timeline.Proposed:
		s.err = f.consider(ctx, &s, masters)
	default:
		s.replacedSince = replacedSince
		if s.err = f.accept(ctx, s, masters); s.err == nil {
			masters.Tick = 0 // The member that gave it may have been another cluster's. The next glance has it.
			return f.follow(ctx, s, masters)
		}
	}
	return s
}

func (f *Follower) identity(ctx context.Context, seen timeline.Position) (registry.Identity, error) {
	if f.Votes {
		return f.raw.identityFor(ctx, f.Name, seen, f.Unpinned && seen == f.Seen)
	}
	return f.raw.Identity(ctx)
}

// stuckWithAStray reports whether a node that is starting should dial all its masters again, since the one that answers
// has a founding that does not end. The client of etcd may have stopped using the others.
func (f *Follower) stuckWithAStray(s followerState, masters registry.Identity) bool {
	if !f.Several || s.followed.Current != 0 || time.Since(f.created) < strayTimeout {
		return false
	}
	waits := masters.NeedsStores && s.proposal == masters.Current && time.Since(s.proposedAt) > strayTimeout
	return masters.FoundingRefused() || waits && !f.Votes
}

// glance is the usual check. It reads three small keys, and reports whether the node's timeline goes on.
func (f *Follower) glance(ctx context.Context, s followerState) (latest registry.Identity, holds bool, err error) {
	latest = s.followed
	if f.Remember != nil { // It is read first, so that it is of the timeline that is then found to go on.
		if latest.Tick, latest.Run, err = f.raw.Tick(ctx); errors.Is(err, kv.ErrRequirement) {
			return latest, false, nil
		} else if err != nil {
			return latest, false, err
		}
	}
	stamp, err := f.raw.kv.Get(ctx, keyspace.StampKey)
	if errors.Is(err, kv.ErrRequirement) {
		return latest, false, nil
	} else if err != nil {
		return latest, false, err
	}
	latest.Stamp, latest.Quiet = stamp.Revision, registry.QuietOf(stamp)
	found, revision, err := f.raw.kv.List(kv.Unchecked(ctx), keyspace.ConfirmedKey(s.seen.Timeline))
	latest.Revision = revision
	return latest, len(found) == 1 && latest.Holds(s.seen) && (!f.Votes || !latest.Quiet.Forgets(s.seen)), err
}

// follow moves the node to a timeline that it has accepted, or further along the same one.
func (f *Follower) follow(ctx context.Context, s followerState, masters registry.Identity) followerState {
	if s.barred || s.err != nil {
		s.steady = time.Now()
	}
	if s.err = f.pin(ctx, &s, masters); s.err != nil {
		return s
	}
	entering := s.followed.Current != masters.Current
	s.served = !entering && (s.served || s.followed.Tick != 0 && masters.Tick > s.followed.Tick)
	s.followed, s.cluster, s.barred, s.err = masters, masters.Cluster, false, nil
	s.replacedSince, s.touched = time.Time{}, time.Now()
	tick := int64(masters.Tick)
	if s.seen.Generation == masters.Generation {
		tick = max(tick, s.seen.Tick)
	}
	tokensBefore := s.seen.TokensBefore
	if f.Votes && (s.seen.Stamp != int64(masters.Stamp) || s.seen.Generation != masters.Generation) {
		tokensBefore = f.raw.tokensBefore(ctx)
	}
	s.seen = timeline.Position{Generation: masters.Generation, Timeline: masters.Current, Revision: int64(masters.Revision), Tick: tick}
	s.seen.Stamp, s.seen.Mark, s.seen.TokensBefore = int64(masters.Stamp), masters.Quiet.LastMark(), tokensBefore
	f.required.enter(masters.Current, masters.Revision)
	if entering {
		s.entered = time.Now()
		f.entries.Store(masters.Current, masters.Revision)
		f.Entered(masters.Current)
	}
	if s.copied && (s.proposal == masters.Current || f.vouched.Load() || time.Since(s.steady) >= copyDoubt && f.raw.everyDomainRuns(ctx)) {
		s.copied = false
		f.CaughtUp()
	}
	return s
}

// accept returns nil if the node may follow a confirmed timeline.
func (f *Follower) accept(ctx context.Context, s followerState, masters registry.Identity) error {
	foreign := s.cluster != "" && s.cluster != masters.Cluster
	switch {
	case (foreign || !masters.Holds(s.seen) || masters.CopiedSince(s.seen.Timeline)) && f.Unused != nil && f.Unused():
		return ErrStartAgain
	case foreign && f.Remember == nil:
		return fmt.Errorf("this node has served cluster %s, and the masters' is %s: check their addresses and folders, or restart it to join theirs",
			s.cluster, masters.Cluster)
	case foreign && f.Several && masters.Stamp == 0 && s.followed.Current == 0: // That cluster has never had a log, and the next address may be right.
		if time.Since(f.created) > strayTimeout { // The client of etcd may have stopped using the others.
			return fmt.Errorf("%w, or a stray master answers with cluster %s: keep this node's folder, which is of %s", ErrStartAgain, masters.Cluster, s.cluster)
		}
		return fmt.Errorf("this node belongs to cluster %s, and a master has answered with another, unused one (%s)", s.cluster, masters.Cluster)
	case foreign:
		return errs.New(errs.Precondition, "this node belongs to another cluster (%s, and the masters' is %s): "+
			"check the addresses and the folders of the masters. Keep this node's folder: it may have the only copy of some data", s.cluster, masters.Cluster)
	case masters.Holds(s.seen) && s.followed.Current != 0 && s.followed.Generation != masters.Generation:
		return ErrStartAgain
	case f.GivesUp && masters.CopiedSince(s.seen.Timeline): // It may have every record, and still lack writes.
		if time.Since(s.replacedSince) > giveUpAfter {
			return fmt.Errorf("%w. If the whole cluster has been restored, start it again. %w", ErrLeftBehind, errCopiedFolders)
		}
		return errCopiedFolders
	case masters.Holds(s.seen) && masters.Unchanged.Revision == 0:
		// The cluster is older than timelines, so its first one has yet to be stored.
		return errors.Join(errors.New("storing the cluster's first timeline"), f.raw.ReplaceHistory(ctx, masters, masters.History))
	case masters.Holds(s.seen):
		return f.voteLate(ctx, &s, masters)
	case f.mayForget(s, masters) && s.followed.Current != 0:
		return ErrStartAgain // Its memory may have records that are lost.
	case f.mayForget(s, masters):
		return nil
	case f.Remember == nil && masters.Overruled.Generation > s.seen.Generation && time.Since(s.replacedSince) > giveUpAfter:
		return ErrStartAgain // A person has accepted a loss, and this node had seen a moment more than the storage nodes.
	case masters.Current == s.seen.Timeline && f.Remember != nil:
		// etcd has gone back with no restart that a master saw: it is an outside one, or a machine was resumed from
		// a snapshot. Its revision would soon pass this node's, so the timeline must end here, where the gap shows.
		proposed := masters.Propose(timeline.NewID(), timeline.Restart, int64(masters.Tick)).Stamped(int64(masters.Stamp), masters.Quiet)
		_ = f.raw.ReplaceHistory(ctx, masters, proposed.EndingAt(int64(masters.Revision)))
	case f.GivesUp && !s.followed.Includes(masters.Current) && time.Since(s.replacedSince) > giveUpAfter:
		return fmt.Errorf("%w. If the whole cluster has been restored, start it again. %s", ErrLeftBehind, f.objection(s, masters))
	case f.Remember == nil: // It must not take its clients to a copy of the cluster by itself.
		return fmt.Errorf("%s; if they are as they should be, restart this node", f.objection(s, masters))
	case f.Votes:
		// It comes too late for the vote. It must not stop the cluster, since it may itself have strayed from a copy.
		if f.raw.holdDeletes(ctx, masters, f.objection(s, masters)) == nil {
			_ = f.raw.passOver(ctx, masters, f.Name, s.seen)
		}
	}
	return errors.New(f.objection(s, masters))
}

// mayForget reports whether the node may go on without what it has seen and the masters lack.
func (f *Follower) mayForget(s followerState, masters registry.Identity) bool {
	if f.Votes {
		return masters.Recovered(s.seen) && !masters.HasLost(s.seen)
	}
	return masters.Settled(s.seen.Timeline)
}

func (f *Follower) objection(s followerState, masters registry.Identity) string {
	return fmt.Sprintf("%s at %s has seen %s. If it has followed a copy of this cluster, or a master that had been replaced, "+
		"stop that node. Otherwise the masters have started from an old copy of their folders: bring back the newest, "+
		"or see 'tern recover-master --help'", f.Name, f.Addr, masters.Lacks(s.seen, int64(masters.Revision)))
}

// recheckOnChanges has the node check at once when a key under the prefix changes. Changes beyond a pace are left to the regular check,
// and the node then spares etcd the watch for a while.
func (f *Follower) recheckOnChanges(ctx context.Context, prefix string, pace rate.Limit) {
	prompt := rate.NewLimiter(pace, promptChecks)
	for retry := new(backoff.Backoff); retry.Wait(ctx) == nil; {
		s, err := f.await(ctx, func(s *followerState) bool { return s.err == nil })
		if err != nil {
			return
		}
		flooded := false
		for changes := range f.raw.kv.Watch(ctx, prefix, s.followed.Revision) {
			if flooded = !prompt.AllowN(time.Now(), len(changes)); flooded {
				break
			}
			f.recheck.Raise()
		}
		if f.recheck.Raise(); flooded {
			_ = backoff.Sleep(ctx, promptChecks*checkEvery)
		}
	}
}

// remember writes the node's Position to its disk. It is apart from the checks because a disk can hang. If a write
// fails, an older Position is still true, and the node must run all the same, to serve its files and to say what is wrong.
func (f *Follower) remember(ctx context.Context) {
	for written := f.Seen; ctx.Err() == nil; {
		s, err := f.await(ctx, func(s *followerState) bool { return f.withTold(s.seen) != written })
		if err != nil {
			return
		}
		seen := f.withTold(s.seen)
		if f.Remember(s.cluster, seen) == nil {
			written = seen
			f.written.Store(&seen)
			f.checked.Raise()
		} else {
			_ = backoff.Sleep(ctx, checkEvery)
		}
	}
}

// await returns the first followerState that satisfies done. If ctx ends first, it returns the latest, and ctx's error.
func (f *Follower) await(ctx context.Context, done func(*followerState) bool) (*followerState, error) {
	for {
		next := f.checked.Next()
		s := f.last.Load()
		if done(s) {
			return s, nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return s, ctx.Err()
		}
	}
}

// checkNow returns the result of a check that begins after the call.
func (f *Follower) checkNow(ctx context.Context) (*followerState, error) {
	before := f.begun.Load()
	f.recheck.Raise()
	return f.await(ctx, func(s *followerState) bool { return s.check > before })
}

// Await waits until the node follows a confirmed timeline, and returns a Registry that keeps to it. It fails if
// the node's disk is of another cluster or the records of another format, and on a master with ErrRefused.
func (f *Follower) Await(ctx context.Context) (*registry.Registry, error) {
	s, err := f.await(ctx, func(s *followerState) bool {
		return s.err == nil || errs.KindOf(s.err).Final() || f.Tallies && s.refused != nil
	})
	if err != nil {
		return nil, err
	}
	if s.err != nil {
		return nil, s.err
	}
	g := &guard{follower: f, records: recordsIn(followingStore{f}), generation: s.seen.Generation}
	return registry.NewGuarded(g.records.kv, g, g.generation), nil
}

// Waiting says why the node does not follow the masters just now, or returns nil.
func (f *Follower) Waiting() error { return f.last.Load().err }

// Barred reports whether the masters have no timeline for the node. Masters that merely do not answer change nothing.
func (f *Follower) Barred() bool { return f.last.Load().barred }

// Refused returns the masters' Identity, if the latest check found their timeline refused.
func (f *Follower) Refused() *registry.Identity { return f.last.Load().refused }

// ClusterID returns that of the node's cluster, or "" until it has one.
func (f *Follower) ClusterID() string { return f.last.Load().cluster }

// HasCluster reports whether a store has records of the node's own cluster. It reports false until the node has one.
func (f *Follower) HasCluster(ctx context.Context, store kv.Store) bool {
	id, err := registry.New(store).ClusterID(ctx)
	return err == nil && id == f.last.Load().cluster
}
