package embedded

import (
	"context"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/kv"
)

func (m *Member) checkingRequirements() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if !m.meetsRequirement(ctx) {
				return nil, status.Error(codes.FailedPrecondition, kv.ErrRequirement.Error())
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if m.meetsRequirement(stream.Context()) {
				return handle(server, stream)
			}
			if info.FullMethod == etcdserverpb.Watch_Watch_FullMethodName { // This code makes the client resume it elsewhere, or later.
				return status.Error(codes.Unavailable, kv.ErrRequirement.Error())
			}
			return status.Error(codes.FailedPrecondition, kv.ErrRequirement.Error())
		}),
	}
}

// meetsRequirement usually reads one key in the member's own database, and asks no other member.
func (m *Member) meetsRequirement(ctx context.Context) bool {
	keys := metadata.ValueFromIncomingContext(ctx, etcd.RequiredKeyHeader)
	revisions := metadata.ValueFromIncomingContext(ctx, etcd.RequiredRevisionHeader)
	if len(keys) == 0 || len(revisions) == 0 {
		return true
	}
	revision, err := strconv.ParseInt(revisions[0], 10, 64)
	if err != nil {
		return false
	}
	server := m.etcd.Server
	met := func() bool {
		found, err := server.KV().Range(ctx, []byte(keys[0]), nil, mvcc.RangeOptions{})
		return err == nil && found.Count > 0 && found.Rev >= revision
	}
	if met() {
		return true
	}
	// The member may only be a moment behind its leader. A linearizable read waits until it has caught up.
	_, err = server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(keys[0]), CountOnly: true})
	if err != nil {
		return false
	}
	if met() {
		return true
	}
	if voters := metadata.ValueFromIncomingContext(ctx, etcd.VoterHeader); len(voters) > 0 && voters[0] != "" {
		m.turnedAway.Store(&turnedAway{voters[0], time.Now()})
	}
	return false
}

// turnedAway is a call from a storage node whose requirement the member did not meet.
type turnedAway struct {
	voter string
	at    time.Time
}

// TurnedAway names a storage node that has called since a moment, and follows records that this member lacks. It may return "".
func (m *Member) TurnedAway(since time.Time) string {
	if last := m.turnedAway.Load(); last != nil && last.at.After(since) {
		return last.voter
	}
	return ""
}
