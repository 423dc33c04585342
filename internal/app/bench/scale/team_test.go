package scale

import (
	"testing"

	"github.com/terntables/tern/internal/app/bench/fleet"
)

func TestEachDeviceHasOneGeneratorWhichHasItsWritersClients(t *testing.T) {
	f := fleet.Fleet{Seed: 1, Devices: 2000}
	for _, parts := range []int{1, 3, 16, 80} {
		busy := map[int]bool{}
		for id := range f.Devices {
			var writing []int
			for part := range parts {
				if (&team{part: part, parts: parts}).writes(f.Device(id)) {
					writing, busy[part] = append(writing, part), true
				}
			}
			if len(writing) != 1 || writing[0]%fleet.Writers != f.Device(id).Writer()%parts {
				t.Fatalf("of %d generators, %v write device %d", parts, writing, id)
			}
		}
		if len(busy) != parts {
			t.Errorf("%d of %d generators have devices", len(busy), parts)
		}
	}
}
