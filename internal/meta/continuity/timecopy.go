package continuity

import (
	"cmp"
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
)

// keptTime is a storage node's registry.TimeCopy.
type keptTime struct {
	writing chan struct{}          // Held, by sending, during a write.
	stored  atomic.Pointer[[]byte] // What the disk has. It can be read while that hangs.
}

func (g *guard) KeepTime(ctx context.Context, c registry.TimeCopy) error {
	f := g.follower
	if f.KeepTime == nil {
		return nil
	}
	select {
	case f.kept.writing <- struct{}{}:
		defer func() { <-f.kept.writing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	follows := func() bool { s := f.last.Load(); return !s.barred && s.followed.Current == c.Timeline }
	if kept, changed := c.Over(registry.DecodeTimeCopy(*f.kept.stored.Load())); changed && follows() {
		stored, err := json.Marshal(kept)
		if err == nil {
			err = f.KeepTime(stored)
		}
		if err != nil {
			return err
		}
		f.kept.stored.Store(&stored)
	}
	if !follows() { // The node may have voted without the copy.
		return errs.New(errs.NotServing, "%s has heard of another timeline than the caller's", f.Name)
	}
	return nil
}

func (f *Follower) sight(ctx context.Context) {
	if !f.Tallies {
		f.sighted.Store(&registry.Sighting{At: time.Now()})
		return
	}
	if seen, err := f.raw.Sight(kv.Unchecked(ctx)); err == nil {
		f.sighted.Store(&seen)
	}
}

func (g *guard) Sighted() registry.Sighting {
	return *cmp.Or(g.follower.sighted.Load(), new(registry.Sighting))
}
