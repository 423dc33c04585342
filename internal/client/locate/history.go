package locate

// This file keeps a client from moving to a history that lacks what it has seen, as that of a copy of the cluster does.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/rpc/wire"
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
		d.marks = logMarks{}
	}
	if seen.Timeline != d.seen.Timeline || seen.Revision > d.seen.Revision {
		d.seen = seen
	}
	d.tellPool()
	d.keptUp.CompareAndSwap(0, int64(d.clock.now()))
	return true
}

// rowMethods are those that CheckWrites stands before.
var rowMethods = []string{
	string(wire.Write), string(wire.RelayWrite), string(wire.CheckAndMutate), string(wire.Modify), string(wire.PutIfAbsent),
	string(wire.Read), string(wire.Reduce),
}

// tellPool needs d.mu. A call may have passed CheckWrites in the old timeline and be sent in the new one, so the pool must stop it.
func (d *Directory) tellPool() {
	if d.unchecked.Load() != nil {
		d.pool.SetTimeline(d.seen.Timeline, rowMethods...)
		return
	}
	d.pool.SetTimeline(d.seen.Timeline)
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
func (d *Directory) Wrote(mark wire.LogMark) { d.note(mark) }

// Read is told how far a server's log went when it answered a read.
func (d *Directory) Read(mark wire.LogMark) { d.note(mark) }

func (d *Directory) note(mark wire.LogMark) {
	if mark.Position == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.marks.add(mark)
}

// logMarks has the furthest place that a client has seen in the log of each server. The zero value is empty.
type logMarks struct {
	byWriter map[ids.Incarnation]logMark
	added    uint64 // Counts the calls of add.
}

type logMark struct {
	position ids.Position
	added    uint64 // The count when its server last answered.
}

// add makes room, if it must, by forgetting the server that has not answered for longest. Each start of a server is a new one.
func (m *logMarks) add(mark wire.LogMark) {
	if m.byWriter == nil {
		m.byWriter = map[ids.Incarnation]logMark{}
	}
	m.added++
	m.byWriter[mark.Writer] = logMark{max(mark.Position, m.byWriter[mark.Writer].position), m.added}
	if len(m.byWriter) <= wire.MaxLogMarks {
		return
	}
	oldest := mark.Writer
	for writer, other := range m.byWriter {
		if other.added < m.byWriter[oldest].added {
			oldest = writer
		}
	}
	delete(m.byWriter, oldest)
}

// list returns the marks in the order of their writers.
func (m *logMarks) list() (marks []wire.LogMark) {
	for _, writer := range slices.Sorted(maps.Keys(m.byWriter)) {
		marks = append(marks, wire.LogMark{Writer: writer, Position: m.byWriter[writer].position})
	}
	return marks
}

var errNotAllHeard = errs.New(errs.Unreachable, "the masters have restarted, and not all nodes have heard")

var errLacksWrites = errs.New(errs.Unreachable, "the cluster at these addresses lacks writes that this client has made or read: "+
	"it is a copy, or has been restored. Bring the original back, or connect again")

// checkContinues fails unless the history of a directory has all that the client has seen. Whether it has the client's
// last writes is known only once their logs are sealed. Until then the client follows it, but CheckWrites fails.
func (d *Directory) checkContinues(offered *wire.Directory) (unchecked *wire.HistoryRequest, _ error) {
	d.mu.Lock()
	request := &wire.HistoryRequest{Seen: d.seen, Writes: d.marks.list()}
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
		return nil, errs.New(errs.Unreachable, "the cluster at these addresses lacks revision %d of the masters' records, which this client has seen, "+
			"or runs on copies of its folders: it is a copy, or has been restored. Bring the original back, or connect again", request.Revision)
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
		d.seen, d.marks, d.latest = request.Seen, logMarks{}, nil
		for _, mark := range request.Writes {
			d.marks.add(mark)
		}
		d.unchecked.Store(nil)
		d.tellPool()
		if reply.LacksWrites {
			return errLacksWrites
		}
		return errNotAllHeard
	}
	if reply.Undecided {
		return errs.New(errs.NotServing, "the cluster has restarted, and has yet to recover the logs that have this client's last writes")
	}
	d.unchecked.Store(nil)
	d.tellPool()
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
