package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// This file has the calls that a node makes on behalf of others. They go only to the cluster's own nodes.

func (s *store) reach(ctx context.Context, request *storerpc.ReachRequest) (*storerpc.ReachReply, error) {
	if known, err := s.isStoreAt(ctx, request.Other.Name, request.Other.Addr); !known {
		return &storerpc.ReachReply{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var err error
	if request.Probe {
		_, err = storerpc.Probe.Call(ctx, s.Pool, request.Other.Addr, &request.Other.To)
	} else {
		_, err = storerpc.Usage.Call(ctx, s.Pool, request.Other.Addr, &request.Other.To)
	}
	return &storerpc.ReachReply{Answered: err == nil}, nil
}

// isNode asks etcd each time. Tunnels are too rare for every storage node to follow all the others.
func (s *store) isNode(ctx context.Context, addr string) bool {
	servers, _ := s.Registry.Servers(ctx)
	if slices.ContainsFunc(servers, func(server registry.Server) bool { return server.Addr == addr }) {
		return true
	}
	stores, _ := s.Registry.Stores(ctx)
	return slices.ContainsFunc(stores, func(other registry.Store) bool { return other.Addr == addr })
}

func (s *store) passOn(ctx context.Context, request *storerpc.PassOnRequest) (*storerpc.RememberReply, error) {
	ctx, cancel := context.WithTimeout(rpc.Rare(ctx), leaseTTL)
	defer cancel()
	if known, err := s.isStoreAt(ctx, request.Name, request.Addr); !known {
		return nil, cmp.Or[error](err, errs.New(errs.NotFound, "there is no storage node %.128q at %.128q", request.Name, request.Addr))
	}
	return storerpc.Remember.Call(ctx, s.Pool, request.Addr, &request.Remember)
}

func (s *store) isStoreAt(ctx context.Context, name, addr string) (bool, error) {
	other, err := s.Registry.Store(ctx, name)
	return other.Run != 0 && other.Addr == addr, err
}
