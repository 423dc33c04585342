package etcd

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"

	"go.etcd.io/etcd/server/v3/embed"
)

// MemberConfig describes one member of an embedded etcd cluster. All addresses
// are host:port.
type MemberConfig struct {
	Name string
	Dir  string

	ListenClient, ListenPeer string
	AdvertiseClient          string
	// Peers has every member's peer address by name, this one's included.
	Peers map[string]string
}

// Member is a running member.
type Member struct{ etcd *embed.Etcd }

// StartMember starts a member and waits until it has joined a quorum.
func StartMember(ctx context.Context, c MemberConfig) (*Member, error) {
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return nil, err
	}
	e, err := embed.StartEtcd(c.embedded())
	if err != nil {
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	select {
	case <-e.Server.ReadyNotify():
		return &Member{e}, nil
	case err = <-e.Err():
	case <-e.Server.StopNotify():
		err = fmt.Errorf("it stopped before it was ready")
	case <-ctx.Done():
		err = ctx.Err()
	}
	e.Server.HardStop()
	e.Close()
	return nil, fmt.Errorf("starting etcd: %w", err)
}

func (c MemberConfig) embedded() *embed.Config {
	urls := func(addr string) []url.URL { return []url.URL{{Scheme: "http", Host: addr}} }
	var peers []string
	for _, name := range slices.Sorted(maps.Keys(c.Peers)) {
		peers = append(peers, name+"=http://"+c.Peers[name])
	}
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir = c.Name, c.Dir
	cfg.ListenClientUrls, cfg.AdvertiseClientUrls = urls(c.ListenClient), urls(c.AdvertiseClient)
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = urls(c.ListenPeer), urls(c.Peers[c.Name])
	cfg.InitialCluster = strings.Join(peers, ",")
	// Half etcd's defaults, so that an election fits well within a lease.
	cfg.TickMs, cfg.ElectionMs = 50, 500
	// By default etcd keeps all history, until its quota is full.
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	cfg.EnableGRPCGateway = false
	cfg.LogLevel = "error"
	return cfg
}

// Stopped is closed if the member stops by itself.
func (m *Member) Stopped() <-chan struct{} { return m.etcd.Server.StopNotify() }

// Close stops the member.
func (m *Member) Close() { m.etcd.Close() }
