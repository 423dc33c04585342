package store

import (
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/disk"
)

func TestACopyOfTheTimeOutlastsACrashAndATornSuccessor(t *testing.T) {
	memory := disk.NewMemory()
	restart := func() (*timeSlots, string) {
		memory.Crash(testkit.Rand(t))
		slots := &timeSlots{folder: memory.Mount()}
		return slots, string(slots.load())
	}
	slots, got := restart()
	testkit.Equal(t, "the copy in an empty folder", got, "")
	for _, copied := range []string{"first", strings.Repeat("long", timeSlotUnit), "third", "short again", "torn"} {
		testkit.Check(t, slots.store([]byte(copied)))
		slots, got = restart()
		testkit.Equal(t, "the copy", got, copied)
	}
	memory.Damage(func(_ string, data []byte) []byte { return []byte(strings.Replace(string(data), "torn", "tory", 1)) })
	_, got = restart()
	testkit.Equal(t, "the copy before a torn one", got, "short again")
}

func FuzzTimeSlot(f *testing.F) {
	const golden = "\x06\x94\x03\xe3\x01\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00{}"
	f.Add([]byte(golden))
	f.Add([]byte(golden[:len(golden)-1]))
	f.Fuzz(func(t *testing.T, stored []byte) {
		slots := &timeSlots{folder: disk.NewMemory().Mount()}
		testkit.Check(t, touch(slots.folder, timeSlotName(1), stored))
		if got := string(slots.load()); !strings.Contains(string(stored), got) || strings.HasPrefix(string(stored), golden) && got != "{}" {
			t.Errorf("%q holds %q", stored, got)
		}
	})
}
