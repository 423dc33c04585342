package relaygroup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/meta/registry"
)

func rosterOf(n int) (roster []registry.Server) {
	for i := range n {
		roster = append(roster, registry.Server{Name: fmt.Sprint("server-", i+1)})
	}
	return roster
}

func TestGroupsAreOfAboutOneSize(t *testing.T) {
	for _, n := range []int{30, 60, 120, 600} {
		groups := Cut(rosterOf(n))
		if len(groups) != n/Size || len(slices.Concat(groups...)) != n {
			t.Fatalf("%d servers make %d groups, with %d members", n, len(groups), len(slices.Concat(groups...)))
		}
		for g, members := range groups {
			if len(members) < Size/2 || len(members) > Size*3/2 {
				t.Errorf("of %d servers, group %d has %d", n, g, len(members))
			}
		}
	}
}

func TestTheDeputyFollowsARelayAndNobodyElseMoves(t *testing.T) {
	before := Cut(rosterOf(600))
	after := Cut(slices.DeleteFunc(rosterOf(600), func(s registry.Server) bool { return s == before[3][0] }))
	before[3] = before[3][1:]
	if !slices.EqualFunc(before, after, slices.Equal) {
		t.Errorf("the groups were %v, and are %v", before, after)
	}
}

func TestANewGroupTakesOnlyItsOwnMembers(t *testing.T) {
	for _, s := range rosterOf(600) {
		if was, is := Of(s.Name, 600), Of(s.Name, 601); is != was && is != 20 {
			t.Errorf("%s has moved from group %d to %d", s.Name, was, is)
		}
	}
}

func TestGroupsBeatTogetherUnlessTheyShareAMachine(t *testing.T) {
	for machines, want := range map[int]float64{1: 0.75, 10: 0, 120: 0} {
		roster := rosterOf(120)
		for i := range roster {
			roster[i].Addr = fmt.Sprintf("host%d:%d", i%machines, 7000+i)
		}
		if got := Phase(3, roster); got != want {
			t.Errorf("on %d machines, the last of four groups has phase %v", machines, got)
		}
	}
}
