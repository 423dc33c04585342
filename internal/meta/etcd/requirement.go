package etcd

import (
	"context"
	"fmt"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern/internal/meta/kv"
)

// A kv.Requirement travels with each call as gRPC metadata, and the member checks it against its own data.
// That covers what no condition in a transaction could: watches that gRPC resumes at another member, leases,
// and the calls by which a client chooses its members. An outside etcd ignores the metadata.
const (
	RequiredKeyHeader      = "tern-required-key"
	RequiredRevisionHeader = "tern-required-revision"
	VoterHeader            = "tern-voter"
	uncheckedHeader        = "tern-unchecked"
)

const (
	// CallerHeader is in every call of this client.
	CallerHeader = "tern-caller"
	// CallerVersion is its value, and is registry.Latest.
	CallerVersion = "8"
	// BatchesHeader is in the calls of a client that has called AcceptBatches.
	BatchesHeader = "tern-batches"
)

// AcceptBatches lets an embedded member delay a run of changes to the rosters by a fraction of a second, and send them together.
// It also compresses those, and long listings. Call it before any Watch.
func (c *Client) AcceptBatches() { c.batches.Store(true) }

// Require implements kv.Requiring.
func (c *Client) Require(r kv.Requirement) { c.required.Store(&r) }

func (c *Client) withRequirement(ctx context.Context) context.Context {
	ctx = metadata.AppendToOutgoingContext(ctx, CallerHeader, CallerVersion)
	if c.batches.Load() {
		ctx = metadata.AppendToOutgoingContext(ctx, BatchesHeader, "1")
	}
	r := c.required.Load()
	if r == nil || kv.IsUnchecked(ctx) {
		return ctx
	}
	revision := strconv.FormatInt(int64(r.Revision), 10)
	return metadata.AppendToOutgoingContext(ctx, RequiredKeyHeader, r.Key, RequiredRevisionHeader, revision, VoterHeader, r.Voter)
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
	return Failed(err)
}
