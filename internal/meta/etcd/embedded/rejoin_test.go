package embedded

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"expvar"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

// behindProxy returns another address for a member's peers to call. On the way there, edit
// may change each list of members that it gives.
func behindProxy(t *testing.T, addr string, edit func([]byte) []byte) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr})
	proxy.FlushInterval, proxy.ErrorLog = -1, log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path != "/members" {
			return nil
		}
		list, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(edit(list)))
		r.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return etcd.HostPort(server.URL)
}

// A new member learns its identity from the first peer that answers. That one may be
// slow to apply the addition, and even the removal before it.
func TestAWipedMemberRejoinsPeersThatLag(t *testing.T) {
	for name, removed := range map[string]bool{"by the addition": true, "by the removal too": false} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var stale atomic.Pointer[[]byte]
			var misled atomic.Bool
			added := sync.OnceValue(time.Now)
			lag := func(list []byte) []byte {
				if bytes.Contains(list, []byte(`"isLearner":true`)) && time.Since(added()) < time.Second/2 {
					misled.Store(true)
					return *stale.Load()
				}
				return list
			}
			configs, peers := make([]MemberConfig, 3), map[string]string{}
			for i := range configs {
				c := MemberConfig{Name: fmt.Sprint("m", i), Dir: t.TempDir() + "/etcd", ListenClient: testkit.Addr(t), ListenPeer: testkit.Addr(t), Peers: peers, Founding: now}
				c.AdvertiseClient, c.Log, c.Rejoining = c.ListenClient, slog.New(slog.DiscardHandler), func(context.Context, kv.Store) error { return nil }
				configs[i], peers[c.Name] = c, behindProxy(t, c.ListenPeer, lag)
			}
			members := make([]*Member, len(configs))
			defer func() {
				for _, m := range slices.DeleteFunc(members, func(m *Member) bool { return m == nil }) {
					m.etcd.Server.HardStop() // Or else the last would wait to hand over the leadership.
					m.Close()
				}
			}()
			start := func(ctx context.Context, i int) (err error) {
				members[i], err = StartMember(ctx, configs[i])
				return err
			}
			if err := parallel.Times(ctx, len(configs), len(configs), start); err != nil {
				t.Fatal(err)
			}
			client, err := etcd.Dial([]string{configs[0].ListenClient}, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			if err := backoff.Until(ctx, func() error { _, err := client.Txn(ctx, nil, kv.Op{Key: "k", Value: []byte("v")}); return err }); err != nil {
				t.Fatal(err)
			}

			before := members[1].etcd.Server.Cluster().Members()
			if removed {
				before = slices.DeleteFunc(before, func(m *membership.Member) bool { return m.Name == configs[0].Name })
			}
			list, _ := json.Marshal(before)
			stale.Store(&list)
			members[0].Close()
			configs[0].Founding = nil
			if err := os.RemoveAll(configs[0].Dir); err != nil {
				t.Fatal(err)
			}
			if err := start(ctx, 0); err != nil {
				t.Fatal(err)
			}
			var e kv.Entry
			err = backoff.Until(ctx, func() (err error) { e, err = client.Get(ctx, "k"); return err })
			if string(e.Value) != "v" || members[0].etcd.Server.IsLearner() || !misled.Load() {
				t.Errorf("it has %q (%v); is a learner: %t; was given an old list: %t", e.Value, err, members[0].etcd.Server.IsLearner(), misled.Load())
			}
		})
	}
}

func TestASlowPeerIsNotTakenForAbsent(t *testing.T) {
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(dialTimeout + 50*time.Millisecond)
		_, _ = fmt.Fprintf(w, `[{"peerURLs":["http://%s"],"clientURLs":["http://clients:1"]}]`, r.Host)
	}))
	defer slow.Close()
	c := MemberConfig{Name: "m", Peers: map[string]string{"m": testkit.Addr(t), "slow": etcd.HostPort(slow.URL)}}
	if len(c.survey(t.Context())) == 0 {
		t.Error("the member would start from its own data, which may be old")
	}
}

// A first crash has left the member removed, with its data aside. The second comes at the
// step that would move its empty folder, which the test takes away to end the rejoin there.
func TestARejoinThatIsCutShortTwiceKeepsTheDataAside(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	other := MemberConfig{Name: "other", Dir: t.TempDir(), ListenClient: testkit.Addr(t), ListenPeer: testkit.Addr(t), Log: slog.New(slog.DiscardHandler), Founding: now}
	other.AdvertiseClient, other.Peers = other.ListenClient, map[string]string{other.Name: other.ListenPeer}
	member, err := StartMember(ctx, other)
	must(t, err)
	defer member.Close()
	client, err := etcd.Dial([]string{other.ListenClient}, nil)
	must(t, err)
	defer client.Close()

	c := MemberConfig{Name: "m", Dir: t.TempDir() + "/etcd", Peers: map[string]string{"m": testkit.Addr(t)}}
	data := c.asideDir() + "/member"
	must(t, errors.Join(os.MkdirAll(data, 0o700), os.Mkdir(c.Dir, 0o700)))
	c.Rejoining = func(context.Context, kv.Store) error { return os.Remove(c.Dir) }
	_, _ = c.rejoin(ctx, client)
	if _, err := os.Stat(data); err != nil || c.mayBeAmong(nil) != nil {
		t.Errorf("the data aside: %v; the next start: %v", err, c.mayBeAmong(nil))
	}
}

// B68: the member had begun a new log, and its whole data was aside.
func TestRecoveryTakesTheDataThatIsAside(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.write(0, 1)
	c.stop(0, 1, 2)
	config := c.configs[0]
	must(t, errors.Join(config.putAside(), os.MkdirAll(config.dataDir(), 0o700)))
	must(t, offline.CopyFolder(config.asideDir()+"/member/wal", config.dataDir()+"/wal"))
	_, err := Recover(c.ctx, config.Name, config.Dir, false, func(own kv.Store) error {
		e, err := own.Get(c.ctx, "k")
		if string(e.Value) != "v" {
			t.Errorf("it has %q", e.Value)
		}
		return err
	})
	must(t, err)
}

// Two old members can elect a leader in a term that the others have used. Raft would take their entries for the others'.
func TestAnEntryOfTheSameTermWithOtherDataIsAnotherHistory(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.write(0, 1)
	_, entries, err := offline.ReadLog(filepath.Join(c.configs[0].dataDir(), "wal"))
	must(t, err)
	other := &etcdserverpb.Member{PeerURLs: []string{c.configs[0].peerURL()}}
	if !c.configs[1].sharesHistory(c.ctx, other, entries, 0) {
		t.Error("a log does not share its own history")
	}
	entries[len(entries)-1].Data = []byte("another request")
	if c.configs[1].sharesHistory(c.ctx, other, entries, 0) {
		t.Error("another request passes")
	}
	last := entries[len(entries)-1]
	last.Term = new(last.GetTerm() - 1) // Its leader died before anyone else had it.
	if !c.configs[1].sharesHistory(c.ctx, other, entries, last.GetIndex()-1) {
		t.Error("an entry that Raft will replace makes another history")
	}
	if c.configs[1].sharesHistory(c.ctx, other, entries, last.GetIndex()) {
		t.Error("a committed entry of another term passes")
	}
}

// A member hangs, and a copy of its folder is started at its address, on another machine. The first then wakes.
// It helped the leader commit a write, which the copy and the third member later did without.
func TestBugACopyOfAHungMemberSharesItsVote(t *testing.T) { // Not parallel: a process has only one raftStatus.
	copyAHungMember(t, func(*MemberConfig) {})
}

// The same, but the copy reaches no other member when it looks for a quorum.
func TestBugACopyThatFindsNoQuorumSharesAHungMembersVote(t *testing.T) {
	testkit.Slow(t)
	copyAHungMember(t, func(copied *MemberConfig) {
		copied.Peers = map[string]string{copied.Name: copied.ListenPeer}
	})
}

func copyAHungMember(t *testing.T, move func(copied *MemberConfig)) {
	c := newTrio(t)
	c.write(0, 1)
	var last raftStatus
	must(t, json.Unmarshal([]byte(expvar.Get("raft.status").String()), &last))
	leader := slices.IndexFunc(c.members[:], func(m *Member) bool { return hexID(uint64(m.etcd.Server.MemberID())) == last.ID })
	copied, third := (leader+1)%3, (leader+2)%3
	lead := func(i int) {
		server := c.members[i].etcd.Server
		must(t, backoff.Until(c.ctx, func() error {
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			defer cancel()
			return server.MoveLeader(ctx, uint64(server.Leader()), uint64(server.MemberID()))
		}))
	}
	lead(leader)
	c.write(copied, 1)

	original := c.members[copied]
	defer original.Close()
	original.etcd.Server.PauseSending()
	original.ports.close()
	config := &c.configs[copied]
	must(t, offline.CopyFolder(config.Dir, config.Dir+".copy"))
	config.Dir += ".copy"
	move(config)
	c.start(copied)
	c.write(copied, 1)

	c.stop(copied)
	lead(third) // After an election, no leader knows how much the copy has.
	lead(leader)
	c.write(third, 1)
	original.etcd.Server.ResumeSending()
	c.stop(third)
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if _, err := c.members[leader].inProcess().Txn(ctx, nil, kv.Op{Key: "acknowledged", Value: []byte("v")}); err != nil {
		return
	}
	original.etcd.Server.HardStop()
	c.stop(leader)
	c.start(copied, third)
	must(t, backoff.Until(c.ctx, func() error {
		e, err := c.members[third].inProcess().Get(c.ctx, "acknowledged")
		if err == nil && e.Revision == 0 {
			t.Error("a committed write is lost")
		}
		return err
	}))
}
