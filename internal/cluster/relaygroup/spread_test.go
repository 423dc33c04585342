package relaygroup

import (
	"fmt"
	"testing"

	"github.com/terntables/tern/internal/meta/registry"
)

func TestNoMachineHasTwoRelaysOrARelayWithItsDeputy(t *testing.T) {
	const servers, machines = 600, 42
	var roster []registry.Server
	machine := map[string]int{}
	for i := range servers {
		s := registry.Server{Name: fmt.Sprint("server-", i+1), Addr: fmt.Sprintf("m%d:%d", i%machines, 9000+i)}
		roster, machine[s.Name] = append(roster, s), i%machines
	}
	relaying := map[int]bool{}
	for _, group := range Cut(roster) {
		m := machine[group[0].Name]
		if relaying[m] || machine[group[1].Name] == m {
			t.Errorf("machine %d has %s, and its deputy or another relay", m, group[0].Name)
		}
		relaying[m] = true
	}
}
