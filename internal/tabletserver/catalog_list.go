package tabletserver

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// One catalog.List returns about this much, having looked at no more than so many rows and bytes.
// A page that outlasts its call is asked for again, and so never comes.
const (
	listBytes     = 2 << 20
	listRows      = 50_000
	listSeenBytes = 8 << 20
	listRests     = time.Second // For which a list that is bulk work may be held back.
	// rowsPerStint take a few hundred microseconds to read.
	rowsPerStint = 32
)

func (s *server) list(ctx context.Context, request *catalog.ListRequest) (*catalog.ListReply, error) {
	p := &page{scheduler: s.Scheduler, task: s.Scheduler.Begin(ctx), skip: request.Skip}
	if len(request.Whole) > 0 {
		return s.listWhole(ctx, request.Whole, p)
	}
	reply := new(catalog.ListReply)
	return reply, s.walk(ctx, &wire.LocateRequest{Table: request.Table, Key: request.Range.Start},
		func(head *catalog.Head, stored []byte) bool {
			reply.Stored, reply.End = p.add(reply.Stored, head, stored), head.Range.End
			return keys.CompareEnds(reply.End, request.Range.End) < 0 && p.hasRoom()
		}, func() {})
}

// page counts what one catalog.List has done.
type page struct {
	scheduler *workclass.Scheduler
	task      workclass.Task
	skip      catalog.Skip

	size, rows, seen int
	rested           time.Duration
}

// add appends a row, unless it is to be skipped.
func (p *page) add(to [][]byte, head *catalog.Head, stored []byte) [][]byte {
	p.seen += len(stored)
	p.rows++
	if !p.skip.Has(head) {
		if p.skip.Bodies {
			stored = catalog.WithoutContents(stored)
		}
		to, p.size = append(to, slices.Clone(stored)), p.size+len(stored)
	}
	if p.skip.Bulk {
		p.rested += p.task.Yield()
	} else if p.rows%rowsPerStint == 0 {
		p.scheduler.GiveWay()
	}
	return to
}

func (p *page) hasRoom() bool {
	return p.size < listBytes && p.rows < listRows && p.seen < listSeenBytes && p.rested < listRests
}

// listWhole answers for each table whose rows it sees cover all keys. It says nothing of the others, nor of those after a failure.
func (s *server) listWhole(ctx context.Context, tables []catalog.TableVersion, p *page) (*catalog.ListReply, error) {
	if len(tables) > catalog.MaxWhole {
		return nil, errs.New(errs.Invalid, "malformed list: it asks for over %d tables", catalog.MaxWhole)
	}
	in, err := s.incarnation()
	if err != nil {
		return nil, err
	}
	snapshot, err := in.groups[ids.CatalogGroup].Snapshot(ids.Catalog, wire.CatalogKey(tables[0].ID, nil), false)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	versions := make(map[ids.Table]uint64, len(tables))
	var wanted []keys.Range
	for _, table := range tables {
		if rows := keys.Prefix(wire.CatalogKey(table.ID, nil)); snapshot.Tablet.Covers(rows) {
			versions[table.ID], wanted = table.Version, append(wanted, rows)
		}
	}
	reply := new(catalog.ListReply)
	cells := snapshot.Scan(ctx, keys.NewSet(wanted...), tablet.ScanOptions{})
	defer cells.Close()
	var table catalog.WholeTable
	var next []byte // Where its next row must begin.
	var unbroken bool
	for c, err := range block.Cells(cells) {
		if err != nil {
			break
		}
		head, err := catalog.Decode[catalog.Head](c.Value)
		if err != nil {
			break
		}
		if head.Table != table.ID {
			table, next, unbroken = catalog.WholeTable{ID: head.Table}, nil, true
			p.skip.Schema = versions[head.Table]
		}
		unbroken = unbroken && bytes.Equal(head.Range.Start, next)
		table.Stored, next = p.add(table.Stored, &head, c.Value), head.Range.End
		if unbroken && len(next) == 0 {
			reply.Whole = append(reply.Whole, table)
		}
		if !p.hasRoom() {
			break
		}
	}
	return reply, snapshot.Confirm(ctx)
}
