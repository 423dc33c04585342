package replication

import (
	"cmp"
	"slices"

	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// A volume is moved for balance only if the two nodes differ in fill by this share
	// of the mean, and by enough bytes: gapBytes, or on a small disk a share of it.
	gapOfMean = 0.25
	gapBytes  = 1 << 30
	gapOfDisk = 0.05
)

// place is a storage node, for planning.
type place struct {
	member
	size     int64 // What it has room for in all. Zero if it has not said.
	running  bool
	open     bool // It can take another volume.
	gone     bool // It is to be replaced.
	draining bool // So is it, but with no hurry.

	bytes   int64 // Of the volumes that it is in, whether they have arrived or not.
	volumes int
	// arriving counts the volumes that this plan gives it. Each node takes in only so
	// much a second, so spreading them matters most.
	arriving int
	busy     bool // One of them has a former member.
}

func (p *place) fill() float64 { return float64(p.bytes) / float64(max(p.size, 1)) }

// load is a volume and the size of one copy of it.
type load struct {
	registry.Volume
	bytes int64
}

type move struct{ from, to registry.Volume }

type mover struct {
	places  []*place // In the order given.
	byName  map[string]*place
	volumes []load
	moves   []move
}

// planMoves replaces the nodes that are gone, and then evens out the others. It
// changes at most one member of each volume.
func planMoves(places []place, volumes []load) []move {
	m := mover{byName: map[string]*place{}, volumes: slices.Clone(volumes)}
	for _, p := range places {
		m.places, m.byName[p.name] = append(m.places, &p), &p
	}
	for _, v := range volumes {
		for _, name := range v.Stores {
			p := m.byName[name]
			p.bytes, p.volumes, p.busy = p.bytes+v.bytes, p.volumes+1, p.busy || m.moving(&v)
		}
	}
	for i := range m.volumes {
		m.replaceGone(&m.volumes[i])
	}
	m.evenOut()
	m.shareOut()
	return m.moves
}

// moving reports whether a volume has a former member that is not gone. One that is gone may stay in the record for long.
func (m *mover) moving(v *load) bool {
	return slices.ContainsFunc(v.Former, func(name string) bool { return !m.byName[name].gone })
}

// replaceGone leaves alone a volume with no member running. There is nothing to copy,
// and its record is what says which nodes to bring back.
func (m *mover) replaceGone(v *load) {
	if !slices.ContainsFunc(v.Stores[:], func(name string) bool { return m.byName[name].running }) {
		return
	}
	for i, name := range v.Stores {
		if m.byName[name].gone && m.replace(v, i) {
			return
		}
	}
	for i, name := range v.Stores {
		// One at a time, so that two members have the files.
		if m.byName[name].draining && !m.moving(v) && m.replace(v, i) {
			return
		}
	}
}

// replace reports whether it has found a node to stand in for a volume's ith member.
func (m *mover) replace(v *load, i int) bool {
	var best *place
	for _, p := range m.places {
		if m.fits(v, i, p) && (best == nil || cmp.Or(p.arriving-best.arriving, cmp.Compare(p.fill(), best.fill()), p.volumes-best.volumes) < 0) {
			best = p
		}
	}
	if best != nil {
		m.swap(v, i, best)
	}
	return best != nil
}

// fits reports whether p can stand in for a volume's ith member.
func (m *mover) fits(v *load, i int, p *place) bool {
	for j, name := range v.Stores {
		if name == p.name || j != i && m.byName[name].domain == p.domain {
			return false
		}
	}
	return p.open && p.bytes+v.bytes < p.size
}

func (m *mover) swap(v *load, i int, to *place) {
	before, from := v.Volume, m.byName[v.Stores[i]]
	v.Stores[i] = to.name
	v.Former = append(slices.DeleteFunc(slices.Clone(v.Former), func(name string) bool { return name == to.name }), from.name)
	from.bytes, from.volumes = from.bytes-v.bytes, from.volumes-1
	to.bytes, to.volumes = to.bytes+v.bytes, to.volumes+1
	to.arriving, from.busy, to.busy = to.arriving+1, true, true
	m.moves = append(m.moves, move{before, v.Volume})
}

// evenOut gives each node that is much emptier than another one of that other's
// volumes. No node takes part in two such moves at once.
func (m *mover) evenOut() {
	idle := slices.DeleteFunc(slices.Clone(m.places), func(p *place) bool { return p.size == 0 || p.busy || p.gone || p.draining })
	slices.SortStableFunc(idle, func(a, b *place) int { return cmp.Compare(a.fill(), b.fill()) })
	var mean float64
	for _, p := range idle {
		mean += p.fill() / float64(len(idle))
	}
	for _, to := range idle {
		least := max(mean*gapOfMean, min(gapBytes/float64(to.size), gapOfDisk))
		for _, from := range slices.Backward(idle) {
			if to.busy || from.fill()-to.fill() <= least {
				break
			}
			if !from.busy {
				m.handOver(from, to)
			}
		}
	}
}

// handOver moves the largest volume that leaves the giver the fuller of the two, so
// that nothing ever moves back.
func (m *mover) handOver(from, to *place) {
	var best *load
	for i := range m.volumes {
		v := &m.volumes[i]
		at := slices.Index(v.Stores[:], from.name)
		if at < 0 || m.moving(v) || v.bytes == 0 || best != nil && v.bytes <= best.bytes || !m.fits(v, at, to) {
			continue
		}
		allAnswer := !slices.ContainsFunc(v.Stores[:], func(name string) bool { return m.byName[name].size == 0 })
		if allAnswer && staysFuller(from, to, v) {
			best = v
		}
	}
	if best != nil {
		m.swap(best, slices.Index(best.Stores[:], from.name), to)
	}
}

// shareOut gives a volume to each node that has too few, once no more are added. It takes the smallest
// that another can spare, and none that evenOut could move back.
func (m *mover) shareOut() {
	open, records := map[string]bool{}, make([]registry.Volume, len(m.volumes))
	for _, p := range m.places {
		if p.open {
			open[p.name] = true
		}
	}
	for i, v := range m.volumes {
		records[i] = v.Volume
	}
	if roomForVolumes(open, records) > 0 {
		return
	}
	for _, to := range m.places {
		if !to.open || to.busy || to.volumes >= volumesPerStore {
			continue
		}
		var best *load
		var bestAt int
		for i := range m.volumes {
			v := &m.volumes[i]
			if m.moving(v) || slices.ContainsFunc(v.Stores[:], func(name string) bool { return !open[name] }) {
				continue
			}
			for at, name := range v.Stores {
				from := m.byName[name]
				spare := !from.busy && from.volumes > volumesPerStore && (v.bytes == 0 || staysFuller(from, to, v))
				if spare && m.fits(v, at, to) && (best == nil || v.bytes < best.bytes) {
					best, bestAt = v, at
				}
			}
		}
		if best != nil {
			m.swap(best, bestAt, to)
		}
	}
}

func staysFuller(from, to *place, v *load) bool {
	return float64(from.bytes-v.bytes)/float64(from.size) >= float64(to.bytes+v.bytes)/float64(to.size)
}
