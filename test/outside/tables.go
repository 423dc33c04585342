package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern"
)

// No disk holds half an hour of readings. So they go to one table after another. Each rests for a
// whole turn, while faults go on, and is then audited in full and thinned: all but a few devices are
// dropped. Those few must still be there at the end, and the rest must not be back.
const (
	fleetTablets = 48
	auditDevices = 100 // In one scan, and all that a thinned table keeps.
)

func (c *check) createNext(ctx context.Context) bool {
	schema := tern.Schema{Name: c.tableName(int(c.tables.Load())), Families: []tern.Family{{Name: "r", Rule: tern.Rule{MaxAge: c.age}}}}
	var cuts [][]byte
	for i := 1; i < fleetTablets; i++ {
		cuts = append(cuts, deviceKey(i*c.devices/fleetTablets))
	}
	if !c.insist(ctx, "creating a table", tern.ErrExists, func(ctx context.Context) error { return c.native[0].CreateTable(ctx, schema, cuts...) }) {
		return false
	}
	c.tables.Add(1)
	return true
}

// reach waits until the fleet has sent reading n, or the load has ended.
func (c *check) reach(running context.Context, n int) bool {
	for int(c.round.Load()) < n && rest(running, 100*time.Millisecond) {
	}
	return running.Err() == nil
}

func (c *check) makeTables(ctx, running context.Context) {
	for t := 0; c.reach(running, t*c.turn+c.turn/4) && c.createNext(ctx); t++ {
	}
}

// audit reads some spans of auditDevices from a table that holds turn t, and returns the number of rows.
func (c *check) audit(ctx context.Context, table string, t, workers int, spans []int, began, cutoff time.Duration) (total int64) {
	rows := make([]int64, len(spans))
	share(workers, len(spans), func(i int) {
		c.insist(ctx, "reading "+table, nil, func(ctx context.Context) error {
			s := &scan{ledger: c.ledger, span: span{spans[i] * auditDevices, (spans[i] + 1) * auditDevices, t * c.turn, (t + 1) * c.turn}, began: began, cutoff: cutoff}
			err := c.readNatively(ctx, table, s)
			rows[i] = s.rows
			if c.verdict.judgeRead(table, err) {
				return nil
			}
			return err
		})
	})
	for _, n := range rows {
		total += n
	}
	return total
}

func (c *check) auditWhole(ctx context.Context, t, workers int) {
	began := now()
	rows := c.audit(ctx, c.tableName(t), t, workers, rand.Perm(c.devices/auditDevices), began, forever)
	c.verdict.count(readingsAudited, rows)
	log.Printf("audited %s: %d rows in %.1f s", c.tableName(t), rows, (now() - began).Seconds())
}

const readingsAudited = "readings found by the audits"

// kept is the span that table t keeps when it is thinned, and the rows that it does not.
func (c *check) kept(t int) (span int, dropped tern.RowSet) {
	span = int(mix(c.seed+uint64(t)) % uint64(c.devices/auditDevices))
	return span, tern.Union(tern.Range(nil, deviceKey(span*auditDevices)), tern.Range(deviceKey((span+1)*auditDevices), nil))
}

func (c *check) retireTables(ctx, running context.Context) {
	for t := 0; c.reach(running, (t+2)*c.turn); t++ {
		for !c.ledger.settled((t+1)*c.turn) && rest(ctx, time.Second) {
		}
		c.auditWhole(ctx, t, 3)
		c.thinned.Add(1)
		_, dropped := c.kept(t)
		c.insist(ctx, "dropping rows", nil, func(ctx context.Context) error { return c.native[0].DropRows(ctx, c.tableName(t), dropped) })
		c.auditThinned(ctx, t)
	}
}

func (c *check) auditThinned(ctx context.Context, t int) {
	span, dropped := c.kept(t)
	c.verdict.count("readings found again after a drop", c.audit(ctx, c.tableName(t), t, 1, []int{span}, now(), forever))
	c.insist(ctx, "reading dropped rows", nil, func(ctx context.Context) error {
		for row, err := range c.native[0].Table(c.tableName(t)).Scan(ctx, dropped, tern.Limit(1)) {
			if err != nil {
				return err
			}
			c.verdict.add(broken("dropped-row-is-back", "%x in %s", row.Key, c.tableName(t)))
		}
		return nil
	})
}

func (c *check) auditFleet(ctx context.Context) {
	for t := range int(c.tables.Load()) {
		if t < int(c.thinned.Load()) {
			c.auditThinned(ctx, t)
		} else {
			c.auditWhole(ctx, t, 8)
		}
	}
	if found, acked := c.verdict.counted(readingsAudited), c.verdict.counted(readingsAcked); found < acked {
		c.verdict.add(broken("missing-row", "%d readings were acknowledged, and the audits found %d", acked, found))
	}
}

// backUp takes a backup in the middle of each turn, restores it, and audits a tenth of the devices.
func (c *check) backUp(ctx, running context.Context) {
	client := c.native[0]
	for t := 0; c.reach(running, t*c.turn+c.turn/2); t = max(t+1, int(c.round.Load())/c.turn) {
		name := fmt.Sprintf("backup-%d-%d", c.seed, t)
		// If a try fails and the next finds the backup made, it was taken at some time within them.
		began := now()
		if !c.insist(ctx, "taking a backup", tern.ErrExists, func(ctx context.Context) error {
			_, err := client.CreateBackup(ctx, name, c.tableName(t), time.Time{})
			return err
		}) {
			continue
		}
		var restoring time.Duration
		if c.insist(ctx, "restoring a backup", tern.ErrExists, func(ctx context.Context) error {
			if _, err := client.DescribeBackup(ctx, name); err != nil { // A try that failed may still be at work.
				return err
			}
			if restoring == 0 {
				restoring = now()
			}
			return client.RestoreTable(ctx, name, name, tern.RestoreOptions{})
		}) && int(c.thinned.Load()) <= t {
			spans := rand.Perm(c.devices / auditDevices)
			c.verdict.count("rows in backups", c.audit(ctx, name, t, 1, spans[:len(spans)/10], began, restoring))
			c.verdict.count("backups", 1)
		}
		c.insist(ctx, "dropping a table", tern.ErrNotFound, func(ctx context.Context) error { return client.DropTable(ctx, name) })
		c.insist(ctx, "deleting a backup", tern.ErrNotFound, func(ctx context.Context) error { return client.DeleteBackup(ctx, name) })
	}
}

// reuseName drops a table and makes it again, over and over. Each must start empty and keep what it is given.
func (c *check) reuseName(ctx, running context.Context) {
	client, name := c.native[2], c.tableName(0)+"-reused"
	schema := tern.Schema{Name: name, Families: []tern.Family{{Name: "r"}}}
	var dropTook time.Duration
	for life := int64(1); running.Err() == nil; life++ {
		row, table := number(life), pick(c.native).Table(name)
		if !c.insist(ctx, "creating "+name, tern.ErrExists, func(ctx context.Context) error { return client.CreateTable(ctx, schema) }) ||
			!c.insist(ctx, "writing "+name, nil, func(ctx context.Context) error { return table.Put(ctx, row, "r", qualifier, row) }) {
			return
		}
		// After a slow drop, a frozen master may yet wake and finish it a second time.
		rest(running, min(200*time.Millisecond+10*dropTook, 20*time.Second))
		c.insist(ctx, "reading "+name, nil, func(ctx context.Context) error {
			var keys []byte
			for row, err := range pick(c.native).Table(name).Scan(ctx, tern.All()) {
				if err != nil && !errors.Is(err, tern.ErrNotFound) {
					return err
				}
				keys = append(keys, row.Key...)
			}
			if !bytes.Equal(keys, row) {
				c.verdict.add(broken("wrong-table", "%s was given the key %x alone, and has %x", name, row, keys))
			}
			return nil
		})
		began := now()
		c.insist(ctx, "dropping "+name, tern.ErrNotFound, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			return client.DropTable(ctx, name)
		})
		dropTook = now() - began
		c.verdict.count("tables dropped and made again", 1)
	}
}

// reshape splits, moves and merges the tablets that are being written. A try may fail.
func (c *check) reshape(_, running context.Context) {
	client, dice := c.native[0], rand.New(rand.NewPCG(c.seed, 1))
	for rest(running, 500*time.Millisecond) {
		n := int(c.round.Load())
		table, at, verbs := c.tableName(n/c.turn), key(nil, dice.IntN(c.devices), n), []string{"splits", "moves", "merges"}
		if dice.IntN(2) == 0 {
			table, at, verbs = c.contestedName(), []byte{byte(dice.IntN(256))}, append(verbs, "flushes", "compactions")
		}
		verb, server := verbs[dice.IntN(len(verbs))], dice.IntN(1<<20)
		ctx, cancel := context.WithTimeout(running, 10*time.Second)
		var err error
		switch verb {
		case "splits":
			err = client.Split(ctx, table, at)
		case "merges":
			err = client.Merge(ctx, table, at)
		case "flushes":
			err = client.Flush(ctx, table)
		case "compactions":
			err = client.Compact(ctx, table)
		case "moves":
			err = errors.New("no server")
			if status, _ := client.Status(ctx); status != nil && len(status.Servers) > 0 {
				err = client.Move(ctx, table, at, status.Servers[server%len(status.Servers)].Name)
			}
		}
		cancel()
		if err == nil {
			c.verdict.count(verb, 1)
		}
	}
}

// awaitSound waits until the cluster's own check finds every copy in place.
func (c *check) awaitSound(ctx context.Context) {
	c.insist(ctx, "waiting for tern check to pass", nil, func(ctx context.Context) error {
		report, err := c.native[0].Check(ctx)
		if err == nil && len(report.Problems) > 0 {
			return fmt.Errorf("%d problems, such as: %v", len(report.Problems), report.Problems[0])
		}
		return err
	})
}
