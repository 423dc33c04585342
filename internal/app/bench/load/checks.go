package load

import (
	"sync"

	"github.com/terntables/tern/internal/app/bench/fleet"
)

// reservedFor is the hiccup, in seconds, for whose scans there are checks from the start.
const reservedFor = 0.05

// checks has the Checks that no scan is using. Each holds a day, and the first touch of so much memory takes longer than
// a scan. If timed scans paid for that, each slow one would make the next need a new Check too (B950).
// So they are made beforehand, and are not in a sync.Pool, which forgets them.
type checks struct {
	fresh func() *fleet.Check

	mu    sync.Mutex
	spare []*fleet.Check // The last is the likeliest to be in a cache.
}

func (d Dashboards) reserveChecks(perSecond float64) *checks {
	c := &checks{fresh: func() *fleet.Check {
		check := fleet.NewCheck(d.Writers.shape)
		check.Reserve(d.Writers.fleet.Device(0))
		return check
	}}
	for range min(1+int(perSecond*reservedFor), scanners) {
		c.put(c.fresh())
	}
	return c
}

func (c *checks) take() *fleet.Check {
	c.mu.Lock()
	last := len(c.spare) - 1
	if last < 0 {
		c.mu.Unlock()
		return c.fresh()
	}
	defer c.mu.Unlock()
	check := c.spare[last]
	c.spare = c.spare[:last]
	return check
}

func (c *checks) put(check *fleet.Check) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spare = append(c.spare, check)
}
