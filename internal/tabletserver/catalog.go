package tabletserver

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

// bulkLookUp is how many tablets a look-up must ask for to be answered from incarnation.locations.
const bulkLookUp = 100

func (s *server) handleCatalog(calls *rpc.Server) {
	s.locating = make(chan struct{}, workclass.Cores())
	wire.Locate.Handle(calls, s.locate)
	s.reserved.turn = make(chan struct{}, 1)
	wire.ClusterTime.Handle(calls, s.clusterTime)
	wire.LastDrop.Handle(calls, s.lastDrop)
	wire.ReserveTimestamps.Handle(calls, s.reserveTimestamps)
	catalog.List.Handle(calls, s.list)
	catalog.Get.Handle(calls, s.getRows)
	catalog.Swap.Handle(calls, s.swap)
}

// locate lets one look-up run for each core. While tablets are away, clients keep asking
// for them; and with thousands ready to run, each step of the swaps that bring the tablets
// back would wait behind them all.
func (s *server) locate(ctx context.Context, request *wire.LocateRequest) (*wire.LocateReply, error) {
	if request.Ahead < 0 {
		return nil, errs.New(errs.Invalid, "malformed look-up: it asks for %d more tablets", request.Ahead)
	}
	s.Scheduler.NoteWork()
	select {
	case s.locating <- struct{}{}:
	case <-ctx.Done():
		return nil, errs.New(errs.Busy, "too many look-ups are waiting: %w", ctx.Err())
	}
	makeWay := sync.OnceFunc(func() { <-s.locating })
	defer makeWay()
	if request.Hints && !request.Before && (request.Ahead >= bulkLookUp || len(request.Stretches) > 0) {
		return s.locateInBulk(ctx, request, makeWay)
	}
	reply := new(wire.LocateReply)
	return reply, s.walk(ctx, request, func(head *catalog.Head, _ []byte) bool {
		reply.Tablets = append(reply.Tablets, head.Location)
		return len(reply.Tablets) <= request.Ahead && len(reply.Tablets) < wire.MaxLocations && keys.CompareEnds(head.Range.End, request.End) < 0
	}, makeWay)
}

func (s *server) locateInBulk(ctx context.Context, request *wire.LocateRequest, makeWay func()) (*wire.LocateReply, error) {
	in, err := s.incarnation()
	if err != nil {
		return nil, err
	}
	snapshot, err := in.groups[ids.CatalogGroup].Snapshot(ids.Catalog, request.CatalogKey(), false)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	read := func(key, end []byte) (heads []catalog.Head, err error) {
		err = s.walk(ctx, &wire.LocateRequest{Table: request.Table, Key: key}, func(head *catalog.Head, _ []byte) bool {
			heads = append(heads, *head)
			return len(heads) < wire.MaxLocations && keys.CompareEnds(head.Range.End, end) < 0
		}, makeWay)
		return heads, err
	}
	within, end := tableKeys(snapshot.Tablet, request.Table), request.End // The cache may still have rows from beyond a new cut in the catalog.
	if keys.CompareEnds(within.End, end) < 0 {
		end = within.End
	}
	wanted := min(request.Ahead, wire.MaxLocations-1) + 1
	room := wire.BorrowHints()
	defer room.GiveBack()
	*room = slices.Grow(*room, wanted)
	found, arrival := *room, snapshot.Arrival()
	for key := request.Key; len(found) < wanted; {
		had := len(found)
		if found, err = in.locations.Append(found, request.Table, key, wanted-had, arrival, read); err != nil {
			return nil, err
		} else if had > 0 && !bytes.Equal(found[had].Range.Start, key) { // Two tablets have been merged meanwhile.
			found = found[:had]
			break
		}
		if last := slices.IndexFunc(found[had:], func(l wire.Location) bool { return keys.CompareEnds(l.Range.End, end) >= 0 }); last >= 0 {
			found = found[:had+last+1]
			break
		}
		key = found[len(found)-1].Range.End
	}
	makeWay()
	reply := new(wire.LocateReply)
	reply.Hints, _ = found.MarshalBinary() // It cannot fail.
	reply.Tenures, reply.Addrs = in.locations.Tenures(request.Table, within, arrival, request.Stretches)
	return reply, snapshot.Confirm(ctx)
}

// tableKeys returns those of a table whose rows are in a tablet of the catalog, which must have some.
func tableKeys(ofCatalog keys.Range, table ids.Table) (within keys.Range) {
	if t, cut := wire.SplitCatalogKey(ofCatalog.Start); t == table {
		within.Start = cut
	}
	if t, cut := wire.SplitCatalogKey(ofCatalog.End); t == table {
		within.End = cut
	}
	return within
}

// walk visits the row of the tablet that a request asks for, and then those that
// follow in the same catalog tablet, while visit wants more. It calls walked when all
// that is left is a wait for the storage nodes.
func (s *server) walk(ctx context.Context, from *wire.LocateRequest, visit func(*catalog.Head, []byte) bool, walked func()) error {
	in, err := s.incarnation()
	if err != nil {
		return err
	}
	key := from.CatalogKey()
	snapshot, err := in.groups[ids.CatalogGroup].Snapshot(ids.Catalog, key, from.Before)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if !from.Before {
		key = keys.After(key)
	}

	var last *catalog.Head
	// scan visits the rows in a range or, in reverse, only the last of them.
	scan := func(rows keys.Range, reverse bool) (more bool, _ error) {
		cells := snapshot.Scan(ctx, keys.NewSet(rows), tablet.ScanOptions{Reverse: reverse})
		defer cells.Close()
		for c, err := range block.Cells(cells) {
			if err != nil {
				return false, err
			}
			head, err := catalog.Decode[catalog.Head](c.Value)
			if err != nil {
				return false, err
			}
			if last != nil && !bytes.Equal(head.Range.Start, last.Range.End) ||
				last == nil && !from.Before && !head.Range.Contains(from.Key) {
				return false, errs.New(errs.Corrupt, "the catalog has a gap or an overlap near %v of table %d", head.Range, from.Table)
			}
			if last, more = &head, visit(&head, c.Value); !more || reverse {
				break
			}
		}
		return more, nil
	}
	// The catalog is cut only at its rows, so the one that is wanted is in this tablet.
	more, err := scan(keys.Range{Start: wire.CatalogKey(from.Table, nil), End: key}, true)
	if more {
		_, err = scan(keys.Range{Start: key, End: wire.CatalogKey(from.Table+1, nil)}, false)
	}
	if walked(); err == nil {
		err = snapshot.Confirm(ctx)
	}
	if err == nil && last == nil {
		err = errs.New(errs.NotFound, "the table has been dropped")
	}
	return err
}

// swap makes all the changes that can be made in one log record.
func (s *server) swap(ctx context.Context, changes *[]catalog.Change) (*[]catalog.Outcome, error) {
	in, err := s.incarnation()
	if err != nil {
		return nil, err
	}
	var rows [][]byte
	seen := map[string]bool{}
	for _, change := range *changes {
		if err := change.Check(); err != nil {
			return nil, err
		}
		for _, edit := range change.Edits {
			if len(edit.Key) == 0 || seen[string(edit.Key)] {
				return nil, errs.New(errs.Invalid, "malformed catalog change: a key is empty, or edited twice")
			}
			rows, seen[string(edit.Key)] = append(rows, edit.Key), true
		}
	}
	tx := in.groups[ids.CatalogGroup].NewTxn(ids.Catalog)
	defer tx.Close()
	if err := tx.Lock(ctx, rows...); err != nil {
		return nil, err
	}
	creatable, err := s.creatable(ctx, *changes)
	if err != nil {
		return nil, err
	}
	outcomes := make([]catalog.Outcome, len(*changes))
	var cells []cell.Cell
	var edits []catalog.Edit
	for i, change := range *changes {
		var write bool
		if outcomes[i], write, err = judge(ctx, tx, &change); err != nil && !errs.Is(err, errs.NotServing) {
			return nil, err
		}
		if write && change.Creates() && !creatable[change.Table] {
			outcomes[i], write = catalog.Conflict, false
		}
		for j := 0; write && j < len(change.Edits); j++ {
			c := cell.Cell{Row: change.Edits[j].Key, Kind: cell.DeleteRow}
			if stored := change.Edits[j].Stored; stored != nil {
				c.Family, c.Value, c.Kind = []byte(catalog.Family), stored, cell.Put
			}
			cells, edits = append(cells, c), append(edits, change.Edits[j])
		}
	}
	if err = tx.Commit(ctx, cells); err == nil {
		in.locations.Changed(edits)
	} else if !errs.KindOf(err).Refused() {
		in.locations.Doubt()
	}
	return &outcomes, err
}

// creatable returns the tables that are being created, if any change makes a first row.
//
// Such a change expects no row, and that is true again after a merge or a drop. So
// a copy that comes late is told apart only by its table's stage. The caller holds
// the rows, which keeps either from coming between this look and the write.
func (s *server) creatable(ctx context.Context, changes []catalog.Change) (map[ids.Table]bool, error) {
	if !slices.ContainsFunc(changes, func(c catalog.Change) bool { return c.Creates() }) {
		return nil, nil
	}
	records, err := s.recordsOfCreated(ctx, changes)
	if err != nil {
		return nil, err
	}
	held, err := s.Registry.AllHeld(ctx) // The commits that made a table may have been given up.
	creating := map[ids.Table]bool{}
	for _, record := range records {
		creating[record.ID] = record.Stage == registry.Creating || record.Stage == registry.Ready && len(held) > 0
	}
	return creating, err
}

// recordsOfCreated returns at least the records of the tables that get first rows.
func (s *server) recordsOfCreated(ctx context.Context, changes []catalog.Change) (records []registry.Table, _ error) {
	read := map[string]bool{}
	for _, change := range changes {
		if !change.Creates() || read[change.Name] {
			continue
		}
		if change.Name == "" {
			return s.Registry.Tables(ctx)
		}
		read[change.Name] = true
		if record, err := s.Registry.Table(ctx, change.Name); err == nil {
			records = append(records, record)
		} else if !errs.Is(err, errs.NotFound) {
			return nil, err
		}
	}
	return records, nil
}

func judge(ctx context.Context, tx *tabletgroup.Txn, change *catalog.Change) (_ catalog.Outcome, write bool, _ error) {
	first, err := tx.Row(change.Edits[0].Key)
	if err != nil {
		return catalog.Undecided, false, err
	}
	var stored [][]byte
	for _, edit := range change.Edits {
		if !first.Tablet().Contains(edit.Key) {
			break
		}
		row, err := tx.OnlyValue(ctx, edit.Key)
		if err != nil {
			return catalog.Undecided, false, err
		}
		stored = append(stored, row)
	}
	return change.Judge(stored)
}

const (
	// flushCatalogTimeout keeps a frozen server of the catalog from holding up a trim after its tablets have left it.
	// It is for each tablet, since there may be hundreds.
	flushCatalogTimeout = 10 * time.Second
	// stuckFlushTimeout ends the wait for a server that answers, so that the trim's failure is reported.
	stuckFlushTimeout = time.Minute
	// flushCatalogAtOnce is how many are flushed at a time.
	flushCatalogAtOnce = 16
)

// flushEach flushes some tablets of the catalog, and stops at an error. Probes tell a slow flush from a frozen server.
func flushEach(ctx context.Context, roots []wire.Location, flush, probe func(context.Context, wire.Location) error) error {
	return parallel.Try(ctx, flushCatalogAtOnce, roots, func(ctx context.Context, root wire.Location) error {
		ctx, cancel := context.WithTimeout(ctx, stuckFlushTimeout)
		defer cancel()
		outcome := make(chan error, 2)
		go func() { outcome <- flush(ctx, root) }()
		go func() {
			for backoff.Sleep(ctx, flushCatalogTimeout/2) == nil {
				asking, stop := context.WithTimeout(ctx, flushCatalogTimeout/2)
				err := probe(asking, root)
				if stop(); err != nil {
					outcome <- err
					return
				}
			}
		}()
		return <-outcome
	})
}

// flushCatalog is tabletgroup.Config.FlushCatalog.
func (s *server) flushCatalog(ctx context.Context) error {
	return flushEach(ctx, s.catalog.Roots(), s.orderRoot(control.Flush), s.orderRoot(control.Probe))
}

// orderRoot returns a function that gives an order to the owner of a tablet of the catalog.
func (s *server) orderRoot(verb control.Verb) func(context.Context, wire.Location) error {
	return func(ctx context.Context, root wire.Location) error {
		order := control.Order{Verb: verb, Tablets: []wire.Location{root}}
		reply, err := control.Do.Call(ctx, s.Pool, root.Owner.Addr, &control.For[control.Order]{Incarnation: root.Owner.Incarnation, Request: order})
		switch {
		case err != nil:
			return err
		case reply.Error != nil:
			return reply.Error
		case len(reply.Done) == 0:
			return errs.New(errs.NotServing, "%s no longer has that tablet of the catalog", root.Owner.Name)
		}
		return nil
	}
}
