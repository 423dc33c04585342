package tabletserver

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/quota"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

// A read by key has the rows of many callers, and none may hold up the others. So it leaves out whatever is large, slow or
// unusual, and the client asks for that in a read of its own, which also says what is wrong.
const (
	maxKeyedRowBytes   = 16 << 10
	maxKeyedReplyBytes = 256 << 10
	// maxKeyedTime is a hundred times what the rows of a full call take.
	maxKeyedTime = 100 * time.Millisecond
)

var errLeftOut = errs.New(errs.Busy, "the row is too large to share a read")

// keyedReply is the cells of an answer in the making.
type keyedReply struct {
	cells   block.Block
	program *filter.Program
	broken  bool // The program has failed.
	// What the latest row had, before the filter.
	seen, seenBytes int
}

var keyedReplies = sync.Pool{New: func() any { return new(keyedReply) }}

// readByKey answers a wire.ReadRequest that has ByKey.
func readByKey(ctx context.Context, tg *tabletgroup.Group, account quota.Account, request *wire.ReadRequest, peer *rpc.Peer) error {
	if len(request.Ranges) > wire.MaxKeyedRows {
		return errs.New(errs.Invalid, "malformed read: it has over %d keys", wire.MaxKeyedRows)
	}
	rows := tg.SnapshotRows(ctx, request.Table, request.Ranges)
	defer rows.Close()
	chunk := wire.Chunk{Last: true, Rows: make([]wire.KeyedRow, len(request.Ranges))}
	chunk.Logged = wire.LogMark{Writer: tg.Owner.Incarnation, Position: tg.Log.Durable()}

	quick, cancel := context.WithTimeout(charge.To(ctx, &charge.Account{Reserve: func(int64) error { return errLeftOut }}), maxKeyedTime)
	defer cancel()
	reply := keyedReplies.Get().(*keyedReply)
	defer reply.release()
	var err error
	if reply.program, err = filter.Compile(quick, request.Filter.AfterBounds()); err != nil {
		peer.SendLast(chunk.Pieces()...)
		return nil
	}
	var answered, seen, seenBytes int
	wanted, take := request.Filter.Bounds(), reply.take
	for i := 0; i < len(chunk.Rows) && !reply.broken && reply.cells.Size() < maxKeyedReplyBytes && quick.Err() == nil; i++ {
		from := reply.cells.Len()
		if files, ok := rows.Read(quick, i, wanted, take); ok {
			chunk.Rows[i] = wire.KeyedRow{Answered: true, From: from, To: reply.cells.Len(), Seen: reply.seen, Files: files}
			answered, seen, seenBytes = answered+1, seen+reply.seen, seenBytes+reply.seenBytes
		}
	}
	account.Spend(int64(answered), int64(seenBytes))
	if answered > 0 && reply.cells.Len() > 0 {
		encoded := reply.cells.EncodeUpTo(peer.Buffer(reply.cells.Size())[:0], block.Raw, block.Newest)
		chunk.Parts = []wire.Part{{Block: encoded, To: reply.cells.Len()}}
	}
	if err := rows.Confirm(ctx, seen); err != nil {
		return err
	}
	peer.SendLast(chunk.Pieces()...)
	return nil
}

func (r *keyedReply) release() {
	if r.cells.Size() <= 2*maxKeyedReplyBytes {
		r.cells.Reset()
		r.program, r.broken = nil, false
		keyedReplies.Put(r)
	}
}

// take adds what the filter leaves of a row. After an error it may have added some.
func (r *keyedReply) take(row block.Cursor) (bytes int, err error) {
	r.seen, r.seenBytes = 0, 0
	for err == nil {
		var span block.Span
		if span, err = row.Next(); err == nil {
			err = r.add(span)
		}
	}
	if r.broken = r.broken || r.program.End(&r.cells) != nil; r.broken {
		return 0, errLeftOut
	} else if err != io.EOF { // A wrapped EOF is a failure, not the end.
		return 0, err
	}
	return r.seenBytes, nil
}

func (r *keyedReply) add(s block.Span) error {
	if err := s.Block.Load(); err != nil {
		return err
	}
	for i := s.From; i < s.To; i++ {
		if r.seenBytes += s.Block.CellSize(i); r.seenBytes > maxKeyedRowBytes {
			return errLeftOut
		}
	}
	r.seen += s.To - s.From
	err := r.program.Feed(s, &r.cells)
	r.broken = err != nil
	return err
}
