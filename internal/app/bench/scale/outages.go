package scale

import (
	"cmp"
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
	"github.com/terntables/tern/internal/base/parallel"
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
	Died  time.Time     `json:"died"`
	// Of the sample: when its tablets had answered, and when each of the servers that took them over had answered for all of its own.
	TabletsBack spread `json:"sample_back_s"`
	TakersDone  spread `json:"takers_done_s"`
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

// leadersZone returns the nodes that have not been killed, and the zone of the leading master.
func (r *run) leadersZone(ctx context.Context) ([]placed, string, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var status *tern.Status
	if err := r.insist(ctx, func() (err error) { status, err = r.rig.Client.Status(ctx); return err }); err != nil {
		return nil, "", err
	}
	nodes := slices.DeleteFunc(place(r.rig.Manifest, r.rig.Own != nil, r.domains), func(n placed) bool { return slices.Contains(r.killed, n.Name) })
	leader := slices.IndexFunc(nodes, func(n placed) bool { return n.Name == status.Leader })
	if leader < 0 {
		return nil, "", fmt.Errorf("the leader, %q, is none of the cluster's masters", status.Leader)
	}
	return nodes, nodes[leader].zone, nil
}

// chooseMachine takes one outside the zone that is lost next, so that some files are then down to one copy. It prefers one with a relay.
func (r *run) chooseMachine(nodes []placed, leadersZone string) (string, []placed) {
	servers := slices.DeleteFunc(slices.Clone(nodes), func(n placed) bool { return n.Role != local.Server || n.zone == leadersZone })
	if len(servers) == 0 {
		return "", nil
	}
	relaying := relays(r.rig.Manifest)
	machine := servers[max(slices.IndexFunc(servers, func(n placed) bool { return slices.Contains(relaying, n.Name) }), 0)].machine
	return machine, slices.DeleteFunc(nodes, func(n placed) bool { return n.machine != machine })
}

func chooseZone(nodes []placed, leadersZone string) (string, []placed) {
	return leadersZone, slices.DeleteFunc(nodes, func(n placed) bool { return n.zone != leadersZone })
}

func (r *run) loseMachine(ctx context.Context) error {
	return r.lose(ctx, machinePhase, r.chooseMachine)
}

func (r *run) loseZone(ctx context.Context) error { return r.lose(ctx, zonePhase, chooseZone) }

// stayDown is the phase after a loss. Every batch waits for the recovery, so that has a phase of its own, and this starts with no backlog.
func (r *run) stayDown(kind string) scenario.Job {
	return func(ctx context.Context) error {
		_, err := r.under(ctx, "a "+kind+" is down", r.rate, scenario.Wait(scenario.Duration(r.seconds/2)))
		return err
	}
}

// lose kills the nodes of a machine or a zone under load.
func (r *run) lose(ctx context.Context, kind string, choose func([]placed, string) (name string, victims []placed)) error {
	_, err := r.under(ctx, "a "+kind+" dies", r.rate, func(ctx context.Context) error {
		nodes, zone, err := r.leadersZone(ctx)
		if err != nil {
			return err
		}
		name, victims := choose(nodes, zone)
		if len(victims) == 0 {
			return errors.New("all servers are in the leading master's domain")
		}
		byServer, err := r.devicesByServer(ctx)
		if err != nil {
			return err
		}
		count, names, devices := map[local.Role]int{}, []string(nil), []int(nil)
		for _, n := range victims {
			names, devices = append(names, n.Name), append(devices, byServer[n.Name]...)
			count[n.Role]++
		}
		out := &outage{What: kind, Masters: count[local.Master], Servers: count[local.Server], Stores: count[local.Store], Tablets: len(devices)}
		if out.Died, err = r.kill(ctx, kind+" "+name, names...); err != nil {
			return err
		}
		r.result.Outages = append(r.result.Outages, out)
		defer r.tell("outage", out)
		rand.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
		return r.timeRecovery(ctx, out, devices[:min(len(devices), probesAtOnce)])
	})
	return err
}

// timeRecovery reads a device in each of some lost tablets, all at once.
func (r *run) timeRecovery(ctx context.Context, out *outage, devices []int) error {
	back := slices.Repeat([]report.Figure{never}, len(devices))
	err := parallel.Times(ctx, probesAtOnce, len(devices), func(ctx context.Context, i int) (err error) {
		if err = r.probe(ctx, r.native(r.rig.Client), devices[i]); err == nil {
			back[i] = report.Seconds(time.Since(out.Died))
		}
		return err
	})
	if out.TabletsBack, out.BackS = spreadOf(back), report.Unmeasured; err == nil {
		err = r.awaitServing(ctx, func(*tern.Status) {})
	}
	if err != nil {
		return err
	}
	out.BackS = report.Seconds(time.Since(out.Died))
	r.rig.Say("the %s's %d tablets serve again %v s after %s; of a sample, %v", out.What, out.Tablets, out.BackS, out.Died.Format(clockTime), out.TabletsBack)
	byServer, err := r.devicesByServer(ctx)
	backOf := map[int]report.Figure{}
	for i, device := range devices {
		backOf[device] = back[i]
	}
	var done []report.Figure
	for _, served := range byServer {
		if last := backOf[slices.MaxFunc(served, func(a, b int) int { return cmp.Compare(backOf[a], backOf[b]) })]; last > 0 {
			done = append(done, last)
		}
	}
	out.TakersDone = spreadOf(done)
	return err
}

func (r *run) living(nodes []local.Node) []local.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n local.Node) bool { return slices.Contains(r.killed, n.Name) })
}

// revive starts the nodes that have been killed, under load.
func (r *run) revive(ctx context.Context) error {
	_, err := r.under(ctx, "the dead return", r.rate, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		dead := slices.DeleteFunc(slices.Clone(r.rig.Manifest.Nodes), func(n local.Node) bool { return !slices.Contains(r.killed, n.Name) })
		if r.rig.Own == nil {
			r.rig.Say("ready: start the killed nodes now")
		}
		for _, n := range dead {
			if r.rig.Own == nil {
				_, err = awaitPorts(ctx, []local.Node{n}, true)
			} else {
				err = r.rig.Own.Restart(ctx, n.Name)
			}
			if err != nil {
				return fmt.Errorf("%s is not back: %w", n.Name, err)
			}
		}
		r.killed = nil
		return nil
	})
	return err
}
