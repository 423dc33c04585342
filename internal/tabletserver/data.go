package tabletserver

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/late/once"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/tabletserver/scanreply"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/rowlock"
	"github.com/terntables/tern/internal/tabletserver/update"
)

// maxReads bounds the reads under way, each of which holds a snapshot and a MiB or
// two, beside what it is charged for. Updates of single rows have as many again, since they queue for row locks.
const maxReads = 2 * files.MaxWaitingCalls

// superviseAfter is how long a call that reads may run before its caller is watched. Nearly
// all have ended by then, and cost only a timer.
const superviseAfter = 100 * time.Millisecond

func (s *server) handleData(calls *rpc.Server) {
	wire.Write.Handle(calls, once.Handler(s.names, s.meteredWrite))
	wire.CheckAndMutate.Handle(calls, once.Handler(s.names, s.checkAndMutate))
	wire.Modify.Handle(calls, once.Handler(s.names, s.modify))
	wire.PutIfAbsent.Handle(calls, once.Handler(s.names, s.putIfAbsent))
	wire.Read.Handle(calls, s.read)
	wire.Reduce.HandleWithPeer(calls, s.reduce)
	wire.Forward.Handle(calls, s.gone.forward)
	wire.Unflushed.Handle(calls, s.unflushed)
	wire.ReadBackup.Handle(calls, s.readBackup)
	calls.Limit(maxBackupReads, "reads of backups", string(wire.ReadBackup))
	calls.Limit(maxReads, "reads", string(wire.Read), string(wire.Reduce))
	updates := []string{string(wire.CheckAndMutate), string(wire.Modify), string(wire.PutIfAbsent)}
	calls.Limit(maxReads, "updates", updates...)
	calls.Admit(s.Gate, admit.Read, string(wire.Read), string(wire.Reduce))
	calls.Admit(s.Gate, admit.Write, append(updates, string(wire.Write))...)
	calls.Charge(append(updates, string(wire.Read), string(wire.Reduce), string(wire.ReadBackup), string(wire.Write))...)
	calls.Supervise(superviseAfter, append(updates, string(wire.Read), string(wire.Reduce), string(wire.ReadBackup))...)
}

// dataGroup keeps clients out of the catalog.
func (s *server) dataGroup(table ids.Table) (*tabletgroup.Group, error) {
	if table == ids.Catalog {
		return nil, errs.New(errs.Invalid, "the catalog is not for clients to read or write")
	}
	in, err := s.incarnation()
	if err != nil {
		return nil, err
	}
	return in.groups[ids.DataGroup], nil
}

func (s *server) write(ctx context.Context, request *wire.WriteRequest) (*wire.WriteReply, error) {
	tg, err := s.dataGroup(request.Table)
	if err != nil {
		return nil, err
	}
	received, err := s.late.Receive(ctx, request.Validity)
	if err != nil {
		return nil, err
	}
	defer received()
	return tg.Write(s.files.WithBucketLimit(ctx), request)
}

func (s *server) checkAndMutate(ctx context.Context, request *wire.CheckAndMutateRequest) (*wire.CheckAndMutateReply, error) {
	predicate, err := compilePredicate(ctx, request.Predicate)
	if err != nil {
		return nil, err
	}
	defer predicate.stop()
	if n := max(len(request.Then), len(request.Else)); n == 0 || n > cell.MaxMutations {
		return nil, errs.New(errs.Invalid, "a conditional write needs 1 to %d mutations, and has %d", cell.MaxMutations, n)
	}
	ctx, reply := s.files.WithBucketLimit(ctx), new(wire.CheckAndMutateReply)
	fingerprint := fingerprintOf(request.Predicate, request.Then, request.Else)
	return reply, s.updateRow(ctx, request.Table, request.Row, request.Validity, fingerprint, &reply.Logged, func(row meteredRow) (_ []cell.Cell, err error) {
		for _, branch := range [][]cell.Cell{request.Then, request.Else} {
			for i := range branch {
				branch[i].Row = request.Row
				if err := row.Families().Check(&branch[i]); err != nil {
					return nil, err
				}
			}
		}
		if request.Milliseconds {
			row.WriteInMilliseconds()
		}
		if request.Version != 0 {
			if row.TableVersion() > request.Version {
				return nil, errs.New(errs.Precondition, "the table was changed meanwhile: look at it again")
			}
			return request.Then, nil
		}
		cells := row.Cells(ctx, request.Predicate.Bounds())
		defer cells.Close()
		if reply.Matched, err = predicate.matches(cells, maxPredicateTime); reply.Matched {
			return request.Then, err
		}
		return request.Else, err
	})
}

func (s *server) modify(ctx context.Context, request *wire.ModifyRequest) (*wire.ModifyReply, error) {
	if n := len(request.Steps); n == 0 || n > cell.MaxMutations {
		return nil, errs.New(errs.Invalid, "give 1 to %d increments or appends, not %d", cell.MaxMutations, n)
	}
	ctx, reply := s.files.WithBucketLimit(ctx), new(wire.ModifyReply)
	fingerprint := fingerprintOf(request.Steps)
	err := s.updateRow(ctx, request.Table, request.Row, request.Validity, fingerprint, &reply.Logged, func(row meteredRow) (_ []cell.Cell, err error) {
		cells := row.Sparse(ctx, update.Modified(request.Steps))
		defer cells.Close()
		reply.Cells, err = update.Modify(cells, request.Row, request.Steps, row.Now(), charge.Of(ctx))
		row.Follow(reply.Cells)
		return reply.Cells, err
	})
	for i := range reply.Cells {
		reply.Cells[i].Row = nil // The caller knows it, and it may be long.
	}
	return reply, err
}

func (s *server) putIfAbsent(ctx context.Context, request *wire.PutIfAbsentRequest) (*wire.LogMark, error) {
	wanted, err := update.BoundsOfPuts(request.Puts)
	if err != nil {
		return nil, err
	}
	ctx, logged := s.files.WithBucketLimit(ctx), new(wire.LogMark)
	fingerprint := fingerprintOf(request.Puts)
	return logged, s.updateRow(ctx, request.Table, request.Row, request.Validity, fingerprint, logged, func(row meteredRow) ([]cell.Cell, error) {
		for i := range request.Puts {
			request.Puts[i].Row = request.Row
			if err := row.Families().Check(&request.Puts[i]); err != nil {
				return nil, err
			}
		}
		cells := row.Sparse(ctx, wanted)
		defer cells.Close()
		return update.Absent(cells, request.Puts)
	})
}

func fingerprintOf(parts ...any) rowlock.Fingerprint {
	return func() uint64 { return xxhash.Sum64(codec.Marshal(parts)) }
}

// updateRow writes what decide makes of a row, with no other write in between. It sets logged to its place in the log.
func (s *server) updateRow(
	ctx context.Context, table ids.Table, key []byte, validity *late.Validity, fingerprint rowlock.Fingerprint,
	logged *wire.LogMark, decide func(meteredRow) ([]cell.Cell, error),
) error {
	if err := schema.CheckRowKey(key); err != nil {
		return err
	}
	tg, err := s.dataGroup(table)
	if err != nil {
		return err
	}
	account := s.quotas.Account(ctx)
	if _, err := account.Admit(0, 0); err != nil {
		return err
	}
	received, err := s.late.Receive(ctx, validity)
	if err != nil {
		return err
	}
	defer received()
	tx, end, err := tg.Update(ctx, table, key, validity, fingerprint)
	slowlog.Of(ctx).Spent("row lock")
	if err != nil {
		return err
	}
	defer end()
	row, err := tx.Row(key)
	if errs.KindOf(err).Final() { // It rests on the table's definition, which a fenced server may not know.
		return cmp.Or(tx.Commit(ctx, nil), err)
	} else if err != nil {
		return err
	}
	var read int64
	cells, refusal := decide(meteredRow{row, &read})
	account.Spend(1, int64(len(key))+read+sizeOf(cells))
	slowlog.Of(ctx).Spent("scan")
	if refusal == nil {
		err = tx.Commit(ctx, cells)
		*logged = tx.Logged()
		return err
	}
	if !errs.KindOf(refusal).Final() {
		if refusal = row.Unreadable(refusal); !errs.KindOf(refusal).Final() {
			return refusal
		}
	}
	// A refusal tells something about the row, and so must be as sure as a read.
	if err := tx.Commit(ctx, nil); err != nil {
		return err
	}
	return refusal
}

// A pulse is an empty message, which shows that a call is being worked on.
var readPulse, reducePulse = new(wire.Chunk).Pieces(), [][]byte{codec.Marshal(wire.ReduceReply{})}

func (s *server) read(ctx context.Context, request *wire.ReadRequest, peer *rpc.Peer) error {
	peer.IfSlow(readPulse...)
	tg, err := s.dataGroup(request.Table)
	if err != nil {
		return err
	}
	if err := checkRead(request); err != nil {
		return err
	}
	account := s.quotas.Account(ctx)
	if _, err := account.Admit(0, 0); err != nil {
		return err
	}
	if request.ByKey {
		return readByKey(ctx, tg, account, request, peer)
	}
	program, err := compileLimited(ctx, request.Filter.AfterBounds(), filterGrace)
	if err != nil {
		return err
	}
	defer program.stop()
	reach, err := tg.Reach(ctx, request.Table, request.Ranges, request.Reverse)
	if err != nil {
		return err
	}
	if !reach.Equal(keys.Range{}) {
		request.Ranges = request.Ranges.Intersect(reach)
	}
	first := request.Ranges[0].Start
	if request.Reverse {
		first = request.Ranges[len(request.Ranges)-1].End
	}
	snapshot, err := tg.Snapshot(request.Table, first, request.Reverse)
	if err != nil && tg.AwaitReplay(ctx, request.Table, first, request.Reverse) {
		snapshot, err = tg.Snapshot(request.Table, first, request.Reverse)
	}
	if err != nil {
		return err
	}
	defer snapshot.Close()
	logged := wire.LogMark{Writer: tg.Owner.Incarnation, Position: tg.Log.Durable()}
	options := tablet.ScanOptions{Reverse: request.Reverse, Once: request.Once, Wanted: request.Filter.Bounds(), Patience: scanreply.Patience()}
	if program == nil { // A filter may need any number of rows to pass a few.
		options.Rows = int(min(request.Limit, block.MaxCells))
	}
	options.Patience.Pulse = func() { _ = peer.Send(readPulse...) } // If the caller has gone, the answer fails too.
	cells := snapshot.Scan(files.WithSharedCalls(s.files.WithBucketLimit(ctx)), request.Ranges, options)
	defer cells.Close()
	var metered *meteredCursor
	if account.Limited() {
		metered = &meteredCursor{Cursor: cells, account: account, snapshot: snapshot}
		cells = metered
		defer metered.spend()
	}
	scratch := peer.Buffer(scanreply.ScratchBytes)
	trace := slowlog.Of(ctx)
	defer trace.Spent("scan")
	var watched *longScan
	defer func() { s.longScans.forget(watched) }()
	return program.stream(cells, request, snapshot.Tablet.Intersect(reach), scratch, func(chunk *wire.Chunk) error {
		if err := snapshot.Confirm(ctx); err != nil {
			return err
		}
		if chunk.Logged = logged; !chunk.Last {
			if watched == nil {
				snapshot.LastScanBegun()
				watched = s.longScans.watch(&longScan{snapshot, peer, string(wire.CatalogKey(request.Table, snapshot.Tablet.Start))})
			}
			err := peer.Send(chunk.Pieces()...)
			trace.Spent("send")
			return err
		}
		if metered != nil {
			metered.stats = chunk.Stats
		}
		snapshot.CountRead(chunk.Stats.CellsSeen)
		chunk.Stats.Files = int(snapshot.Stats.Sections.Load())
		peer.SendLast(chunk.Pieces()...)
		return nil
	})
}

func checkRead(request *wire.ReadRequest) error {
	if len(request.Ranges) == 0 || request.Limit < 0 {
		return errs.New(errs.Invalid, "malformed read: it has no ranges, or a negative limit")
	}
	var previous keys.Range
	for i, r := range request.Ranges {
		if r.Empty() || i > 0 && (len(previous.End) == 0 || bytes.Compare(r.Start, previous.End) < 0) {
			return errs.New(errs.Invalid, "malformed read: range %v is empty, inverted or out of order", r)
		}
		previous = r
	}
	return nil
}

func (s *server) unflushed(_ context.Context, request *wire.UnflushedRequest) (*[]wire.Location, error) {
	in, err := s.incarnation()
	if err != nil {
		return nil, err
	}
	tablets, err := in.groups[ids.DataGroup].Unflushed(request)
	return &tablets, err
}
