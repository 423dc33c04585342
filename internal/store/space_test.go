package store

import (
	"testing"

	"github.com/terntables/tern/internal/storerpc"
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
					{"catalog", s.admits(storerpc.Vital, 1)}, {"flushes", s.admits(storerpc.Urgent, 1)},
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
