package files

import (
	"context"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// A publication of the time waits for its copies for a sixth of the time since the last one, within these bounds.
// So slow disks do not make reads wait for it, and the first after a long break is not short of what is due.
const (
	leastCopyWait   = 100 * time.Millisecond
	longestCopyWait = time.Second
)

// CopyTime returns once storage nodes in half of the failure domains have a record of the time on their disks, with what goes with it.
func (c *Client) CopyTime(ctx context.Context, record clock.Record, t registry.Time) error {
	copied := registry.TimeCopy{Timeline: timeline.ID(c.pool.Timeline()), Record: record, Time: t}
	return c.askVouchers(ctx, RememberTimeout, func(ctx context.Context, n *Node) error {
		_, err := storerpc.KeepTime.Call(ctx, c.pool, n.Addr, &storerpc.KeepTimeRequest{To: n.To, Copy: copied})
		return err
	})
}

// TimeCopier is for a node that publishes the time. The zero value is ready, and it is safe for concurrent use.
type TimeCopier struct {
	mu    sync.Mutex
	heard int64 // The highest clock.Record.Heard that has been copied.

	rollCall clock.RollCall // The last that has been.
}

// RollCall returns the last that has been copied, and so may be published.
func (t *TimeCopier) RollCall() clock.RollCall {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.rollCall
}

// Copy begins to copy the record that is to replace old, and waits briefly.
// It returns the highest Heard that may be published, which is next's unless the storage nodes are slow or down.
func (t *TimeCopier) Copy(c *Client, old, next clock.Record, with registry.Time) int64 {
	if next.StrictFrom == 0 { // Cluster version 3 wrote the record, and no leader has replaced it yet.
		return next.Heard
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		if c.CopyTime(c.ctx, next, with) == nil {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.heard, t.rollCall = max(t.heard, next.Heard), next.RollCall
		}
	}()
	select {
	case <-done:
	case <-time.After(min(max(time.Duration(next.Run-old.Run)*time.Microsecond/6, leastCopyWait), longestCopyWait)):
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(next.Heard, max(old.Heard, t.heard))
}
