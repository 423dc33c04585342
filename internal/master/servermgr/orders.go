package servermgr

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// Ask calls a server, and stops waiting for it if it loses its lease or is found to be out of reach.
func Ask[Request, Reply any](ctx context.Context, sm *Manager, id ids.Incarnation,
	method rpc.Method[control.For[Request], Reply], request Request,
) (*Reply, error) {
	m := sm.Find(id)
	if m == nil {
		return nil, errs.New(errs.NotServing, "incarnation %d is not running", id)
	}
	way := m.route.Load()
	ctx, cancel := lead.Within(ctx, way.ctx)
	defer cancel()
	call := &control.For[Request]{Incarnation: id, Request: request}
	if way.via != nil && !m.Answering() {
		return control.CallVia(ctx, sm.Pool, way.via.Addr, method, m.Addr, call)
	}
	return method.Call(ctx, sm.Pool, m.Addr, call)
}

// AskAll asks every incarnation that has had a tablet, and has not been sealed. It fails unless they all answer.
func AskAll[Request, Reply any](ctx context.Context, sm *Manager, method rpc.Method[control.For[Request], Reply], request Request,
) (map[ids.Incarnation]*Reply, error) {
	const timeout = 10 * time.Second
	membership, err := sm.ReadMembership(ctx)
	if err != nil {
		return nil, err
	}
	all, err := sm.WithoutUnused(ctx, membership.Unsealed)
	if err != nil {
		return nil, err
	}
	replies, failures := make([]*Reply, len(all)), make([]error, len(all))
	parallel.Each(lead.CallsAtOnce, all, func(i int, id ids.Incarnation) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		replies[i], failures[i] = Ask(ctx, sm, id, method, request)
	})
	byID := map[ids.Incarnation]*Reply{}
	for i, id := range all {
		if byID[id] = replies[i]; failures[i] != nil {
			return nil, fmt.Errorf("incarnation %d: %w", id, failures[i])
		}
	}
	return byID, nil
}

// Order sends an order to the owners of some rows of one table, which are in key
// order, and returns the rows for which it is not known to have been carried out.
// Its error is of the unknown kind if any server may have done more than it said.
func (sm *Manager) Order(ctx context.Context, rows []catalog.Row, order control.Order) (left []catalog.Row, failure error) {
	left, _, failure = sm.order(ctx, rows, order)
	return left, failure
}

// order also reports whether some server has got further, with a tablet or with what one waits for.
func (sm *Manager) order(ctx context.Context, rows []catalog.Row, order control.Order) (left []catalog.Row, advanced bool, failure error) {
	byOwner := map[ids.Incarnation][]int{}
	for i, row := range rows {
		byOwner[row.Owner.Incarnation] = append(byOwner[row.Owner.Incarnation], i)
	}
	if order.Verb == control.Compact {
		defer lead.Busy(ctx)()
	}
	done := make([]bool, len(rows))
	var mu sync.Mutex
	var calls errgroup.Group
	if order.Verb == control.Probe { // It is all sending, and would crowd out this machine's etcd.
		calls.SetLimit(lead.CallsAtOnce)
	}
	for owner, indexes := range byOwner {
		order, own := order, []keys.Range(nil)
		order.Tablets = nil
		for _, i := range indexes {
			order.Tablets, own = append(order.Tablets, rows[i].Location), append(own, order.Rows.Overlapping(rows[i].Range)...)
		}
		order.Rows = keys.NewSet(own...)
		calls.Go(func() error {
			reply, err := sm.send(ctx, owner, order)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				if len(reply.Done) > 0 || reply.Advancing {
					advanced = true
					lead.Progress(ctx)
				}
				for _, i := range reply.Done {
					done[indexes[i]] = true
				}
				if reply.Overtaken {
					err = control.ErrOvertaken
				} else if reply.Error != nil {
					err = reply.Error
				}
			}
			if err != nil && !errs.Is(failure, errs.Unknown) {
				failure = err
			}
			return nil
		})
	}
	_ = calls.Wait() // None of them fails.
	for i, row := range rows {
		if !done[i] {
			left = append(left, row)
		}
	}
	return left, advanced, failure
}

// send gives a drop of rows the terms that its client has asked for.
func (sm *Manager) send(ctx context.Context, owner ids.Incarnation, order control.Order) (*control.OrderReply, error) {
	if order.Verb == control.DropRows {
		terms, end, err := late.PassOn(ctx, func() (*late.ClockSample, error) { return Ask(ctx, sm, owner, control.Elapsed, rpc.None{}) },
			func(ctx context.Context, renewal *late.Validity) error {
				_, err := Ask(ctx, sm, owner, control.Renew, *renewal)
				return err
			})
		if err != nil {
			return nil, errs.New(errs.NotServing, "the order was not sent: %w", err)
		}
		defer end()
		order.Validity = terms
	}
	return Ask(ctx, sm, owner, control.Do, order)
}

// Stopped is the error of a drop of rows whose late.Limit has ended, or was not renewed in time at some server. None of its orders can still land.
type Stopped struct {
	Left       keys.Set // Not dropped, the overtaken keys included.
	Progressed bool     // Some tablet has carried it out.
	Working    bool     // It ended during the work, and not while the master waited to try again.
}

func (*Stopped) Error() string { return "the drop's time is up" }

// OrderAll is OrderSet for one range.
func (sm *Manager) OrderAll(ctx context.Context, table ids.Table, within keys.Range, order control.Order) (keys.Set, error) {
	return sm.OrderSet(ctx, table, keys.Set{within}, order)
}

// OrderSet has an order carried out for every key of a set that is not empty, whatever happens
// to the tablets meanwhile. If it fails, it returns the keys that may be left.
//
// A drop of rows passes over the tablets in which it has been overtaken, and returns their keys with no error.
// The servers judge that, range by range. If one cannot, or refuses, the tablet's highest ticket decides, which cannot rise within an epoch.
// It also passes over those that were altered since its Version, which the servers do check again.
func (sm *Manager) OrderSet(ctx context.Context, table ids.Table, todo keys.Set, order control.Order) (keys.Set, error) {
	order.ByRange = order.Ticket != 0
	var overtaken []keys.Range
	progressed, overdue := false, false
	var attempts lead.Attempts
	stopped := func(working bool) error {
		return &Stopped{Left: keys.NewSet(append(overtaken, todo...)...), Progressed: progressed, Working: working}
	}
	for retry := new(backoff.Backoff); ; {
		var left keys.Set
		var failure error
		for _, order.Rows = range sm.inPortions(table, todo) {
			if late.Stopped(ctx) {
				left = append(left, order.Rows...)
				continue
			}
			rows, err := sm.rowsFor(ctx, table, order)
			if err != nil {
				return todo, err
			}
			rows = slices.DeleteFunc(rows, func(row catalog.Row) bool { return !order.Rows.Overlaps(row.Range) })
			if order.Verb == control.DropRows {
				rows, overtaken = setAsideOvertaken(rows, order, overtaken)
			}
			ordered := len(rows)
			rows, failure = sm.attempt(ctx, rows, order, &attempts)
			progressed, overdue = progressed || len(rows) < ordered, overdue || ranOut(order, failure)
			order.ByRange = order.ByRange && !errors.Is(failure, control.ErrOvertaken)
			// Done twice, it would also drop what was written in between.
			if order.Verb == control.DropRows && errs.Is(failure, errs.Unknown) || errs.KindOf(failure).Final() {
				return todo, failure
			}
			for _, row := range rows {
				left = append(left, order.Rows.Intersect(row.Range)...)
			}
		}
		if todo = keys.NewSet(left...); len(todo) == 0 {
			return keys.NewSet(overtaken...), nil
		}
		if overdue || late.Stopped(ctx) {
			return todo, stopped(true)
		}
		if err := retry.Wait(ctx); err != nil {
			return todo, errors.Join(fmt.Errorf("gave up waiting for the tablets in %v: %w", todo[0], err), failure)
		}
		if late.Stopped(ctx) {
			return todo, stopped(false)
		}
	}
}

// attempt is Order as one of a series. Only a compaction counts as progress while it runs, so only its failures need counting.
func (sm *Manager) attempt(ctx context.Context, rows []catalog.Row, order control.Order, series *lead.Attempts) (left []catalog.Row, failure error) {
	began := time.Now()
	left, advanced, failure := sm.order(ctx, rows, order)
	if order.Verb == control.Compact {
		series.Ended(ctx, began, failure != nil && !advanced)
	}
	return left, failure
}

// ranOut reports whether a server has refused a drop because it was not renewed in time. Only the client can give it longer.
func ranOut(order control.Order, failure error) bool {
	return order.Verb == control.DropRows && late.Overdue(failure)
}

// rowsFor returns the rows of the tablets from the first key of an order to the last. One search serves for thousands of ranges.
func (sm *Manager) rowsFor(ctx context.Context, table ids.Table, order control.Order) ([]catalog.Row, error) {
	rows, err := sm.Catalog.Rows(ctx, table, order.Rows.Hull(), catalog.Skip{Bodies: true})
	if err == nil && order.Verb == control.DropRows {
		// The order names these rows' epochs, so a later master's drop of the same rows will void it.
		// This covers the drops that come without a ticket.
		err = backoff.Insist(ctx, func() error { return sm.AsLeader.Confirm(ctx) })
	}
	return rows, err
}

// inPortions cuts a set so that each part has the rows of few of the catalog's tablets: the master holds those all at once.
func (sm *Manager) inPortions(table ids.Table, todo keys.Set) (portions []keys.Set) {
	for parts := range slices.Chunk(sm.Catalog.Parts(table, todo.Hull()), lead.CallsAtOnce) {
		if portion := todo.Intersect(keys.Set(parts).Hull()); len(portion) > 0 {
			portions = append(portions, portion)
		}
	}
	return portions
}

// setAsideOvertaken returns the rows that a drop may change, and adds its keys in the others to overtaken.
func setAsideOvertaken(rows []catalog.Row, drop control.Order, overtaken []keys.Range) ([]catalog.Row, []keys.Range) {
	allowed := rows[:0]
	for _, row := range rows {
		if row.AlteredSince(drop.Version) || row.Ticket > drop.Ticket && !drop.ByRange {
			overtaken = append(overtaken, drop.Rows.Intersect(row.Range)...)
		} else {
			allowed = append(allowed, row)
		}
	}
	return allowed, overtaken
}
