package embedded

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/rpc/certs"
)

// A member may only hang while a copy of its disk is started. Two processes then have one vote, and each lacks entries that
// the other has acknowledged. So each start from a member's own data is a numbered run. The other members note the highest
// number that they have met, and tell any earlier run that it has been removed, which stops it.
//
// A run that keeps its vote first tells a majority, so every quorum of an earlier run has a member that refuses that run.
// One that finds no quorum cannot. It proposes a timeline, and the storage nodes then shut the earlier run's quorum out.
//
// Each of Raft's requests has the number: see sendRun.
// A member also sends on the streams that others open to it, so it accepts one only if the caller knows of no later run.
// A member that founds a cluster, or is new to one, sends none, and counts as run 0.

// runPath is followed by a member's ID and the number of a run, which is noted. The answer is the highest that is known.
const runPath = peerPrefix + "/run/"

// thisMember stands for a member's own ID in its runs.
const thisMember = "self"

// runs has the highest run of each member. A run that cannot be written to the file is known until this process ends.
type runs struct {
	path    string
	own     uint64 // This process's run.
	mu      sync.Mutex
	highest map[string]uint64 // By ID, in hex.
}

func (c MemberConfig) loadRuns() *runs {
	r := &runs{path: filepath.Join(c.Dir, "runs")}
	if saved, err := os.ReadFile(r.path); err != nil || json.Unmarshal(saved, &r.highest) != nil || r.highest == nil {
		r.highest = map[string]uint64{}
	}
	return r
}

// note returns the member's highest run, which may be this one.
func (r *runs) note(id string, run uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if run > r.highest[id] {
		r.highest[id] = run
		encoded, _ := json.Marshal(r.highest) // A map of numbers cannot fail.
		_ = atomicfile.Write(r.path, encoded, 0o600)
	}
	return r.highest[id]
}

// serve answers at runPath.
func (r *runs) serve(w http.ResponseWriter, request *http.Request, server *etcdserver.EtcdServer) {
	hex, number, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, runPath), "/")
	id, _ := types.IDFromString(hex)
	run, _ := strconv.ParseUint(number, 10, 64)
	if server.Cluster().Member(id) == nil {
		http.Error(w, "no such member", http.StatusConflict)
		return
	}
	_, _ = fmt.Fprint(w, r.note(id.String(), run))
}

// refuse answers a request of Raft, and returns true, if it comes from a run that another has replaced.
func (r *runs) refuse(w http.ResponseWriter, request *http.Request, server *etcdserver.EtcdServer) bool {
	sender, run := senderOf(request, server)
	if sender == nil || run == r.note(sender.ID.String(), run) {
		return false
	}
	code := http.StatusForbidden
	if strings.HasPrefix(request.URL.Path, rafthttp.RaftStreamPrefix) {
		code = http.StatusGone
	}
	http.Error(w, "a later run has replaced this one", code)
	return true
}

// withhold answers a request for a stream, and returns true, unless the caller knows of no later run of this member.
// One that can be called but cannot call out would otherwise never learn of such a run.
func (p *ports) withhold(w http.ResponseWriter, request *http.Request, server *etcdserver.EtcdServer) bool {
	caller, _ := senderOf(request, server)
	if caller == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(request.Context(), peerTimeout)
	defer cancel()
	answer, err := p.ask(ctx, caller, fmt.Sprintf("%s%s/0", runPath, server.MemberID()))
	if known, malformed := strconv.ParseUint(string(answer), 10, 64); err == nil && malformed == nil && known <= p.runs.own {
		return false
	}
	http.Error(w, "a later run may have replaced this one", http.StatusServiceUnavailable)
	return true
}

func tellRun(ctx context.Context, folder *certs.Folder, peerURL string, id, run uint64) (highest uint64, _ error) {
	response, err := certs.Get(ctx, folder.Node(), etcd.HostPort(peerURL), fmt.Sprintf("%s%x/%d", runPath, id, run))
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxMembersBytes))
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(string(answer), 10, 64)
}

// tellOthers tells the other members of a run. It returns the
// highest that any knows, and whether a majority of all members now refuses the earlier ones.
func (c MemberConfig) tellOthers(ctx context.Context, timeout time.Duration, members []peer, run uint64) (highest uint64, majority bool) {
	id, _ := offline.MemberID(c.Dir)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	voters := len(slices.DeleteFunc(slices.Clone(members), func(p peer) bool { return p.IsLearner }))
	var mu sync.Mutex
	var told int
	parallel.Each(len(members), members, func(_ int, p peer) {
		if p.ID == id {
			return
		}
		known, err := tellRun(ctx, c.Certs, p.PeerURLs[0], id, run)
		mu.Lock()
		defer mu.Unlock()
		highest = max(highest, known)
		if !p.IsLearner && err == nil && known == run {
			told++
		}
	})
	return highest, told > voters/2
}

// askRuns returns the highest run of each other member that the rest know of. A member that returns
// may have been one of the majority that a run told, and have lost what it noted then.
func (c MemberConfig) askRuns(ctx context.Context, members []*etcdserverpb.Member) map[string]uint64 {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // One may be frozen. Those that count have just committed a write.
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(members), c.isSelf)
	var mu sync.Mutex
	highest := map[string]uint64{}
	parallel.Each(len(others), others, func(_ int, asked *etcdserverpb.Member) {
		for _, m := range others {
			if asked.IsLearner || asked == m {
				continue
			}
			run, _ := tellRun(ctx, c.Certs, asked.PeerURLs[0], m.ID, 0)
			mu.Lock()
			highest[hexID(m.ID)] = max(highest[hexID(m.ID)], run)
			mu.Unlock()
		}
	})
	return highest
}

// nextRun returns a number above all that the member's disk, the clock and the members that answer know of.
// If that is too low all the same, the run is stopped when it meets a member that knows better, and the next asks that one.
func (c MemberConfig) nextRun(ctx context.Context, members []peer) uint64 {
	const spread = 1000 // Two copies of one disk are unlikely to take the same number, even if their clocks are behind.
	own := c.loadRuns()
	known, _ := c.tellOthers(ctx, dialTimeout, members, 0)
	last := max(known, own.note(thisMember, 0), uint64(max(time.Now().UnixMicro(), 0)))
	return own.note(thisMember, last+1+rand.Uint64N(spread))
}
