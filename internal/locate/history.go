package locate

// This file keeps a client from moving to a history that lacks what it has seen, as that of a copy of the cluster does.

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/parallel"
	"github.com/terntables/tern/internal/wire"
)

// keepUpEvery is how often a client that is in use asks how far the masters' records have gone.
const keepUpEvery = time.Second

// turnedAway is the error of a question that some node has heard, and refused.
type turnedAway struct{ error }

func (t turnedAway) Unwrap() error { return t.error }

// enter moves the client to a timeline, or further along the same one.
func (d *Directory) enter(seen wire.Seen) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if seen.Timeline != d.seen.Timeline || seen.Revision > d.seen.Revision {
		d.seen = seen
	}
	d.pool.SetTimeline(seen.Timeline)
	d.keptUp.CompareAndSwap(0, int64(d.clock.now()))
}

func (d *Directory) lastSeen() wire.Seen {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.seen
}

// KeepUp is told of each node that the client calls. Now and then it asks one, in the background, how far the records have gone.
func (d *Directory) KeepUp(addr string) {
	last := d.keptUp.Load()
	if d.clock.within(moment(last), keepUpEvery) || !d.keptUp.CompareAndSwap(last, int64(d.clock.now())) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	seen := d.seen
	if seen.Revision == 0 {
		return
	}
	if d.informs != "" { // So that only one node needs a connection for this.
		addr = d.informs
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		reply, err := wire.CheckHistory.Call(ctx, d.pool, addr, &seen)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.informs = ""
		if err == nil && reply.Seen.Timeline == d.seen.Timeline {
			d.seen.Revision, d.informs = max(d.seen.Revision, reply.Seen.Revision), addr
		}
	}()
}

// checkContinues fails unless the history of a directory has all that the client has seen.
func (d *Directory) checkContinues(offered *wire.Directory) error {
	seen := d.lastSeen()
	if offered.Timeline == seen.Timeline || offered.Revision == 0 || seen.Revision == 0 {
		return nil
	}
	reply, err := ask(context.Background(), d, wire.CheckHistory, &seen)
	switch {
	case err != nil:
		return err
	case reply.Seen.Timeline != offered.Timeline:
		return errs.New(errs.Unreachable, "the masters have restarted, and not all nodes have heard")
	case !reply.Continues:
		return errs.New(errs.Unreachable, "the cluster at these addresses lacks revision %d of the masters' records, which this client has seen: "+
			"it is a copy, or has been restored. Bring the original back, or connect again", seen.Revision)
	}
	return nil
}

// rejoin moves a client that has been idle for so many timelines that the nodes have forgotten its own. It reports whether it has.
func (d *Directory) rejoin() bool {
	seen := d.lastSeen()
	if seen.Revision == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), timelineCheckTimeout)
	defer cancel()
	replies := parallel.Map(len(d.seeds), d.seeds, func(addr string) *wire.HistoryReply {
		reply, _ := wire.CheckHistory.Call(ctx, d.pool, addr, &seen)
		return reply
	})
	var next *wire.HistoryReply
	for _, reply := range replies {
		if reply == nil {
			continue
		}
		if !reply.Forgotten || !reply.Continues {
			return false
		}
		next = reply
	}
	if next != nil {
		d.enter(next.Seen)
	}
	return next != nil
}
