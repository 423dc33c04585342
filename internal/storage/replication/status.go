package replication

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
)

// statusTimeout keeps a status within the second that any request may take.
const statusTimeout = 750 * time.Millisecond

// copyWaitLimit is longer than a node on a copy of its folder takes to catch up, if all others run.
const copyWaitLimit = 30 * time.Second

// Status adds the file service to a cluster's status. It asks every storage node how it
// is, and one that does not answer in time is down.
func (rm *Manager) Status(ctx context.Context, to *wire.Status) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	s := rm.collectUsageOf(ctx, math.MaxInt) // One that had to wait its turn would seem down.
	rm.report(to, s.view, s, func(n *files.Node) bool { return s.usage[n.Name] != nil })
}

// Glance is Status without asking. It goes by the nodes' leases, and by the sizes of the latest round.
func (rm *Manager) Glance(to *wire.Status) {
	rm.report(to, rm.files.View(), rm.latest.Load(), (*files.Node).Running)
}

// report leaves out the lost nodes that no volume names any more.
func (rm *Manager) report(to *wire.Status, view *files.View, sizes *usageReport, answers func(*files.Node) bool) {
	named, domains := map[*files.Node]bool{}, map[string]bool{}
	for _, v := range view.Volumes {
		for _, n := range v.Keepers() {
			named[n] = true
		}
	}
	suspends := suspendedBy(view)
	var away []string // The nodes that a person could start or give up.
	for _, n := range view.Nodes {
		if named[n] && !n.Forgotten() && (!n.Running() || n.Behind()) {
			away = append(away, n.Name)
		}
	}
	for _, n := range view.Nodes {
		if n.Lost() && !named[n] {
			continue
		}
		domains[n.Domain] = true
		if rm.draining(n.Name) {
			to.Tell(fmt.Sprintf("%s is drained: tern drain %[1]s says if it is empty yet", n.Name))
		}
		state, note := rm.describe(n, answers(n), sizes.refusal[n.Name])
		if sizes.refusal[n.Name] != nil && len(away) == 0 && rm.refusesFor(n) < copyWaitLimit {
			to.Tell(n.Name + " " + note) // A copy catches up by itself while all domains run.
		} else if note != "" {
			to.Need(n.Name + " " + note)
		}
		if n.Condition().NotesDamaged {
			to.Tell(n.Name + damagedNotes)
		}
		reportFolder(to, n, suspends[n])
		store := wire.StoreStatus{Name: n.Name, Domain: n.Domain, Addr: n.Addr, State: state, Up: state != "down" && state != "lost", Unconfirmed: n.Unconfirmed()}
		if usage := sizes.usage[n.Name]; usage != nil {
			store.UsedBytes, store.FreeBytes = usage.UsedBytes, usage.FreeBytes
		}
		to.Stores = append(to.Stores, store)
	}
	if len(domains) < registry.Copies {
		to.Need(fmt.Sprintf(
			"nothing can be stored until storage nodes run in 3 failure domains, and they are in %d: start more, each with its own --name and --domain", len(domains)))
	}
	lost := func(name string) bool { return view.Node(name).Lost() }
	if at := rm.unvouched.Load(); at != nil && time.Since(*at) < 2*longestRest && slices.ContainsFunc(away, lost) {
		to.Need(fmt.Sprintf("no storage node takes another's place while most failure domains are away: start %.200s, "+
			"or run tern forget-store on those that are gone for good", strings.Join(away, ", ")))
	}
	to.HealingTook = time.Duration(rm.took.Load())
	rm.reportTails(to)
	if view.Full {
		to.Need("the cluster is full, and refuses writes: drop tables or rows, or add storage nodes")
	}
	rm.reportRepairs(to, view)
}

// refusesFor returns how long ago a status first found that this run of a node refuses calls.
func (rm *Manager) refusesFor(n *files.Node) time.Duration {
	first, _ := rm.firstRefusal.LoadOrStore(n.Run, time.Now())
	return time.Since(first.(time.Time))
}

// describe returns a node's state, and the rest of a sentence about it.
func (rm *Manager) describe(n *files.Node, answers bool, refusal error) (state, note string) {
	_, cutOff := n.CutOff()
	switch c := n.Condition(); {
	case n.Lost():
		return "lost", "is lost, and others take its place as far as they can: if this stays, add a storage node in a domain like its own"
	case !answers && n.Running() && refusal != nil:
		return "down", fmt.Sprintf("is down: it holds its lease, but does not serve, since %.300s", refusal.Error())
	case !answers && n.Running() && n.OutOfReach() > 0:
		return "down", fmt.Sprintf("is down: it holds its lease, but does not answer at %s, and others take its place in %v: "+
			"check its firewall and its --advertise, or stop it",
			n.Addr, max(rm.lostAfter-n.OutOfReach(), 0).Round(time.Second))
	case !answers:
		return "down", fmt.Sprintf("is down: start it again, or it is declared lost in %v (at once by tern forget-store %s)",
			max(rm.lostAfter-n.Away(), 0).Round(time.Second), n.Name)
	case c.Failure != "":
		return "failing", fmt.Sprintf("has a failing disk, and is out of new writes (%s): check the disk, or replace it", c.Failure)
	case cutOff && n.OutOfReach() > 0:
		return "down", fmt.Sprintf("is down for the other storage nodes, which cannot reach it at %s, and they take its place in %v: check its firewall",
			n.Addr, max(rm.lostAfter-n.OutOfReach(), 0).Round(time.Second))
	case c.Full:
		return "full", "is full, and out of new writes: drop some data, or add storage nodes"
	}
	return "up", ""
}
