package embedded

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

// Most members may start from old disks, and go on, while another hangs. Their logs have then forked. Raft cannot see
// that, and if the one that hung has the later term, it wins an election and answers from its own side of the fork.
//
// So a member that has started without a quorum of others commits the number of its run before it serves. That is its restart marker.
// Another that serves, has come as far, and lacks the marker is on the other side of a fork. Two members compare markers before
// one takes the other's requests, and refuse each other if they have forked. One that lacks a majority's markers starts again.
//
// A marker shows nothing to a member that has not come as far. So each also leaves a key that is never changed or deleted,
// and two members that serve compare those keys up to the lower of their revisions. With one history, they have the same.
//
// A member may also have hung before it came as far as the first marker after the fork. Raft then sees the fork, unless a
// term was used again. So a member that is behind a marker first compares the end of its log with the other member's.

const (
	// markerPath takes the caller's marker and digest in its query, and answers with a comparison.
	markerPath = peerPrefix + "/claim"
	// entriesPath takes an index in its query, and answers with a few of loggedEntry from there on.
	entriesPath = peerPrefix + "/entries"
	// mostEntries is many times what a start adds to the log before its marker.
	mostEntries = 64
	// mostLogParts is more than any cluster has members, each of which is behind at one index.
	mostLogParts = 16
	// claimPrefix is followed by a member's name. The value is its run. The key that stays has a slash and the run after that.
	claimPrefix = etcd.NoKey + "claim/"
	// mostClaims is how many keys stay. Each comparison reads them all, and a crash loop must not make that outlast peerTimeout.
	mostClaims = 10_000
)

// restartMarker says that a member's run was committed at a revision, and in a term or before it. It is zero if there is none.
type restartMarker struct {
	ID        types.ID
	Run, Term uint64
	Revision  int64
	Index     uint64 // Of its entry, or a later one that was also committed by that term.
}

type loggedEntry struct {
	Index, Term uint64
	Sum         string
}

// markerDigest sums up the markers that a member's run has up to a revision. It is zero if the member does not serve.
type markerDigest struct {
	ID       types.ID
	Run      uint64
	Revision int64
	Sum      string
}

type comparison struct {
	Lacks   bool // The member that answers lacks the caller's marker.
	Differs bool // It has come as far as the caller's digest, and has another.
	Own     restartMarker
	Past    markerDigest
}

// logPart has some of a member's log from an index on, or nothing if that cannot be read.
type logPart struct {
	read    chan struct{} // Closed once entries is set.
	entries []loggedEntry
}

type memberRun struct {
	id  types.ID
	run uint64
}

// forks is what one process knows of the others' markers.
type forks struct {
	mu       sync.Mutex
	own      restartMarker
	report   func()                             // Has the member start again. Nil until it serves.
	lacked   map[types.ID]uint64                // The runs whose markers it lacks, or that have another digest.
	verdicts map[memberRun]func() (bool, error) // Whether each has forked from this one.
	logParts map[uint64]*logPart                // By first index. A reading that outlasts one comparison serves the next.
	readings int                                // Those that have not ended.
}

// beginMarkers makes the member's marker, if it is to have one, and has it judge the others' from now on.
// It must follow MemberConfig.Resumed, or else the write could make old records seem to reach a revision that they have lost.
// It tries until ctx ends, and the member must then not serve. A database that stays full would have held up Resumed as well.
func (p *ports) beginMarkers(ctx context.Context, server *etcdserver.EtcdServer, store kv.Store, c MemberConfig, claims bool, report func()) {
	members := server.Cluster().Members()
	var own restartMarker
	if claims && len(members) > 1 {
		if backoff.Until(ctx, func() (err error) {
			if own, err = commitMarker(ctx, server, store, c.Name, p.runs.own); err != nil {
				c.waits(fmt.Errorf("etcd has yet to take a note of this start: %w", err))
			}
			return err
		}) != nil {
			return
		}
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

// markerValue is a marker as it is stored.
func markerValue(name string, run uint64) string {
	return etcd.WithSum(claimPrefix+name, fmt.Append(nil, run))
}

// commitMarker writes on a condition, since a leader that has hung may pass the request on after a later run has made its marker.
func commitMarker(ctx context.Context, server *etcdserver.EtcdServer, store kv.Store, name string, run uint64) (restartMarker, error) {
	ctx, cancel := context.WithTimeout(ctx, etcd.CallTimeout)
	defer cancel()
	key := claimPrefix + name
	last, err := store.Get(ctx, key)
	if err != nil {
		return restartMarker{}, err
	}
	kept, err := readClaims(ctx, server)
	if err != nil {
		return restartMarker{}, err
	}
	ops := []kv.Op{{Key: key, Value: fmt.Append(nil, run)}}
	if len(kept.Kvs) < mostClaims {
		ops = append(ops, kv.Op{Key: fmt.Sprint(key, "/", run), Value: []byte{}})
	}
	revision, err := store.Txn(ctx, []kv.Unchanged{{Key: key, Revision: last.Revision}}, ops...)
	if err != nil || revision == 0 {
		return restartMarker{}, cmp.Or(err, errors.New("an earlier attempt has come between"))
	}
	index := server.CommittedIndex()
	if _, err := store.Get(ctx, key); err != nil { // The member then has an entry of the term in which that index was committed, or a later one.
		return restartMarker{}, err
	}
	select {
	case <-server.ApplyWaitCommit(): // The server notes an entry's term only after it has answered.
		return restartMarker{ID: server.MemberID(), Run: run, Term: server.Term(), Revision: int64(revision), Index: index}, nil
	case <-ctx.Done():
		return restartMarker{}, ctx.Err()
	}
}

// refuseForked answers a request of Raft, and returns true, if its sender may have forked from this member.
// It asks each run until that has answered once. One that cannot be asked gets no stream anyway: see ports.withhold.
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

// compare reports whether this member or another lacks the other's marker, or has another digest. The member must serve.
func (p *ports) compare(ctx context.Context, server *etcdserver.EtcdServer, other *membership.Member) (forked bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	kept, err := readClaims(ctx, server)
	if err != nil {
		return false, err
	}
	theirs, err := p.exchange(ctx, other, p.digestOf(server, kept, kept.Header.Revision))
	if err != nil {
		return false, err
	}
	lacks, err := p.judge(ctx, server, theirs.Own)
	if err != nil {
		return false, err
	}
	forked = lacks || theirs.Lacks
	if !theirs.Differs && !p.differs(server, kept, theirs.Past) {
		return forked, ctx.Err()
	}
	p.noteFork(server, theirs.Past.ID, theirs.Past.Run)
	if !theirs.Differs { // It is behind, and can judge only a digest that ends at its own revision.
		_, err = p.exchange(ctx, other, p.digestOf(server, kept, theirs.Past.Revision))
	}
	return true, err
}

func (p *ports) exchange(ctx context.Context, other *membership.Member, own markerDigest) (theirs comparison, _ error) {
	claimed, _ := json.Marshal(p.forks.marker()) // Numbers and strings cannot fail.
	summed, _ := json.Marshal(own)
	query := url.Values{"claim": {string(claimed)}, "past": {string(summed)}}
	answer, err := p.ask(ctx, other, markerPath+"?"+query.Encode())
	if err == nil {
		err = json.Unmarshal(answer, &theirs)
	}
	return theirs, err
}

func (f *forks) marker() restartMarker {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.own
}

func (f *forks) serves() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.report != nil
}

func (p *ports) serveClaim(w http.ResponseWriter, request *http.Request, server *etcdserver.EtcdServer) {
	var claimed restartMarker
	var summed markerDigest
	_ = json.Unmarshal([]byte(request.URL.Query().Get("claim")), &claimed) // What cannot be read is no marker.
	_ = json.Unmarshal([]byte(request.URL.Query().Get("past")), &summed)
	lacks, err := p.judge(request.Context(), server, claimed)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	answer := comparison{Lacks: lacks, Own: p.forks.marker()}
	if p.forks.serves() {
		kept, err := readClaims(request.Context(), server)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		answer.Past, answer.Differs = p.digestOf(server, kept, kept.Header.Revision), p.differs(server, kept, summed)
		if answer.Differs {
			p.noteFork(server, summed.ID, summed.Run)
		}
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// judge reports whether the member serves and lacks a marker.
func (p *ports) judge(ctx context.Context, server *etcdserver.EtcdServer, c restartMarker) (bool, error) {
	if !p.forks.serves() {
		return false, nil
	}
	lacks, err := p.lacks(ctx, server, c)
	if lacks {
		p.noteFork(server, c.ID, c.Run)
	}
	return lacks, err
}

// noteFork has a member that serves start again if it has forked from most voters.
func (p *ports) noteFork(server *etcdserver.EtcdServer, id types.ID, run uint64) {
	f := &p.forks
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lacked == nil {
		f.lacked = map[types.ID]uint64{}
	}
	f.lacked[id] = max(f.lacked[id], run)
	voters, forked := slices.DeleteFunc(server.Cluster().Members(), func(m *membership.Member) bool { return m.IsLearner }), 0
	for _, m := range voters {
		if run := f.lacked[m.ID]; run != 0 && run >= p.runs.note(m.ID.String(), 0) { // A later run may have rolled back.
			forked++
		}
	}
	if forked > len(voters)/2 {
		f.report()
	}
}

// lacks reports whether a member has applied entries that Raft puts after a marker, and not the marker, or has others before it.
func (p *ports) lacks(ctx context.Context, server *etcdserver.EtcdServer, c restartMarker) (bool, error) {
	claimant := server.Cluster().Member(c.ID)
	if claimant == nil {
		return false, nil
	}
	term, applied := server.Term(), server.AppliedIndex() // Those of the last entry that was applied, so they are read first.
	got, err := readOwn(ctx, server, claimPrefix+claimant.Name, "")
	switch {
	case err != nil || len(got.Kvs) > 0 && string(got.Kvs[0].Value) == markerValue(claimant.Name, c.Run):
		return false, err
	case term > c.Term || got.Header.Revision >= c.Revision:
		return true, nil
	case applied >= c.Index:
		return true, nil
	}
	return p.logsConflict(ctx, server, claimant, c, applied)
}

// logsConflict looks at this member's log from an index on. With one history no entry, committed or not, has other data than
// the other member's with the same index and term. Nor does one before a marker have a later term, since that term's leader had the marker.
func (p *ports) logsConflict(ctx context.Context, server *etcdserver.EtcdServer, other *membership.Member, c restartMarker, from uint64) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	own, err := p.forks.logFrom(server, from)
	if err != nil {
		return false, err
	}
	answer, err := p.ask(ctx, other, fmt.Sprint(entriesPath, "?from=", from))
	if err != nil {
		return false, err
	}
	var theirs []loggedEntry
	if err := json.Unmarshal(answer, &theirs); err != nil {
		return false, err
	}
	select {
	case <-own.read:
	case <-ctx.Done():
		return false, ctx.Err()
	}
	return slices.ContainsFunc(own.entries, func(a loggedEntry) bool {
		return a.Index <= c.Index && a.Term > c.Term ||
			slices.ContainsFunc(theirs, func(b loggedEntry) bool { return a.Index == b.Index && a.Term == b.Term && a.Sum != b.Sum })
	}), nil
}

func (f *forks) serveEntries(w http.ResponseWriter, request *http.Request, server *etcdserver.EtcdServer) {
	from, _ := strconv.ParseUint(request.URL.Query().Get("from"), 10, 64)
	part, err := f.logFrom(server, from)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	select {
	case <-part.read:
		_ = json.NewEncoder(w).Encode(part.entries)
	case <-request.Context().Done():
	}
}

// logFrom begins to read the member's log from an index on, unless it has lately done so.
func (f *forks) logFrom(server *etcdserver.EtcdServer, from uint64) (*logPart, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if part := f.logParts[from]; part != nil {
		return part, nil
	}
	if f.readings >= mostLogParts { // A reading outlives its request, so callers could otherwise queue any number.
		return nil, errors.New("too many readings of the log are waiting")
	}
	f.readings++
	if f.logParts == nil || len(f.logParts) >= mostLogParts {
		f.logParts = map[uint64]*logPart{}
	}
	part := &logPart{read: make(chan struct{})}
	f.logParts[from] = part
	go func() {
		defer func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.readings--
			close(part.read)
		}()
		if from == 0 || from+2*server.Cfg.SnapshotCount < server.AppliedIndex() { // One that is so far behind is sent a snapshot.
			return
		}
		readingLog <- struct{}{}
		defer func() { <-readingLog }()
		entries, err := offline.ReadLogAfter(server.Cfg.WALDir(), from-1)
		for i := 0; err == nil && i < min(len(entries), mostEntries); i++ {
			part.entries = append(part.entries, loggedEntry{Index: entries[i].GetIndex(), Term: entries[i].GetTerm(), Sum: entrySum(entries[i])})
		}
	}()
	return part, nil
}

// digestOf sums up the keys of markers that were made up to a revision, which must be no later than that at which they were read.
func (p *ports) digestOf(server *etcdserver.EtcdServer, kept *etcdserverpb.RangeResponse, revision int64) markerDigest {
	sum := sha256.New()
	for _, pair := range kept.Kvs {
		if pair.CreateRevision <= revision { // That never changes, even if a marker is written twice.
			_, _ = fmt.Fprintf(sum, "%q %d\n", pair.Key, pair.CreateRevision)
		}
	}
	return markerDigest{ID: server.MemberID(), Run: p.runs.own, Revision: revision, Sum: fmt.Sprintf("%x", sum.Sum(nil))}
}

// differs reports whether the markers that were read reach as far as another member's digest, and are others.
func (p *ports) differs(server *etcdserver.EtcdServer, kept *etcdserverpb.RangeResponse, theirs markerDigest) bool {
	return server.Cluster().Member(theirs.ID) != nil && theirs.Revision <= kept.Header.Revision &&
		theirs.Sum != p.digestOf(server, kept, theirs.Revision).Sum
}

func readClaims(ctx context.Context, server *etcdserver.EtcdServer) (*etcdserverpb.RangeResponse, error) {
	return readOwn(ctx, server, claimPrefix, clientv3.GetPrefixRangeEnd(claimPrefix))
}

// readOwn reads a key, or all up to an end, at one revision of the member's own database.
func readOwn(ctx context.Context, server *etcdserver.EtcdServer, key, end string) (*etcdserverpb.RangeResponse, error) {
	var got *etcdserverpb.RangeResponse
	done := make(chan error, 1)
	server.GoAttach(func() { // The member does not close its database meanwhile.
		var err error
		got, err = server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end), Serializable: true})
		done <- err
	})
	select {
	case err := <-done:
		return got, err
	case <-server.StoppingNotify():
		return nil, errors.New("this member is stopping")
	}
}
