package files

import (
	"cmp"
	"math"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
)

// View is the storage nodes and volumes as a Client last heard of them. It may lag
// by any amount, so no promise may rest on it. It is to be read only.
type View struct {
	Nodes   []*Node       // In order of name.
	Volumes []Volume      // In order of ID.
	Stale   chan struct{} // Closed once there is a newer view.
	// Full says that for want of room no volume has two nodes to write to. Clients'
	// writes are then to be refused, and all else goes into the nodes' reserves.
	Full bool
	// MaxWrite is about how many bytes of clients' writes the roomiest volume could still
	// log and flush on two nodes. Zero is no limit.
	MaxWrite int64
	// Spare is, while Full is set, about how many bytes logs could still take in the reserves of two nodes of a volume.
	Spare int64
	// NotesDamaged says that some running node has that in its condition.
	NotesDamaged bool

	meanFill int
	standIns map[*Node]bool
}

// StandsIn reports whether a node is a stand-in in any of its volumes.
func (v *View) StandsIn(n *Node) bool { return v.standIns[n] }

// findStandIns counts a node as a stand-in in all its volumes until it has been refilled in all. Or an empty
// volume, which is refilled at once, would take in the rows whose other files are still on the missing disks.
func (v *View) findStandIns() {
	v.standIns = map[*Node]bool{}
	for _, volume := range v.Volumes {
		for _, n := range volume.StandIns() {
			v.standIns[n] = true
		}
	}
	for i, volume := range v.Volumes {
		v.Volumes[i].suspended = volume.members(v.StandsIn) >= registry.Quorum || volume.members((*Node).Behind) >= registry.Quorum || volume.AllUnconfirmed()
	}
}

// Node returns the node of that name, or nil.
func (v *View) Node(name string) *Node {
	if i, ok := slices.BinarySearchFunc(v.Nodes, name, func(n *Node, name string) int { return cmp.Compare(n.Name, name) }); ok {
		return v.Nodes[i]
	}
	return nil
}

// Volume returns the volume with that ID.
func (v *View) Volume(id ids.Volume) (Volume, bool) {
	if i, ok := slices.BinarySearchFunc(v.Volumes, id, func(v Volume, id ids.Volume) int { return cmp.Compare(v.ID, id) }); ok {
		return v.Volumes[i], true
	}
	return Volume{}, false
}

// MostHealthy returns the best Volume.Healthy that there is.
func (v *View) MostHealthy() (most int) {
	for _, volume := range v.Volumes {
		if volume.Unstamped {
			continue
		}
		if most = max(most, volume.Healthy()); most == registry.Copies {
			break
		}
	}
	return most
}

// Writable reports whether, by the registry alone, a volume has two nodes that run
// with disks that work.
func (v *View) Writable() bool {
	sound := func(n *Node) bool { return n.Away() == 0 }
	return slices.ContainsFunc(v.Volumes, func(v Volume) bool { return !v.Unstamped && v.count(sound) >= registry.Quorum })
}

func (v *View) weighRoom() {
	fill, running := 0, 0
	for _, n := range v.Nodes {
		if n.Running() {
			fill, running, v.Full = fill+n.Condition().Fill, running+1, v.Full || n.Condition().Full
		}
	}
	v.meanFill = fill / max(running, 1)
	roomy := func(n *Node) bool { return n.Away() == 0 && !n.Condition().Full }
	v.Full = v.Full && !slices.ContainsFunc(v.Volumes, func(v Volume) bool { return !v.Unstamped && v.count(roomy) >= registry.Quorum })

	for _, volume := range v.Volumes {
		if volume.Unstamped {
			continue
		}
		var limits, spare [registry.Copies]int64
		for i, n := range volume.Nodes {
			if roomy(n) && !volume.Suspended() {
				limits[i] = cmp.Or(n.Condition().MaxWrite, math.MaxInt64)
			}
			if v.Full && n.Away() == 0 && !volume.Suspended() {
				spare[i] = n.Condition().MaxWrite
			}
		}
		slices.Sort(limits[:])
		slices.Sort(spare[:])
		v.Spare = max(v.Spare, spare[registry.Copies-registry.Quorum])
		v.MaxWrite = max(v.MaxWrite, limits[registry.Copies-registry.Quorum])
	}
	if v.MaxWrite == math.MaxInt64 {
		v.MaxWrite = 0
	}
}

// Volume is the nodes that hold copies of the same files.
type Volume struct {
	ID     ids.Volume
	Nodes  [registry.Copies]*Node
	Former []*Node                 // They may have files that the others still lack.
	Disks  [registry.Copies]string // As in registry.Volume.
	// Unstamped is as in registry.Volume.
	Unstamped bool

	suspended bool
}

// Record returns the volume as the registry has it.
func (v Volume) Record() registry.Volume {
	record := registry.Volume{ID: v.ID, Disks: v.Disks, Unstamped: v.Unstamped}
	for i, n := range v.Nodes {
		record.Stores[i] = n.Name
	}
	for _, n := range v.Former {
		record.Former = append(record.Former, n.Name)
	}
	return record
}

// Keepers returns the members, and then the former ones.
func (v Volume) Keepers() []*Node { return append(v.Nodes[:], v.Former...) }

// StandIns returns the members whose disks have changed, and have not been refilled with this volume's files since.
func (v Volume) StandIns() []*Node { return standIns(v.Record(), v.Nodes[:]) }

func standIns(record registry.Volume, nodes []*Node) (found []*Node) {
	for _, n := range nodes {
		if i := slices.Index(record.Stores[:], n.Name); i >= 0 && record.StandsIn(i, n.Disk) {
			found = append(found, n)
		}
	}
	return found
}

// Suspended reports whether the volume is to take no new file or segment. One stand-in is a repair. But two
// could acknowledge a file alone, which would be gone once their nodes are back on their own disks.
// A volume is also suspended if two members are Behind, or all are unconfirmed: see Weight.
func (v Volume) Suspended() bool { return v.suspended }

// AllUnconfirmed reports whether no member runs on its confirmed folder.
func (v Volume) AllUnconfirmed() bool { return v.members((*Node).Unconfirmed) == registry.Copies }

// LeftOut returns a member that takes no new file or segment, because it is Behind, or nil.
func (v Volume) LeftOut() *Node {
	if i := slices.IndexFunc(v.Nodes[:], (*Node).Behind); i >= 0 {
		return v.Nodes[i]
	}
	return nil
}

// Weight counts the copies that some nodes have or could take, as they count towards an acknowledgement. The zero value is ready.
//
// Invariant: all that is acknowledged is on a confirmed folder. So unconfirmed folders alone count as one copy, however many they are.
type Weight struct {
	nodes     int
	confirmed bool
}

// Add counts a folder in.
func (w *Weight) Add(unconfirmed bool) { w.nodes, w.confirmed = w.nodes+1, w.confirmed || !unconfirmed }

// Copies returns the count.
func (w Weight) Copies() int {
	if !w.confirmed {
		return min(w.nodes, 1)
	}
	return w.nodes
}

// Healthy returns the Weight of the healthy nodes. A suspended volume has none.
func (v Volume) Healthy() int { return v.count((*Node).Healthy) }

// count returns the Weight of the members that match and can be written to.
func (v Volume) count(matches func(*Node) bool) int {
	var weight Weight
	for _, n := range v.Nodes {
		if !v.Suspended() && !n.Behind() && matches(n) {
			weight.Add(n.Unconfirmed())
		}
	}
	return weight.Copies()
}

func (v Volume) members(matches func(*Node) bool) (count int) {
	for _, n := range v.Nodes {
		if matches(n) {
			count++
		}
	}
	return count
}

// HasNodeAt reports whether a storage node that runs has an address.
func (c *Client) HasNodeAt(addr string) bool {
	return slices.ContainsFunc(c.View().Nodes, func(n *Node) bool { return n.Addr == addr && n.Running() })
}
