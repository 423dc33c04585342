package embedded

import (
	"context"
	"expvar"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
)

// This file has all that rests on the insides of etcd and not on its API: the words of its panics
// and what it passes on unread. Each cures a real failure, and any new version of etcd may undo it without a sign. So
// TestEtcdIsTheVersionThatTheTricksWereCheckedWith fails when that changes. Add no more.

// Raft's paths are variables of etcd. They go under peerPrefix.
func init() {
	for _, prefix := range []*string{&rafthttp.RaftPrefix, &rafthttp.ProbingPrefix, &rafthttp.RaftStreamPrefix, &rafthttp.RaftSnapshotPrefix} {
		*prefix = peerPrefix + *prefix
	}
}

// A member that has been removed serves on for a second. If a call then has it look itself
// up, as the one by which clients see who answers does, etcd panics with these words.
const notAmongMembers = "failed to find local ID in cluster members"

// survivingRemoval turns that panic, which leaves no lock held, into a refusal.
func survivingRemoval() []grpc.ServerOption {
	refuse := func(err *error) {
		if p := recover(); p == notAmongMembers {
			*err = status.Error(codes.Unavailable, "this member has been removed")
		} else if p != nil {
			panic(p)
		}
	}
	return []grpc.ServerOption{
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (_ any, err error) {
			defer refuse(&err)
			return handle(ctx, request)
		}),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) (err error) {
			defer refuse(&err)
			return handle(server, stream)
		}),
	}
}

// fatalHook runs when etcd has logged a line after which it would panic or exit. It tells
// MemberConfig.Fatal of the causes that are no bug, and leaves the others to etcd.
type fatalHook struct {
	config    MemberConfig
	otherwise zapcore.CheckWriteHook
}

func (h fatalHook) OnWrite(line *zapcore.CheckedEntry, fields []zapcore.Field) {
	if cause := h.explain(line.Message, fields); cause != nil && h.config.Fatal != nil {
		h.config.Fatal(cause)
	}
	if h.config.FlushLog != nil {
		h.config.FlushLog()
	}
	h.otherwise.OnWrite(line, fields)
}

// explain goes by words, since etcd and its libraries do not always wrap errors.
func (h fatalHook) explain(message string, fields []zapcore.Field) error {
	for _, field := range fields {
		if err, ok := field.Interface.(error); ok {
			message += ": " + err.Error()
		}
	}
	switch {
	case DiskIsFull(message):
		return fmt.Errorf("the disk of %s is full (%s): make room, and this master goes on", h.config.Dir, message)
	case strings.HasPrefix(message, "tocommit("):
		return fmt.Errorf("%s lacks records that etcd's leader had stored in it, so it is an old copy, and must catch up", h.config.Dir)
	}
	return nil
}

// DiskIsFull reports whether a message of etcd says so.
func DiskIsFull(message string) bool {
	return strings.Contains(message, syscall.ENOSPC.Error()) || strings.Contains(message, syscall.EDQUOT.Error())
}

// choosingLeaseIDs adds graceSeconds to each lease, and gives it an ID with a checksum: see offline.NewLeaseID.
// It is in the member, and not in the client, because an outside etcd may be too old for negative IDs.
func choosingLeaseIDs() grpc.ServerOption {
	const shortestLease = 1 // In seconds.
	return grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if grant, ok := request.(*etcdserverpb.LeaseGrantRequest); ok {
			grant.TTL = max(grant.TTL, shortestLease) + graceSeconds
			if grant.ID <= 0 {
				grant.ID = offline.NewLeaseID(grant.TTL)
			}
		}
		return handle(ctx, request)
	})
}

// sendRun has the member name its run in Raft's requests. etcd lets us add nothing to
// those, but sends the member's own peer URL with each. The number is that URL's fragment.
func sendRun(cfg *embed.Config, run uint64) {
	cfg.AdvertisePeerUrls[0].Fragment = strconv.FormatUint(run, 10)
}

// senderOf returns the member from which a request of Raft comes, or nil, and its run.
func senderOf(request *http.Request, server *etcdserver.EtcdServer) (_ *membership.Member, run uint64) {
	id, _ := types.IDFromString(request.Header.Get("X-Server-From"))
	sender := server.Cluster().Member(id)
	from, number, _ := strings.Cut(request.Header.Get("X-PeerURLs"), "#")
	// A copy of the cluster at other addresses has the same IDs, and may call here while it replays its log. It replaces nobody.
	if sender == nil || etcd.HostPort(from) != etcd.HostPort(sender.PeerURLs[0]) {
		return nil, 0
	}
	run, _ = strconv.ParseUint(number, 10, 64)
	return sender, run
}

// publishedStatus is that of the member which this process started last. etcd offers no other way to it.
var publishedStatus = expvar.Get("raft.status").(expvar.Func)

func serveStatus(w http.ResponseWriter) { _, _ = io.WriteString(w, publishedStatus.String()) }

func ownStatus() raft.Status {
	status, _ := publishedStatus().(raft.Status)
	return status
}

// fallSilent has the member send and take no message of Raft for a while. etcd has no other way for a leader
// to step down, if no follower has all its entries.
func fallSilent(server *etcdserver.EtcdServer, span time.Duration) {
	server.PauseSending()
	defer server.ResumeSending()
	select {
	case <-time.After(span):
	case <-server.StoppingNotify():
	}
}
