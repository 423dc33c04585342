package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

// B68: a lone member is copied while the first of two others joins it. It later returns on that copy, by whose list it is a majority.
func TestBugAMemberThatWasAloneKeepsItsVoteAndLeadsAlone(t *testing.T) { // Not parallel: a process has only one raftStatus.
	c := planTrio(t, nil)
	first := c.configs[0]
	c.configs[0] = c.alone(0)
	c.start(0)
	for i := 1; i < 3; i++ {
		c.configs[i].Founding, c.configs[i].Join = nil, true
	}
	c.configs[1].Waiting = func(why error) {
		if errors.Is(why, errNoQuorum) && !offline.Exists(first.Dir+".copy") { // It has the data, and has yet to ask for its vote.
			c.write(0, 1)
			c.members[0].etcd.Server.Backend().ForceCommit()
			must(t, offline.CopyFolder(first.Dir, first.Dir+".copy"))
		}
	}
	c.start(1)
	c.start(2)
	c.stop(0)
	c.lead(1) // After an election, no leader knows how much the first has.
	c.lead(2)
	c.write(2, 1)
	_, err := c.members[2].inProcess().Txn(c.ctx, nil, kv.Op{Key: "acknowledged", Value: []byte("v")})
	must(t, err)

	must(t, errors.Join(os.RemoveAll(first.Dir), os.Rename(first.Dir+".copy", first.Dir)))
	for _, other := range c.members[1:] { // As if the network failed just when it has asked them.
		other.etcd.Server.CutPeer(c.members[0].etcd.Server.MemberID())
		defer other.etcd.Server.MendPeer(c.members[0].etcd.Server.MemberID()) // Or else etcd panics when it stops.
	}
	c.configs[0] = first
	c.start(0)
	must(t, backoff.Until(c.ctx, func() error {
		e, err := c.members[0].inProcess().Get(c.ctx, "acknowledged")
		if err == nil && e.Revision == 0 {
			t.Error("it denies a committed write")
		}
		return err
	}))
}

// lead makes a member the leader.
func (c *trio) lead(i int) {
	server := c.members[i].etcd.Server
	must(c.t, backoff.Until(c.ctx, func() error {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		return server.MoveLeader(ctx, uint64(server.Leader()), uint64(server.MemberID()))
	}))
}

// B68: a copy that had been through Recover counted as moved, however long it had served.
func TestBugARecoveredCopyGivesUpItsVote(t *testing.T) { // Not parallel: a process has only one raftStatus.
	c := planTrio(t, nil)
	first := c.configs[0]
	c.configs[0] = c.alone(0)
	c.start(0)
	c.stop(0)
	_, err := Recover(c.ctx, first.Name, first.Dir, false, func(kv.Store) error { return nil })
	must(t, err)
	c.start(0)
	for i := 1; i < 3; i++ {
		c.configs[i].Founding, c.configs[i].Join = nil, true
		c.start(i)
	}
	c.lead(2)
	c.write(0, 1)
	before := c.members[0].etcd.Server.MemberID()
	c.stop(0)
	c.configs[0] = first
	c.start(0)
	if c.members[0].etcd.Server.MemberID() != before {
		t.Error("it has given up its vote, and rejoined")
	}
}

// B68: the others commit a write as a member returns, and then one of them stops. The member must give the other a quorum.
func TestBugAMemberThatReturnsAsTheQuorumEndsGivesUpItsVote(t *testing.T) { // Not parallel: a process has only one raftStatus.
	for name, when := range map[string]func(c *trio, fail func()){
		"before it has the list of members": func(_ *trio, fail func()) { fail() },
		"while it checks its folder":        (*trio).whileTheFirstChecksItsFolder,
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t)
			c.write(0, 1)
			before := c.members[0].etcd.Server.MemberID()
			failed := make(chan struct{})
			asked := false
			c.configs[0].Rejoining = func(context.Context, kv.Store) error {
				if !asked {
					asked = true
					when(c, sync.OnceFunc(func() { c.stop(2); close(failed) }))
				}
				return nil
			}
			for !asked { // If the others are too slow to commit that write, it starts as if they had no quorum, which is not the case to test.
				c.stop(0)
				returned, err := StartMember(c.ctx, c.configs[0])
				must(t, err)
				c.members[0] = returned
			}
			select {
			case <-failed:
			case <-c.ctx.Done():
				t.Fatal("the third member has not stopped")
			}
			c.write(0, 1)
			if c.members[0].etcd.Server.MemberID() != before {
				t.Error("it has given up its vote, and rejoined")
			}
		})
	}
}

// B68: the others commit a write as a member returns, have no leader when it asks for one, and then elect one.
func TestBugAMemberThatReturnsDuringAnElectionGivesUpItsVote(t *testing.T) { // Not parallel: a process has only one raftStatus.
	c := planTrio(t, nil)
	c.start(0, 1)
	c.start(2) // The raftStatus is now this member's.
	c.lead(2)
	c.write(0, 1)
	before := c.members[0].etcd.Server.MemberID()
	c.stop(0)
	second, third := c.members[1].etcd.Server, c.members[2].etcd.Server
	resumed := make(chan struct{})
	loseLeader := sync.OnceFunc(func() {
		third.PauseSending()
		for (second.Leader() != 0 || third.Leader() != 0) && c.ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		time.AfterFunc(500*time.Millisecond, func() { third.ResumeSending(); close(resumed) })
	})
	var once sync.Once
	c.configs[0].Rejoining = func(context.Context, kv.Store) error {
		c.lead(2)
		once.Do(func() { c.whileTheFirstChecksItsFolder(loseLeader) })
		return nil
	}
	c.start(0)
	select {
	case <-resumed:
	case <-c.ctx.Done():
		t.Fatal("the others have not lost their leader")
	}
	c.write(0, 1)
	if c.members[0].etcd.Server.MemberID() != before {
		t.Error("it has given up its vote, and rejoined")
	}
}

// whileTheFirstChecksItsFolder calls a function when that member asks whether another process has its address.
func (c *trio) whileTheFirstChecksItsFolder(do func()) {
	listener, err := net.Listen("tcp", c.configs[0].ListenPeer)
	must(c.t, err)
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/members" {
				_ = listener.Close()
				do()
			}
			panic(http.ErrAbortHandler)
		}))
	}()
}

// B68: the others had made a snapshot since the member's last entry, so it could not compare its log with theirs.
func TestBugAMemberThatIsFarBehindGivesUpItsVote(t *testing.T) { // Not parallel: a process has only one raftStatus.
	testkit.Slow(t)
	for name, missed := range map[string]uint64{"by one snapshot": snapshotOnlyAfter / 2, "by more than they keep": snapshotOnlyAfter} {
		t.Run(name, func(t *testing.T) {
			c := planTrio(t, nil)
			c.start(0, 1)
			c.start(2) // The raftStatus is now this member's.
			c.lead(2)
			c.write(0, 1)
			before := c.members[0].etcd.Server.MemberID()
			c.stop(0)
			must(t, c.members[2].padLogTo(c.ctx, c.members[2].etcd.Server.AppliedIndex()+missed+100))
			c.configs[0].Rejoining = func(context.Context, kv.Store) error { c.lead(2); return nil }
			c.start(0)
			if c.members[0].etcd.Server.MemberID() != before {
				t.Error("it has given up its vote, and rejoined")
			}
			c.stop(2)
			c.write(0, 1)
		})
	}
}

// B68: one of five has missed a change of members.
func TestBugOneOfFiveThatMissedAChangeGivesUpItsVote(t *testing.T) { // Not parallel: a process has only one raftStatus.
	testkit.Slow(t)
	if !oneOfFiveKeepsItsVote(t, false) {
		t.Error("it has given up its vote, and rejoined")
	}
}

// With a second member that lacks the latest write, a majority of the old list could elect a leader that lacks it too.
func TestOneOfFiveRejoinsIfAnotherIsBehind(t *testing.T) { // Not parallel: a process has only one raftStatus.
	testkit.Slow(t)
	if oneOfFiveKeepsItsVote(t, true) {
		t.Error("it has kept its vote")
	}
}

// B68: once the others have committed a write without a member, each of the two has all that it may have forgotten.
// With that write's place in the log it could vote safely at once, and give the one that is left a quorum.
func TestBugAMemberThatMustCatchUpHasNoVoteMeanwhile(t *testing.T) {
	testkit.Slow(t) // Not parallel: a process has only one raftStatus.
	c := newTrio(t)
	c.write(0, 1)
	c.stop(0)
	must(t, os.WriteFile(datadir.ToBackendFileName(c.configs[0].Dir), []byte("damaged"), 0o600))
	c.configs[0].Log = slog.New(slog.NewTextHandler(onLine{"putting etcd's data aside", func() { c.stop(2) }}, nil))
	ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
	defer cancel()
	returned, err := StartMember(ctx, c.configs[0])
	if errors.Is(err, context.DeadlineExceeded) {
		testkit.KnownBug(t, 68)("two members of three run, and have no quorum: %v", err)
		return
	}
	must(t, err)
	c.members[0] = returned
	c.write(0, 1)
}

// onLine is a log that does something at each line with a text.
type onLine struct {
	text string
	do   func()
}

func (o onLine) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(o.text)) {
		o.do()
	}
	return len(line), nil
}

// B68: a member whose folder is of an earlier version, which numbered no runs.
func TestBugAFolderOfAnEarlierVersionGivesUpItsVote(t *testing.T) { // Not parallel: a process has only one raftStatus.
	testkit.Slow(t)
	c := planTrio(t, nil)
	c.start(0, 1)
	c.start(2) // The raftStatus is now this member's.
	c.lead(2)
	c.write(0, 1)
	before := c.members[0].etcd.Server.MemberID()
	c.stop(0)
	must(t, os.RemoveAll(c.configs[0].loadRuns().path))
	c.start(0)
	if c.members[0].etcd.Server.MemberID() != before {
		t.Error("it has given up its vote, and rejoined")
	}
}

// oneOfFiveKeepsItsVote restarts a member that was off while another was replaced. It must then be part of a quorum.
func oneOfFiveKeepsItsVote(t *testing.T, anotherIsOff bool) bool {
	c, more := planTrio(t, nil), planTrio(t, nil)
	c.start(0, 1, 2)
	for i := range 2 {
		config := &more.configs[i]
		config.Name, config.Peers, config.Founding, config.Join = fmt.Sprint("n", i), maps.Clone(c.configs[0].Peers), nil, true
		config.Peers[config.Name] = config.ListenPeer
		more.start(i)
	}
	c.write(0, 1)
	before := c.members[0].etcd.Server.MemberID()
	c.stop(0)
	more.stop(1)
	must(t, os.RemoveAll(more.configs[1].Dir))
	more.start(1) // The raftStatus is now this member's.
	if anotherIsOff {
		more.stop(0)
	}
	more.write(1, 1)
	more.lead(1)
	more.write(1, 1)
	c.configs[0].Rejoining = func(context.Context, kv.Store) error { more.lead(1); return nil }
	c.start(0)
	more.stop(0)
	c.stop(1)
	c.write(0, 1)
	return c.members[0].etcd.Server.MemberID() == before
}
