package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

// trioWithALooseCable has a third member that can be cut off from the others, in both directions.
// Once the cable is mended, each comparison of markers is delayed.
func trioWithALooseCable(t *testing.T, delay time.Duration) (_ *trio, cut func(bool)) {
	c := planTrio(t, nil)
	var cutOff atomic.Uint64 // Its ID.
	var mended atomic.Bool
	var proxies [3]*httptest.Server
	for i, config := range c.configs {
		proxy := &httputil.ReverseProxy{FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
			if mended.Load() && r.In.URL.Path == markerPath {
				_ = backoff.Sleep(r.In.Context(), delay)
			}
			if mended.Load() && delay != 0 && r.In.URL.Path == callbackPath { // No comparison may go round the proxy.
				r.Out.URL.Path = "/unknown"
			}
			if id := cutOff.Load(); id == 0 || i != 2 && r.In.Header.Get("X-Server-From") != hexID(id) {
				r.SetURL(&url.URL{Scheme: "http", Host: config.ListenPeer})
			}
		}}
		proxies[i] = httptest.NewServer(proxy)
		t.Cleanup(func() { proxies[i].CloseClientConnections(); _ = proxies[i].Config.Close() })
		config.Peers[config.Name] = etcd.HostPort(proxies[i].URL)
	}
	c.start(0, 1, 2)
	return c, func(off bool) {
		mended.Store(!off)
		cutOff.Store(0)
		if off {
			cutOff.Store(uint64(c.members[2].etcd.Server.MemberID()))
			for _, proxy := range proxies {
				proxy.CloseClientConnections()
			}
		}
	}
}

// restartTwoWithoutTheThird returns when the third is back, and the others have committed "missed" meanwhile.
func restartTwoWithoutTheThird(t *testing.T, onOldDisks bool, delay time.Duration, before ...func(*trio)) *trio {
	c, cut := trioWithALooseCable(t, delay)
	c.stop(0, 1, 2)
	for _, config := range c.configs {
		must(t, offline.CopyFolder(config.Dir, config.Dir+".copy"))
		must(t, offline.SkipUsedTerms(filepath.Join(config.dataDir(), "wal"), time.Now().Add(24*time.Hour)))
	}
	c.start(0, 1, 2)
	must(t, c.members[2].Confirm())
	c.write(2, 10)
	cut(true)
	c.stop(0, 1)
	for i := 0; onOldDisks && i < 2; i++ {
		dir := c.configs[i].Dir
		must(t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".copy", dir)))
	}
	for _, do := range before {
		do(c)
	}
	c.start(0, 1)
	must(t, backoff.Until(c.ctx, func() error {
		_, err := c.members[0].inProcess().Txn(c.ctx, nil, kv.Op{Key: "missed", Value: []byte("v")})
		return err
	}))
	c.write(0, 50)
	cut(false)
	return c
}

// B114: the member with the later term hears of the fork only when it calls, and is slow to start again.
func TestBugAMemberThatWasCutOffLeadsAcrossAFork(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := restartTwoWithoutTheThird(t, true, 0)
	c.thirdMustNotDeny("missed")
	select {
	case <-c.members[2].Stuck():
	case <-c.ctx.Done():
		t.Fatal("it does not start again")
	}
	c.write(0, 1)
	c.mustNotBeStuck(0, 1)
	if c.members[0].etcd.Server.Term() >= c.members[2].etcd.Server.Term() { // Who wins the election is a matter of chance.
		t.Error("the others have heard the third member, and held an election with it")
	}
}

func TestAMemberThatIsOnlyBehindHasNotForked(t *testing.T) {
	t.Parallel()
	c := restartTwoWithoutTheThird(t, false, 0)
	c.write(2, 1)
	c.stop(0) // The other two must still take each other's requests.
	c.write(2, 1)
	c.mustNotBeStuck(2)
}

// B114: a comparison that had no answer in time passed for agreement.
func TestBugAForkPassesIfTheComparisonFails(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := restartTwoWithoutTheThird(t, true, time.Hour)
	c.thirdMustNotDeny("missed")
	if c.members[0].etcd.Server.Term() >= c.members[2].etcd.Server.Term() {
		t.Error("the others have heard the third member, and held an election with it")
	}
}

func TestAMemberThatIsSlowToCompareHasNotForked(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := restartTwoWithoutTheThird(t, false, peerTimeout/2)
	c.write(2, 1)
	c.mustNotBeStuck(0, 1, 2)
}

// B114: a leader hangs with a member's marker unread, and passes it on when it wakes. That member has started again meanwhile.
// The late marker replaced the new one, and each member that compared markers afterwards refused a sound member for good.
func TestBugALateClaimMakesASoundMemberSeemForked(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	restart := func() { c.stop(0, 1, 2); c.start(0, 1) }
	restart()
	_, entries, err := offline.ReadLog(filepath.Join(c.configs[0].dataDir(), "wal"))
	must(t, err)
	late := slices.DeleteFunc(entries, func(e *raftpb.Entry) bool { return !bytes.Contains(e.GetData(), []byte(claimPrefix+"m0")) })
	if len(late) == 0 {
		t.Fatal("the first member has made no claim")
	}
	restart()
	c.lead(1)
	first, leader := c.members[0].etcd.Server, c.members[1].etcd.Server
	must(t, leader.Process(c.ctx, &raftpb.Message{
		Type: raftpb.MsgProp.Enum(), From: new(uint64(first.MemberID())), To: new(uint64(leader.MemberID())), Entries: late,
	}))
	c.write(1, 1)
	if forked, _ := c.members[1].ports.compare(c.ctx, leader, leader.Cluster().Member(first.MemberID())); forked {
		t.Error("two members with one history refuse each other")
	}
}

// B114: the last marker shows nothing to a member that has not come as far, and Raft nothing if a term was used again.
func TestBugOldMembersUseATermAgainAndClaimLater(t *testing.T) {
	testkit.Slow(t)
	c := useATermAgainAndClaimLater(t, 0)
	c.thirdMustNotDeny("missed")
	select {
	case <-c.members[2].Stuck():
	case <-c.ctx.Done():
		t.Fatal("it does not start again")
	}
	c.write(0, 1)
	c.mustNotBeStuck(0, 1)
}

// B114: a member served without a marker if its database was full for a moment.
func TestBugAStartWithAFullDatabaseLeavesNoClaim(t *testing.T) {
	testkit.Slow(t)
	c := restartTwoWithoutTheThird(t, true, 0, func(c *trio) {
		const quota = 1 << 20
		for i := range 2 {
			c.configs[i].smallQuota = quota
			c.configs[i].Resumed = func(ctx context.Context, own kv.Store) error {
				_, _ = own.(*etcd.Client).Raw().Put(ctx, "large", string(make([]byte, quota))) // It is refused, and raises the alarm for a second or two.
				return nil
			}
		}
	})
	for i, m := range c.members[:2] {
		if m.ports.forks.marker().Run == 0 {
			t.Errorf("member %d serves without a claim", i)
		}
	}
	c.thirdMustNotDeny("missed")
}

func TestAMemberThatHasMissedSeveralClaimsHasNotForked(t *testing.T) {
	testkit.Slow(t)
	c, cut := trioWithALooseCable(t, 0)
	restartTwo := func() { c.stop(0, 1); c.start(0, 1); c.write(0, 5) }
	restartTwo()
	c.write(2, 1)
	cut(true)
	restartTwo()
	restartTwo()
	cut(false)
	c.write(2, 1)
	c.stop(0) // The other two must still take each other's requests.
	c.write(2, 1)
	c.mustNotBeStuck(2)
}

// B114: a crash loop added keys without end, and with some 400,000 a comparison took nearly all of its time.
func TestBugClaimsGrowWithoutBound(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := newTrio(t)
	const each = 100
	for i := range mostClaims / each {
		var ops []kv.Op
		for j := range each {
			ops = append(ops, kv.Op{Key: fmt.Sprint(claimPrefix, "m0/", i*each+j), Value: []byte{}})
		}
		must(t, backoff.Until(c.ctx, func() error { _, err := c.members[0].inProcess().Txn(c.ctx, nil, ops...); return err }))
	}
	c.stop(0, 1, 2)
	c.start(0, 1)
	c.write(0, 1)
	kept, err := readClaims(c.ctx, c.members[0].etcd.Server)
	must(t, err)
	if want := mostClaims + 2; len(kept.Kvs) != want { // Each member has a key for its last marker.
		t.Errorf("there are %d keys, and not %d", len(kept.Kvs), want)
	}
}

// useATermAgainAndClaimLater returns when the third member is back.
func useATermAgainAndClaimLater(t *testing.T, delay time.Duration, before ...func(*trio)) *trio {
	c, cut := trioWithALooseCable(t, delay)
	ahead := time.Now().Add(50 * time.Second)
	startTwoInTheSameTerm := func() {
		for _, config := range c.configs[:2] {
			must(t, offline.SkipUsedTerms(filepath.Join(config.dataDir(), "wal"), ahead))
		}
		c.start(0, 1)
		for i := 0; c.members[0].etcd.Server.Term() < offline.FreshTerm(0, ahead)+8; i++ { // However many rounds the election took.
			c.lead(i % 2)
			c.write(i%2, 1)
			c.write(0, 1)
		}
	}
	c.stop(0, 1)
	for _, config := range c.configs[:2] {
		must(t, offline.CopyFolder(config.Dir, config.Dir+".copy"))
	}
	startTwoInTheSameTerm()
	c.write(2, 50)
	cut(true)
	c.stop(0, 1)
	for _, config := range c.configs[:2] {
		must(t, errors.Join(os.RemoveAll(config.Dir), os.Rename(config.Dir+".copy", config.Dir)))
	}
	startTwoInTheSameTerm() // The right time has reached what the clocks read then.
	_, err := c.members[0].inProcess().Txn(c.ctx, nil, kv.Op{Key: "missed", Value: []byte("v")})
	must(t, err)
	c.write(0, 100)
	c.stop(0, 1)
	c.start(0, 1)
	for _, do := range before {
		do(c)
	}
	cut(false)
	return c
}

func (c *trio) thirdMustNotDeny(key string) {
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if e, err := c.members[2].inProcess().Get(ctx, key); err == nil && e.Revision == 0 {
			c.t.Fatal("the third member denies a key that the others have committed")
		}
	}
}

func (c *trio) mustNotBeStuck(which ...int) {
	for _, i := range which {
		select {
		case <-c.members[i].Stuck():
			c.t.Errorf("member %d starts again", i)
		default:
		}
	}
}

// B114: the third member hung one write after the copies were made. It had not reached the revision of the old members'
// first marker, and they used its term again. It kept that write, and took their later entries.
func TestBugAMemberHangsJustAfterTheCopiesWereMade(t *testing.T) {
	testkit.Slow(t)
	for name, how := range map[string]hang{
		"its log ends before their claims":  {},
		"its log reaches past their claims": {emptyEntries: 100},
		"they have made a snapshot":         {snapshot: true},
		"the logs are slow to read":         {slowLogs: true},
		"it has just met a new leader":      {laterTerm: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := hangJustAfterTheCopies(t, how)
			c.thirdMustStartAgainAndNotFind("forgotten")
			c.write(0, 1)
			c.mustNotBeStuck(0, 1)
			if how.laterTerm && c.members[0].etcd.Server.Term() > c.members[2].etcd.Server.Term()+termsLater { // Who wins is a matter of chance.
				t.Error("the others have heard the third member, and held an election with it")
			}
		})
	}
}

func TestAMemberThatIsBehindAndSlowToReadItsLogHasNotForked(t *testing.T) {
	testkit.Slow(t)
	c, cut := trioWithALooseCable(t, 0)
	cut(true)
	c.stop(0, 1)
	c.start(0, 1)
	must(t, c.members[1].Confirm())
	c.write(1, 1)
	c.stop(0) // The other two need each other.
	holdUpLogs()
	cut(false)
	c.write(2, 1)
	c.mustNotBeStuck(1, 2)
}

// B132: each request for another index left a reading of the log behind, and comparisons then waited for all of those.
func TestBugReadingsOfTheLogPileUp(t *testing.T) { // Not parallel: it holds up every log of this process.
	c := newTrio(t)
	member, other := c.members[0], c.members[1].etcd.Server
	gone, cancel := context.WithCancel(c.ctx)
	cancel()
	const requests = 2000
	readingLog <- struct{}{}
	before := runtime.NumGoroutine()
	for i := range requests {
		request := httptest.NewRequestWithContext(gone, "GET", fmt.Sprint(entriesPath, "?from=", 100+i), nil)
		member.ports.forks.serveEntries(httptest.NewRecorder(), request, member.etcd.Server)
	}
	left := runtime.NumGoroutine() - before
	<-readingLog
	if left > requests/2 {
		t.Fatalf("%d requests have left %d goroutines", requests, left)
	}
	must(t, backoff.Until(c.ctx, func() error { // It answers again.
		_, err := c.members[1].ports.logsConflict(c.ctx, other, other.Cluster().Member(member.etcd.Server.MemberID()), restartMarker{}, 1)
		return err
	}))
}

// holdUpLogs lets no member of this process read its log for longer than a comparison may take.
func holdUpLogs() {
	readingLog <- struct{}{}
	time.AfterFunc(peerTimeout+time.Second, func() { <-readingLog })
}

// termsLater is more elections than a busy machine causes.
const termsLater = 100

type hang struct {
	emptyEntries uint64 // The third member has so many after its last write.
	snapshot     bool   // The others make one soon after their markers.
	slowLogs     bool
	laterTerm    bool // The third member has the first entry of a later term, which is not committed.
}

// hangJustAfterTheCopies returns when the third member is back. Only it has "forgotten".
func hangJustAfterTheCopies(t *testing.T, how hang) *trio {
	c, cut := trioWithALooseCable(t, 0)
	put := func(ctx context.Context, store kv.Store, key string) error {
		return backoff.Until(ctx, func() error { _, err := store.Txn(ctx, nil, kv.Op{Key: key, Value: []byte("v")}); return err })
	}
	c.stop(0, 1, 2)
	for i, config := range c.configs { // As long as the clock is behind the stored term, each start goes on from that.
		must(t, offline.SkipUsedTerms(filepath.Join(config.dataDir(), "wal"), time.Now().Add(55*time.Second)))
		c.configs[i].Resumed = func(ctx context.Context, own kv.Store) error { return put(ctx, own, "timeline") }
	}
	c.start(0, 1, 2)
	for _, m := range c.members {
		must(t, m.Confirm())
	}
	if first := c.members[0]; how.snapshot {
		must(t, first.padLogTo(c.ctx, first.etcd.Server.Cfg.SnapshotCount-30))
	}
	c.lead(0)
	c.write(1, 1)
	for i, config := range c.configs[:2] {
		tx := c.members[i].etcd.Server.Backend().BatchTx()
		tx.LockOutsideApply() // The database does not change meanwhile.
		err := offline.CopyFolder(config.Dir, config.Dir+".copy")
		tx.Unlock()
		must(t, err)
	}
	c.lead(1)
	third := c.members[2]
	must(t, put(c.ctx, third.inProcess(), "forgotten"))
	must(t, third.padLogTo(c.ctx, third.etcd.Server.AppliedIndex()+how.emptyEntries))
	cut(true)
	used := third.etcd.Server.Term()
	if server := third.etcd.Server; how.laterTerm {
		last, later := server.CommittedIndex(), used+termsLater
		must(t, server.Process(c.ctx, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(c.members[0].etcd.Server.MemberID())), To: new(uint64(server.MemberID())),
			Term: &later, Index: &last, LogTerm: new(used), Commit: &last, Entries: []*raftpb.Entry{{Index: new(last + 1), Term: &later}},
		}))
		used += 2 // No term is used again.
	}
	for again := true; again; again = c.members[0].etcd.Server.Term() != used { // The election may take two rounds.
		must(t, c.ctx.Err())
		c.stop(0, 1)
		for _, config := range c.configs[:2] {
			must(t, errors.Join(os.RemoveAll(config.Dir), offline.CopyFolder(config.Dir+".copy", config.Dir)))
			must(t, offline.EditState(filepath.Join(config.dataDir(), "wal"), func(state *raftpb.HardState, _ []*raftpb.Entry) {
				state.Term = new(used - 1) // As it is already, unless a busy machine has caused another election.
			}))
		}
		c.start(0, 1)
	}
	c.write(0, 50)
	if how.slowLogs {
		holdUpLogs()
	}
	cut(false)
	return c
}

func (c *trio) thirdMustStartAgainAndNotFind(key string) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go func() {
		select {
		case <-c.members[2].Stuck():
			time.AfterFunc(2*time.Second, cancel) // It may be slow to stop.
		case <-ctx.Done():
		}
	}()
	for ctx.Err() == nil {
		if e, err := c.members[2].inProcess().Get(ctx, key); err == nil && e.Revision != 0 {
			c.t.Fatal("the third member has a key that the others lack, and answers as one of their quorum")
		}
	}
	if c.ctx.Err() != nil {
		c.t.Fatal("it does not start again")
	}
}

func TestALogIsReadAfterAnyIndex(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "wal")
	log, err := wal.Create(zap.NewNop(), dir, nil)
	must(t, err)
	const last = 5
	for i := range uint64(last) {
		must(t, log.Save(&raftpb.HardState{}, []*raftpb.Entry{{Index: new(i + 1), Term: new(uint64(7))}}))
	}
	must(t, log.SaveSnapshot(&walpb.Snapshot{Index: new(uint64(3)), Term: new(uint64(7)), ConfState: &raftpb.ConfState{}}))
	must(t, log.Close())
	for index := range uint64(last) {
		if entries, err := offline.ReadLogAfter(dir, index); err != nil || uint64(len(entries)) != last-index || entries[0].GetIndex() != index+1 {
			t.Errorf("after index %d it has %v (%v)", index, entries, err)
		}
	}
}
