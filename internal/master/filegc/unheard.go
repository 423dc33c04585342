package filegc

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// vouchTimeout is for a call that waits for nothing.
const vouchTimeout = time.Second

// heardFrom is a failure domain that has agreed to a timeline after the vote.
type heardFrom struct {
	timeline timeline.ID
	domain   string
}

// Unheard returns the failure domains that the collector waits for.
func (c *Collector) Unheard() []string {
	if domains := c.unheard.Load(); domains != nil {
		return *domains
	}
	return nil
}

// allDomainsHeard reports whether each failure domain that missed the vote on the masters' records has agreed
// since, or has been declared lost. Until then, it may know of later records that need what seems to be garbage.
func (c *Collector) allDomainsHeard(ctx context.Context) bool {
	id, domains := c.Registry.Unheard()
	domains = slices.DeleteFunc(slices.Clone(domains), func(domain string) bool {
		key := heardFrom{id, domain}
		c.heard[key] = c.heard[key] || c.agrees(ctx, key)
		return c.heard[key]
	})
	c.unheard.Store(&domains)
	return len(domains) == 0
}

func (c *Collector) agrees(ctx context.Context, asked heardFrom) bool {
	nodes := slices.DeleteFunc(slices.Clone(c.Files.View().Nodes), func(n *files.Node) bool { return n.Domain != asked.domain || n.Lost() })
	return len(nodes) == 0 || slices.ContainsFunc(nodes, func(n *files.Node) bool {
		if !n.Running() {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
		defer cancel()
		_, err := storerpc.ConfirmTimeline.Call(ctx, c.Pool, n.Addr, &storerpc.ConfirmTimelineRequest{To: n.To, Timeline: uint64(asked.timeline)})
		return err == nil
	})
}
