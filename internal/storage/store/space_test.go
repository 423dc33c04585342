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

// B463. A node that is nearly full takes the largest write that it has offered, which is then flushed.
func TestBugALargeWriteTakesTheRoomForARewrite(t *testing.T) {
	for _, size := range []int64{64 << 20, 256 << 20, 2 << 30, 32 << 30} {
		for _, largest := range []int64{size / 20, size / 8, size * 3 / 8} {
			for s := (space{size: size, used: largest, largest: largest}); !s.full(false); s.used += size / 256 {
				after := s
				if after.used += s.maxWrite(0); !after.admits(storerpc.Routine, largest/5*4) {
					t.Fatalf("%+v offers %d bytes, and could then not rewrite its largest file", s, s.maxWrite(0))
				}
			}
		}
	}
}
