package replication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/meta/registry"
)

const terabyte = 1 << 40

// fleet is a cluster on paper, whose disks are half full.
type fleet struct {
	*testing.T
	places  []place
	volumes []load
}

func newFleet(t *testing.T, stores, domains int) *fleet {
	f := &fleet{T: t}
	var members []member
	for i := range stores {
		members = append(members, f.add(fmt.Sprint("d", i%domains)))
	}
	planned := planVolumes(members, nil)
	for _, v := range planned {
		f.volumes = append(f.volumes, load{v, int64(stores) * terabyte / 2 / registry.Copies / int64(len(planned))})
	}
	f.settle()
	return f
}

func (f *fleet) add(domain string) member {
	f.places = append(f.places, place{member: member{fmt.Sprint("s", len(f.places)), domain}, size: terabyte, running: true, open: true})
	return f.places[len(f.places)-1].member
}

func (f *fleet) lose(i int) { f.places[i] = place{member: f.places[i].member, gone: true} }

// step makes the moves of one plan, which must keep each volume in three domains.
func (f *fleet) step() []move {
	moves := planMoves(f.places, f.volumes)
	for _, m := range moves {
		domains, kept := map[string]bool{}, 0
		for _, p := range f.places {
			if slices.Contains(m.to.Stores[:], p.name) {
				if domains[p.domain] = true; slices.Contains(m.from.Stores[:], p.name) {
					kept++
				}
			}
		}
		if v := &f.volumes[m.to.ID-1]; len(domains) != registry.Copies || kept != registry.Copies-1 || len(v.Former) > 0 && !v.Equal(m.from) {
			f.Fatalf("%v becomes %v", m.from, m.to)
		}
		f.volumes[m.to.ID-1].Volume = m.to
	}
	return moves
}

func (f *fleet) settle() {
	for round := 0; len(f.step()) > 0; round++ {
		if round > 100 {
			f.Fatal("the volumes never come to rest")
		}
		for i := range f.volumes {
			f.volumes[i].Former = nil
		}
	}
}

func (f *fleet) fill(name string) (share float64) {
	for _, v := range f.volumes {
		if slices.Contains(v.Stores[:], name) {
			share += float64(v.bytes) / terabyte
		}
	}
	return share
}

func TestLostNodeIsReplacedByManyOthers(t *testing.T) {
	f := newFleet(t, 400, 20)
	f.lose(7)
	moves, workers := f.step(), map[string]bool{}
	for _, m := range moves {
		if at := slices.Index(m.from.Stores[:], "s7"); at >= 0 && slices.Contains(m.to.Former, "s7") {
			workers[m.to.Stores[at]] = true
		}
	}
	if f.fill("s7") > 0 || len(workers) < volumesPerStore-1 || len(workers) != len(moves) {
		t.Fatalf("%d moves, to %d nodes, leave it %.2f full", len(moves), len(workers), f.fill("s7"))
	}
}

func TestVolumesStayPutWithNowhereToGoOrNothingToCopy(t *testing.T) {
	f := newFleet(t, 3, 3)
	f.lose(0)
	if moves := f.step(); len(moves) > 0 {
		t.Fatalf("with no fourth node: %v", moves)
	}
	f.lose(1)
	f.lose(2)
	f.add("d0")
	if moves := f.step(); len(moves) > 0 {
		t.Fatalf("with no survivor: %v", moves)
	}
}

func TestNewNodeGetsItsShare(t *testing.T) {
	for _, stores := range []int{3, 60} {
		f := newFleet(t, stores, 3)
		name := f.add("another").name
		f.settle()
		if mean := 0.5 * float64(stores) / float64(stores+1); f.fill(name) < mean*0.7 || f.fill(name) > mean*1.1 {
			t.Errorf("beside %d others it is %.2f full, and the mean is %.2f", stores, f.fill(name), mean)
		}
	}
}
