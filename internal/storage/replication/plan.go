package replication

import (
	"cmp"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
)

// volumesPerStore gives a node some sixteen partners to share its log traffic and
// its repair with, and keeps 400 nodes at between 1,100 and 3,200 volumes.
const volumesPerStore = 8

// member is a storage node that can take new volumes.
type member struct{ name, domain string }

// roomForVolumes returns how many more some nodes may get. No volume is ever removed, so without
// a bound each node that is emptied and comes back would add to them for good.
func roomForVolumes(nodes map[string]bool, existing []registry.Volume) int {
	room := volumesPerStore * len(nodes)
	for _, v := range existing {
		if !slices.ContainsFunc(v.Stores[:], func(name string) bool { return !nodes[name] }) {
			room--
		}
	}
	return room
}

// planVolumes returns the volumes to add so that every member is in volumesPerStore of them, as far as there is roomForVolumes.
// A volume's nodes are in different domains. Two volumes have the same nodes
// only if there are too few: that still leaves parts to move to nodes that join later.
func planVolumes(members []member, existing []registry.Volume) (added []registry.Volume) {
	names, domains := map[string]bool{}, map[string]bool{}
	for _, m := range members {
		names[m.name], domains[m.domain] = true, true
	}
	if len(domains) < registry.Copies {
		return nil
	}
	p := planner{members: members, load: map[string]int{}, shared: map[[2]string]int{}, taken: map[[registry.Copies]string]bool{}}
	var lastID ids.Volume
	for _, v := range existing {
		p.note(v.Stores)
		lastID = max(lastID, v.ID)
	}
	room := roomForVolumes(names, existing)
	// One volume each per round, so that the first members do not get all the best partners.
	for round := 1; round <= volumesPerStore; round++ {
		for _, m := range members {
			if p.load[m.name] >= round || len(added) >= room {
				continue
			}
			stores := p.partnersFor(m)
			p.note(stores)
			lastID++
			added = append(added, registry.Volume{ID: lastID, Stores: stores})
		}
	}
	return added
}

type planner struct {
	members []member
	load    map[string]int    // Volumes by node.
	shared  map[[2]string]int // Volumes by pair of nodes, in both orders.
	taken   map[[registry.Copies]string]bool
}

func (p *planner) note(stores [registry.Copies]string) {
	slices.Sort(stores[:])
	p.taken[stores] = true
	for _, a := range stores {
		p.load[a]++
		for _, b := range stores {
			p.shared[[2]string{a, b}]++
		}
	}
}

// partnersFor prefers the nodes that share the fewest volumes with m, and among
// those the ones that are in the fewest.
func (p *planner) partnersFor(m member) (best [registry.Copies]string) {
	others := slices.DeleteFunc(slices.Clone(p.members), func(o member) bool { return o.domain == m.domain })
	slices.SortStableFunc(others, func(a, b member) int {
		return cmp.Or(p.shared[[2]string{m.name, a.name}]-p.shared[[2]string{m.name, b.name}], p.load[a.name]-p.load[b.name])
	})
	for i, second := range others {
		for _, third := range others[i+1:] {
			if second.domain == third.domain {
				continue
			}
			stores := [...]string{m.name, second.name, third.name}
			if slices.Sort(stores[:]); !p.taken[stores] {
				return stores
			}
			best = cmp.Or(best, stores)
		}
	}
	return best
}
