package scale

import (
	"strconv"
	"testing"
	"time"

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

func TestAGeneratorIsDeadOnlyWhileTheBeatsCanBeRead(t *testing.T) {
	now := time.Unix(0, 0)
	w := deathWatch{looked: now}
	for i, gap := range []time.Duration{beatEvery, beatEvery, time.Hour, beatEvery} {
		now = now.Add(gap)
		part, still := w.note(now, []string{strconv.Itoa(i), "7", strconv.Itoa(i)})
		if want := []time.Duration{beatEvery, 2 * beatEvery, 4 * beatEvery, 5 * beatEvery}[i]; still != want || i > 0 && part != 1 {
			t.Errorf("at look %d, part %d has been still for %v", i, part, still)
		}
	}
}
