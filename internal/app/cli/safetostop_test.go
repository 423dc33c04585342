package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestANodeIsSafeToStopOnlyIfTheOthersCanDoWithoutIt(t *testing.T) {
	for _, c := range []struct {
		node   string
		harm   func(*tern.Status)
		reason string // Empty if it is safe.
	}{
		{"a1", func(*tern.Status) {}, ""},
		{"a1", func(s *tern.Status) { s.Stores[1].State = "down" }, ""},
		{"a1", func(s *tern.Status) { s.Stores[2].State = "down" }, "b1 is down"},
		{"a1", func(s *tern.Status) { s.Stores[3].Unconfirmed = true }, "c1 is unconfirmed"},
		{"a1", func(s *tern.Status) { s.Unserved = 2 }, "2 tablets not served"},
		{"m1", func(s *tern.Status) { s.Masters[0].Up = false }, ""},
		{"m1", func(s *tern.Status) { s.Masters[1].Up = false }, "only 1 of 3 masters"},
		{"m1", func(s *tern.Status) { s.Masters = s.Masters[:2] }, "only 1 of 2 masters"},
		{"m1", func(s *tern.Status) { s.Masters, s.OutsideEtcd = s.Masters[:2], true }, ""},
		{"m1", func(s *tern.Status) { s.Masters, s.OutsideEtcd = s.Masters[:1], true }, "only 0 of 1 master"},
		{"s1", func(*tern.Status) {}, ""},
		{"s1", func(s *tern.Status) { s.Servers = s.Servers[:1] }, "the only server"},
		{"s1", func(s *tern.Status) { s.Servers[1].Silent = true }, "the only server"},
		{"m1", func(s *tern.Status) { s.Servers[1].Silent, s.Servers[1].Tablets = true, 1 }, "s2 has 1 tablet, and does not answer"},
		{"a1", func(s *tern.Status) { s.Stores[0].Reliant = 2 }, "2 files would be left with fewer than two copies"},
		{"x", func(*tern.Status) {}, "is named"},
	} {
		s := &tern.Status{
			Masters: []wire.MasterStatus{{Name: "m1", Up: true}, {Name: "m2", Up: true}, {Name: "m3", Up: true}},
			Servers: []wire.ServerStatus{{Name: "s1"}, {Name: "s2"}},
		}
		for _, name := range []string{"a1", "a2", "b1", "c1"} {
			s.Stores = append(s.Stores, wire.StoreStatus{Name: name, Domain: name[:1], State: "up"})
		}
		c.harm(s)
		if err := safeToStop(s, c.node); (err == nil) != (c.reason == "") || !strings.Contains(fmt.Sprint(err), c.reason) {
			t.Errorf("%s, with the reason %q: %v", c.node, c.reason, err)
		}
	}
}
