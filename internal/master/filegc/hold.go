package filegc

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// DefaultHold is for how long a master must lead, after all have rebooted, before the bucket's older files may go. The
	// cluster may be a clone of its machines, and this is the time that the original has to come back and object.
	DefaultHold = 7 * 24 * time.Hour
	// vouchPatience is how long a new leader waits for a master that has not rebooted. Those look every second.
	vouchPatience = 3 * time.Second
	// longestHoldStep is the most of a hold that goes uncounted when the leader changes.
	longestHoldStep = time.Minute
)

// hold returns what must stay in the bucket. Until that is known, known is false and all must.
func (c *Collector) hold(ctx context.Context) (_ registry.Hold, known bool, _ error) {
	hold, known, err := c.Registry.NoteBoot(ctx, c.Boot)
	if err != nil || known || time.Since(c.began) < vouchPatience {
		return hold, known, err
	}
	if hold, err = c.Registry.HoldOlderFiles(ctx, c.Boot, c.Hold); err == nil && hold.Left > 0 {
		c.Log.Info("keeping the bucket's older files", "event", "master", "for", hold.Left,
			"why", "no master is known to have run without a reboot, so this may be a clone of the cluster's machines")
	}
	return hold, err == nil, err
}

// countDownHold shortens the hold by one step for each that this leader has slept. It reads no
// clock, so neither a wrong one nor a pause of the machine makes the hold end sooner.
func (c *Collector) countDownHold() {
	var seen registry.Hold
	step := min(c.Hold/10, longestHoldStep)
	c.Repeat("counting down the hold on the bucket's older files", step, func(ctx context.Context) (err error) {
		if c.Files.BucketURL() == "" {
			return nil
		}
		if seen, err = c.Registry.ShortenHold(ctx, seen, step); err != nil {
			seen = registry.Hold{}
		}
		return err
	})
}
