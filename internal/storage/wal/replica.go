package wal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	// messageBytes is the most that is sent at once. A longer record is cut, so
	// that a node needs little memory for it and shows progress along the way.
	messageBytes = 1 << 20
	// maxLagBytes is how far a copy may fall behind the other two, holding on to
	// records that are already durable, before it is given up.
	maxLagBytes = 128 << 20
)

var errBehind = errors.New("it is too far behind the other copies of the log")

// activeSegment is a segment of the chain while it is being written.
type activeSegment struct {
	ctx       context.Context
	cancel    context.CancelFunc // Hangs up on all replicas.
	replicas  []*replica         // Fixed. There are two or three.
	leftOut   *files.Node        // Nil, or the holder that has no replica.
	witnesses []*witness         // Fixed. With two replicas, there are only named nodes.
	placement placement          // Fixed.
	// namesFit is the latest view by which the segment names the right witnesses.
	namesFit atomic.Pointer[files.View]

	// Guarded by Writer.mu.
	record       Segment
	queuedBytes  int64 // Given to the replicas.
	durableBytes int64 // Of whole records that have been acknowledged.
	surplus      int64 // From Writer.Weigh.
	// Two copies have had the awaited bytes since then. Once those have a third copy or a witness, later ones take their place.
	awaited      int64
	awaitedSince time.Time
	// unwitnessedUntil is set when no witness was to be had. Two copies are enough until then.
	unwitnessedUntil time.Time
}

// replica is one node's copy of an active segment. It has two streams to the node, so that a
// ping never waits behind records. When either breaks, the replica is lost for good.
type replica struct {
	unconfirmed bool // As the segment's record says.
	quiet       bool // As in storerpc.WriteRequest.

	writer   *Writer
	link     *activeSegment
	node     *files.Node
	ctx      context.Context // Ends when the replica is lost.
	cancel   context.CancelFunc
	sendMore notify.Signal
	pinging  sync.WaitGroup // Counts those who are sending on pings.
	lostAt   atomic.Pointer[time.Time]

	// Guarded by Writer.mu.
	pings   *rpc.Call // Nil unless that stream is open.
	wanted  int64     // The latest confirmation that the node is to be asked about.
	created bool      // The node has the file.
	queue   [][]byte  // Not yet sent.
	synced  int64     // Bytes that the node has acknowledged.
	echoed  int64     // The latest confirmation that the node has answered.
	// carried follow the queue, from an offset on. A relay has them, so they are not sent unless they are recalled.
	carried     []storefmt.Record
	carriedFrom int64
	skipTo      int64 // Unless it is zero, the queue begins at this offset, and the node has yet to be told.
	// Since when the node has owed an answer on each stream; zero if it owes none.
	appendOwed, pingOwed time.Time
}

func (l *activeSegment) enqueue(records []storefmt.Record, now time.Time) {
	for _, r := range l.replicas {
		r.enqueue(records, now)
	}
	for _, record := range records {
		l.queuedBytes += int64(len(record))
	}
}

func (r *replica) enqueue(records []storefmt.Record, now time.Time) {
	if r.ctx.Err() != nil || len(records) == 0 {
		return
	}
	if r.link.durableBytes-r.synced > maxLagBytes {
		r.lose(errBehind)
		return
	}
	if r.appendOwed.IsZero() {
		r.appendOwed = now
	}
	r.recall()
	for _, record := range records {
		r.queue = append(r.queue, record)
	}
	r.sendMore.Raise()
}

// quorum returns the highest value that two replicas have reached. What a lost one
// said before it was lost still counts.
func (l *activeSegment) quorum(value func(*replica) int64) int64 {
	var values [registry.Copies]int64
	var confirmed int64 // The most that a confirmed folder has reached: see files.Weight.
	for i, r := range l.replicas {
		if values[i] = value(r); !r.unconfirmed {
			confirmed = max(confirmed, values[i])
		}
	}
	slices.Sort(values[:])
	return min(values[len(values)-registry.Quorum], confirmed)
}

// count returns the files.Weight of the replicas that match.
func (l *activeSegment) count(matches func(*replica) bool) int {
	var weight files.Weight
	for _, r := range l.replicas {
		if matches(r) {
			weight.Add(r.unconfirmed)
		}
	}
	return weight.Copies()
}

func (l *activeSegment) nodes() (nodes []*files.Node) {
	for _, r := range l.replicas {
		nodes = append(nodes, r.node)
	}
	return nodes
}

func (r *replica) live() bool { return r.ctx.Err() == nil }

// lose gives the replica up, or the whole log if the reason is a fence.
func (r *replica) lose(reason error) {
	if errs.Is(reason, errs.Fenced) {
		r.writer.giveUp(reason)
	} else if r.live() {
		r.node.Suspect(reason)
	}
	r.lostAt.CompareAndSwap(nil, new(time.Now()))
	r.cancel()
	r.writer.review.Raise()
}

func (r *replica) start() {
	w := r.writer
	request := &storerpc.WriteRequest{To: r.node.To, Name: storefmt.Segment(r.link.record.File, w.config.Log.Group), Run: r.node.Run}
	request.FinalMark, request.Quiet = r.link.record.MayLackWitness(), r.quiet
	serve := func(stream rpc.Stream[storerpc.WriteRequest], loop func(*rpc.Call) error) {
		call, err := stream.Open(r.ctx, w.config.Files.Pool(), r.node.Addr, request)
		if err == nil {
			defer call.Close()
			err = loop(call)
		}
		r.lose(err)
	}
	w.running.Go(func() { serve(storerpc.Append, r.append) })
	w.running.Go(func() { serve(storerpc.Ping, r.hear) })
}

func (r *replica) append(call *rpc.Call) error {
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		r.send(call)
	}()
	err := r.receive(call)
	r.lose(err)
	<-sent
	r.writer.mu.Lock()
	defer r.writer.mu.Unlock()
	r.queue = nil
	if r.created && errs.Is(err, errs.Busy) {
		r.writer.noteRefusal(r.link, err)
	}
	return err
}

// send leaves it to receive to find out why a stream broke.
func (r *replica) send(call *rpc.Call) {
	var message [][]byte
	for {
		select {
		case <-r.sendMore:
		case <-r.ctx.Done():
			return
		}
		for message = r.dequeue(message[:0]); len(message) > 0; message = r.dequeue(message[:0]) {
			if call.Send(message...) != nil {
				return
			}
			clear(message)
		}
	}
}

func (r *replica) dequeue(message [][]byte) [][]byte {
	r.writer.mu.Lock()
	defer r.writer.mu.Unlock()
	if r.skipTo > 0 && len(r.queue) > 0 {
		message, r.skipTo = append(message, []byte{storerpc.SkipTo}, storerpc.Number(r.skipTo)), 0
		return message
	}
	if r.quiet && len(r.queue) > 0 {
		message = append(message, r.writer.gatherer.pace())
	}
	for room := messageBytes; room > 0 && len(r.queue) > 0; {
		part := r.queue[0]
		if len(part) > room {
			part, r.queue[0] = part[:room], part[room:]
		} else {
			r.queue[0], r.queue = nil, r.queue[1:]
		}
		message, room = append(message, part), room-len(part)
	}
	return message
}

func (r *replica) receive(call *rpc.Call) error {
	for {
		synced, err := storerpc.RecvNumber(call)
		if err != nil {
			return err
		}
		r.onSynced(synced)
	}
}

func (r *replica) onSynced(synced int64) {
	w := r.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	r.timeAnswer(synced)
	if r.noteSynced(synced); slices.Contains(w.open, r.link) {
		w.acknowledge()
	}
}

// noteSynced needs Writer.mu.
func (r *replica) noteSynced(synced int64) {
	w, l := r.writer, r.link
	if !r.created {
		r.created = true
		w.review.Raise()
	}
	w.progressed.Raise()
	if r.synced, r.appendOwed = max(r.synced, synced), (time.Time{}); r.synced < l.queuedBytes {
		r.appendOwed = time.Now()
	}
	r.skipSynced()
	if !slices.Contains(w.open, l) {
		r.retire()
	}
}

// retire hangs up if the segment is closed and this copy has all of it.
func (r *replica) retire() {
	if seg := r.link.record; seg.Closed && r.created && r.synced >= seg.Bytes {
		r.cancel()
	}
}
