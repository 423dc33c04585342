package etcd

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/certs"
	"github.com/terntables/tern/internal/kv"
	"github.com/terntables/tern/internal/parallel"
)

// Most members may start from old disks, and go on, while another hangs. Their logs have then forked. Raft cannot see
// that, and if the one that hung has the later term, it wins an election and answers from its own side of the fork.
//
// So a member that has started without a quorum of others commits the number of its run before it serves. That is its claim.
// Another that serves, has come as far, and lacks the claim is on the other side of a fork. Two members compare claims before
// one takes the other's requests, and refuse each other if they have forked. One that lacks a majority's claims starts again.

const (
	// claimPath takes the caller's claim in its query, and answers with a comparison. Earlier versions do not serve it.
	claimPath = "/tern/claim"
	// claimPrefix is followed by a member's name. The value is its run.
	claimPrefix = noKey + "claim/"
)

// claim says that a member's run was committed at a revision, and in a term or before it. It is zero if there is none.
type claim struct {
	ID        types.ID
	Run, Term uint64
	Revision  int64
}

type comparison struct {
	Lacks bool // The member that answers lacks the caller's claim.
	Own   claim
}

type memberRun struct {
	id  types.ID
	run uint64
}

// forks is what one process knows of the others' claims.
type forks struct {
	mu       sync.Mutex
	own      claim
	report   func()                             // Has the member start again. Nil until it serves.
	lacked   map[types.ID]uint64                // The runs whose claims it lacks.
	verdicts map[memberRun]func() (bool, error) // Whether each has forked from this one.
}

// beginClaims makes the member's claim, if it is to have one, and has it judge the others' from now on.
// It must follow MemberConfig.Resumed, or else the write could make old records seem to reach a revision that they have lost.
func (p *ports) beginClaims(ctx context.Context, server *etcdserver.EtcdServer, store kv.Store, name string, claims bool, report func()) {
	const attempts = 3 // A member whose database is full must start all the same.
	members := server.Cluster().Members()
	var own claim
	for i := 0; claims && len(members) > 1 && own.Run == 0 && i < attempts; i++ {
		own = commitClaim(ctx, server, store, name, p.runs.own)
	}
	p.forks.mu.Lock()
	p.forks.own, p.forks.report, p.forks.verdicts = own, report, nil
	p.forks.mu.Unlock()
	if own.Run == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout) // One that is frozen is asked later.
	defer cancel()
	parallel.Each(len(members), members, func(_ int, m *membership.Member) {
		if m.ID != own.ID {
			if _, err := p.compare(ctx, server, m); err != nil {
				server.GoAttach(func() { p.keepComparing(context.WithoutCancel(ctx), server, m) })
			}
		}
	})
}

// keepComparing runs until another member has answered once or is removed, or this one stops.
func (p *ports) keepComparing(ctx context.Context, server *etcdserver.EtcdServer, other *membership.Member) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		<-server.StoppingNotify()
		stop()
	}()
	for backoff.Sleep(ctx, time.Second) == nil && !server.IsIDRemoved(uint64(other.ID)) {
		if _, err := p.compare(ctx, server, other); err == nil {
			return
		}
	}
}

// claimValue is a claim as it is stored.
func claimValue(name string, run uint64) string {
	return withSum(claimPrefix+name, fmt.Append(nil, run))
}

// commitClaim writes on a condition, since a leader that has hung may pass the request on after a later run has made its claim.
func commitClaim(ctx context.Context, server *etcdserver.EtcdServer, store kv.Store, name string, run uint64) claim {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	key := claimPrefix + name
	last, err := store.Get(ctx, key)
	if err != nil {
		return claim{}
	}
	revision, err := store.Txn(ctx, []kv.Unchanged{{Key: key, Revision: last.Revision}}, kv.Op{Key: key, Value: fmt.Append(nil, run)})
	if err != nil || revision == 0 {
		return claim{}
	}
	select {
	case <-server.ApplyWaitCommit(): // The server notes an entry's term only after it has answered.
		return claim{ID: server.MemberID(), Run: run, Term: server.Term(), Revision: int64(revision)}
	case <-ctx.Done():
		return claim{}
	}
}

// refuseForked answers a request of Raft, and returns true, if its sender may have forked from this member.
// It asks each run until that has answered once. One that cannot be called back gets no stream anyway: see runs.withhold.
func (p *ports) refuseForked(w http.ResponseWriter, request *http.Request, server *etcdserver.EtcdServer) bool {
	sender, run := senderOf(request, server)
	if sender == nil {
		return false
	}
	f, key := &p.forks, memberRun{sender.ID, run}
	f.mu.Lock()
	if f.verdicts == nil {
		f.verdicts = map[memberRun]func() (bool, error){}
	}
	if f.verdicts[key] == nil {
		f.verdicts[key] = sync.OnceValues(func() (bool, error) {
			forked, err := p.compare(context.WithoutCancel(request.Context()), server, sender)
			if err != nil {
				f.mu.Lock()
				defer f.mu.Unlock()
				delete(f.verdicts, key)
			}
			return forked, err
		})
	}
	verdict, serves, lacked := f.verdicts[key], f.report != nil, run != 0 && f.lacked[sender.ID] == run
	f.mu.Unlock()
	if !serves {
		return false
	}
	if !lacked {
		if forked, err := verdict(); !forked && err == nil {
			return false
		}
	}
	http.Error(w, "these two members may have committed different entries", http.StatusServiceUnavailable)
	return true
}

// compare reports whether this member or another lacks the other's claim.
func (p *ports) compare(ctx context.Context, server *etcdserver.EtcdServer, other *membership.Member) (forked bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	own, _ := json.Marshal(p.forks.claim()) // Numbers cannot fail.
	response, err := certs.Get(ctx, p.certs.Node(), hostPort(other.PeerURLs[0]), claimPath+"?claim="+url.QueryEscape(string(own)))
	if err != nil {
		return false, err
	}
	defer func() { _ = response.Body.Close() }()
	var theirs comparison
	if response.StatusCode == http.StatusNotFound {
		return false, nil
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxMembersBytes)).Decode(&theirs); err != nil {
		return false, err
	}
	forked = p.judge(ctx, server, theirs.Own) || theirs.Lacks
	return forked, ctx.Err()
}

func (f *forks) claim() claim {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.own
}

func (p *ports) serveClaim(w http.ResponseWriter, request *http.Request, server *etcdserver.EtcdServer) {
	var theirs claim
	_ = json.Unmarshal([]byte(request.URL.Query().Get("claim")), &theirs) // What cannot be read is no claim.
	_ = json.NewEncoder(w).Encode(comparison{Lacks: p.judge(request.Context(), server, theirs), Own: p.forks.claim()})
}

// judge reports whether the member serves and lacks a claim, and has it start again if it lacks those of most voters.
func (p *ports) judge(ctx context.Context, server *etcdserver.EtcdServer, c claim) bool {
	f := &p.forks
	f.mu.Lock()
	report := f.report
	f.mu.Unlock()
	if report == nil || !lacks(ctx, server, c) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lacked == nil {
		f.lacked = map[types.ID]uint64{}
	}
	f.lacked[c.ID] = max(f.lacked[c.ID], c.Run)
	voters, forked := slices.DeleteFunc(server.Cluster().Members(), func(m *membership.Member) bool { return m.IsLearner }), 0
	for _, m := range voters {
		if run := f.lacked[m.ID]; run != 0 && run >= p.runs.note(m.ID.String(), 0) { // A later run may have rolled back.
			forked++
		}
	}
	if forked > len(voters)/2 {
		report()
	}
	return true
}

// lacks reports whether a member has applied entries that Raft puts after a claim, and not the claim.
func lacks(ctx context.Context, server *etcdserver.EtcdServer, c claim) bool {
	claimant := server.Cluster().Member(c.ID)
	if claimant == nil {
		return false
	}
	result := make(chan bool, 1)
	server.GoAttach(func() { // It reads the database.
		term := server.Term() // That of the last entry that was applied, so it is read first.
		got, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(claimPrefix + claimant.Name), Serializable: true})
		result <- err == nil && (term > c.Term || got.Header.Revision >= c.Revision) &&
			(len(got.Kvs) == 0 || string(got.Kvs[0].Value) != claimValue(claimant.Name, c.Run))
	})
	select {
	case lacking := <-result:
		return lacking
	case <-server.StoppingNotify():
		return false
	}
}
