package etcd

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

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
