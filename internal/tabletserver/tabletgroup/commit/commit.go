// Package commit is the step by which a write takes its place in a tablet group's log and memtables.
//
// # Invariants
//
//  1. Records enter the memtables in the order of the log. Whoever holds the commit lock finds every record of cells that the
//     log has in the memtables too.
//  2. An attempt's terms are checked under the same hold of the lock in which its record is appended. A refused attempt leaves
//     nothing in the log or the memtables.
//  3. A write is acknowledged only once its record is durable. Readers see only as far as the log is durable.
//     If the log fails, the whole group is abandoned, so nothing is ever undone.
//  4. A write never lands after its call has returned. A record cannot be withdrawn from the log, but its caller may give it up
//     before it is durable. A read that comes after that waits for the record, if it has any of the record's rows.
//  5. The work of a read, and that of a commit, is at most logarithmic in the number of writes that wait or were given up, and in their rows.
//
// # Where things are
//
//	commit.go     the lock, the order of the steps, and the wait for durability
//	terms.go      the check of a direct attempt, and of a relay's shares
//	abandoned.go  what a read waits for
//	inflight.go   the changes that are not durable yet, and which of them were given up
//	rowindex.go   the rows of those, in key order
package commit

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/storage/wal"
)

// CellOverheadBytes is about what a memtable adds to each cell.
const CellOverheadBytes = 32

// cellBytesPerLogByte is the most that a record's compression saves it of the limits on a segment and on the log.
// A recovery decodes every record that is left, flushed or not, and each segment on one core.
const cellBytesPerLogByte = 16

// Log is what a pipeline needs of a wal.Writer.
type Log interface {
	AppendWith(contents wal.Contents, parts ...[]byte) ids.Position
	Weigh(surplus int64)
	MaxWrite() int64
	Durable() ids.Position
	Wait(ctx context.Context, position ids.Position) error
}

// Tablets are those that one record writes to. The methods are called in this order, under one hold of the commit lock, and must not wait.
type Tablets interface {
	// Ready returns ErrOutdated if the record must be gathered again.
	Ready() error
	// Arrival returns the late.Guard.Arrive against which an attempt with that assignment epoch is checked, or a refusal.
	Arrival(epoch uint64) (uint64, error)
	// Prepare is called once the record is accepted. It appends to the log whatever must come before the record.
	// It returns the timestamp of the puts that ask for the server's time, or zero if there are none.
	Prepare() (timestamp int64)
	// Apply puts the record into the memtables. The log is durable up to an earlier position.
	Apply(position, durable ids.Position)
}

// ErrOutdated says that a record must be gathered again.
var ErrOutdated = errors.New("the record's tablets or rows have changed hands")

// Record is what goes into the log in one step. Once it is committed, neither it nor its cells may change until Release allows that.
type Record struct {
	Table    ids.Table
	Cells    *block.Block
	Encoded  []byte        // The cells, as they are logged.
	Urgent   bool          // As in wal.Contents.
	Carriage *wal.Carriage // The same.
	Mark     stream.Mark   // Tablets.Prepare sets it, if the record is streamed.

	flight flight
}

// Config is what a pipeline is made of.
type Config struct {
	Server string // Its name, for errors.
	Guard  *late.Guard
	Log    Log
	// Confirm asks for proof that the log is not fenced, as wal.Writer.Confirm does. It returns the wait for that proof.
	Confirm func() (wait func(context.Context) error)
	// Unpadded exempts the log from padding: see pad.
	Unpadded bool
}

// Pipeline commits the writes of one tablet group. It is safe for concurrent use.
type Pipeline struct {
	cfg Config

	mu      sync.Mutex // The commit lock. It guards history and header.
	history late.History
	header  [replay.HeaderBytes]byte
	parts   [2][]byte // Of the record that is being appended.

	queue    late.Queue
	inFlight inFlight
}

// New returns a pipeline that has committed nothing.
func New(cfg Config) *Pipeline {
	p := &Pipeline{cfg: cfg}
	p.inFlight.init(cfg.Guard, cfg.Log)
	return p
}

// Lock takes the commit lock, which keeps all commits out. Tablets are changed under it. It is never held across I/O.
func (p *Pipeline) Lock() { p.mu.Lock() }

// Unlock releases the commit lock.
func (p *Pipeline) Unlock() { p.mu.Unlock() }

// commit appends a record to the log and applies it, unless its tablets or check refuse it. rec.flight has its terms.
func (p *Pipeline) commit(rec *Record, tablets Tablets, check func() error) (ids.Position, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := tablets.Ready(); err != nil {
		return 0, err
	}
	p.inFlight.beginPlacing(&rec.flight)
	if err := check(); err != nil {
		p.inFlight.endPlacing(&rec.flight, 0)
		return 0, err
	}
	position := p.append(rec, tablets.Prepare())
	p.inFlight.endPlacing(&rec.flight, position)
	tablets.Apply(position, min(p.cfg.Log.Durable(), position-1))
	return position, nil
}

func (p *Pipeline) append(rec *Record, timestamp int64) ids.Position {
	p.pad(rec)
	logged := replay.Record{Table: rec.Table, Now: timestamp, Mark: rec.Mark}
	p.parts = [2][]byte{logged.AppendHeader(p.header[:0]), rec.Encoded}
	position := p.cfg.Log.AppendWith(wal.Contents{Cells: rec.Cells.Len(), Urgent: rec.Urgent, Carriage: rec.Carriage}, p.parts[:]...)
	clear(p.parts[:])
	if surplus := (rec.Cells.Size()+rec.Cells.Len()*CellOverheadBytes)/cellBytesPerLogByte - len(rec.Encoded); surplus > 0 {
		p.cfg.Log.Weigh(int64(surplus))
	}
	return position
}

const (
	// minPaddingBytes is too little to be worth a record.
	minPaddingBytes = 4 << 10
	maxPaddingBytes = 1 << 20 // Of one record.
)

// padding has no zeros, which would cost the write a second sync.
var padding = sync.OnceValue(func() []byte { return bytes.Repeat([]byte{0xff}, maxPaddingBytes) })

// pad makes up for a record's compression while the storage nodes are short of room. They keep as much room
// for flushes as the logs take, and only they see all servers' logs. But a file may be as large as the cells.
func (p *Pipeline) pad(rec *Record) {
	if p.cfg.Unpadded || p.cfg.Log.MaxWrite() == 0 {
		return
	}
	var ofNoTable replay.Record
	for left := rec.Cells.Size() - len(rec.Encoded); left >= minPaddingBytes; left -= maxPaddingBytes {
		p.cfg.Log.AppendWith(wal.Contents{}, ofNoTable.AppendHeader(nil), padding()[:min(left, maxPaddingBytes)])
	}
}

// AwaitDurable waits until the caller's record is durable, which also proves that the log was not fenced.
// A broken connection does not end the wait, since the sender will ask for the outcome on another.
func (p *Pipeline) AwaitDurable(ctx context.Context, position ids.Position) error {
	err := p.cfg.Log.Wait(ctx, position)
	if err != nil && errors.Is(context.Cause(ctx), rpc.ErrHungUp) {
		rest := context.WithoutCancel(ctx)
		if deadline, ok := ctx.Deadline(); ok {
			var cancel context.CancelFunc
			rest, cancel = context.WithDeadline(rest, deadline)
			defer cancel()
		}
		err = p.cfg.Log.Wait(rest, position)
	}
	if err != nil {
		return errs.New(errs.Unknown, "the write may or may not have been stored: %w", err)
	}
	return nil
}

// AwaitConfirmed is AwaitDurable for a caller that has written nothing, and has seen the records up to a position. Its errors are refusals.
func (p *Pipeline) AwaitConfirmed(ctx context.Context, seen ids.Position) error {
	confirmed := p.cfg.Confirm()
	if err := p.cfg.Log.Wait(ctx, seen); err != nil {
		return errs.New(errs.NotServing, "%s cannot write its log: %w", p.cfg.Server, err)
	}
	return confirmed(ctx)
}

// Release is called when a record's call ends. It reports whether the memory of the record and its cells may be used again.
// If it may not, the record is not durable yet, and the pipeline lets go of it later.
func (p *Pipeline) Release(rec *Record) bool { return p.inFlight.release(&rec.flight) }
