package detector

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/heartbeat"
	"github.com/terntables/tern/internal/storage/files"
)

// needs are the nodes that a leader must reach to recover a server, by address.
type needs struct {
	servers, catalogers []string
	volumes             [][]string // The running nodes of each that has enough for a seal.
}

func needsOf(servers *servermgr.Manager, members []*servermgr.Member) (n needs) {
	for _, m := range members {
		n.servers = append(n.servers, m.Addr)
	}
	for _, m := range catalogersOf(servers) {
		n.catalogers = append(n.catalogers, m.Addr)
	}
	n.volumes = runningNodes(servers.Files.View())
	return n
}

func runningNodes(view *files.View) (volumes [][]string) {
	for _, volume := range view.Volumes {
		var running []string
		for _, node := range volume.Nodes {
			if node.Running() {
				running = append(running, node.Addr)
			}
		}
		if len(running) >= registry.Quorum {
			volumes = append(volumes, running)
		}
	}
	return volumes
}

func (n needs) addrs() []string {
	all := slices.Concat(n.servers, n.catalogers, slices.Concat(n.volumes...))
	slices.Sort(all)
	return slices.Compact(all)
}

// unmet counts what a master lacks if it misses some of the addrs. Of two masters, the one that lacks less should lead.
func (n needs) unmet(silent []bool) (count int) {
	missed := map[string]bool{}
	for i, addr := range n.addrs() {
		missed[addr] = i >= len(silent) || silent[i]
	}
	misses := func(addrs []string) int {
		return len(slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return !missed[addr] }))
	}
	if count = misses(n.catalogers); 2*misses(n.servers) > len(n.servers) {
		count += misses(n.servers)
	}
	for _, nodes := range n.volumes {
		if len(nodes)-misses(nodes) < registry.Quorum {
			count++
		}
	}
	return count
}

// missesStorage reports whether the leader misses a running storage node, and whether it reaches too few of some volume's to seal a log there.
func missesStorage(servers *servermgr.Manager, full bool) (aNode, aVolume bool) {
	n := needs{volumes: runningNodes(servers.Files.View())}
	var silent []bool
	if full {
		silent = heartbeat.Silent(servers.Ctx, servers.Pool, n.addrs())
	} else {
		silent = heartbeat.SilentToSmall(servers.Ctx, servers.Pool, n.addrs(), heartbeat.ReachTimeout)
	}
	return slices.Contains(silent, true), n.unmet(silent) > 0
}

// aServerCanSeal reports whether one of some servers reaches enough nodes of every volume.
func aServerCanSeal(servers *servermgr.Manager) bool {
	ctx, cancel := context.WithTimeout(servers.Ctx, heartbeat.ReachTimeout+time.Second)
	defer cancel()
	n := needs{volumes: runningNodes(servers.Files.View())}
	return slices.Contains(parallel.Map(witnesses, someOf(servers.Willing()), func(m *servermgr.Member) bool {
		silent, err := heartbeat.CallReach(ctx, servers.Pool, m.Addr, n.addrs())
		return err == nil && n.unmet(*silent) == 0
	}), true)
}

// askOtherMasters reports whether one of them reaches more of what a leader needs, and whether one could not say.
func askOtherMasters(servers *servermgr.Manager, self string) (better, unknown bool) {
	ctx, cancel := context.WithTimeout(servers.Ctx, heartbeat.ReachTimeout+time.Second)
	defer cancel()
	masters, err := servers.Registry.Masters(ctx)
	if err != nil {
		return false, true
	}
	n := needsOf(servers, servers.All())
	masters = slices.DeleteFunc(masters, func(m registry.Leader) bool { return m.Name == self })
	unmet := parallel.Map(len(masters)+1, masters, func(m registry.Leader) int {
		silent := askMaster(ctx, servers, m.Addr, n.addrs())
		if silent == nil {
			return -1
		}
		return n.unmet(*silent)
	})
	own := n.unmet(heartbeat.Silent(servers.Ctx, servers.Pool, n.addrs())) // Last, in case the nodes have only just come back.
	return slices.ContainsFunc(unmet, func(u int) bool { return u >= 0 && u < own }), own > 0 && slices.Contains(unmet, -1)
}

// askMaster calls heartbeat.Reach on another master, both directly and through a few servers. It returns nil if no call is answered.
func askMaster(ctx context.Context, servers *servermgr.Manager, master string, addrs []string) (silent *[]bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	relays := someOf(servers.Willing())
	answers := parallel.Map(1+witnesses, append(relays, nil), func(via *servermgr.Member) (silent *[]bool) {
		var err error
		if via == nil {
			silent, err = heartbeat.CallReach(ctx, servers.Pool, master, addrs)
		} else {
			silent, err = control.CallVia(ctx, servers.Pool, via.Addr, heartbeat.Reach, master, &heartbeat.Question{Addrs: addrs})
		}
		if err != nil {
			return nil
		}
		cancel()
		return silent
	})
	return cmp.Or(answers...)
}
