package scale

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/cluster/relaygroup"
	"github.com/terntables/tern/internal/meta/registry"
)

// outage is the loss of a machine or a zone.
type outage struct {
	What    string `json:"what"`
	Masters int    `json:"masters"`
	Servers int    `json:"servers"`
	Stores  int    `json:"stores"`
	Tablets int    `json:"tablets"`
	// BackS is the time until a sample of those tablets has been read, and the servers report all as served.
	BackS report.Figure `json:"tablets_back_s"`
}

// placed is a node, with what fails together with it.
type placed struct {
	local.Node
	machine, zone string
}

// place says where a manifest's nodes run. In a cluster of the benchmark's own, which has so many
// domains, each role's nodes are dealt to those in turn, and a server shares a machine with the storage node of its number.
func place(m *local.Manifest, own bool, domains int) (nodes []placed) {
	for _, role := range []local.Role{local.Master, local.Server, local.Store} {
		for i, n := range m.WithRole(role) {
			p := placed{Node: n, zone: n.Domain}
			p.machine, _, _ = net.SplitHostPort(n.Addr)
			if own {
				if p.machine, p.zone = strconv.Itoa(i+1), domainName(i%domains); role == local.Master {
					p.machine = n.Name
				}
			}
			nodes = append(nodes, p)
		}
	}
	return nodes
}

// relays returns the names of the servers that relay while all run.
func relays(m *local.Manifest) (names []string) {
	var roster []registry.Server
	for _, n := range m.WithRole(local.Server) {
		roster = append(roster, registry.Server{Name: n.Name, Addr: n.Addr})
	}
	for _, group := range relaygroup.Cut(roster) {
		if len(group) > 0 {
			names = append(names, group[0].Name)
		}
	}
	return names
}

// leadersZone returns all nodes, and the zone of the leading master.
func (r *run) leadersZone(ctx context.Context) ([]placed, string, error) {
	status, err := r.rig.Client.Status(ctx)
	if err != nil {
		return nil, "", err
	}
	nodes := place(r.rig.Manifest, r.rig.Own != nil, r.domains)
	leader := slices.IndexFunc(nodes, func(n placed) bool { return n.Name == status.Leader })
	if leader < 0 {
		return nil, "", fmt.Errorf("the leader, %q, is none of the cluster's masters", status.Leader)
	}
	return nodes, nodes[leader].zone, nil
}

// loseMachine takes one outside the zone that is lost next, so that some files are then down to one copy. It prefers one with a relay.
func (r *run) loseMachine(ctx context.Context) error {
	nodes, zone, err := r.leadersZone(ctx)
	if err != nil {
		return err
	}
	servers := slices.DeleteFunc(slices.Clone(nodes), func(n placed) bool { return n.Role != local.Server || n.zone == zone })
	if len(servers) == 0 {
		return errors.New("all servers are in the leading master's domain")
	}
	relaying := relays(r.rig.Manifest)
	machine := servers[max(slices.IndexFunc(servers, func(n placed) bool { return slices.Contains(relaying, n.Name) }), 0)].machine
	return r.lose(ctx, "machine", machine, slices.DeleteFunc(nodes, func(n placed) bool { return n.machine != machine }))
}

func (r *run) loseZone(ctx context.Context) error {
	nodes, zone, err := r.leadersZone(ctx)
	if err != nil {
		return err
	}
	return r.lose(ctx, "zone", zone, slices.DeleteFunc(nodes, func(n placed) bool { return n.zone != zone || slices.Contains(r.killed, n.Name) }))
}

// lose kills the nodes of a machine or a zone under load. Every batch waits for the recovery, so that has
// a phase of its own, and the next starts with no backlog.
func (r *run) lose(ctx context.Context, kind, name string, victims []placed) error {
	out, count := &outage{What: kind}, map[local.Role]int{}
	var names []string
	for _, n := range victims {
		names = append(names, n.Name)
		count[n.Role]++
	}
	out.Masters, out.Servers, out.Stores = count[local.Master], count[local.Server], count[local.Store]
	r.result.Outages = append(r.result.Outages, out)
	_, err := r.under(ctx, "a "+kind+" dies", r.rate, func(ctx context.Context) error {
		byServer, err := r.devicesByServer(ctx)
		if err != nil {
			return err
		}
		var devices []int
		for _, victim := range names {
			devices = append(devices, byServer[victim]...)
		}
		out.Tablets = len(devices)
		rand.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
		died, err := r.kill(ctx, kind+" "+name, names...)
		if err == nil {
			err = r.probeAll(ctx, []*tern.Client{r.rig.Client}, devices[:min(len(devices), probesAtOnce)])
		}
		if err == nil {
			err = r.awaitServing(ctx)
		}
		out.BackS = report.Seconds(time.Since(died))
		r.rig.Say("the %s's %d tablets serve again %v s after %s", kind, out.Tablets, out.BackS, died.Format("15:04:05.000"))
		return err
	})
	if err == nil {
		_, err = r.under(ctx, "a "+kind+" is down", r.rate, scenario.Wait(scenario.Duration(r.seconds/2)))
	}
	return err
}
