package store

import (
	"cmp"
	"context"
	"net"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
)

// settleDomain fills in the node's failure domain, which never changes. By default it is named after the host on which the node first ran.
// Nodes that go by default must share a domain if they share a host, or two copies of a file could be on one machine.
func (s *store) settleDomain(ctx context.Context, before registry.Store) error {
	host := hostOf(s.Addr)
	s.self.Domain, s.self.DomainOfHost = cmp.Or(s.Domain, before.Domain, host), s.Domain == ""
	if before.Run != 0 && before.Domain != s.self.Domain {
		return errs.New(errs.Precondition,
			"storage node %q belongs to failure domain %q, not %q: start it in that domain, or under a new name with an empty folder",
			s.Name, before.Domain, s.Domain)
	}
	if s.Domain != "" {
		return nil
	}
	var others []registry.Store
	if err := s.insist(ctx, func() (err error) { others, err = s.Registry.Stores(ctx); return err }); err != nil {
		return err
	}
	for _, other := range others {
		byDefault := other.DomainOfHost || other.Domain == host
		if !byDefault || hostOf(other.Addr) != host || other.Domain == s.self.Domain || !s.stillRuns(ctx, other) {
			continue
		}
		if before.Run != 0 {
			return errs.New(errs.Precondition,
				"storage node %q belongs to failure domain %q, and %q runs on the same host in %q: start it on another, or give --domain %[2]s to accept that",
				s.Name, before.Domain, other.Name, other.Domain)
		}
		s.self.Domain = other.Domain
	}
	return nil
}

func hostOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	return host
}
