package accidents

// This file has the half of the rig that runs client commands, records what was
// acknowledged, and checks the cluster against that record.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	commandLimit = 20 * time.Second // For a command that sets an accident up.
	probeLimit   = 10 * time.Second // For a command that checks the cluster, and may be repeated.
	etcdTimeout  = 3 * time.Second  // A master gives up a call to etcd after this long.
)

var (
	errTimedOut    = errors.New("timed out")
	errWrongAnswer = errors.New("wrong answer")
)

// run runs a client command, and returns its standard output. The input may be nil.
// An error includes the command's standard error.
func (c *cluster) run(limit time.Duration, input io.Reader, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	var stderr bytes.Buffer
	cmd := c.command(ctx, slices.Concat(c.locator, args)...)
	cmd.Stdin = input
	cmd.Stderr = &stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 5 * time.Second // Then it is killed.
	out, err := cmd.Output()
	if err == nil {
		return out, nil
	}
	if ctx.Err() != nil {
		err = errTimedOut
	}
	return out, fmt.Errorf("tern %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(stderr.Bytes()))
}

// tern runs a client command whose output does not matter.
func (c *cluster) tern(args ...string) error {
	_, err := c.run(commandLimit, nil, args...)
	return err
}

// hasInit is false for versions whose masters found a cluster by themselves.
func (c *cluster) hasInit() bool { return c.command(c.ctx, "init", "--help").Run() == nil }

// check runs `tern check` once.
func (c *cluster) check() error {
	out, err := c.run(5*time.Second, nil, "check")
	if err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}

// Writing

func rowKey(n int) string   { return fmt.Sprint("row", n) }
func rowValue(n int) string { return fmt.Sprint("value", n) }

// put writes one new row, and records it if it is acknowledged.
func (c *cluster) put(limit time.Duration, table string) error {
	c.serial++
	_, err := c.run(limit, nil, "put", table, rowKey(c.serial), "f:q="+rowValue(c.serial))
	if err == nil {
		c.acked[table] = append(c.acked[table], c.serial)
	}
	return err
}

// write writes new rows, each of which must be acknowledged.
func (c *cluster) write(table string, rows int) {
	c.t.Helper()
	for range rows {
		c.must("a write", c.put(commandLimit, table))
	}
}

// createTable is for a test's setup. The arguments are the table's families and flags.
func (c *cluster) createTable(table string, args ...string) {
	c.t.Helper()
	c.must("creating a table", c.create(append([]string{"table", "create", table}, args...), []string{"table", "drop", table}))
}

// create runs a command that makes a table or a backup, and returns nil only if that has been acknowledged.
// If a busy machine stalls etcd, the command rightly ends with an unknown outcome. Then it is undone and repeated.
// Any other failure is returned, and so is an unknown outcome that comes too soon for such a stall.
func (c *cluster) create(command, undo []string) error {
	c.t.Helper()
	began := time.Now()
	err := c.tern(command...)
	if err == nil || time.Since(began) < etcdTimeout || !strings.Contains(err.Error(), "may or may not have been made") {
		return err
	}
	c.t.Logf("repeating a step of the setup: %v", err)
	return c.within(timeout, func() error {
		_ = c.tern(undo...) // There may be nothing to undo.
		return c.tern(command...)
	})
}

// fill creates a table with ten rows that are in an SSTable and a backup, and ten that are only in a log.
func (c *cluster) fill(table string) {
	c.t.Helper()
	c.createTable(table, "f")
	c.write(table, 10)
	backup := table + "-backup"
	c.must("a backup", c.create([]string{"backup", "create", table, backup}, []string{"backup", "delete", backup}))
	c.backups[backup] = slices.Clone(c.acked[table])
	c.write(table, 10)
}

// fillAcrossRestart fills two tables, so that the files come from two incarnations of server1.
func (c *cluster) fillAcrossRestart() {
	c.t.Helper()
	c.fill("t")
	c.restart("server1")
	c.fill("u")
}

// Reading

// verifyTable scans a table. The error is errWrongAnswer if the scan succeeds, but is out
// of order or lacks one of the rows. Other rows are allowed: a write that failed may have been applied.
func (c *cluster) verifyTable(table string, rows []int) error {
	out, err := c.run(probeLimit, nil, "scan", table, "--json", "--timeout", "8s")
	if err != nil {
		return err
	}
	values := map[string]string{}
	previous := ""
	for line := range bytes.Lines(out) {
		var row struct {
			Key   string
			Cells []struct{ Value string }
		}
		err := json.Unmarshal(line, &row)
		if err != nil || len(row.Cells) == 0 || row.Key <= previous {
			return fmt.Errorf("%w: after the key %q, a scan of %s printed %s", errWrongAnswer, previous, table, line)
		}
		values[row.Key] = row.Cells[len(row.Cells)-1].Value
		previous = row.Key
	}
	missing := slices.DeleteFunc(slices.Clone(rows), func(n int) bool { return values[rowKey(n)] == rowValue(n) })
	if len(missing) > 0 {
		return fmt.Errorf("%w: a scan of %s lacks %d of its %d acknowledged rows: %v", errWrongAnswer, table, len(missing), len(rows), missing)
	}
	return nil
}

func (c *cluster) verifyTables() error {
	for _, table := range slices.Sorted(maps.Keys(c.acked)) {
		err := c.verifyTable(table, c.acked[table])
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyBackups restores each backup to a new table, and reads that.
func (c *cluster) verifyBackups() error {
	for _, backup := range slices.Sorted(maps.Keys(c.backups)) {
		c.serial++
		table := fmt.Sprint(backup, "-", c.serial)
		_, err := c.run(probeLimit, nil, "backup", "restore", backup, table)
		if err != nil {
			return err
		}
		err = c.verifyTable(table, c.backups[backup])
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) verifyWritable() error {
	for _, table := range slices.Sorted(maps.Keys(c.acked)) {
		err := c.put(probeLimit, table)
		if err != nil {
			return err
		}
	}
	return nil
}

// Verdicts

// mustNotAnswerWrongly is for a cluster in the middle of an accident. A scan may fail, but
// it may neither leave out an acknowledged row nor say that the table does not exist.
func (c *cluster) mustNotAnswerWrongly() {
	c.t.Helper()
	var scans sync.WaitGroup
	for table, rows := range c.acked {
		scans.Go(func() {
			err := c.verifyTable(table, rows)
			if errors.Is(err, errWrongAnswer) || err != nil && strings.Contains(err.Error(), "no table") {
				c.t.Errorf("during the accident: %v", err)
			}
		})
	}
	scans.Wait()
	if c.t.Failed() {
		c.t.FailNow()
	}
}

// serves waits up to timeout until every acknowledged row and backup can be read, and every
// table takes a write. Meanwhile it starts members that are not running. A wrong answer is not retried.
func (c *cluster) serves() error {
	c.t.Helper()
	return c.within(timeout, func() error {
		if c.neighbour != nil {
			c.neighbour.start(c.neighbour.members...)
		}
		c.start(c.members...)
		for _, verify := range []func() error{c.verifyTables, c.verifyBackups, c.verifyWritable} {
			err := verify()
			if errors.Is(err, errWrongAnswer) {
				c.must("a read", err)
			}
			if err != nil {
				c.giveUpAwaitedDisks()
				return err
			}
		}
		return nil
	})
}

// giveUpAwaitedDisks is a person's part if a recovery waits for a disk that has been destroyed, and may have had a write that no other knows of (B460).
func (c *cluster) giveUpAwaitedDisks() {
	if len(c.destroyed) == 0 {
		return
	}
	said, _ := c.run(3*time.Second, nil, "status", "--all")
	for _, node := range c.destroyed {
		if strings.Contains(string(said), "recovery waits for ") && strings.Contains(string(said), `"`+node+`" may have had one of only two copies`) {
			c.t.Logf("giving up the earlier disk of %s: %v", node, c.tern("forget-disk", node))
		}
	}
}

func (c *cluster) mustServe() {
	c.t.Helper()
	c.must("serving all data", c.serves())
}

// mustServeThroughEachMaster waits until each of the masters answers by itself, which shows that it has caught up.
func (c *cluster) mustServeThroughEachMaster(masters ...string) {
	c.t.Helper()
	for _, master := range masters {
		c.useMasters(master)
		c.must("serving through "+master, c.serves())
	}
	c.useMasters(masters...)
}

// mustSurvive ends a test. The cluster must serve all its data, and do so again after a
// power cut, because a cache can hide that a file is gone.
func (c *cluster) mustSurvive() {
	c.t.Helper()
	c.must("serving all data after the accident", c.serves())
	c.powerCut()
	c.must("serving all data after the final power cut", c.serves())
}
