package wiretest

import (
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// handleRelaying plays the relays of Cluster.RelayRefusal.
func (c *Cluster) handleRelaying(s *rpc.Server, addr string) {
	handle(c, s, addr, wire.RelayGroups, func(*rpc.None) (*[][]string, error) {
		if c.RelayRefusal == nil {
			return nil, errs.New(errs.Unimplemented, "there are no relays")
		}
		return &[][]string{Servers[:]}, nil
	})
	handle(c, s, addr, wire.RelayReadings, func(*wire.ReadingsRequest) (*wire.Readings, error) {
		var members []wire.Member
		for _, server := range Servers {
			members = append(members, wire.Member{Addr: server, Reading: late.ClockSample{BootID: 1}})
		}
		return &wire.Readings{Members: members}, nil
	})
	handle(c, s, addr, wire.RelayWrite, func(*wire.SharedWrite) (*wire.ShareOutcomes, error) { return nil, c.RelayRefusal })
}
