package client

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/schema"
)

// Options steer all calls through a client or a table that With has returned. The zero value changes nothing.
type Options struct {
	// Instance hides the tables and backups of other Bigtable instances. A request that makes a table or a backup
	// names its instance itself. With an instance, writes are in milliseconds: see wire.WriteRequest.
	Instance schema.Instance
	// TableID has reads and writes refuse a table that was made after the one with this ID.
	// It is for a job of many calls, whose table may be dropped and made again between them.
	TableID ids.Table
	// Follower makes the writes and drops of rows those of a replica's follower.
	Follower schema.Follower
	// Guard is heeded by AlterTable, DropRows and CheckAndMutate.
	// For CheckAndMutate the guard is the only condition: give it no predicate, and the same mutations twice.
	Guard Guard
	// Prompt is for a gateway's calls to the leading master.
	Prompt *Prompt
	// Job makes the writes one job: none gives up on a busy server while others are being acknowledged.
	Job *Job
	// OnlyLocate has a read look up where its ranges begin, and return no row.
	// It is for a benchmark whose thousands of clients must first learn a million tablets each.
	OnlyLocate bool
}

// Job counts the entries that have been acknowledged to some writes. The zero value is ready.
type Job struct{ acknowledged atomic.Int64 }

// With returns a client that shares all of c's state. It has the options that o sets, and c's for the rest.
func (c *Client) With(o Options) *Client {
	had := &c.options
	o.Instance, o.TableID, o.OnlyLocate = cmp.Or(o.Instance, had.Instance), cmp.Or(o.TableID, had.TableID), o.OnlyLocate || had.OnlyLocate
	o.Prompt, o.Job, o.Follower = cmp.Or(o.Prompt, had.Prompt), cmp.Or(o.Job, had.Job), cmp.Or(o.Follower, had.Follower)
	if o.Guard == nil {
		o.Guard = had.Guard
	}
	return &Client{c.shared, o}
}

// With is Client.With for a table.
func (t *Table) With(o Options) *Table { return &Table{t.client.With(o), t.name, t.hidden} }

// Public is set by package tern, whose API has no place for Options. It lets the commands and tests of this module reach them.
var Public struct {
	With  func(clientOrTable any, o Options) any
	Inner func(client any) *Client
}

// Derive is With for a *tern.Client or a *tern.Table.
func Derive[T any](public *T, o Options) *T { return Public.With(public, o).(*T) }

// Trace watches calls and does not steer them, as httptrace.ClientTrace does. Its functions may be nil, and are called from any goroutine.
type Trace struct {
	Retrying     func(error)       // Is told of each failure that a call waits out.
	Acknowledged func(entries int) // Is told each time that a server has acknowledged some of a write's entries.
}

type traceKey struct{}

// WithTrace returns a context whose calls are traced. Where t has no function, that of an earlier trace stays.
func WithTrace(ctx context.Context, t Trace) context.Context {
	had := traceOf(ctx)
	if t.Retrying == nil {
		t.Retrying = had.Retrying
	}
	if t.Acknowledged == nil {
		t.Acknowledged = had.Acknowledged
	}
	return context.WithValue(ctx, traceKey{}, t)
}

func traceOf(ctx context.Context) Trace {
	t, _ := ctx.Value(traceKey{}).(Trace)
	return t
}
