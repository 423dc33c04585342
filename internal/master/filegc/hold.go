package filegc

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/registry"
)

const (
	// DefaultHold is for how long a master must lead, after all have rebooted, before the bucket's older files may go. The
	// cluster may be a clone of its machines, and this is the time that the original has to come back and object.
	DefaultHold = 7 * 24 * time.Hour
	// vouchWaitLimit is how long a new leader waits for a master that has not rebooted. Those look every second.
	vouchWaitLimit = 3 * time.Second
	// longestHoldStep is the most of a hold that goes uncounted when the leader changes.
	longestHoldStep = time.Minute
)

// holding applies the hold to one round's garbage.
type holding struct {
	registry.Hold // As it was last seen.
	due           registry.Due
	dueLeft       bool               // Some of those are still in the bucket.
	held          map[ids.File]int64 // With their sizes.
}

// holdBack notes the garbage that must stay in the bucket.
func (c *Collector) holdBack(h *holding, garbage []ids.File, sizes map[ids.File]int64) {
	for _, f := range garbage {
		due := h.due.Has(f)
		if h.dueLeft = h.dueLeft || due; h.Left > 0 && !c.writtenSinceBoot(f, h.Hold) && (!due || h.Passed < h.due.At) {
			h.held[f] = sizes[f]
		}
	}
}

// noteWriters takes the replies of askWriters.
func (c *Collector) noteWriters(hold registry.Hold, writers []ids.Incarnation, replies []*control.WritingReply) {
	if hold.Left == 0 {
		clear(c.writers)
	}
	for i, reply := range replies {
		if reply != nil {
			c.writers[writers[i]] = reply
		}
	}
}

// writtenSinceBoot reports whether a file is known to be this cluster's alone. A late incarnation does not show that, since
// an original goes on giving out the same IDs as its clone. So a server must have said that it gave out that very name.
func (c *Collector) writtenSinceBoot(f ids.File, hold registry.Hold) bool {
	w, heard := c.writers[f.Writer]
	return f.Writer > hold.Through && heard && w.First != 0 && w.First <= f.Seq && f.Seq < w.Next
}

// listDue follows a whole round. Once the last list has gone, it lists the garbage that is held, so
// that a cluster which keeps rebooting still gets its room back, within two holds.
func (c *Collector) listDue(ctx context.Context, h *holding) error {
	if h.dueLeft || len(h.held) == 0 {
		return nil
	}
	due := registry.Due{At: h.Passed + h.Left, Files: map[ids.Incarnation][]uint64{}}
	for f := range h.held {
		due.Files[f.Writer] = append(due.Files[f.Writer], f.Seq)
	}
	for _, seqs := range due.Files {
		slices.Sort(seqs)
	}
	return c.Registry.SetDue(ctx, due)
}

// readHold brings h up to date. Until the hold is known, all files must stay.
func (c *Collector) readHold(ctx context.Context, h *holding) (known bool, err error) {
	if h.Hold, known, err = c.hold(ctx); err == nil && h.Left > 0 && h.due.Files == nil {
		h.due, err = c.Registry.Due(ctx)
	}
	return known, err
}

func (c *Collector) hold(ctx context.Context) (_ registry.Hold, known bool, _ error) {
	hold, known, err := c.Registry.NoteBoot(ctx, c.Boot)
	if err != nil || known || time.Since(c.began) < vouchWaitLimit {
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
