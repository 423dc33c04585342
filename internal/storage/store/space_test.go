package store

import (
	"testing"

	"github.com/terntables/tern/internal/storage/storerpc"
)

// As a disk fills, clients are turned away first, and the catalog last.
func TestRoomRunsOutByPriority(t *testing.T) {
	for _, size := range []int64{32 << 20, 1 << 30, 16 << 40} {
		for _, logShare := range []int64{0, 1, 3} {
			var order []string
			gone := map[string]bool{}
			for s := (space{size: size}); s.used <= size; s.used += s.reserve() / 64 {
				s.log = s.used * logShare / 4
				for _, c := range []struct {
					who      string
					admitted bool
				}{
					{"catalog", s.admits(storerpc.SystemPriority, 1)}, {"flushes", s.admits(storerpc.Urgent, 1)},
					{"compactions", s.admits(storerpc.Routine, 1)}, {"clients", !s.full(false)},
				} {
					if !c.admitted && !gone[c.who] {
						gone[c.who], order = true, append(order, c.who)
					}
				}
				if !s.full(false) && !s.admits(storerpc.Urgent, s.log) {
					t.Fatalf("%+v takes writes, and has no room to flush its log", s)
				}
			}
			if len(order) < 3 || order[0] != "clients" || order[1] != "compactions" || order[2] != "flushes" {
				t.Errorf("with %d bytes, %d quarters of them log, the order is %v", size, logShare, order)
			}
		}
	}
}

func TestALogNeverTakesTheRoomThatItsFlushNeeds(t *testing.T) {
	for _, size := range []int64{16 << 20, 80 << 20, 1 << 40} {
		s := space{size: size, used: size / 4}
		for step := size / 1000; s.admits(tableLog, step); {
			s.used, s.log = s.used+step, s.log+step
		}
		if s.log < size/4 || !s.admits(storerpc.Urgent, s.log) || s.exhausted() {
			t.Errorf("the log stopped at %+v", s)
		}
	}
}

func TestMaxWriteIsNeverMoreThanFitsAndSeldomChanges(t *testing.T) {
	var told int64
	changes := 0
	for s := (space{size: 8 << 30}); !s.full(false); s.used += 1 << 20 {
		next := s.maxWrite(told)
		if next > s.logRoom() || next == 0 && s.logRoom() < ampleBytes {
			t.Fatalf("%+v tells of %d bytes", s, next)
		}
		if next != told {
			changes++
		}
		told = next
	}
	if changes == 0 || changes > 20 {
		t.Errorf("it changed %d times", changes)
	}
}
