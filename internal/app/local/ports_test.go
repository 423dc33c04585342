package local

import "testing"

func TestFreePortsAvoidThoseOfOutgoingConnections(t *testing.T) {
	for outgoing, want := range map[string][2]int{
		"32768\t60999\n": {10000, 32767},
		"16384\t32767\n": {10000, 16383},
		"1024\t60999\n":  {61000, 65535},
		"1024\t65535\n":  {10000, 65535}, // There is no avoiding them.
		"":               {10000, 32767},
	} {
		if lowest, highest := freeRange(outgoing); [2]int{lowest, highest} != want {
			t.Errorf("with %q: %d to %d, want %v", outgoing, lowest, highest, want)
		}
	}
}
