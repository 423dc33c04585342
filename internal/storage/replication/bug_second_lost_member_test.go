package replication

import (
	"slices"
	"testing"
)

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
