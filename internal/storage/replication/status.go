package replication

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
)

// statusPatience keeps a status within the second that any request may take.
const statusPatience = 750 * time.Millisecond

// Status adds the file service to a cluster's status. It asks every storage node how it
// is, and one that does not answer in time is down.
func (k *Keeper) Status(ctx context.Context, to *wire.Status) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	var swap registry.Swap
	var reading sync.WaitGroup
	if slices.ContainsFunc(k.files.View().Nodes, func(n *files.Node) bool { return !n.Running() }) {
		reading.Go(func() { swap, _ = k.term.Swap(ctx) })
	}
	s := k.takeStockOf(ctx, math.MaxInt) // One that had to wait its turn would seem down.
	k.report(to, s.view, s, func(n *files.Node) bool { return s.usage[n.Name] != nil })
	reading.Wait()
	if n := s.view.Node(swap.Waiting); n != nil && !n.Running() {
		to.Need(swap.Advice())
	}
}

// Glance is Status without asking. It goes by the nodes' leases, and by the sizes of the latest round.
func (k *Keeper) Glance(to *wire.Status) {
	k.report(to, k.files.View(), k.latest.Load(), (*files.Node).Running)
}

// report leaves out the lost nodes that no volume names any more.
func (k *Keeper) report(to *wire.Status, view *files.View, sizes *stock, answers func(*files.Node) bool) {
	named, domains := map[*files.Node]bool{}, map[string]bool{}
	for _, v := range view.Volumes {
		for _, n := range v.Keepers() {
			named[n] = true
		}
	}
	for _, n := range view.Nodes {
		if n.Lost() && !named[n] {
			continue
		}
		domains[n.Domain] = true
		if k.draining(n.Name) {
			to.Tell(fmt.Sprintf("%s is drained: tern drain %[1]s says if it is empty yet", n.Name))
		}
		state, note := k.describe(n, answers(n), sizes.refusal[n.Name])
		if note != "" {
			to.Need(n.Name + " " + note)
		}
		store := wire.StoreStatus{Name: n.Name, Domain: n.Domain, Addr: n.Addr, State: state, Up: state != "down" && state != "lost"}
		if usage := sizes.usage[n.Name]; usage != nil {
			store.UsedBytes, store.FreeBytes = usage.UsedBytes, usage.FreeBytes
		}
		to.Stores = append(to.Stores, store)
	}
	if len(domains) < registry.Copies {
		to.Need(fmt.Sprintf(
			"nothing can be stored until storage nodes run in 3 failure domains, and they are in %d: start more, each with its own --name and --domain", len(domains)))
	}
	reportStandIns(to, view)
	k.reportTails(to)
	if view.Full {
		to.Need("the cluster is full, and refuses writes: drop tables or rows, or add storage nodes")
	}
	k.reportRepairs(to)
}

// describe returns a node's state, and the rest of a sentence about it.
func (k *Keeper) describe(n *files.Node, answers bool, refusal error) (state, note string) {
	_, cutOff := n.CutOff()
	switch c := n.Condition(); {
	case n.Lost():
		return "lost", "is lost, and others take its place as far as they can: if this stays, add a storage node in a domain like its own"
	case !answers && n.Running() && refusal != nil:
		return "down", fmt.Sprintf("is down: it holds its lease, but does not serve, since %.300s", refusal.Error())
	case !answers && n.Running() && n.OutOfReach() > 0:
		return "down", fmt.Sprintf("is down: it holds its lease, but does not answer at %s, and others take its place in %v: "+
			"check its firewall and its --advertise, or stop it",
			n.Addr, max(k.lostAfter-n.OutOfReach(), 0).Round(time.Second))
	case !answers:
		return "down", fmt.Sprintf("is down: start it again, or it is declared lost in %v (at once by tern forget-store %s)",
			max(k.lostAfter-n.Away(), 0).Round(time.Second), n.Name)
	case c.Failure != "":
		return "failing", fmt.Sprintf("has a failing disk, and is out of new writes (%s): check the disk, or replace it", c.Failure)
	case cutOff && n.OutOfReach() > 0:
		return "down", fmt.Sprintf("is down for the other storage nodes, which cannot reach it at %s, and they take its place in %v: check its firewall",
			n.Addr, max(k.lostAfter-n.OutOfReach(), 0).Round(time.Second))
	case c.Full:
		return "full", "is full, and out of new writes: drop some data, or add storage nodes"
	}
	return "up", ""
}
