package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/terntables/tern"
)

// This file has the writes of which the latest must win. The model of rows lets a write of unknown outcome land at any later time,
// and these do not. A caller puts or deletes a new row of "latest", repeats that until it is acknowledged, and then puts the final
// value. Nobody writes the row again. In "stamped", a bulk writer's puts to one cell must each be a version.
const (
	latestTable  = "latest"
	latestPath   = "projects/p/instances/i/tables/" + latestTable
	stampedTable = "stamped"
	finalCells   = "all:a@1=final "
)

// A finalRow has had its final value acknowledged.
type finalRow struct {
	Row, Via     string
	Began, Ended time.Duration
	Abandoned    []int // The promises that are broken if an earlier attempt lands. Nil if there can have been none.
}

var finals struct {
	sync.Mutex
	rows []finalRow
}

// A sender makes one attempt at a write.
type sender func(o *op, attempt int) error

// overwrite writes one row. If hidden, the sender may repeat a write without saying so.
func overwrite(via string, promises []int, hidden bool, send sender) {
	row := finalRow{Row: fmt.Sprintf("%02x/%d/", rand.IntN(256), serial.Add(1)), Via: via, Began: now()}
	first, final := mutation{Verb: "put", cell: cell{"all", "a", 1, "first"}}, mutation{Verb: "put", cell: cell{"all", "a", 1, "final"}}
	if via != "HTTP" { // It has no deletes.
		first = pick(first, first, mutation{Verb: "row"})
	}
	attempt := 0
	for _, m := range []mutation{first, final} {
		insist("writing "+latestTable+" by "+via, func() error {
			o := &op{Row: row.Row, Via: via, Began: now(), Mutations: []mutation{m}}
			err := send(o, attempt)
			o.Ended, o.Fate, o.Err = now(), fateOf(via, err), text(err)
			record("latest", o)
			if attempt++; m != final && (o.Fate == unknown || hidden) {
				row.Abandoned = promises
			}
			if m != final && o.Fate == unknown {
				count("attempts abandoned before a later write, by "+via, promises...)
			}
			return err
		})
	}
	row.Ended = now()
	finals.Lock()
	defer finals.Unlock()
	finals.rows = append(finals.rows, row)
}

// keepClient gives the table of one client, until an accepted loss makes all clients connect again.
func keepClient() (table func() *tern.Table) {
	i := rand.IntN(len(*clients.Load()))
	return func() *tern.Table { return (*clients.Load())[i].Table(latestTable) }
}

func overwriteByApply(limit func() time.Duration) {
	table := keepClient()
	overwrite("Apply", p(75), false, func(o *op, _ int) error {
		return call("Apply", limit(), func(ctx context.Context) error { return table().Apply(ctx, []byte(o.Row), o.native()...) })
	})
}

func overwriteAtLeastOnce() {
	table := keepClient()
	overwrite("AtLeastOnce", p(3, 20, 75), true, func(o *op, _ int) error {
		ctx, cancel := limited(patience)
		defer cancel()
		var failure error
		writer := table().NewBulkWriter(ctx, tern.BulkOptions{AtLeastOnce: true, OnFailure: func(_ []byte, err error) { failure = err }})
		err := writer.Add([]byte(o.Row), o.native()...)
		_ = writer.Close() // OnFailure has the details.
		return errors.Join(err, failure)
	})
}

// overwriteInBatch sends each attempt beside new rows all over the table, so that a relay can take it.
func overwriteInBatch() {
	table := keepClient()
	overwrite("Write", p(75), false, func(o *op, _ int) error {
		var batch tern.Batch
		batch.Add([]byte(o.Row), o.native()...)
		for i := range 4 {
			batch.Put(fmt.Appendf(nil, "%02x/beside/%d", 64*i+32, rand.IntN(1000)), "all", nil, 1000, nil)
		}
		return call("Write", pick(someLimit(), rand.N(30*time.Millisecond), time.Second), func(ctx context.Context) error {
			return slotsOf(table().Write(ctx, &batch), 5)[0]
		})
	})
}

// overwriteOverHTTP sends each attempt to any server.
func overwriteOverHTTP() {
	overwrite("HTTP", p(75, 89), false, func(o *op, _ int) error {
		return call("HTTP", pick(rand.N(10*time.Millisecond), time.Second, time.Second), func(ctx context.Context) error {
			return anyServer().postPuts(ctx, latestTable, o)[0]
		})
	})
}

func mutateRow(gateway pb.BigtableClient, o *op) error {
	ctx, cancel := limited(time.Second)
	defer cancel()
	_, err := gateway.MutateRow(ctx, &pb.MutateRowRequest{TableName: latestPath, RowKey: []byte(o.Row), Mutations: o.entry().Mutations})
	return fromStatus(err)
}

// overwriteRows uses the native client and HTTP. Bigtable's callers are in the faults that cannot hold a request before it reaches a gateway.
func overwriteRows(running context.Context) {
	together(9, func(i int) {
		for rest(running, 100*time.Millisecond) {
			switch {
			case i < 4:
				overwriteByApply(func() time.Duration { return pick(someLimit(), time.Second) })
			case i < 6:
				overwriteAtLeastOnce()
			case i < 8:
				overwriteInBatch()
			default:
				overwriteOverHTTP()
			}
		}
	})
}

// judge takes what a read found that began after the final value was acknowledged.
func (r finalRow) judge(saw string, at time.Duration) *violation {
	if saw == finalCells {
		return nil
	}
	v := &violation{p(1, 3), at, fmt.Sprintf("%s %s, written by %s from %s to %s, is {%s} and not {%s}", latestTable, r.Row, r.Via, clock(r.Began), clock(r.Ended), saw, finalCells)}
	if r.Abandoned != nil {
		v.promises, v.detail = r.Abandoned, v.detail+": an earlier attempt has landed, or the write is lost"
	}
	return v
}

var auditingLatest sync.Mutex

// auditLatest reads the whole table, and tells of each wrong row once.
func auditLatest() {
	auditingLatest.Lock()
	defer auditingLatest.Unlock()
	insist("scanning "+latestTable, func() error {
		finals.Lock()
		due := slices.Clone(finals.rows)
		finals.Unlock()
		ctx, cancel := limited(patience)
		defer cancel()
		found, err := scan(ctx, anyClient().Table(latestTable), tern.All())
		if blameless("a scan of "+latestTable, err); err != nil {
			return err
		}
		saw, wrong := map[string]string{}, map[string]bool{}
		for _, row := range found {
			saw[row.key] = render(row.cells)
		}
		for _, r := range due {
			if v := r.judge(saw[r.Row], now()); v != nil {
				report(*v)
				count("rows of " + latestTable + " that were wrong, by " + r.Via)
				wrong[r.Row] = true
			}
		}
		count("whole tables read: " + latestTable)
		finals.Lock()
		defer finals.Unlock()
		finals.rows = slices.DeleteFunc(finals.rows, func(r finalRow) bool { return wrong[r.Row] })
		return nil
	})
}

func auditLatestRows(running context.Context) {
	for rest(running, 15*time.Second) {
		auditLatest()
	}
}

// judgeVersions takes a cell, newest first, to which the numbers from 0 up to puts were written in turn.
func judgeVersions(puts int, cells []cell) error {
	for i, c := range cells {
		if c.Value != strconv.Itoa(puts-1-i) {
			return fmt.Errorf("%d of %d versions are there, and number %s is in the place of %d", len(cells), puts, c.Value, puts-1-i)
		}
	}
	if len(cells) != puts {
		return fmt.Errorf("%d of %d versions are there", len(cells), puts)
	}
	return nil
}

// stampInBulk gives a bulk writer puts to the same few cells with the server's time, at least 5 ms apart.
func stampInBulk(running context.Context) {
	const puts = 100
	for rest(running, 200*time.Millisecond) {
		g, began := []string{fmt.Sprintf("%02x/%d", rand.IntN(256), serial.Add(1)), fmt.Sprintf("%02x/%d", rand.IntN(256), serial.Add(1))}, now()
		ctx, cancel := limited(patience)
		writer := anyClient().Table(stampedTable).NewBulkWriter(ctx, tern.BulkOptions{})
		var err error
		for i := range puts {
			for _, row := range g {
				err = errors.Join(err, writer.Add([]byte(row), tern.Put("all", nil, tern.ServerTime, valueOf(strconv.Itoa(i)))))
			}
			time.Sleep(5 * time.Millisecond)
		}
		err = errors.Join(err, writer.Close())
		cancel()
		record("stamped", []any{g, began, text(err)})
		if blameless("a bulk writer of "+stampedTable, err); err != nil {
			continue
		}
		for _, row := range g {
			insist("reading "+stampedTable, func() error {
				ctx, cancel := limited(patience)
				defer cancel()
				got, err := anyClient().Table(stampedTable).Get(ctx, []byte(row))
				if blameless("a read of "+stampedTable, err); err != nil {
					return err
				}
				count("cells that a bulk writer stamped", 36)
				if err := judgeVersions(puts, cellsOf(got)); err != nil {
					report(violation{p(36, 18), now(), fmt.Sprintf("%s %s, written in bulk from %s: %v", stampedTable, row, clock(began), err)})
				}
				return nil
			})
		}
	}
}
