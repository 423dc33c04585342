package store

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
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
	if before.Run == 0 {
		other, err := s.otherDomainOnHost(ctx)
		if err != nil {
			return err
		}
		given, err := s.domainGivenOnHost(ctx)
		if err != nil {
			return err
		}
		s.self.Domain = cmp.Or(s.Domain, other.Domain, given, s.self.Domain)
	}
	if before.Run != 0 && hostOf(before.Addr) != host && hasIdentity(s.FS, before.Disk) {
		return s.moveHere(ctx, before)
	}
	return s.checkHost(ctx)
}

// moveHere is checkHost for a node that has brought its folder from another host. It gives that one up, and
// waits for the node of this one to do the same, as when they have swapped. Each must first lose its old lease.
func (s *store) moveHere(ctx context.Context, before registry.Store) error {
	for began, retry := time.Now(), new(backoff.Backoff); ; {
		err := s.checkHost(ctx)
		if err == nil || time.Since(began) > 3*leaseTTL || retry.Wait(ctx) != nil {
			return err
		}
		_ = s.Registry.LeaveHost(ctx, s.Name, before.Run) // It is tried again.
	}
}

// checkHost must succeed before the node registers, and again afterwards: of two that start together, one then sees the other.
func (s *store) checkHost(ctx context.Context) error {
	other, err := s.otherDomainOnHost(ctx)
	if other.Name == "" {
		return err
	}
	return errs.New(errs.Precondition,
		"storage node %q belongs to failure domain %q, and %q last ran on the same host in %q: start it on another, or give --domain %[2]s to accept that",
		s.Name, s.self.Domain, other.Name, other.Domain)
}

// otherDomainOnHost goes by the records, since a node that does not answer may be about to start. It returns a zero one if there is none.
func (s *store) otherDomainOnHost(ctx context.Context) (found registry.Store, _ error) {
	if !s.self.DomainOfHost {
		return found, nil
	}
	host := hostOf(s.Addr)
	err := s.insist(ctx, func() error {
		others, err := s.Registry.Stores(ctx)
		for _, other := range others {
			if (other.DomainOfHost || other.Domain == host) && hostOf(other.Addr) == host && other.Domain != s.self.Domain && !other.Lost && !other.LeftHost {
				found = other
			}
		}
		return err
	})
	return found, err
}

// domainGivenOnHost returns the domain of the host's other nodes, if they have just one. Several are a person's choice.
func (s *store) domainGivenOnHost(ctx context.Context) (domain string, _ error) {
	var others []registry.Store
	err := s.insist(ctx, func() (err error) { others, err = s.Registry.Stores(ctx); return err })
	for _, other := range others {
		if hostOf(other.Addr) == hostOf(s.Addr) && !other.Lost && !other.LeftHost {
			if domain = cmp.Or(domain, other.Domain); domain != other.Domain {
				return "", err
			}
		}
	}
	return domain, err
}

func hostOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	return host
}
