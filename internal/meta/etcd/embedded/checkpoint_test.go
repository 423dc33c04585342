package embedded

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/rpc/certs"
)

// trio is a cluster of three members.
type trio struct {
	t       *testing.T
	ctx     context.Context
	configs [3]MemberConfig
	members [3]*Member
}

func newTrio(t *testing.T) *trio { return newTrioWith(t, nil) }

func newTrioWith(t *testing.T, folder *certs.Folder) *trio {
	c := planTrio(t, folder)
	c.start(0, 1, 2)
	return c
}

// planTrio starts no member.
func planTrio(t *testing.T, folder *certs.Folder) *trio {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	c, peers := &trio{t: t, ctx: ctx}, map[string]string{}
	for i := range c.configs {
		config := MemberConfig{Name: fmt.Sprint("m", i), Dir: t.TempDir() + "/etcd", ListenClient: testkit.Addr(t), ListenPeer: testkit.Addr(t)}
		config.AdvertiseClient, config.Peers, config.Founding = config.ListenClient, peers, now
		config.Log, config.Certs = slog.New(slog.DiscardHandler), folder
		config.Rejoining = func(context.Context, kv.Store) error { return nil }
		c.configs[i], peers[config.Name] = config, config.ListenPeer
	}
	t.Cleanup(func() {
		cancel()
		c.stop(0, 1, 2)
	})
	return c
}

func (c *trio) start(which ...int) {
	must(c.t, parallel.Try(c.ctx, len(which), which, func(ctx context.Context, i int) (err error) {
		c.members[i], err = StartMember(context.WithoutCancel(ctx), c.configs[i])
		return err
	}))
}

func (c *trio) stop(which ...int) {
	for _, i := range which {
		if m := c.members[i]; m != nil {
			m.closing.Do(func() { m.stop(false) })
		}
	}
}

// alone returns the config of a member that finds no quorum when it looks, and so starts from its own data.
func (c *trio) alone(i int) MemberConfig {
	config := c.configs[i]
	config.Peers = map[string]string{config.Name: config.ListenPeer}
	return config
}

// write goes through one member, which has applied it all afterwards.
func (c *trio) write(through, times int) {
	for range times {
		must(c.t, backoff.Until(c.ctx, func() error {
			_, err := c.members[through].inProcess().Txn(c.ctx, nil, kv.Op{Key: "k", Value: []byte("v")})
			return err
		}))
	}
}

// Raft panicked in the leader with "need non-empty snapshot".
func TestAnOldLeaderSurvivesAMemberWithALongerLog(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.stop(0, 1, 2)
	for _, config := range c.configs[:2] {
		must(t, offline.CopyFolder(config.Dir, config.Dir+".copy"))
	}
	c.start(0, 1, 2)
	c.write(2, 40)
	c.stop(0, 1, 2)
	for _, config := range c.configs[:2] {
		must(t, errors.Join(os.RemoveAll(config.Dir), os.Rename(config.Dir+".copy", config.Dir)))
		// Their next leader has a later term than the third member has seen, or takes when it starts.
		must(t, offline.SkipUsedTerms(filepath.Join(config.dataDir(), "wal"), time.Now().Add(time.Hour)))
	}
	c.start(0, 1)

	ctx, cancel := context.WithCancel(c.ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		c.members[2], _ = StartMember(ctx, c.alone(2))
	}()
	defer func() { cancel(); <-ended }()
	must(t, backoff.Until(c.ctx, func() error {
		if sent, _ := filepath.Glob(filepath.Join(c.configs[2].dataDir(), "snap", "*.snap.db")); len(sent) == 0 {
			return errors.New("the leader has sent no snapshot")
		}
		return nil
	}))
	c.write(0, 1)
}

// B17: a follower that restarted took the leader and a member that could append nothing for a quorum, and gave up its data.
func TestAMemberThatCannotAppendIsNoPartOfAQuorum(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.stop(0, 1, 2)
	for _, config := range c.configs[:2] {
		must(t, offline.CopyFolder(config.Dir, config.Dir+".copy"))
	}
	c.start(0, 1, 2)
	c.write(2, 10)
	c.stop(0, 1, 2)
	for _, config := range c.configs[:2] {
		must(t, errors.Join(os.RemoveAll(config.Dir), os.Rename(config.Dir+".copy", config.Dir)))
		// Their next leader has a later term than the third member has seen, or takes when it starts.
		must(t, offline.SkipUsedTerms(filepath.Join(config.dataDir(), "wal"), time.Now().Add(time.Hour)))
	}
	c.start(0, 1)
	c.write(0, 50)
	ctx, cancel := context.WithCancel(c.ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		c.members[2], _ = StartMember(ctx, c.alone(2))
	}()
	defer func() { cancel(); <-ended }()

	follower := 0
	if server := c.members[0].etcd.Server; server.Leader() == server.MemberID() {
		follower = 1
	}
	must(t, backoff.Until(c.ctx, func() error {
		_, err := c.configs[0].askPeer(c.ctx, c.configs[2].ListenPeer)
		return err
	}))
	c.stop(follower)
	must(t, backoff.Until(c.ctx, func() error { // The other two can serve a read.
		_, err := c.members[1-follower].inProcess().Get(c.ctx, "k")
		return err
	}))
	if others := c.configs[follower].reachQuorum(c.ctx, []string{c.configs[1-follower].ListenClient}); others != nil {
		others.Close()
		t.Error("the other two pass for a quorum")
	}
}

// A write that is sent just after the leader's death is never answered. The member must not start from its own data for that.
func TestTheOthersHaveAQuorumJustAfterTheirLeaderDied(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.write(0, 1)
	leader := slices.IndexFunc(c.members[:], func(m *Member) bool { return m.etcd.Server.MemberID() == c.members[0].etcd.Server.Leader() })
	leader = max(leader, 0)
	c.members[leader].etcd.Server.HardStop()
	others := c.configs[leader].reachQuorum(c.ctx, []string{c.configs[(leader+1)%3].ListenClient, c.configs[(leader+2)%3].ListenClient})
	if others == nil {
		t.Fatal("the other two are taken to have no quorum")
	}
	others.Close()
}

// B17: a member that has no checkpoint has committed a start that the others undo after a refusal. It stayed behind for good.
func TestARunningMemberNoticesThatItsEntriesWereUndone(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.stop(0, 1, 2)
	for i := range c.configs {
		c.configs[i] = c.alone(i)
	}
	c.start(0, 1, 2)
	must(t, c.members[2].Confirm())
	c.write(2, 10)
	c.members[2].etcd.Server.PauseSending()
	must(t, errors.Join(c.members[0].RollBack(), c.members[1].RollBack()))
	c.start(0, 1)
	c.write(0, 50)
	c.members[2].etcd.Server.ResumeSending()
	select {
	case <-c.members[2].Stuck():
	case <-c.ctx.Done():
		t.Error("it has not noticed")
	}
}

// Raft panicked in the follower with "tocommit is out of range".
func TestAMemberRollsBackWhileItsLeaderRuns(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.stop(0, 1, 2)
	c.start(0, 1, 2)
	c.write(0, 1)
	follower := 0
	if server := c.members[0].etcd.Server; server.Leader() == server.MemberID() {
		follower = 1
	}
	c.write(follower, 10)
	must(t, c.members[follower].RollBack())
	c.configs[follower] = c.alone(follower)
	c.start(follower)
	c.write(follower, 1)
}

func TestEtcdPanicsOnlyForWhatAPersonCannotCure(t *testing.T) {
	for want, log := range map[string]func(*zap.Logger){
		"is full": func(l *zap.Logger) {
			l.Panic("failed to create WAL", zap.Error(&os.PathError{Op: "fallocate", Path: "0.wal", Err: syscall.ENOSPC}))
		},
		"old copy": func(l *zap.Logger) { l.Sugar().Panicf("tocommit(%d) is out of range", 73) },
		"":         func(l *zap.Logger) { l.Panic(notAmongMembers) },
	} {
		var said string
		hook := fatalHook{MemberConfig{Fatal: func(why error) { said = why.Error() }}, zapcore.WriteThenNoop}
		log(zap.New(zapcore.NewNopCore(), zap.WithPanicHook(hook)))
		if !strings.Contains(said, want) || want == "" && said != "" {
			t.Errorf("it said %q, and not %q", said, want)
		}
	}
}

// Two masters go back to copies from before the last election, while the third hangs. They elected a leader in the
// same term again. The third took their entries for its own, and went on with other data than theirs.
func TestBugOldMembersUseATermAgain(t *testing.T) {
	t.Parallel()
	oldMembersGoOn(t, time.Time{}, time.Time{})
}

// The same, but the masters once started with clocks that were a day ahead.
func TestBugOldMembersUseATermAgainAfterAClockWasAhead(t *testing.T) {
	testkit.Slow(t)
	oldMembersGoOn(t, time.Now().Add(24*time.Hour), time.Time{})
}

// The same, but the clocks were ahead only at a start that the copies have forgotten.
func TestBugOldMembersHaveForgottenAClockThatWasAhead(t *testing.T) {
	testkit.Slow(t)
	oldMembersGoOn(t, time.Time{}, time.Now().Add(24*time.Hour))
}

// The tests above need the term of a later start to be later, whichever second each member starts in.
func TestTermsFollowTheClockAfterItWasAhead(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, ahead := range []time.Duration{0, time.Hour, 200 * 365 * 24 * time.Hour} {
		copied := offline.FreshTerm(2, now.Add(ahead)) + 1
		forgotten := offline.FreshTerm(copied, now.Add(time.Second)) + 3
		forgotten = offline.FreshTerm(forgotten, now.Add(2*time.Second)) + 3
		if term := offline.FreshTerm(copied, now.Add(3*time.Second)); term <= forgotten {
			t.Errorf("after a clock that was %v ahead, the copy takes term %d, and %d has been used", ahead, term, forgotten)
		}
	}
	stored := offline.FreshTerm(2, now)
	for _, wrong := range []time.Time{now.Add(-10 * time.Second), time.Unix(0, 0), now.AddDate(5000, 0, 0)} {
		if term := offline.FreshTerm(stored, wrong); term != stored {
			t.Errorf("a clock that reads %v takes term %d to %d", wrong, stored, term)
		}
	}
}

// oldMembersGoOn is given what the clocks read at a start before the copies were made, and at one after.
func oldMembersGoOn(t *testing.T, clockOnceRead, clockLaterRead time.Time) {
	c := newTrio(t)
	c.write(0, 1)
	c.stop(0, 1, 2)
	for i := range c.configs {
		must(t, offline.SkipUsedTerms(filepath.Join(c.configs[i].dataDir(), "wal"), clockOnceRead))
		c.configs[i] = c.alone(i)
		must(t, offline.CopyFolder(c.configs[i].Dir, c.configs[i].Dir+".copy"))
		must(t, offline.SkipUsedTerms(filepath.Join(c.configs[i].dataDir(), "wal"), clockLaterRead))
	}
	c.start(0, 1, 2)
	must(t, c.members[2].Confirm())
	hanging := c.members[2].etcd.Server
	put := func(through int, value string) {
		must(t, backoff.Until(c.ctx, func() error {
			_, err := c.members[through].inProcess().Txn(c.ctx, nil, kv.Op{Key: value, Value: []byte(value)})
			return err
		}))
	}
	put(2, "forgotten")
	c.write(2, 10)
	hanging.PauseSending()
	c.stop(0, 1)
	time.Sleep(time.Second) // No disk is restored more quickly.
	for _, config := range c.configs[:2] {
		must(t, errors.Join(os.RemoveAll(config.Dir), os.Rename(config.Dir+".copy", config.Dir)))
	}
	c.start(0, 1)
	put(0, "missed")
	c.write(0, 50)
	hanging.ResumeSending()
	for c.ctx.Err() == nil {
		select {
		case <-c.members[2].Stuck():
			return
		case <-time.After(100 * time.Millisecond):
		}
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		e, err := c.members[2].inProcess().Get(ctx, "missed")
		cancel()
		if err == nil && e.Revision == 0 {
			t.Fatal("the third member denies a key that the others have committed")
		} else if err == nil {
			return
		}
	}
	t.Error("it neither answers nor starts again")
}
