package locate

// This file keeps a client from moving to a history that lacks what it has seen, as that of a copy of the cluster does.

import (
	"context"
	"slices"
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

// enter moves the client to a timeline, or further along the same one. It reports false if checkWrites has meanwhile taken
// the client out of the one that it was in. unchecked is from checkContinues.
func (d *Directory) enter(from uint64, seen wire.Seen, unchecked *wire.HistoryRequest) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.pool.Timeline() != from {
		return false
	}
	d.unchecked.CompareAndSwap(nil, unchecked)
	if seen.Timeline != d.seen.Timeline {
		d.writes, d.reads = nil, nil
	}
	if seen.Timeline != d.seen.Timeline || seen.Revision > d.seen.Revision {
		d.seen = seen
	}
	d.pool.SetTimeline(seen.Timeline)
	d.keptUp.CompareAndSwap(0, int64(d.clock.now()))
	return true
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
		reply, err := wire.CheckHistory.Call(ctx, d.pool, addr, &wire.HistoryRequest{Seen: seen})
		d.mu.Lock()
		defer d.mu.Unlock()
		d.informs = ""
		if err == nil && reply.Seen.Timeline == d.seen.Timeline {
			d.seen.Revision, d.informs = max(d.seen.Revision, reply.Seen.Revision), addr
		}
	}()
}

// Wrote is told where each acknowledged write is in its server's log.
func (d *Directory) Wrote(mark wire.LogMark) { d.note(&d.writes, mark) }

// Read is told how far a server's log went when it answered a read. Reads of idle servers must not crowd out the writes.
func (d *Directory) Read(mark wire.LogMark) { d.note(&d.reads, mark) }

func (d *Directory) note(list *[]wire.LogMark, mark wire.LogMark) {
	if mark.Position == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	marks := *list
	at := slices.IndexFunc(marks, func(m wire.LogMark) bool { return m.Writer == mark.Writer })
	if at >= 0 {
		mark.Position = max(mark.Position, marks[at].Position)
		marks = slices.Delete(marks, at, at+1)
	} else if len(marks) >= wire.MaxLogMarks/2 {
		marks = slices.Delete(marks, 0, 1)
	}
	*list = append(marks, mark)
}

var errNotAllHeard = errs.New(errs.Unreachable, "the masters have restarted, and not all nodes have heard")

var errLacksWrites = errs.New(errs.Unreachable, "the cluster at these addresses lacks writes that this client has made or read: "+
	"it is a copy, or has been restored. Bring the original back, or connect again")

// checkContinues fails unless the history of a directory has all that the client has seen. Whether it has the client's
// last writes is known only once their logs are sealed. Until then the client follows it, but CheckWrites fails.
func (d *Directory) checkContinues(offered *wire.Directory) (unchecked *wire.HistoryRequest, _ error) {
	d.mu.Lock()
	request := &wire.HistoryRequest{Seen: d.seen, Writes: slices.Concat(d.writes, d.reads)}
	d.mu.Unlock()
	if offered.Timeline == request.Timeline || offered.Revision == 0 || request.Revision == 0 {
		return nil, nil
	}
	reply, err := ask(context.Background(), d, wire.CheckHistory, request)
	switch {
	case err != nil:
		return nil, err
	case reply.Seen.Timeline != offered.Timeline:
		return nil, errNotAllHeard
	case !reply.Continues:
		return nil, errs.New(errs.Unreachable, "the cluster at these addresses lacks revision %d of the masters' records, which this client has seen: "+
			"it is a copy, or has been restored. Bring the original back, or connect again", request.Revision)
	case reply.LacksWrites:
		return nil, errLacksWrites
	case reply.Undecided:
		return request, nil
	}
	return nil, nil
}

// CheckWrites returns a refusal unless the client's timeline is known to have its last writes. Rows are read and written only after that.
func (d *Directory) CheckWrites(ctx context.Context) error {
	if d.unchecked.Load() == nil {
		return nil
	}
	select {
	case r := <-d.checking.DoChan("", func() (any, error) { return nil, d.checkWrites() }):
		return r.Err
	case <-ctx.Done():
		return errs.New(errs.Unreachable, "no answer yet from the cluster: %w", ctx.Err())
	}
}

func (d *Directory) checkWrites() error {
	request := d.unchecked.Load()
	if request == nil {
		return nil
	}
	reply, err := ask(context.Background(), d, wire.CheckHistory, request)
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if reply.LacksWrites || !reply.Continues || reply.Seen.Timeline != d.seen.Timeline { // Back to where the original will find it.
		d.seen, d.writes, d.reads, d.latest = request.Seen, slices.Clone(request.Writes), nil, nil
		d.pool.SetTimeline(request.Timeline)
		d.unchecked.Store(nil)
		if reply.LacksWrites {
			return errLacksWrites
		}
		return errNotAllHeard
	}
	if reply.Undecided {
		return errs.New(errs.NotServing, "the cluster has restarted, and has yet to recover the logs that have this client's last writes")
	}
	d.unchecked.Store(nil)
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
		reply, _ := wire.CheckHistory.Call(ctx, d.pool, addr, &wire.HistoryRequest{Seen: seen})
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
	return next != nil && d.enter(seen.Timeline, next.Seen, nil)
}
