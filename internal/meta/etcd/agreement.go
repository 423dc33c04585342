package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/notify"
)

// Members of an earlier version make no claims, and take the requests of one that has forked from them (forks.go). Nothing can keep
// such a member out of their quorum, so it must keep its answers to itself. After each event that may have put it among other
// members, it answers no read, write or watch until most voters agree. One of this version agrees if their claims do.
// One of an earlier version agrees if etcd's own hash of all its keys is the same. If most have another, this member starts again.

const (
	// probePatience is how long a member has to answer. After that it counts as
	// agreeing, if it has answered before and none is of an earlier version.
	probePatience = time.Second
	// disagreeAfter is how long a member may be in a quorum whose hashes it cannot compare. Their last compactions may differ for good.
	disagreeAfter = 3 * stuckAfter
)

// era is a time in which a member has had one leader and term, has not been frozen, and has been sent no new stream.
type era struct {
	leaderChanged <-chan struct{} // Closed at the next change, also if the same leader is found again.
	term, breaks  uint64
}

// within returns a context that ends at the next change of leader.
func (e era) within(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, end := context.WithCancel(ctx)
	go func() {
		select {
		case <-e.leaderChanged:
			end()
		case <-ctx.Done():
		}
	}()
	return ctx, end
}

type agreement struct {
	breaks atomic.Uint64             // Counts freezes and new streams.
	pulse  atomic.Pointer[time.Time] // When the member was last known to run.
	agreed atomic.Pointer[era]       // Nil, or the latest in which most voters agreed.
	begun  atomic.Uint64             // Counts the attempts to agree.
	passed atomic.Uint64             // The number of the latest that succeeded.
	wanted notify.Signal
	found  notify.Broadcast // Raised when one succeeds.
	claims sync.Map         // By types.ID: whether that member served claimPath when it last answered.
}

// now returns the current era. It is called at least every pulseEvery, unless the process is frozen.
func (a *agreement) now(server *etcdserver.EtcdServer) era {
	now := time.Now()
	if last := a.pulse.Load(); last != nil && now.Sub(*last) > frozenFor {
		a.breaks.Add(1)
	}
	a.pulse.Store(&now)
	return era{server.LeaderChangedNotify(), server.Term(), a.breaks.Load()}
}

func (a *agreement) noteStream(request *http.Request, server *etcdserver.EtcdServer) {
	if sender, _ := senderOf(request, server); sender != nil { // A stranger may ask for one ten times a second.
		a.breaks.Add(1)
	}
}

func (a *agreement) knows(other *membership.Member) bool {
	_, known := a.claims.Load(other.ID)
	return known
}

func (a *agreement) holds(server *etcdserver.EtcdServer) bool {
	agreed := a.agreed.Load()
	return agreed != nil && *agreed == a.now(server)
}

// await returns once most voters agree in this era, or have in an attempt that began after the call.
// The second is for eras that are shorter than an attempt, as when one member's streams keep breaking.
func (a *agreement) await(ctx context.Context, server *etcdserver.EtcdServer) error {
	for before := a.begun.Load(); ; {
		found := a.found.Next()
		if a.passed.Load() > before || a.holds(server) {
			return nil
		}
		a.wanted.Raise()
		select {
		case <-found:
		case <-ctx.Done():
			return errInDoubt
		case <-server.StoppingNotify():
			return errInDoubt
		}
	}
}

// errInDoubt has a code that makes a client resume its watch.
var errInDoubt = status.Error(codes.Unavailable, "this member cannot tell that it has the same records as the others")

// awaitingAgreement holds back the answer to a read or a write. It looks after the call, which may itself have waited for a leader.
func (m *Member) awaitingAgreement() grpc.ServerOption {
	return grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		reply, err := handle(ctx, request)
		if err != nil || info.FullMethod != etcdserverpb.KV_Range_FullMethodName && info.FullMethod != etcdserverpb.KV_Txn_FullMethodName {
			return reply, err
		}
		if err := m.ports.agreement.await(ctx, m.etcd.Server); err != nil {
			return nil, err
		}
		return reply, nil
	})
}

// holdingWatches does the same for the messages of watches.
func (m *Member) holdingWatches() grpc.ServerOption {
	return grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if info.FullMethod != etcdserverpb.Watch_Watch_FullMethodName {
			return handle(service, stream)
		}
		held := &heldWatches{ServerStream: stream, member: m, database: m.etcd.Server.Backend()}
		held.ctx, held.end = context.WithCancel(stream.Context())
		defer held.end()
		err := handle(service, held)
		if held.ctx.Err() != nil && stream.Context().Err() == nil {
			return errInDoubt
		}
		return err
	})
}

// heldWatches is a stream of watches. etcd sends on it from one goroutine.
type heldWatches struct {
	grpc.ServerStream
	ctx      context.Context
	end      func()
	member   *Member
	database backend.Backend // A snapshot replaces it. The others may then agree, but not about events that were read before.
	cleared  int64           // A revision that they have agreed to since the last watch was made. Events queue up, and share one wait.
}

func (w *heldWatches) Context() context.Context { return w.ctx }

func (w *heldWatches) SendMsg(message any) error {
	server := w.member.etcd.Server
	if reply, _ := message.(*etcdserverpb.WatchResponse); len(reply.GetEvents()) == 0 || reply.GetHeader().GetRevision() > w.cleared {
		w.cleared = server.KV().Rev()
		if w.member.ports.agreement.await(w.ctx, server) != nil {
			w.end()
		}
	}
	if server.Backend() != w.database {
		w.end()
	}
	if err := w.ctx.Err(); err != nil {
		return err // etcd logs any other.
	}
	return w.ServerStream.SendMsg(message)
}

// keepAgreeing runs until the member stops, or has reported that it must start again.
func (m *Member) keepAgreeing(ctx context.Context, report func()) {
	ctx, stop := m.untilStopping(ctx)
	defer stop()
	a, server := &m.ports.agreement, m.etcd.Server
	var retry backoff.Backoff
	for doubted := time.Now(); ctx.Err() == nil; {
		if a.holds(server) {
			select {
			case <-a.wanted:
			case <-time.After(pulseEvery):
			case <-ctx.Done():
			}
			retry, doubted = backoff.Backoff{}, time.Now()
			continue
		}
		began, attempt := a.now(server), a.begun.Add(1)
		inEra, end := began.within(ctx)
		err := m.ports.seekAgreement(inEra, server)
		if err != nil && !errors.Is(err, errOtherHash) {
			_ = retry.Wait(inEra)
		}
		end()
		switch {
		case err == nil:
			a.agreed.Store(&began)
			a.passed.Store(attempt)
			a.found.Raise()
			retry, doubted = backoff.Backoff{}, time.Now()
		case errors.Is(err, errOtherHash) || errors.Is(err, errNoHash) && time.Since(doubted) > disagreeAfter:
			report()
			return
		case !errors.Is(err, errNoHash):
			doubted = time.Now()
		}
	}
}

var (
	errOtherHash = errors.New("another member has other keys at the same revision")
	errForked    = errors.New("another member has other claims")
	errNoHash    = errors.New("another member has no hash that can be compared")
)

// seekAgreement succeeds if most voters agree. It fails with errOtherHash if most have other keys, and with errNoHash if most have, or may have.
func (p *ports) seekAgreement(ctx context.Context, server *etcdserver.EtcdServer) error {
	var asking sync.WaitGroup
	defer asking.Wait() // They read the database.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	voters := slices.DeleteFunc(server.Cluster().Members(), func(m *membership.Member) bool { return m.IsLearner })
	answers := make(chan error, len(voters))
	for _, m := range voters {
		asking.Go(func() { answers <- p.agrees(ctx, server, m) })
	}
	var agreeing, differing, doubtful, forked int
	for range voters {
		switch err := <-answers; {
		case err == nil:
			agreeing++
		case errors.Is(err, errOtherHash):
			differing++
		case errors.Is(err, errNoHash):
			doubtful++
		case errors.Is(err, errForked):
			forked++
		}
		if agreeing > len(voters)/2 {
			return nil
		}
	}
	switch {
	case differing+doubtful == 0: // Among members of this version, noteFork decides who starts again.
	case differing+forked > len(voters)/2:
		return errOtherHash
	case differing+forked+doubtful > len(voters)/2:
		return errNoHash
	}
	return errNoQuorum
}

func (p *ports) agrees(ctx context.Context, server *etcdserver.EtcdServer, other *membership.Member) error {
	if other.ID == server.MemberID() {
		return nil
	}
	old := func(m *membership.Member) bool { claims, _ := p.agreement.claims.Load(m.ID); return claims == false }
	trusted := func() bool { return p.agreement.knows(other) && !slices.ContainsFunc(server.Cluster().Members(), old) }
	patience := peerTimeout
	if trusted() {
		patience = probePatience
	}
	probing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := p.ask(probing, other, claimPath)
	switch {
	case err == nil:
		p.agreement.claims.Store(other.ID, true)
		var forked bool
		if forked, err = p.compare(probing, server, other); forked {
			return errForked
		} else if err == nil {
			return nil
		}
	case errors.Is(err, errNotServed):
		p.agreement.claims.Store(other.ID, false)
		return p.compareHashes(ctx, server, other)
	}
	if patience == probePatience {
		<-probing.Done() // The others may show meanwhile that one is of an earlier version.
	}
	if patience == probePatience && trusted() && ctx.Err() == nil {
		return nil // Raft's streams may still work when no new connection does, and refuseForked has guarded those.
	}
	return err
}

// compareHashes compares all keys up to a revision that both members have reached during the call.
func (p *ports) compareHashes(ctx context.Context, server *etcdserver.EtcdServer, other *membership.Member) error {
	catchUp := func() (revision int64, _ error) {
		read, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(noKey)})
		return read.GetHeader().GetRevision(), err
	}
	least, err := catchUp()
	if err != nil {
		return err
	}
	answer := p.call(ctx, other, http.MethodGet, etcdserver.PeerHashKVPath, nil, []byte("{}")) // At its current revision.
	body, err := answer.result()
	if err != nil {
		return err
	}
	var theirs etcdserverpb.HashKVResponse
	if err := json.Unmarshal(body, &theirs); err != nil {
		return err
	}
	revision := theirs.GetHeader().GetRevision()
	reached, err := catchUp()
	switch {
	case err != nil:
		return err
	case revision < least:
		return errNoHash
	case reached < revision: // It has applied all that they have committed, and has fewer changes.
		return errOtherHash
	case reached == revision: // etcd may have kept a hash for that number, from before its last compaction.
		revision = 0
	}
	own, _, err := server.KV().HashStorage().HashByRev(revision)
	switch {
	case err != nil || own.Revision != theirs.GetHeader().GetRevision() || own.CompactRevision != theirs.GetCompactRevision():
		return errNoHash
	case own.Hash != theirs.GetHash():
		return errOtherHash
	}
	return nil
}
