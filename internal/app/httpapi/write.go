package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
)

// maxWriteWait bounds a write's wait for room, and again that for its tablets.
const maxWriteWait = 30 * time.Second

// writeTypes are none that a page of another origin may send without asking first.
var writeTypes = []string{jsonLinesType, "application/jsonl", "application/json"}

func (a *api) beginWrite(w http.ResponseWriter, r *http.Request) error {
	deputy, err := a.deputy(r, access.Write)
	if err != nil {
		return err
	}
	c, table := newCall(a.life), r.PathValue("table")
	stop := context.AfterFunc(r.Context(), func() { c.cancel(nil) })
	rows, err := a.receive(c, w, r, deputy)
	if stop(); err != nil {
		c.end()
		return err
	}
	talk := a.converse(c, func(callerWaits waitCheck) (any, error) {
		err := rows.write(c.ctx, deputy, table, callerWaits)
		c.ticket.Leave(err == nil)
		return map[string]int{"rows": len(rows.entries), "cells": rows.cells.Len()}, err
	})
	return talk.respond(w, r)
}

func (a *api) receive(c *call, w http.ResponseWriter, r *http.Request, deputy *client.Client) (*batch, error) {
	p := a.parseParams(r.URL.RawQuery)
	rows := &batch{escaped: p.flag("escaped"), literal: p.flag("literal"), cutoff: a.clock.Cutoff}
	if rows.escaped && rows.literal {
		p.fail("give either escaped or literal")
	}
	if !slices.Contains(writeTypes, mediaType(r)) {
		p.fail("send a line of JSON for each row, with the Content-Type %s", jsonLinesType)
	}
	if err := p.done(); err != nil {
		return nil, err
	}
	if err := a.enter(c, r, deputy, access.Write, maxWriteWait); err != nil {
		return nil, err
	}
	if err := a.writes.take(c, access.CallerOf(r.Context())); err != nil {
		return nil, err
	}
	body, err := a.bodies.read(c, w, r, maxBodyBytes)
	if err != nil {
		return nil, err
	}
	if err := c.ticket.Work(c.ctx, maxWriteWait); err != nil {
		return nil, err
	}
	defer c.ticket.Pause()
	return rows, rows.parse(body)
}

// write sends the rows, as the Bigtable gateway would.
func (b *batch) write(ctx context.Context, deputy *client.Client, table string, callerWaits waitCheck) error {
	ctx, cancel := context.WithTimeout(ctx, maxWriteWait)
	defer cancel()
	if err := deputy.CheckDefinition(ctx, table, b.checkAges); err != nil {
		return err
	}
	asked := time.Now()
	if err := callerWaits(ctx, false); err != nil {
		return err
	}
	ctx = client.WithCaller(ctx, client.Caller{
		Asked: asked, Lone: true, Patient: true,
		Waits:         func(ctx context.Context) error { return callerWaits(ctx, false) },
		WaitsUrgently: func(ctx context.Context) error { return callerWaits(ctx, true) },
	})
	return b.outcome(deputy.Table(table).WriteWith(ctx, &b.cells, b.entries, client.WriteOptions{Forwarded: true, Patient: true}))
}

// checkAges refuses a cell that has expired already, and so would be acknowledged and never read.
// No clock can tell that: after an outage or a leap of the clocks, expiry lags behind them.
func (b *batch) checkAges(table *schema.Table) error {
	cutoffs, end := table.Families.Cutoffs(b.cutoff), 0
	for row, cells := range b.entries {
		for i := end; i < end+cells; i++ {
			at, family := b.cells.Timestamp(i), b.cells.Family(i)
			if cutoff, known := cutoffs[string(family)]; known && at != cell.ServerTime && at < cutoff {
				return invalid("nothing was written, because of line %d: under the age limit of family %s, a cell of %s could never be read",
					b.lines[row], family, time.UnixMicro(at).UTC().Format(time.RFC3339))
			}
		}
		end += cells
	}
	return nil
}

// failedLines is the error of a write that was tried. The other lines have been written. It has the
// kind of the most doubtful failure: an unknown outcome, or else a refusal that may pass.
type failedLines struct {
	worst error
	lines []problem
	of    int
}

func (f *failedLines) Unwrap() error { return f.worst }

func (f *failedLines) Error() string {
	return fmt.Sprintf("%d of %d rows failed, and any others were written: %v", len(f.lines), f.of, f.worst)
}

// outcome is given nil, or a slot for each row.
func (b *batch) outcome(failures []error) error {
	const explained = 100 // Further lines have only their codes.
	doubt := func(err error) int {
		return slices.Index([]bool{errs.KindOf(err).Final(), errs.KindOf(err).Retryable(), true}, true)
	}
	failed := &failedLines{of: len(b.entries)}
	for i, err := range failures {
		if err == nil {
			continue
		}
		if failed.worst == nil || doubt(err) > doubt(failed.worst) {
			failed.worst = err
		}
		line := problem{Line: b.lines[i], Code: verdictOf(err).code}
		if len(failed.lines) < explained {
			line.Error = err.Error()
		}
		failed.lines = append(failed.lines, line)
	}
	if failed.worst == nil {
		return nil
	}
	return failed
}
