// Package droplog keeps the record of drops of rows. A drop is recorded before any tablet hears of it, so none can escape erasure.
//
// The leader has all the records in memory. Whatever etcd has of one is true, and only may be older.
package droplog

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// settleTime is far longer than an order can outlast the request that gave it.
const settleTime = time.Minute

// Log is safe for concurrent use.
type Log struct {
	*lead.Term
	limit  int           // See MaxBytes.
	loaded chan struct{} // Closed once entries has what etcd has.
	turn   chan struct{} // Full while somebody writes to etcd for no drop of their own.

	mu      sync.Mutex // Guards the fields below, and the entries.
	entries map[key]*entry
	bytes   int // Of all but the summaries, of which there is at most one for each table or backup.
}

type key struct {
	table ids.Table
	id    ids.Ticket // Zero for the table's summary: see wire.Drop.ID.
}

type entry struct {
	registry.Drop
	size    int
	opened  int  // How often it has come to stand for more dropped rows.
	busy    bool // Somebody is writing it, or carrying it out.
	unsaved bool
}

func (e *entry) key() key { return key{e.Table, e.ID} }

func (e *entry) covers(rows keys.Set) bool {
	own, _ := e.Rows.Unpack() // If they cannot be read, they cover nothing.
	return len(rows.Without(own...)) == 0
}

// Start reads the records in the background. They may take so many bytes.
func Start(term *lead.Term, limit int) *Log {
	l := &Log{Term: term, limit: limit, loaded: make(chan struct{}), turn: make(chan struct{}, 1), entries: map[key]*entry{}}
	l.Go(func() { _ = backoff.Until(l.Ctx, l.load) }) // It fails only once the term has ended.
	return l
}

func (l *Log) load() error {
	records, err := l.Registry.Drops(l.Ctx)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, record := range records {
		if e := l.add(record); e.Ended == 0 {
			e.Ended, e.unsaved = l.now(), true
		}
	}
	close(l.loaded)
	return nil
}

func (l *Log) awaitLoaded(ctx context.Context) error {
	select {
	case <-l.loaded:
		return nil
	case <-ctx.Done():
		return errs.New(errs.Busy, "the record of drops has not been read yet: %w", ctx.Err())
	}
}

func (l *Log) now() int64 { return l.Time.Now().UnixMicro() }

// add needs l.mu.
func (l *Log) add(record registry.Drop) *entry {
	e := &entry{Drop: record}
	if record.ID != 0 { // It counts for what it will take in the end.
		record.Ended, record.Erased, record.Complete = record.Began, record.Began, true
		e.size = record.Size()
	}
	l.entries[e.key()], l.bytes = e, l.bytes+e.size
	return e
}

// save writes an entry that the caller has made busy.
func (l *Log) save(ctx context.Context, e *entry) error {
	l.mu.Lock()
	record := e.Drop
	e.unsaved = false
	l.mu.Unlock()
	err := l.AsLeader.PutDrop(ctx, &record)
	l.mu.Lock()
	defer l.mu.Unlock()
	e.unsaved = e.unsaved || err != nil
	return err
}

func (l *Log) release(e *entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.busy = false
}

// Record has a request to drop rows carried out, once it is on record, and returns the ID of its drop. carryOut reports whether it has left no rows.
// The request belongs to an earlier drop if it names that. If Record fails, carryOut has not been called, unless the error is errs.Unknown.
func (l *Log) Record(ctx context.Context, table *schema.Table, rows keys.Set, ticket, earlier ids.Ticket, carryOut func() bool) (ids.Ticket, error) {
	if err := l.awaitLoaded(ctx); err != nil {
		return 0, err
	}
	record := registry.Drop{Name: table.Name, Drop: wire.Drop{Table: table.ID, ID: ticket, Ticket: ticket, Rows: wire.PackRows(rows), Began: l.now()}}
	record.Recopy = table.Access().Seeding && len(keys.Set{{}}.Without(rows...)) == 0
	if record.Host = slowlog.Of(ctx).Host(); access.CallerOf(ctx).Token != nil {
		record.Token = access.CallerOf(ctx).Token.Name
	}
	if err := l.makeRoom(ctx, record.Size()); err != nil {
		return 0, errs.New(errs.Busy, "making room in the record of drops: %w", err)
	}
	e := l.open(record, rows, earlier)
	defer l.release(e)
	err := l.save(ctx, e)
	complete := err == nil && carryOut()
	l.mu.Lock()
	e.Ended, e.Complete, e.unsaved = l.now(), complete, true
	l.mu.Unlock()
	if err != nil {
		return 0, errs.New(errs.Busy, "recording the drop: %w", err)
	}
	if complete {
		if err := l.save(ctx, e); err != nil { // Tidy tries again, but the next leader would not know that the drop was complete.
			return 0, errs.New(errs.Unknown, "the rows are dropped, but the record does not say so yet: repeat the drop: %s", err.Error())
		}
	}
	return e.ID, nil
}

// open returns a busy entry for a request.
func (l *Log) open(record registry.Drop, rows keys.Set, earlier ids.Ticket) *entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.entries[key{record.Table, cmp.Or(earlier, record.ID)}]
	if e == nil || e.busy || e.Complete || e.Token != record.Token || !bytes.Equal(e.Rows, record.Rows) && (earlier == 0 || !e.covers(rows)) {
		for l.entries[key{record.Table, record.ID}] != nil { // Tickets can go back.
			record.ID++
		}
		e = l.add(record)
	}
	e.Ticket, e.Ended, e.Erased, e.busy = max(e.Ticket, record.Ticket), 0, 0, true
	e.opened++
	return e
}

// List returns the records that pass a test, oldest first.
func (l *Log) List(ctx context.Context, wanted func(*registry.Drop) bool) (found []wire.Drop, _ error) {
	if err := l.awaitLoaded(ctx); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.entries {
		if wanted(&e.Drop) {
			found = append(found, e.Drop.Drop)
		}
	}
	slices.SortFunc(found, func(a, b wire.Drop) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Table, b.Table)) })
	return found, nil
}

// Unerased is a drop that can land no more, and whose bytes may be on the disks.
type Unerased struct {
	registry.Drop
	opened int
}

// Unerased returns them by table.
func (l *Log) Unerased(ctx context.Context) (map[ids.Table][]Unerased, error) {
	if err := l.awaitLoaded(ctx); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	found, now := map[ids.Table][]Unerased{}, l.now()
	for _, e := range l.entries {
		if settled := e.Complete || e.Ended != 0 && Age(e.Ended, now) > settleTime; settled && e.Erased == 0 {
			found[e.Table] = append(found[e.Table], Unerased{e.Drop, e.opened})
		}
	}
	return found, nil
}

// Age is the time between two of the cluster's times. It counts in both directions, so that setting the clocks back delays nothing by much.
func Age(then, now int64) time.Duration { return (time.Duration(now-then) * time.Microsecond).Abs() }

// Erased notes that the bytes of some drops have gone, by an erasure that began at a time, after they were listed. Tidy saves that.
func (l *Log) Erased(drops []Unerased, began int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, d := range drops {
		switch e := l.entries[key{d.Table, d.ID}]; {
		case e == nil || e.Erased != 0:
		case e.opened == d.opened:
			e.Erased, e.unsaved = max(l.now(), e.Ended), true
		case e.ID == 0: // It has taken in later drops.
			e.Began, e.unsaved = began, true
		}
	}
}
