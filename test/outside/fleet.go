package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"cloud.google.com/go/bigtable"
	"github.com/terntables/tern"
)

const (
	readingsPerScan = 400
	batchesAtOnce   = 128
	scansAtOnce     = 256

	// Of every so many batches and scans, one goes through Google's client, and one batch is hasty.
	// Neither is timed: a gateway may be down, and a short deadline is there to be missed.
	oddOneIn       = 53
	googleDeadline = 2 * time.Second
	hastyDeadline  = 100 * time.Millisecond

	readingsAcked = "readings acknowledged"
)

var qualifier = []byte("v")

func (c *check) tableName(t int) string { return fmt.Sprintf("fleet-%d-%d", c.seed, t) }

// deviceAt is the device of a batch's row i. The order is not that of the keys.
func (c *check) deviceAt(g, n, i int) int { return (i*617+n)%batchRows*len(c.ledger.groups) + g }

// write sends each reading once, whatever becomes of it, so that a refused one must stay absent.
func (c *check) write(ctx, running context.Context) {
	batches := sync.Pool{New: func() any { return new(tern.Batch) }}
	pace(running, float64(c.rate)/batchRows, batchesAtOnce, func(i int) {
		g, n := i%len(c.ledger.groups), i/len(c.ledger.groups)
		for int(c.tables.Load()) <= n/c.turn {
			if !rest(running, 10*time.Millisecond) {
				return
			}
		}
		if g == 0 {
			c.round.Store(int64(n))
		}
		var errs []error
		c.ledger.send(g, n)
		if i%oddOneIn == 0 {
			errs = c.writeByGoogle(ctx, g, n)
		} else {
			b := batches.Get().(*tern.Batch)
			errs = c.writeNatively(ctx, b, g, n, i%oddOneIn == 1)
			batches.Put(b)
		}
		fates, tally := map[int]fate{}, [3]int64{}
		for row, err := range errs {
			if f := c.verdict.fateOf(err); f != acked {
				fates[c.deviceAt(g, n, row)] = f
				tally[f]++
			}
		}
		c.verdict.add(c.ledger.settle(g, n, fates))
		c.verdict.count(readingsAcked, int64(batchRows-len(fates)))
		c.verdict.count("readings refused", tally[refused])
		c.verdict.count("readings unknown", tally[unknown])
	})
}

func (c *check) writeNatively(ctx context.Context, b *tern.Batch, g, n int, hasty bool) []error {
	var k [16]byte
	var v [80]byte
	b.Reset()
	for i := range batchRows {
		device := c.deviceAt(g, n, i)
		b.Put(key(k[:0], device, n), "r", qualifier, tern.Timestamp(millis(n)*1000), c.ledger.value(&v, device, n))
	}
	deadline := hastyDeadline
	if !hasty {
		deadline = patience
		defer c.waits.note("batch", now())
	}
	ctx, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()
	err := c.native[0].Table(c.tableName(n/c.turn)).Write(ctx, b)
	if each, ok := errors.AsType[*tern.BatchError](err); ok && len(each.Errors) == batchRows {
		return each.Errors
	} else if err != nil {
		c.verdict.add(broken("wrong-error", "a batch's error has no slot for each write: %v", err))
		return allUnknown()
	}
	return nil
}

func allUnknown() []error {
	errs := make([]error, batchRows)
	for i := range errs {
		errs[i] = tern.ErrUnknown
	}
	return errs
}

// writeByGoogle lets the client retry as it likes, so no failure is sure to be a refusal.
func (c *check) writeByGoogle(ctx context.Context, g, n int) []error {
	keys, mutations := make([]string, batchRows), make([]*bigtable.Mutation, batchRows)
	for i := range batchRows {
		device := c.deviceAt(g, n, i)
		keys[i], mutations[i] = string(key(nil, device, n)), bigtable.NewMutation()
		mutations[i].Set("r", "v", bigtable.Timestamp(millis(n)*1000), c.ledger.value(new([80]byte), device, n))
	}
	ctx, cancel := context.WithTimeout(ctx, googleDeadline)
	defer cancel()
	errs, err := pick(c.google).Open(c.tableName(n/c.turn)).ApplyBulk(ctx, keys, mutations)
	if err != nil {
		c.verdict.judgeError(fromGoogle(err))
		return allUnknown()
	}
	for i, err := range errs {
		if err != nil {
			c.verdict.judgeError(fromGoogle(err))
			errs[i] = tern.ErrUnknown
		}
	}
	if errs == nil {
		c.verdict.count("batches acknowledged by Bigtable", 1)
	}
	return errs
}

// watch scans single devices' last days, up to readings that are yet to be sent. A day may lie in two tables.
func (c *check) watch(ctx, running context.Context) {
	pace(running, float64(c.rate)/readingsPerScan, scansAtOnce, func(i int) {
		rank := math.Pow(float64(c.devices), rand.Float64()) // Close to Zipf's law.
		device := int(mix(uint64(rank)) % uint64(c.devices))
		read, deadline, counter := c.readByGoogle, googleDeadline, "day scans by Bigtable"
		if i%oddOneIn != 0 {
			read, deadline, counter = c.readNatively, patience, "day scans"
			defer c.waits.note("scan", now())
		}
		ctx, cancel := context.WithTimeout(ctx, deadline)
		defer cancel()
		end := min(int(c.round.Load())+3, int(c.tables.Load())*c.turn)
		for n := max(0, end-day); n < end; n = (n/c.turn + 1) * c.turn {
			t := n / c.turn
			s := &scan{ledger: c.ledger, span: span{device, device + 1, n, min(end, (t+1)*c.turn)}, reverse: i%16 == 0, began: now(), cutoff: forever}
			err := read(ctx, c.tableName(t), s)
			c.verdict.count("rows in day scans", s.rows)
			if err != nil {
				if int(c.thinned.Load()) <= t {
					c.verdict.judgeRead(c.tableName(t), err)
				}
				c.verdict.count(counter+" that failed", 1)
				return
			}
		}
		c.verdict.count(counter, 1)
	})
}

func (c *check) readNatively(ctx context.Context, table string, s *scan) error {
	rows := tern.Range(key(nil, s.device, s.n), key(nil, s.device, s.nEnd))
	var options []tern.ReadOption
	if s.deviceEnd > s.device+1 { // An audit, which leaves no key between two spans unread.
		rows, options = tern.Range(deviceKey(s.device), deviceKey(s.deviceEnd)), append(options, tern.Once())
	}
	if s.reverse {
		options = append(options, tern.Reverse())
	}
	for row, err := range c.native[0].Table(table).Scan(ctx, rows, options...) {
		if err != nil {
			return err
		}
		if len(row.Cells) != 1 || row.Cells[0].Family != "r" || string(row.Cells[0].Qualifier) != "v" {
			return broken("garbled-row", "%x has %v", row.Key, row.Cells)
		}
		if err := s.row(row.Key, int64(row.Cells[0].Timestamp), row.Cells[0].Value); err != nil {
			return err
		}
	}
	return s.end()
}

func deviceKey(device int) []byte { return key(nil, device, 0)[:8] }

func (c *check) readByGoogle(ctx context.Context, table string, s *scan) (wrong error) {
	var options []bigtable.ReadOption
	if s.reverse {
		options = append(options, bigtable.ReverseScan())
	}
	rows := bigtable.NewRange(string(key(nil, s.device, s.n)), string(key(nil, s.device, s.nEnd)))
	err := pick(c.google).Open(table).ReadRows(ctx, rows, func(row bigtable.Row) bool {
		if cells := row["r"]; len(row) != 1 || len(cells) != 1 || cells[0].Column != "r:v" {
			wrong = broken("garbled-row", "%v", row)
		} else {
			wrong = s.row([]byte(cells[0].Row), int64(cells[0].Timestamp), cells[0].Value)
		}
		return wrong == nil
	}, options...)
	if wrong != nil || err != nil {
		return errors.Join(wrong, fromGoogle(err))
	}
	return s.end()
}
