package replication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
)

func TestPlanVolumes(t *testing.T) {
	for _, c := range []struct{ stores, domains, atOnce, least, most int }{
		{2, 2, 1, 0, 0},
		{9, 2, 1, 0, 0},
		{3, 3, 1, 8, 8},
		{4, 4, 1, 16, 16},
		{4, 3, 4, 16, 16},
		{60, 3, 1, 160, 480},
		{400, 20, 400, 1067, 1200},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			var members []member
			var volumes []registry.Volume
			domain := map[string]string{}
			for i := range c.stores {
				m := member{fmt.Sprint("s", i), fmt.Sprint("d", i%c.domains)}
				if members, domain[m.name] = append(members, m), m.domain; len(members)%c.atOnce == 0 {
					volumes = append(volumes, planVolumes(members, volumes)...)
				}
			}
			if len(volumes) < c.least || len(volumes) > c.most || len(planVolumes(members, volumes)) > 0 {
				t.Fatalf("%d volumes, and %d more to come", len(volumes), len(planVolumes(members, volumes)))
			}
			used := map[string]bool{}
			for i, v := range volumes {
				domains := map[string]bool{}
				for _, name := range v.Stores {
					used[name], domains[domain[name]] = true, true
				}
				if len(domains) != registry.Copies || v.ID != ids.Volume(i+1) {
					t.Fatalf("volume %d is %v", i+1, v)
				}
			}
			if len(volumes) > 0 && len(used) != c.stores {
				t.Fatalf("only %d stores have volumes", len(used))
			}
		})
	}
}

// There are three failure domains of four nodes each. One whole domain is lost, and so is one node of
// another. That node has three neighbours in its domain that can take its place in every volume.
func TestBugSecondLostMemberIsNeverReplaced(t *testing.T) {
	f := newFleet(t, 12, 3)
	for i := 0; i < 12; i += 3 { // All of d0.
		f.lose(i)
	}
	f.lose(7) // One node of d1.
	f.settle()

	single := 0
	for _, v := range f.volumes {
		running := slices.DeleteFunc(slices.Clone(f.places), func(p place) bool { return !p.running || !slices.Contains(v.Stores[:], p.name) })
		if len(running) < 2 {
			single++
			t.Logf("volume %d stays on %v", v.ID, v.Stores)
		}
	}
	if single > 0 {
		t.Errorf("%d volumes are left with one copy for good, though s1, s4 and s10 could each take the place of s7", single)
	}
}

// B523. Each drain empties a node, and is then cancelled. A node that is declared lost and returns is the same to the plans.
func TestBugDrainsAndCancelsMultiplyVolumes(t *testing.T) {
	for _, bytes := range []int64{0, 1 << 20, terabyte / 64} {
		for _, stores := range []int{4, 9} {
			f := newFleet(t, stores, 4)
			for i := range f.volumes {
				f.volumes[i].bytes = bytes
			}
			var members []member
			for _, p := range f.places {
				members = append(members, p.member)
			}
			for round := range 40 {
				p := &f.places[round%stores]
				p.draining, p.open = true, false
				f.settle()
				p.draining, p.open = false, true
				var existing []registry.Volume
				for _, v := range f.volumes {
					existing = append(existing, v.Volume)
				}
				for _, v := range planVolumes(members, existing) {
					f.volumes = append(f.volumes, load{v, bytes / 8})
				}
				f.settle()
				its := slices.DeleteFunc(slices.Clone(f.volumes), func(v load) bool { return !slices.Contains(v.Stores[:], p.name) })
				if len(f.volumes) > stores*volumesPerStore || len(its) < volumesPerStore {
					t.Fatalf("after %d drains %d nodes have %d volumes, and the last is in %d", round+1, stores, len(f.volumes), len(its))
				}
			}
		}
	}
}

// B523. The volumes of nodes that are full or down take no writes, so they must not keep new nodes from getting some.
func TestNewNodesGetVolumesHoweverManyOthersHave(t *testing.T) {
	var old []member
	for i := range 30 {
		old = append(old, member{fmt.Sprint("s", i), fmt.Sprint("d", i%3)})
	}
	if added := planVolumes([]member{{"a", "d0"}, {"b", "d1"}, {"c", "d2"}}, planVolumes(old, nil)); len(added) != volumesPerStore {
		t.Errorf("three new nodes got %d volumes", len(added))
	}
}
