package scenario

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"

	"github.com/terntables/tern/internal/app/bench/api"
)

// The values of --api.
const (
	NativeAPI   = "native"
	BigtableAPI = "bigtable"
)

// connsPerServer spreads the bytes, gigabytes a second of them, over several
// of gRPC's reading and writing goroutines. It has one pair to a connection.
const connsPerServer = 8

// Dialer makes a store with one connection for each Bigtable address that it is given.
type Dialer func(addrs ...string) (*api.Bigtable, error)

// BigtableDialer returns the Dialer for a table whose rows have the given columns.
func (r *Rig) BigtableDialer(ctx context.Context, table string, columns []string, options ...grpc.DialOption) (Dialer, error) {
	if len(r.Gateways) == 0 {
		return nil, errors.New("--api bigtable needs the servers' Bigtable addresses: name the cluster by its cluster.json")
	}
	status, err := r.Client.Status(ctx)
	if err != nil {
		return nil, err
	}
	return func(addrs ...string) (*api.Bigtable, error) {
		return api.DialBigtable(addrs, r.Credentials, status.Instance, table, columns, options...)
	}, nil
}

// All returns a store that can carry a whole workload to the rig's servers.
func (dial Dialer) All(r *Rig) (*api.Bigtable, error) {
	return dial(slices.Repeat(r.Gateways, connsPerServer)...)
}
