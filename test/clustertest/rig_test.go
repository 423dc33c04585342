package clustertest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// timeout bounds a whole test. It is there to end a hang, not to judge speed.
const timeout = 2 * time.Minute * shrink

// tiny makes packing, flushes, compaction, trimming and collection run all the time.
var tiny = clustertest.Options{BufferBytes: 256 << 10, LogBytes: 256 << 10, PackBytes: 2 << 10, CollectEvery: 20 * time.Millisecond}

// rig is a cluster and a client of it.
type rig struct {
	*clustertest.Cluster
	t      testing.TB
	ctx    context.Context
	client *tern.Client
	pool   *rpc.Pool
	dead   map[*clustertest.Node]bool
}

func start(t *testing.T, o clustertest.Options) *rig {
	t.Parallel()
	return startAlone(t, o)
}

// startAlone is for a test that the others, in the same process, must not keep waiting.
func startAlone(t *testing.T, o clustertest.Options) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return startUnder(ctx, t, o)
}

func startUnder(ctx context.Context, t testing.TB, o clustertest.Options) *rig {
	c := clustertest.Start(t, o)
	r := &rig{Cluster: c, t: t, ctx: ctx, pool: rpc.NewPool(c.Network), dead: map[*clustertest.Node]bool{}}
	t.Cleanup(r.pool.Close)
	r.connect()
	return r
}

func (r *rig) connect() {
	var err error
	r.client, err = tern.Connect(rpc.WithNetwork(r.ctx, r.Network), r.Seeds()...)
	r.must(err)
	r.t.Cleanup(r.client.Close)
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// eventually waits until check has no complaint.
func (r *rig) eventually(check func() error) {
	r.t.Helper()
	r.must(backoff.Until(r.ctx, check))
}

// create makes a table with the family "f".
func (r *rig) create(name string, cuts ...[]byte) *tern.Table {
	r.t.Helper()
	r.must(r.client.CreateTable(r.ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}, cuts...))
	return r.client.Table(name)
}

func key(i int) []byte { return fmt.Appendf(nil, "%07d", i) }

// cuts returns the keys that make n tablets of step keys each.
func cuts(n, step int) (at [][]byte) {
	for i := 1; i < n; i++ {
		at = append(at, key(i*step))
	}
	return at
}

func (r *rig) kill(n *clustertest.Node) { r.dead[n] = true; n.Kill() }
func (r *rig) stop(n *clustertest.Node) { r.dead[n] = true; n.Stop() }

func (r *rig) running(nodes []*clustertest.Node) []*clustertest.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *clustertest.Node) bool { return r.dead[n] })
}

func (r *rig) named(name string) *clustertest.Node {
	all := slices.Concat(r.Masters, r.Servers)
	return all[slices.IndexFunc(all, func(n *clustertest.Node) bool { return n.Name == name })]
}

// replaceLeader kills the leading master, having started another.
func (r *rig) replaceLeader() {
	r.t.Helper()
	status, err := r.client.Status(r.ctx)
	r.must(err)
	r.StartMaster()
	r.kill(r.named(status.Leader))
	r.connect()
}

// move waits for the master to have heard of the server.
func (r *rig) move(table string, row []byte, to *clustertest.Node) {
	r.t.Helper()
	var err error
	r.eventually(func() error {
		if err = r.client.Move(r.ctx, table, row, to.Name); errors.Is(err, tern.ErrNotFound) {
			return err
		}
		return nil
	})
	r.must(err)
}

func (r *rig) catalog() *catalog.Client {
	c, err := catalog.NewClient(r.ctx, r.Registry, r.pool)
	r.must(err)
	return c
}

// rows returns a table's rows in the catalog.
func (r *rig) rows(c *catalog.Client, table string) []catalog.Row {
	r.t.Helper()
	record, err := r.Registry.Table(r.ctx, table)
	r.must(err)
	rows, err := c.Rows(r.ctx, record.ID, keys.Range{}, catalog.Skip{})
	r.must(err)
	return rows
}

// rewriteRow takes a table's only tablet from its server, and edits its row.
func (r *rig) rewriteRow(c *catalog.Client, table string, edit func(*catalog.Row)) (next catalog.Row) {
	r.t.Helper()
	r.eventually(func() error {
		old := r.rows(c, table)
		if at := old[0].Location; at.Owner.Incarnation != 0 {
			release := to(at, control.Order{Verb: control.Release, Tablets: []wire.Location{at}})
			err := second(control.Do.Call(r.ctx, r.pool, at.Owner.Addr, &release))
			// Look again at once. After a pause between attempts, the master has usually given the tablet away.
			if old = r.rows(c, table); old[0].Owner.Incarnation != 0 {
				return errors.Join(errors.New("it has an owner"), err)
			}
		}
		next = old[0]
		edit(&next)
		outcomes, err := c.Commit(r.ctx, []catalog.Change{catalog.Replace(old, []*catalog.Row{&next})})
		if err == nil && outcomes[0] != catalog.Applied {
			err = errors.New("the master was quicker")
		}
		return err
	})
	return next
}

// owner returns the server of a table's first tablet.
func (r *rig) owner(table string) *clustertest.Node {
	r.t.Helper()
	_, err := r.client.Table(table).Get(r.ctx, []byte{0})
	r.must(err)
	tablets, err := r.client.Tablets(r.ctx, table)
	r.must(err)
	return r.named(tablets[0].Server)
}

func (r *rig) count(table *tern.Table) (rows int) {
	r.t.Helper()
	for _, err := range table.Scan(r.ctx, tern.All()) {
		r.must(err)
		rows++
	}
	return rows
}

// sound fails the test unless the cluster's own check comes to find nothing wrong.
func (r *rig) sound() {
	r.t.Helper()
	r.eventually(func() error {
		report, err := r.client.Check(r.ctx)
		if err == nil && len(report.Problems) > 0 {
			err = errors.New(strings.Join(report.Problems, "\n"))
		}
		return err
	})
}

// ledger writes rows of two cells, each row once, and remembers what it was told.
type ledger struct {
	*rig
	name string

	mu       sync.Mutex
	next     int
	outcomes map[string]error
}

// ledgerKeys is the span of keys over which a ledger scatters its rows.
const ledgerKeys = 1_000_000

func (r *rig) newLedger(name string, tablets int) *ledger {
	r.create(name, cuts(tablets, ledgerKeys/tablets)...)
	return &ledger{rig: r, name: name, outcomes: map[string]error{}}
}

func ledgerValue(row []byte) []byte { return slices.Repeat(row, 20) }

func (l *ledger) write(rows int) { l.send(l.ctx, l.client.Table(l.name), rows) }

func (l *ledger) send(ctx context.Context, table *tern.Table, rows int) (someAcknowledged bool) {
	l.mu.Lock()
	first := l.next
	l.next += rows
	l.mu.Unlock()
	row := func(i int) []byte { return key((first + i) * 7919 % ledgerKeys) }
	var b tern.Batch
	for i := range rows {
		b.Add(row(i), tern.Put("f", []byte("a"), 0, ledgerValue(row(i))), tern.Put("f", []byte("b"), 0, nil))
	}
	outcomes := make([]error, rows)
	if failed, ok := errors.AsType[*tern.BatchError](table.Write(ctx, &b)); ok {
		outcomes = failed.Errors
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, err := range outcomes {
		l.outcomes[string(row(i))] = err
	}
	return slices.Contains(outcomes, nil)
}

// keepWriting writes in the background until the function that it returns is called.
// It first waits for one of these writes to be acknowledged, since a test can be over, or
// have killed every node that their client knows, before a goroutine has had its turn.
func (l *ledger) keepWriting() (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	var running sync.WaitGroup
	table := l.client.Table(l.name)
	hoping, acknowledged := context.WithCancel(ctx)
	for range 2 {
		running.Go(func() {
			for n := 0; n < ledgerKeys/4/20 && backoff.Sleep(ctx, 5*time.Millisecond) == nil; n++ {
				if l.send(ctx, table, 20) {
					acknowledged()
				}
			}
		})
	}
	end := func() { acknowledged(); cancel(); running.Wait() }
	l.t.Cleanup(end)
	<-hoping.Done()
	return end
}

// verify checks that acknowledged rows are there, refused ones are not, and all are whole and in order.
func (l *ledger) verify() {
	l.t.Helper()
	found, last := map[string]bool{}, ""
	for row, err := range l.client.Table(l.name).Scan(l.ctx, tern.All()) {
		l.must(err)
		outcome, sent := l.outcomes[string(row.Key)]
		switch {
		case string(row.Key) <= last:
			l.t.Fatalf("row %s came after %s", row.Key, last)
		case !sent || errors.Is(outcome, tern.ErrRefused):
			l.t.Fatalf("row %s is there, though it was refused or never sent: %v", row.Key, outcome)
		case len(row.Cells) != 2 || !slices.Equal(row.Cells[0].Value, ledgerValue(row.Key)):
			l.t.Fatalf("row %s holds %v", row.Key, row.Cells)
		}
		last = string(row.Key)
		found[last] = true
	}
	for row, outcome := range l.outcomes {
		if outcome == nil && !found[row] {
			l.t.Fatalf("row %s was acknowledged, and is lost", row)
		}
	}
	if len(found) == 0 {
		l.t.Fatal("nothing was written")
	}
}
