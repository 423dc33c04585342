package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"cloud.google.com/go/bigtable"
	"github.com/terntables/tern"
)

const (
	contestedTablets = 32
	liveRows         = 100
	burstsPerRow     = 25
	// These two keep the search for an order short.
	callersPerRow  = 7
	unknownsPerRow = 4
	stamp          = 1000 // Of every put and addition, so that only the order of writes decides.
)

var (
	verbs     = []verb{get, get, get, get, get, get, put, put, swap, swap, increment, increment, add, add, extend, remove}
	deadlines = []time.Duration{50 * time.Millisecond, time.Second, 15 * time.Second, 15 * time.Second}

	tag, count, sum, tail = []byte("tag"), []byte("count"), []byte("sum"), []byte("tail")
)

func (c *check) contestedName() string { return c.tableName(0) + "-contested" }

func (c *check) createContested(ctx context.Context) bool {
	newest := tern.Rule{MaxVersions: 1}
	schema := tern.Schema{Name: c.contestedName(), Families: []tern.Family{{Name: "a", Rule: newest}, {Name: "b", Rule: newest}, {Name: "s", Aggregate: tern.Sum}}}
	var cuts [][]byte
	for i := 1; i < contestedTablets; i++ {
		cuts = append(cuts, []byte{byte(i * 256 / contestedTablets)})
	}
	// Tables that are there already are another run's.
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := c.native[0].CreateTable(ctx, schema, cuts...)
	c.verdict.judgeError(err)
	return err == nil
}

// contest has callers fight over a row for some seconds, judges it, and goes on to a new one.
func (c *check) contest(ctx, running context.Context) {
	share(liveRows, liveRows, func(int) {
		for running.Err() == nil {
			h := &history{key: number(int64(rand.Uint64()))}
			c.fight(ctx, running, h)
			if !c.verdict.add(h.judge()) {
				c.retired.Lock()
				c.retired.rows = append(c.retired.rows, h)
				c.retired.Unlock()
			}
		}
	})
}

// fight does not wait for answers, so a server that was paused wakes to calls that are newer than its successor's writes.
func (c *check) fight(ctx, running context.Context, h *history) {
	var callers sync.WaitGroup
	defer callers.Wait()
	places := make(chan struct{}, callersPerRow)
	for burst := 0; burst < burstsPerRow && rest(running, rand.N(800*time.Millisecond)); burst++ {
		for range min(3, cap(places)-len(places)) {
			places <- struct{}{}
			callers.Go(func() {
				for range 2 {
					_ = c.try(ctx, h, pick(verbs), pick(deadlines)) // It is on the record.
				}
				<-places
			})
		}
	}
}

// try makes one call and records it, unless it is a read that fails.
func (c *check) try(ctx context.Context, h *history, v verb, deadline time.Duration) error {
	h.mu.Lock()
	op := &call{verb: v, arg: 1 + rand.Int64N(1<<50), expect: max(h.tag, 1), google: rand.IntN(4) == 0}
	if h.unknowns >= unknownsPerRow {
		op.verb = get
	}
	h.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()
	send, counter := c.callNatively, "row calls "
	if op.google {
		send, counter = c.callByGoogle, "row calls by Bigtable "
	}
	op.began = now()
	err := send(ctx, h.key, op)
	op.ended = now()
	if op.verb == get && err != nil {
		c.verdict.judgeRead(c.contestedName(), err)
		return err
	}
	op.fate = c.verdict.fateOf(err)
	c.verdict.count(counter+op.fate.String(), 1)
	h.record(op)
	return err
}

func (c *check) callNatively(ctx context.Context, row []byte, op *call) (err error) {
	table := pick(c.native).Table(c.contestedName())
	tags := []tern.Mutation{tern.Put("a", tag, stamp, number(op.arg)), tern.Put("b", tag, stamp, number(op.arg))}
	switch op.verb {
	case put:
		err = table.Apply(ctx, row, tags...)
	case swap:
		op.swapped, err = table.CheckAndMutate(ctx, row, tern.Chain(tern.Column("a", tag), tern.Value(number(op.expect))), tags, nil)
	case increment:
		op.got.count, err = table.Increment(ctx, row, "a", count, op.arg)
	case add:
		err = table.Apply(ctx, row, tern.Add("s", sum, stamp, op.arg))
	case extend:
		var all []byte
		all, err = table.Append(ctx, row, "b", tail, number(op.arg))
		op.got.tail = string(all)
	case remove:
		err = table.Delete(ctx, row)
	case get:
		var got tern.Row
		if got, err = table.Get(ctx, row); err == nil {
			var cells []column
			for _, cell := range got.Cells {
				cells = append(cells, column{cell.Family + ":" + string(cell.Qualifier), cell.Value})
			}
			op.got, err = stateOf(cells)
		}
	}
	return err
}

func (c *check) callByGoogle(ctx context.Context, key []byte, op *call) error {
	var first, err error
	var got bigtable.Row
	ctx = context.WithValue(ctx, firstError{}, &first)
	table, row, m, rule := pick(c.google).Open(c.contestedName()), string(key), bigtable.NewMutation(), bigtable.NewReadModifyWrite()
	switch op.verb {
	case put, swap:
		m.Set("a", "tag", stamp, number(op.arg))
		m.Set("b", "tag", stamp, number(op.arg))
		if op.verb == swap {
			expected := bigtable.ValueRangeFilter(number(op.expect), number(op.expect+1))
			m = bigtable.NewCondMutation(bigtable.ChainFilters(bigtable.FamilyFilter("a"), bigtable.ColumnFilter("tag"), expected), m, nil)
		}
	case add:
		m.AddIntToCell("s", "sum", stamp, op.arg)
	case remove:
		m.DeleteRow()
	case increment:
		rule.Increment("a", "count", op.arg)
	case extend:
		rule.AppendValue("b", "tail", number(op.arg))
	}
	switch op.verb {
	case get:
		got, err = table.ReadRow(ctx, row)
	case increment, extend:
		got, err = table.ApplyReadModifyWrite(ctx, row, rule)
	case swap:
		err = table.Apply(ctx, row, m, bigtable.GetCondMutationResult(&op.swapped))
	default:
		err = table.Apply(ctx, row, m)
	}
	if err != nil {
		return fromGoogle(cmp.Or(first, err))
	}
	var cells []column
	for _, family := range got {
		for _, cell := range family {
			cells = append(cells, column{cell.Column, cell.Value})
		}
	}
	op.got, err = stateOf(cells)
	return err
}

// auditContested reads every row once more, after all the faults, and judges it again.
func (c *check) auditContested(ctx context.Context) {
	share(32, len(c.retired.rows), func(i int) {
		h := c.retired.rows[i]
		c.insist(ctx, "reading a contested row", errViolation, func(ctx context.Context) error { return c.try(ctx, h, get, patience) })
		c.verdict.add(h.judge())
		c.verdict.count("contested rows", 1)
	})
}

// probe times how long rows all over a table take to accept a write and answer a read, with every retry.
// It also times a sleep, which shows when the checker itself was held up.
func (c *check) probe(ctx, running context.Context) {
	table := c.native[1].Table(c.contestedName())
	share(contestedTablets+1, contestedTablets+1, func(i int) {
		row := []byte{byte(i * 256 / contestedTablets), 'p'}
		for began := now(); rest(running, 100*time.Millisecond); began = now() {
			if i == contestedTablets {
				c.waits.note(ownDelay, began+100*time.Millisecond)
				continue
			}
			ctx, cancel := context.WithTimeout(ctx, patience)
			began = now()
			for table.Put(ctx, row, "a", tag, nil) != nil && rest(ctx, 10*time.Millisecond) {
			}
			c.waits.note("row", began)
			began = now()
			_, err := table.Get(ctx, row)
			c.waits.note("row", began)
			c.verdict.judgeError(err)
			cancel()
		}
	})
}
