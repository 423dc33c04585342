package etcd

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/meta/kv"
)

// A kv.Requirement travels with each call as gRPC metadata, and the member checks it against its own data.
// That covers what no condition in a transaction could: watches that gRPC resumes at another member, leases,
// and the calls by which a client chooses its members. An outside etcd ignores the metadata.
const (
	requiredKeyHeader      = "tern-required-key"
	requiredRevisionHeader = "tern-required-revision"
	voterHeader            = "tern-voter"
)

// Require implements kv.Requiring.
func (c *Client) Require(r kv.Requirement) { c.required.Store(&r) }

func (c *Client) withRequirement(ctx context.Context) context.Context {
	r := c.required.Load()
	if r == nil || kv.IsUnchecked(ctx) {
		return ctx
	}
	revision := strconv.FormatInt(int64(r.Revision), 10)
	return metadata.AppendToOutgoingContext(ctx, requiredKeyHeader, r.Key, requiredRevisionHeader, revision, voterHeader, r.Voter)
}

func (c *Client) sendingRequirement() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			return invoke(c.withRequirement(ctx), method, request, reply, conn, options...)
		}),
		grpc.WithChainStreamInterceptor(func(
			ctx context.Context, stream *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			return open(c.withRequirement(ctx), stream, conn, method, options...)
		}),
	}
}

// failed names etcd in the error of a call. A member that does not meet the requirement is left out from now on.
func (c *Client) failed(err error) error {
	if err != nil && status.Convert(err).Message() == kv.ErrRequirement.Error() {
		c.slow.Raise()
		return fmt.Errorf("etcd: %w", kv.ErrRequirement)
	}
	return failed(err)
}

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
	keys := metadata.ValueFromIncomingContext(ctx, requiredKeyHeader)
	revisions := metadata.ValueFromIncomingContext(ctx, requiredRevisionHeader)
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
	if voters := metadata.ValueFromIncomingContext(ctx, voterHeader); len(voters) > 0 && voters[0] != "" {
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
