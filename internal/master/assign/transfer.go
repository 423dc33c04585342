package assign

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// MoveTimeout keeps a server that is stuck from holding up all other moves.
const MoveTimeout = 30 * time.Second

// promptPrepare is how soon a server that its peer misses must answer the master, to show that the link is at fault.
const promptPrepare = 100 * time.Millisecond

// Move says where tablets of a table are to go.
type Move struct {
	Table    schema.Table
	To       *servermgr.Member
	Why      string
	Optional bool // As in control.Order.
}

// Transfer takes tablets, which are in key order, from their one owner and gives them to another server.
// If that would pause them for long, they stay. If it fails halfway, they are orphans like any others.
func (a *Assigner) Transfer(ctx context.Context, m Move, rows ...catalog.Row) (err error) {
	if err := anchorFor(a.Files.TableAnchor(ctx), m.Table, outlines(rows)); err != nil {
		return errs.New(errs.Busy, "%w", err)
	}
	to := m.To
	rows = slices.DeleteFunc(slices.Clone(rows), func(row catalog.Row) bool { return !a.inTransit.Try(string(row.Key())) })
	if len(rows) == 0 {
		return errs.New(errs.Busy, "the tablet is already on the move")
	}
	to.Incoming.Add(int64(len(rows)))
	defer func() {
		to.Incoming.Add(-int64(len(rows)))
		a.letGo(outlines(rows))
		if err != nil && !errs.Is(err, errs.Busy) || a.Orphans() > 0 { // They may have been counted on their way.
			a.Reassign()
		}
	}()
	for left := rows; len(left) > 0 && err == nil; {
		left, err = a.handOver(ctx, m, left)
	}
	return err
}

func outlines(rows []catalog.Row) []catalog.Outline {
	all := make([]catalog.Outline, len(rows))
	for i := range rows {
		all[i] = rows[i].Outline()
	}
	return all
}

// handOver moves as many of the tablets as their owner releases at once, and returns the rest.
// Its error is errs.Busy only if no tablet can have been left with no owner.
func (a *Assigner) handOver(ctx context.Context, m Move, rows []catalog.Row) ([]catalog.Row, error) {
	table, to := m.Table, m.To
	left, err := a.orderRelease(ctx, m, rows)
	if len(left) == len(rows) {
		kind := errs.Busy
		if err != nil && !errs.KindOf(err).Refused() {
			kind = errs.Unknown
		}
		return left, errs.New(kind, "%w", errors.Join(fmt.Errorf("%s did not give the tablet up", left[0].Owner.Name), err))
	}
	var stranded []catalog.Row // Their owner could not pass them on.
	if err != nil {
		stranded, err = a.ownerless(ctx, table.ID, rows)
	}
	if err == nil {
		err = a.open(ctx, to, control.OpenRequest{Tables: []schema.Table{table}, Outlines: outlines(stranded)})
	}
	if errs.Is(err, errs.Busy) {
		err = errs.New(errs.Unknown, "%s may not have opened the tablet: %w", to.Name, err)
	}
	if err != nil {
		return left, err
	}
	for _, row := range rows {
		if !slices.ContainsFunc(left, func(stays catalog.Row) bool { return stays.Range.Equal(row.Range) }) {
			a.Log.Info("moved a tablet", "event", "move", "table", table.Name, "keys", row.Range, "from", row.Owner.Name, "to", to.Name, "why", m.Why)
		}
	}
	return left, nil
}

// orderRelease has the owner hand tablets over directly. Only if it twice gets no answer from a server
// that answers the master promptly are they left with no owner, which is a pause that cannot be abandoned.
func (a *Assigner) orderRelease(ctx context.Context, m Move, rows []catalog.Row) (left []catalog.Row, err error) {
	to := wire.Owner{Incarnation: m.To.Incarnation, Name: m.To.Name, Addr: m.To.Addr}
	order := control.Order{Verb: control.Release, Table: m.Table, To: to, Optional: m.Optional, Direct: true}
	for range 2 {
		left, err = a.serverMgr.Order(ctx, rows, order)
		if len(left) < len(rows) || !errs.Is(err, errs.Unreachable) || !a.answersPromptly(ctx, to, rows[0].Location) {
			return left, err
		}
	}
	order.Direct = false
	return a.serverMgr.Order(ctx, rows, order)
}

func (a *Assigner) answersPromptly(ctx context.Context, server wire.Owner, at wire.Location) bool {
	ctx, cancel := context.WithTimeout(ctx, promptPrepare)
	defer cancel()
	return control.CallPrepare(ctx, a.Pool, server, at) == nil
}

// ownerless reads some rows again, and returns those that now have no owner.
func (a *Assigner) ownerless(ctx context.Context, table ids.Table, rows []catalog.Row) ([]catalog.Row, error) {
	now := make([]catalog.Row, len(rows))
	const atOnce = lead.CallsAtOnce / 4 // Every server may be giving tablets away.
	err := parallel.Times(ctx, atOnce, len(rows), func(ctx context.Context, i int) (err error) {
		now[i], err = a.Catalog.RowAt(ctx, table, rows[i].Range.Start)
		return err
	})
	return slices.DeleteFunc(now, func(row catalog.Row) bool { return row.Owner != (wire.Owner{}) }), err
}

// Join merges a tablet with its right neighbour, having brought the two together.
func (a *Assigner) Join(ctx context.Context, table schema.Table, left catalog.Row, why string) (done bool, _ error) {
	right, err := a.Catalog.RowAt(ctx, table.ID, left.Range.End)
	if err != nil || !bytes.Equal(right.Range.Start, left.Range.End) {
		return false, err
	}
	if right.Owner != left.Owner {
		to := a.serverMgr.Find(left.Owner.Incarnation)
		if to == nil {
			return false, nil
		}
		if err := a.Transfer(ctx, Move{Table: table, To: to, Why: "it is to be merged with its left neighbour"}, right); err != nil {
			return false, err
		}
		if right, err = a.Catalog.RowAt(ctx, table.ID, left.Range.End); err != nil || right.Owner != left.Owner ||
			!bytes.Equal(right.Range.Start, left.Range.End) {
			return false, err
		}
	}
	remaining, err := a.serverMgr.Order(ctx, []catalog.Row{left, right}, control.Order{Verb: control.Merge})
	if len(remaining) == 0 {
		a.Log.Info("merged two tablets", "event", "merge", "table", table.Name, "keys", keys.Range{Start: left.Range.Start, End: right.Range.End}, "why", why)
	}
	return len(remaining) == 0, err
}

const (
	// movesAtOnce bounds the tablets on their way from a server that is stopping.
	movesAtOnce = 16
	// These bound the search for its tablets, since the catalog may have been let go.
	listTimeout, listTimeoutPerTable = 2 * time.Second, 50 * time.Microsecond
)

// relieve takes tablets off the servers that are leaving. Those of the catalog
// go last, since the others cannot leave without them.
func (a *Assigner) relieve(ctx context.Context, leaving func(*servermgr.Member) bool) error {
	var staying []ids.Incarnation
	leavers, burdened := map[ids.Incarnation]bool{}, false
	for _, m := range a.serverMgr.All() {
		if leaving(m) {
			leavers[m.Incarnation], burdened = true, burdened || m.Report().Load.Tablets > 0
		} else {
			staying = append(staying, m.Incarnation)
		}
	}
	if !burdened {
		return nil
	}
	for _, group := range []ids.TabletGroup{ids.DataGroup, ids.CatalogGroup} {
		tables, err := a.tablesOf(ctx, group)
		if err != nil {
			return err
		}
		rows, err := a.leaversRows(ctx, tables, staying, leavers)
		if len(rows) > 0 || err != nil {
			a.takeAway(ctx, tables, rows, "its server is leaving")
			return err
		}
	}
	return nil
}

// leaversRows returns those of the tables that can be read, and the failure of any other.
func (a *Assigner) leaversRows(
	ctx context.Context, tables []schema.Table, staying []ids.Incarnation, leavers map[ids.Incarnation]bool,
) (rows []catalog.Outline, failure error) {
	listing, cancel := context.WithTimeout(ctx, listTimeout+listTimeoutPerTable*time.Duration(len(tables)))
	defer cancel()
	for i, l := range a.Catalog.OutlinesOfAll(listing, tables, catalog.Skip{Owners: staying, Bodies: true}) {
		if err := cmp.Or(l.Err, l.Damage); err != nil && !a.Catalog.Dropped(ctx, tables[i], err) {
			failure = err
		}
		rows = append(rows, slices.DeleteFunc(l.Rows, func(row catalog.Outline) bool { return !leavers[row.Owner.Incarnation] })...)
	}
	return rows, failure
}

// takeAway moves tablets, or just has them released if there is nowhere to go.
// It reports whether some move was put off. Tablets that stay where they are will be found again.
func (a *Assigner) takeAway(ctx context.Context, tables []schema.Table, rows []catalog.Outline, why string) bool {
	servers := a.serverMgr.Willing()
	if len(rows) == 0 {
		return false
	}
	if len(servers) == 0 {
		byTable := map[ids.Table][]catalog.Row{}
		for _, row := range rows {
			byTable[row.Table] = append(byTable[row.Table], catalog.Row{Head: row.Head})
		}
		parallel.Each(movesAtOnce, slices.Collect(maps.Values(byTable)), func(_ int, rows []catalog.Row) {
			_, _ = a.serverMgr.Order(ctx, rows, control.Order{Verb: control.Release})
		})
		a.Reassign()
		return false
	}
	byID := make(map[ids.Table]*schema.Table, len(tables))
	for i := range tables {
		byID[tables[i].ID] = &tables[i]
	}
	var moving sync.WaitGroup
	var putOff atomic.Bool
	slots := make(chan struct{}, movesAtOnce)
	workers, shares := deal(servers, rows, len(servers), len(rows), 1)
	for i, worker := range workers {
		for _, row := range shares[i] {
			slots <- struct{}{}
			moving.Go(func() {
				defer func() { <-slots }()
				if worker.Incarnation == row.Owner.Incarnation || !worker.Answering() || worker.Report().Leaving {
					return
				}
				if err := a.Transfer(ctx, Move{Table: *byID[row.Table], To: worker, Why: why}, catalog.Row{Head: row.Head}); errs.Is(err, errs.Busy) {
					putOff.Store(true)
				}
			})
		}
	}
	moving.Wait()
	return putOff.Load()
}
