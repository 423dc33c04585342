package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

const (
	chunkBytes = 256 << 10
	// A Writer runs this many chunks ahead of its second fastest copy.
	windowChunks = 16
	// The slowest copy of a file is given up when this many chunks wait for it, or
	// this many bytes of all files wait for its node. A repair makes it later.
	maxQueuedChunks = 512
	maxBacklogBytes = 256 << 20
	// stallTimeout is how long a node may take over one chunk, or the last sync.
	stallTimeout = 15 * time.Second
)

var (
	errDurable = errors.New("the copy is durable") // How an upload ends well.
	errStalled = errors.New("it has stopped taking bytes")
	errBehind  = errors.New("it is too far behind the others")
)

// copies is the sink of a file that goes to storage nodes.
type copies struct {
	ctx      context.Context
	client   *Client
	name     ids.File
	members  [registry.Copies]*Node
	priority storerpc.Priority
	chunk    *chunk // Written but not yet queued, unless nil.
	uploads  []*upload
	progress notify.Signal // Says that an upload has sent a chunk or has ended.
	finished bool
}

// chunk is a piece of a file, which its uploads share.
type chunk struct {
	bytes   []byte
	holders atomic.Int32 // The writer, and the uploads that have yet to send or discard it.
}

var chunks = sync.Pool{New: func() any { return &chunk{bytes: make([]byte, 0, chunkBytes)} }}

func newChunk() *chunk {
	c := chunks.Get().(*chunk)
	c.bytes = c.bytes[:0]
	c.holders.Store(1)
	return c
}

func (c *chunk) release() {
	if c.holders.Add(-1) == 0 {
		chunks.Put(c)
	}
}

// upload carries a file to one node.
type upload struct {
	node   *Node
	queue  chan *chunk // Closed after the last chunk, or once the upload is given up.
	closed bool
	// ctx ends when the upload does. Its cause says how.
	ctx context.Context
	end context.CancelCauseFunc
}

func (c *Client) newCopies(ctx context.Context, volume Volume, name ids.File, priority storerpc.Priority) *copies {
	w := &copies{ctx: ctx, client: c, name: name, members: volume.Nodes, priority: priority, progress: notify.NewSignal()}
	leftOut := volume.LeftOut()
	spare := leftOut == nil && volume.Healthy() >= registry.Quorum
	for _, node := range volume.Nodes {
		if node == leftOut {
			continue
		}
		if spare && node.Excused() {
			spare = false
			continue
		}
		u := &upload{node: node, queue: make(chan *chunk, maxQueuedChunks)}
		u.ctx, u.end = context.WithCancelCause(c.ctx)
		w.uploads = append(w.uploads, u)
		go w.run(u)
	}
	return w
}

// Write waits only for the two fastest copies.
func (w *copies) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if w.chunk == nil {
			w.chunk = newChunk()
		}
		n := min(len(rest), chunkBytes-len(w.chunk.bytes))
		w.chunk.bytes, rest = append(w.chunk.bytes, rest[:n]...), rest[n:]
		if len(w.chunk.bytes) == chunkBytes {
			if err := w.enqueue(); err != nil {
				return 0, err
			}
		}
	}
	return len(p), nil
}

// Finish returns once the file is durable on two nodes. The third carries on.
func (w *copies) Finish() error {
	if w.chunk != nil {
		if err := w.enqueue(); err != nil {
			return err
		}
	}
	for _, u := range w.uploads {
		u.close()
	}
	if err := w.awaitDurable(); err != nil {
		return err
	}
	w.finished = true
	for _, u := range w.uploads {
		if u.node.backlog.Load() > maxBacklogBytes && len(u.queue) > 0 {
			u.fail(errBehind)
		}
	}
	return nil
}

// awaitDurable waits until the file is on two nodes that are still in its volume, and not known to have left those disks.
// The view that chose them may be old. But if etcd counts them in now, whoever
// replaces one will list the volume afterwards, and so find the file and copy it.
func (w *copies) awaitDurable() error {
	for {
		if err := w.awaitQuorum((*upload).durable); err != nil {
			return err
		}
		durable := slices.DeleteFunc(slices.Clone(w.uploads), func(u *upload) bool { return !u.durable() })
		volume, err := w.client.registry.Volume(w.ctx, w.name.Volume)
		if err != nil {
			return errs.New(errs.Unreachable, "cannot tell whether volume %d has moved: %w", w.name.Volume, err)
		}
		if err := refuseStandIns(volume, w.members[:]); err != nil {
			return err
		}
		replaced := func(u *upload) bool {
			now := w.client.View().Node(u.node.Name)
			return !slices.Contains(volume.Stores[:], u.node.Name) || now == nil || now.Disk != u.node.Disk
		}
		if weigh(slices.DeleteFunc(durable, replaced)) >= registry.Quorum {
			return nil
		}
		w.uploads = slices.DeleteFunc(w.uploads, replaced)
	}
}

func (w *copies) Close() {
	if !w.finished {
		for _, u := range w.uploads {
			u.end(context.Canceled)
			u.close()
		}
	}
}

func (w *copies) enqueue() error {
	keepsUp := func(u *upload) bool { return u.ctx.Err() == nil && len(u.queue) < windowChunks }
	if err := w.awaitQuorum(keepsUp); err != nil {
		return err
	}
	for _, u := range w.uploads {
		if len(u.queue) == maxQueuedChunks || !keepsUp(u) && u.node.backlog.Load() > maxBacklogBytes {
			u.fail(errBehind)
		}
		if u.ctx.Err() != nil {
			u.close()
		}
		if !u.closed {
			u.node.backlog.Add(int64(len(w.chunk.bytes)))
			w.chunk.holders.Add(1)
			u.queue <- w.chunk
		}
	}
	w.chunk.release()
	w.chunk = nil
	return nil
}

func weigh(uploads []*upload) int {
	var weight Weight
	for _, u := range uploads {
		weight.Add(u.node.Unconfirmed())
	}
	return weight.Copies()
}

// awaitQuorum waits until two uploads are ready, or too many have failed. They count by their Weight.
func (w *copies) awaitQuorum(ready func(*upload) bool) error {
	for w.ctx.Err() == nil {
		var failures []error
		var done, hopeful Weight
		for _, u := range w.uploads {
			if cause := context.Cause(u.ctx); errs.Is(cause, errs.Fenced) {
				return cause
			} else if cause != nil && !errors.Is(cause, errDurable) {
				failures = append(failures, fmt.Errorf("on %q: %w", u.node.Name, cause))
			} else if hopeful.Add(u.node.Unconfirmed()); ready(u) {
				done.Add(u.node.Unconfirmed())
			}
		}
		if done.Copies() >= registry.Quorum {
			return nil
		}
		if hopeful.Copies() < registry.Quorum {
			return errs.New(errs.Unreachable, "too few storage nodes took file %v: %w", w.name, errors.Join(failures...))
		}
		select {
		case <-w.progress:
		case <-w.ctx.Done():
		}
	}
	return w.ctx.Err()
}

func (w *copies) run(u *upload) {
	if err := w.send(u); errors.Is(err, errDurable) || errs.Is(err, errs.Fenced) || errs.Is(err, errs.Busy) {
		u.end(err) // None of these is the node's fault.
	} else {
		u.fail(err)
	}
	w.progress.Raise()
	for c := range u.queue {
		u.release(c)
	}
}

// send returns errDurable if all goes well.
func (w *copies) send(u *upload) error {
	stalled := time.AfterFunc(stallTimeout, func() { u.fail(errStalled) })
	defer stalled.Stop()
	request := &storerpc.WriteRequest{To: u.node.To, Name: storefmt.Sorted(w.name), Priority: w.priority}
	call, err := storerpc.Put.Open(u.ctx, w.client.pool, u.node.Addr, request)
	if err != nil {
		return err
	}
	defer call.Close()
	for more := true; more && err == nil; {
		stalled.Stop() // Waiting for the caller is not the node's fault.
		var c *chunk
		c, more = <-u.queue
		if !more && u.ctx.Err() != nil {
			return u.ctx.Err() // Given up: the node must not take this for the end.
		}
		stalled.Reset(stallTimeout)
		if more {
			err = call.Send(c.bytes)
			u.release(c)
		} else {
			err = call.Send() // An empty message ends the file.
		}
		w.progress.Raise()
	}
	// If sending failed, the node may have said why before it hung up.
	_, verdict := call.Recv()
	if verdict == io.EOF && err == nil { // Only the bare io.EOF is a call's good end.
		call.AllTaken()
		return errDurable
	}
	return cmp.Or(verdict, errors.New("it answered out of turn"))
}

// release follows the sending or discarding of a chunk from the queue.
func (u *upload) release(c *chunk) {
	u.node.backlog.Add(-int64(len(c.bytes)))
	c.release()
}

func (u *upload) durable() bool { return errors.Is(context.Cause(u.ctx), errDurable) }

// fail blames the node, unless the upload has ended already.
func (u *upload) fail(reason error) {
	if u.ctx.Err() == nil {
		u.node.Suspect(reason)
		u.end(reason)
	}
}

func (u *upload) close() {
	if !u.closed {
		u.closed = true
		close(u.queue)
	}
}
